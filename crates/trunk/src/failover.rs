//! The home's end: which candidate has the trunk, and when to doubt it.
//!
//! Silence while something is expected leads to one ping. If that goes unanswered too, the other
//! candidates are tried one by one, and whichever first shows that it is current has the trunk.
//! So an outage costs the authority at most one call from each home at each replica, however many
//! users wait behind them.

use std::time::{Duration, Instant};

use guildhall_flow::{Rtt, backoff};

/// A trunk that brought commits is pinged after this much silence,
const BUSY_SILENCE: Duration = Duration::from_millis(500);
/// and an idle one after this. A trunk that is not at its first choice then tries a better one.
const IDLE_SILENCE: Duration = Duration::from_secs(5);
/// The longest wait between two tries while nothing works.
const BACKOFF_MAX: Duration = Duration::from_secs(2);
/// After so many tries in vain, users are told that the authority is down.
const TRIES_UNTIL_DOWN: u32 = 3;

/// What the caller must do, and then report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Ping the current candidate: [`Failover::pong`] or [`Failover::failed`].
    Ping,
    /// Open a trunk at this candidate: [`Failover::opened`] or [`Failover::failed`].
    Open(usize),
}

/// Candidates are numbered in the order of preference.
#[derive(Debug)]
pub struct Failover {
    rtt: Rtt,
    current: Option<usize>,
    /// For each candidate, whether an opening is under way.
    opening: Vec<bool>,
    /// The better candidate that was last tried while the trunk worked.
    improving: Option<usize>,
    is_pinging: bool,
    /// Commits have come since the last ping.
    is_busy: bool,
    /// Requests that wait for an answer.
    waiting: usize,
    /// Pings that were answered since anything else was. Slow requests are doubted ever less.
    pongs: u32,
    /// Openings begun since the trunk was last known to work.
    tries: u32,
    /// The candidate whose turn it is.
    turn: usize,
    due: Instant,
    improve_at: Instant,
}

impl Failover {
    /// Starts with an opening at the first of `candidates`, which number at least one.
    pub fn new(candidates: usize, now: Instant) -> Self {
        Self {
            rtt: Rtt::default(),
            current: None,
            opening: vec![false; candidates],
            improving: None,
            is_pinging: false,
            is_busy: false,
            waiting: 0,
            pongs: 0,
            tries: 0,
            turn: 0,
            due: now,
            improve_at: now + IDLE_SILENCE,
        }
    }

    /// Starts again with other candidates. Requests that are waiting stay counted.
    pub fn restart(&mut self, candidates: usize, now: Instant) {
        *self = Self { waiting: self.waiting, ..Self::new(candidates, now) };
    }

    /// The candidate that has the trunk.
    pub fn current(&self) -> Option<usize> {
        self.current
    }

    /// The candidate that new requests go to. The first ones ride with the first opening.
    pub fn target(&self) -> Option<usize> {
        let is_first_opening = self.rtt.is_unknown() && self.tries == 1 && self.opening[0];
        self.current.filter(|_| self.tries == 0).or(is_first_opening.then_some(0))
    }

    /// Whether several candidates have been tried in vain.
    pub fn is_down(&self) -> bool {
        self.tries >= TRIES_UNTIL_DOWN
    }

    /// When to call [`Self::poll`] next. Any other method may change it.
    pub fn due(&self) -> Instant {
        self.due.min(self.improve_at)
    }

    /// What is to be done now. `random` is any uniform number.
    pub fn poll(&mut self, now: Instant, random: u64) -> Option<Action> {
        if now >= self.improve_at {
            self.improve_at = now + IDLE_SILENCE;
            let better = self.current.and_then(|current| (random as usize).checked_rem(current));
            if let Some(better) = better.filter(|&better| !self.opening[better]) {
                (self.opening[better], self.improving) = (true, Some(better));
                return Some(Action::Open(better));
            }
        }
        if now < self.due {
            return None;
        }
        self.due = now + self.rtt.timeout();
        if self.current.is_some() && !std::mem::replace(&mut self.is_pinging, true) {
            return Some(Action::Ping);
        }
        self.tries = self.tries.saturating_add(1);
        self.due += backoff(self.tries, BACKOFF_MAX, random);
        let count = self.opening.len();
        let mut order = (self.turn..self.turn + count).map(|candidate| candidate % count);
        let next = order.find(|&next| !self.opening[next] && Some(next) != self.current)?;
        (self.opening[next], self.turn) = (true, next + 1);
        Some(Action::Open(next))
    }

