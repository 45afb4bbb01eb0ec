//! The authority's time, as the user's machine counts it forward.

use std::sync::Arc;
use std::time::Duration;

use guildhall_host::Clock;
use guildhall_protocol::Time;
use tokio::time::Instant;

/// How long a signed time may be counted forward from.
const FRESH: Duration = Duration::from_secs(60);

pub(crate) struct AuthorityTime {
    clock: Arc<dyn Clock>,
    last: Option<Signed>,
}

/// A signed time, and when it arrived by each of the machine's clocks.
struct Signed {
    time: Time,
    steady: Instant,
    wall: Duration,
}

impl AuthorityTime {
    pub fn new(clock: Arc<dyn Clock>) -> Self {
        Self { clock, last: None }
    }

    pub fn set(&mut self, time: Time) {
        self.last = Some(Signed { time, steady: Instant::now(), wall: self.clock.wall() });
    }

    /// The time, if it was signed lately by both clocks. The steady one stands still in a suspend.
    pub fn fresh(&self) -> Option<Time> {
        let Signed { steady, wall, .. } = self.last.as_ref()?;
        (steady.elapsed().max(self.clock.wall().abs_diff(*wall)) < FRESH).then(|| self.guess())
    }

    pub fn guess(&self) -> Time {
        match &self.last {
            Some(last) => last.time.saturating_add(last.steady.elapsed().as_secs() as Time),
            None => self.clock.wall().as_secs() as Time,
        }
    }
}
