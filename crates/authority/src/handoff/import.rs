//! Puts a copy's checked runs into the target's log, each stream's in order.
//!
//! A run need not wait until the one before it is applied: it can follow that one into the log. So each
//! replica lends its runs to the leader, where they all meet. The machine takes no run out of order,
//! and one that was overtaken after all is proposed again.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt};
use guildhall_copy::CHUNK_BYTES;
use guildhall_flow::{CALL_LIMIT, Unavailable};
use guildhall_machine::{
    Command, Group, Hashed, Incoming, NextStep, Outcome, TargetStep, TenureId, View, footprint,
};
use guildhall_protocol::{GroupId, Positions, Problem, PublicKey};
use guildhall_replica::peer::{Extent, Lent, PeerFrame, ReplicaRequest, call_replica};
use guildhall_replica::{Answer, Booking, COMMAND_BYTES, Floor};
use tokio::time::timeout;

use super::remainder;
use crate::LocalTenure;
use crate::proposed::{Mark, Marks};

/// What the source of a ready copy may put in the reserve, for each stream, and for its remainder.
const SEAL_ALLOWANCE_BYTES: i64 = 8 << 10;
const REMAINDER_ALLOWANCE_BYTES: i64 = 4 * remainder::TAKEN_BYTES_MAX as i64;

/// The copy that `attempt` made, if it still waits to be activated and `source` sent it.
pub fn incoming(
    view: &View,
    id: TenureId,
    attempt: u64,
    source: PublicKey,
) -> Option<(&Arc<Group>, &Incoming)> {
    let group = receiving(view, id, attempt, source)?;
    Some((group, group.tenure.incoming()?))
}

/// The same, or a standby's.
pub fn receiving(
    view: &View,
    id: TenureId,
    attempt: u64,
    source: PublicKey,
) -> Option<&Arc<Group>> {
    let group = view.groups.get(&id).filter(|group| group.tenure.arrival == attempt)?;
    (group.tenure.source()?.server == source).then_some(group)
}

/// Tells the operator why a copy is refused.
pub fn lack_of_memory(local: &LocalTenure) -> Problem {
    let memory = &local.replica().memory;
    let (held_bytes, limit_bytes) = (memory.held_bytes(), memory.limit_bytes());
    tracing::warn!(group = %local.id.group, held_bytes, limit_bytes, "no memory for a handoff's copy");
    Problem::Full
}

/// Room for `bytes` more of a copy.
pub async fn book_memory(local: &LocalTenure, bytes: u64) -> Result<Booking<'_>, Problem> {
    let booked = local.replica().memory.book(bytes).await;
    booked.map_err(|problem| if problem == Problem::Full { lack_of_memory(local) } else { problem })
}

/// What may follow a release is taken even into the disk's reserve, a few times.
pub fn admit_owed(
    local: &LocalTenure,
    copy: &Group,
    source: PublicKey,
    bytes: usize,
) -> Result<(), Problem> {
    let allowance =
        SEAL_ALLOWANCE_BYTES * (copy.streams.len() as i64 + 16) + REMAINDER_ALLOWANCE_BYTES;
    local.replica().space.admit((local.id.group, source), bytes + COMMAND_BYTES, allowance)
}

/// One request of a copy, on its way to the log.
pub struct Import<'a> {
    pub local: &'a LocalTenure,
    pub source: PublicKey,
    pub attempt: u64,
    pub extent: Extent,
    pub then: NextStep,
    /// A promise covers it.
    pub is_remainder: bool,
}

pub fn extent_of(group: GroupId, runs: &[Hashed], bytes: usize) -> Extent {
    let span = |it: &Hashed| (it.run().stream, it.run().start..it.end());
    // An empty run makes channels wait for what they cite.
    let brought = runs.iter().filter(|it| it.run().stream == group.stream()).map(Hashed::end).max();
    let cited =
        runs.iter().map(|it| it.run().citation()).max().filter(|it| *it > brought.unwrap_or(0));
    Extent {
        runs: runs.iter().map(span).chain(cited.map(|it| (group.stream(), it..it))).collect(),
        bytes,
        growth: runs.iter().map(Hashed::growth).sum(),
    }
}