    /// A request has been sent. It must be followed by [`Self::finished`].
    pub fn sent(&mut self, now: Instant) {
        self.waiting += 1;
        if self.is_trusted() {
            self.due = self.due.min(now + self.rtt.timeout());
        }
    }

    /// A request has been answered or given up.
    pub fn finished(&mut self) {
        self.waiting -= 1;
    }

    /// Asks for a ping at once, because the current candidate refused a request.
    pub fn doubt(&mut self, now: Instant) {
        if self.is_trusted() {
            self.due = now;
        }
    }

    fn is_trusted(&self) -> bool {
        self.current.is_some() && !self.is_pinging
    }

    /// The current candidate answered a request, after the request was [finished](Self::finished).
    pub fn answered(&mut self, now: Instant) {
        self.pongs = 0;
        self.heard(now);
    }

    /// The current candidate sent commits, so more are likely to follow.
    pub fn flushed(&mut self, now: Instant) {
        self.is_busy = true;
        self.heard(now);
    }

    /// A call that needs no work of the candidate `took` this long.
    pub fn sample(&mut self, took: Duration) {
        self.rtt.sample(took);
    }

    /// The ping was answered.
    pub fn pong(&mut self, now: Instant) {
        (self.is_pinging, self.pongs) = (false, self.pongs.saturating_add(1));
        self.is_busy = false;
        self.works(now);
    }

    /// What comes after an outage may have been sent before it. Only a pong or an opening shows
    /// that the candidate is current, and so worth the backlog.
    fn heard(&mut self, now: Instant) {
        if !self.is_down() {
            self.works(now);
        }
    }

    fn works(&mut self, now: Instant) {
        if self.current.is_some() {
            let silence = if self.is_busy { BUSY_SILENCE } else { IDLE_SILENCE };
            let patience = self.rtt.timeout().saturating_mul(1 << self.pongs.min(3));
            (self.tries, self.turn) = (0, 0);
            self.due = now + if self.waiting > 0 { patience } else { self.rtt.timeout() + silence };
        }
    }

    /// `candidate` `took` so long to accept a trunk. Returns whether that one replaces the current one.
    pub fn opened(&mut self, candidate: usize, took: Duration, now: Instant) -> bool {
        self.opening[candidate] = false;
        // A move sends every waiting request again. The openings of an outage all succeed at its end,
        // when most are waiting, so a better one among them does not replace the first.
        let may_move = self.improving.take_if(|it| *it == candidate).is_some() || self.waiting == 0;
        let is_wanted =
            self.tries > 0 || self.current.is_none_or(|current| candidate < current && may_move);
        if is_wanted {
            self.improve_at = now + IDLE_SILENCE;
            self.rtt.sample(took);
            (self.current, self.is_pinging, self.pongs) = (Some(candidate), false, 0);
            self.is_busy = false;
            self.works(now);
        }
        is_wanted
    }

