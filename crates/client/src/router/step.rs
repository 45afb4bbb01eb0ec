//! The router's waits, and what one step of it works with.

use std::time::Duration;

use guildhall_flow::backoff_limit;

use super::events::{Decision, Id, Ms};

/// A wait that is drawn evenly from the first number up to the second.
pub(super) type Span = (Ms, Ms);

/// Users whose home has failed them all at once call the authority within this long.
pub(super) const SPREAD: Ms = 500;
/// Their tails take longer, which leaves the authority's handshakes to those who are waiting.
pub(super) const TAIL_SPREAD: Ms = 2000;
/// How long a home that cannot answer is given to elect a leader.
pub(super) const FAILOVER: Span = (1500, 2000);
/// How long a home is left alone after a failure, and then between checks.
pub(super) const REST: Span = (30_000, 60_000);
/// A home that was gone is left alone for about as long again, but at least so long.
pub(super) const REST_MIN: Ms = 2000;
/// The same, after a fault that waiting is unlikely to mend.
pub(super) const LONG_REST: Span = (600_000, 660_000);
/// Requests that go direct have the home checked sooner, but no more often than this.
pub(super) const CHECK_GAP: Ms = 1000;
/// Between checks of a dead home, for a user who is not getting through without it.
pub(super) const VIGIL: Span = (1000, 4000);
/// Between probes on behalf of a home that only says to wait.
pub(super) const PROBE_GAP: Span = (60_000, 120_000);
/// The most that a home is given to answer once the authority is known to be up.
pub(super) const GRACE_MAX: Ms = 5000;
/// A longer time limit does not make a user wait for one server any longer.
pub(super) const HOLD_MAX: Ms = 60_000;
/// How long the authority's word that it is overloaded excuses a home.
pub(super) const EXCUSE: Ms = 5000;
/// The longest pause between two tries, and the most that a busy server may add to it.
pub(super) const PAUSE_MAX: Ms = 5000;
/// A reply that comes at this pace, 32 kbit/s, uses up none of its request's time.
pub(super) const BYTES_PER_MS: u64 = 4;
/// Bytes that have earned this much are more than statuses.
pub(super) const ANSWER_BEGUN: Ms = 500;
/// A tail that ends sooner than this adds to a streak.
pub(super) const BRIEF: Ms = 1000;
/// Tails of a streak that are reopened at once, and how long a home may keep a streak up.
pub(super) const STREAK_FREE: u32 = 3;
pub(super) const STREAK_MAX: Ms = 10_000;

/// How long an errand may take after so many have failed. It grows, or a server that is slow for
/// everyone would only ever see calls that are given up.
pub(super) fn errand_limit(failures: u32) -> Ms {
    2000 << failures.min(3)
}

/// After so many rounds of all sources that found no other authority.
pub(super) fn round_gap(rounds: u32) -> Span {
    (500 << rounds.min(5), 1000 << rounds.min(5))
}

/// After the authority has turned away so many earlier calls in a row. A crowd that came back sooner
/// would leave it no time for those whom it has let in.
pub(super) fn crowded_gap(earlier: u32) -> Span {
    (4000 << earlier.min(3), 8000 << earlier.min(3))
}

/// After a user has fetched so many signatures for a home that has answered nothing since.
pub(super) fn vouch_gap(vouched: u32) -> Ms {
    1000 << vouched.min(6)
}

pub(super) struct Step {
    pub now: Ms,
    pub random: u16,
    /// How long to leave a home alone that is gone.
    pub rest: Span,
    /// The group that decisions are for.
    pub group: Id,
    pub decisions: Vec<(Id, Decision)>,
    pub wake: Option<Ms>,
}

impl Step {
    pub fn decide(&mut self, decision: Decision) {
        self.decisions.push((self.group, decision));
    }

    /// Whether `moment` has come. If not, the router is woken then.
    pub fn has_come(&mut self, moment: Ms) -> bool {
        if moment > self.now {
            self.wake = Some(self.wake.map_or(moment, |wake| wake.min(moment)));
        }
        moment <= self.now
    }

    /// The moment after a wait within `span`.
    pub fn after(&self, (least, most): Span) -> Ms {
        self.now + least + share(most - least, self.random)
    }

    /// The moment of the next try after so many `failures`.
    pub fn after_backoff(&self, failures: u32, most: Ms) -> Ms {
        let limit = backoff_limit(failures, Duration::from_millis(most)).as_millis() as Ms;
        // The last fifth of the longest pause is left for the try. Cutting both ends keeps the mean.
        let cut = limit.saturating_sub(PAUSE_MAX * 4 / 5);
        self.after((cut, limit - cut))
    }
}

pub(super) fn share(whole: Ms, random: u16) -> Ms {
    whole * Ms::from(random) / 65_536
}
