//! What a power cut leaves past the synced end is cut off. Damage before it is found, and set aside.

use std::path::PathBuf;
use std::sync::Arc;

use guildhall_host::Random;
use guildhall_log::planted::{self, Fault};
use guildhall_log::{OpenError, Phase, Unavailable};
use guildhall_testhost::{Image, SeededRandom, WriteFault, run};
use tokio::time::sleep;

use crate::cluster::{Cluster, ms, seconds, until};

type Edit = Box<dyn Fn(&mut Vec<u8>)>;

/// Killed after 20 commands, with no checkpoint and no chance to note how long the log is.
async fn killed(replicas: usize) -> Arc<Cluster> {
    let cluster = Cluster::new(1, replicas, 0);
    cluster.start_all().await;
    cluster.leader().await;
    for number in 0..20 {
        cluster.propose(0, format!("text {number:02}").as_bytes()).await.unwrap();
    }
    sleep(ms(50)).await;
    cluster.replicas().for_each(|replica| cluster.kill(replica));
    cluster
}

fn edit_last_segment(cluster: &Cluster, replica: usize, edit: impl FnOnce(&mut Vec<u8>)) -> Image {
    let mut image = cluster.node(replica).disk().image();
    let is_segment = |path: &PathBuf| path.extension().is_some_and(|ending| ending == "wal");
    edit(image.files.iter_mut().rfind(|(path, _)| is_segment(path)).unwrap().1);
    cluster.node(replica).disk().restore(&image);
    image
}

fn find(bytes: &[u8], text: &str) -> Option<usize> {
    bytes.windows(text.len()).position(|window| window == text.as_bytes())
}

fn spoil(text: &str) -> impl FnOnce(&mut Vec<u8>) {
    move |bytes| {
        let at = find(bytes, text).unwrap();
        bytes[at] ^= 1;
    }
}

fn zeros_then_garbage(bytes: &mut Vec<u8>) {
    bytes.resize(bytes.len().next_multiple_of(4096), 0);
    bytes.extend([0x5A; 1000]);
}

fn set_aside(cluster: &Cluster, replica: usize) -> Vec<Vec<u8>> {
    let files = cluster.node(replica).disk().image().files.into_iter();
    files.filter(|(path, _)| path.to_string_lossy().contains("damaged")).map(|it| it.1).collect()
}

#[test]
fn the_valid_prefix_is_kept_whatever_lies_past_the_synced_end() {
    let mut tails: Vec<Edit> = vec![
        Box::new(zeros_then_garbage),
        Box::new(|bytes| {
            let mut garbage = [0; 5000];
            SeededRandom::new(1).fill(&mut garbage);
            bytes.extend(garbage);
        }),
    ];
    // Stale pages, which may begin with whole records.
    for from in 0..200 {
        tails.push(Box::new(move |bytes| bytes.extend_from_within(from..from + 300)));
    }
    for (replicas, tail) in tails.iter().flat_map(|tail| [(1, tail), (3, tail)]) {
        run(async {
            let cluster = killed(replicas).await;
            cluster.replicas().for_each(|replica| _ = edit_last_segment(&cluster, replica, tail));
            for _ in 0..2 {
                cluster.start_all().await;
                cluster.check().await;
                assert!(cluster.replicas().all(|it| cluster.status(it).damage_found.is_none()));
            }
        });
    }
}

#[test]
fn a_log_that_is_dropped_at_a_hole_is_found_as_a_loss() {
    planted::set(Some(Fault::DropLogAtHole));
    run(async {
        let cluster = killed(3).await;
        cluster.replicas().for_each(|it| _ = edit_last_segment(&cluster, it, zeros_then_garbage));
        cluster.start_all().await;
        assert!(cluster.violations().await.join("\n").contains("lost"));
    });
}

