//! When the next round of writes, or of reads, may begin.
//!
//! A round costs every replica messages and wakings, whatever it carries. So while callers compete,
//! rounds keep to a beat, which slows as they fill. A caller who is alone never waits for it.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

const BEAT: Duration = Duration::from_millis(3);
const BEAT_MAX: Duration = Duration::from_millis(15);
/// About what the replicas spend on one caller. Until they have, another round would only queue.
const PER_CALLER: Duration = Duration::from_micros(150);
/// After a quiet time, rounds may come this much early.
const BURST: Duration = Duration::from_millis(24);

pub struct Beat(Instant);

impl Beat {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    pub async fn until_due(&self) {
        if self.0 > Instant::now() {
            sleep_until(self.0).await;
        }
    }

    /// Notes a round for which so many `callers` have competed.
    pub fn count(&mut self, callers: usize) {
        let beat = BEAT_MAX.min(BEAT + PER_CALLER * callers as u32);
        self.0 += self.0.elapsed().saturating_sub(BURST) + beat;
    }
}
