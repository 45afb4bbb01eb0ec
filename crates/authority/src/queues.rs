//! Who goes next, when more is asked of a group than a replica can do at once.
//!
//! The order depends on the request and the group-wide stream alone, never on a circle.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::{CALL_LIMIT, Flow, Place, Scheduler, WAIT_LIMIT};
use guildhall_machine::{TenureId, Write};
use guildhall_protocol::{
    Addressed, Ask, Frame, GroupId, Operation, Overload, Problem, PublicKey, Signed,
};
use guildhall_replica::{Answer, Load, Reply, after_word, content_bytes, one};
use tokio::time::{Instant, timeout};

use crate::authority::Source;
use crate::concurrency::{Answered, COST};
use crate::{Authority, Cut, LocalTenure};

/// A longer wait for a turn is an overload. Homes keep the queue at about this length.
const WAIT_MAX: Duration = Duration::from_millis(200);

/// So much work waits here for direct callers. It lasts until a far one who is let in now has asked.
const BACKLOG: Duration = Duration::from_millis(500);

/// About what an entry takes in the log beside its content.
const ENTRY_BYTES: usize = 200;

/// Each class's number and weight. What one leaves unused goes to the others.
const MEMBERS_BY_HOME: (u8, u32) = (0, 4);
const JOINS_BY_HOME: (u8, u32) = (1, 4);
const DIRECT: (u8, u32) = (2, 3);
const STRANGERS: (u8, u32) = (3, 1);

/// A home weighs as if it had at least one in this many of all members, so a small one waits for at
/// most about so many requests of the others.
const WEIGHT_FLOOR_DIVISOR: u64 = 256;

/// An ask's place, from when it got that.
pub(crate) struct AskTurn {
    place: Place<GroupId, Source>,
    began: Instant,
    has_waited: bool,
    is_direct: bool,
    is_join: bool,
    is_among_few: bool,
    authority: Arc<Authority>,
}

impl Drop for AskTurn {
    fn drop(&mut self) {
        self.authority.queues.concurrency.lock().end();
    }
}

impl Authority {
    /// This replica's word that `group` is overloaded, if it has given one lately.
    pub fn overload(&self, group: GroupId) -> Option<Overload> {
        let is_fresh =
            |(of, _, at): &(GroupId, _, Instant)| *of == group && at.elapsed() < WAIT_LIMIT / 2;
        self.queues.word.lock().filter(is_fresh).map(|(_, word, _)| word)
    }

    /// Whether one more direct caller, who has come to join `group` or else to return, would wait long.
    pub fn has_backlog(&self, group: GroupId, is_joining: bool) -> bool {
        let flow = unweighted(DIRECT, if is_joining { Source::Joiners } else { Source::Others });
        self.queues.opens.wait_in(&group, &flow, COST as u32) > BACKLOG
    }
}

impl LocalTenure {
    /// Waits until `ask` may be worked on. `home` passed it on. Reads and orders take no turn here.
    pub(crate) async fn turn_to_answer(
        &self,
        ask: &Signed<Ask>,
        home: Option<PublicKey>,
    ) -> Answer<Option<AskTurn>> {
        let joins = match &ask.value.operation {
            Operation::Open(open) => &open.joins[..],
            Operation::Heads
            | Operation::Check { .. }
            | Operation::Homes
            | Operation::Withdraw(_)
            | Operation::Preview(_) => &[],
            _ => return Ok(None),
        };
        let user = ask.value.user;
        let flow = |cut: &Cut| {
            // Only links and members show a live invite's key.
            let is_invited = joins.iter().any(|join| cut.is_invited(join));
            match home {
                Some(home) => flow_of_home(cut, home, is_invited),
                None if is_invited => unweighted(DIRECT, Source::Joiners),
                // By a member's name alone, the wait would tell anyone who is in the group.
                None if ask.claims().iter().all(|claim| claim.holds())
                    && cut.group.member(&user).is_some() =>
                {
                    unweighted(DIRECT, Source::Others)
                }
                None => unweighted(STRANGERS, Source::Others),
            }
        };
        let (place, waited) =
            self.turn((Load::Opens, &self.authority.queues.opens), flow, COST as u32).await?;
        Ok(Some(AskTurn {
            place,
            began: Instant::now(),
            has_waited: waited > WAIT_MAX,
            is_direct: ask.value.via.is_none(),
            is_join: !joins.is_empty(),
            is_among_few: self.authority.queues.concurrency.lock().begin(),
            authority: self.authority.clone(),
        }))
    }

