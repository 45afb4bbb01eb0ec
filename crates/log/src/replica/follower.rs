//! What a leader has learned of a follower during its term.

use std::time::Duration;

use guildhall_flow::CALL_LIMIT;
use tokio::time::Instant;

use crate::timing::CAMPAIGN_AFTER;
use crate::wire::Ack;

/// Trims are put off for at most this long, for one round of a refill.
const ROUND_MAX: Duration = Duration::from_secs(300);
/// A follower that lacks no more than this can vote or lead without holding anything up.
const LAG_ENTRIES_MAX: u64 = 32;

#[derive(Clone, Copy, Default)]
pub struct Follower {
    /// How many entries it has acknowledged.
    pub matched: u64,
    pub heard_at: Option<Instant>,
    /// When the last request that it has answered was sent.
    pub answered_at: Option<Instant>,
    /// When the first request since was.
    pub unanswered_since: Option<Instant>,
    /// When its process was found to be gone, if it has not answered since.
    pub gone_at: Option<Instant>,
    /// When another follower last said that this one was looking for a leader.
    pub stranded_at: Option<Instant>,
    /// Its watch has ended, and it has not been asked since whether it is still there.
    pub has_hung_up: bool,
    /// Its last answer, if that was a yes.
    pub ack: Option<Ack>,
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
    pub fn answered(&mut self, sent_at: Instant) {
        self.answered_at = self.answered_at.max(Some(sent_at));
        (self.unanswered_since, self.gone_at, self.stranded_at) = (None, None, None);
    }

    /// Returns whether that is news.
    pub fn note_gone(&mut self) -> bool {
        let is_news = self.gone_at.is_none();
        self.gone_at.get_or_insert_with(Instant::now);
        is_news
    }

    pub fn acknowledged(&mut self, count: u64, ack: Ack) {
        self.ack = Some(ack);
        let since = self.willing_for().and(self.willing_since).unwrap_or_else(Instant::now);
        self.willing_since = ack.would_lead.then_some(since);
        self.heard_at = Some(Instant::now());
        self.matched = self.matched.max(count);
        self.refill = self.refill.filter(|round| self.matched < round.count);
    }

    pub fn rejected(&mut self) {
        self.ack = None;
        (self.matched, self.heard_at, self.willing_since) = (0, Some(Instant::now()), None);
    }

    pub fn is_level_with(&self, count: u64) -> bool {
        self.matched + LAG_ENTRIES_MAX >= count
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
