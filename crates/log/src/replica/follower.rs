//! What a leader has learned of a follower during its term.

use std::time::Duration;

use guildhall_flow::CALL_LIMIT;
use tokio::time::Instant;

use crate::timing::CAMPAIGN_AFTER;

/// Trims are put off for at most this long, for one round of a refill.
const ROUND_MAX: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Default)]
pub struct Follower {
    /// How many entries it has acknowledged.
    pub matched: u64,
    pub heard_at: Option<Instant>,
    willing_since: Option<Instant>,
    refill: Option<Round>,
}

#[derive(Clone, Copy)]
struct Round {
    /// How many entries the manifest covers.
    count: u64,
    began: Instant,
    allowed: Duration,
}

impl Follower {
    pub fn acknowledged(&mut self, count: u64, would_lead: bool) {
        let since = self.willing_for().and(self.willing_since).unwrap_or_else(Instant::now);
        self.willing_since = would_lead.then_some(since);
        self.heard_at = Some(Instant::now());
        self.matched = self.matched.max(count);
        self.refill = self.refill.filter(|round| self.matched < round.count);
    }

    pub fn rejected(&mut self) {
        (self.matched, self.heard_at, self.willing_since) = (0, Some(Instant::now()), None);
    }

    /// How long it has been answering without a break that it would lead.
    pub fn willing_for(&self) -> Option<Duration> {
        self.heard_at.filter(|at| at.elapsed() < CAMPAIGN_AFTER)?;
        Some(self.willing_since?.elapsed())
    }

    /// A round gets twice the time that the last one took, so that one of them is enough.
    pub fn begin_refill(&mut self, count: u64) {
        let last_took = self.refill.map_or(Duration::ZERO, |round| round.began.elapsed());
        let allowed = (2 * last_took).clamp(CALL_LIMIT, ROUND_MAX);
        self.refill = Some(Round { count, began: Instant::now(), allowed });
    }

    pub fn is_refilling(&self) -> bool {
        self.refill.is_some_and(|round| round.began.elapsed() < round.allowed)
    }
}
