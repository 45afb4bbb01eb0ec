//! Disks that come back old, empty, damaged or full, and replicas that do not come back at all.

use futures::future::join_all;
use guildhall_client::Error;
use guildhall_log::Phase;
use guildhall_protocol::{CommitId, Policy};
use guildhall_server::OpenError;
use guildhall_testhost::Image;

use crate::harness::*;

/// A group with every kind of file on its disks: sealed blocks, a checkpoint and later entries.
async fn with_files() -> Scene {
    let scene = Scene::new(Policy::Full).await;
    let last = scene.chatter(300).await;
    scene.owner.retract(scene.stream, last).await.unwrap();
    // Past the deadlines too, so that a start has no need to read the old blocks.
    sleep(seconds(130)).await;
    scene.owner.retract(scene.stream, last - 1).await.unwrap();
    sleep(seconds(30)).await;
    scene.chatter(10).await;
    scene.first.settle().await;
    scene
}

async fn all_ids(scene: &Scene) -> Vec<CommitId> {
    ids(&history(&scene.owner, scene.stream).await)
}

/// Checks that `replica` by itself serves exactly what the others do.
async fn assert_whole(scene: &Scene, replica: usize) {
    let alone = scene.through(&scene.first, replica);
    assert_eq!(ids(&history(&alone, scene.stream).await), all_ids(scene).await);
}

#[test]
fn a_replica_with_an_old_or_empty_disk_catches_up_and_loses_no_commit() {
    for (replica, is_empty) in (0..3).flat_map(|replica| [(replica, false), (replica, true)]) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let site = &scene.first;
            let old = if is_empty { Image::default() } else { site.back_up().remove(replica) };
            let last = scene.chatter(200).await;
            scene.owner.retract(scene.stream, last).await.unwrap();
            sleep(seconds(20)).await;

            // The last commit is on this replica and one other. Then that other falls silent.
            let (witness, absent) = ((replica + 1) % 3, (replica + 2) % 3);
            site.node(absent).pause();
            let saved = scene.owner.send_text(scene.stream, "saved").await.unwrap();
            site.crash(replica);
            site.node(replica).disk().restore(&old);
            site.node(witness).pause();
            site.node(absent).resume();
            site.start(replica).await;
            sleep(seconds(5)).await;
            assert!(!site.status(replica).serving && !site.status(absent).serving);

            site.node(witness).resume();
            site.settle().await;
            site.crash(witness);
            assert_eq!(all_ids(&scene).await.last(), Some(&saved.id()));
            assert_whole(&scene, replica).await;
        });
    }
}

#[test]
fn any_file_with_a_flipped_bit_or_a_lost_end_is_repaired_from_a_peer() {
    run(async {
        let scene = with_files().await;
        let (site, expected) = (&scene.first, all_ids(&scene).await);
        let whole = site.back_up();
        let paths: Vec<_> = whole[0].contents().map(|(path, _)| path.clone()).collect();
        assert!(paths.len() >= 5, "{paths:?}");
        let damages: [fn(&mut Vec<u8>); 5] = [
            |bytes| bytes[0] ^= 1,
            |bytes| *bytes.last_mut().unwrap() ^= 128,
            |bytes| {
                let middle = bytes.len() / 2;
                bytes[middle] ^= 4;
            },
            |bytes| bytes.truncate(bytes.len() / 2),
            Vec::clear,
        ];
        for (path, damage) in paths.iter().flat_map(|path| damages.map(|damage| (path, damage))) {
            let mut images = whole.clone();
            damage(images[0].files.get_mut(path).unwrap());
            site.restore(&images).await;
            within(seconds(30), "it leads again", || site.status(0).logs[0].leader == Some(0))
                .await;
            let alone = scene.through(site, 0);
            assert_eq!(ids(&history(&alone, scene.stream).await), expected, "{path:?}");
            assert_eq!(site.status(0).damaged_values, 0);
            let sealed = |image: &Image| {
                let files = image.files.iter().filter(|(path, _)| path.starts_with("/sealed"));
                files.map(|(_, bytes)| bytes.clone()).collect::<Vec<_>>()
            };
            assert!(sealed(&site.back_up()[1]) == sealed(&whole[1]), "a healthy copy changed");
        }
    });
}

