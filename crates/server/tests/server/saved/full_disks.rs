//! Disks that fill up: what stops, what goes on, and how the room comes back.

use std::path::PathBuf;

use guildhall_client::{Error, Group, View};
use guildhall_protocol::{Content, HandoffOutcome, Policy, Refusal, Setting, StreamId};
use guildhall_server::Config;
use guildhall_testhost::World;

use crate::bounded::caused_commits::{member_with_circles, under_key};
use crate::harness::*;
use crate::one_history::handoffs::abort_notices;

const MIB: u64 = 1 << 20;

/// A server whose replicas each have a volume of so many MiB at `directory`.
async fn site(world: &World, config: Config, directory: &str, sizes: [u64; 3]) -> Site {
    for (address, size) in config.replicas.iter().zip(sizes) {
        world.node(address).disk().set_capacity(directory, size * MIB);
    }
    Site::new(world, config, false).await
}

async fn scene(directory: &str, sizes: [u64; 3]) -> Scene {
    let world = World::new(1);
    world.set_delay(ms(1), ms(2));
    let first = site(&world, config("first", 3), directory, sizes).await;
    Scene::on(world, first, Policy::Full).await
}

pub fn is_full<T>(result: &Result<T, Error>) -> bool {
    match result {
        Err(Error::OutcomeUnknown { cause, .. }) => matches!(**cause, Error::Full { .. }),
        result => matches!(result, Err(Error::Full { .. })),
    }
}

/// Sends about 240 KiB, in `count` messages. Returns the last position.
async fn send(group: &Group, stream: StreamId, count: usize) -> Result<u64, Error> {
    let mut entries = Vec::new();
    for _ in 0..count {
        entries.push(group.sign(stream, text(&"x".repeat((240 << 10) / count))).await?);
    }
    Ok(group.submit(entries).await?.results().last().unwrap().unwrap().position())
}

/// Writes until the server has been full for ten seconds. Returns the last position.
pub async fn fill(group: &Group, stream: StreamId, count: usize) -> u64 {
    let (mut last, mut is_rested) = (0, false);
    for _ in 0..600 {
        let began = Instant::now();
        match send(group, stream, count).await {
            Ok(position) => (last, is_rested) = (position, false),
            refused => {
                assert!(is_full(&refused), "{}", refused.unwrap_err());
                assert!(began.elapsed() < ms(100), "it is refused at once");
                if std::mem::replace(&mut is_rested, true) {
                    return last;
                }
                sleep(seconds(10)).await;
            }
        }
    }
    panic!("the server never filled");
}

fn free_mib(site: &Site, replica: usize) -> u64 {
    site.node(replica).disk().mount().space("/data".as_ref()).unwrap().free_bytes / MIB
}

async fn until_room(site: &Site) {
    let has_room = || site.statuses().iter().all(|it| it.disk.room_bytes > 8 << 20 && it.serving);
    within(seconds(400), "the room comes back", has_room).await;
    // A replica takes writes again only once it has heard of its peers' room too.
    let is_open = || has_room() && site.statuses().iter().all(|it| !it.disk.is_full);
    within(seconds(1), "no replica says that it is full", is_open).await;
}

pub fn purge(range: std::ops::Range<u64>) -> Content {
    Content::Purge { ranges: Vec::from([range]) }
}

