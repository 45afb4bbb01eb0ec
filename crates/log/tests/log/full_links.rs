//! Replicas whose messages wait in long queues.

use std::time::Duration;

use guildhall_testhost::{Uplink, run};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, ms, seconds, within};

fn set_queue(cluster: &Cluster, replica: usize, wait: Duration) {
    cluster.world.set_queue(cluster.node(replica).address(), wait);
}

#[test]
fn replicas_a_second_apart_go_on_serving_and_afterwards_replace_a_leader_as_quickly() {
    for seed in 0..20 {
        run(async {
            let cluster = Cluster::running(seed).await;
            let _load = cluster.load(ms(50));
            sleep(seconds(1)).await;
            if seed % 2 == 0 {
                cluster.kill(2);
            }
            cluster.replicas().for_each(|replica| set_queue(&cluster, replica, ms(250)));
            sleep(seconds(15)).await;
            let term = cluster.status(1).term;
            tokio::join!(cluster.write(0, 15), cluster.write(1, 15));
            assert_eq!(cluster.status(1).term, term, "seed {seed}");
            assert!(cluster.log(1).queueing().borrow().now > ms(900), "seed {seed}");

            cluster.replicas().for_each(|replica| set_queue(&cluster, replica, ms(0)));
            if seed % 2 == 0 {
                cluster.start(2).await;
            }
            sleep(seconds(10)).await;
            assert!(cluster.log(1).queueing().borrow().lately < ms(5), "seed {seed}");
            let took = cluster.time_failover().await;
            assert!(took < ms(500), "seed {seed}: {took:?}");
        });
    }
}

#[test]
fn a_leader_whose_link_alone_is_full_does_not_keep_the_others_slow() {
    for seed in 0..20 {
        run(async {
            let cluster = Cluster::running(seed).await;
            let _load = cluster.load(ms(50));
            sleep(seconds(1)).await;
            let slow = cluster.leader().await;
            set_queue(&cluster, slow, ms(400));
            sleep(seconds(2)).await;
            for _ in 0..200 {
                let began = Instant::now();
                cluster.write((slow + 1) % 3, 1).await;
                assert!(began.elapsed() < ms(100), "seed {seed}: {:?}", began.elapsed());
                sleep(ms(100)).await;
            }
        });
    }
}

#[test]
fn a_replica_catches_up_on_a_link_that_takes_long_over_each_request() {
    for bits_per_s in [1_000_000, 8_000_000] {
        run(async {
            let cluster = Cluster::running(1).await;
            cluster.kill(2);
            for _ in 0..200 {
                cluster.propose(0, &[7; 60_000]).await.unwrap();
            }
            let uplink = Uplink { bits_per_s: Some(bits_per_s), ..Uplink::default() };
            cluster.world.set_uplink(&["r2"], uplink);
            cluster.start(2).await;
            let once = seconds(200 * 60_000 * 8 / bits_per_s);
            within(2 * once, "the entries", || cluster.lines(2).len() == 200).await;
        });
    }
}