#[test]
fn damage_that_nobody_reads_is_found_and_repaired_within_eleven_minutes() {
    run(async {
        let scene = with_files().await;
        let (site, whole, expected) = (&scene.first, scene.first.back_up(), all_ids(&scene).await);
        for (path, bytes) in whole[2].files.iter().filter(|(path, _)| is_pack(path)) {
            site.node(2).disk().flip_bit(path, bytes.len() as u64 * 4);
        }
        sleep(seconds(500)).await;
        assert_eq!(site.status(2).damaged_values, 0);

        // With the others' history gone, it has nowhere to repair from any more.
        site.crash(2);
        for (replica, image) in site.back_up().iter().enumerate().take(2) {
            for (path, bytes) in image.files.iter().filter(|(path, _)| path.starts_with("/sealed"))
            {
                let bits = (0..bytes.len() as u64 * 8).step_by(4001);
                bits.for_each(|bit| site.node(replica).disk().flip_bit(path, bit));
            }
        }
        site.start_all().await;
        assert_eq!(ids(&history(&scene.through(site, 2), scene.stream).await), expected);
    });
}

fn is_pack(path: &std::path::Path) -> bool {
    path.extension().is_some_and(|extension| extension == "pack")
}

#[test]
fn full_disks_are_reported_acknowledge_nothing_unsaved_and_need_only_room() {
    run(async {
        let scene = with_files().await;
        let (site, stream) = (&scene.first, scene.stream);
        let in_trouble =
            |replica| matches!(site.status(replica).logs[0].phase, Phase::DiskTrouble { .. });
        let leader = site.leader();
        site.node(leader).disk().set_full(true);
        let saved = scene.say("one disk is full").await;
        within(ms(500), "it is reported", || in_trouble(leader)).await;
        assert!(!site.status(leader).serving);
        scene.owner.retract(stream, saved - 1).await.unwrap();
        sleep(seconds(30)).await;

        site.each(|node| node.disk().set_full(true));
        let refused = scene.owner.send_text(stream, "all are full").await;
        let Err(Error::OutcomeUnknown { entries, .. }) = refused else { panic!("{refused:?}") };
        assert!(site.statuses().iter().all(|status| !status.serving));

        site.each(|node| node.disk().set_full(false));
        scene.owner.commit(entries[0].clone()).await.unwrap();
        site.settle().await;
        site.crash_all();
        site.start_all().await;
        let said = texts(&history(&scene.owner, stream).await);
        assert_eq!(said[said.len() - 2..], ["one disk is full", "all are full"]);
        for replica in site.replicas() {
            assert_whole(&scene, replica).await;
        }
    });
}

#[test]
fn a_directory_left_unmounted_on_all_three_replicas_costs_nothing() {
    for missing in ["/sealed", "/data"] {
        run(async {
            let scene = with_files().await;
            let (site, expected) = (&scene.first, all_ids(&scene).await);
            site.crash_all();
            let whole = site.back_up();
            let mut partial = whole.clone();
            for (replica, image) in partial.iter_mut().enumerate() {
                image.files.retain(|path, _| !path.starts_with(missing));
                site.node(replica).disk().restore(image);
            }
            for started in join_all(site.replicas().map(|replica| site.try_start(replica))).await {
                assert!(matches!(started, Err(OpenError::Damaged(_))), "{missing}: {started:?}");
            }
            let after = site.back_up();
            assert!(after.iter().zip(&partial).all(|(after, before)| after.files == before.files));
            site.restore(&whole).await;
            assert_eq!(all_ids(&scene).await, expected);
        });
    }
}

#[test]
fn a_dead_replica_is_replaced_by_an_empty_one_at_a_new_address() {
    run(async {
        let mut scene = with_files().await;
        let home = scene.home("home").await;
        let resident = scene.resident(&home).await;
        let mut session = scene.join(&resident).await;
        scene.first.crash(2);
        scene.say("while one is dead").await;

        scene.first.config.replicas[2] = "spare:2".into();
        scene.first.config.addresses[2] = "spare:2".into();
        let site = &scene.first;
        site.start(2).await;
        for replica in [0, 1] {
            site.crash(replica);
            site.start(replica).await;
        }
        site.settle().await;
        assert_whole(&scene, 2).await;
        site.crash(0);
        reach(&mut session, scene.stream, scene.say("with the spare").await).await;
        assert_eq!(scene.member().await.group.card().unwrap().hint, site.hint());
    });
}

#[test]
fn a_server_with_three_logs_keeps_every_group_through_a_power_cut_and_a_lost_disk() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = scene.site_with(guildhall_server::Config { logs: 3, ..config("wide", 3) }).await;
        let mut groups = Vec::new();
        for _ in 0..12 {
            let group = scene.owner.client().found(&site.hint(), "one of many", Policy::Full).await;
            let group = group.unwrap();
            groups.push((group.send_text(group.id().stream(), "saved").await.unwrap(), group));
        }
        site.crash_all();
        site.node(1).disk().wipe();
        site.start_all().await;
        for (receipt, group) in groups {
            assert_eq!(group.snapshot().await.unwrap().streams()[0].signed_head().id, receipt.id());
        }
    });
}

