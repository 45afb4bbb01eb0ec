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

/// A signed time, and when it arrived.
struct Signed {
    time: Time,
    at: Moment,
}

/// A moment by each of the machine's clocks. The steady one stands still in a suspend.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    steady: Instant,
    wall: Duration,
}

impl Moment {
    pub fn now(clock: &dyn Clock) -> Self {
        Self { steady: Instant::now(), wall: clock.wall() }
    }

    /// `None` if the steady clock does not go back so far.
    pub fn ago(clock: &dyn Clock, age: Duration) -> Option<Self> {
        Some(Self {
            steady: Instant::now().checked_sub(age)?,
            wall: clock.wall().checked_sub(age)?,
        })
    }

    /// By the clock that has moved more.
    pub fn elapsed(&self, clock: &dyn Clock) -> Duration {
        self.steady.elapsed().max(clock.wall().abs_diff(self.wall))
    }
}

impl AuthorityTime {
    pub fn new(clock: Arc<dyn Clock>) -> Self {
        Self { clock, last: None }
    }

    pub fn set(&mut self, time: Time) {
        self.last = Some(Signed { time, at: Moment::now(&*self.clock) });
    }

    /// The time, if it was signed lately by both clocks.
    pub fn fresh(&self) -> Option<Time> {
        (self.last.as_ref()?.at.elapsed(&*self.clock) < FRESH).then(|| self.guess())
    }

    pub fn guess(&self) -> Time {
        match &self.last {
            Some(last) => last.time.saturating_add(last.at.steady.elapsed().as_secs() as Time),
            None => self.clock.wall().as_secs() as Time,
        }
    }
}
