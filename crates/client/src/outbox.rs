//! Writes that the library sees through by itself, each under an id of the application's.

use std::sync::Arc;

use bytes::Bytes;
use guildhall_protocol::{Content, Policy, Profile, Refusal, StreamId};
use tokio::time::timeout;

use crate::courier::{Courier, Scope};
use crate::group::{Sending, WeakGroup};
use crate::parallel::spawn;
use crate::record::item::UNSIGNED;
use crate::record::kinds::Kind;
use crate::record::{Outgoing, Status};
use crate::{Error, Group};

const ID_BYTES_MAX: usize = 256;

/// Lands each item once, and those of one stream in order. With a [`Store`](crate::Store) that holds
/// across restarts too. It works until the group is dropped.
#[derive(Clone)]
pub struct Outbox(Group);

impl Group {
    /// The group's outbox. One that was restored sends nothing until this is called, or
    /// [`Client::open`](crate::Client::open): a mere copy does not share the original's store.
    pub fn outbox(&self) -> Outbox {
        let outbox = Outbox(self.clone());
        outbox.sending();
        outbox
    }

    /// Puts the outbox in use from the group's next snapshot on.
    pub(crate) fn ready_outbox(&self) {
        let (group, sending) = (self.downgrade(), Arc::<Sending>::default());
        let own = sending.clone();
        let task = spawn(async move {
            own.wake.notified().await;
            run(group, own).await;
        });
        self.writes().sending = Some((sending, task));
    }

    /// Waits for the outbox's items that leaving `stream` would have refused, unless there is no room for them.
    pub(crate) async fn flush_outbox(&self, stream: StreamId) -> Result<(), Error> {
        let Some(sending) = self.writes().sending.as_ref().map(|it| it.0.clone()) else {
            return Ok(());
        };
        let mut earlier = self.writes().record.all().to_vec();
        earlier.retain(|it| {
            !it.is_plain
                && it.status == Status::Waiting
                && [it.stream, self.id().stream()].contains(&stream)
        });
        let is_done = |problem: &Option<Error>| {
            let is_held = problem.as_ref().is_some_and(holds_messages);
            let mut due = earlier.iter().filter(|it| !is_held || it.kind == Kind::Removal);
            due.all(|it| {
                self.writes().record.latest(it).is_none_or(|it| it.status != Status::Waiting)
            })
        };
        let mut rounds = sending.problem.subscribe();
        self.hasten_outbox();
        if timeout(self.client().options().time_limit, rounds.wait_for(is_done)).await.is_ok() {
            return Ok(());
        }
        let problem = rounds.borrow().clone();
        Err(problem.map_or(Error::Unreachable { tried: Vec::new() }, Error::cause))
    }

    /// Has an outbox that is in use try at once.
    pub(crate) fn hasten_outbox(&self) {
        self.writes().sending.iter().for_each(|(it, _)| it.wake.notify_one());
    }
}

impl Outbox {
    /// Returns once it is stored, which needs no server. If `id` is one of the last
    /// [1,024](crate::OUTBOX_ITEMS_MAX), nothing is added, but an item that a loss has taken is sent again.
    /// An id has at most 256 bytes.
    pub async fn add(&self, id: &str, stream: StreamId, content: Content) -> Result<(), Error> {
        content.check_size()?;
        if id.len() > ID_BYTES_MAX {
            return Err(Refusal::TooLarge.into());
        } else if content.takes_turn() || content.tightens_history() {
            return Err(Error::CannotWait);
        }
        let draft = self.0.sign_until(stream, content, UNSIGNED, None);
        self.0.note_retracted(&draft);
        self.0.with_record(|record, sight| {
            let Some(item) = record.get(id).cloned() else {
                record.note_retraction(&draft.entry);
                return record.add(id, draft).then_some(()).ok_or(Error::OutboxFull);
            };
            if item.meant().is_some() && item.status != Status::Waiting && sight.may_be_lost(&item)
            {
                record.change(&item, |it| it.ask_again(sight.record()));
            }
            Ok(())
        })?;
        self.changed().await
    }

    /// [Adds](Self::add) a message of type `text/plain`.
    pub async fn add_text(&self, id: &str, stream: StreamId, text: &str) -> Result<(), Error> {
        let body = Bytes::copy_from_slice(text.as_bytes());
        self.add(id, stream, Content::Message { content_type: "text/plain".into(), body }).await
    }

