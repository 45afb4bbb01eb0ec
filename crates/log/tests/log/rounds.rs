//! Callers who compete share rounds, and one who is alone waits for none.

use futures::future::join_all;
use guildhall_testhost::run;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, ms};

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
