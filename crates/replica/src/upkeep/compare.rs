//! Compares a replica's state with its peers', and stops the one that differs from both.
//!
//! Replicas apply one log, so only a bug or a failing machine can make them differ. One that went
//! on would sign other commits for the same positions.

use std::sync::atomic::Ordering;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_flow::UPKEEP_PERIOD;
use guildhall_machine::{Command, Digest, period};

use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::shard::Shard;
use crate::shard_state::ShardState;

/// Enough for a peer that is a few minutes behind.
const DIGESTS_KEPT: usize = 32;

/// The file that keeps a replica stopped after a restart.
fn marker(log: u8) -> String {
    format!("diverged-{log}")
}

pub fn compare(shard: Shard) -> impl Future<Output = ()> {
    let (ShardState { host, config, .. }, log) = (&*shard.state, shard.log.status().number);
    let is_marked = host.disk.list(&config.directory).is_ok_and(|it| it.contains(&marker(log)));
    async move {
        let ShardState { host, config, comparison, .. } = &*shard.state;
        if !is_marked {
            until_outvoted(&shard, log).await;
        }
        tracing::error!(
            log,
            "stopping: this replica's state differs from both other replicas'. Move its data \
             aside and start it again to refill it, and please report this"
        );
        comparison.has_diverged.store(true, Ordering::Relaxed);
        let (disk, directory) = (host.disk.clone(), config.directory.clone());
        let mark = host.threads.blocking(move || {
            if !is_marked {
                disk.create(&directory.join(marker(log)))?.sync()?;
            }
            disk.sync_dir(&directory)
        });
        if let ((), Err(error)) = tokio::join!(shard.log.shutdown(), mark) {
            tracing::error!(log, %error, "cannot record that this replica must stay stopped");
        }
    }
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
            match poll(&shard.state, log).await {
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

/// `true` if a peer shares this replica's latest digest, and `false` if most have others.
async fn poll(ShardState { host, config, comparison, .. }: &ShardState, log: u8) -> Option<bool> {
    let (ours, request) = (comparison.digests.lock().clone(), ReplicaRequest::Digests { log });
    let answers = config.peers().map(|peer| ask_replica(host, config, peer, &request));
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
    (against >= 2 && 2 * against > config.lineup().members().len()).then_some(false)
}
