//! Every order of events in one attempt, with two streams, refusals, a disk that fills for good,
//! leaders that forget, and requests that are lost, repeated or overtaken.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Commits that the two streams can get, and how many of them a promise covers.
const COMMITS_MAX: [u8; 2] = [1, 1];
const ROOM: u8 = 1;
const WIRE_MAX: usize = 2;

/// A rule that is taken out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    RefusesRemainderWhenFull,
    DropsPromisedCopy,
    ReleasesAnySize,
    RemainderLacksRefusals,
    ReleasesWithoutPromise,
    RepeatsOnlySeals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Cut {
    sizes: [u8; 2],
    refusals: u8,
}

impl Cut {
    fn beyond(self, other: Self) -> u8 {
        (0..2).map(|stream| self.sizes[stream].saturating_sub(other.sizes[stream])).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Wait,
    Refusals,
    Promise,
    Ready,
    Activate,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    #[default]
    Copying,
    Frozen,
    Released,
    Aborted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    #[default]
    Receiving,
    Promised,
    Ready,
    Active,
    Dropped,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    source: Source,
    made: Cut,
    /// What the source's leader knows, and forgets when it is replaced.
    sent: Cut,
    confirmed: Cut,
    heard: Target,
    is_new_leader: bool,
    /// Requests, each from one cut to another. One stays until it is lost, so it can land again.
    wire: BTreeSet<(Step, Cut, Cut)>,
    target: Target,
    held: Cut,
    is_full: bool,
}

impl State {
    fn with(&self, change: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        change(&mut next);
        next
    }

    fn sources_steps(&self, fault: Option<Fault>, next: &mut Vec<Self>) {
        let Self { source, made, sent, confirmed, heard, .. } = *self;
        let send = |step| {
            self.with(|it| {
                let part = |cut: Cut| match step {
                    Step::Refusals => Cut { refusals: made.refusals, ..Cut::default() },
                    Step::Ready if fault != Some(Fault::RemainderLacksRefusals) => {
                        Cut { refusals: made.refusals, ..cut }
                    }
                    _ => Cut { refusals: 0, ..cut },
                };
                it.wire.insert((step, part(sent), part(made)));
                match step {
                    Step::Refusals => it.sent.refusals = made.refusals,
                    _ => it.sent.sizes = made.sizes,
                }
            })
        };
        let is_covered = (heard == Target::Promised
            || fault == Some(Fault::ReleasesWithoutPromise))
            && (made.beyond(confirmed) <= ROOM || fault == Some(Fault::ReleasesAnySize));
        match source {
            Source::Copying => {
                for stream in (0..2).filter(|&stream| made.sizes[stream] < COMMITS_MAX[stream]) {
                    next.push(self.with(|it| it.made.sizes[stream] += 1));
                }
                next.push(self.with(|it| it.made.refusals = 1));
                next.push(self.with(|it| it.source = Source::Frozen));
                next.extend([Step::Wait, Step::Refusals, Step::Promise].map(send));
            }
            Source::Frozen => {
                next.extend([Step::Wait, Step::Refusals, Step::Ready].map(send));
                if is_covered || heard == Target::Ready {
                    next.push(self.with(|it| it.source = Source::Released));
                }
            }
            Source::Released => {
                let repeats = self.is_new_leader && fault != Some(Fault::RepeatsOnlySeals);
                next.extend(repeats.then(|| send(Step::Ready)));
                next.push(self.with(|it| _ = it.wire.insert((Step::Activate, made, made))));
            }
            Source::Aborted => {}
        }
        if source != Source::Released {
            next.push(Self { source: Source::Aborted, ..Self::default() });
        }
        // A new leader, or the same after a failure, asks what is held.
        next.push(self.with(|it| {
            it.sent = Cut { refusals: 0, ..it.held };
            (it.confirmed, it.heard) = (it.sent, Target::Receiving);
            it.is_new_leader = source == Source::Released;
        }));
    }

