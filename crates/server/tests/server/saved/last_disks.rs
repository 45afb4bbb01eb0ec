//! A server goes on from its one surviving disk, and loses no more than that disk lacks.

use guildhall_client::{Direction, Error};
use guildhall_protocol::{Content, Policy, Problem, Setting, StreamId};
use guildhall_server::{Config, Salvaged};

use crate::harness::*;
use crate::stage::link_of;

/// Says `count` texts that differ, and returns them.
async fn say_many(scene: &Scene, count: usize, name: &str, padding: usize) -> Vec<String> {
    let said = Vec::from_iter((0..count).map(|at| format!("{name}-{at};{}", "x".repeat(padding))));
    for text in &said {
        scene.say(text).await;
    }
    said
}

/// The texts of `stream`, once all that a whole group can do has worked.
async fn check_whole(scene: &Scene, stream: StreamId) -> Vec<String> {
    let (site, read) = (&scene.first, texts(&history(&scene.owner, stream).await));
    for replica in site.replicas() {
        assert_eq!(texts(&history(&scene.through(site, replica), stream).await), read);
    }
    scene.member().await;
    scene.audit().await;
    sleep(seconds(30)).await;
    assert!(site.statuses().iter().all(|it| it.is_well() && it.damaged_values == 0));
    site.crash_all();
    site.start_all().await;
    scene.hand_off("next").await;
    assert_eq!(texts(&history(&scene.owner, stream).await), read);
    read
}

#[test]
fn a_damaged_block_costs_only_its_own_texts() {
    for block in [0, 3, 7, 8] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let early = scene.member().await;
            let mut said = say_many(&scene, 64 * block + 20, "a", 0).await;
            let (within, damaged) = (scene.member().await, said[said.len() - 1].clone());
            // The reason for a withheld slot lies in that block too.
            scene.owner.purge(scene.stream, Vec::from_iter(Some(5..6))).await.unwrap();
            said.extend(say_many(&scene, 100, "b", 0).await);
            scene.trim_log().await;
            let mut sound = history(&scene.owner, scene.stream).await;
            sound.retain(|it| it.position() / 64 != block as u64);
            scene.first.crash_all();
            scene.first.rot(2, damaged.as_bytes());
            go_on_from(&scene.first, 2).await;

            assert_eq!(check_whole(&scene, scene.stream).await, texts(&sound));
            for member in [early, within] {
                assert_eq!(texts(&history(&member.group, scene.stream).await), texts(&sound));
                member.group.write(scene.stream, Content::SetName("back".into())).await.unwrap();
            }
        });
    }
}

#[test]
fn a_damaged_unfinished_block_costs_only_its_own_texts() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        say_many(&scene, 170, "a", 1000).await;
        scene.trim_log().await;
        let mut sound = texts(&history(&scene.owner, scene.stream).await[..128]);
        sound.extend(say_many(&scene, 3, "only in the log", 0).await);
        scene.first.settle().await;
        scene.first.crash_all();
        scene.first.rot(2, b"a-140;");
        go_on_from(&scene.first, 2).await;
        sound.extend(say_many(&scene, 30, "later", 0).await);
        assert_eq!(check_whole(&scene, scene.stream).await, sound);
    });
}

#[test]
fn a_damaged_record_of_the_state_costs_nothing() {
    for record in ["a recent message", "a member's name", "a topic", "a-handle"] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = Some(scene.first.hint());
            let options = guildhall_client::Options { home, ..<_>::default() };
            let member = scene.device(&key_of("member"), options);
            member.group.client().register("a-handle").await.unwrap();
            scene.join(&member).await;
            let name = Content::SetName("a member's name".into());
            member.group.write(scene.stream, name).await.unwrap();
            let topic = Content::Set(Setting::Topic("a topic".into()));
            scene.owner.write(scene.stream, topic).await.unwrap();
            scene.chatter(70).await;
            scene.say("a recent message").await;
            scene.trim_log().await;
            let before = texts(&history(&scene.owner, scene.stream).await);
            scene.first.crash_all();
            scene.first.rot(2, record.as_bytes());
            go_on_from(&scene.first, 2).await;
            assert_eq!(texts(&history(&member.group, scene.stream).await), before);
            assert_eq!(check_whole(&scene, scene.stream).await, before);
        });
    }
}

