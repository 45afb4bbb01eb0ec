//! The home's end of a trunk, as one state machine: which replica has the trunk, where each request
//! goes, and what users are told. It is the one layer that sends a request again.
//!
//! Its *peers* are numbered in the order of preference: first the home's own replicas that may pass
//! a trunk on, its *siblings*, and then the authority's replicas.
//!
//! An answer that is late earns a peer one ping. The peer is given up only if it fails that, or if
//! no byte at all moves for a whole timeout. So a link that is full is never taken for a dead one.

mod events;
mod peer;
mod requests;
mod search;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use guildhall_protocol::{GroupId, Nonce, PublicKey, Status, Tag, hash};

pub use self::events::{Action, Event, Links, RequestId};
use self::peer::{Health, Peer, Purpose};
use self::requests::Request;
use self::search::Outage;
use crate::{CHANGES_MAX, Change, Up};

/// A trunk that brought commits is pinged after this much silence, which doubles with each pong
const BUSY_SILENCE: Duration = Duration::from_millis(500);
/// up to this. As often, a trunk that is not at its first choice tries a better one.
const IDLE_SILENCE: Duration = Duration::from_secs(5);
/// Each pong doubles the wait for slow answers, this many times at most.
const DOUBLINGS_MAX: u32 = 4;
/// The least timeout while the authority is overloaded. Every answer is then late, so a ping for each
/// would be most of its work, and a trunk that moved would state all its readers to one that is no better.
const OVERLOADED_TIMEOUT: Duration = Duration::from_secs(2);
/// Changes gather for this long after the last were sent.
const CHANGE_PERIOD: Duration = Duration::from_millis(25);
/// A trunk that nobody follows anything on is closed this long after its last request.
pub const LINGER: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct Trunk {
    id: u64,
    peer: usize,
    changes: VecDeque<(GroupId, u32, Change)>,
    /// Of the last changes sent.
    serial: u64,
    /// When they were sent, until they are answered. One call at a time keeps them in order.
    changing: Option<Instant>,
    /// When the next may go.
    change_at: Option<Instant>,
    /// What a sibling says of its own trunk.
    outage_beyond: Option<Status>,
}

/// See the module. After each [`Self::handle`], and at [`Self::due`], [`Self::poll`] until `None`.
#[derive(Debug)]
pub struct HomeEnd {
    authority: PublicKey,
    peers: Vec<Peer>,
    siblings: usize,
    trunk: Option<Trunk>,
    has_opened: bool,
    /// The other replicas are to be pinged, once there is a trunk to spread from.
    wants_spares: bool,

    /// Each is under way at one peer, or `queued` for a way, or `held` until the trunk is confirmed.
    requests: BTreeMap<RequestId, Request>,
    queued: BTreeSet<RequestId>,
    held: BTreeSet<RequestId>,
    /// When the last few came.
    arrivals: VecDeque<Instant>,

    /// Openings begun since the trunk was last confirmed, and the candidate whose turn it is.
    tries: u32,
    turn: usize,
    retry_at: Instant,
    outage: Option<Outage>,
    /// The answer of a server that speaks another version, which no waiting will change.
    refusal: Option<Bytes>,
    remind_at: Option<Instant>,
    reminders: u32,

    /// How many pings the trunk has answered since it brought commits.
    quiet_pongs: u32,
    review_at: Instant,
    /// When the authority last said that it is overloaded, if that was lately.
    overloaded_at: Option<Instant>,
    used: Instant,
    /// A secret, and how many numbers have been drawn from it.
    seed: (Nonce, u64),
    actions: VecDeque<Action>,
}

impl HomeEnd {
    /// Begins with an opening at the first peer. `seed` is secret and random.
    pub fn new(
        authority: PublicKey,
        (siblings, replicas): (usize, usize),
        seed: Nonce,
        now: Instant,
    ) -> Self {
        Self {
            authority,
            peers: Vec::from_iter((0..siblings + replicas).map(|_| Peer::default())),
            siblings,
            trunk: None,
            has_opened: false,
            wants_spares: false,
            requests: BTreeMap::new(),
            queued: BTreeSet::new(),
            held: BTreeSet::new(),
            arrivals: VecDeque::new(),
            tries: 0,
            turn: 0,
            retry_at: now,
            outage: None,
            refusal: None,
            remind_at: None,
            reminders: 0,
            quiet_pongs: DOUBLINGS_MAX,
            review_at: now + IDLE_SILENCE,
            overloaded_at: None,
            used: now,
            seed: (seed, 0),
            actions: VecDeque::new(),
        }
    }

