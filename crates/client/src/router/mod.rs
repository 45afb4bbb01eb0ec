//! Which way each request and tail goes, and when. There is no I/O and no clock here.
//!
//! `docs/spec/protocol.md` has the rule, and `vectors/routes.json` holds both libraries to it. Whatever
//! one client does in trouble, all the users of a home do at once.

mod detour;
mod events;
mod request;
mod route;
mod sources;
mod step;
#[cfg(test)]
mod tests;
mod turn;

use std::collections::BTreeMap;

use detour::{Cause, Detour, Trouble};
pub(crate) use events::{Decision, Event, Failure, Id, Kind, Ms, News, Outcome, Way};
use request::Request;
use route::{Errand, Route};
pub(crate) use sources::{Due, Occasion, Purpose, Source, Standing, TERM_ALONE, age_of_vouch};
use step::*;

/// One client's routing, for all its groups.
pub(crate) struct Router {
    has_home: bool,
    outage_limit: Ms,
    routes: BTreeMap<Id, Box<Route>>,
    /// The home is silent or takes no calls, which is so for every group.
    away: Option<Detour>,
    /// The group that the one check of the home is under way for.
    checking: Option<Id>,
    check_due: CheckDue,
    trouble: Trouble,
}

/// The earliest next check of the home.
#[derive(Default)]
struct CheckDue {
    /// For a new request's sake.
    wanted: Ms,
    /// If the home was dead or late, and a request is stuck.
    stuck: Ms,
    /// If it is gone.
    gone: Ms,
    regular: Ms,
}

impl CheckDue {
    fn after(step: &Step) -> Self {
        let [stuck, gone, regular] = [VIGIL, step.rest, REST].map(|span| step.after(span));
        Self { wanted: step.now + CHECK_GAP, stuck, gone, regular }
    }
}

impl Router {
    pub fn new(has_home: bool, outage_limit: Ms) -> Self {
        let (routes, away, checking, check_due, trouble) = Default::default();
        Self { has_home, outage_limit, routes, away, checking, check_due, trouble }
    }

    /// Takes an event of `group`, with a time that never falls and a uniform random number.
    /// Returns what to do for which group, and when to come back with [`Event::Tick`].
    pub fn handle(
        &mut self,
        (now, random): (Ms, u16),
        group: Id,
        event: Event,
    ) -> (Vec<(Id, Decision)>, Option<Ms>) {
        let was_at_home = self.is_at_home();
        if !was_at_home {
            self.trouble.go_on(now);
        }
        let rest = self.trouble.rest(now);
        let mut step = Step { now, random, rest, group, decisions: Vec::new(), wake: None };
        self.take(&mut step, event);
        if was_at_home {
            self.check_due = CheckDue::after(&step);
        }
        // Only what is still waited for after the event may wake the router.
        step.wake = None;
        self.settle(&mut step);
        if !self.is_at_home() {
            self.trouble.note_away(now);
        }
        (step.decisions, step.wake)
    }

    pub fn deadline(&self, group: Id, request: Id) -> Option<Ms> {
        self.routes.get(&group)?.requests.get(&request)?.deadline()
    }

    fn is_at_home(&self) -> bool {
        self.routes.values().all(|route| self.away.or(route.detour).is_none())
    }

    fn is_any_stuck(&self) -> bool {
        self.routes.values().any(|route| route.is_stuck)
    }

