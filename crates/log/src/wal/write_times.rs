//! How long the writer's recent jobs took.

use std::collections::VecDeque;
use std::time::Duration;

use guildhall_flow::CALL_LIMIT;
use tokio::time::Instant;

/// When each job of the last [`CALL_LIMIT`] ended, and what it took, unless a later one took longer.
#[derive(Default)]
pub struct WriteTimes(VecDeque<(Instant, Duration)>);

impl WriteTimes {
    pub fn note(&mut self, took: Duration) {
        while self.0.pop_back_if(|(_, earlier)| *earlier <= took).is_some() {}
        while self.0.pop_front_if(|(ended, _)| ended.elapsed() > CALL_LIMIT).is_some() {}
        self.0.push_back((Instant::now(), took));
    }

    /// Of the jobs that ended within `span`.
    pub fn longest(&self, span: Duration) -> Duration {
        let recent = self.0.iter().find(|(ended, _)| ended.elapsed() <= span);
        recent.map_or(Duration::ZERO, |(_, took)| *took)
    }
}
