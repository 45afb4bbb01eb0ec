//! Which replica each request goes to, and when it goes again.

use std::time::{Duration, Instant};

use super::peer::{Health, Purpose};
use super::{Action, HomeEnd, Links, RequestId};
use crate::Class;

/// How often one request is sent since any outage: to each of an authority's replicas, if all refuse it.
const SENDS_MAX: u32 = 3;
/// A request leaves the trunk's replica for one that has so many fewer under way. So a quiet home
/// keeps to one connection.
const WRITE_MARGIN: usize = 4;
/// A join is slower to leave, because any other replica must answer it in full. So is a page, which
/// needs a further connection there.
const JOIN_MARGIN: usize = 16;

/// About how long requests pile up when a group changes servers.
const PAUSE: Duration = Duration::from_millis(250);

fn margin(class: Class) -> usize {
    match class {
        Class::Write(_) | Class::Check(_) => WRITE_MARGIN,
        Class::Join(_) | Class::Resume(_) | Class::History(_) => JOIN_MARGIN,
        Class::Control => usize::MAX,
    }
}

#[derive(Debug)]
pub(super) struct Request {
    class: Class,
    sends: u32,
    /// How many of those were made before the last outage ended.
    forgiven: u32,
    /// Where it is under way.
    peer: Option<usize>,
    /// Replicas that have refused it since the trunk last moved.
    refused_by: Vec<usize>,
    /// It waits there for an opening that has not been answered.
    is_riding: bool,
}

impl HomeEnd {
    /// Whether requests come so fast that a pause would leave more than one replica is given.
    pub fn is_busy(&self, now: Instant) -> bool {
        self.arrivals.get(JOIN_MARGIN - 1).is_some_and(|oldest| now < *oldest + PAUSE)
    }

    pub(super) fn add_request(&mut self, id: RequestId, class: Class, now: Instant) {
        self.arrivals.truncate(JOIN_MARGIN - 1);
        self.arrivals.push_front(now);
        let refused_by = Vec::new();
        self.requests.insert(
            id,
            Request { class, sends: 0, forgiven: 0, peer: None, refused_by, is_riding: false },
        );
        self.queued.insert(id);
    }

    /// Returns where it was under way.
    pub(super) fn remove_request(&mut self, id: RequestId) -> Option<usize> {
        self.queued.remove(&id);
        self.held.remove(&id);
        let peer = self.requests.remove(&id)?.peer?;
        self.peers[peer].requests.remove(&id);
        Some(peer)
    }

    /// Its last send was never made.
    pub(super) fn uncount_send(&mut self, id: RequestId) {
        self.requests.entry(id).and_modify(|request| request.sends -= 1);
    }

    pub(super) fn request_failed(
        &mut self,
        (id, send): (RequestId, u32),
        is_refused: bool,
        now: Instant,
    ) {
        let Some(request) = self.requests.get_mut(&id).filter(|it| it.sends == send) else {
            return;
        };
        let Some(index) = request.peer.take() else { return };
        request.refused_by.extend(is_refused.then_some(index));
        let trunk = self.trunk.as_ref().map(|it| it.peer);
        let way = trunk.or(self.ride().filter(|_| !is_refused).map(|(peer, _)| peer));
        let peer = &mut self.peers[index];
        peer.requests.remove(&id);
        if way.is_some_and(|way| way != index) {
            peer.health =
                if peer.health == Health::Failed { Health::Failed } else { Health::Unknown };
            self.queued.insert(id);
        } else {
            // Either the trunk has failed, which one ping finds out for all requests, or this one
            // needs another replica.
            peer.ping_at = trunk.map(|_| now);
            self.held.insert(id);
        }
    }

    /// Lets the requests go that waited to learn whether the trunk works.
    pub(super) fn release_held(&mut self, is_new_trunk: bool) {
        self.queued.append(&mut self.held);
        for id in self.queued.iter().filter(|_| is_new_trunk) {
            self.requests.entry(*id).and_modify(|request| request.refused_by.clear());
        }
    }

    /// An outage has ended. What a request met during it shows nothing of what it will meet now.
    pub(super) fn forgive_sends(&mut self) {
        for request in self.requests.values_mut() {
            (request.forgiven, request.refused_by) = (request.sends, Vec::new());
        }
    }

    /// Takes back what is under way at `peer`.
    pub(super) fn recall(&mut self, peer: usize) {
        for id in std::mem::take(&mut self.peers[peer].requests) {
            self.requests.entry(id).and_modify(|request| request.peer = None);
            self.queued.insert(id);
        }
    }

    /// Lets those go with a new opening whose calls broke. A refusal hints at an outage instead.
    pub(super) fn begin_ride(&mut self) {
        let Some((peer, _)) = self.ride() else { return };
        // An earlier failure there would have its riders taken back at once.
        self.peers[peer].health = Health::Unknown;
        self.queued.extend(self.held.extract_if(.., |id| self.requests[id].refused_by.is_empty()));
    }

