//! Every order of events in a small model of the start rule, with followers that commit by themselves.
//!
//! Each term's leader makes one entry, and syncs it at once. A message that was sent may arrive at
//! any later time, again or never. One replica restarts, with its own disk or an empty one.

use std::collections::HashSet;

/// With 3 there are 2.4 million states, which take about ten seconds.
const TERM_MAX: usize = 2;

/// The terms of its entries, as bits.
type Log = u8;

fn last(log: Log) -> Option<u32> {
    log.checked_ilog2()
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    has_voted: bool,
    log: Log,
    is_candidate: bool,
    is_granted: bool,
    leads: bool,
    /// It holds a report from the leader of its term.
    has_report: bool,
    /// The peers, as bits, whose answers to its start it still lacks.
    unheard: u8,
    best: Log,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Term {
    has_begun: bool,
    leader: Option<(u8, Log)>,
    is_acknowledged: bool,
    is_committed: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; 3],
    terms: [Term; TERM_MAX + 1],
    has_restarted: bool,
}

impl Replica {
    fn enter(&mut self, term: u8) {
        if term > self.term {
            *self = Self {
                term,
                log: self.log,
                unheard: self.unheard,
                best: self.best,
                ..Self::default()
            };
        }
    }
}

impl State {
    /// Adds each state that one step of replica `me` leads to.
    fn steps(self, me: usize, reports_lapse: bool, next: &mut Vec<Self>) {
        let (own, term) = (self.replicas[me], usize::from(self.replicas[me].term));
        let mut step = |is_enabled: bool, change: &dyn Fn(&mut Self)| {
            let mut state = self;
            next.extend(is_enabled.then(|| change(&mut state)).map(|()| state));
        };
        for (term, log) in [(own.term, own.log), (0, 0)] {
            step(!self.has_restarted, &|state| {
                let unheard = 0b111 & !(1 << me);
                state.replicas[me] = Replica { term, log, unheard, ..Replica::default() };
                state.has_restarted = true;
            });
        }
        for peer in (0..3).filter(|peer| own.unheard >> peer & 1 == 1) {
            step(true, &|state| state.hear(me, peer, reports_lapse));
        }
        if own.unheard != 0 {
            return;
        }
        // The replicas are alike, so replica 0 stands first.
        let may_stand = term < TERM_MAX && (me == 0 || self.terms[1].has_begun);
        step(may_stand && last(own.log) >= last(own.best), &|state| {
            state.replicas[me].enter(own.term + 1);
            (state.replicas[me].has_voted, state.replicas[me].is_candidate) = (true, true);
            state.terms[term + 1].has_begun = true;
        });
        step(own.is_candidate && own.is_granted, &|state| {
            let log = own.log | 1 << term;
            state.replicas[me] =
                Replica { log, leads: true, is_candidate: false, is_granted: false, ..own };
            assert!(state.terms[term].leader.replace((me as u8, log)).is_none());
        });
        let is_led = |it: &Replica| it.leads && it.term == own.term;
        step(!own.leads && self.replicas.iter().any(is_led), &|state| {
            state.replicas[me].has_report = true
        });
        let has_quorum = own.leads && self.terms[term].is_acknowledged
            || own.has_report && last(own.log) == Some(term as u32);
        step(has_quorum, &|state| state.terms[term].is_committed = true);
        for (peer, candidate) in self.replicas.into_iter().enumerate() {
            let is_free = (candidate.term, true) > (own.term, own.has_voted);
            let is_fit = last(candidate.log) >= last(own.log | own.best);
            step(candidate.is_candidate && is_free && is_fit, &|state| {
                state.replicas[me].enter(candidate.term);
                (state.replicas[me].has_voted, state.replicas[peer].is_granted) = (true, true);
            });
        }
        for (number, Term { has_begun, leader, .. }) in
            self.terms.into_iter().enumerate().skip(term)
        {
            // A request from a candidate that has given up, or any other news of its term.
            step(has_begun, &|state| state.replicas[me].enter(number as u8));
            if let Some((_, log)) = leader.filter(|(leader, _)| usize::from(*leader) != me) {
                step(true, &|state| {
                    state.replicas[me].enter(number as u8);
                    let own = &mut state.replicas[me];
                    (own.log, own.has_voted) = (log, true);
                    (own.is_candidate, own.is_granted) = (false, false);
                    state.terms[number].is_acknowledged = true;
                });
            }
        }
    }

    /// `peer` tells the starting replica `me` where it stands.
    fn hear(&mut self, me: usize, peer: usize, reports_lapse: bool) {
        let Replica { term, log, .. } = self.replicas[peer];
        let is_led_by_me = self.terms[usize::from(term)].leader.is_some_and(|it| it.0 == me as u8);
        self.replicas[peer].has_report &= !(reports_lapse && is_led_by_me);
        let own = &mut self.replicas[me];
        own.enter(term);
        (own.has_voted, own.best, own.unheard) =
            (true, own.best.max(log), own.unheard & !(1 << peer));
    }

    fn has_lost_a_commit(&self) -> bool {
        (1..=TERM_MAX).filter(|term| self.terms[*term].is_committed).any(|term| {
            let mut later = self.terms[term..].iter().filter_map(|it| it.leader);
            later.any(|(_, log)| log >> term & 1 == 0)
        })
    }
}

/// How many states there are, unless a commit is lost in one.
fn explore(reports_lapse: bool) -> Option<usize> {
    let (mut seen, mut next) = (HashSet::new(), vec![State::default()]);
    while let Some(state) = next.pop() {
        if state.has_lost_a_commit() {
            return None;
        }
        if seen.insert(state) {
            (0..3).for_each(|me| state.steps(me, reports_lapse, &mut next));
        }
    }
    Some(seen.len())
}

#[test]
fn no_order_of_events_loses_a_commit_unless_a_report_outlasts_its_leaders_restart() {
    println!("{} states", explore(true).expect("a commit was lost"));
    assert_eq!(explore(false), None);
}
