//! Fewer than two replicas with data of their own: the machine is told before anyone is served.

use guildhall_log::planted::{self, Fault};
use guildhall_log::{Phase, Unavailable};
use guildhall_testhost::{Image, run};
use tokio::time::sleep;

use crate::cluster::{Cluster, ms, seconds, until};
use crate::ledger::LOSS;

fn losses(cluster: &Cluster, replica: usize) -> usize {
    cluster.lines(replica).iter().filter(|(id, _)| *id == LOSS).count()
}

/// Reads on every replica until each was served, and checks that none was before it knew.
async fn assert_told_first(cluster: &Cluster) {
    let read = async |replica| {
        while cluster.log(replica).confirm().await.is_err() {
            sleep(ms(1)).await;
        }
        assert!(losses(cluster, replica) > 0, "replica {replica} served a read");
    };
    tokio::join!(read(0), read(1), read(2));
}

#[test]
fn one_backup_is_a_loss_wherever_it_is_unpacked_and_through_power_cuts() {
    for (seed, places) in (0..84).zip((1..8).cycle()) {
        run(async {
            let cluster = Cluster::running(seed).await;
            cluster.set_checkpoint_every([3, 1000][seed as usize % 2]);
            cluster.write(2, 5).await;
            sleep(seconds(seed % 3 * 4)).await;
            let backup = cluster.node(2).disk().image();
            cluster.write(0, 5).await;
            for replica in cluster.replicas() {
                cluster.kill(replica);
                let is_unpacked = places >> replica & 1 == 1;
                let image = if is_unpacked { backup.clone() } else { Image::default() };
                cluster.node(replica).disk().restore(&image);
                cluster.node(replica).set_disk_delay(ms(0), ms(5));
            }
            cluster.record.lock().forget_after(5);
            cluster.record.lock().expects_loss = true;
            for _ in 0..seed % 4 {
                cluster.start_all().await;
                sleep(ms(cluster.world.random().below(400))).await;
                cluster.replicas().for_each(|replica| cluster.node(replica).power_loss());
            }
            cluster.start_all().await;
            assert_told_first(&cluster).await;
            cluster.check().await;

            // The data is their own from here on.
            until("the stamps", || cluster.replicas().all(|it| cluster.log(it).is_whole())).await;
            let before = losses(&cluster, 0);
            cluster.node(1).disk().wipe();
            cluster.start_all().await;
            cluster.check().await;
            assert_eq!(losses(&cluster, 1), before);
        });
    }
}

#[test]
fn a_survivor_that_keeps_running_shows_nothing_more_before_the_loss() {
    for seed in 0..24 {
        run(async {
            let cluster = Cluster::running(seed).await;
            let survivor = seed as usize % 3;
            let _load = cluster.load(ms(5));
            sleep(ms(300)).await;
            let others = [(survivor + 1) % 3, (survivor + 2) % 3];
            others.iter().for_each(|replica| cluster.kill(*replica));
            sleep(ms(10 + seed * 30)).await;
            let shown = cluster.lines(survivor).len();
            for replica in others {
                cluster.node(replica).disk().wipe();
                cluster.start(replica).await;
            }
            let watch = async {
                until("more lines", || cluster.lines(survivor).len() > shown).await;
                assert!(losses(&cluster, survivor) > 0);
            };
            tokio::join!(watch, assert_told_first(&cluster));
        });
    }
}

#[test]
fn one_replica_may_start_from_anothers_backup_and_is_then_its_own() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.write(2, 5).await;
        let backup = cluster.node(2).disk().image();
        for replica in cluster.replicas() {
            cluster.kill(replica);
            cluster.node(replica).disk().restore(&backup);
            cluster.start(replica).await;
            cluster.check().await;
        }
    });
}

#[test]
fn a_disk_that_is_lost_while_a_new_log_forms_is_no_loss() {
    for moment_ms in 0..120 {
        run(async {
            let cluster = Cluster::new(moment_ms, 3, 0);
            cluster.node(2).set_disk_delay(ms(20), ms(20));
            cluster.start_all().await;
            sleep(ms(moment_ms)).await;
            cluster.node(0).disk().wipe();
            cluster.start(0).await;
            cluster.start(2).await;
            cluster.check().await;
        });
    }
}

#[test]
fn a_fatal_error_of_raft_stops_the_replica_with_its_reason() {
    run(async {
        let cluster = Cluster::new(1, 1, 0);
        cluster.start(0).await;
        cluster.check().await;
        planted::set(Some(Fault::FailStorage));
        assert_eq!(cluster.propose(0, b"").await, Err(Unavailable));
        let log = cluster.log(0);
        let reason = tokio::time::timeout(seconds(1), log.failure()).await.unwrap();
        assert!(reason.contains("a planted failure"), "{reason}");
        assert_eq!(cluster.status(0).phase, Phase::Stopped);
    });
}
