//! Trimming, and catching up once the entries are gone.

use guildhall_log::Phase;
use guildhall_testhost::run;
use tokio::time::sleep;

use crate::cluster::{Cluster, ms, seconds, until, within};

fn holds(cluster: &Cluster, replica: usize, text: &[u8]) -> bool {
    let files = cluster.node(replica).disk().image().files;
    files.values().any(|bytes| bytes.windows(text.len()).any(|window| window == text))
}

#[test]
fn text_leaves_the_files_soon_after_a_checkpoint_whatever_a_follower_does() {
    for case in 0..8 {
        run(async {
            let cluster = Cluster::running(case).await;
            match case / 2 {
                0 => {}
                1 => cluster.kill(2),
                2 => cluster.node(2).pause(),
                _ => cluster.node(2).set_disk_delay(ms(4000), ms(4000)),
            }
            let _load = (case % 2 == 1).then(|| cluster.load(ms(1)));
            cluster.propose(1, b"a secret").await.unwrap();
            cluster.confirm(0).await.unwrap();
            assert!(holds(&cluster, 0, b"a secret") && holds(&cluster, 1, b"a secret"));
            cluster.set_checkpoint_every(1);
            let saved = |replica| cluster.process(replica).unwrap().window.lock().checkpoints > 0;
            within(ms(1100), "a checkpoint", || saved(0) && saved(1)).await;
            cluster.set_checkpoint_every(usize::MAX);
            sleep(seconds(6)).await;
            assert!(!holds(&cluster, 0, b"a secret") && !holds(&cluster, 1, b"a secret"), "{case}");
            cluster.node(2).set_disk_delay(ms(0), ms(0));
            cluster.start_all().await;
            cluster.check().await;
            assert_eq!(cluster.status(0).damage_found, None);
        });
    }
}

#[test]
fn a_restart_finishes_a_trim_that_was_cut_short() {
    for replicas in [1, 3] {
        run(async {
            let cluster = Cluster::new(1, replicas, 0);
            cluster.set_checkpoint_every(1);
            cluster.start_all().await;
            cluster.propose(cluster.leader().await, b"a secret").await.unwrap();
            until("a checkpoint", || cluster.process(0).unwrap().window.lock().checkpoints > 0)
                .await;
            // Without its peers it stays at the gate, where Raft does not run.
            cluster.replicas().for_each(|replica| cluster.kill(replica));
            assert!(holds(&cluster, 0, b"a secret"));
            cluster.start(0).await;
            sleep(seconds(6)).await;
            assert!(!holds(&cluster, 0, b"a secret"));
        });
    }
}

#[test]
fn a_follower_that_is_a_moment_behind_fetches_nothing() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.set_checkpoint_every(20);
        let _load = cluster.load(ms(5));
        for _ in 0..4 {
            cluster.node(2).pause();
            sleep(seconds(3)).await;
            cluster.node(2).resume();
            sleep(seconds(1)).await;
        }
        cluster.check().await;
        assert!(cluster.status(0).trimmed_index > 0);
        assert_eq!(cluster.process(2).unwrap().window.lock().fetches, 0);
    });
}

#[test]
fn a_slow_refill_converges_under_steady_writes_and_trimming() {
    for (fetch_seconds, fetches) in [(0, 1), (12, 1), (40, 2), (180, 2)] {
        run(async {
            let cluster = Cluster::running(1).await;
            cluster.set_checkpoint_every(20);
            let _load = cluster.load(ms(100));
            sleep(seconds(8)).await;
            cluster.node(2).disk().wipe();
            cluster.start(2).await;
            let window = cluster.process(2).unwrap().window;
            window.lock().fetch_time = seconds(fetch_seconds);
            let is_ready =
                || cluster.status(2).available && cluster.status(2).phase == Phase::Ready;
            within(seconds(2 * fetch_seconds + 5), "the refill", is_ready).await;
            sleep(ms(500)).await;
            within(seconds(fetch_seconds + 5), "the last round", is_ready).await;
            cluster.check().await;
            assert_eq!((window.lock().fetches, cluster.status(0).term), (fetches, 1));
            let trimmed = cluster.status(0).trimmed_index;
            within(seconds(7), "trimming to resume", || cluster.status(0).trimmed_index > trimmed)
                .await;
        });
    }
}

#[test]
fn a_refill_puts_off_neither_checkpoints_nor_erasure() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.set_checkpoint_every(20);
        let _load = cluster.load(ms(100));
        sleep(seconds(8)).await;
        cluster.node(2).disk().wipe();
        cluster.start(2).await;
        let [leader, refilled] = [0, 2].map(|replica| cluster.process(replica).unwrap().window);
        refilled.lock().fetch_time = seconds(100);
        // The second round is given twice the time that the first took.
        within(seconds(110), "the second round", || refilled.lock().fetches == 2).await;
        let checkpoints = leader.lock().checkpoints;
        cluster.propose(0, b"a secret").await.unwrap();
        sleep(seconds(30)).await;
        assert!(leader.lock().checkpoints > checkpoints + 10 && holds(&cluster, 0, b"a secret"));

        leader.lock().awaits_erasure = true;
        within(seconds(24), "the erasure", || !holds(&cluster, 0, b"a secret")).await;
        // A round that has little left to fetch fits, although every checkpoint erases.
        refilled.lock().fetch_time = seconds(18);
        let is_ready = || cluster.status(2).available && cluster.status(2).phase == Phase::Ready;
        within(seconds(75), "the refill", || refilled.lock().fetches == 3 && is_ready()).await;
        cluster.check().await;
        assert_eq!(refilled.lock().fetches, 3);
    });
}

#[test]
fn a_refill_survives_a_power_loss_at_any_moment() {
    for moment_ms in (0..400).step_by(5) {
        run(async {
            let cluster = Cluster::running(moment_ms).await;
            cluster.set_checkpoint_every(5);
            cluster.write(0, 2).await;
            cluster.kill(2);
            cluster.write(0, 12).await;
            sleep(seconds(7)).await;
            cluster.node(2).set_disk_delay(ms(10), ms(10));
            cluster.start(2).await;
            sleep(ms(moment_ms)).await;
            cluster.node(2).power_loss();
            cluster.start(2).await;
            cluster.check().await;
        });
    }
}

#[test]
fn a_refill_outlives_its_source() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.set_checkpoint_every(5);
        cluster.write(2, 1).await;
        cluster.kill(2);
        cluster.write(0, 12).await;
        sleep(seconds(7)).await;
        cluster.start(2).await;
        let window = cluster.process(2).unwrap().window;
        window.lock().fetch_time = seconds(100_000);
        until("a fetch", || window.lock().fetches == 1).await;
        window.lock().fetch_time = seconds(1);
        cluster.kill(0);
        // No write can commit until it has been refilled from the other.
        within(seconds(4), "another fetch", || window.lock().fetches == 2).await;
        cluster.check().await;
    });
}

#[test]
fn a_backlog_waits_for_the_checkpoints_that_the_machine_needs() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.kill(2);
        cluster.write(cluster.leader().await, 500).await;
        cluster.try_start(2).await.unwrap();
        let window = cluster.process(2).unwrap().window;
        window.lock().checkpoint_every = Some(10);
        window.lock().unsaved_max = Some(20);
        within(seconds(10), "the backlog", || cluster.lines(2).len() >= 500).await;
        assert_eq!(window.lock().most_unsaved, 20);
        cluster.check().await;
    });
}