    /// The opening at `peer` has ended. If it failed, what rode with it would wait there in vain.
    pub(super) fn end_ride(&mut self, peer: usize, is_accepted: bool) {
        for id in self.peers[peer].requests.clone() {
            let Some(request) = self.requests.get_mut(&id) else { continue };
            if std::mem::take(&mut request.is_riding) && !is_accepted {
                request.peer = None;
                self.peers[peer].requests.remove(&id);
                self.held.insert(id);
            }
        }
    }

    /// Sends what waits, if there is a way. A request leaves a replica only if that is lost and
    /// another works, so nothing that is still arriving is sent again.
    pub(super) fn dispatch(&mut self, now: Instant, links: &impl Links) {
        let Some(target) = self.target() else {
            if let Some(refusal) = self.refusal.clone().filter(|_| self.outage.is_some()) {
                for id in Vec::from_iter(self.queued.union(&self.held).copied()) {
                    self.remove_request(id);
                    self.actions.push_back(Action::Fail(id, Some(refusal.clone())));
                }
            }
            return;
        };
        for peer in 0..self.peers.len() {
            if self.peers[peer].is_lost() {
                self.recall(peer);
            }
        }
        let opening = self.ride().map(|(_, opening)| opening);
        while let Some(id) = self.queued.pop_first() {
            let request = &self.requests[&id];
            let has_sends = request.sends < request.forgiven + SENDS_MAX;
            let Some(peer) = self.choose(request, target).filter(|_| has_sends) else {
                // Those that are left may be gone with an outage that is beginning or ending. A ping tells.
                let is_unasked = |peer| !request.refused_by.contains(&peer);
                if has_sends
                    && self.can_spread(target)
                    && (self.siblings..self.peers.len()).any(is_unasked)
                {
                    self.requests.entry(id).and_modify(|request| request.refused_by.clear());
                    self.held.insert(id);
                    self.peers[target].ping_by(now);
                } else {
                    self.remove_request(id);
                    self.actions.push_back(Action::Fail(id, None));
                }
                continue;
            };
            let Some(request) = self.requests.get_mut(&id) else { continue };
            (request.sends, request.peer) = (request.sends + 1, Some(peer));
            request.is_riding = opening.is_some();
            let is_trunk = self.trunk.as_ref().is_some_and(|trunk| trunk.peer == peer);
            self.actions.push_back(Action::Send {
                id,
                send: request.sends,
                peer,
                is_trunk,
                opening,
            });
            self.peers[peer].requests.insert(id);
            let is_busy = self.peers[peer].requests.len() > margin(request.class);
            self.expect_answer(peer, now);
            self.wants_spares |= is_busy && self.can_spread(target);
        }
        if self.can_spread(target) && std::mem::take(&mut self.wants_spares) {
            self.ping_spares(now, links);
        }
    }

    /// The replica that has the trunk, unless that is in doubt. The very first requests go with the
    /// first opening, and need not wait for it. Later ones may [ride](Self::ride).
    fn target(&self) -> Option<usize> {
        let is_first = !self.has_opened && self.tries == 1 && self.peers[0].is_opening();
        let trunk = self.trunk.as_ref().filter(|_| !self.is_searching());
        trunk.map(|trunk| trunk.peer).or(is_first.then_some(0)).or(self.ride().map(|it| it.0))
    }

    /// The peer and id of the opening that requests ride with, which saves them a round trip. That
    /// is only the first after one replica has failed: more failures look like an outage.
    pub(super) fn ride(&self) -> Option<(usize, u64)> {
        let is_due = self.tries == if self.has_opened { 1 } else { 2 };
        if !is_due || self.trunk.is_some() || self.outage.is_some() {
            return None;
        }
        let peer = self.turn.checked_sub(1).filter(|peer| *peer >= self.siblings)?;
        match self.peers[peer].probe.as_ref()?.purpose {
            Purpose::Replace(id) if self.peers[peer].is_opening() => Some((peer, id)),
            _ => None,
        }
    }

    /// A sibling is only a pipe. The replica at its other end chooses, and tries again.
    fn can_spread(&self, target: usize) -> bool {
        self.trunk.is_some() && target >= self.siblings
    }

    fn choose(&self, Request { class, refused_by, .. }: &Request, target: usize) -> Option<usize> {
        let is_open = |peer: &usize| !refused_by.contains(peer) && !self.peers[*peer].is_lost();
        if !self.can_spread(target) {
            return Some(target).filter(is_open);
        }
        let margin = margin(*class);
        let cost = |index: &usize| {
            let (peer, is_spare) = (&self.peers[*index], *index != target);
            let load = peer.requests.len().saturating_add(if is_spare { margin } else { 0 });
            (is_spare && peer.health != Health::Working, load, is_spare)
        };
        (self.siblings..self.peers.len()).filter(is_open).min_by_key(cost)
    }

    /// No request waits for a handshake, or finds out that a spare replica is gone: a ping does.
    fn ping_spares(&mut self, now: Instant, links: &impl Links) {
        for index in self.siblings..self.peers.len() {
            let peer = &self.peers[index];
            if peer.health == Health::Unknown && peer.probe.is_none() {
                self.probe(index, Purpose::Ping, now, links);
            }
        }
    }
}
