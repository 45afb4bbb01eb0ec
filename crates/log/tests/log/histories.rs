//! Logs that began apart, or parted at a restore, never meet. Copies do not pass for originals.

use std::sync::Arc;

use guildhall_log::legacy::OldLog;
use guildhall_log::{Difference, Doubt, OpenError, Phase, Unavailable};
use guildhall_testhost::{Image, run};
use tokio::time::sleep;

use crate::cluster::{Cluster, ms, seconds, until};
use crate::ledger::{self, CHECKPOINT};

/// A log with some commands, and a checkpoint if the seed is odd.
pub async fn used(seed: u64) -> Arc<Cluster> {
    let cluster = Cluster::running(seed).await;
    cluster.set_checkpoint_every([1000, 3][seed as usize % 2]);
    cluster.write(0, 5).await;
    sleep(seconds(7)).await;
    cluster
}

pub fn image(cluster: &Cluster, replica: usize) -> Image {
    cluster.node(replica).disk().image()
}

/// Stops a replica, and takes its disk.
pub fn take(cluster: &Cluster, replica: usize) -> Image {
    cluster.kill(replica);
    let image = image(cluster, replica);
    cluster.node(replica).disk().wipe();
    image
}

pub async fn start_on(cluster: &Cluster, replica: usize, image: &Image) {
    cluster.kill(replica);
    cluster.node(replica).disk().restore(image);
    cluster.start(replica).await;
}

/// Starts a replica on `disk`, and checks that it says why it serves nobody, and writes nothing.
async fn assert_kept_out(cluster: &Cluster, replica: usize, disk: &Image) {
    start_on(cluster, replica, disk).await;
    sleep(seconds(20)).await;
    assert_eq!(cluster.confirm(replica).await, Err(Unavailable));
    assert!(!cluster.status(replica).differences.is_empty());
    cluster.log(replica).shutdown().await;
    assert!(image(cluster, replica) == *disk, "its files have changed");
}

async fn pass_terms(cluster: &Cluster, count: u64) {
    for _ in 0..count {
        cluster.start_all().await;
        cluster.leader().await;
    }
}

#[test]
fn real_disks_that_return_one_by_one_after_an_empty_start_lose_nothing() {
    for seed in 0..8 {
        run(async {
            let cluster = used(seed).await;
            let disks = [0, 1, 2].map(|replica| take(&cluster, replica));
            pass_terms(&cluster, 1 + seed / 2).await;
            for (replica, disk) in disks.iter().enumerate().take(2) {
                assert_kept_out(&cluster, replica, disk).await;
                cluster.start(replica).await;
            }
            start_on(&cluster, 2, &disks[2]).await;
            cluster.check().await;
            assert!(cluster.replicas().all(|it| cluster.status(it).differences.is_empty()));
        });
    }
}

#[test]
fn empty_disks_serve_nobody_unasked_and_the_real_ones_then_lose_nothing() {
    for (seed, count) in (0..4).flat_map(|seed| [(seed, 2), (seed, 3)]) {
        run(async {
            let cluster = used(seed).await;
            *cluster.is_attended.lock() = false;
            let disks = Vec::from_iter((0..count).map(|replica| take(&cluster, replica)));
            for _ in 0..2 {
                cluster.start_all().await;
                sleep(seconds(20)).await;
                let shut = if count == 3 {
                    Phase::NotBegun
                } else {
                    Phase::Empty { replicas: vec![0, 1] }
                };
                assert!(cluster.replicas().all(|it| cluster.status(it).phase == shut));
            }
            for (replica, disk) in disks.iter().enumerate() {
                start_on(&cluster, replica, disk).await;
            }
            cluster.check().await;
        });
    }
}

#[test]
fn one_replicas_word_on_empty_disks_is_enough_and_counts_once() {
    for seed in 0..12 {
        run(async {
            let (cluster, told) = (Cluster::new(seed, 3, 0), seed as usize % 3);
            *cluster.is_attended.lock() = false;
            cluster.start_all().await;
            cluster.log(told).settle(Doubt::New);
            cluster.check().await;
            for _ in 0..2 {
                for replica in [0, 1] {
                    start_on(&cluster, replica, &Image::default()).await;
                }
                sleep(seconds(20)).await;
                assert_eq!(cluster.status(0).phase.doubt(), Some(Doubt::Loss));
                cluster.log(told % 2).settle(Doubt::Loss);
                cluster.record.lock().expects_loss = true;
                cluster.check().await;
            }
        });
    }
}