    /// An opening at `candidate` failed, or the trunk there has.
    pub fn failed(&mut self, candidate: usize, now: Instant, random: u64) {
        self.opening[candidate] = false;
        self.improving.take_if(|it| *it == candidate);
        if self.current == Some(candidate) {
            (self.current, self.is_pinging) = (None, false);
            self.turn = if self.tries == 0 && candidate > 0 { 0 } else { candidate + 1 };
        } else if self.current.is_some() && self.tries == 0 {
            return;
        }
        // Every candidate gets one quick try.
        let failures = (self.tries + 1).saturating_sub(self.opening.len() as u32);
        self.due = self.due.min(now + backoff(failures, BACKOFF_MAX, random));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATH: Duration = Duration::from_millis(80);

    /// A trunk at candidate 0 of 3, over a path whose timeout is 180 ms.
    fn established() -> (Failover, Instant) {
        let now = Instant::now();
        let mut failover = Failover::new(3, now);
        assert_eq!(failover.poll(now, 0), Some(Action::Open(0)));
        (0..100).for_each(|_| failover.sample(PATH));
        assert!(failover.opened(0, PATH, now));
        (failover, now)
    }

    /// Runs until `end` with no answer of any kind. Returns each action with its time.
    fn silence(failover: &mut Failover, began: Instant, end: Duration) -> Vec<(u128, Action)> {
        let mut actions = Vec::new();
        while let now = failover.due()
            && now <= began + end
        {
            actions.extend(failover.poll(now, 0).map(|action| ((now - began).as_millis(), action)));
        }
        actions
    }

    #[test]
    fn an_outage_of_any_length_under_any_load_costs_one_call_at_each_replica() {
        let (mut failover, began) = established();
        (0..10_000).for_each(|_| failover.sent(began));
        let actions = silence(&mut failover, began, Duration::from_secs(3600));
        assert_eq!(actions, [(180, Action::Ping), (360, Action::Open(1)), (540, Action::Open(2))]);
        assert!(failover.is_down());
        failover.pong(began);
        assert!(!failover.is_down() && failover.current() == Some(0));
        assert!(
            !failover.opened(2, PATH, began),
            "a late opening does not move a trunk that works"
        );
    }

    #[test]
    fn a_frozen_replica_loses_a_busy_trunk_and_gets_it_back_when_it_has_thawed() {
        let (mut failover, began) = established();
        failover.flushed(began);
        let actions = silence(&mut failover, began, Duration::from_millis(900));
        assert_eq!(actions, [(680, Action::Ping), (860, Action::Open(1))]);
        assert!(failover.opened(1, PATH, began));
        assert_eq!(silence(&mut failover, began, IDLE_SILENCE), [(5000, Action::Open(0))]);
        assert!(failover.opened(0, PATH, began + IDLE_SILENCE));
    }

    #[test]
    fn the_end_of_an_outage_moves_a_trunk_once_while_requests_wait() {
        let (mut failover, began) = established();
        failover.sent(began);
        let ended = began + Duration::from_secs(12);
        silence(&mut failover, began, ended - began);
        assert!(failover.opened(2, PATH, ended));
        assert!(!failover.opened(1, PATH, ended));
        failover.finished();
        failover.answered(ended);
        assert_eq!(silence(&mut failover, ended, IDLE_SILENCE), [(5000, Action::Open(0))]);
        failover.sent(ended + IDLE_SILENCE);
        assert!(failover.opened(0, PATH, ended + IDLE_SILENCE));
    }

    #[test]
    fn a_frame_from_before_an_outage_does_not_release_the_backlog() {
        let (mut failover, began) = established();
        failover.sent(began);
        let ended = began + Duration::from_secs(12);
        silence(&mut failover, began, ended - began);
        failover.flushed(ended);
        failover.finished();
        failover.answered(ended);
        assert_eq!(failover.target(), None);
        failover.pong(ended);
        assert_eq!(failover.target(), Some(0));
    }

    #[test]
    fn an_idle_trunk_is_pinged_rarely() {
        let (mut failover, began) = established();
        assert_eq!(silence(&mut failover, began, IDLE_SILENCE), []);
    }

    #[test]
    fn refused_connections_are_tried_again_ever_more_slowly() {
        let (mut failover, began) = established();
        let (mut random, mut opens) = (1u64, 0);
        failover.failed(0, began, 0);
        while let now = failover.due()
            && now < began + Duration::from_secs(60)
        {
            random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            if let Some(Action::Open(candidate)) = failover.poll(now, random >> 8) {
                failover.failed(candidate, now, random >> 16);
                opens += 1;
            }
        }
        assert!((40..120).contains(&opens), "{opens} tries in a minute");
    }
}