impl Import<'_> {
    /// Returns once this replica has applied it, so that a copy leaves no replica behind.
    pub async fn land(&self, runs: Arc<[Hashed]>) -> Answer<Outcome> {
        // A purge is judged by the slot that it cites, so that must be here.
        let has_cited = |group: &Group| {
            runs.iter().all(|it| {
                let (stream, start) = (&it.run().stream, it.run().start);
                let held = group.streams.get(stream).map(|held| &**held);
                !it.cites_any(held, group.received(stream).min(start)..start)
            })
        };
        let (none, mut may_follow) = (Marks::new(), true);
        if matches!(self.then, NextStep::Wait) {
            let Some(group) =
                self.until(|group, _| has_cited(group) && self.has_room(group)).await?
            else {
                return Ok(Outcome::NotNow);
            };
            let (log, command) = (&self.local.shard().log, self.command(group, &runs).await?);
            match log.lend(command, |leader, lent| self.deliver(leader, lent)).await {
                Ok(Outcome::Done) => return Ok(Outcome::Done),
                _ => may_follow = false,
            }
        }
        loop {
            let is_turn = |group: &Group, marks: &Marks| {
                self.is_turn(group, if may_follow { marks } else { &none }) && has_cited(group)
            };
            let Some(group) = self.until(is_turn).await? else { return Ok(Outcome::NotNow) };
            let was_early = !self.is_turn(&group, &none);
            let command = self.command(group.clone(), &runs).await?;
            match self.take_turn(group, self.local.shard().log.propose(command)).await? {
                Outcome::NotNow | Outcome::Rejected if was_early => may_follow = false,
                outcome => return Ok(outcome),
            }
        }
    }

    /// The copy once it has all that comes before this request, or `None` once it is gone.
    pub async fn preceded(&self) -> Answer<Option<Arc<Group>>> {
        self.until(|group, _| {
            self.extent.runs.iter().all(|(stream, run)| run.start <= group.received(stream))
        })
        .await
    }

    /// Whether `leader` has committed it.
    async fn deliver(&self, leader: usize, lent: Lent) -> bool {
        let replica = self.local.replica();
        if leader == replica.config.replica {
            return matches!(self.commit(lent).await, Ok(PeerFrame::Yes));
        }
        let (tenure, attempt, extent) = (self.local.id, self.attempt, self.extent.clone());
        let request = ReplicaRequest::Checked { tenure, attempt, extent, lent };
        let answer = call_replica(&replica.host, &replica.config, leader, &request).next().await;
        matches!(answer, Some(PeerFrame::Yes))
    }

    /// The leader's part.
    pub async fn commit(&self, lent: Lent) -> Answer<PeerFrame> {
        let group =
            self.until(|group, marks| self.is_turn(group, marks)).await?.ok_or(PeerFrame::No)?;
        self.take_turn(group, self.local.shard().log.commit_lent(lent)).await?;
        Ok(PeerFrame::Yes)
    }

    fn copy(&self, view: &View) -> Option<Arc<Group>> {
        receiving(view, self.local.id, self.attempt, self.source).cloned()
    }

    /// Whether there is room for it, and all that must come before it is in `group`, or is among `marks`.
    fn is_turn(&self, group: &Group, marks: &Marks) -> bool {
        let is_proposed = |mark| marks.contains(&(self.local.id, mark));
        let follows = |&(stream, Positions { start, .. }): &(_, _)| {
            start <= group.received(&stream) || is_proposed(Mark::End(stream, start))
        };
        // Seals may overtake the remainder.
        let lacks_remainder = matches!(self.then, NextStep::Activate(_))
            && group.tenure.incoming().is_some_and(Incoming::is_promised)
            && !is_proposed(Mark::Remainder);
        self.extent.runs.iter().all(follows) && !lacks_remainder && self.has_room(group)
    }

    /// Whether this replica's checkpoints have kept up with its copies.
    fn has_room(&self, group: &Group) -> bool {
        let (state, view) = (&self.local.shard().state, self.local.shard().view());
        match (&self.then, group.tenure.incoming()) {
            // The last requests add little, and writers wait for them.
            (NextStep::Ready(_) | NextStep::Activate(_), _) => true,
            (_, None) => !state.copies_await_checkpoint(&view),
            (_, Some(copy)) if copy.is_promised() => !state.promised_copies_await_checkpoint(&view),
            (_, Some(copy)) => copy.ready.is_some() || !state.copies_await_checkpoint(&view),
        }
    }

    /// The copy once `holds`, or `None` once it is gone. It waits for as long as the copy moves.
    async fn until(&self, holds: impl Fn(&Group, &Marks) -> bool) -> Answer<Option<Arc<Group>>> {
        let mut views = self.local.shard().state.views();
        let mut marks = self.local.authority.proposed.marks();
        let mut seen = None;
        loop {
            let next = async {
                loop {
                    let copy = self.copy(&views.borrow_and_update());
                    let group = copy?;
                    let is_held = holds(&group, &marks.borrow_and_update());
                    let has_moved = seen
                        .replace(Arc::downgrade(&group))
                        .is_some_and(|seen| seen.as_ptr() != Arc::as_ptr(&group));
                    if is_held || has_moved {
                        return Some((group, is_held));
                    }
                    drop(group);
                    tokio::select! {
                        biased;
                        _ = views.changed() => {}
                        _ = marks.changed() => {}
                    }
                }
            };
            match timeout(CALL_LIMIT, next).await.or(Err(Problem::Unavailable))? {
                Some((_, false)) => {}
                ended => return Ok(ended.map(|(group, _)| group)),
            }
        }
    }

    /// Books its room, and lets others follow it once `commit` has begun.
    async fn take_turn<T>(
        &self,
        group: Arc<Group>,
        commit: impl Future<Output = Result<T, Unavailable>>,
    ) -> Answer<T> {
        let Self { local, ref then, extent: Extent { ref runs, bytes, growth }, .. } = *self;
        // A ready copy takes nothing but a seal for each stream. Neither those nor the remainder
        // that was promised may be refused for lack of room.
        let is_last = self.is_remainder || matches!(then, NextStep::Activate(_));
        let is_owed =
            |copy: &Incoming| copy.final_heads().is_some() || copy.is_promised() && is_last;
        let is_owed = group.tenure.incoming().is_some_and(is_owed);
        let _bookings = if is_owed {
            admit_owed(local, &group, self.source, bytes)?;
            None
        } else {
            let is_promise = matches!(then, NextStep::Promise(_));
            let growth = growth + u64::from(is_promise) * footprint::REMAINDER_BYTES;
            let is_bulk = bytes > CHUNK_BYTES / 2;
            let place = if is_bulk { Some(local.authority.proposed.place().await) } else { None };
            let disk = local.replica().space.book(Floor::Copies, bytes).await?;
            Some((place, disk, book_memory(local, growth).await?))
        };
        drop(group);
        // An election or an outage here must not use up the tries of a source that has released.
        let refund = |_: &_| {
            if is_owed {
                local.replica().space.refund((local.id.group, self.source), bytes + COMMAND_BYTES);
            }
        };
        let mut outcome = std::pin::pin!(commit.inspect_err(refund));
        // Its first poll puts it in the queue, and only then may others follow it.
        if let std::task::Poll::Ready(outcome) = futures::poll!(&mut outcome) {
            return Ok(outcome?);
        }
        let ends = runs.iter().map(|(stream, positions)| Mark::End(*stream, positions.end));
        let marks = ends.chain(matches!(then, NextStep::Ready(_)).then_some(Mark::Remainder));
        let _marked = local.authority.proposed.mark(local.id, marks);
        Ok(outcome.await?)
    }

    /// The command for what `runs` add to `group`.
    async fn command(&self, group: Arc<Group>, runs: &Arc<[Hashed]>) -> Answer<Bytes> {
        let runs = runs.clone();
        let read = move |archive: &_, reach| {
            runs.iter().map(|hashed| group.news_in(hashed, archive, reach)).collect()
        };
        let step = TargetStep::Import {
            runs: self.local.shard().state.read(read).await?,
            then: self.then.clone(),
        };
        let command = Command::Target { tenure: self.local.id, attempt: self.attempt, step };
        Ok(command.encode_for(self.local.shard().log.switched_on(), None))
    }
}
