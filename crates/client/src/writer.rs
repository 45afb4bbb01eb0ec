//! Many callers' entries, carried in few requests.

use std::sync::Arc;

use guildhall_host::Route;
use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{Addressed, Content, encode};
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::write::refused;
use crate::{Error, Group};

/// Requests under way. Entries wait, and so form batches, only once all are taken. When all
/// are full they hold what a server admits for one stream, so a writer alone is never told to wait.
const REQUESTS_MAX: usize = 16;
/// Entries that may wait before callers do.
const WAITING_MAX: usize = 16 << 10;
/// More than a message's entry takes beside its body, and than a request beside its entries.
const OVERHEAD_BYTES: usize = 256;

type Reply = oneshot::Sender<Result<Receipt, Error>>;

/// Submits signed entries of any authors to one group, batching those that wait. Clones share
/// the batches. Entries that are under way at the same time may be committed in any order.
#[derive(Clone)]
pub struct Writer(mpsc::Sender<(Addressed, Reply)>);

impl Writer {
    /// A writer that goes the way `group` does. Through a home, every author must be registered
    /// there. Its task ends once all clones are dropped.
    pub fn new(group: Group) -> Self {
        let (sender, waiting) = mpsc::channel(WAITING_MAX);
        tokio::spawn(dispatch(group, waiting));
        Self(sender)
    }

    /// As [`Group::commit`]. If this is cancelled, the entry may or may not be committed.
    pub async fn commit(&self, entry: Addressed) -> Result<Receipt, Error> {
        entry.entry.content.check_size()?;
        let (reply, result) = oneshot::channel();
        // The other ends go only when the runtime does.
        let _ = self.0.send((entry, reply)).await;
        result.await.unwrap_or(Err(Error::Unreachable { tried: Vec::new() }))
    }
}

fn size_bytes(entry: &Addressed) -> usize {
    match &entry.entry.content {
        Content::Message { body, .. } => body.len() + OVERHEAD_BYTES,
        _ => encode(entry).len(),
    }
}

async fn dispatch(group: Group, mut waiting: mpsc::Receiver<(Addressed, Reply)>) {
    let requests = Arc::new(Semaphore::new(REQUESTS_MAX));
    let mut left_over = None;
    while let Ok(permit) = requests.clone().acquire_owned().await {
        let mut next = match left_over.take() {
            None => waiting.recv().await,
            some => some,
        };
        if next.is_none() {
            return;
        }
        let (mut entries, mut replies) = (Vec::new(), Vec::new());
        let mut bytes = OVERHEAD_BYTES;
        while let Some((entry, reply)) = next {
            bytes += size_bytes(&entry);
            if entries.len() == ENTRIES_MAX || bytes > Route::Client.request_bytes_max() {
                left_over = Some((entry, reply));
                break;
            }
            entries.push(entry);
            replies.push(reply);
            next = waiting.try_recv().ok();
        }
        let group = group.clone();
        tokio::spawn(async move {
            carry(&group, entries, replies).await;
            drop(permit);
        });
    }
}

/// Gives up once all the callers have, as each one's own request would.
async fn carry(group: &Group, entries: Vec<Addressed>, mut replies: Vec<Reply>) {
    let abandoned = async {
        for reply in &mut replies {
            reply.closed().await;
        }
    };
    let result = tokio::select! {
        biased;
        () = abandoned => return,
        result = group.submit_keeping(entries) => result,
    };
    match result {
        Ok((verdicts, entries)) => {
            for ((reply, entry), result) in
                replies.into_iter().zip(&entries).zip(verdicts.results())
            {
                let _ = reply.send(result.map_err(|refusal| refused(entry, refusal)));
            }
        }
        Err(Error::OutcomeUnknown { entries, cause }) => {
            for (reply, entry) in replies.into_iter().zip(entries) {
                let (entries, cause) = (vec![entry], cause.clone());
                let _ = reply.send(Err(Error::OutcomeUnknown { entries, cause }));
            }
        }
        Err(error) => replies.into_iter().for_each(|reply| drop(reply.send(Err(error.clone())))),
    }
}