    /// The target's state after a request, if it takes it.
    fn take(&self, (step, from, to): (Step, Cut, Cut), fault: Option<Fault>) -> Option<Self> {
        let is_owed = match (step, self.target) {
            (_, Target::Dropped | Target::Active) => return None,
            (Step::Activate, Target::Ready) => {
                return Some(self.with(|it| it.target = Target::Active));
            }
            (Step::Activate, _) | (Step::Promise, Target::Ready) => return None,
            (Step::Refusals, _) => false,
            (Step::Ready, Target::Promised) => {
                to.beyond(from) <= ROOM && fault != Some(Fault::RefusesRemainderWhenFull)
            }
            (_, target) => target == Target::Ready,
        };
        if self.is_full && !is_owed || step != Step::Refusals && from.beyond(self.held) > 0 {
            return None;
        }
        let mut next = self.clone();
        next.held.refusals = to.refusals.max(self.held.refusals);
        next.held.sizes = [0, 1].map(|at| to.sizes[at].max(self.held.sizes[at]));
        next.target = match step {
            Step::Promise | Step::Ready if next.held.sizes != to.sizes => return None,
            Step::Promise => Target::Promised,
            Step::Ready => Target::Ready,
            _ => self.target,
        };
        Some(next)
    }

    fn next(&self, fault: Option<Fault>) -> Vec<Self> {
        if self.source == Source::Aborted {
            return Vec::new();
        }
        let mut next = vec![self.with(|it| it.is_full = true)];
        self.sources_steps(fault, &mut next);
        for request @ &(step, _, to) in &self.wire {
            next.push(self.with(|it| _ = it.wire.remove(request)));
            let Some(taken) = self.take(*request, fault) else { continue };
            next.push(taken.with(|it| match step {
                Step::Refusals => it.confirmed.refusals = to.refusals,
                Step::Promise | Step::Ready => {
                    (it.confirmed.sizes, it.heard) = (to.sizes, it.target)
                }
                _ => it.confirmed.sizes = to.sizes,
            }));
            next.push(taken);
        }
        let may_drop = match self.target {
            Target::Active => false,
            Target::Receiving => true,
            Target::Promised if fault == Some(Fault::DropsPromisedCopy) => true,
            _ => false,
        };
        next.extend(
            may_drop
                .then(|| self.with(|it| (it.target, it.held) = (Target::Dropped, Cut::default()))),
        );
        next.retain(|state| state.wire.len() <= WIRE_MAX);
        next
    }
}

/// How many states there are, or what is wrong with one.
fn search(fault: Option<Fault>) -> Result<usize, &'static str> {
    let (mut numbers, mut queue) =
        (BTreeMap::from([(State::default(), 0)]), VecDeque::from([State::default()]));
    let (mut before, mut served) = (vec![Vec::new()], Vec::new());
    while let Some(state) = queue.pop_front() {
        let number = numbers[&state];
        match (state.source, state.target) {
            (Source::Released, Target::Active) if state.held == state.made => served.push(number),
            (_, Target::Active) => return Err("the target serves another history"),
            (Source::Aborted, _) => served.push(number),
            _ => {}
        }
        for next in state.next(fault) {
            let next = *numbers.entry(next).or_insert_with_key(|next| {
                queue.push_back(next.clone());
                before.push(Vec::new());
                before.len() - 1
            });
            before[next].push(number);
        }
    }
    let mut can_be_served = vec![false; before.len()];
    while let Some(number) = served.pop() {
        if !std::mem::replace(&mut can_be_served[number], true) {
            served.append(&mut before[number]);
        }
    }
    can_be_served.iter().all(|it| *it).then_some(before.len()).ok_or("the group is stranded")
}

#[test]
fn no_order_of_events_strands_the_group_or_loses_part_of_it() {
    let states = search(None);
    println!("{states:?} states");
    assert!(states.is_ok_and(|count| count > 10_000), "{states:?}");
}

#[test]
fn each_rule_is_needed() {
    use Fault::*;
    for fault in [
        RefusesRemainderWhenFull,
        DropsPromisedCopy,
        ReleasesAnySize,
        ReleasesWithoutPromise,
        RepeatsOnlySeals,
    ] {
        assert_eq!(search(Some(fault)), Err("the group is stranded"), "{fault:?}");
    }
    assert_eq!(search(Some(RemainderLacksRefusals)), Err("the target serves another history"));
}
