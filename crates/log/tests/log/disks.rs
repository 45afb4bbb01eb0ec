//! Damaged, failing and full disks.

use std::path::{Path, PathBuf};

use guildhall_log::{OpenError, Phase, Unavailable};
use guildhall_testhost::{Image, WriteFault, run};
use tokio::time::sleep;

use crate::cluster::{Cluster, ms, seconds, until, within};
use crate::ledger::CHECKPOINT;

/// Leaves replica 0 shut down, with a checkpoint, a trim, and entries in two segments.
async fn used(replicas: usize) -> (std::sync::Arc<Cluster>, Image) {
    let cluster = Cluster::new(1, replicas, 0);
    cluster.set_checkpoint_every(3);
    cluster.start_all().await;
    cluster.write(cluster.leader().await, 4).await;
    sleep(seconds(7)).await;
    cluster.write(0, 3).await;
    cluster.log(0).shutdown().await;
    cluster.kill(0);
    let image = cluster.node(0).disk().image();
    assert_eq!(log_files(&image).len(), 3);
    (cluster, image)
}

fn log_files(image: &Image) -> Vec<PathBuf> {
    image.contents().map(|(path, _)| path.clone()).filter(|path| path.starts_with("/log")).collect()
}

/// Each way to damage `image`, at every `step`th bit.
fn damaged(image: &Image, step: usize) -> Vec<Image> {
    let mut images = Vec::new();
    let mut add = |change: &dyn Fn(&mut Image)| {
        images.push(image.clone());
        change(images.last_mut().unwrap());
    };
    for path in log_files(image) {
        add(&|image| _ = image.files.remove(&path));
        for bit in (0..image.files[&path].len() * 8).step_by(step) {
            add(&|image| image.files.get_mut(&path).unwrap()[bit / 8] ^= 1 << (bit % 8));
            add(&|image| image.files.get_mut(&path).unwrap().truncate(bit / 8));
        }
    }
    add(&|image| image.files.retain(|path, _| !path.starts_with("/log")));
    add(&|image| _ = image.files.remove(Path::new(CHECKPOINT)));
    images
}

#[test]
fn a_lone_log_refuses_any_damage_and_leaves_it_alone() {
    run(async {
        let (cluster, image) = used(1).await;
        for image in damaged(&image, 1) {
            cluster.node(0).disk().restore(&image);
            let opened = cluster.try_start(0).await;
            assert!(matches!(opened, Err(OpenError::Damaged { .. })), "{opened:?}");
            assert!(cluster.node(0).disk().image() == image);
        }
    });
}

#[test]
fn a_replica_refills_after_any_damage() {
    run(async {
        let (cluster, image) = used(3).await;
        for image in damaged(&image, 61) {
            cluster.kill(0);
            cluster.node(0).disk().restore(&image);
            cluster.start(0).await;
            assert!(cluster.status(0).damage_found.is_some());
            cluster.check().await;
            cluster.start(0).await;
            assert_eq!(cluster.status(0).damage_found, None);
            cluster.check().await;
        }
    });
}

#[test]
fn a_torn_tail_is_cut_and_written_over() {
    run(async {
        let (cluster, image) = used(1).await;
        cluster.set_checkpoint_every(usize::MAX);
        let last =
            log_files(&image).into_iter().rfind(|path| !path.ends_with("wal.index")).unwrap();
        let frame = image.files[&last][16..].to_vec();
        for (length, zeros) in (0..40).flat_map(|length| [(length, 0), (length, 4096)]) {
            let mut torn = image.clone();
            torn.files.get_mut(&last).unwrap().extend([&frame[..length], &vec![0; zeros]].concat());
            cluster.node(0).disk().restore(&torn);
            cluster.record.lock().forget_after(7);
            for _ in 0..2 {
                cluster.start(0).await;
                cluster.check().await;
            }
        }
    });
}

#[test]
fn files_of_a_newer_release_or_another_log_are_refused_and_left_alone() {
    run(async {
        let (cluster, image) = used(3).await;
        for path in log_files(&image) {
            let mut newer = image.clone();
            let bytes = newer.files.get_mut(&path).unwrap();
            bytes[8] = 5;
            let checksum = crc32fast::hash(&bytes[..12]).to_le_bytes();
            bytes[12..16].copy_from_slice(&checksum);
            cluster.node(0).disk().restore(&newer);
            let opened = cluster.try_start(0).await;
            assert!(matches!(opened, Err(OpenError::NewerFormat { version: 5, .. })), "{opened:?}");
            assert!(cluster.node(0).disk().image() == newer);
        }
        let open_as = async |replicas, number| {
            let other = Cluster::new(1, replicas, number);
            other.node(0).disk().restore(&image);
            other.try_start(0).await
        };
        assert!(matches!(open_as(3, 1).await, Err(OpenError::Foreign { .. })));
        // A config that lists it alone does not make it so.
        let alone = Cluster::new(1, 1, 0);
        alone.node(0).disk().restore(&image);
        alone.start(0).await;
        assert!(alone.propose(0, b"").await.is_err());
        assert_eq!(
            alone.status(0).phase,
            guildhall_log::Phase::Starting { waiting_for: vec![1, 2] }
        );
    });
}

