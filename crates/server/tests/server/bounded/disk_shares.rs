//! What one member stores leaves room on the disk for other groups.

use futures::future::join_all;
use guildhall_client::Options;
use guildhall_protocol::{Content, Policy, Profile, StreamId};
use guildhall_testhost::World;

use crate::bounded::growth::other_group;
use crate::harness::*;
use crate::saved::full_disks::is_full;

const MIB: u64 = 1 << 20;

pub async fn scene_on_disks_of(mib: u64) -> Scene {
    let (world, config) = (World::new(1), config("first", 3));
    world.set_delay(ms(1), ms(2));
    config.replicas.iter().for_each(|it| world.node(it).disk().set_capacity("/", mib * MIB));
    let first = Site::new(&world, config, false).await;
    Scene::on(world, first, Policy::Full).await
}

fn purge(range: std::ops::Range<u64>) -> Content {
    Content::Purge { ranges: Vec::from([range]) }
}

/// A purge brings a checkpoint, so that what counts is history and not the log.
pub async fn checkpoint(scene: &Scene) {
    scene.owner.write(scene.stream, purge(1..2)).await.unwrap();
    sleep(seconds(30)).await;
}

#[test]
fn a_member_who_writes_without_end_fills_only_their_groups_share() {
    run(async {
        let scene = scene_on_disks_of(32).await;
        let (site, stream) = (&scene.first, scene.stream);
        let (pest, other) = (scene.member().await, other_group(&scene).await);
        let circle = pest.group.create_circle("mine", Policy::Full).await.unwrap();
        let (long, mut last) = ("x".repeat(60_000), 0);
        for _ in 0..8 {
            // A purge brings a checkpoint, so that what counts is history and not the log.
            scene.owner.write(stream, purge(1..2)).await.unwrap();
            sleep(seconds(30)).await;
            while let Ok(receipt) = pest.group.send_text(stream, &long).await {
                last = receipt.position();
            }
        }
        assert!(last * 60_000 > 16 * MIB, "a large group has most of the disk: {last}");
        assert!(site.statuses().iter().all(|status| !status.disk.is_full));
        assert!(site.statuses().iter().any(|it| it.limits_fired.contains_key("group_disk")));
        for named in [circle, StreamId([7; 32])] {
            assert!(is_full(&scene.owner.send_text(named, "more").await));
        }
        // Removals go on, and yet cannot be used to take the rest.
        for round in 0.. {
            let purges = join_all((0..100).map(|_| pest.group.write(circle, purge(0..1)))).await;
            if purges.iter().any(is_full) {
                assert!(round > 5 && site.statuses().iter().all(|status| !status.disk.is_full));
                break;
            }
        }
        for _ in 0..8 {
            other.send_text(other.id().stream(), &long).await.unwrap();
        }
        scene.owner.ban(stream, pest.id).await.unwrap();
        scene.owner.write(stream, purge(0..last)).await.unwrap();
        sleep(seconds(60)).await;
        scene.say("after").await;
    });
}

#[test]
fn a_member_who_changes_their_name_without_end_leaves_other_groups_room() {
    run(async {
        let scene = scene_on_disks_of(4).await;
        let (pest, other) = (scene.member().await, other_group(&scene).await);
        let rename = Content::SetProfile(Profile { name: "x".repeat(64), home: None });
        for _ in 0..16 {
            join_all((0..1024).map(|_| pest.group.write(scene.stream, rename.clone()))).await;
            // A purge brings a checkpoint, so that what counts is history and not the log.
            scene.owner.purge(scene.stream, Vec::from_iter(Some(1..2))).await.unwrap();
            sleep(seconds(30)).await;
        }
        let end = scene.owner.ban(scene.stream, pest.id).await.unwrap().position();
        scene.owner.purge(scene.stream, Vec::from_iter(Some(0..end))).await.unwrap();
        sleep(seconds(600)).await;
        scene.join(&scene.user()).await;
        // A sixth of the room that there was.
        for _ in 0..10 {
            let sent = other.send_text(other.id().stream(), &"x".repeat(50_000)).await;
            assert!(sent.is_ok(), "{}", sent.unwrap_err());
            sleep(seconds(2)).await;
        }
    });
}

#[test]
fn a_group_with_half_of_the_disk_outlasts_a_smaller_ones_flood() {
    run(async {
        let (scene, long) = (scene_on_disks_of(32).await, "x".repeat(60_000));
        for _ in 0..5 {
            scene.repeat(scene.stream, &long, 50).await;
            checkpoint(&scene).await;
        }
        let pest = scene.device(&key_of("pest"), Options::default());
        let hint = scene.first.hint();
        let other = pest.group.client().found(&hint, "Other", Policy::Full).await.unwrap();
        while other.send_text(other.id().stream(), &long).await.is_ok() {}
        sleep(seconds(2)).await;
        scene.say("short").await;
        let full = scene.first.status(0).full_groups;
        assert!(full.iter().all(|it| it.group == other.id() && it.share == "disk"));
    });
}

#[test]
fn a_member_can_leave_a_full_server_whatever_a_crowd_has_removed() {
    run(async {
        let scene = scene_on_disks_of(16).await;
        let (first, last) = (scene.member().await, scene.member().await);
        let mut crowd = Vec::new();
        for _ in 0..300 {
            crowd.push(scene.member().await);
        }
        let say = async || scene.owner.send_text(scene.stream, &"x".repeat(60_000)).await.is_ok();
        while say().await {
            while say().await {}
            sleep(seconds(10)).await;
        }
        assert!(scene.first.status(0).disk.is_full);
        first.group.leave(scene.stream).await.unwrap();
        let wire = scene.wire(None);
        for user in &crowd {
            for replica in scene.first.replicas() {
                let ranges =
                    Vec::from_iter((0..256).map(|it| (1 << 30) + 2 * it..(1 << 30) + 2 * it + 1));
                let entry = wire.entry(&user.key, scene.stream, Content::Purge { ranges });
                wire.call((&scene.first, replica), &wire.submit(vec![entry])).await;
            }
        }
        for user in crowd.iter().cycle().take(4 * crowd.len()) {
            for replica in scene.first.replicas() {
                let mut leave = wire.entry(&user.key, scene.stream, Content::Leave);
                leave.entry.annex.turn = Some(99);
                leave.entry = leave.entry.signed(&user.key, wire.group, scene.stream);
                wire.call((&scene.first, replica), &wire.submit(vec![leave])).await;
            }
        }
        let left = last.group.leave(scene.stream).await.map_err(|it| it.to_string());
        assert!(left.is_ok(), "K57: a crowd has used up the room for leaving: {left:?}");
    });
}