    /// The open trunk's id, and the peer at its other end.
    pub fn trunk(&self) -> Option<(u64, usize)> {
        self.trunk.as_ref().map(|trunk| (trunk.id, trunk.peer))
    }

    /// Whether the call under way at `peer` is a ping, and not an opening.
    pub fn is_pinging(&self, peer: usize) -> bool {
        self.peers[peer].probe.as_ref().is_some_and(|probe| probe.purpose == Purpose::Ping)
    }

    /// Takes an event.
    pub fn handle(&mut self, event: Event, now: Instant, links: &impl Links) {
        match event {
            Event::Request(id, class) => {
                self.used = now;
                self.add_request(id, class, now);
            }
            Event::Answered(id) => {
                self.used = now;
                if let Some(peer) = self.remove_request(id) {
                    self.heard(peer, now);
                }
            }
            Event::Cancelled(id) => drop(self.remove_request(id)),
            Event::RequestFailed { id, send, is_refused } => {
                self.request_failed((id, send), is_refused, now);
            }
            Event::Change(group, tenure, change) => {
                // Only a sibling may not have heard of a chain yet.
                let is_chain = matches!(change, Change::Chain(_));
                if let Some(trunk) =
                    self.trunk.as_mut().filter(|it| !is_chain || it.peer < self.siblings)
                {
                    if change == Change::Close {
                        trunk.changes.retain(|it| (it.0, it.1) != (group, tenure));
                    }
                    trunk.changes.push_back((group, tenure, change));
                }
            }
            Event::Confirmed(peer) => self.confirmed(peer, now, links),
            Event::ProbeFailed { peer, refusal } => {
                self.observe(now, links);
                self.refusal = refusal;
                self.probe_failed(peer, now);
            }
            Event::Changed => {
                let Some(trunk) = &mut self.trunk else { return };
                let (peer, sent) = (trunk.peer, trunk.changing.take());
                let sent = sent.filter(|_| self.outage.is_none());
                sent.inspect(|sent| self.peers[peer].rtt.sample(now - *sent));
                self.heard(peer, now);
            }
            Event::Commits => {
                self.quiet_pongs = 0;
                self.trunk().inspect(|(_, peer)| self.schedule_ping(*peer, now));
            }
            Event::OutageBeyond(outage) => {
                if let Some(trunk) = self.trunk.as_mut().filter(|it| it.peer < self.siblings) {
                    (trunk.outage_beyond, self.remind_at) = (outage, None);
                }
            }
            Event::Closed => self.lose_trunk(now),
            Event::Reached(nonce) => self.reached(nonce, now),
            Event::FellowReached => self.retry(now),
            Event::Moved { siblings, replicas } => {
                self.withdraw_actions();
                (0..self.peers.len()).for_each(|peer| self.recall(peer));
                self.release_held(true);
                self.peers = Vec::from_iter((0..siblings + replicas).map(|_| Peer::default()));
                (self.siblings, self.trunk, self.outage, self.refusal) =
                    (siblings, None, None, None);
                (self.tries, self.turn, self.retry_at) = (0, 0, now);
            }
            Event::Wanted => self.used = now,
            Event::SparesWanted => self.wants_spares = true,
            Event::Overloaded => self.overloaded_at = Some(now),
        }
    }

    /// Drops what the owner has yet to do at a peer, whose number is about to mean another or none.
    fn withdraw_actions(&mut self) {
        for action in std::mem::take(&mut self.actions) {
            match action {
                Action::Send { id, .. } => self.uncount_send(id),
                Action::Ping(_)
                | Action::Open { .. }
                | Action::Abandon(_)
                | Action::Disconnect(_)
                | Action::Change(_) => {}
                Action::Fail(..) | Action::Remind(_) | Action::Idle => {
                    self.actions.push_back(action)
                }
            }
        }
    }