#[test]
fn a_backup_beside_two_logs_that_began_empty_is_served_only_as_a_loss() {
    for seed in 0..8 {
        run(async {
            let cluster = used(seed).await;
            pass_terms(&cluster, seed / 2).await;
            let [_, _, backup] = [0, 1, 2].map(|replica| take(&cluster, replica));
            pass_terms(&cluster, 1).await;
            assert_kept_out(&cluster, 2, &backup).await;

            // An empty replica takes neither side.
            cluster.start(2).await;
            assert_kept_out(&cluster, 0, &Image::default()).await;
            cluster.start(0).await;
            start_on(&cluster, 1, &Image::default()).await;
            cluster.record.lock().expects_loss = true;
            cluster.check().await;
        });
    }
}

#[test]
fn a_disk_from_the_other_side_of_a_restore_changes_nothing() {
    for (seed, is_trial) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        run(async {
            let cluster = used(seed).await;
            let backup = image(&cluster, 0);
            let originals = [0, 1, 2].map(|replica| take(&cluster, replica));
            // The stray disk has the later term, and the later loss if it is from a trial.
            match is_trial {
                true => cluster.node(0).disk().restore(&backup),
                false => (0..3).for_each(|it| cluster.node(it).disk().restore(&originals[it])),
            }
            pass_terms(&cluster, 6).await;
            sleep(seconds(1)).await;
            let [stray, ..] = [0, 1, 2].map(|replica| take(&cluster, replica));
            match is_trial {
                true => (0..3).for_each(|it| cluster.node(it).disk().restore(&originals[it])),
                false => cluster.node(0).disk().restore(&backup),
            }
            cluster.record.lock().expects_loss = !is_trial;
            cluster.start_all().await;
            cluster.check().await;

            assert_kept_out(&cluster, 0, &stray).await;
            cluster.write(1, 3).await;
            assert!(matches!(cluster.status(1).differences[..], [Difference::Histories(_)]));
            start_on(&cluster, 0, &Image::default()).await;
            cluster.check().await;
        });
    }
}

/// A log that has not run yet, on data with a provisional name.
fn upgraded(seed: u64) -> Arc<Cluster> {
    let cluster = Cluster::new(seed, 3, 0);
    for replica in cluster.replicas() {
        let disk = cluster.node(replica).disk().mount();
        let mark = guildhall_log::seed(&*disk, "/log".as_ref(), [0, 1, 2].into(), 500).unwrap();
        ledger::save(&*disk, &mark, &[(900, 400)]).unwrap();
    }
    cluster
}

#[test]
fn two_logs_that_go_on_from_the_same_earlier_data_never_meet() {
    for seed in 0..60 {
        run(async {
            let (cluster, trial) = (upgraded(seed), upgraded(seed + 100));
            let backup = image(&cluster, 0);
            pass_terms(&trial, 3).await;
            trial.check().await;

            let below = |bound| cluster.world.random().below(bound);
            cluster.replicas().for_each(|it| cluster.node(it).set_disk_delay(ms(0), ms(4)));
            cluster.start_all().await;
            for _ in 0..seed % 6 {
                sleep(ms(below(30))).await;
                let replica = below(3) as usize;
                cluster.node(replica).power_loss();
                if replica == 1 && below(2) == 0 {
                    cluster.node(replica).disk().wipe();
                }
                cluster.start(replica).await;
            }
            cluster.check().await;
            assert_kept_out(&cluster, 0, &take(&trial, 0)).await;
            start_on(&cluster, 0, &backup).await;
            sleep(seconds(5)).await;
            assert!(matches!(cluster.status(0).differences[..], [Difference::Histories(_)]));
            start_on(&cluster, 0, &Image::default()).await;
            cluster.check().await;
        });
    }
}

#[test]
fn a_checkpoint_that_an_earlier_release_saved_beyond_its_log_is_no_damage() {
    run(async {
        let host = Cluster::new(0, 3, 0).node(0).start(None);
        let mut mark =
            guildhall_log::seed(&*host.disk, "/log".as_ref(), [0, 1, 2].into(), 500).unwrap();
        // A mark's index is followed by 30 bytes.
        mark.last_chunk_mut::<38>().unwrap()[0] = 5;
        let config = Cluster::new(0, 3, 0).config(0);
        let log = OldLog::read(&host, &config, Some(&mark)).unwrap().unwrap();
        assert_eq!((log.checkpoint().map(|it| it.index), log.entries().count()), (Some(5), 0));
    });
}

#[test]
fn two_disks_that_return_after_a_loss_was_found_undo_it() {
    run(async {
        let cluster = used(1).await;
        let disks = [0, 1].map(|replica| take(&cluster, replica));
        pass_terms(&cluster, 1).await;
        for (replica, disk) in disks.iter().enumerate() {
            assert_kept_out(&cluster, replica, disk).await;
        }
        take(&cluster, 2);
        cluster.start_all().await;
        cluster.check().await;
    });
}

