//! The few lengths of time that most waits are.

use std::time::Duration;

/// A call that has brought nothing for this long is given up, and its peer taken to be gone.
pub const CALL_LIMIT: Duration = Duration::from_secs(10);
/// How long a call is kept waiting for anything, so that its answer still comes in time.
pub const WAIT_LIMIT: Duration = CALL_LIMIT.checked_div(2).unwrap();
/// The longest pause between tries of something that callers are waiting for.
pub const RETRY_MAX: Duration = Duration::from_millis(500);
/// Work that no request asks for is looked for this often, and tried again after this long.
pub const UPKEEP_PERIOD: Duration = Duration::from_secs(1);
/// The same, if it goes through all that a log or a cache holds.
pub const SWEEP_PERIOD: Duration = Duration::from_secs(10);
/// How long after it was asked for a renewal lets a group with a standby be served: three rounds.
pub const LEASE: Duration = Duration::from_secs(10);
/// From a witness's word until no lease rests on it. Two seconds are for clocks that drift.
pub const LEASE_END: Duration = LEASE.saturating_add(Duration::from_secs(2));
