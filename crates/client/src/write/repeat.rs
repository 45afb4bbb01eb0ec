//! Which of the user's writes a declared loss has taken, and committing them again.

use std::sync::Arc;

use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{Addressed, Content, Refusal, Time};

use crate::ask::{CORRECTIONS_MAX, LIFETIME_S};
use crate::courier::{Courier, Scope};
use crate::record::kinds::author_hash;
use crate::record::rules::Fate;
use crate::record::{Outgoing, Sight, Status};
use crate::{Error, Group};

/// One of the user's own commits that a declared loss has taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lost {
    /// Where it was last. For an outbox's message that got no receipt, the stream's head when it left.
    pub position: u64,
    /// When it was committed.
    pub time: Time,
    /// The stream, and the entry.
    pub addressed: Arc<Addressed>,
    /// If not, it may be saved: it is later than the copy in a stream that the user cannot read now.
    /// Or it got no receipt, and may never have landed.
    pub is_certain: bool,
}

impl Lost {
    fn of(group: &Group, item: &Outgoing, sight: Sight<'_>) -> Option<Self> {
        let addressed = item.addressed.as_ref()?;
        // The chain outlives the stream's commit.
        let is_kept = matches!(&addressed.entry.content, Content::PassOwnership { user, record: Some(_) }
            if sight.chain.is_some_and(|it| it.owner() == *user));
        // A later copy may give it something to do again.
        let is_told = item.is_told && (item.is_moot || item.is_erasure() || sight.is_judged(item));
        let is_outboxs = !item.is_plain
            && (item.status == Status::Waiting || !group.client().options().asks_before_repeating);
        let unanswered =
            (item.unanswered.unwrap_or(item.since), item.last_deadline.saturating_sub(LIFETIME_S));
        let (position, time) = item.landings.last().map_or(unanswered, |it| (it.position, it.time));
        (!is_outboxs && !is_told && !is_kept && sight.may_be_lost(item)).then(|| Self {
            position,
            time,
            addressed: addressed.clone().into(),
            is_certain: sight.fate(item).is_some_and(|it| it.0 == Fate::Lost),
        })
    }
}

impl Group {
    /// Those of the user's last commits that are lost as far as this client has heard, in their
    /// order, which is the one to [repeat](Self::repeat) them in. Purges and retractions are repeated
    /// unasked, and stay listed only until that has worked. While a ban, a kick or a revocation has been
    /// neither tried again nor dismissed, later writes fail with [`Error::LostRemovals`].
    pub fn lost(&self) -> Vec<Lost> {
        self.with_record(|record, sight| {
            record.all().iter().filter_map(|it| Lost::of(self, it, sight)).collect()
        })
    }

    fn listed(&self, lost: &Lost) -> Option<Arc<Outgoing>> {
        self.with_record(|record, sight| {
            let item = record.find(author_hash(&lost.addressed.entry))?;
            Lost::of(self, item, sight).map(|_| item.clone())
        })
    }

    /// Has `lost` be neither listed nor repeated.
    pub fn dismiss(&self, lost: &Lost) {
        self.listed(lost).inspect(|it| self.writes().record.change(it, Outgoing::discard));
        self.hasten_outbox();
    }

    /// Commits a lost entry again, at most once however often and wherever this is called. It is a new
    /// decision, and stands over any that was made meanwhile. Returns `None` if it is there already, has
    /// nothing left to do, or is known to be purged. After a failure it stays listed.
    pub async fn repeat(&self, lost: &Lost) -> Result<Option<Receipt>, Error> {
        let (group, lost) = (self.clone(), lost.clone());
        let job = async move { group.repeat_now(&lost).await };
        self.repeats().take(self.client().options().time_limit, job).await
    }

    async fn repeat_now(&self, lost: &Lost) -> Result<Option<Receipt>, Error> {
        // Another process may have repeated it.
        self.persist_record().await?;
        let Some(item) = self.listed(lost) else { return Ok(None) };
        self.with_record(|record, sight| record.change(&item, |it| it.ask_again(sight.record())));
        let rounds = async {
            self.run_rounds(Scope::Erasures).await?;
            self.run_rounds(Scope::One(&item)).await
        };
        let receipt = rounds.await.inspect_err(|error| {
            // It has not left, and is the user's to ask for again.
            let record = &mut self.writes().record;
            if let Some(held) = record.latest(&item).filter(|_| *error == Error::LostRemovals) {
                record.change(&held, |it| it.status = item.status);
            }
        })?;
        let Some(item) = self.writes().record.latest(&item) else { return Ok(receipt) };
        match item.status {
            Status::Sent { .. } | Status::Discarded => Ok(receipt),
            Status::Lost | Status::Refused(Refusal::AlreadyMember) => {
                self.writes().record.change(&item, |it| it.is_told = true);
                Ok(None)
            }
            Status::Refused(refusal) => Err(refusal.into()),
            Status::Unknown if !self.reader().heads.has(self.id().stream()) => {
                Err(Error::NotMember)
            }
            Status::Unknown if !self.reader().heads.has(item.stream) => {
                Err(Refusal::NoAccess.into())
            }
            status => Err(Error::NotSent(status)),
        }
    }

    /// Runs rounds until nothing in `scope` waits. Gives the last round's last receipt.
    pub(super) async fn run_rounds(&self, scope: Scope<'_>) -> Result<Option<Receipt>, Error> {
        let courier = Courier { group: self, scope };
        let (mut receipt, mut idle_rounds) = (None, 0);
        while let before @ 1.. = courier.work() {
            receipt = courier.round().await?.pop();
            idle_rounds = if courier.work() < before { 0 } else { idle_rounds + 1 };
            if idle_rounds > CORRECTIONS_MAX {
                let server = self.chain().ok_or(Error::NotMember)?.current().server;
                return Err(Error::Busy { server });
            }
        }
        self.hasten_outbox();
        Ok(receipt)
    }
}
