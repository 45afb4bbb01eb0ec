//! Many callers' entries, carried in few requests.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{Addressed, Content, Refusal, StreamId};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::group::queue::{Order, Queue, Signer, Verdict};
use crate::parallel::spawn;
use crate::record::kinds::author_hash;
use crate::{Error, Group};

/// Submits signed entries of any authors to one group, batching those that wait. Clones share
/// the batches. Each author's entries are committed in the order of the calls.
#[derive(Clone)]
pub struct Writer {
    group: Group,
    queue: Arc<Mutex<Queue>>,
}

/// A place in the queue, which is given up with the call.
struct Place(Writer, u64);

type Reserved = (Place, oneshot::Receiver<Verdict>);

impl Drop for Place {
    fn drop(&mut self) {
        self.0.change(|queue| queue.withdraw(self.1));
    }
}

/// A place that a call keeps through several tries. Nothing behind it leaves until it is dropped.
pub(crate) struct Held(std::vec::IntoIter<Reserved>);

impl Held {
    pub async fn write(&mut self, stream: StreamId, content: Content) -> Result<Receipt, Error> {
        let reserved = self.0.next().expect("it was held for as many tries");
        let writer = reserved.0.0.clone();
        let group = writer.group.clone();
        writer.commit_at(reserved, async move { group.sign_own(stream, content).await }).await
    }
}

impl Writer {
    /// A writer that goes the way `group` does. Through a home, every author must be registered
    /// there.
    pub fn new(group: Group) -> Self {
        Self { group, queue: Arc::new(Mutex::new(Queue::new(Order::ByAuthor))) }
    }

    /// The one that keeps the user's own writes in order.
    pub(crate) fn ordered(group: &Group) -> Self {
        let writes = &mut group.writes().ordered;
        let queue = writes.upgrade().unwrap_or_else(|| Mutex::new(Queue::new(Order::Kept)).into());
        *writes = Arc::downgrade(&queue);
        Self { group: group.clone(), queue }
    }

    /// Ends when the last write that has a place now does.
    pub(crate) fn earlier(&self) -> impl Future<Output = ()> + use<> {
        self.queue.lock().watch_last().map(drop)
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
        self.commit_at(self.reserve(signer), signing).await
    }

    /// Runs a call that may have to correct its entry, up to `tries` in all. As others wait for it,
    /// it goes on whether or not the caller is polled.
    pub(crate) async fn hold<F: Future<Output = Verdict> + Send + 'static>(
        self,
        tries: u32,
        call: impl FnOnce(Held) -> F,
    ) -> Verdict {
        let places = {
            let queue = &mut *self.queue.lock();
            Vec::from_iter((0..tries).map(|_| queue.reserve(Signer::Library)))
        };
        let owned =
            places.into_iter().map(|(place, verdict)| (Place(self.clone(), place), verdict));
        spawn(call(Held(Vec::from_iter(owned).into_iter()))).await
    }

    fn reserve(&self, signer: Signer) -> Reserved {
        let (place, verdict) = self.queue.lock().reserve(signer);
        (Place(self.clone(), place), verdict)
    }

    async fn commit_at(
        &self,
        (place, mut verdict): Reserved,
        signing: impl Future<Output = Result<Addressed, Error>> + Send + 'static,
    ) -> Result<Receipt, Error> {
        let (writer, number) = (self.clone(), place.1);
        let mut filling = Box::pin(signing.map(move |signed| match signed {
            Ok(entry) => {
                writer.change(|queue| queue.fill(number, entry));
                Ok(())
            }
            Err(error) => {
                writer.change(|queue| queue.withdraw(number));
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
            let mut failures = self.queue.lock().failure.subscribe();
            failures.wait_for(Option::is_some).await.ok().and_then(|failure| failure.clone())
        };
        let verdict = tokio::select! {
            biased;
            verdict = &mut verdict => verdict,
            Some(cause) = overdue => {
                self.change(|queue| queue.give_up(place.1, cause));
                verdict.await
            }
        };
        let settling = match verdict.expect("a place is left only with a verdict, or by its owner")
        {
            Ok(receipt) => return Ok(receipt),
            Err(error) => self.group.settle_failure(error),
        };
        Err(settling.await)
    }

    /// The next request leaves from a task of its own, so that calls made at once share it.
    fn change(&self, change: impl FnOnce(&mut Queue)) {
        let is_due = {
            let queue = &mut *self.queue.lock();
            change(queue);
            queue.may_send() && !std::mem::replace(&mut queue.is_scheduled, true)
        };
        if let (true, Ok(runtime)) = (is_due, tokio::runtime::Handle::try_current()) {
            runtime.spawn(self.clone().carry());
        }
    }

    async fn carry(self) {
        let now = self.group.guess_time();
        let (taken, order) = {
            let queue = &mut *self.queue.lock();
            queue.is_scheduled = false;
            (queue.take(now, |unsent| self.group.renew(unsent, now)), queue.order)
        };
        let Some((mut batch, entries)) = taken else { return };
        self.change(|_| {});
        let submit = async {
            let (verdicts, entries) = self.group.submit_keeping(entries, order).await?;
            let own = entries.iter().zip(verdicts.results()).zip(&batch.signers);
            let late = own.filter(|((_, result), signer)| {
                **signer == Signer::Library && **result == Err(Refusal::DeadlinePassed)
            });
            let lapsed = match Vec::from_iter(late.map(|((entry, _), _)| entry)) {
                late if late.is_empty() => BTreeSet::new(),
                // Boxed, because few requests get this far.
                late => self.group.lapsed(late).boxed().await,
            };
            Ok((verdicts, entries, lapsed))
        };
        let result = tokio::select! {
            biased;
            _ = &mut batch.abandoned => None,
            result = submit => Some(result),
        };
        let epoch = self.group.chain().map(|it| it.epoch());
        self.change(|queue| {
            match result {
                Some(Ok((verdicts, entries, lapsed))) => {
                    let results = verdicts.results().iter().zip(&entries);
                    let verdicts = results.map(|(result, entry)| (*result, entry));
                    queue.answered(&batch, verdicts, |it, refusal| match refusal {
                        Refusal::StaleChain => self.group.for_epoch(it, epoch),
                        _ => lapsed.contains(&author_hash(&it.entry)).then(|| {
                            let mut anew = it.clone();
                            self.group.renew(&mut anew, self.group.guess_time());
                            anew
                        }),
                    });
                }
                Some(Err(error)) => queue.failed(&batch, error),
                None => {}
            }
            queue.end(batch);
        });
    }
}
