//! The start rule, replacement, and the faults that show the checker works.

use guildhall_log::planted::{self, Fault};
use guildhall_log::{Phase, Unavailable};
use guildhall_testhost::{Image, run};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, ms, seconds};

/// Replicas 0 and 1 alone hold some commands. Then 1 forgets them, and 0 is cut off.
async fn forget_while_the_leader_is_away(seed: u64, keeps_old_disk: bool) -> Vec<String> {
    let cluster = Cluster::running(seed).await;
    cluster.write(0, 3).await;
    let old = if keeps_old_disk { cluster.node(1).disk().image() } else { Image::default() };
    cluster.kill(2);
    cluster.write(0, 3).await;
    cluster.world.isolate("r0");
    cluster.kill(1);
    cluster.node(1).disk().restore(&old);
    cluster.start(1).await;
    cluster.start(2).await;
    for _ in 0..30 {
        let _ = (cluster.confirm(1).await, cluster.propose(2, b"").await, sleep(ms(100)).await);
    }
    cluster.world.heal();
    cluster.violations().await
}

#[test]
fn an_old_or_empty_disk_loses_nothing() {
    for seed in 0..10 {
        assert_eq!(run(forget_while_the_leader_is_away(seed, seed % 2 == 0)), [""; 0]);
    }
}

#[test]
fn without_the_start_rule_the_checker_finds_a_stale_read_and_a_loss() {
    planted::set(Some(Fault::SkipStartRule));
    for seed in 0..4 {
        let found = run(forget_while_the_leader_is_away(seed, seed % 2 == 0)).join("\n");
        assert!(found.contains("lost") && found.contains("stale"), "{found}");
    }
}

#[test]
fn acknowledging_before_a_quorum_is_found_as_a_loss() {
    let cut_off_the_leader = async || {
        let cluster = Cluster::running(1).await;
        cluster.write(0, 3).await;
        // Batches that are still on their way would hold up the next.
        sleep(ms(50)).await;
        cluster.world.isolate("r0");
        let _ = timeout(seconds(1), cluster.propose(0, b"")).await;
        cluster.kill(0);
        cluster.violations().await.join("\n")
    };
    assert_eq!(run(cut_off_the_leader()), "");
    planted::set(Some(Fault::AcknowledgeBeforeQuorum));
    let found = run(cut_off_the_leader());
    assert!(found.contains("lost"), "{found}");
}

#[test]
fn a_replica_that_is_behind_does_not_elect_a_short_log() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.world.cut("r0", "r2");
        cluster.write(0, 3).await;
        // The full disk keeps it from catching up between the leader's answer and its going away.
        cluster.node(1).disk().wipe();
        cluster.node(1).disk().set_full(true);
        cluster.start(1).await;
        sleep(ms(100)).await;
        cluster.world.isolate("r0");
        cluster.node(1).disk().mend();
        sleep(ms(500)).await;
        assert_eq!(cluster.status(1).phase, Phase::CatchingUp);
        sleep(seconds(5)).await;
        assert_eq!(cluster.status(1).phase, Phase::CatchingUp);
        assert_eq!(cluster.status(2).term, 1);
        cluster.world.heal();
        cluster.check().await;
    });
}

#[test]
fn a_leader_commits_only_what_its_own_disk_holds() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.node(0).set_disk_delay(ms(900), ms(900));
        assert!(timeout(ms(800), cluster.propose(1, b"")).await.is_err());
        assert_eq!(cluster.status(1).last_index, cluster.status(1).applied_index + 1);
        cluster.check().await;
    });
}

#[test]
fn two_empty_disks_follow_the_third_and_start_no_history_of_their_own() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.write(2, 5).await;
        cluster.record.lock().expects_loss = true;
        cluster.kill(2);
        for replica in [0, 1] {
            cluster.kill(replica);
            cluster.node(replica).disk().wipe();
        }
        cluster.start(0).await;
        cluster.start(1).await;
        sleep(seconds(20)).await;
        assert_eq!(cluster.propose(0, b"").await, Err(Unavailable));
        cluster.start(2).await;
        cluster.check().await;
    });
}

#[test]
fn an_empty_replacement_at_a_new_address_frees_a_waiting_replica() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.write(1, 5).await;
        cluster.kill(0);
        cluster.start(1).await;
        sleep(seconds(5)).await;
        assert_eq!(cluster.status(1).phase, Phase::Starting { waiting_for: vec![0] });
        assert_eq!(cluster.confirm(2).await, Err(Unavailable));
        cluster.addresses.lock()[0] = "new".into();
        cluster.start_all().await;
        cluster.check().await;
    });
}

#[test]
fn one_replica_under_two_addresses_does_not_count_twice() {
    run(async {
        let cluster = Cluster::new(1, 3, 0);
        cluster.start(1).await;
        cluster.addresses.lock()[2] = "r1".into();
        cluster.start(0).await;
        sleep(seconds(3)).await;
        assert_eq!(cluster.status(0).phase, Phase::Starting { waiting_for: vec![2] });
    });
}