#[test]
fn a_running_replica_takes_nothing_from_a_leader_of_another_history() {
    run(async {
        let cluster = used(1).await;
        let ours = cluster.addresses.lock().clone();
        let stranger = cluster.process(2).unwrap();
        // A name comes to lead to a replica of a later log, while the old log still runs.
        *cluster.addresses.lock() = vec!["n0".into(), "n1".into(), "n2".into()];
        let old = [0, 1].map(|replica| cluster.process(replica).unwrap());
        cluster.start_all().await;
        cluster.record.lock().forget_after(0);
        cluster.check().await;
        stranger.log.shutdown().await;
        cluster.world.node(&ours[2]).serve(Arc::new(cluster.process(2).unwrap()));
        for _ in 0..20 {
            old[0].log.propose(vec![0; 8].into()).await.unwrap();
        }
        sleep(seconds(3)).await;
        cluster.check().await;
        assert!(!old[0].log.status().differences.is_empty());
    });
}

#[test]
fn a_damaged_log_is_not_given_up_on_the_word_of_another_history() {
    for (seed, ending) in (0..2).flat_map(|seed| [(seed, "wal.index"), (seed, ".wal")]) {
        run(async {
            let cluster = used(seed).await;
            let [_, _, mut only] = [0, 1, 2].map(|replica| take(&cluster, replica));
            for (path, bytes) in only.files.iter_mut().filter(|(_, bytes)| !bytes.is_empty()) {
                bytes[20] ^= u8::from(path.to_string_lossy().ends_with(ending));
            }
            pass_terms(&cluster, 1).await;
            assert_kept_out(&cluster, 2, &only).await;
        });
    }
}

#[test]
fn a_checkpoint_of_another_history_is_refused() {
    run(async {
        let (mut mixed, cluster) = (take(&*used(1).await, 0), used(3).await);
        let other = take(&cluster, 0).files.remove(std::path::Path::new(CHECKPOINT)).unwrap();
        mixed.files.insert(CHECKPOINT.into(), other);
        cluster.node(0).disk().restore(&mixed);
        assert!(matches!(cluster.try_start(0).await, Err(OpenError::Mixed { .. })));
    });
}

#[test]
fn a_replica_with_another_number_of_logs_keeps_out_and_leaves_no_trace() {
    run(async {
        let cluster = used(0).await;
        cluster.logs.lock()[0] = 4;
        assert_kept_out(&cluster, 0, &Image::default()).await;
        let difference = Difference::Logs { replica: 0, theirs: 4, ours: 3 };
        assert_eq!(cluster.status(1).differences, [difference]);
        cluster.logs.lock()[0] = 3;
        cluster.start(0).await;
        cluster.check().await;
    });
}

#[test]
fn a_letter_of_another_release_is_named_and_not_answered() {
    run(async {
        use futures::StreamExt;
        let cluster = used(0).await;
        cluster.kill(2);
        // The start rule's question from replica 2 to replica 1, as 0.3.0 asks it.
        let question = [&[3, 2, 1][..], &[0; 37]].concat();
        assert_eq!(cluster.log(1).handle(question.into()).count().await, 0);
        assert_eq!(cluster.status(1).differences, [Difference::Release { replica: 2 }]);
    });
}

#[test]
fn a_name_is_agreed_through_power_cuts_and_a_lost_disk_at_any_moment() {
    for seed in 0..200 {
        run(async {
            let cluster = Cluster::new(seed, 3, 0);
            let below = |bound| cluster.world.random().below(bound);
            cluster.world.set_delay(ms(0), ms(8));
            cluster.replicas().for_each(|it| cluster.node(it).set_disk_delay(ms(0), ms(4)));
            for is_loss in [false, true] {
                cluster.start_all().await;
                for _ in 0..6 {
                    sleep(ms(below(60))).await;
                    let replica = below(3) as usize;
                    cluster.node(replica).power_loss();
                    if replica == 1 && below(2) == 0 {
                        cluster.node(replica).disk().wipe();
                    }
                    cluster.start(replica).await;
                }
                cluster.record.lock().expects_loss = is_loss;
                cluster.check().await;
                cluster.until_all_vote().await;
                [0, 1].into_iter().for_each(|replica| drop(take(&cluster, replica)));
            }
        });
    }
}

pub async fn assert_shut_on_copies(cluster: &Cluster, replicas: &[usize]) {
    sleep(seconds(20)).await;
    for replica in cluster.replicas() {
        assert_eq!(cluster.status(replica).phase, Phase::Copies { replicas: replicas.into() });
        assert_eq!(cluster.confirm(replica).await, Err(Unavailable));
    }
}