    fn take(&mut self, step: &mut Step, event: Event) {
        if matches!(event, Event::Begin { .. } | Event::Moved { .. }) {
            self.routes.entry(step.group).or_default();
        }
        let is_any_stuck = self.is_any_stuck();
        let Some(route) = self.routes.get_mut(&step.group) else { return };
        match event {
            Event::Begin { request, kind, limit } => self.begin(step, request, kind, limit),
            Event::Call { request, way, news: News::Answered } => {
                route.answered(step, request, way);
                for detour in [&mut route.detour, &mut self.away] {
                    *detour = detour.and_then(|it| it.after_answer(way));
                }
            }
            Event::Call { request: id, way, news } => {
                let request = route.requests.get_mut(&id);
                let Some(request) = request.filter(|it| it.is_on(way)) else { return };
                let is_gone = match news {
                    News::Failed(it) => matches!(it, Failure::Unreachable | Failure::Crowded),
                    news => news == News::Silent && route.turn.is_far(step, request),
                };
                match news {
                    News::Failed(failure) => route.fail(step, id, failure),
                    News::Heard(bytes) => {
                        request.hear(step.now, bytes);
                        // The home has only stood still.
                        self.away
                            .take_if(|it| request.is_open() && way == Way::Home && it.is_untried());
                    }
                    News::Down => request.leave_for = Cause::Outrun,
                    News::SentOn | News::Congested => {
                        let cause = if news == News::SentOn { Cause::Gone } else { Cause::Full };
                        let turn = step.after((0, route.turn.extra_spread()));
                        request.sent_on_at.get_or_insert((turn, cause));
                    }
                    News::Overloaded => {
                        // The home's trunk is open, and has room for orders.
                        if way == Way::Direct && self.has_home && request.kind == Kind::Direct {
                            request.kind = Kind::Plain;
                        }
                        request.is_in_line = way == Way::Direct;
                        let since = *route.excused_since.get_or_insert(step.now);
                        // A line is unsigned, and may be a former authority's.
                        let is_believed = way == Way::Home || route.has_searched;
                        if is_believed && step.now < since + HOLD_MAX {
                            request.excuse(step.now + EXCUSE);
                        }
                    }
                    _ => request.fall_silent(step),
                }
                if way == Way::Home && is_gone {
                    self.leave(step, Cause::Gone);
                }
            }
            Event::End { request } => _ = route.requests.remove(&request),
            Event::Challenged if route.is_located && step.now >= route.vouched.1 => {
                route.vouched = (route.vouched.0 + 1, step.now + vouch_gap(route.vouched.0));
                step.decide(Decision::Vouch);
            }
            Event::Moved { is_located } => route.relocate(step, is_located),
            Event::Counted { members } => route.turn.count(members),
            Event::Hinted => route.restart_search(step),
            Event::Probed { outcome } if route.errand == Some(Errand::Probe) => {
                route.errand = None;
                match (outcome, route.doubts(step)) {
                    (Outcome::Answered, (true, _)) => self.leave(step, Cause::Outrun),
                    (Outcome::Answered, _) => route.probe_answered(step),
                    _ => route.probe_failed(step),
                }
            }
            Event::Searched { outcome, is_last } if route.errand == Some(Errand::Search) => {
                route.errand = None;
                route.searched(step, outcome, is_last);
            }
            Event::Checked { outcome } if self.checking == Some(step.group) => {
                (self.checking, self.check_due) = (None, CheckDue::after(step));
                route.home_may_help = matches!(outcome, Outcome::Waiting | Outcome::Silent);
                match outcome {
                    Outcome::Answered => {
                        self.away.take_if(|it| is_any_stuck || step.now >= it.checked_from);
                        route.detour.take_if(|it| route.is_stuck || step.now >= it.checked_from);
                        // A check that came too early must not put the return off.
                        if let Some(detour) = self.away.or(route.detour) {
                            self.check_due.regular =
                                self.check_due.regular.min(detour.checked_from);
                        }
                    }
                    // An outage of the authority is waited out at the home.
                    Outcome::Waiting => {
                        self.away.take_if(|_| is_any_stuck);
                        route.detour.take_if(|it| route.is_stuck && it.cause != Cause::Lie);
                    }
                    _ if self.away.is_some() => step.decide(Decision::Close { way: Way::Home }),
                    _ => {}
                }
            }
            Event::Mended => route.detour = None,
            Event::Forget => {
                route.requests.clear();
                route.run_errands(step);
                if self.has_home {
                    route.hang_up(step);
                }
                self.routes.remove(&step.group);
                self.checking.take_if(|group| *group == step.group);
            }
            _ => {}
        }
    }