#[test]
fn no_changed_byte_in_any_file_costs_more_than_it_struck() {
    let mut kinds = std::collections::BTreeSet::new();
    for (suffix, share) in
        ["manifest", "changing.pack", "sealed.pack", "apart.pack", "wal.index", ".wal"]
            .into_iter()
            .flat_map(|suffix| [0, 30, 70].map(|share| (suffix, share)))
    {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, stored) = (&scene.first, say_many(&scene, 200, "a", 0).await);
            scene.trim_log().await;
            let said = [stored.clone(), say_many(&scene, 20, "in the log", 0).await].concat();
            site.settle().await;
            site.crash_all();
            let image = site.back_up().remove(2);
            let files = image.contents().filter(|it| it.0.to_string_lossy().ends_with(suffix));
            let (path, bytes) = files.max_by_key(|(_, bytes)| bytes.len()).unwrap();
            let written = bytes.iter().rposition(|byte| *byte != 0).unwrap();
            site.node(2).disk().flip_bit(path, (written * share / 100 * 8) as u64);

            let findings = salvage(site, 2).unwrap();
            assert_eq!(salvage(site, 2).unwrap(), []);
            go_on_from(site, 2).await;
            let read = check_whole(&scene, scene.stream).await;
            match findings[..] {
                [Salvaged::CutShort { .. }] if suffix == ".wal" => {
                    assert!(said.starts_with(&read) && read.len() >= stored.len() + share / 10);
                }
                [] if suffix == "sealed.pack" => assert!(read.len() + 64 >= said.len()),
                _ => assert_eq!(read, said, "{path:?} at {share}%"),
            }
            kinds.extend(findings.iter().map(|it| matches!(it, Salvaged::Mended { .. })));
        });
    }
    assert_eq!(kinds.len(), 2);
}

#[test]
fn a_missing_file_of_history_costs_at_most_its_texts() {
    for (suffix, lost_slots) in [("sealed.pack", 192), ("apart.pack", 0)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let site = &scene.first;
            say_many(&scene, 200, "a", 0).await;
            scene.trim_log().await;
            let sound = texts(&history(&scene.owner, scene.stream).await[lost_slots..]);
            site.crash_all();
            let (node, mut image) = (site.node(2), site.back_up().remove(2));
            let mut unmounted = image.clone();
            unmounted.files.retain(|path, _| !path.starts_with("/sealed"));
            node.disk().restore(&unmounted);
            assert!(salvage(site, 2).is_err() && node.disk().image().files == unmounted.files);

            image.files.retain(|path, _| !path.to_string_lossy().ends_with(suffix));
            node.disk().restore(&image);
            assert!(matches!(salvage(site, 2).unwrap()[..], [Salvaged::LostFile { .. }]));
            go_on_from(site, 2).await;
            assert_eq!(check_whole(&scene, scene.stream).await, sound);
        });
    }
}

#[test]
fn a_block_that_has_no_skeleton_gets_one() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        say_many(&scene, 200, "a", 0).await;
        scene.trim_log().await;
        let sound = texts(&history(&scene.owner, scene.stream).await[64..]);
        site.crash_all();
        let mut image = site.back_up().remove(2);
        image.files.retain(|path, _| !path.to_string_lossy().ends_with("apart.pack"));
        site.node(2).disk().restore(&image);
        salvage(site, 2).unwrap();
        site.start_all().await;
        sleep(seconds(640)).await;
        site.crash_all();
        site.rot(2, b"a-9;");
        go_on_from(site, 2).await;
        assert_eq!(check_whole(&scene, scene.stream).await, sound);
    });
}

#[test]
fn a_group_whose_state_is_damaged_twice_is_named_and_the_others_go_on() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        let other = scene.owner.client().found(&site.hint(), "Other", Policy::Full).await.unwrap();
        other.send_text(other.id().stream(), "ROTTEN").await.unwrap();
        let said = say_many(&scene, 3, "a", 0).await;
        scene.trim_log().await;
        other.send_text(other.id().stream(), "in the log").await.unwrap();
        site.settle().await;
        site.crash_all();
        site.rot_each(2, b"ROTTEN");
        assert_eq!(salvage(site, 2).unwrap(), [Salvaged::LostGroup { group: other.id() }]);
        go_on_from(site, 2).await;
        assert_eq!(check_whole(&scene, scene.stream).await, said);
    });
}

