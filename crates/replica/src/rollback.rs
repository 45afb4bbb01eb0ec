//! Holds every group, once another server or a member has shown that all disks have gone back.

use std::sync::Arc;

use futures::future::{select_all, try_join_all};
use guildhall_flow::{RETRY_MAX, Unavailable};
use guildhall_machine::{Command, Known};
use guildhall_protocol::Time;
use tokio::time::sleep;

use crate::Replica;

fn alarms(replica: &Replica) -> u64 {
    replica.shards.iter().map(|it| it.view().leases.alarms).max().unwrap_or(0)
}

/// The command that files `known`. If that shows a forgotten handoff, it stands for all others.
pub fn filing(replica: &Replica, known: Known) -> Command {
    match replica.shard(known.chain.group()).view().has_forgotten_handoff(&known.chain) {
        true => Command::Alarm { count: alarms(replica) + 1, shown: Some(known) },
        false => Command::Learn(known),
    }
}

/// Holds each log that has not been held for an alarm which another has.
pub async fn spread_alarm(replica: &Replica) -> Result<(), Unavailable> {
    let count = alarms(replica);
    let alarm = Command::Alarm { count, shown: None };
    let behind = replica.shards.iter().filter(|it| it.view().leases.alarms < count);
    try_join_all(behind.map(|shard| shard.propose(&alarm))).await.map(drop)
}

/// Runs on every replica, so that no crash keeps an alarm from any log.
pub async fn watch_alarms(replica: Arc<Replica>) {
    let mut phases = Vec::from_iter(replica.shards.iter().map(|it| it.state.phases.subscribe()));
    loop {
        match spread_alarm(&replica).await {
            Ok(()) => drop(select_all(phases.iter_mut().map(|it| Box::pin(it.changed()))).await),
            Err(Unavailable) => sleep(RETRY_MAX).await,
        }
    }
}

/// The disks have gone back to no earlier than `since`, from at least `shown`. `None` if that could not be stored.
pub async fn hold_all(replica: &Replica, since: Time, shown: Time) -> Option<()> {
    tracing::error!(
        since,
        shown,
        "holding all groups: a witness or a replica shows that this server's disks have gone back"
    );
    commit_in_all(replica, &Command::WentBack { since, shown }).await
}

/// See [`Command::StoodIn`]. `None` if that could not be stored.
pub async fn note_stand_in(replica: &Replica, run: u64) -> Option<()> {
    tracing::warn!(
        "a copy of this server has run, as in a trial of a backup, and reopened nothing"
    );
    commit_in_all(replica, &Command::StoodIn { run }).await
}

async fn commit_in_all(replica: &Replica, command: &Command) -> Option<()> {
    let (first, others) = replica.shards.split_first()?;
    // The first log goes last, since from then on the ticks show nothing.
    try_join_all(others.iter().map(|shard| shard.propose(command))).await.ok()?;
    first.propose(command).await.ok().map(drop)
}