    /// What is to be done now.
    pub fn poll(&mut self, now: Instant, links: &impl Links) -> Option<Action> {
        if self.actions.is_empty() {
            self.observe(now, links);
            self.review(now, links);
            self.search(now, links);
            self.dispatch(now, links);
            self.send_changes(now);
            self.send_pings(now, links);
        }
        self.actions.pop_front()
    }

    /// When to poll, if no event comes first.
    pub fn due(&self) -> Instant {
        let peers = (0..self.peers.len()).map(|peer| self.peers[peer].due(self.timeout(peer)));
        let trunk =
            self.trunk.as_ref().filter(|it| it.changing.is_none() && !it.changes.is_empty());
        let retry_at = self.next_candidate().map(|_| self.retry_at);
        let others = [trunk.and_then(|trunk| trunk.change_at), retry_at, self.remind_at];
        peers.chain(others).flatten().fold(self.review_at, Instant::min)
    }

    /// How long `peer` may send nothing. One that was never called is no nearer than its fellows.
    fn timeout(&self, peer: usize) -> Duration {
        let own = &self.peers[peer].rtt;
        let fellows = self.peers[self.siblings..]
            .iter()
            .filter(|_| own.is_unknown() && peer >= self.siblings);
        let is_overloaded = self.overloaded_at.is_some() && peer >= self.siblings;
        let least = is_overloaded.then_some(OVERLOADED_TIMEOUT);
        fellows.map(|fellow| fellow.rtt.timeout()).chain(least).fold(own.timeout(), Duration::max)
    }

    fn observe(&mut self, now: Instant, links: &impl Links) {
        for index in 0..self.peers.len() {
            let peer = &mut self.peers[index];
            if peer.probe.is_none() {
                continue;
            }
            if peer.rtt.is_unknown() {
                links.round_trip(index).inspect(|took| peer.rtt.sample(*took));
            }
            let timeout = self.timeout(index);
            if self.peers[index].note_progress(links.progress(index), now) && index >= self.siblings
            {
                self.path_works();
            }
            if self.peers[index].note_time(timeout, now) {
                self.actions.push_back(Action::Abandon(index));
                self.probe_failed(index, now);
                // It has had its wait, and a replica that wakes is to find a call there.
                self.retry_at = now;
            }
        }
    }