#[test]
fn a_full_server_is_read_and_moderated_and_a_ban_brings_the_room_back() {
    run(async {
        let scene = scene("/", [32; 3]).await;
        let (site, stream) = (&scene.first, scene.stream);
        let (spammer, reader) = (scene.member().await, scene.member().await);
        let said = scene.say("before").await;
        let circle = spammer.group.create_circle("mine", Policy::Full).await.unwrap();
        fill(&spammer.group, circle, 4).await;
        assert!(site.statuses().iter().all(|status| status.serving && status.disk.is_full));

        let logged = site.status(0).logs[0].last_index;
        assert!(is_full(&reader.group.send_text(stream, "more").await));
        assert!(is_full(&reader.group.create_circle("more", Policy::Full).await));
        assert!(is_full(&scene.user().group.join(&scene.link, &View::default()).await));
        assert!(is_full(&scene.owner.client().found(&site.hint(), "more", Policy::Full).await));
        let options = guildhall_client::Options { home: Some(site.hint()), ..<_>::default() };
        assert!(is_full(
            &scene.device(&key_of("new"), options).group.client().register("new").await
        ));
        // A hidden circle and an absent one get the same answers.
        for named in [circle, StreamId([7; 32])] {
            assert!(is_full(&reader.group.send_text(named, "more").await));
        }
        assert_eq!(site.status(0).logs[0].last_index, logged);
        for named in [circle, StreamId([7; 32])] {
            let left = reader.group.write(named, Content::Leave).await;
            assert_eq!(left.unwrap_err(), Refusal::NoAccess.into());
        }

        assert_eq!(texts(&history(&reader.group, stream).await), ["before"]);
        scene.owner.retract(stream, said).await.unwrap();
        scene.owner.write(stream, Content::Ban { user: spammer.id }).await.unwrap();
        site.crash_all();
        site.start_all().await;
        // The empty circle goes after five minutes.
        sleep(seconds(360)).await;
        assert!(site.disk_bytes() < 3 * 3 * MIB as usize, "only the ballast is left");
        scene.say("after").await;
    });
}

#[test]
fn a_member_cannot_use_up_the_reserve() {
    run(async {
        let scene = scene("/", [32; 3]).await;
        let (site, stream) = (&scene.first, scene.stream);
        let (spammer, other) = (scene.member().await, scene.member().await);
        let circle = spammer.group.create_circle("mine", Policy::Full).await.unwrap();
        fill(&scene.owner, stream, 4).await;
        let mut taken = 0;
        for _ in 0..100 {
            taken += u32::from(!is_full(&spammer.group.write(circle, purge(0..1)).await));
        }
        // 4 KiB through each replica.
        assert!((8..=24).contains(&taken), "{taken}");
        other.group.write(stream, Content::Leave).await.unwrap();
        let retention = Content::Set(Setting::RetentionS(Some(5)));
        scene.owner.write(stream, retention).await.unwrap();
        until_room(site).await;
        spammer.group.write(circle, purge(0..1)).await.unwrap();
    });
}

#[test]
fn a_purge_that_touches_many_blocks_needs_room_for_only_a_few() {
    run(async {
        let scene = scene("/sealed", [24; 3]).await;
        let (site, stream) = (&scene.first, scene.stream);
        let last = fill(&scene.owner, stream, 128).await;
        let blocks = || (0..last / 64).filter(|block| block % 3 > 0);
        // The first purge has the blocks stored, and the second has two in three rewritten, which
        // leaves every old file in use.
        for offset in [10, 11] {
            let ranges = blocks().map(|block| 64 * block + offset).map(|at| at..at + 1);
            scene.owner.write(stream, Content::Purge { ranges: ranges.collect() }).await.unwrap();
            sleep(seconds(30)).await;
            assert!(site.statuses().iter().all(|status| status.serving), "checkpoints succeed");
        }
        assert_eq!(scene.audit().await, blocks().count() as u64 * 2);
    });
}

#[test]
fn writes_stop_instead_of_piling_up_in_memory_while_checkpoints_fail() {
    lift_quotas();
    run(async {
        let scene = scene("/elsewhere", [1; 3]).await;
        let site = &scene.first;
        // The directory goes, so nothing can be stored there, and yet its volume shows room.
        site.each(|node| node.disk().forget_directory("/sealed/store-0"));
        let sent_mib = fill(&scene.owner, scene.stream, 4).await * (60 << 10) / MIB;
        assert!((60..=65).contains(&sent_mib), "{sent_mib}");
        site.each(|node| node.disk().mount().create_dir("/sealed/store-0".as_ref()).unwrap());
        until_room(site).await;
        scene.say("after").await;
    });
}

