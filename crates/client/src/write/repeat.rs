//! Which of the user's writes a declared loss has taken, and committing them again.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::BoxFuture;
use guildhall_protocol::verify::Receipt;
use guildhall_protocol::{Addressed, Content, Refusal, Role, Time};

use crate::ask::CORRECTIONS_MAX;
use crate::courier::{Courier, Scope};
use crate::record::decisions::{Kind, follows_removals};
use crate::record::rules::Fate;
use crate::record::{Outgoing, Sight, Status};
use crate::{Error, Group};

/// One of the user's own commits that a declared loss has taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lost {
    /// Where it was last. No other commit will have this position.
    pub position: u64,
    /// When it was committed.
    pub time: Time,
    /// The stream, and the entry.
    pub addressed: Arc<Addressed>,
    /// If not, it is later than the copy, and its stream has not been shown since or cannot be read.
    pub is_certain: bool,
}

impl Lost {
    fn of(group: &Group, item: &Outgoing, sight: Sight<'_>) -> Option<Self> {
        let (last, addressed) = (item.landings.last()?, item.addressed.as_ref()?);
        // The chain outlives the stream's commit.
        let is_kept = matches!(&addressed.entry.content, Content::PassOwnership { user, record: Some(_) }
            if sight.chain.is_some_and(|it| it.owner() == *user));
        // A later copy may give it something to do again. A removal is then taken up unasked.
        let is_told =
            item.is_told && (item.is_moot || item.kind == Kind::Removal || sight.is_judged(item));
        let is_users_choice = item.is_plain
            || item.kind == Kind::Message && group.client().options().asks_before_repeating;
        (is_users_choice && !is_told && !is_kept && sight.may_be_lost(item)).then(|| Self {
            position: last.position,
            time: last.time,
            addressed: addressed.clone().into(),
            is_certain: sight.fate(item).is_some_and(|it| it.0 == Fate::Lost),
        })
    }
}

impl Group {
    /// Those of the user's last commits that are lost as far as this client has heard, in the order
    /// to [repeat](Self::repeat) them in. Bans, kicks, purges, retractions and revocations come first,
    /// and any other write repeats those before it leaves. All else keeps its order.
    /// Of the outbox's items it has only the messages, since the outbox repeats the rest.
    pub fn lost(&self) -> Vec<Lost> {
        let mut lost = self.with_record(|record, sight| {
            Vec::from_iter(record.all().iter().filter_map(|it| Lost::of(self, it, sight)))
        });
        lost.sort_by_key(|it| Kind::of(&it.addressed.entry.content) != Kind::Removal);
        lost
    }

    fn listed(&self, lost: &Lost) -> Option<Arc<Outgoing>> {
        self.with_record(|record, sight| {
            let item = record.at(lost.addressed.stream, lost.position)?;
            Lost::of(self, item, sight).map(|_| item.clone())
        })
    }

    /// Has `lost` be neither listed nor repeated.
    pub fn dismiss(&self, lost: &Lost) {
        self.listed(lost).inspect(|it| self.writes().record.change(it, Outgoing::discard));
    }

    /// Commits a lost entry again, at most once however often and wherever this is called. Returns
    /// `None` if it is there already, has nothing left to do, or would undo a later decision or
    /// bring back purged text. After a failure it stays listed.
    pub async fn repeat(&self, lost: &Lost) -> Result<Option<Receipt>, Error> {
        let (group, lost) = (self.clone(), lost.clone());
        let job = async move { group.repeat_now(&lost).await };
        self.repeats().take(self.client().options().time_limit, job).await
    }

