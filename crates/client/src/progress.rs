//! What has gone wrong in one exchange so far, and whether anything may still go right.

use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use guildhall_protocol::{Problem, PublicKey};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{Error, Fault, Group, Incident, Link};

/// Whom a call is to. Errors name them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Way {
    Direct,
    Home,
    /// A server that is asked for the chain.
    Source(usize),
}

pub(crate) struct Progress(watch::Sender<State>);

struct State {
    /// Each way's server, with the fault of its last call unless that worked.
    ways: BTreeMap<Way, (PublicKey, Option<Fault>)>,
    calling: Vec<Way>,
    /// The ways that another must stand in for, and why.
    failed: BTreeMap<Way, Fault>,
    /// The way that was last told to wait, and until when.
    busy: Option<(Way, Instant)>,
    /// The last sign that a server which could help is running.
    alive_at: Instant,
    /// The authority itself has answered badly, so only a longer chain can help.
    refused_by: Option<PublicKey>,
    /// Whether a request may have reached anyone.
    delivered: bool,
    failures: u32,
}

impl Default for Progress {
    fn default() -> Self {
        let (ways, calling, failed, busy, refused_by, delivered, failures) = Default::default();
        let alive_at = Instant::now();
        Self(watch::Sender::new(State {
            ways,
            calling,
            failed,
            busy,
            alive_at,
            refused_by,
            delivered,
            failures,
        }))
    }
}

/// A call under way. One that is dropped was given up, and may have arrived.
pub(crate) struct Calling<'a>(&'a Progress, Way, Option<bool>);

impl Calling<'_> {
    pub fn end(mut self, was_delivered: bool) {
        self.2 = Some(was_delivered);
    }
}

impl Drop for Calling<'_> {
    fn drop(&mut self) {
        let Self(progress, way, delivered) = *self;
        progress.0.send_modify(|state| {
            state.calling.retain(|calling| *calling != way);
            state.delivered |= delivered != Some(false) && !matches!(way, Way::Source(_));
            if let (None, Some((_, fault))) = (delivered, state.ways.get_mut(&way)) {
                fault.get_or_insert(Fault::Silent);
            }
        });
    }
}

impl Progress {
    pub fn calling(&self, way: Way, link: &Link) -> Calling<'_> {
        self.0.send_modify(|state| {
            state.calling.push(way);
            state.ways.entry(way).or_insert((link.server(), None)).0 = link.server();
        });
        Calling(self, way, None)
    }

    pub fn may_have_delivered(&self) -> bool {
        self.0.borrow().delivered
    }

    pub fn incident(&self, way: Way) -> Option<Incident> {
        let (server, fault) = self.0.borrow().ways.get(&way)?.clone();
        Some(Incident { server, fault: fault? })
    }

    pub fn busy_until(&self, way: Way) -> Option<Instant> {
        self.0.borrow().busy.filter(|(busy, _)| *busy == way).map(|(_, until)| until)
    }

    pub fn is_refused_by(&self, server: PublicKey) -> bool {
        self.0.borrow().refused_by == Some(server)
    }

    pub fn alive_until(&self, until: Instant) {
        self.0.send_modify(|state| state.alive_at = state.alive_at.max(until));
    }

    /// The group has a new authority, or the authority new addresses.
    pub fn moved(&self) {
        self.alive_until(Instant::now());
        self.0.send_modify(|state| {
            state.ways.remove(&Way::Direct);
            state.refused_by = None;
        });
    }

    pub fn worked(&self, way: Way) {
        self.0.send_modify(|state| _ = state.ways.remove(&way));
    }

    pub fn note(&self, group: &Group, (way, link): (Way, &Link), fault: Fault) {
        group.note_incident(link.server(), &fault);
        self.0.send_modify(|state| {
            if !fault.is_passing() {
                state.failed.insert(way, fault.clone());
                if way == Way::Direct && !fault.is_behind() && !matches!(fault, Fault::Call(_)) {
                    state.refused_by = Some(link.server());
                }
            }
            state.ways.insert(way, (link.server(), Some(fault)));
        });
    }

    /// Lets another way stand in for `way`, which is not to blame.
    pub fn note_failed(&self, way: Way, fault: Fault) {
        self.0.send_modify(|state| _ = state.failed.insert(way, fault));
    }

    /// Notes `fault`, and waits until `way` may be tried again. A liar is not asked twice.
    pub async fn pause(&self, group: &Group, (way, link): (Way, &Link), fault: Fault) {
        let mut failures = 0;
        self.0.send_modify(|state| {
            state.failures += 1;
            failures = state.failures;
        });
        // An outage is the same for all of a group's requests, and a full queue is not.
        if let (Fault::Call(_), Way::Direct | Way::Home) = (&fault, way) {
            let shared = &mut group.knowledge().failures;
            *shared = shared.saturating_add(1);
            failures = *shared;
        }
        let until = Instant::now() + group.client().pause(&fault, failures);
        if fault.is_passing() && !matches!(way, Way::Source(_)) {
            self.alive_until(until);
        }
        if let Fault::Problem(Problem::Busy { .. }) = fault {
            self.0.send_modify(|state| state.busy = Some((way, until)));
        }
        let is_lasting = matches!(fault, Fault::Lied(_) | Fault::WrongHome);
        self.note(group, (way, link), fault);
        if is_lasting { pending().await } else { sleep_until(until).await }
    }

    pub async fn until_failed(&self, way: Way) -> Fault {
        let mut states = self.0.subscribe();
        let state = states.wait_for(|state| state.failed.contains_key(&way)).await;
        state.expect("the sender is here").failed[&way].clone()
    }

    /// Returns once no call is under way, and no server has shown for `grace` that it could help.
    pub async fn until_hopeless(&self, grace: Duration) {
        let mut states = self.0.subscribe();
        loop {
            let due = {
                let state = states.borrow_and_update();
                let grace = if state.refused_by.is_some() { Duration::ZERO } else { grace };
                state.calling.is_empty().then(|| state.alive_at + grace)
            };
            // The other ways get to act on a change before it is judged.
            tokio::task::yield_now().await;
            match due {
                Some(due) if timeout_at(due, states.changed()).await.is_err() => return,
                Some(_) => {}
                None => drop(states.changed().await),
            }
        }
    }

    /// The most telling account of it all.
    pub fn failure(&self, has_chain: bool) -> Error {
        let ways = Vec::from_iter(self.0.borrow().ways.keys().copied());
        let mut tried: Vec<Incident> = Vec::new();
        for incident in ways.iter().filter_map(|way| self.incident(*way)) {
            if !tried.contains(&incident) {
                tried.push(incident);
            }
        }
        // Once the chain is known, a hint's lie is not what stands in the way.
        let legs = [Way::Direct, Way::Home].into_iter().filter_map(|way| self.incident(way));
        match has_chain.then(|| Error::summing_up(legs.collect())) {
            None => Error::summing_up(tried),
            Some(Error::Unreachable { .. }) => Error::Unreachable { tried },
            Some(error) => error,
        }
    }
}