#[test]
fn old_copies_serve_nobody_and_the_originals_then_lose_nothing() {
    for (seed, replicas) in (0..2).flat_map(|seed| [(seed, &[0, 1][..]), (seed, &[0, 1, 2])]) {
        run(async {
            let cluster = used(seed).await;
            let copies = [0, 1, 2].map(|replica| image(&cluster, replica).copied());
            cluster.kill(2);
            cluster.write(0, 3).await;
            cluster.replicas().for_each(|replica| cluster.kill(replica));
            let originals = [0, 1, 2].map(|replica| image(&cluster, replica));
            replicas.iter().for_each(|it| cluster.node(*it).disk().restore(&copies[*it]));
            // A copy that has been opened, and has had its index rewritten, is still a copy.
            for _ in 0..2 {
                cluster.start_all().await;
                assert_shut_on_copies(&cluster, replicas).await;
                for replica in cluster.replicas() {
                    cluster.log(replica).shutdown().await;
                }
            }
            for replica in replicas {
                start_on(&cluster, *replica, &originals[*replica]).await;
            }
            cluster.start(2).await;
            cluster.check().await;
        });
    }
}

#[test]
fn a_lost_disk_and_an_old_copy_together_do_not_drop_what_only_they_held() {
    run(async {
        let cluster = used(0).await;
        let copy = image(&cluster, 1).copied();
        cluster.kill(2);
        cluster.write(0, 3).await;
        let [_, original] = [0, 1].map(|replica| take(&cluster, replica));
        cluster.node(1).disk().restore(&copy);
        cluster.start_all().await;
        assert_shut_on_copies(&cluster, &[0, 1]).await;
        start_on(&cluster, 1, &original).await;
        cluster.check().await;
    });
}

#[test]
fn segments_that_are_put_back_beside_an_unchanged_index_are_copies_too() {
    run(async {
        let cluster = used(0).await;
        let copies = [0, 1, 2].map(|replica| image(&cluster, replica));
        cluster.write(0, 3).await;
        for (replica, copy) in copies.iter().enumerate() {
            cluster.kill(replica);
            let (now, disk) = (image(&cluster, replica), cluster.node(replica).disk().mount());
            for (path, bytes) in copy.contents().filter(|(path, it)| now.files[*path] != **it) {
                assert!(!path.ends_with("wal.index"));
                disk.remove(path).and_then(|()| disk.create(path)?.append(bytes)).unwrap();
            }
        }
        cluster.start_all().await;
        assert_shut_on_copies(&cluster, &[0, 1, 2]).await;
    });
}

#[test]
fn disks_that_are_copied_one_at_a_time_need_no_word_and_all_at_once_need_one() {
    for seed in 0..6 {
        run(async {
            let cluster = used(seed).await;
            for replica in cluster.replicas() {
                start_on(&cluster, replica, &take(&cluster, replica).copied()).await;
                cluster.check().await;
            }
            // A word that nobody waits for is not kept.
            let told = seed as usize % 3;
            cluster.log(told).settle(Doubt::Copies);
            let originals = [0, 1, 2].map(|replica| take(&cluster, replica));
            for (replica, original) in originals.iter().enumerate() {
                start_on(&cluster, replica, &original.clone().copied()).await;
            }
            assert_shut_on_copies(&cluster, &[0, 1, 2]).await;
            cluster.log(told).settle(Doubt::Copies);
            until("service", || cluster.replicas().all(|it| cluster.status(it).available)).await;
            cluster.replicas().for_each(|replica| cluster.node(replica).power_loss());
            cluster.start_all().await;
            cluster.check().await;
            assert_kept_out(&cluster, 0, &originals[0]).await;
        });
    }
}

#[test]
fn a_damaged_log_is_not_given_up_on_the_word_of_copies() {
    for is_mended in [true, false] {
        run(async {
            let cluster = used(0).await;
            let copies = [1, 2].map(|replica| image(&cluster, replica).copied());
            if is_mended {
                cluster.write(0, 3).await;
            }
            let [original, ..] = [0, 1, 2].map(|replica| take(&cluster, replica));
            let mut damaged = original.clone();
            damaged.files.retain(|path, _| !path.ends_with("wal.index"));
            for (replica, disk) in [&damaged, &copies[0], &copies[1]].into_iter().enumerate() {
                start_on(&cluster, replica, disk).await;
            }
            sleep(seconds(20)).await;
            assert!(image(&cluster, 0) == damaged, "its files have changed");

            start_on(&cluster, 0, &if is_mended { original } else { Image::default() }).await;
            assert_shut_on_copies(&cluster, if is_mended { &[1, 2] } else { &[0, 1, 2] }).await;
            cluster.log(1).settle(Doubt::Copies);
            cluster.check().await;
        });
    }
}
