//! Flow control that clients and servers share. Nothing here does I/O or reads a clock.

mod backoff;
mod bulk_window;
mod fair_queue;
mod link_rate;
mod periods;
mod rota;
mod rtt;
mod scheduler;
mod tallies;
mod turns;

pub use backoff::{backoff, backoff_limit};
pub use bulk_window::{BulkWindow, FRAGMENT_BYTES_MIN};
pub use fair_queue::{FairQueue, Flow};
pub use link_rate::{Began, LATE_AFTER, LinkRate, Mark, OVERDUE_AFTER, STALLED_AFTER};
pub use periods::{
    CALL_LIMIT, LEASE, LEASE_END, RETRY_MAX, SWEEP_PERIOD, UPKEEP_PERIOD, WAIT_LIMIT,
};
pub use rtt::{Rtt, TIMEOUT_MIN};
pub use scheduler::{Place, Scheduler};
pub use tallies::Tallies;
pub use turns::{Room, Turn, Turns};

/// This replica cannot serve the call now, though another may. A command that was refused may
/// still be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica has no leader, is catching up, has disk trouble or is overloaded")]
pub struct Unavailable;
