//! Two processes that run as one replica, of which only one is at that replica's address.

use std::sync::Arc;

use futures::FutureExt;
use guildhall_log::{Log, Phase};
use guildhall_testhost::{Image, run};
use tokio::time::sleep;

use crate::cluster::{Cluster, KEY, Process, ms, seconds, until};
use crate::histories::{image, start_on, used};
use crate::ledger::Ledger;

/// Starts `replica` once more, on another machine.
async fn twin(cluster: &Cluster, replica: usize, disk: &Image) -> Process {
    let node = cluster.world.node("spare");
    node.disk().restore(disk);
    let host = node.start(Some(KEY));
    let config = cluster.config(replica);
    let ledger = Ledger::open(&host);
    Process { window: ledger.window.clone(), log: Log::open(host, config, ledger).await.unwrap() }
}

#[test]
fn a_process_that_is_not_at_its_replicas_address_takes_no_part_and_leaves_no_mark() {
    for seed in 0..9 {
        run(async {
            let (cluster, replica) = (used(seed).await, seed as usize % 3);
            let snapshot = image(&cluster, replica);
            let disks = [snapshot.clone().copied(), snapshot, Image::default()];
            let trial = twin(&cluster, replica, &disks[seed as usize / 3]).await;
            // Its first question may wake the followers of a leader that rests.
            sleep(seconds(10)).await;
            let term = cluster.status(0).term;
            sleep(seconds(20)).await;
            assert_eq!(trial.log.status().phase, Phase::Uncalled);
            assert!(cluster.log(replica).is_whole());
            assert_eq!(cluster.status(0).term, term);
            // Nor while the real one is down, which would come back beside it.
            cluster.kill(replica);
            for _ in 0..100 {
                sleep(ms(50)).await;
                assert!(!trial.log.status().available);
            }
            cluster.start(replica).await;
            cluster.check().await;
            start_on(&cluster, (replica + 1) % 3, &Image::default()).await;
            cluster.check().await;
        });
    }
}

#[test]
fn a_twin_commits_nothing_with_one_peer_while_the_real_one_has_the_other() {
    for seed in 0..6 {
        run(async {
            let cluster = used(seed).await;
            let trial = twin(&cluster, 2, &image(&cluster, 2).copied()).await;
            sleep(ms(50)).await;
            ["r0", "r2"].into_iter().for_each(|it| cluster.world.cut("r1", it));
            cluster.world.cut("spare", "r0");
            sleep(seconds(3)).await;
            cluster.write(0, 3).await;
            assert!(trial.log.propose(vec![9; 8].into()).await.is_err(), "two quorums");
            cluster.world.heal();
            cluster.check().await;
        });
    }
}

#[test]
fn a_process_that_was_replaced_while_it_ran_starts_again_when_its_address_comes_back() {
    for seed in 0..6 {
        run(async {
            let (cluster, replica) = (used(seed).await, seed as usize % 3);
            let (node, other) = (cluster.node(replica), (replica + 1) % 3);
            let trial = twin(&cluster, replica, &image(&cluster, replica).copied()).await;
            node.serve(Arc::new(trial.clone()));
            until("the twin is let in", || trial.log.is_whole()).await;
            sleep(seconds(5)).await;
            cluster.write(other, 3).await;
            assert!(!cluster.status(replica).available);

            cluster.world.node("spare").kill();
            trial.log.shutdown().now_or_never();
            node.serve(Arc::new(cluster.process(replica).unwrap()));
            until("the first is whole again", || cluster.log(replica).is_whole()).await;
            start_on(&cluster, other, &Image::default()).await;
            cluster.check().await;
        });
    }
}
