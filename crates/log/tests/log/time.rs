//! Agreed time.

use guildhall_testhost::{START_UNIX_SECONDS, run};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, seconds};

const HOUR: i64 = 3600;
const YEAR: i64 = 365 * 24 * HOUR;

#[test]
fn one_wrong_clock_neither_advances_nor_stops_time() {
    for (wrong, offset) in (0..3).flat_map(|r| [HOUR, -HOUR, YEAR, -YEAR].map(|offset| (r, offset)))
    {
        run(async {
            let (cluster, began) = (Cluster::new(1, 3, 0), Instant::now());
            let truth = || (START_UNIX_SECONDS + began.elapsed().as_secs()) as u32;
            cluster.node(wrong).set_clock_offset(offset);
            cluster.start_all().await;
            sleep(seconds(1)).await;
            let held = cluster.status(0).last_index;
            sleep(seconds(10)).await;
            assert_eq!(cluster.status(0).last_index, held);
            for replica in cluster.replicas() {
                assert!((truth() - 1..=truth()).contains(&cluster.log(replica).now()));
                let (_, time) = cluster.propose(replica, b"").await.unwrap();
                assert!((truth() - 1..=truth()).contains(&time));
            }
            let seen = cluster.status(0).clock_offsets_ms[wrong.max(1)].unwrap();
            assert!((seen.abs() - offset.abs() * 1000).abs() < 10);

            // With a right clock gone, time may stand still, but never runs ahead or back.
            let before = cluster.log(wrong).now();
            cluster.kill((wrong + 1) % 3);
            sleep(seconds(10)).await;
            let (_, time) = cluster.propose(wrong, b"").await.unwrap();
            assert!((before..=truth()).contains(&time));
            assert!(offset < 0 || time >= truth() - 1);
        });
    }
}

#[test]
fn time_does_not_fall_when_every_clock_does() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.set_checkpoint_every(2);
        cluster.write(0, 4).await;
        let (_, before) = cluster.propose(0, b"").await.unwrap();
        cluster.replicas().for_each(|replica| cluster.node(replica).set_clock_offset(-HOUR));
        cluster.start_all().await;
        cluster.check().await;
        assert_eq!(cluster.lines(1).last().unwrap().1, before);
    });
}