#[test]
fn new_keys_stop_instead_of_piling_up_in_memory_while_checkpoints_fail() {
    run(async {
        let scene = scene("/elsewhere", [1; 3]).await;
        let (site, user) = (&scene.first, member_with_circles(&scene, 200).await);
        site.each(|node| node.disk().forget_directory("/sealed/store-0"));
        let mut number = 1;
        while under_key(&scene, &user, number).announce_keys().await.is_ok() {
            number += 1;
            assert!(number < 150, "nothing stops new keys");
            sleep(seconds(1)).await;
        }
        site.each(|node| node.disk().mount().create_dir("/sealed/store-0".as_ref()).unwrap());
        until_room(site).await;
        under_key(&scene, &user, number).announce_keys().await.unwrap();
    });
}

#[test]
fn one_small_disk_stops_nobody_and_its_replica_comes_back_after_a_purge() {
    lift_quotas();
    run(async {
        for small in [0, 1] {
            let mut sizes = [4096; 3];
            sizes[small] = 24;
            let scene = scene("/", sizes).await;
            let (site, mut last) = (&scene.first, 0);
            for _ in 0..160 {
                last = send(&scene.owner, scene.stream, 32).await.unwrap();
            }
            sleep(seconds(30)).await;
            assert!(!site.status(small).serving && free_mib(site, small) >= 1);
            site.crash(small);
            site.start(small).await;
            scene.owner.write(scene.stream, purge(0..last)).await.unwrap();
            sleep(seconds(60)).await;
            until_room(site).await;
            site.crash(2);
            scene.say("through the small one").await;
        }
    });
}

#[test]
fn a_full_server_hands_a_group_away_but_not_to_a_target_without_room() {
    run(async {
        let scene = scene("/", [48; 3]).await;
        fill(&scene.owner, scene.stream, 4).await;
        let small = site(&scene.world, config("small", 3), "/", [20, 20, 4096]).await;
        let refused = scene.owner.hand_off(&small.hint()).await;
        assert_eq!(refused, Err(Error::HandoffFailed(HandoffOutcome::NoRoom)));
        assert!(free_mib(&small, 0) >= 18, "nothing was copied");
        assert_eq!(abort_notices(&scene).await, 1, "it was told the size");
        let _large = scene.hand_off("large").await;
        scene.say("elsewhere").await;
        until_room(&scene.first).await;
    });
}

#[test]
fn a_copy_that_outgrows_the_room_is_refused_and_dropped_even_with_no_byte_free() {
    run(async {
        let scene = scene("/", [4096; 3]).await;
        for _ in 0..60 {
            send(&scene.owner, scene.stream, 32).await.unwrap();
        }
        // The copy fits once, but not twice over, as it must until its log is trimmed.
        let small = site(&scene.world, config("small", 3), "/", [32; 3]).await;
        sleep(seconds(2)).await;
        // The owner's client would have the target drop it at once.
        scene.mandate(&scene.owner.chain().unwrap(), &small, 1).await;
        assert_eq!(scene.bare_order(&small, 1).await, Some(HandoffOutcome::NoRoom));
        assert!(small.is_in_phase("receiving"));
        assert!(small.statuses().iter().all(|status| !status.disk.is_full));

        small.crash_all();
        small.each(|node| {
            let file = node.disk().mount().create("/another-program".as_ref()).unwrap();
            file.append(&vec![0; 32 << 20]).unwrap_err();
        });
        small.start_all().await;
        within(seconds(60), "the copy goes", || !small.is_in_phase("")).await;
        within(seconds(60), "and its room is free", || free_mib(&small, 0) >= 6).await;
    });
}

/// A server whose data volumes hold less than its history, beside large sealed ones.
async fn site_with_history_apart(world: &World, name: &str) -> Site {
    let config = config(name, 3);
    config.replicas.iter().for_each(|it| world.node(it).disk().set_capacity("/sealed", 1024 * MIB));
    site(world, config, "/data", [64; 3]).await
}

