//! A leader that answers heartbeats and holds commits up.

use guildhall_testhost::run;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, ms, seconds, within};

const LARGE: [u8; 2000] = [7; 2000];

async fn assert_quick_for_good(cluster: &Cluster, replica: usize) {
    for _ in 0..100 {
        let began = Instant::now();
        cluster.propose(replica, &LARGE).await.unwrap();
        assert!(began.elapsed() < ms(50), "{:?}", began.elapsed());
        sleep(ms(600)).await;
    }
}

#[test]
fn a_leader_whose_syncs_are_slow_loses_the_lead_whoever_proposes() {
    for seed in 0..12 {
        run(async {
            let cluster = Cluster::running(seed).await;
            cluster.write(0, 3).await;
            cluster.node(0).set_disk_delay(ms(500), ms(500));
            let moves = within(seconds(2), "another leader", || cluster.status(1).term > 1);
            // The slow replica may turn its own callers away once it has handed over.
            let writes = async {
                for _ in 0..5 {
                    let proposer = seed as usize % 3;
                    assert!(cluster.propose(proposer, b"").await.is_ok() || proposer == 0);
                }
            };
            tokio::join!(moves, writes);
            assert_quick_for_good(&cluster, 1).await;
        });
    }
}

#[test]
fn a_leader_that_gets_no_large_packets_loses_the_lead_and_no_write_fails() {
    for seed in 0..12 {
        run(async {
            let (cluster, proposer) = (Cluster::running(seed).await, 1 + seed as usize % 2);
            let _load = (seed % 4 < 2).then(|| cluster.load(ms(20)));
            cluster.world.drop_large_requests("r0");
            let began = Instant::now();
            cluster.propose(proposer, &LARGE).await.unwrap();
            assert!(began.elapsed() < ms(1400), "seed {seed}: {:?}", began.elapsed());
            assert_quick_for_good(&cluster, proposer).await;
            cluster.world.heal();
            cluster.check().await;
        });
    }
}

/// K2409
#[test]
fn so_it_does_if_they_all_come_through_a_learner() {
    for seed in 0..4 {
        run(async {
            let cluster = crate::members::running(seed, 4, &[3]).await;
            cluster.world.drop_large_requests("r0");
            cluster.propose(3, &LARGE).await.unwrap();
            assert_quick_for_good(&cluster, 3).await;
        });
    }
}

#[test]
fn a_follower_that_reaches_nobody_with_large_packets_unseats_nobody() {
    run(async {
        let cluster = Cluster::running(1).await;
        ["r0", "r2"].into_iter().for_each(|it| cluster.world.drop_large_requests(it));
        assert!(cluster.propose(1, &LARGE).await.is_err());
        assert_eq!(cluster.status(1).term, 1);
    });
}
