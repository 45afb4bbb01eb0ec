//! Puts a copy's checked runs into the target's log, each stream's in order.
//!
//! A run need not wait until the one before it is applied: it can follow that one in the same
//! replica's queue. So a run that is early goes to the leader, where they all meet. The machine
//! takes no run out of order, and one that was overtaken after all is proposed again.

use std::sync::Arc;

use futures::{StreamExt, TryFutureExt};
use guildhall_copy::CHUNK_BYTES;
use guildhall_flow::{CALL_LIMIT, TIMEOUT_MIN};
use guildhall_machine::{
    Checked, Command, Group, Hashed, Incoming, NextStep, Outcome, TargetStep, TenureId, View,
    footprint,
};
use guildhall_protocol::{Problem, PublicKey};
use guildhall_replica::peer::{PeerFrame, ReplicaRequest, call_replica};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, MemoryBooking};
use tokio::time::{sleep, timeout};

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
pub async fn book_memory(local: &LocalTenure, bytes: u64) -> Result<MemoryBooking<'_>, Problem> {
    let booked = local.replica().memory.book(bytes).await;
    booked.map_err(|problem| if problem == Problem::Full { lack_of_memory(local) } else { problem })
}

/// What may follow a release is taken even into the disk's reserve, a few times.
fn admit_owed(
    local: &LocalTenure,
    copy: &Group,
    source: PublicKey,
    bytes: usize,
) -> Result<(), Problem> {
    let allowance =
        SEAL_ALLOWANCE_BYTES * (copy.streams.len() as i64 + 16) + REMAINDER_ALLOWANCE_BYTES;
    local.replica().space.admit((local.id.group, source), bytes + COMMAND_BYTES, allowance)
}

/// One request of a copy, checked.
pub struct Import<'a> {
    pub local: &'a LocalTenure,
    pub source: PublicKey,
    pub attempt: u64,
    pub runs: Arc<[Hashed]>,
    pub then: NextStep,
    pub bytes: usize,
    /// A promise covers it.
    pub is_remainder: bool,
}

impl Import<'_> {
    /// Returns once this replica has applied it, so that a copy leaves no replica behind.
    pub async fn land(&self) -> Answer<Outcome> {
        let is_early = self
            .copy(&self.local.shard().view())
            .is_some_and(|it| !self.follows(&it, &Marks::new()));
        if is_early && matches!(self.then, NextStep::Wait) && self.pass_to_leader().await {
            let is_held = |group: &Group, _: &Marks| {
                self.runs.iter().all(|it| it.end() <= group.received(&it.run().stream))
            };
            return Ok(self.until(is_held).await?.map_or(Outcome::NotNow, |_| Outcome::Done));
        }
        self.land_here().await
    }

    /// Whether another replica leads, and has applied it.
    async fn pass_to_leader(&self) -> bool {
        let (replica, log) = (self.local.replica(), &self.local.shard().log);
        let Some(leader) = log.status().leader.filter(|it| *it != replica.config.replica) else {
            return false;
        };
        if !matches!(self.until(|group, _| self.has_room(group)).await, Ok(Some(_))) {
            return false;
        }
        let (tenure, attempt, runs) = (self.local.id, self.attempt, self.runs.clone());
        let request = ReplicaRequest::Checked { tenure, attempt, runs };
        let mut answers = call_replica(&replica.host, &replica.config, leader, &request);
        loop {
            tokio::select! {
                biased;
                answer = answers.next() => return matches!(answer, Some(PeerFrame::Yes)),
                () = sleep(TIMEOUT_MIN) => if log.status().leader != Some(leader) {
                    return false;
                },
            }
        }
    }

    /// Proposes it from this replica, in its turn.
    pub async fn land_here(&self) -> Answer<Outcome> {
        let (none, mut may_follow) = (Marks::new(), true);
        loop {
            let is_turn = |group: &Group, marks: &Marks| {
                self.follows(group, if may_follow { marks } else { &none }) && self.has_room(group)
            };
            let Some(group) = self.until(is_turn).await? else { return Ok(Outcome::NotNow) };
            let was_early = !self.follows(&group, &none);
            match self.propose(group).await? {
                Outcome::NotNow | Outcome::Rejected if was_early => may_follow = false,
                outcome => return Ok(outcome),
            }
        }
    }

    fn copy(&self, view: &View) -> Option<Arc<Group>> {
        receiving(view, self.local.id, self.attempt, self.source).cloned()
    }

    /// Whether all that must come before it is in `group`, or is among `marks`.
    fn follows(&self, group: &Group, marks: &Marks) -> bool {
        let is_proposed = |mark| marks.contains(&(self.local.id, mark));
        let follows = |hashed: &Hashed| {
            let (run, held) = (hashed.run(), group.received(&hashed.run().stream));
            run.start <= held
                || is_proposed(Mark::End(run.stream, run.start))
                    && !hashed.cites_any(held..run.start)
        };
        // Seals may overtake the remainder.
        let lacks_remainder = matches!(self.then, NextStep::Activate(_))
            && group.tenure.incoming().is_some_and(Incoming::is_promised)
            && !is_proposed(Mark::Remainder);
        self.runs.iter().all(follows) && !lacks_remainder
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

    async fn propose(&self, group: Arc<Group>) -> Answer<Outcome> {
        let Self { local, attempt, ref then, bytes, .. } = *self;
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
            let growth = self.runs.iter().map(Hashed::growth).sum::<u64>()
                + u64::from(is_promise) * footprint::REMAINDER_BYTES;
            let is_bulk = bytes > CHUNK_BYTES / 2;
            let place = if is_bulk { Some(local.authority.proposed.place().await) } else { None };
            let disk = local.replica().space.book(Floor::Copies, bytes).await?;
            Some((place, disk, book_memory(local, growth).await?))
        };
        let step = TargetStep::Import { runs: self.beyond(group).await?, then: then.clone() };
        let command = Command::Target { tenure: local.id, attempt, step };
        // An election or an outage here must not use up the tries of a source that has released.
        let refund = |_: &_| {
            if is_owed {
                local.replica().space.refund((local.id.group, self.source), bytes + COMMAND_BYTES);
            }
        };
        let mut outcome = std::pin::pin!(local.shard().propose(&command).inspect_err(refund));
        // Its first poll puts it in the queue, and only then may others follow it.
        if let std::task::Poll::Ready(outcome) = futures::poll!(&mut outcome) {
            return Ok(outcome?);
        }
        let ends = self.runs.iter().map(|it| Mark::End(it.run().stream, it.end()));
        let marks = ends.chain(matches!(then, NextStep::Ready(_)).then_some(Mark::Remainder));
        let _marked = local.authority.proposed.mark(local.id, marks);
        Ok(outcome.await?)
    }

    /// What the runs add to `group`.
    async fn beyond(&self, group: Arc<Group>) -> Answer<Vec<Checked>> {
        let runs = self.runs.clone();
        let read = move |archive: &_, reach| {
            runs.iter().map(|hashed| group.news_in(hashed, archive, reach)).collect()
        };
        Ok(self.local.shard().state.read(read).await?)
    }
}