    async fn repeat_now(&self, lost: &Lost) -> Result<Option<Receipt>, Error> {
        // Another process may have repeated it.
        self.persist_record().await?;
        let Some(item) = self.listed(lost) else { return Ok(None) };
        let judged = self.chain().map(|it| it.current().record);
        self.writes().record.change(&item, |it| {
            (it.status, it.judged, it.is_told) = (Status::Waiting, judged, false)
        });
        let receipt = self.run_rounds(Some(&item)).await?;
        let Some(item) = self.writes().record.latest(&item) else { return Ok(receipt) };
        match item.status {
            Status::Sent { .. } | Status::Discarded => Ok(receipt),
            _ if self.is_needless(&item) => {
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

    /// Whether a repeat that did not land leaves the stream as the user wanted it.
    fn is_needless(&self, item: &Outgoing) -> bool {
        if item.status != Status::Refused(Refusal::NoSuchTarget) {
            return matches!(item.status, Status::Lost | Status::Refused(Refusal::AlreadyMember));
        }
        // If the join, the ban or the invite was another's, they may yet repeat it.
        let writes = self.writes();
        let mut own = writes.record.all().iter().filter(|it| it.stream == item.stream);
        own.any(|other| match (item.meant(), other.meant()) {
            (Some(Content::Kick { user }), Some(Content::Unban { user: same })) => {
                user == same && item.number < other.number
            }
            (Some(Content::Unban { user }), Some(Content::Kick { user: same })) => {
                user == same && other.number < item.number
            }
            (
                Some(Content::Revoke { key }),
                Some(Content::Invite { key: same, .. } | Content::Offer { user: same }),
            ) => key == same,
            _ => false,
        })
    }

    /// Has each lost removal be due again that was refused for want of what is now back: the user's
    /// place or role, or the member to put out. Only a read can tell, and they are few.
    pub(crate) fn revive_removals(&self) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async {
            let user = self.client().user();
            let target = |item: &Outgoing| match (item.status, item.meant()) {
                (Status::Refused(Refusal::NoSuchTarget), Some(Content::Kick { user })) => *user,
                _ => user,
            };
            for (stream, items) in self.with_record(|record, sight| record.thwarted(sight)) {
                let users = BTreeSet::from_iter(items.iter().map(|it| target(it)).chain([user]));
                let rows = match self.members(stream, &Vec::from_iter(users)).await {
                    Ok(rows) => rows,
                    Err(error) if error.is_passing() => return Err(error),
                    // No removal could land there, and one stream holds up no other.
                    Err(_) => continue,
                };
                let Some(own) = rows.get(&user) else { continue };
                for item in items.iter().filter(|it| rows.contains_key(&target(it))) {
                    if own.role != Role::Member
                        || matches!(item.meant(), Some(Content::Retract { .. }))
                    {
                        self.writes().record.change(item, |it| it.judged = None);
                    }
                }
            }
            Ok(())
        })
    }

    /// Repeats the user's lost removals, if there are any. Boxed, since few calls find any.
    pub(crate) fn restore_removals(&self) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async {
            if (Courier { group: self, scope: Scope::Removals }).work() == 0 {
                return Ok(());
            }
            let group = self.clone();
            let job = async move { Box::pin(group.run_rounds(None)).await.map(drop) };
            let outcome = self.repeats().take(self.client().options().time_limit, job).await;
            // The caller's own write has not left.
            outcome.map_err(Error::cause)
        })
    }

    /// Runs rounds until `one` no longer waits, or with none, until no removal does.
    async fn run_rounds(&self, one: Option<&Outgoing>) -> Result<Option<Receipt>, Error> {
        let removals = Courier { group: self, scope: Scope::Removals };
        let own = Courier { group: self, scope: one.map_or(Scope::Removals, Scope::One) };
        let is_behind = one.and_then(Outgoing::meant).is_some_and(follows_removals);
        let (mut receipt, mut idle_rounds) = (None, 0);
        while own.work() > 0 {
            let is_own = !is_behind || removals.work() == 0;
            let courier = if is_own { &own } else { &removals };
            let before = courier.work();
            receipt = courier.round().await?.pop().filter(|_| is_own);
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
