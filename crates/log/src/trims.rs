//! When the entries before a checkpoint may go.
//!
//! A follower that is being refilled needs the entries after its manifest, or it must go round
//! again. So trims wait for it, but never checkpoints, and no trim waits past an erasure's time.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::entry::Mark;

/// A trim that erases something waits no longer than this after its checkpoint began.
const ERASURE_WAIT: Duration = Duration::from_secs(15);
/// No more log than this is kept for a follower.
const HELD_WEIGHT_MAX: usize = 512 << 20;

/// The entries between two checkpoints.
pub struct Trim {
    pub mark: Mark,
    weight: usize,
    due_at: Option<Instant>,
}

impl Trim {
    /// Made when the checkpoint at `mark` begins.
    pub fn new(mark: Mark, weight: usize, erases: bool) -> Self {
        Self { mark, weight, due_at: erases.then(|| Instant::now() + ERASURE_WAIT) }
    }
}

/// The trims of saved checkpoints, oldest first.
#[derive(Default)]
pub struct Trims(VecDeque<Trim>);

impl Trims {
    pub fn push(&mut self, trim: Trim) {
        self.0.push_back(trim);
    }

    /// The latest checkpoint whose entries wait no longer.
    pub fn release(&mut self, awaits_refill: impl FnOnce() -> bool) -> Option<Mark> {
        let last = self.0.len().checked_sub(1)?;
        let weight: usize = self.0.iter().map(|trim| trim.weight).sum();
        let is_due = |trim: &Trim| trim.due_at.is_some_and(|at| at <= Instant::now());
        let through = match weight < HELD_WEIGHT_MAX && awaits_refill() {
            true => self.0.iter().rposition(is_due)?,
            false => last,
        };
        self.0.drain(..=through).next_back().map(|trim| trim.mark)
    }
}
