//! A refill outlasts pauses and the loss of the third replica, if the one that is left has everything.

use std::sync::Arc;

use guildhall_log::Phase;
use guildhall_testhost::run;
use tokio::time::sleep;

use crate::cluster::{Cluster, ms, seconds, until};

/// Replica 2 has begun a refill that takes 20 s, and replica 1's disk is lost.
async fn lose_one_during_a_refill(seed: u64) -> Arc<Cluster> {
    let cluster = refilling(seed).await;
    cluster.kill(1);
    cluster.node(1).disk().wipe();
    cluster
}

async fn refilling(seed: u64) -> Arc<Cluster> {
    let cluster = Cluster::running(seed).await;
    cluster.set_checkpoint_every(3);
    cluster.write(0, 10).await;
    sleep(seconds(8)).await;
    cluster.node(2).disk().wipe();
    cluster.start(2).await;
    let window = cluster.process(2).unwrap().window;
    window.lock().fetch_time = seconds(20);
    until("the refill", || window.lock().fetches == 1).await;
    until("its vote", || cluster.log(1).committed_membership().voters.len() == 3).await;
    cluster
}

/// K2403
#[test]
fn no_whole_voter_is_voted_out_in_favour_of_one_that_is_being_refilled() {
    for seed in 0..6 {
        run(async {
            let cluster = refilling(seed).await;
            if seed % 2 == 0 {
                cluster.node(1).pause();
                sleep(seconds(5)).await;
                cluster.node(1).resume();
            } else {
                cluster.kill(1);
                sleep(seconds(2)).await;
                cluster.start(1).await;
            }
            crate::members::assert_serves_within(&cluster, 0, 2000).await;
        });
    }
}

#[test]
fn a_pause_of_either_side_does_not_end_a_refill() {
    for (paused, span) in [0, 2].into_iter().flat_map(|it| [(it, ms(1500)), (it, seconds(15))]) {
        run(async {
            let cluster = lose_one_during_a_refill(1).await;
            sleep(seconds(1)).await;
            cluster.node(paused).pause();
            sleep(span).await;
            cluster.node(paused).resume();
            sleep(seconds(25)).await;
            cluster.check().await;
            cluster.start(1).await;
            cluster.check().await;
        });
    }
}

#[test]
fn a_replacement_waits_for_a_refill_that_is_under_way_and_finds_no_loss() {
    for seed in 0..6 {
        run(async {
            let cluster = lose_one_during_a_refill(seed).await;
            cluster.start(1).await;
            sleep(seconds(3)).await;
            assert_eq!(cluster.status(1).phase, Phase::Starting { waiting_for: vec![2] });
            cluster.node(0).pause();
            sleep(seconds(seed)).await;
            cluster.node(0).resume();
            sleep(seconds(20)).await;
            cluster.check().await;
        });
    }
}

#[test]
fn a_refill_that_waits_for_what_only_the_lost_replica_had_ends_as_a_loss() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.write(0, 3).await;
        cluster.world.cut("r0", "r1");
        cluster.write(0, 3).await;
        // It hears both peers, but can store nothing before the leader is lost.
        cluster.kill(2);
        cluster.node(2).disk().wipe();
        cluster.node(2).set_disk_delay(ms(50), ms(50));
        cluster.start(2).await;
        until("the gate", || cluster.status(2).phase == Phase::CatchingUp).await;
        cluster.kill(0);
        cluster.node(0).disk().wipe();
        cluster.world.heal();
        sleep(seconds(5)).await;
        assert_eq!(cluster.status(2).phase, Phase::CatchingUp);
        cluster.start(0).await;
        cluster.record.lock().forget_after(0);
        cluster.record.lock().expects_loss = true;
        cluster.check().await;
    });
}

#[test]
fn a_restart_of_the_whole_replica_during_a_refill_is_no_loss() {
    for seed in 0..6 {
        run(async {
            let cluster = lose_one_during_a_refill(seed).await;
            cluster.start(0).await;
            sleep(seconds(seed)).await;
            cluster.start(1).await;
            sleep(seconds(60)).await;
            cluster.check().await;
        });
    }
}
