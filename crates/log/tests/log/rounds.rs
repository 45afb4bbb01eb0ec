//! Callers who compete share rounds, and one who is alone waits for none.

use std::sync::Arc;

use futures::future::join_all;
use guildhall_host::Task;
use guildhall_testhost::run;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, PATIENT, PRESSING, REQUESTS, ms};

#[test]
fn a_lone_write_takes_one_round_trip() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.world.set_delay(ms(1), ms(1));
        sleep(ms(100)).await;
        for replica in cluster.replicas() {
            let began = Instant::now();
            for _ in 0..100 {
                cluster.propose(replica, b"alone").await.unwrap();
            }
            assert_eq!(began.elapsed(), ms(200), "replica {replica}");
        }
    });
}

#[test]
fn a_crowd_of_writers_waits_only_for_the_batch_under_way_and_shares_the_next() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.world.set_delay(ms(1), ms(1));
        sleep(ms(100)).await;
        let leader = cluster.node(cluster.leader().await);
        let changes = async |count: u64, span_ms: u64| {
            let (before, cluster) = (leader.disk().changes(), &cluster);
            let write = |number: u64| async move {
                sleep(ms(number * span_ms / count)).await;
                let began = Instant::now();
                cluster.propose(number as usize % 3, b"shared").await.unwrap();
                assert!(began.elapsed() <= ms(4), "{:?}", began.elapsed());
            };
            join_all((0..count).map(write)).await;
            leader.disk().changes() - before
        };
        let (apart, together) = (changes(600, 6000).await, changes(600, 100).await);
        assert!(5 * together < 2 * apart, "{together} of {apart}");
    });
}

#[test]
fn a_crowd_of_readers_waits_only_for_the_round_under_way() {
    run(async {
        let cluster = &Cluster::running(1).await;
        cluster.world.set_delay(ms(1), ms(1));
        for replica in cluster.replicas() {
            sleep(ms(100)).await;
            let began = Instant::now();
            for _ in 0..100 {
                cluster.log(replica).confirm().await.unwrap();
            }
            // A leader's read waits for a heartbeat that is under way.
            assert!(began.elapsed() <= ms(206), "replica {replica}");
            let read = |number: u64| async move {
                sleep(ms(number / 2)).await;
                let began = Instant::now();
                cluster.log(replica).confirm().await.unwrap();
                assert!(began.elapsed() <= ms(6));
                Instant::now()
            };
            let rounds = std::collections::BTreeSet::from_iter(join_all((0..1200).map(read)).await);
            assert!(rounds.len() <= 301, "{} rounds in 600 ms", rounds.len());
        }
    });
}

/// Each replica gets a write every millisecond, and a read too if `reads`, however slow the answers are.
fn rush(cluster: &Arc<Cluster>, reads: bool) -> Task {
    rush_of(cluster, PATIENT, reads)
}

fn rush_of(cluster: &Arc<Cluster>, text: &'static [u8], reads: bool) -> Task {
    let cluster = cluster.clone();
    Task::spawn(async move {
        loop {
            for replica in cluster.replicas() {
                let (writer, reader) = (cluster.clone(), cluster.clone());
                tokio::spawn(async move { writer.propose(replica, text).await });
                if reads {
                    tokio::spawn(async move { reader.confirm(replica).await });
                }
            }
            sleep(ms(1)).await;
        }
    })
}

async fn near_cluster(seed: u64) -> Arc<Cluster> {
    let cluster = Cluster::running(seed).await;
    cluster.world.set_delay(ms(0), ms(0));
    cluster.replicas().for_each(|it| cluster.node(it).set_disk_delay(ms(1), ms(1)));
    sleep(ms(100)).await;
    cluster
}

#[test]
fn in_a_rush_all_replicas_share_one_round_on_each_beat() {
    run(async {
        let cluster = near_cluster(1).await;
        let rush = rush(&cluster, false);
        sleep(ms(300)).await;
        let before = REQUESTS.get();
        sleep(ms(400)).await;
        // On each of a hundred beats, two proposals and two appends. The rest are heartbeats.
        let requests = REQUESTS.get() - before;
        assert!((300..=430).contains(&requests), "{requests} requests");
        for replica in cluster.replicas().cycle().take(30) {
            let began = Instant::now();
            cluster.propose(replica, PATIENT).await.unwrap();
            assert!(began.elapsed() <= ms(7), "{:?}", began.elapsed());
            sleep(ms(1)).await;
        }
        // It waits only for the batch under way.
        for (replica, pause) in cluster.replicas().cycle().zip(0..12) {
            sleep(ms(pause)).await;
            let began = Instant::now();
            cluster.propose(replica, b"urgent").await.unwrap();
            assert!(began.elapsed() <= ms(3), "{:?}", began.elapsed());
        }
        drop(rush);
        cluster.check().await;
    });
}

/// K2187.
#[test]
fn pressing_writes_wait_for_no_beat_unless_they_are_the_rush() {
    run(async {
        let cluster = near_cluster(1).await;
        let others = rush(&cluster, false);
        sleep(ms(300)).await;
        for (replica, pause) in cluster.replicas().cycle().zip(0..12) {
            sleep(ms(pause)).await;
            let began = Instant::now();
            cluster.propose(replica, PRESSING).await.unwrap();
            assert!(began.elapsed() <= ms(3), "{:?}", began.elapsed());
        }
        drop(others);
        let rush = rush_of(&cluster, PRESSING, false);
        sleep(ms(300)).await;
        let before = REQUESTS.get();
        sleep(ms(400)).await;
        let requests = REQUESTS.get() - before;
        assert!((300..=430).contains(&requests), "{requests} requests");
        drop(rush);
        cluster.check().await;
    });
}

#[test]
fn a_lone_writer_never_waits_for_a_beat_however_quick_it_is() {
    run(async {
        let cluster = near_cluster(1).await;
        let began = Instant::now();
        for _ in 0..400 {
            cluster.propose(1, PATIENT).await.unwrap();
        }
        assert_eq!(began.elapsed(), ms(400));
    });
}

#[test]
fn a_rush_on_the_beat_loses_nothing_to_a_power_cut_and_no_read_is_stale() {
    for victim in 0..2 {
        run(async {
            let cluster = near_cluster(victim as u64).await;
            let rush = rush(&cluster, true);
            sleep(ms(250 + cluster.world.random().below(8))).await;
            cluster.node(victim).power_loss();
            cluster.start(victim).await;
            sleep(ms(700)).await;
            drop(rush);
            cluster.check().await;
        });
    }
}
