//! What callers get from a healthy log.

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use guildhall_log::{COMMAND_BYTES_MAX, Phase, Unavailable};
use guildhall_testhost::run;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, ms, seconds};
use crate::ledger;

#[test]
fn a_new_cluster_forms_under_the_preferred_leader() {
    for (seed, number) in (0..12).zip((0..4).cycle()) {
        run(async {
            let cluster = Cluster::new(seed, 3, number);
            cluster.start(0).await;
            cluster.start(1).await;
            sleep(ms(700 * seed)).await;
            assert_eq!(cluster.propose(0, b"").await, Err(Unavailable));
            assert_eq!(cluster.status(0).phase, Phase::Starting { waiting_for: vec![2] });
            cluster.start(2).await;
            assert_eq!(cluster.leader().await, usize::from(number) % 3);
            cluster.check().await;
            assert_eq!(cluster.status(0).elections, 1);
        });
    }
}

#[test]
fn one_process_serves_at_once_and_replays_after_power_loss() {
    run(async {
        let cluster = Cluster::new(1, 1, 2);
        cluster.set_checkpoint_every(7);
        for _ in 0..5 {
            cluster.start(0).await;
            cluster.confirm(0).await.unwrap();
            assert!(*cluster.log(0).leads().borrow());
            cluster.write(0, 10).await;
            cluster.node(0).power_loss();
        }
        cluster.start(0).await;
        cluster.check().await;
        assert_eq!(cluster.lines(0).len(), 51);
    });
}

#[test]
fn a_follower_hears_of_its_commit_without_waiting_for_a_heartbeat() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.world.set_delay(ms(1), ms(1));
        for _ in 0..20 {
            let began = Instant::now();
            cluster.write(1, 1).await;
            cluster.confirm(2).await.unwrap();
            assert!(began.elapsed() <= ms(10), "{:?}", began.elapsed());
            sleep(ms(13)).await;
        }
    });
}

#[test]
fn concurrent_proposals_share_entries() {
    run(async {
        let cluster = Cluster::running(1).await;
        let results = join_all((0..9000).map(|count| cluster.propose(count % 3, b""))).await;
        assert!(results.iter().all(Result::is_ok));
        assert!(cluster.status(0).last_index < 100, "{:?}", cluster.status(0));
        cluster.check().await;
        assert_eq!(cluster.lines(2).len(), 9003);
    });
}

#[test]
fn limits_are_refused_at_once() {
    run(async {
        let cluster = Cluster::running(1).await;
        let (log, largest) = (cluster.log(1), Bytes::from(vec![1; COMMAND_BYTES_MAX]));
        assert_eq!(log.propose(vec![1; COMMAND_BYTES_MAX + 1].into()).await, Err(Unavailable));
        let results = join_all((0..25).map(|_| log.propose(largest.clone()))).await;
        assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 15);
        cluster.check().await;
    });
}

#[test]
fn requests_that_make_no_sense_change_nothing() {
    run(async {
        let cluster = Cluster::running(1).await;
        let (random, _load) = (cluster.world.random(), cluster.load(ms(50)));
        for _ in 0..20_000 {
            // A valid start, so that the bytes reach the decoder of each kind of request.
            let mut message = [&[3, random.below(4) as u8, 3, 1, 3, 0][..], &[0; 36]].concat();
            message.push(random.below(9) as u8);
            let byte = || [0, 0, 0, 1, 255][random.below(5) as usize];
            message.extend((0..random.below(40)).map(|_| byte()));
            cluster.log(1).handle(message.into()).count().await;
        }
        cluster.check().await;
    });
}

#[test]
fn a_seeded_state_reaches_a_replica_with_an_empty_disk() {
    run(async {
        let cluster = Cluster::new(1, 3, 1);
        for replica in [0, 2] {
            let disk = cluster.node(replica).disk().mount();
            let mark = guildhall_log::seed(&*disk, "/log".as_ref(), [0, 1, 2].into(), 500).unwrap();
            ledger::save(&*disk, &mark, &[(900, 400)]).unwrap();
        }
        cluster.start_all().await;
        cluster.check().await;
        cluster.start_all().await;
        cluster.check().await;
        assert_eq!(cluster.lines(1)[0], (900, 400));
        assert_eq!(cluster.status(0).damage_found, None);
    });
}

#[test]
fn a_shutdown_fails_calls_and_drops_the_machine() {
    run(async {
        let cluster = Cluster::running(1).await;
        let process = cluster.process(0).unwrap();
        let holders = std::sync::Arc::strong_count(&process.window);
        process.log.shutdown().await;
        assert_eq!(std::sync::Arc::strong_count(&process.window), holders - 1);
        assert_eq!(cluster.propose(0, b"").await, Err(Unavailable));
        assert_eq!(cluster.confirm(0).await, Err(Unavailable));
        assert_eq!(cluster.status(0).phase, Phase::Stopped);
        sleep(seconds(1)).await;
        cluster.write(1, 1).await;
    });
}
