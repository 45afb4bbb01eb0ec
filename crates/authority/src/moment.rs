//! A point in time whose age is never too low: timers stand still while a machine is suspended, and its
//! clock can be set back.

use std::time::Duration;

use guildhall_host::Host;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub struct Moment {
    instant: Instant,
    wall: Duration,
    /// At those.
    age: Duration,
}

impl Moment {
    pub fn now(host: &Host) -> Self {
        Self::ago(host, Duration::ZERO)
    }

    pub fn ago(host: &Host, age: Duration) -> Self {
        Self { instant: Instant::now(), wall: host.clock.wall(), age }
    }

    pub fn age(&self, host: &Host) -> Duration {
        self.age + self.instant.elapsed().max(host.clock.wall().saturating_sub(self.wall))
    }
}