#[test]
fn a_disk_that_has_just_been_refilled_can_be_the_last() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, last) = (&scene.first, (scene.first.leader() + 1) % 3);
        let mut said = say_many(&scene, 100, "a", 50_000).await;
        let name = Content::SetName("regretted".into());
        let named = scene.owner.write(scene.stream, name).await.unwrap().position();
        scene.trim_log().await;
        site.crash(last);
        site.node(last).disk().wipe();
        scene.world.set_uplink(&[site.node(last).address()], link_of(2_000_000));
        site.start(last).await;
        sleep(seconds(3)).await;
        scene.repeat(scene.stream, &"y".repeat(50_000), 60).await;
        scene.owner.purge(scene.stream, vec![named - 1..named, named..named + 1]).await.unwrap();
        let is_stored = || site.status(last).logs[0].trimmed_index > 0;
        within(seconds(60), "the refill is stored", is_stored).await;
        site.crash_all();
        scene.world.set_uplink(&[site.node(last).address()], <_>::default());
        go_on_from(site, last).await;

        said.pop();
        // The stream grows past the place of the purge.
        said.extend(say_many(&scene, 70, "later", 0).await);
        assert_eq!(check_whole(&scene, scene.stream).await, said);
    });
}

#[test]
fn a_disk_whose_refill_was_cut_short_can_be_the_last() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, last) = (&scene.first, (scene.first.leader() + 1) % 3);
        let purged = scene.say("purged").await;
        let mut said = say_many(&scene, 100, "a", 0).await;
        scene.trim_log().await;
        site.crash(last);
        // Another device, so that nobody repeats these after the loss.
        let device = scene.through(site, site.leader());
        device.retract(scene.stream, purged).await.unwrap();
        // This one is in the unfinished block, of which the replica keeps its own version.
        device.retract(scene.stream, purged + 90).await.unwrap();
        scene.repeat(scene.stream, &"unseen".repeat(8000), 500).await;
        scene.trim_log().await;
        scene.world.set_uplink(&[site.node(last).address()], link_of(8_000_000));
        site.start(last).await;
        while !site.files_with(b"unseenunseen").iter().any(|it| it.0 == last) {
            sleep(seconds(3)).await;
        }
        assert!(!site.status(last).serving);
        site.crash_all();
        scene.world.set_uplink(&[site.node(last).address()], <_>::default());
        go_on_from(site, last).await;

        // These take the places of the blocks that the refill has stored.
        for name in ["b", "c", "d"] {
            said.extend(say_many(&scene, 20, name, 2000).await);
            scene.trim_log().await;
        }
        assert_eq!(check_whole(&scene, scene.stream).await, said);
    });
}

#[test]
fn retention_goes_on_past_a_block_that_no_replica_has() {
    for (block, has_hashes) in [(1, true), (1, false), (2, false), (3, false)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (site, said) = (&scene.first, say_many(&scene, 300, "a", 0).await);
            // So the search for the oldest message meets the second block.
            scene.owner.purge(scene.stream, Vec::from_iter(Some(2..64))).await.unwrap();
            scene.trim_log().await;
            let previous = history(&scene.owner, scene.stream).await[64 * block - 1].id();
            site.crash_all();
            let damaged = if has_hashes { said[64 * block].as_bytes() } else { &previous.0 };
            site.replicas().for_each(|replica| site.rot_each(replica, damaged));
            site.start_all().await;
            let retention = Content::Set(Setting::RetentionS(Some(5)));
            scene.owner.write(scene.stream, retention).await.unwrap();
            scene.say("TO EXPIRE").await;
            sleep(seconds(60)).await;
            assert_eq!(site.files_with(b"TO EXPIRE"), []);
            assert_eq!(site.files_with(said[64 * block + 1].as_bytes()), []);
            if has_hashes {
                assert!(check_whole(&scene, scene.stream).await.is_empty());
            }
        });
    }
}