#[test]
fn history_is_measured_against_the_sealed_volume_in_a_refill_and_a_handoff() {
    lift_quotas();
    run(async {
        let world = World::new(1);
        let first = site_with_history_apart(&world, "first").await;
        let scene = Scene::on(world, first, Policy::Full).await;
        for _ in 0..10 {
            let last = scene.repeat(scene.stream, &"x".repeat(30_000), 256).await;
            scene.owner.retract(scene.stream, last).await.unwrap();
            sleep(seconds(30)).await;
        }
        scene.first.crash(2);
        scene.first.node(2).disk().wipe();
        scene.first.node(2).set_disk_delay(ms(50), ms(50));
        scene.first.start(2).await;
        within(seconds(120), "the refill", || scene.first.status(2).serving).await;

        let second = site_with_history_apart(&scene.world, "second").await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
    });
}

#[test]
fn a_replica_that_sits_out_frees_its_log_and_comes_back() {
    // With the retraction it has saved a checkpoint before it sits out.
    for is_saved in [true, false] {
        run(async {
            let scene = scene("/", [100, 4096, 4096]).await;
            let site = &scene.first;
            sleep(seconds(10)).await;
            let last = scene.repeat(scene.stream, &"x".repeat(30_000), 700).await;
            if is_saved {
                scene.owner.retract(scene.stream, last).await.unwrap();
            }
            sleep(seconds(1)).await;
            // With its 20 MiB of history twice, this leaves less than half of the reserve.
            site.node(0).disk().set_capacity("/", 46 * MIB);
            within(seconds(3), "it sits out", || !site.status(0).serving).await;
            within(seconds(30), "it comes back", || site.status(0).serving).await;
            site.crash(2);
            scene.say("through the small one").await;
        });
    }
}

#[test]
fn a_server_whose_volumes_can_take_no_more_files_is_full_and_can_be_read_and_purged() {
    run(async {
        let scene = scene("/", [4096; 3]).await;
        let (site, secret) = (&scene.first, scene.say("SECRET").await);
        site.each(|node| node.disk().set_files_max(2000));
        sleep(seconds(2)).await;
        let name = |index: usize| PathBuf::from(format!("/data/other-{index}"));
        let mut taken = Vec::new();
        for disk in site.replicas().map(|replica| site.node(replica).disk().mount()) {
            let count = (0..).take_while(|index| disk.create(&name(*index)).is_ok()).count();
            taken.push((disk, count));
        }
        sleep(seconds(2)).await;
        scene.owner.retract(scene.stream, secret).await.unwrap();
        within(seconds(35), "erasure", || site.files_with(b"SECRET").is_empty()).await;
        assert_eq!(texts(&history(&scene.owner, scene.stream).await).len(), 0);
        assert!(site.statuses().iter().all(|status| status.serving && status.disk.is_full));
        assert!(is_full(&send(&scene.owner, scene.stream, 4).await));

        for (disk, count) in taken {
            (0..count).for_each(|index| disk.remove(&name(index)).unwrap());
        }
        sleep(seconds(3)).await;
        scene.say("there is room again").await;
    });
}

#[test]
fn a_full_server_lets_an_owner_dismiss_the_standby_and_withdraw_the_standing_order() {
    run(async {
        let scene = scene("/data", [64; 3]).await;
        let (standby, owner) = (scene.site("standby").await, &scene.owner);
        owner.set_standby(Some(&standby.hint())).await.unwrap();
        fill(owner, scene.stream, 4).await;
        scene.first.each(|node| node.disk().set_capacity("/data", 56 * MIB));
        within(seconds(20), "it is full", || scene.first.status(0).disk.is_full).await;
        sleep(seconds(2)).await;
        owner.set_standby(None).await.unwrap();
        owner.set_standing_order(false).await.unwrap();
        assert!(owner.set_standing_order(true).await.is_err());
    });
}