    fn begin(&mut self, step: &Step, id: Id, kind: Kind, limit: Option<Ms>) {
        let (is_early, kind) =
            (kind == Kind::Early, if kind == Kind::Early { Kind::Upkeep } else { kind });
        // With nothing under way the home was not checked, so it gets the benefit of the doubt.
        let has_lapsed = |detour: &mut Detour| kind != Kind::Reopen && step.now >= detour.until;
        if self.routes.values().all(|route| route.requests.is_empty()) {
            self.away.take_if(has_lapsed);
        }
        let route = self.routes.entry(step.group).or_default();
        if route.requests.is_empty() {
            route.detour.take_if(has_lapsed);
        }
        let due = match (kind, route.streak.0.saturating_sub(STREAK_FREE)) {
            (Kind::Reopen, over @ 1..) => step.after_backoff(over, PAUSE_MAX),
            _ => step.now,
        };
        let is_leaving = self.has_home && !route.was_direct && route.detour.is_none();
        if is_leaving && matches!(kind, Kind::Reopen | Kind::Upkeep) {
            route.turn.draw(step);
        }
        let is_at_home = self.has_home && self.away.or(route.detour).is_none();
        let way = if is_at_home && kind != Kind::Direct { Way::Home } else { Way::Direct };
        let mut request = Request::new(step, kind, limit, way, due);
        if is_early && way == Way::Home && route.turn.is_far(step, &request) {
            request.held_at = None;
        }
        route.requests.insert(id, request.into());
        // The server that is called may be a former authority, and the home may know.
        route.wants_check |= kind != Kind::Reopen;
    }

    /// Takes the whole client away from its home.
    fn leave(&mut self, step: &mut Step, cause: Cause) {
        self.away = Some(Detour::new(step, cause));
        step.decide(Decision::Close { way: Way::Home });
    }

    /// Decides all that follows from the state and the time.
    fn settle(&mut self, step: &mut Step) {
        for (&group, route) in &mut self.routes {
            step.group = group;
            route.send(step, self.has_home, self.away);
            route.run_errands(step);
            let is_away = self.away.or(route.detour).is_some();
            route.wants_check &= is_away;
            let awaits_home = route.wants_check || self.checking == Some(group);
            route.give_up(step, self.outage_limit, awaits_home || is_away && route.home_may_help);
            if self.has_home && !is_away {
                route.hang_up(step);
            }
        }
        if self.checking.is_none() {
            self.check(step);
        }
    }

    /// One check at a time watches for the home's return. The groups take turns.
    fn check(&mut self, step: &mut Step) {
        // A home that has sent its users away itself is alive, and has enough to do.
        let may_be_dead = |route: &Route| {
            self.away.is_some()
                || route.detour.is_some_and(|it| matches!(it.cause, Cause::Held | Cause::Outrun))
        };
        let is_watched = self.routes.values().any(|route| route.is_stuck && may_be_dead(route));
        let is_gone = self.away.is_some()
            || self.routes.values().any(|route| route.detour.is_some_and(Detour::is_for_outage));
        let is_checked = |route: &Route| {
            self.away.or(route.detour).is_some()
                && (route.wants_check || !route.requests.is_empty())
        };
        let routes = self.routes.iter_mut().filter(|(_, route)| is_checked(route));
        let Some((&group, route)) = routes.min_by_key(|(_, it)| (!it.wants_check, it.checked_at))
        else {
            return;
        };
        let CheckDue { wanted, stuck, gone, regular } = self.check_due;
        let usual = if is_gone { gone.min(regular) } else { regular };
        let usual = if is_watched { stuck.min(usual) } else { usual };
        if step.has_come(if route.wants_check { wanted } else { usual }) {
            (route.wants_check, route.checked_at) = (false, step.now);
            (self.checking, step.group) = (Some(group), group);
            step.decide(Decision::Check { limit: errand_limit(route.search.rounds) });
        }
    }
}
