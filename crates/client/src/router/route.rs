//! One group's requests and tails, and the errands that find a way for them.

use std::collections::BTreeMap;

use super::detour::{Cause, Detour};
use super::events::{Decision, Failure, Id, Kind, Ms, Outcome, Way};
use super::request::{Request, State};
use super::step::*;
use super::turn::Turn;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Errand {
    Probe,
    Search,
}

/// Going through the sources, one at a time.
#[derive(Default)]
pub(super) struct Search {
    source: u32,
    pub rounds: u32,
    due: Ms,
    /// Whether a source of the latest round may answer later.
    has_hope: bool,
}

#[derive(Default)]
pub(super) struct Route {
    pub requests: BTreeMap<Id, Box<Request>>,
    pub is_located: bool,
    /// For this group alone.
    pub detour: Option<Detour>,
    pub turn: Turn,
    /// The last answer came direct, so the user has left the home already.
    pub was_direct: bool,
    /// Calls that have failed since one was answered. All requests share the count, or in a long
    /// outage each new one would begin with quick tries again.
    pub failures: u32,
    /// How many tails in a row were brief, and when the first of them ended.
    pub streak: (u32, Ms),
    pub errand: Option<Errand>,
    pub search: Search,
    /// Probes that have failed in a row.
    pub probes: u32,
    /// The earliest next probe for a silent home, and for one that says to wait.
    pub probe_due: (Ms, Ms),
    /// The group has left an authority that failed a probe, and the home has not answered since.
    has_outrun_home: bool,
    /// Signatures fetched for the home, and the earliest next.
    pub vouched: (u32, Ms),
    /// How often in a row the authority has turned a call away, and when the next may go.
    crowded: (u32, Ms),
    /// A search has found the authority, or no other, since a call was last answered.
    pub has_searched: bool,
    /// When the authority was first said to be overloaded, unless a call has been answered since.
    pub excused_since: Option<Ms>,
    pub wants_check: bool,
    pub checked_at: Ms,
    /// Whether the last check left hope that the home will answer.
    pub home_may_help: bool,
    /// A request has no way but direct, and is not getting through.
    pub is_stuck: bool,
    is_connected: bool,
}

