//! Finds out from witnesses that all of this server's disks have gone back, which nothing on them shows.

use std::sync::OnceLock;
use std::time::Duration;

use futures::future::try_join_all;
use guildhall_flow::{SWEEP_PERIOD, Unavailable};
use guildhall_machine::{Command, Group};
use guildhall_protocol::{Signed, Tick};
use guildhall_replica::Replica;
use tokio::time::{sleep, timeout};

/// How long a group's first answer after a start waits for a witness, or a target's promise.
pub const WITNESS_WAIT: Duration = Duration::from_secs(2);

/// Commits the ticks of a new `run`, for as long as the server serves a group that has a witness, or is
/// a standby. A copy of it that is held, and has not been fed since, signs none, or the server itself would
/// take them for its own.
pub async fn keep_ticking(replica: &Replica, run: &OnceLock<u64>) {
    let own = replica.config.key.public();
    let is_witnessed = |group: &Group| {
        let has_standby = group.tenure.standby().is_some();
        group.tenure.governs() && (has_standby || group.homes.largest().any(|home| home != own))
            || group.tenure.following.as_ref().is_some_and(|it| !it.went_back)
    };
    loop {
        if replica.shards.iter().any(|it| it.view().groups.values().any(|it| is_witnessed(it))) {
            let run = *run.get_or_init(|| replica.host.random.below(u64::MAX));
            let _ = replica.shards[0].propose(&Command::Ticked { run }).await;
        }
        sleep(SWEEP_PERIOD).await;
    }
}

/// Commits a first tick, if the log has none. Disks that go back to before that cannot tell to when.
pub async fn begin_ticks(replica: &Replica) -> Result<(), Unavailable> {
    let first = &replica.shards[0];
    if !first.view().ticks.has_begun() {
        first.propose(&Command::Ticked { run: replica.host.random.below(u64::MAX) }).await?;
    }
    Ok(())
}

/// The last tick of `run` that is committed, unless the groups have been held since.
pub fn signed_tick(replica: &Replica, run: u64) -> Option<Signed<Tick>> {
    let key = &replica.config.key;
    replica.shards[0].view().ticks.last(key.public(), run).map(|tick| key.sign(tick))
}

/// Holds every group if one of the `ticks` that a witness has kept is this server's, and lost.
/// `None` if that could not be settled.
pub async fn hold_if_lost(replica: &Replica, mut ticks: Vec<Signed<Tick>>) -> Option<()> {
    let (own, (first, others)) = (replica.config.key.public(), replica.shards.split_first()?);
    ticks.retain(|it| !first.view().ticks.has(&it.value) && it.claim(own).holds());
    if ticks.is_empty() {
        return Some(());
    }
    timeout(WITNESS_WAIT, first.until_confirmed()).await.ok()?;
    let view = first.view();
    let lost =
        ticks.iter().filter_map(|it| Some((view.ticks.lost_since(&it.value)?, it.value.time)));
    let Some((since, shown)) = lost.reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)))
    else {
        return Some(());
    };
    tracing::error!(
        since,
        shown,
        "holding all groups: a witness shows that this server's disks have gone back"
    );
    let hold = Command::WentBack { since, shown };
    // The first log goes last, since from then on the ticks show nothing.
    try_join_all(others.iter().map(|shard| shard.propose(&hold))).await.ok()?;
    first.propose(&hold).await.ok().map(drop)
}