    fn review(&mut self, now: Instant, links: &impl Links) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + IDLE_SILENCE;
        self.overloaded_at.take_if(|at| now >= *at + IDLE_SILENCE);
        self.actions.extend((now >= self.used + LINGER).then_some(Action::Idle));
        let Some((_, trunk)) = self.trunk().filter(|_| !self.is_searching()) else { return };
        // What is known of a spare replica lapses, for better or worse, unless it is in use.
        for (index, peer) in self.peers.iter_mut().enumerate() {
            if index != trunk && peer.requests.is_empty() {
                peer.health = Health::Unknown;
            }
        }
        // A move states every reader again.
        let better =
            (self.random() as usize).checked_rem(trunk).filter(|_| self.overloaded_at.is_none());
        if let Some(better) = better.filter(|&better| self.peers[better].probe.is_none()) {
            let purpose = Purpose::Improve(self.random());
            self.probe(better, purpose, now, links);
        }
    }

    fn send_changes(&mut self, now: Instant) {
        let is_due = |trunk: &&mut Trunk| {
            let is_ready = trunk.changing.is_none() && trunk.change_at.is_none_or(|at| now >= at);
            is_ready && !trunk.changes.is_empty()
        };
        let Some(trunk) = self.trunk.as_mut().filter(is_due) else { return };
        let changes = Vec::from_iter(trunk.changes.drain(..trunk.changes.len().min(CHANGES_MAX)));
        trunk.serial += 1;
        (trunk.changing, trunk.change_at) = (Some(now), Some(now + CHANGE_PERIOD));
        let (up, peer) =
            (Up::Change { trunk: trunk.id, serial: trunk.serial, changes }, trunk.peer);
        self.actions.push_back(Action::Change(up));
        self.expect_answer(peer, now);
    }

    fn send_pings(&mut self, now: Instant, links: &impl Links) {
        for index in 0..self.peers.len() {
            let is_trunk = self.trunk().is_some_and(|(_, peer)| peer == index);
            let peer = &mut self.peers[index];
            let is_due = peer.probe.is_none() && peer.ping_at.take_if(|at| now >= *at).is_some();
            if is_due && (is_trunk || !peer.requests.is_empty() && !peer.is_lost()) {
                self.probe(index, Purpose::Ping, now, links);
            }
        }
    }

    fn probe(&mut self, peer: usize, purpose: Purpose, now: Instant, links: &impl Links) {
        self.peers[peer].begin_probe(purpose, links.progress(peer), now);
        self.actions.push_back(match purpose {
            Purpose::Ping => Action::Ping(peer),
            Purpose::Replace(trunk) | Purpose::Improve(trunk) => Action::Open { peer, trunk },
        });
    }

    fn confirmed(&mut self, index: usize, now: Instant, links: &impl Links) {
        let Some(probe) = self.peers[index].probe.take() else { return };
        // A trunk whose bytes move again keeps its place.
        self.observe(now, links);
        let is_new_trunk = self.take_trunk(index, probe.purpose);
        self.end_ride(index, is_new_trunk);
        let (is_ping, peer) = (probe.purpose == Purpose::Ping, &mut self.peers[index]);
        // Any other probe may have waited for a handshake or an outage, and is no measure of the path.
        if peer.rtt.is_unknown() {
            peer.rtt.sample(links.round_trip(index).unwrap_or(now - probe.began));
        } else if is_ping && peer.health == Health::Working {
            peer.rtt.sample(now - probe.began);
        }
        (peer.health, peer.pongs) = (Health::Working, if is_ping { peer.pongs + 1 } else { 0 });
        peer.pongs = peer.pongs.min(DOUBLINGS_MAX);
        if self.trunk().is_some_and(|(_, peer)| peer == index) {
            self.quiet_pongs = (self.quiet_pongs + u32::from(is_ping)).min(DOUBLINGS_MAX);
            self.review_at = if is_new_trunk { now + IDLE_SILENCE } else { self.review_at };
            self.end_search(is_new_trunk, now, links);
        }
        self.schedule_ping(index, now);
    }

    fn probe_failed(&mut self, index: usize, now: Instant) {
        self.end_ride(index, false);
        let peer = &mut self.peers[index];
        (peer.probe, peer.health) = (None, Health::Failed);
        if self.trunk().is_some_and(|(_, peer)| peer == index) {
            self.lose_trunk(now);
        } else if self.is_searching() {
            self.back_off(now);
        }
    }

    fn expect_answer(&mut self, peer: usize, now: Instant) {
        let timeout = self.timeout(peer);
        self.peers[peer].ping_by(now + timeout);
    }

    /// `peer` has answered a request or a change.
    fn heard(&mut self, peer: usize, now: Instant) {
        self.peers[peer].pongs = 0;
        self.schedule_ping(peer, now);
    }

    fn schedule_ping(&mut self, index: usize, now: Instant) {
        let (timeout, trunk) =
            (self.timeout(index), self.trunk.as_ref().filter(|it| it.peer == index));
        let peer = &mut self.peers[index];
        let is_awaited = !peer.requests.is_empty() || trunk.is_some_and(|it| it.changing.is_some());
        let for_answer = is_awaited.then(|| timeout * (1 << peer.pongs));
        let for_commits =
            trunk.map(|_| timeout + IDLE_SILENCE.min(BUSY_SILENCE * (1 << self.quiet_pongs)));
        let for_held = (trunk.is_some() && !self.held.is_empty()).then_some(Duration::ZERO);
        peer.ping_at =
            [for_answer, for_commits, for_held].into_iter().flatten().min().map(|it| now + it);
    }

    /// Bytes that nobody can foresee.
    fn draw<const N: usize>(&mut self) -> [u8; N] {
        self.seed.1 += 1;
        let digest = hash(Tag::Server, &("trunk", self.seed));
        std::array::from_fn(|index| digest.0[index])
    }

    fn random(&mut self) -> u64 {
        u64::from_le_bytes(self.draw())
    }
}