impl Route {
    pub fn answered(&mut self, step: &mut Step, id: Id, way: Way) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        (request.way, request.state, request.is_lost) = (way, State::Open(step.now), false);
        (request.held_at, request.silent_at, request.leave_at) = (None, None, None);
        (self.failures, self.has_searched, self.excused_since) = (0, false, None);
        self.turn.clear();
        self.was_direct = way == Way::Direct;
        if way == Way::Direct {
            self.crowded = (0, 0);
        }
        if way == Way::Home {
            (self.probes, self.probe_due, self.vouched.0) = (0, (0, 0), 0);
            self.has_outrun_home = false;
        }
        if !self.requests.values().any(|request| request.is_lost) {
            self.restart_search(step);
        }
    }

    pub fn fail(&mut self, step: &Step, id: Id, failure: Failure) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let (way, opened) = (request.way, request.state);
        let mut due = step.now;
        match failure {
            Failure::Busy(asked) => {
                request.refusals += 1;
                due = step.after_backoff(request.refusals, request.pause_max());
                if way == Way::Home && step.now < request.excused_until {
                    due += asked.min(2 * PAUSE_MAX);
                    // The next try has the time to bring a new word, or the answer.
                    request.excuse(due + errand_limit(0));
                    request.excused_until = 0;
                } else {
                    due += asked.min(PAUSE_MAX);
                }
            }
            Failure::Crowded if way == Way::Direct => {
                self.turn.draw(step);
                self.wants_check = true;
                if step.now >= self.crowded.1 {
                    self.crowded = (self.crowded.0 + 1, step.after(crowded_gap(self.crowded.0)));
                }
            }
            Failure::Unavailable
            | Failure::Unreachable
            | Failure::Crowded
            | Failure::Behind
            | Failure::CutOff
            | Failure::Congested => {
                self.failures += 1;
                due = step.after_backoff(self.failures, request.pause_max());
            }
            Failure::Declined | Failure::Lied => request.barred.push(way),
            Failure::Disowned => request.barred.extend([Way::Home, Way::Direct]),
        }
        (request.state, request.silent_at, request.is_in_line) = (State::Due(due), None, false);
        if way == Way::Direct {
            self.turn.called(step);
        }
        if matches!(failure, Failure::Busy(_) | Failure::Unavailable | Failure::Crowded) {
            request.hope = due;
        } else if way == Way::Direct {
            request.is_lost = true;
        }
        // A home holds requests through the authority's outages, so this one is its own.
        if (way, failure) == (Way::Home, Failure::Unavailable) {
            request.held_at = request.held_at.map(|at| at.min(step.after(FAILOVER)));
            request.is_home_unwell = true;
            // Such a home finds no other authority either, so the search goes on.
            request.is_lost |= self.probes > 0;
            // It may have died with the former authority, so it is worth no more than a silent one.
            if self.has_outrun_home {
                self.probe_due.1 = self.probe_due.1.min(self.probe_due.0);
            }
            // A home that only waits for the authority does not say so, and this one may never come back.
            if self.probes > 0 {
                self.probe_due.1 = self.probe_due.1.min(step.after(round_gap(self.probes)));
            }
        }
        let mut cause = match failure {
            Failure::Behind | Failure::Declined => Some(Cause::Fault),
            Failure::CutOff => Some(Cause::Gone),
            Failure::Congested => Some(Cause::Full),
            Failure::Lied => Some(Cause::Lie),
            _ => None,
        };
        if let State::Open(since) = opened {
            self.requests.remove(&id);
            let (count, began) = self.streak;
            let goes_on = count > 0 && step.now < since + BRIEF;
            self.streak = if goes_on { (count + 1, began) } else { (1, step.now) };
            if goes_on && count >= STREAK_FREE && step.now > began + STREAK_MAX {
                cause = cause.or(Some(Cause::Fault));
            }
        }
        if let (Way::Home, Some(cause)) = (way, cause) {
            self.detour = Some(Detour::new(step, cause));
            // A home that is cut off or full tells all its users at once, so they keep their turns.
            if !matches!(cause, Cause::Gone | Cause::Full) {
                self.turn.clear();
            }
        }
    }

    pub fn relocate(&mut self, step: &mut Step, is_located: bool) {
        // What the home itself has said is no news to it, and no reason to doubt it sooner.
        let is_found = self.errand == Some(Errand::Search);
        for request in self.requests.values_mut().filter(|it| !it.is_open()) {
            request.barred.retain(|way| *way != Way::Direct);
            if request.way == Way::Direct {
                request.turn(step, Way::Direct, step.now);
            } else if std::mem::take(&mut request.is_lost) && request.silent_at.is_none() {
                request.state = State::Due(step.now);
            }
        }
        self.has_outrun_home |= self.is_located && self.probes > 0;
        self.probes = self.probes.min(1);
        if is_found {
            (self.probes, self.probe_due) = (0, (0, 0));
        }
        (self.is_located, self.failures) = (is_located, 0);
        (self.has_searched, self.crowded) = (is_found, (0, 0));
        self.restart_search(step);
    }

    pub fn restart_search(&mut self, step: &mut Step) {
        if self.errand.take_if(|errand| *errand == Errand::Search).is_some() {
            step.decide(Decision::Cancel);
        }
        self.search = Search::default();
    }

    /// The authority has answered a probe for a home that holds requests.
    pub fn probe_answered(&mut self, step: &mut Step) {
        (self.probes, self.probe_due.1) = (0, step.now + GRACE_MAX);
        for request in self.requests.values_mut().filter(|it| it.way == Way::Home) {
            if request.is_held(step) {
                request.give_grace(step);
            }
        }
    }

    /// The authority cannot be reached from here either, so it may be somewhere else by now.
    pub fn probe_failed(&mut self, step: &mut Step) {
        self.probes += 1;
        self.turn.called(step);
        self.probe_due = (step.after_backoff(self.probes, PAUSE_MAX), step.after(PROBE_GAP));
        for request in self.requests.values_mut() {
            request.is_lost |= request.is_silent(step) || request.is_held(step);
        }
    }

    pub fn searched(&mut self, step: &Step, outcome: Outcome, is_last: bool) {
        let search = &mut self.search;
        search.has_hope |= matches!(outcome, Outcome::Waiting | Outcome::Silent);
        search.source += 1;
        if !is_last {
            return;
        }
        search.due = match self.is_located {
            true => step.after(round_gap(search.rounds)),
            false => step.after_backoff(search.rounds + 1, PAUSE_MAX),
        };
        (search.source, search.rounds) = (0, search.rounds + 1);
        self.has_searched = true;
        self.turn.searched(step);
        for request in self.requests.values_mut() {
            request.is_lost &= request.way == Way::Direct;
            if request.kind == Kind::Direct && !self.is_located {
                request.kind = Kind::Plain;
            }
        }
    }

    /// Whether the home is silent, and whether it has held a request for too long.
    pub fn doubts(&self, step: &mut Step) -> (bool, bool) {
        let at_home = self.requests.values().filter(|request| request.way == Way::Home);
        at_home.fold((false, false), |(is_silent, is_held), request| {
            let is_its_turn = step.has_come(self.turn.to_call(request));
            (
                is_silent | (is_its_turn && request.is_silent(step)),
                is_held | (is_its_turn && request.is_held(step)),
            )
        })
    }

    /// Sends each request that is due the way that it should go now. `away` is the whole client's.
    pub fn send(&mut self, step: &mut Step, has_home: bool, away: Option<Detour>) {
        let sent_on = self.requests.values().filter_map(|request| request.sent_on_at);
        if let Some((at, cause)) = sent_on.min_by_key(|it| it.0)
            && step.has_come(at)
            && self.detour.is_none()
        {
            self.detour = Some(Detour::new(step, cause));
            self.turn.clear();
        }
        let late = self.requests.values().filter_map(|it| Some((it.leave_at?, it.leave_for)));
        if let Some((at, cause)) = late.min_by_key(|it| it.0)
            && step.has_come(at)
            && self.detour.is_none()
        {
            self.detour = Some(Detour::new(step, cause));
            self.turn.clear();
        }
        let detour = self.detour.or(away);
        let usual = if has_home && detour.is_none() { Way::Home } else { Way::Direct };
        self.is_stuck = false;
        self.requests.retain(|&id, request| {
            if request.deadline().is_some_and(|deadline| step.has_come(deadline)) {
                step.decide(Decision::Fail { request: id });
                return false;
            }
            if request.is_open() {
                // Another request's lateness is no fault of this tail, whose own would show in a spot check.
                let is_kept = match (self.detour, away) {
                    (Some(it), None) => it.cause == Cause::Held,
                    (None, Some(it)) => it.is_untried(),
                    _ => false,
                };
                let stays = request.way == usual || request.way == Way::Home && is_kept;
                if !stays {
                    step.decide(Decision::Reopen { request: id });
                }
                return stays;
            }
            if request.kind == Kind::Direct && self.is_located && request.is_failing(step) {
                request.kind = Kind::Plain;
            }
            let goes_direct = request.kind == Kind::Direct || request.barred.contains(&Way::Home);
            let way = if goes_direct { Way::Direct } else { usual };
            if way != request.way {
                if request.state == State::Sent
                    && way == Way::Direct
                    && self.turn.is_far(step, request)
                {
                    step.decide(Decision::Recall { request: id });
                }
                request.turn(step, way, step.now);
            }
            let own_turn = if way == Way::Direct { self.turn.to_call(request) } else { 0 };
            let turn = detour.map_or(0, |detour| detour.turn_of(request.kind)).max(own_turn);
            let is_blocked =
                way == Way::Direct && (!self.is_located || request.barred.contains(&way));
            if let State::Due(mut due) = request.state {
                // All requests share the wait, or each new one would dial at once.
                if way == Way::Direct && step.now < self.crowded.1 {
                    due = due.max(self.crowded.1);
                    if self.has_searched {
                        request.excuse(due + EXCUSE);
                    }
                }
                request.hope = request.hope.max(turn);
                let is_its_turn = step.has_come(turn);
                request.is_lost |= is_blocked && is_its_turn;
                if !is_blocked && is_its_turn && step.has_come(due) {
                    request.state = State::Sent;
                    self.is_connected |= way == Way::Direct;
                    step.decide(Decision::Send { request: id, way });
                }
            }
            let is_kept_out = own_turn > 0 || way == Way::Direct && self.crowded.0 > 0;
            self.is_stuck |= request.is_failing(step) || request.is_in_line || is_kept_out;
            true
        });
    }

    /// Begins the errand that is needed, or ends one that no longer is.
    pub fn run_errands(&mut self, step: &mut Step) {
        let (is_silent, is_held) = self.doubts(step);
        let mut is_probe_due = self.errand.is_none()
            && (is_silent && step.has_come(self.probe_due.0)
                || is_held && step.has_come(self.probe_due.1));
        if is_probe_due && !self.is_located {
            self.probe_failed(step);
            is_probe_due = false;
        }
        let is_lost = self.requests.values().fold(false, |is_any, it| {
            let is_lost = it.is_lost || !it.is_open() && it.is_failing(step);
            is_any | (is_lost && step.has_come(self.turn.to_search(it)))
        });
        let is_needed = |errand| match errand {
            Errand::Search => is_lost,
            Errand::Probe => is_silent || is_held,
        };
        if self.errand.take_if(|errand| !is_needed(*errand)).is_some() {
            step.decide(Decision::Cancel);
        }
        if !is_lost {
            self.search.source = 0;
        }
        if self.errand.is_none() && is_lost && step.has_come(self.search.due) {
            let Search { source, rounds, .. } = self.search;
            if source == 0 {
                (self.search.has_hope, self.wants_check) = (false, true);
            }
            self.errand = Some(Errand::Search);
            // A link's first hint is the authority. A crowd that left its line would swamp the other hints too.
            let halves = self.requests.values().map(|request| request.half_time());
            let until = halves.min().filter(|_| source == 0 && !self.is_located).unwrap_or(0);
            let limit = errand_limit(rounds);
            let line_limit = limit.max(until.saturating_sub(step.now));
            step.decide(Decision::Search { source, limit, line_limit });
        } else if is_probe_due {
            (self.errand, self.is_connected) = (Some(Errand::Probe), true);
            // Also one that is dropped has cost the authority a handshake. One for a silence does
            // not count, since the home can have it dropped at will.
            if is_held {
                self.probe_due.1 = step.after(PROBE_GAP);
            }
            step.decide(Decision::Probe { limit: errand_limit(self.probes) });
        }
    }

    /// Ends the requests that no server can help. Only between rounds of the search.
    pub fn give_up(&mut self, step: &mut Step, outage_limit: Ms, home_may_help: bool) {
        if self.errand.is_some() || self.search.has_hope {
            return;
        }
        self.requests.retain(|&id, request| {
            let is_hopeless = request.way == Way::Direct
                && request.is_lost
                && request.state != State::Sent
                && (!home_may_help || request.barred.contains(&Way::Home))
                && (request.barred.contains(&Way::Direct)
                    || step.has_come(request.hope + outage_limit));
            if is_hopeless {
                step.decide(Decision::Fail { request: id });
            }
            !is_hopeless
        });
    }

    /// For a group that goes through the home.
    pub fn hang_up(&mut self, step: &mut Step) {
        let is_used = self.errand == Some(Errand::Probe)
            || self.requests.values().any(|request| request.way == Way::Direct);
        if !is_used && std::mem::take(&mut self.is_connected) {
            step.decide(Decision::Close { way: Way::Direct });
        }
    }
}