#[test]
fn commands_of_a_newer_release_are_refused_by_name_before_any_is_applied() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.propose(0, b"of format 9").await.unwrap();
        cluster.kill(0);
        let image = cluster.node(0).disk().image();
        let opened = cluster.try_start(0).await;
        assert!(matches!(opened, Err(OpenError::NewerFormat { version: 9, .. })), "{opened:?}");
        assert!(cluster.node(0).disk().image() == image);
    });
}

#[test]
fn a_leader_that_cannot_read_an_entry_back_refills_while_running() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.world.isolate("r2");
        // More than the cache holds.
        for _ in 0..36 {
            cluster.propose(0, &[1; 1 << 20]).await.unwrap();
        }
        let first = log_files(&cluster.node(0).disk().image()).remove(0);
        cluster.node(0).disk().flip_bit(&first, 8 * 3_500_000);
        cluster.world.heal();
        until("the damage to show", || cluster.status(0).damage_found.is_some()).await;
        cluster.check().await;
    });
}

#[test]
fn each_write_may_fail_either_way_with_or_without_a_power_loss() {
    let faults = [WriteFault::Lost, WriteFault::Kept];
    for (fault, count) in faults.into_iter().flat_map(|fault| [(fault, 1), (fault, u64::MAX)]) {
        for after in 0..110 {
            run(async {
                let cluster = Cluster::new(after, 1, 0);
                cluster.node(0).disk().fail_writes(fault, after, count);
                cluster.set_checkpoint_every(3);
                cluster.start(0).await;
                for _ in 0..12 {
                    assert!(cluster.propose(0, b"").await.is_ok() || count > 1);
                    sleep(ms(100)).await;
                }
                assert!(cluster.node(0).disk().changes() > after);
                cluster.node(0).power_loss();
                cluster.node(0).disk().mend();
                cluster.start(0).await;
                cluster.check().await;
            });
        }
    }
}

#[test]
fn full_disks_acknowledge_nothing_and_recover_by_themselves() {
    for (replicas, full) in [(3, 0..1), (3, 2..3), (3, 1..3), (3, 0..3), (1, 0..1)] {
        run(async {
            let cluster = Cluster::new(1, replicas, 0);
            cluster.set_checkpoint_every(10);
            cluster.start_all().await;
            cluster.leader().await;
            full.clone().for_each(|replica| cluster.node(replica).disk().set_full(true));
            let _load = cluster.load(ms(10));
            let in_trouble = |r| matches!(cluster.status(r).phase, Phase::DiskTrouble { .. });
            within(ms(20), "the status", || in_trouble(full.start)).await;
            sleep(seconds(20)).await;
            assert_eq!(cluster.propose(full.start, b"").await, Err(Unavailable));
            let has_quorum = replicas - full.len() == 2;
            assert_eq!(!cluster.record.lock().acknowledged.is_empty(), has_quorum);
            full.clone().for_each(|replica| cluster.node(replica).disk().mend());
            let is_served = || cluster.replicas().all(|replica| cluster.status(replica).available);
            within(seconds(2), "service", is_served).await;
            cluster.check().await;
        });
    }
}

#[test]
fn renewing_the_files_of_a_log_with_no_entries_mends_any_damage() {
    run(async {
        let cluster = Cluster::running(1).await;
        cluster.set_checkpoint_every(1);
        cluster.write(0, 1).await;
        sleep(seconds(10)).await;
        let (node, status) = (cluster.node(0), cluster.status(0));
        assert_eq!(status.trimmed_index, status.last_index);
        for path in log_files(&node.disk().image()) {
            node.disk().flip_bit(&path, 8);
        }
        cluster.log(0).renew_files();
        sleep(seconds(1)).await;
        cluster.start(0).await;
        assert_eq!(cluster.status(0).damage_found, None);
        cluster.check().await;
    });
}

/// K2415
#[test]
fn a_lone_log_that_is_salvaged_records_a_loss_under_a_new_name() {
    run(async {
        let (cluster, image) = used(1).await;
        cluster.start(0).await;
        let history = cluster.log(0).history();
        cluster.kill(0);
        cluster.node(0).disk().restore(&image);
        cluster.node(0).disk().flip_bit(Path::new("/log/wal.index"), 200);
        let host = cluster.node(0).start(None);
        let mark = guildhall_log::Machine::opened_mark(&crate::ledger::Ledger::open(&host));
        assert!(guildhall_log::salvage(&host, &cluster.config(0), mark, false).unwrap().is_some());
        cluster.record.lock().expects_loss = true;
        cluster.start(0).await;
        cluster.check().await;
        assert_ne!(cluster.log(0).history(), history);
    });
}
