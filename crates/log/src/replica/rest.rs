//! An idle log rests: its leader sends one heartbeat a second, and says so.
//!
//! Silence is then counted from the time of the next heartbeat, which puts `contact_at` in the
//! future. A caller on any replica brings it back to the present. So a leader that was lost during
//! a rest keeps a caller waiting no longer than one that was lost under load.

use tokio::time::Instant;

use crate::entry::count_through;
use crate::replica::{Replica, State};
use crate::timing::{CAMPAIGN_AFTER, REST};

impl Replica {
    /// Something is wanted of the log.
    pub fn wake(&self) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        state.wanted_at = now;
        if state.next_heartbeat_at.take().is_some() || state.contact_at > Some(now) {
            state.contact_at = state.contact_at.min(Some(now));
            state.served_at = state.served_at.min(now);
            self.reconsider.notify_one();
        }
    }

    /// This leader's `peer` has answered a request that was sent `at` that time.
    pub fn note_answer(&self, peer: usize, at: Instant, is_resting: bool) {
        let membership = self.membership();
        let (voters, mut state) = (&membership.voters, self.state.lock());
        let is_back =
            state.followers[peer].gone_at.is_some() || state.followers[peer].ack.is_none();
        state.followers[peer].answered(at);
        if is_back && !voters.contains(&peer) {
            self.review.notify_one();
        }
        let quorum_at = state.quorum_answered_at(self.config.replica, voters.iter().copied());
        // The others' answers to this round are yet to come, if theirs are from before a rest.
        let is_recent =
            |quorum_at: &Instant| *quorum_at + state.delays.stretch(CAMPAIGN_AFTER) >= at;
        let has_answered = |it: usize| {
            it == self.config.replica
                || state.followers[it].answered_at.is_some_and(|at| is_recent(&at))
        };
        let counts = voters.contains(&peer) && membership.spans(has_answered);
        let contact_at = quorum_at.filter(is_recent).filter(|_| counts);
        drop(state);
        contact_at.inspect(|quorum_at| self.touch(at.min(*quorum_at), is_resting));
    }

    /// This replica heard its leader `at` that time, or as a leader was answered by a majority.
    pub fn touch(&self, at: Instant, is_resting: bool) {
        self.update(|state| {
            // A leader that still rests has not received what this replica's callers asked of it.
            if is_resting && state.wanted_at.elapsed() < REST / 2 {
                return;
            }
            let at = if is_resting { at + REST } else { at };
            if state.contact_at > Some(Instant::now()) && !is_resting {
                (state.contact_at, state.served_at) = (None, state.served_at.min(at));
                self.reconsider.notify_one();
            }
            state.contact_at = state.contact_at.max(Some(at));
            if state.is_caught_up() {
                state.served_at = state.served_at.max(at);
            }
        });
    }

    /// Only a log in perfect order rests, so that nothing needs doing in the meantime.
    pub fn may_rest(&self, state: &State) -> bool {
        let held = count_through(self.wal.progress().last);
        let is_level = |peer: usize| {
            let follower = &state.followers[peer];
            let is_heard = follower.heard_at.is_some_and(|at| at.elapsed() < REST + CAMPAIGN_AFTER);
            is_heard && follower.matched == held
        };
        *self.leads.borrow()
            && self.succession().first() == Some(&self.config.replica)
            && state.wanted_at.elapsed() >= REST
            && self.peers().into_iter().all(is_level)
    }
}