#[test]
fn a_salvaged_server_blocks_just_those_that_it_lists() {
    for is_blocked in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            // The group is not in the first log, which lists go by.
            let configs = (2..9).map(|logs| Config { logs, ..config("second", 3) });
            let config = configs.into_iter().find(|it| it.log_of(scene.owner.id()) > 0);
            let (site, user) = (scene.site_with(config.unwrap()).await, scene.member().await);
            scene.owner.hand_off(&site.hint()).await.unwrap();
            sleep(seconds(60)).await;
            let rule = async |blocks: bool| {
                let (server, users) = (site.server(0), [user.id.to_string()]);
                let reason = blocks.then(String::new);
                server.admin().await.unwrap().block_users(&users, reason).await.unwrap();
            };
            rule(!is_blocked).await;
            scene.say("ROTTEN").await;
            rule(is_blocked).await;
            scene.say("the log's end").await;
            site.settle().await;
            site.crash_all();
            site.rot(2, b"ROTTEN");
            assert!(matches!(salvage(&site, 2).unwrap()[..], [Salvaged::CutShort { .. }]));
            go_on_from(&site, 2).await;
            sleep(seconds(1)).await;

            let server = site.server(0);
            let row = server.admin().await.unwrap().account(user.id.to_string()).await.unwrap();
            let is_refused = user.group.send_text(scene.stream, "hello").await.is_err();
            assert_eq!([row.blocked_since.is_some(), is_refused], [is_blocked; 2]);
        });
    }
}

#[test]
fn a_block_of_which_nothing_remains_is_not_called_an_outage() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.chatter(200).await;
        scene.trim_log().await;
        // Both the second block and its skeleton open with this.
        let previous = history(&scene.owner, scene.stream).await[63].id();
        scene.first.crash_all();
        scene.first.rot_each(2, &previous.0);
        go_on_from(&scene.first, 2).await;
        scene.say("the group goes on").await;
        let read = scene.owner.pages(scene.stream, 64..128, Direction::Forwards, 64).next().await;
        let error = read.map(drop).unwrap_err();
        assert!(matches!(error, Error::Declined { problem: Problem::HistoryLost, .. }), "{error}");
    });
}

#[test]
fn a_last_disk_opens_without_its_manifest() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let said = say_many(&scene, 200, "a", 0).await;
        scene.trim_log().await;
        scene.first.crash_all();
        let mut image = scene.first.back_up().remove(2);
        image.files.retain(|path, _| !path.ends_with("manifest"));
        scene.first.node(2).disk().restore(&image);
        assert!(matches!(salvage(&scene.first, 2).unwrap()[..], [Salvaged::Mended { .. }]));
        go_on_from(&scene.first, 2).await;
        assert_eq!(check_whole(&scene, scene.stream).await, said);
    });
}

#[test]
fn a_last_disk_opens_without_either_kind_of_pack_of_its_state() {
    for (kind, text_bytes) in
        [("changing.pack", 10), ("changing.pack", 50_000), ("second.pack", 50_000)]
    {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let banned = scene.member().await;
            let ban = guildhall_protocol::Content::Ban { user: banned.id };
            scene.owner.write(scene.stream, ban).await.unwrap();
            let circle = scene.owner.create_circle("kept", Policy::Full).await.unwrap();
            let text = "x".repeat(text_bytes);
            scene.owner.send_text(circle, &text).await.unwrap();
            scene.trim_log().await;
            scene.first.crash_all();
            let mut image = scene.first.back_up().remove(2);
            image.files.retain(|path, _| !path.to_string_lossy().ends_with(kind));
            scene.first.node(2).disk().restore(&image);
            assert!(!salvage(&scene.first, 2).unwrap().is_empty());
            assert!(salvage(&scene.first, 2).unwrap().is_empty());
            go_on_from(&scene.first, 2).await;
            scene.say("the group goes on").await;
            assert!(banned.group.send_text(scene.stream, "back").await.is_err());
            // A long text is stored once, as a block, and a short one with the state.
            let is_kept = texts(&history(&scene.owner, circle).await).contains(&text);
            assert_eq!(is_kept, (kind, text_bytes) != ("changing.pack", 50_000));
        });
    }
}
