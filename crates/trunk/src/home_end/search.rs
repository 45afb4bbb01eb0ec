//! Finds a replica for the trunk, and says when there is none.
//!
//! Candidates are tried one by one, and whichever first shows that it is current has the trunk. So
//! an outage costs the authority one call at a time from each home at each replica, however many
//! users wait behind them.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use guildhall_flow::{CALL_LIMIT, backoff};
use guildhall_protocol::limits::STATUS_PERIOD;
use guildhall_protocol::{Attestation, Nonce, Status};

use super::peer::{Health, Purpose};
use super::{Action, HomeEnd, Links, Trunk};

/// The longest wait between two tries while nothing works.
const BACKOFF_MAX: Duration = Duration::from_secs(2);

/// Every replica of the authority has failed or fallen silent, and none has worked since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outage {
    /// Users are asked to have this signed.
    Unexplained(Nonce),
    /// One has. The authority may have only just come back, and be swamped, so the home dials anew
    /// and waits until then.
    Retrying(Instant),
    /// Not one byte has come since, so only this home is cut off.
    CutOff,
}

impl HomeEnd {
    /// What to tell the users, if the authority is out of reach.
    pub fn outage(&self) -> Option<Status> {
        let own = self.outage.map(|outage| match outage {
            Outage::Unexplained(nonce) => {
                Status::Check(Attestation { server: self.authority, nonce })
            }
            Outage::Retrying(_) => Status::UpstreamDown,
            Outage::CutOff => Status::CutOff,
        });
        own.or(self.trunk.as_ref().and_then(|trunk| trunk.outage_beyond))
    }

    /// What comes after an outage may have been sent before it, so only a probe's answer ends one.
    pub(super) fn is_searching(&self) -> bool {
        let is_doubted = self.trunk.as_ref().is_none_or(|trunk| self.peers[trunk.peer].is_silent());
        is_doubted || self.outage.is_some()
    }

    /// The candidate to try next, once it is time.
    pub(super) fn next_candidate(&self) -> Option<usize> {
        if !self.is_searching() || self.peers.iter().any(|peer| peer.is_opening()) {
            return None;
        }
        let (count, trunk) = (self.peers.len(), self.trunk.as_ref().map(|trunk| trunk.peer));
        let mut order = (self.turn..self.turn + count).map(|peer| peer % count);
        order.find(|&peer| self.peers[peer].probe.is_none() && Some(peer) != trunk)
    }

    pub(super) fn search(&mut self, now: Instant, links: &impl Links) {
        // A front has siblings alone, and is out of touch only once it has lost them all.
        let first = if self.siblings < self.peers.len() { self.siblings } else { 0 };
        let are_all_lost = self.peers[first..].iter().all(|peer| peer.is_lost());
        if self.is_searching() && are_all_lost {
            match self.outage {
                None => self.outage = Some(Outage::Unexplained(self.draw())),
                Some(Outage::Retrying(until)) if now >= until => {
                    (self.outage, self.remind_at) = (Some(Outage::CutOff), None);
                }
                Some(_) => {}
            }
        }
        if let Some(peer) = self.next_candidate().filter(|_| now >= self.retry_at) {
            (self.tries, self.turn) = (self.tries.saturating_add(1), peer + 1);
            let purpose = Purpose::Replace(self.random());
            self.probe(peer, purpose, now, links);
            self.begin_ride();
        }
        if self.outage().is_none() {
            (self.remind_at, self.reminders) = (None, 0);
        } else if self.remind_at.is_none_or(|at| now >= at) {
            self.remind_at = Some(now + STATUS_PERIOD);
            self.actions.push_back(Action::Remind(self.reminders));
            self.reminders = self.reminders.saturating_add(1);
        }
    }

    /// Every candidate gets one quick try.
    pub(super) fn back_off(&mut self, now: Instant) {
        let failures = self.tries.saturating_add(1).saturating_sub(self.peers.len() as u32);
        self.retry_at = now + backoff(failures, BACKOFF_MAX, self.random());
    }

    /// The trunk's replica has shown that it is current.
    pub(super) fn end_search(&mut self, is_new_trunk: bool, now: Instant, links: &impl Links) {
        let was_searching = std::mem::take(&mut self.tries) > 0;
        if self.outage.is_some() {
            self.forgive_sends();
            // An outage is no measure of the path.
            self.trunk.iter_mut().flat_map(|it| &mut it.changing).for_each(|sent| *sent = now);
        }
        (self.turn, self.retry_at, self.outage, self.refusal) = (0, now, None, None);
        self.release_held(is_new_trunk);
        self.dispatch(now, links);
        // What failed in this search says nothing of the next.
        for peer in self.peers.iter_mut().filter(|it| was_searching && it.health == Health::Failed)
        {
            peer.health = Health::Unknown;
        }
    }

    /// Returns whether the new trunk is wanted. The openings of an outage all succeed at its end,
    /// and each move states every subscription again, so only the first of them counts.
    pub(super) fn take_trunk(&mut self, peer: usize, purpose: Purpose) -> bool {
        let (id, is_wanted) = match purpose {
            Purpose::Ping => return false,
            Purpose::Replace(id) => (id, self.is_searching()),
            Purpose::Improve(id) => {
                (id, self.is_searching() || self.trunk.as_ref().is_some_and(|it| peer < it.peer))
            }
        };
        if is_wanted {
            let (changes, serial, changing, change_at, outage_beyond) =
                (VecDeque::new(), 0, None, None, None);
            self.trunk =
                Some(Trunk { id, peer, changes, serial, changing, change_at, outage_beyond });
            self.has_opened = true;
        }
        is_wanted
    }

    pub(super) fn lose_trunk(&mut self, now: Instant) {
        let Some(Trunk { peer, .. }) = self.trunk.take() else { return };
        if self.tries == 0 {
            self.turn = usize::from(peer == 0);
        }
        self.back_off(now);
    }

    /// A user has brought the authority's signature over `nonce`.
    pub(super) fn reached(&mut self, nonce: Nonce, now: Instant) {
        if self.outage == Some(Outage::Unexplained(nonce)) {
            self.retry(now);
        }
    }

    /// Someone has got through, so what failed before that shows nothing.
    pub(super) fn retry(&mut self, now: Instant) {
        if self.outage.is_none() {
            return;
        }
        // The longer that no user got through either, the larger the crowd that is now ahead.
        let until = now + STATUS_PERIOD.saturating_mul(self.reminders).min(CALL_LIMIT);
        (self.outage, self.remind_at) = (Some(Outage::Retrying(until)), Some(until));
        (self.tries, self.retry_at) = (1, now);
        let trunk = self.trunk.as_ref().map(|trunk| trunk.peer);
        for index in (self.siblings..self.peers.len()).filter(|&index| Some(index) != trunk) {
            (self.peers[index].health, self.peers[index].probe) = (Health::Unknown, None);
            self.actions.push_back(Action::Disconnect(index));
        }
    }

    /// A byte has come from the authority, so whatever is wrong, this home is not cut off.
    pub(super) fn path_works(&mut self) {
        if matches!(self.outage, Some(Outage::Retrying(_) | Outage::CutOff)) {
            self.outage = Some(Outage::Unexplained(self.draw()));
        }
    }
}
