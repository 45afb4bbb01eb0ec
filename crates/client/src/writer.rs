//! Many callers' entries, carried in few requests.

use std::sync::Arc;

use futures::FutureExt;
use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{Addressed, StreamId};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::outbox::{Order, Outbox, Signer};
use crate::parallel::spawn;
use crate::{Error, Group};

/// Submits signed entries of any authors to one group, batching those that wait. Clones share
/// the batches. Entries that are under way at the same time may be committed in any order.
#[derive(Clone)]
pub struct Writer {
    group: Group,
    outbox: Arc<Mutex<Outbox>>,
}

/// A place in the outbox, which is given up with the call.
struct Place<'a>(&'a Writer, u64);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.change(|outbox| outbox.withdraw(self.1));
    }
}

impl Writer {
    /// A writer that goes the way `group` does. Through a home, every author must be registered
    /// there.
    pub fn new(group: Group) -> Self {
        Self { group, outbox: Arc::new(Mutex::new(Outbox::new(Order::Any))) }
    }

    /// The one that keeps the user's own writes to `stream` in order.
    pub(crate) fn ordered(group: &Group, stream: StreamId) -> Self {
        let outboxes = &mut group.knowledge().outboxes;
        outboxes.retain(|id, outbox| *id == stream || Arc::strong_count(outbox) > 1);
        let outbox =
            outboxes.entry(stream).or_insert_with(|| Mutex::new(Outbox::new(Order::Kept)).into());
        Self { group: group.clone(), outbox: outbox.clone() }
    }

    /// Ends when the last write that has a place now does.
    pub(crate) fn earlier(&self) -> impl Future<Output = ()> + use<> {
        self.outbox.lock().watch_last().map(drop)
    }

    /// As [`Group::commit`]. If this is cancelled, the entry may or may not be committed.
    pub async fn commit(&self, entry: Addressed) -> Result<Receipt, Error> {
        entry.entry.content.check_size()?;
        self.commit_once_signed(async { Ok(entry) }, Signer::Caller).await
    }

    /// Takes its place at once, however long the signing takes. Later writes wait for that, so it
    /// goes on whether or not the caller is polled.
    pub(crate) async fn commit_once_signed(
        &self,
        signing: impl Future<Output = Result<Addressed, Error>> + Send + 'static,
        signer: Signer,
    ) -> Result<Receipt, Error> {
        let (place, mut verdict) = self.outbox.lock().reserve(signer);
        let place = Place(self, place);
        let (writer, number) = (self.clone(), place.1);
        let mut filling = Box::pin(signing.map(move |signed| match signed {
            Ok(entry) => {
                writer.change(|outbox| outbox.fill(number, entry));
                Ok(())
            }
            Err(error) => {
                writer.change(|outbox| outbox.withdraw(number));
                Err(error)
            }
        }));
        // Most need no request, and so no task.
        match (&mut filling).now_or_never() {
            Some(filled) => filled?,
            None => spawn(filling).await?,
        }
        // Waiting for the link is no failure, but waiting behind requests that fail is.
        let overdue = async {
            sleep(self.group.client().options().time_limit).await;
            let mut failures = self.outbox.lock().failure.subscribe();
            failures.wait_for(Option::is_some).await.ok().and_then(|failure| failure.clone())
        };
        let verdict = tokio::select! {
            biased;
            verdict = &mut verdict => verdict,
            Some(cause) = overdue => {
                self.change(|outbox| outbox.give_up(place.1, cause));
                verdict.await
            }
        };
        verdict.expect("a place is left only with a verdict, or by its owner")
    }

    /// The next request leaves from a task of its own, so that calls made at once share it.
    fn change(&self, change: impl FnOnce(&mut Outbox)) {
        let is_due = {
            let outbox = &mut *self.outbox.lock();
            change(outbox);
            outbox.may_send() && !std::mem::replace(&mut outbox.is_scheduled, true)
        };
        if let (true, Ok(runtime)) = (is_due, tokio::runtime::Handle::try_current()) {
            runtime.spawn(self.clone().carry());
        }
    }

    async fn carry(self) {
        let now = self.group.guess_time();
        let (taken, order) = {
            let outbox = &mut *self.outbox.lock();
            outbox.is_scheduled = false;
            (outbox.take(|unsent| self.group.renew(unsent, now)), outbox.order)
        };
        let Some((mut batch, entries)) = taken else { return };
        self.change(|_| {});
        let result = tokio::select! {
            biased;
            _ = &mut batch.abandoned => None,
            result = self.group.submit_keeping(entries, order) => Some(result),
        };
        self.change(|outbox| {
            match result {
                Some(Ok((verdicts, entries))) => {
                    let results = verdicts.results().iter().zip(&entries);
                    let verdicts = results.map(|(result, entry)| (*result, entry));
                    outbox.answered(&batch, verdicts);
                }
                Some(Err(error)) => outbox.failed(&batch, error),
                None => {}
            }
            outbox.end(batch);
        });
    }
}
