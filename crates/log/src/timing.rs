//! The waits that depend on each other, side by side.
//!
//! A follower that hears nothing grants votes after `LEASE`, campaigns after `CAMPAIGN_AFTER`, and
//! turns its callers away after `REFUSE_AFTER`. So an election fits before anyone is turned away.
//! A replica that runs late, or whose link is full, lengthens its own waits: see `delays`.

use std::time::Duration;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const HEARTBEAT: Duration = ms(75);
/// The time between the heartbeats of a log that nobody has wanted for as long.
pub const REST: Duration = ms(1000);
/// For this long after hearing a leader, a replica helps nobody unseat it. Reads never rely on it.
pub const LEASE: Duration = ms(240);
/// A leader takes no write while its followers take longer than this to answer.
pub const ROUND_TRIP_MAX: Duration = ms(3000);
pub const CAMPAIGN_AFTER: Duration = ms(270);
/// The second in line waits this much longer, so that votes do not split.
pub const CAMPAIGN_STAGGER: Duration = ms(40);
/// A refused pre-vote changes nothing, so it can be repeated soon.
pub const CAMPAIGN_AGAIN: Duration = ms(50);
/// How long an election is left to finish, besides the time that its votes take to sync.
pub const ELECTION: Duration = ms(100);
pub const REFUSE_AFTER: Duration = ms(440);
/// A replica that is behind and leaderless for this long asks its peers afresh.
pub const ASK_AGAIN_AFTER: Duration = ms(1000);
/// A voter that has been silent for this long, while the others answered, is voted out.
pub const VOTE_OUT_AFTER: Duration = ms(3000);
/// A starting replica has heard by then from every peer that is up.
pub const HEAR_PEERS: Duration = ms(5000);

/// Longer than a failover. One heartbeat is in flight at a time, so a leader that can send but not
/// hear falls silent for this long, and is replaced.
pub const SHORT_CALL: Duration = ms(600);
/// About what it takes to replace a dead leader. A sync that takes longer is worse than that.
pub const SLOW_SYNC: Duration = ms(250);
/// A proposal or a sync that has taken this long is held up, and no mere hiccup.
pub const STALL: Duration = ms(1000);
/// A write that has taken this long counts as failed.
pub const DISK_STALL: Duration = ms(5000);

/// Entries outlive their checkpoint by this long, for a follower that is a moment behind.
pub const TRIM_AFTER: Duration = ms(5000);
