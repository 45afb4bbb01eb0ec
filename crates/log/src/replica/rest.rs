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

    /// This replica and one other were in touch `at` that time, one of them as leader.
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
            && self.config.succession().next() == Some(self.config.replica)
            && state.wanted_at.elapsed() >= REST
            && self.config.peers().all(is_level)
    }
}
