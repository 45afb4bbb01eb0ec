//! One request or tail, as the router sees it.

use super::detour::Cause;
use super::events::{Kind, Ms, Way};
use super::step::*;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    /// It may be sent from this moment on.
    Due(Ms),
    Sent,
    /// A tail, since this moment.
    Open(Ms),
}

pub(super) struct Request {
    pub kind: Kind,
    pub way: Way,
    pub state: State,
    limit: Option<Ms>,
    began: Ms,
    /// Time that its replies' bytes have added to the limit.
    earned: Ms,
    /// From then on its way is doubted, whatever signs of life it gives, since a liar can give any.
    pub held_at: Option<Ms>,
    /// The authority is up, and the home is left if it has not answered by then.
    pub leave_at: Option<Ms>,
    /// How long after a probe that is.
    grace: Ms,
    /// The home has sent the tail on, which goes then unless it has moved again.
    pub sent_on_at: Option<(Ms, Cause)>,
    /// The home has said that it cannot answer, so the authority is not what it waits for.
    pub is_home_unwell: bool,
    /// Why the home is left, if that comes to it.
    pub leave_for: Cause,
    /// The server is silent, and from then on that is acted on.
    pub silent_at: Option<Ms>,
    /// It waits in the authority's line.
    pub is_in_line: bool,
    /// The authority was not found where it was sought.
    pub is_lost: bool,
    /// Ways that have refused it for good.
    pub barred: Vec<Way>,
    /// Until then, some server had shown that it might answer.
    pub hope: Ms,
    /// How often it has been told `Busy`.
    pub refusals: u32,
    /// Until then, the home is known to wait for an overloaded authority.
    pub excused_until: Ms,
}

impl Request {
    pub fn new(step: &Step, kind: Kind, limit: Option<Ms>, way: Way, due: Ms) -> Self {
        let mut request = Self {
            kind,
            way,
            state: State::Due(due),
            limit,
            began: step.now,
            earned: 0,
            held_at: None,
            leave_at: None,
            grace: 0,
            sent_on_at: None,
            is_home_unwell: false,
            leave_for: Cause::Held,
            silent_at: None,
            is_in_line: false,
            is_lost: false,
            barred: Vec::new(),
            hope: due,
            refusals: 0,
            excused_until: 0,
        };
        request.turn(step, way, due);
        request
    }

    pub fn deadline(&self) -> Option<Ms> {
        self.limit.filter(|_| !self.is_open()).map(|limit| self.began + limit + self.earned)
    }

    /// When half of its time is gone.
    pub fn half_time(&self) -> Ms {
        self.began + self.limit.unwrap_or(HOLD_MAX).min(HOLD_MAX) / 2
    }

    /// Whether it has a call on `way`, and relies on that.
    pub fn is_on(&self, way: Way) -> bool {
        self.way == way && !matches!(self.state, State::Due(_))
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    /// Whether it goes by the group's [turn](super::turn).
    pub fn can_wait(&self) -> bool {
        self.kind == Kind::Reopen || self.kind == Kind::Upkeep && self.way == Way::Direct
    }

    /// A request gets a few tries within its time limit, however long the outage.
    pub fn pause_max(&self) -> Ms {
        self.limit.map_or(PAUSE_MAX, |limit| PAUSE_MAX.min(limit / 2))
    }

    /// Starts afresh on `way`, which gets 60 to 70% of the time that is left, a home's grace included.
    /// With no limit, a home only stands in for an authority that has failed.
    pub fn turn(&mut self, step: &Step, way: Way, due: Ms) {
        (self.way, self.state, self.hope) = (way, State::Due(due), due);
        (self.silent_at, self.is_lost, self.is_in_line) = (None, false, false);
        (self.leave_at, self.is_home_unwell, self.leave_for) = (None, false, Cause::Held);
        let left = self.deadline().map(|deadline| deadline.saturating_sub(step.now).min(HOLD_MAX));
        self.grace = match way {
            Way::Home => left.map_or(GRACE_MAX, |left| GRACE_MAX.min(left / 5)),
            Way::Direct => 0,
        };
        let sooner = if self.kind == Kind::Gap { 0 } else { self.grace };
        self.held_at = left.map(|left| step.after((left * 60 / 100, left * 70 / 100)) - sooner);
        if way == Way::Home && left.is_none() {
            self.held_at = Some(step.after(FAILOVER));
        }
    }

    /// A probe shows only that the authority is up now. It may have come back this moment, for all
    /// of the home's users, so an honest home gets the time to find that out too.
    pub fn give_grace(&mut self, step: &Step) {
        let left = self.deadline().map_or(Ms::MAX, |deadline| deadline.saturating_sub(step.now));
        // What remains must be enough for a call like the probe.
        let grace = self.grace.min(left.saturating_sub(errand_limit(0)));
        let grace = if self.is_home_unwell { 0 } else { grace };
        (self.held_at, self.leave_at) = (None, self.leave_at.or(Some(step.now + grace)));
    }

    /// Bytes at most double the limit, so that a liar cannot buy time without end. A home that has held
    /// the request too long stays in doubt, or a few bytes would end the probe that this began.
    pub fn hear(&mut self, now: Ms, bytes: u64) {
        (self.silent_at, self.sent_on_at) = (None, None);
        // A home that holds a request could otherwise end each search with a status.
        self.is_lost &= self.way == Way::Home;
        let time = (bytes / BYTES_PER_MS).min(self.limit.unwrap_or(0) - self.earned);
        self.earned += time;
        // A home that is sending the answer waits for no authority, so it has its grace before the probe.
        if self.earned >= ANSWER_BEGUN
            && self.kind != Kind::Gap
            && let Some(at) = self.held_at.as_mut().filter(|at| **at > now)
        {
            *at += std::mem::take(&mut self.grace);
        }
        let held_at = self.held_at.iter_mut().filter(|at| self.way == Way::Direct || **at > now);
        held_at.chain(&mut self.leave_at).for_each(|at| *at += time);
    }

    /// Going direct would gain nothing before `until`, and cost the authority a handshake.
    pub fn excuse(&mut self, until: Ms) {
        self.excused_until = until;
        self.held_at.iter_mut().chain(&mut self.leave_at).for_each(|at| *at = until.max(*at));
    }

    pub fn fall_silent(&mut self, step: &Step) {
        let spread = if self.way == Way::Home { SPREAD } else { 0 };
        self.silent_at.get_or_insert(step.after((0, spread)));
    }

    pub fn is_silent(&self, step: &mut Step) -> bool {
        self.silent_at.is_some_and(|at| step.has_come(at))
    }

    pub fn is_failing(&self, step: &mut Step) -> bool {
        self.way == Way::Direct && (self.is_lost || self.is_silent(step) || self.is_held(step))
    }

    pub fn is_held(&self, step: &mut Step) -> bool {
        self.held_at.is_some_and(|at| step.has_come(at))
    }
}
