//! Trouble that has passed, or that one replica has alone, leaves a log as quick and as quiet.

use guildhall_testhost::run;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, REQUESTS, ms, seconds};

async fn disturb(cluster: &Cluster, seed: u64) {
    let (replica, span) = (seed as usize / 5 % 3, ms(300 + cluster.world.random().below(8000)));
    let name = format!("r{replica}");
    match seed % 5 {
        0 => cluster.node(replica).pause(),
        1 => cluster.world.isolate(&name),
        2 => ["r0", "r1"].iter().for_each(|name| cluster.world.isolate(name)),
        3 => cluster.world.set_queue(&name, ms(700)),
        // Every timer is late, once.
        _ => tokio::time::advance(span).await,
    }
    sleep(if seed % 5 == 4 { ms(0) } else { span }).await;
    cluster.node(replica).resume();
    cluster.world.heal();
    cluster.world.set_queue(&name, ms(0));
}

#[test]
fn a_failover_soon_after_a_pause_a_partition_or_a_slow_link_is_quick() {
    for seed in 0..30 {
        run(async {
            let cluster = Cluster::running(seed).await;
            let _load = cluster.load(ms(20));
            disturb(&cluster, seed).await;
            sleep(seconds(if seed % 5 == 3 { 4 } else { 1 })).await;
            let (leader, began) = (cluster.leader().await, Instant::now());
            cluster.node(leader).pause();
            while cluster.propose((leader + 1) % 3, b"").await.is_err() {
                sleep(ms(5)).await;
            }
            assert!(began.elapsed() < ms(500), "seed {seed}: {:?}", began.elapsed());
        });
    }
}

#[test]
fn a_log_rests_again_afterwards_even_if_its_replicas_are_far_apart() {
    for seed in 0..30 {
        run(async {
            let cluster = Cluster::running(seed).await;
            let (load, far) = (cluster.load(ms(20)), ms(seed / 15 * 60));
            cluster.world.set_delay(far, far + ms(1));
            disturb(&cluster, seed).await;
            drop(load);
            sleep(seconds(30)).await;
            let before = REQUESTS.get();
            sleep(seconds(60)).await;
            assert!(REQUESTS.get() - before <= 2 * 61, "seed {seed}: {}", REQUESTS.get() - before);
        });
    }
}

#[test]
fn an_election_ends_even_if_every_round_trip_is_long() {
    for (seed, one_way) in (0..12).flat_map(|seed| [47, 60, 250, 500].map(|it| (seed, ms(it)))) {
        run(async {
            let cluster = Cluster::running(seed).await;
            let _load = cluster.load(ms(100));
            // Otherwise the followers have never made a quick call.
            sleep(seconds(seed % 2)).await;
            cluster.world.set_delay(one_way, one_way + one_way * (seed as u32 % 3) / 4);
            sleep(seconds(20)).await;
            let (leader, began) = (cluster.leader().await, Instant::now());
            cluster.kill(leader);
            while cluster.propose((leader + 1) % 3, b"").await.is_err() {
                assert!(began.elapsed() < 30 * one_way, "seed {seed}, {one_way:?}");
                sleep(ms(5)).await;
            }
        });
    }
}

#[test]
fn replicas_that_start_far_apart_serve_under_one_leader() {
    for (seed, one_way) in (0..4).flat_map(|seed| [120, 250].map(|it| (seed, ms(it)))) {
        run(async {
            let cluster = Cluster::new(seed, 3, 0);
            cluster.world.set_delay(one_way, one_way + ms(seed));
            cluster.start_all().await;
            let _load = cluster.load(ms(100));
            sleep(seconds(30)).await;
            let term = cluster.status(1).term;
            tokio::join!(cluster.write(0, 15), cluster.write(1, 15));
            assert_eq!(cluster.status(1).term, term, "seed {seed}, {one_way:?}");
        });
    }
}