#[test]
fn a_replica_says_that_it_serves_only_once_it_has_applied_its_log() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.repeat(scene.stream, &"x".repeat(20_000), 1000).await;
        site.settle().await;
        let applied = site.status(1).logs[0].applied_index;
        site.crash(1);
        site.node(1).set_disk_delay(ms(50), ms(50));
        site.start(1).await;
        within(seconds(30), "it serves", || site.status(1).serving).await;
        assert!(site.status(1).logs[0].applied_index >= applied);
    });
}

#[test]
fn a_replica_that_falls_seconds_behind_its_log_stops_saying_that_it_serves() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        let follower = (site.leader() + 1) % 3;
        site.settle().await;
        // It takes entries, but applies none until they are synced.
        site.node(follower).set_disk_delay(ms(4500), ms(4500));
        let began = Instant::now();
        scene.say("slow").await;
        // Its slow disk takes it out sooner, so the log's own word is what shows the lag.
        within(seconds(4), "it stops serving", || !site.status(follower).logs[0].available).await;
        let took = began.elapsed();
        assert!(!site.status(follower).serving);
        let log = &site.status(follower).logs[0];
        assert!(took >= seconds(2) && log.applied_index < log.last_index, "{took:?}: {log:?}");
        assert_eq!(log.phase, Phase::CatchingUp);
        assert_eq!(site.statuses().iter().filter(|status| status.serving).count(), 2);

        site.node(follower).set_disk_delay(ms(0), ms(0));
        site.settle().await;
    });
}

/// Its fellows' disks hang too, so it yields to neither.
#[test]
fn lag_alone_stops_a_replica_saying_that_it_serves() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        site.settle().await;
        let follower = (site.leader() + 1) % 3;
        for replica in site.replicas() {
            let delay = ms(if replica == follower { 9000 } else { 2500 });
            site.node(replica).set_disk_delay(delay, delay);
        }
        let watch = async {
            let words = || {
                let status = site.status(follower);
                [status.logs[0].available, status.serving]
            };
            within(seconds(8), "it falls behind", || words() != [true; 2]).await;
            assert_eq!(words(), [false; 2]);
        };
        tokio::join!(scene.say("slow"), watch);
    });
}

pub fn spoil_store(image: &mut Image) {
    let manifest = image.files.iter_mut().find(|(path, _)| path.ends_with("manifest"));
    manifest.unwrap().1[20] ^= 1;
}

fn is_set_aside(path: &std::path::Path) -> bool {
    path.to_string_lossy().contains(".damaged-")
}

#[test]
fn a_damaged_store_is_set_aside_until_the_replica_is_whole_and_then_erased() {
    run(async {
        let scene = with_files().await;
        let site = &scene.first;
        site.crash(2);
        let mut damaged = site.back_up().remove(2);
        spoil_store(&mut damaged);
        site.node(2).disk().restore(&damaged);
        site.start(2).await;
        site.crash(2);
        let left = site.back_up().remove(2);
        for (path, bytes) in damaged.files.iter().filter(|(path, _)| is_pack(path)) {
            assert!(left.files.get(&path.with_extension("pack.damaged-1")) == Some(bytes));
        }
        site.start_all().await;
        assert_whole(&scene, 2).await;
        sleep(seconds(1)).await;
        assert!(!site.back_up()[2].files.keys().any(|path| is_set_aside(path)));
    });
}

#[test]
fn a_damaged_store_and_a_damaged_log_keep_the_server_shut_and_their_files_as_they_are() {
    run(async {
        let scene = with_files().await;
        let (site, expected) = (&scene.first, all_ids(&scene).await);
        site.crash_all();
        let (whole, mut images) = (site.back_up(), site.back_up());
        spoil_store(&mut images[2]);
        images[1].files.iter_mut().find(|(path, _)| path.ends_with("wal.index")).unwrap().1[20] ^=
            1;
        site.replicas().for_each(|replica| site.node(replica).disk().restore(&images[replica]));
        let started = join_all(site.replicas().map(|replica| site.try_start(replica))).await;
        assert!(matches!(started[..], [Ok(()), Ok(()), Err(OpenError::Damaged(_))]));
        assert!(matches!(site.status(1).logs[0].phase, Phase::Damaged { .. }));
        assert!(site.statuses().iter().all(|status| !status.serving));
        assert!(site.back_up()[2].files == images[2].files);

        site.crash(1);
        site.node(1).disk().restore(&whole[1]);
        site.start_all().await;
        assert_eq!(all_ids(&scene).await, expected);
    });
}
