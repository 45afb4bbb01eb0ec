//! Compares a replica's state with its peers', and stops the one that differs from most voters.
//!
//! Replicas apply one log, so only a bug, a failing machine or a rollback of the voters can make them
//! differ. One that went on would sign other commits for the same positions.

use std::sync::atomic::Ordering;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use guildhall_flow::UPKEEP_PERIOD;
use guildhall_machine::{Command, Digest, Lineage, period};
use guildhall_protocol::Time;

use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::shard::Shard;
use crate::shard_state::ShardState;
use crate::{Answer, Replica, hold_all};

/// Enough for a peer that is a few minutes behind.
const DIGESTS_KEPT: usize = 32;

/// The file that keeps a replica stopped after a restart.
fn marker(log: u8) -> String {
    format!("diverged-{log}")
}

/// `None` if there is no marker. Otherwise the time up to which this replica is ahead of the voters, if it is.
fn read_marker(ShardState { host, config, .. }: &ShardState, log: u8) -> Option<Option<Time>> {
    let (file, mut time) = (host.disk.open(&config.directory.join(marker(log))).ok()?, [0; 4]);
    Some(file.read_at(0, &mut time).ok().map(|()| Time::from_le_bytes(time)))
}

pub fn compare(shard: Shard) -> impl Future<Output = ()> {
    let log = shard.log.status().number;
    let marked = read_marker(&shard.state, log);
    async move {
        let ShardState { host, config, comparison, .. } = &*shard.state;
        let ahead = match marked {
            Some(ahead) => ahead,
            None => tokio::select! {
                biased;
                () = shard.log.until_cut_off() => Some(shard.view().time),
                () = comparison.is_ahead.notified() => Some(shard.view().time),
                () = until_outvoted(&shard, log) => None,
            },
        };
        let cause = match ahead {
            Some(_) => "has commits that the voters have lost",
            None => "differs from most voters, which you should report",
        };
        tracing::error!(
            log,
            "stopping: this replica {cause}. Move its data aside and start it again to refill it"
        );
        comparison.has_diverged.store(true, Ordering::Relaxed);
        let (disk, directory) = (host.disk.clone(), config.directory.clone());
        let mark = host.threads.blocking(move || {
            if marked.is_none() {
                let file = disk.create(&directory.join(marker(log)))?;
                ahead.map_or(Ok(()), |time| file.append(&time.to_le_bytes()))?;
                file.sync()?;
            }
            disk.sync_dir(&directory)
        });
        // The digests may have shown a rollback before the log did.
        let view = shard.view();
        let lineage = ahead.is_none().then(|| (log, view.lineage.clone()));
        let request = ReplicaRequest::WentBack { shown: ahead.unwrap_or(view.time), lineage };
        drop(view);
        let tell = tell_of_rollback(&shard.state, request);
        let mark = mark.inspect_err(|error| {
            tracing::error!(log, %error, "cannot record that this replica must stay stopped");
        });
        let _ = tokio::join!(biased; shard.log.shutdown(), mark, tell);
    }
}

/// Returns once a fellow has held the groups, or found no need.
async fn tell_of_rollback(ShardState { host, config, .. }: &ShardState, request: ReplicaRequest) {
    loop {
        for peer in config.peers() {
            if let Some(PeerFrame::Yes) = ask_replica(host, config, peer, &request).await {
                return;
            }
        }
        tokio::time::sleep(UPKEEP_PERIOD).await;
    }
}

/// The fellow's end. Nothing says where the two histories parted, so all time is in doubt.
pub(super) async fn hold_for(
    replica: &Replica,
    shown: Time,
    lineage: Option<(u8, Lineage)>,
) -> Answer<PeerFrame> {
    let first = &replica.shards[0];
    let mut is_lost = lineage.is_none();
    if let Some((log, lineage)) = lineage {
        is_lost = replica
            .shards
            .get(usize::from(log))
            .ok_or(PeerFrame::No)?
            .confirmed_view()
            .await?
            .lineage
            .has_lost_any_of(&lineage);
    }
    if is_lost && !first.confirmed_view().await?.ticks.is_settled(shown) {
        hold_all(replica, 0, shown.max(first.log.now())).await.ok_or(PeerFrame::No)?;
    }
    Ok(PeerFrame::Yes)
}

async fn until_outvoted(shard: &Shard, log: u8) {
    let ShardState { host, comparison, .. } = &*shard.state;
    // The latest digest, and whether a peer has been found to share it.
    let (mut digest, mut latest, mut is_shared) = (Digest::default(), None, true);
    loop {
        tokio::time::sleep(UPKEEP_PERIOD).await;
        // Following every view keeps an old one from holding on to blocks that have been stored.
        let (sample, view) = (comparison.sample.lock().take(), shard.view());
        let time = view.time;
        if sample.is_some() || !digest.is_of(&view) {
            let follow = move || {
                let sampled = sample.map(|(period, view)| {
                    digest.move_to(view);
                    (period, digest.sum())
                });
                digest.move_to(view);
                (digest, sampled)
            };
            let sampled;
            (digest, sampled) = host.threads.bulk(follow).await;
            if let Some((period, sum)) = sampled {
                let mut digests = comparison.digests.lock();
                digests.insert(period, sum);
                if digests.len() > DIGESTS_KEPT {
                    digests.pop_first();
                }
                (latest, is_shared) = (Some(sum), false);
            }
        }
        if !is_shared {
            match poll(shard, log).await {
                Some(true) => is_shared = true,
                Some(false) => return,
                None => {}
            }
        }
        // A log that has gone quiet needs one more command to end its last period.
        if latest != Some(digest.sum()) && period(shard.log.now()) > period(time) {
            let _ = shard.propose(&Command::Tick).await;
        }
    }
}

/// `true` if a voter shares this replica's latest digest, and `false` if most have others. Those that are
/// voted out count too.
async fn poll(shard: &Shard, log: u8) -> Option<bool> {
    let (ShardState { host, config, comparison, .. }, now) =
        (&*shard.state, shard.log.membership());
    let voters = &guildhall_log::planned_voters(&now.members) | &now.voters;
    let (ours, request) = (comparison.digests.lock().clone(), ReplicaRequest::Digests { log });
    let others = voters.iter().filter(|it| **it != config.replica);
    let answers = others.map(|peer| ask_replica(host, config, *peer, &request));
    let (mut answers, mut against) = (FuturesUnordered::from_iter(answers), 0);
    while let Some(answer) = answers.next().await {
        let Some(PeerFrame::Digests(theirs)) = answer else { continue };
        let mut common = ours.iter().rev().enumerate();
        match common.find_map(|(age, (period, sum))| Some((age, theirs.get(period)? == sum))) {
            Some((0, true)) => return Some(true),
            Some((_, false)) => against += 1,
            _ => {}
        }
    }
    (against >= 2 && 2 * against > voters.len()).then_some(false)
}