    /// Creates one circle for `id`, however often this is called, and waits for its stream. An id that
    /// another kind of item has is refused as [`Refusal::Misplaced`].
    pub async fn create_circle(
        &self,
        id: &str,
        name: &str,
        history: Policy,
    ) -> Result<StreamId, Error> {
        let content = Content::Create { name: name.into(), history, profile: Profile::default() };
        if self.get(id).is_some_and(|it| !it.may_be_creation()) {
            return Err(Refusal::Misplaced.into());
        }
        self.add(id, StreamId::ZERO, content).await?;
        match (self.landed(id).await, self.get(id)) {
            // It was made, and a loss has taken it for good.
            (Err(Error::NotSent(Status::Lost)), Some(item)) => Ok(item.stream),
            (landed, _) => Ok(landed?.stream),
        }
    }

    /// Waits until the item is sent, through any outage. Fails with [`Error::NotSent`].
    pub async fn landed(&self, id: &str) -> Result<Arc<Outgoing>, Error> {
        let mut rounds = self.sending().problem.subscribe();
        let is_settled = |_: &_| self.get(id).is_none_or(|it| it.status != Status::Waiting);
        let _ = rounds.wait_for(is_settled).await;
        match self.get(id) {
            Some(item) if matches!(item.status, Status::Sent { .. }) => Ok(item),
            item => Err(Error::NotSent(item.map_or(Status::Discarded, |it| it.status))),
        }
    }

    /// The item with this id.
    pub fn get(&self, id: &str) -> Option<Arc<Outgoing>> {
        self.0.writes().record.get(id).cloned()
    }

    /// All but the discarded ones, oldest first.
    pub fn items(&self) -> Vec<Arc<Outgoing>> {
        let items = &self.0.writes().record;
        items
            .all()
            .iter()
            .filter(|it| !it.is_plain && it.status != Status::Discarded)
            .cloned()
            .collect()
    }

    /// What the last try met, if it failed. It is also marked as changed whenever the items may have.
    pub fn problem(&self) -> tokio::sync::watch::Receiver<Option<Error>> {
        self.sending().problem.subscribe()
    }

    /// Has a failed item wait again. One that was unknown may then be there twice. Fails with
    /// [`Error::NotSent`] if there is nothing to send.
    pub async fn retry(&self, id: &str) -> Result<(), Error> {
        self.0.with_record(|record, sight| {
            let item = record.get(id).cloned().ok_or(Error::NotSent(Status::Discarded))?;
            match item.status {
                Status::Waiting | Status::Sent { .. } => {}
                status if item.content().is_none() => return Err(Error::NotSent(status)),
                status => record.change(&item, |it| {
                    it.ask_again(sight.record());
                    if status == Status::Unknown {
                        it.unsign();
                    }
                }),
            }
            Ok(())
        })?;
        self.changed().await
    }

    /// Stops sending an item. Its id stays used. If it has left already, it may land for two minutes more.
    pub async fn discard(&self, id: &str) -> Result<(), Error> {
        {
            let items = &mut self.0.writes().record;
            if let Some(item) = items.get(id).cloned() {
                items.change(&item, Outgoing::discard);
            }
        }
        self.changed().await
    }

    async fn changed(&self) -> Result<(), Error> {
        self.sending().problem.send_modify(|_| {});
        self.0.hasten_outbox();
        self.0.persist_aside().await
    }

    fn sending(&self) -> Arc<Sending> {
        let start = || {
            let sending = Arc::<Sending>::default();
            (sending.clone(), spawn(run(self.0.downgrade(), sending)))
        };
        self.0.writes().sending.get_or_insert_with(start).0.clone()
    }
}

/// Whether `error` holds messages back, but neither removals nor a leave.
fn holds_messages(error: &Error) -> bool {
    matches!(
        error.clone().cause(),
        Error::OverQuota { .. } | Error::Full { .. } | Error::LostRemovals
    )
}

async fn run(group: WeakGroup, sending: Arc<Sending>) {
    let mut failures = 0;
    while let Some(group) = group.upgrade() {
        let [erasures, own, passing] = [Scope::Erasures, Scope::Outbox, Scope::Passing]
            .map(|scope| Courier { group: &group, scope });
        let before = erasures.work() + own.work();
        let round = async {
            group.repeat_erasures().await?;
            let outcome = if own.work() > 0 { own.round().await.map(drop) } else { Ok(()) };
            if outcome.as_ref().is_err_and(holds_messages) && !passing.queues().is_empty() {
                passing.round().await?;
            }
            outcome
        };
        // Also with no work, since another process may have done it.
        sending.problem.send_replace(round.await.err());
        let left = erasures.work() + own.work();
        failures = if left < before.max(1) { 0 } else { failures + 1 };
        let pause = group.client().pause(failures);
        drop(group);
        tokio::select! {
            biased;
            () = sending.wake.notified() => {}
            () = pause, if left > 0 => {}
        }
    }
}