#[test]
fn damage_to_any_synced_record_is_found_also_to_the_last() {
    for number in 0..20 {
        run(async {
            let cluster = killed(1).await;
            edit_last_segment(&cluster, 0, spoil(&format!("text {number:02}")));
            let image = edit_last_segment(&cluster, 0, zeros_then_garbage);
            assert!(matches!(cluster.try_start(0).await, Err(OpenError::Damaged { .. })));
            assert!(cluster.node(0).disk().image() == image);
        });
    }
}

#[test]
fn damaged_files_are_kept_until_the_replica_is_whole_and_then_erased() {
    run(async {
        let cluster = killed(3).await;
        cluster.set_checkpoint_every(1);
        let damaged = edit_last_segment(&cluster, 2, spoil("text 07"));
        cluster.start_all().await;
        cluster.node(2).set_disk_delay(ms(50), ms(50));
        until("files to be set aside", || !set_aside(&cluster, 2).is_empty()).await;
        cluster.kill(2);
        assert!(set_aside(&cluster, 2).iter().eq(damaged.files.values()));

        cluster.start(2).await;
        cluster.check().await;
        assert_eq!(set_aside(&cluster, 2).len(), 0);
        sleep(seconds(8)).await;
        let files = cluster.node(2).disk().image().files;
        assert!(files.values().all(|bytes| find(bytes, "text").is_none()));
    });
}

#[test]
fn two_damaged_replicas_keep_the_log_shut_and_their_files_as_they_are() {
    for damaged in [0..2, 1..3, 0..3] {
        run(async {
            let cluster = killed(3).await;
            let whole = cluster.node(1).disk().image();
            let spoiled = |replica| edit_last_segment(&cluster, replica, spoil("text 07"));
            let images: Vec<_> = damaged.clone().map(spoiled).collect();
            cluster.start_all().await;
            sleep(seconds(60)).await;
            for (replica, image) in damaged.clone().zip(&images) {
                assert_eq!(cluster.confirm(replica).await, Err(Unavailable));
                let Phase::Damaged { waiting_for, .. } = cluster.status(replica).phase else {
                    panic!("{:?}", cluster.status(replica))
                };
                assert!(waiting_for.into_iter().eq(damaged.clone().filter(|it| *it != replica)));
                cluster.log(replica).shutdown().await;
                assert!(cluster.node(replica).disk().image() == *image);
            }
            if damaged.len() == 2 {
                cluster.node(1).disk().restore(&whole);
                cluster.start_all().await;
                cluster.check().await;
            }
        });
    }
}

/// The kernel may have dropped those bytes, yet would show them to the next process as if saved.
#[test]
fn bytes_whose_sync_failed_leave_the_file_at_once() {
    run(async {
        let cluster = killed(1).await;
        cluster.start(0).await;
        cluster.check().await;
        sleep(seconds(3)).await;
        cluster.node(0).disk().fail_writes(WriteFault::Lost, 1, 1);
        let _ = tokio::time::timeout(ms(5), cluster.propose(0, b"unsynced")).await;
        assert!(matches!(cluster.status(0).phase, Phase::DiskTrouble { .. }));
        let files = cluster.node(0).disk().image().files;
        assert!(files.values().all(|bytes| find(bytes, "unsynced").is_none()));
    });
}

#[test]
fn a_damaged_log_is_not_given_up_on_an_answer_that_no_longer_holds() {
    run(async {
        let cluster = killed(3).await;
        let volume = cluster.node(0).disk().image();
        let damaged = edit_last_segment(&cluster, 2, spoil("text 07"));
        cluster.start(0).await;
        cluster.start(2).await;
        sleep(seconds(4)).await;
        cluster.kill(0);
        cluster.node(0).disk().wipe();
        cluster.start(0).await;
        cluster.start(1).await;
        sleep(seconds(20)).await;
        assert!(cluster.node(2).disk().image() == damaged, "its files have changed");
        cluster.kill(0);
        cluster.node(0).disk().restore(&volume);
        cluster.start(0).await;
        cluster.check().await;
    });
}