    /// Returns this tenure's word that it is overloaded, if a home's ask had to wait.
    pub(crate) fn end_turn(&self, turn: AskTurn) -> Option<Overload> {
        let (AskTurn { is_join, is_among_few, .. }, queues) = (&turn, &self.authority.queues);
        let (took, lag) = (turn.began.elapsed(), self.replica().signatures.lag());
        let link = self.replica().queueing();
        let open = Answered { is_join: *is_join, was_among_few: *is_among_few, took, lag, link };
        turn.place.own.note_stay(took);
        turn.place
            .own
            .resize(|places, taken| queues.concurrency.lock().places(open, places, taken));
        (turn.has_waited && !turn.is_direct).then(|| self.word())?
    }

    /// The `refusal` of a turn. For a home, one of a full queue comes after the word that says so.
    pub(crate) fn without_turn(&self, refusal: Reply, home: Option<PublicKey>) -> Answer {
        let is_full = matches!(Frame::problem(&refusal.0), Some(Problem::Busy { .. }));
        match home.filter(|_| is_full).and_then(|_| self.word()) {
            None => Err(refusal),
            word => Ok(after_word(word, one(refusal.0))),
        }
    }

    fn word(&self) -> Option<Overload> {
        let (TenureId { group, number }, cut) = (self.id, self.glance()?);
        let last = &mut *self.authority.queues.word.lock();
        last.take_if(|(of, word, _)| (*of, word.tenure, word.time) != (group, number, cut.time));
        let sign = || Overload::sign(&cut.group.tenure.key, (group, number), cut.time);
        Some(last.get_or_insert_with(|| (group, sign(), Instant::now())).1)
    }

    /// Waits until the signatures of `entries` may be checked.
    pub(crate) async fn turn_to_check(
        &self,
        entries: &[Addressed],
        home: Option<PublicKey>,
    ) -> Answer<Place<GroupId, Source>> {
        let flow = |cut: &Cut| match (home, entries.first()) {
            (Some(home), Some(first)) => flow_of_home(cut, home, cut.is_invited(first)),
            _ => unweighted(DIRECT, Source::Others),
        };
        let cost = entries.len().max(1) as u32;
        Ok(self.turn((Load::Checks, &self.authority.queues.checks), flow, cost).await?.0)
    }

    /// Waits until `writes` may enter the log, where all else waits behind them. Groups take turns.
    pub(crate) async fn turn_at_log(&self, writes: &[Write]) -> Answer<Place<GroupId>> {
        let bytes =
            writes.iter().map(|it| ENTRY_BYTES + content_bytes(&it.addressed.entry.content));
        let bytes = bytes.sum::<usize>();
        let window = &self.authority.log_turns[self.replica().config.log_of(self.id.group)];
        let turn = window.take(self.id.group, bytes as u32);
        Ok(Box::pin(timeout(CALL_LIMIT, turn)).await.or(Err(Problem::Unavailable))?)
    }

    /// Also returns how long it waited.
    async fn turn(
        &self,
        (load, scheduler): (Load, &Scheduler<GroupId, Source>),
        flow: impl FnOnce(&Cut) -> Flow<Source>,
        cost: u32,
    ) -> Answer<(Place<GroupId, Source>, Duration)> {
        // A waiter keeps no cut, which would hold on to all that has changed since.
        let (cut, came) = (self.recent().await?, Instant::now());
        let place = scheduler.take_in(Flow::of(self.id.group), move || flow(&cut), cost).await;
        Ok((place.ok_or_else(|| self.replica().admission.refuse(load))?, came.elapsed()))
    }
}

fn flow_of_home(cut: &Cut, home: PublicKey, is_invited: bool) -> Flow<Source> {
    let members = cut.group.homes.members_at(&home);
    let all = cut.group.group_wide().map_or(0, |stream| stream.state().roster.len());
    let weight = u32::try_from(members.max(all / WEIGHT_FLOOR_DIVISOR)).unwrap_or(u32::MAX);
    match (members, is_invited) {
        (0, false) => unweighted(STRANGERS, Source::Others),
        (0, true) => Flow { class: JOINS_BY_HOME, key: Source::Joiners, weight },
        (_, true) => Flow { class: JOINS_BY_HOME, key: Source::Home(home), weight },
        (_, false) => Flow { class: MEMBERS_BY_HOME, key: Source::Home(home), weight },
    }
}

fn unweighted(class: (u8, u32), key: Source) -> Flow<Source> {
    Flow { class, key, weight: 1 }
}
