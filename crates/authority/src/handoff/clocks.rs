//! Whether two servers' times let a group pass from one to the other.

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{ClockFault, Time};
use guildhall_replica::peer::FOREIGN_LEAD_S_MAX;

/// How far a target's time may be ahead of the group's. Retention makes up for it, but invites and
/// the deadlines of entries come so much sooner.
const TARGET_LEAD_S_MAX: u32 = 60;
/// A release follows its promise within this. It is less than any leap that misdates commits, so
/// the target knows of all that have. Its end is also the seals' deadline, which must not be too far.
const RELEASE_WAIT_S: u32 = DEADLINE_S_MAX - MARGIN_S;
/// The seals stay this far short of the target's limit, since its replicas' times differ a little.
const MARGIN_S: u32 = 60;

/// What follows from a target's promise.
pub struct Terms {
    /// The latest time that the seals may bear.
    pub release_by: Time,
    /// How far the target's time is ahead of the group's.
    pub target_lead_s: u32,
}

/// `now` is the group's time when the target has just said that it takes commits up to `time_limit`.
/// With no word from it, the release waits until it is ready.
///
/// A rescue can leave the group behind its `log_time`, since nothing then shows which is right. A target
/// that agrees with the log settles that, and the group takes their time.
pub fn terms(now: Time, log_time: Time, time_limit: Option<Time>) -> Result<Terms, ClockFault> {
    let time_limit = time_limit.unwrap_or(now.saturating_add(FOREIGN_LEAD_S_MAX));
    let target_time = time_limit.saturating_sub(FOREIGN_LEAD_S_MAX);
    let target_lead_s = target_time.saturating_sub(now);
    if target_time.saturating_sub(now.max(log_time)) > TARGET_LEAD_S_MAX {
        return Err(ClockFault::TargetAhead(target_lead_s));
    }
    if now.saturating_add(2 * MARGIN_S) > time_limit {
        return Err(ClockFault::TargetBehind(now.saturating_sub(target_time)));
    }
    let release_by = now.saturating_add(RELEASE_WAIT_S).min(time_limit - MARGIN_S);
    Ok(Terms { release_by, target_lead_s })
}
