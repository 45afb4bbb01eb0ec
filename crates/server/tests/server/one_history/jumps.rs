//! After an unclean stop of all replicas no position is used again, and nobody is alarmed.

use guildhall_client::{Event, Group, View};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{
    Addressed, Content, Frame, Policy, Refusal, Setting, StreamId, TailMode, Window,
};
use guildhall_testhost::World;

use crate::harness::*;

async fn cut_power(site: &Site) {
    site.crash_all();
    site.start_all().await;
}

async fn jumps(group: &Group, stream: StreamId) -> usize {
    group.read(stream, Window::NONE).await.unwrap().stream.settings().jumps.len()
}

/// All three disks go back a minute. Returns whether a position then gets a second receipt.
async fn forks_after_a_rollback(scene: &Scene) -> bool {
    let writer = scene.member().await;
    scene.first.settle().await;
    let disks = scene.first.back_up();
    sleep(seconds(30)).await;
    let position = scene.say("saved").await;
    sleep(seconds(30)).await;
    scene.first.restore(&disks).await;
    sleep(seconds(70)).await;
    writer.group.send_text(scene.stream, "another").await.is_ok_and(|it| it.position() == position)
}

#[test]
fn a_server_with_no_witness_uses_no_position_twice() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        assert!(!forks_after_a_rollback(&scene).await, "one position has two receipts");
    });
}

/// K6
#[test]
fn nor_does_it_after_a_copy_of_a_clean_stop() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, writer) = (&scene.first, scene.member().await);
        site.stop_all().await;
        let disks = site.back_up();
        site.start_all().await;
        let position = scene.say("saved").await;
        site.restore(&disks).await;
        let sent = writer.group.send_text(scene.stream, "another").await.unwrap();
        assert_ne!(sent.position(), position, "one position has two receipts");
    });
}

/// A stated limit: the disks are those of a power cut in which no commit was lost.
#[test]
#[should_panic(expected = "K6: it serves without a saved commit")]
fn a_server_with_nobody_to_ask_notices_that_all_its_disks_have_gone_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (reader, disks) = (scene.member().await, scene.first.back_up());
        scene.say("saved").await;
        scene.first.restore(&disks).await;
        let is_served = reader.group.snapshot().await.is_ok();
        assert!(!is_served, "K6: it serves without a saved commit");
    });
}

/// All that machines see of a return to a snapshot of their memory is that their clocks leap.
#[test]
#[should_panic(expected = "K6: it goes on with the next position")]
fn a_server_with_nobody_to_ask_jumps_after_all_its_machines_were_suspended() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let last = scene.say("before").await;
        scene.first.each(|node| node.pause());
        sleep(seconds(120)).await;
        scene.first.each(|node| node.resume());
        assert!(scene.say("after").await > last + 1, "K6: it goes on with the next position");
    });
}

#[test]
fn a_standby_that_has_restarted_shows_a_rollback_that_is_shorter_than_a_tick() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (standby, writer) = (scene.site("standby").await, scene.member().await);
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(3)).await;
        let (disks, position) = (scene.first.back_up(), scene.say("saved").await);
        sleep(seconds(1)).await;
        scene.first.crash_all();
        standby.crash_all();
        standby.start_all().await;
        scene.first.restore(&disks).await;
        let sent = writer.group.send_text(scene.stream, "another").await;
        let has_forked = sent.is_ok_and(|it| it.position() == position);
        assert!(!has_forked, "one position has two receipts");
    });
}

#[test]
fn one_backup_that_is_reopened_twice_shares_no_position_whatever_is_drawn() {
    run(async {
        let world = World::new(1);
        let predictable = Site::new(&world, config("first", 3), true).await;
        let scene = Scene::on(world, predictable, Policy::Full).await;
        scene.first.settle().await;
        let (backup, mut positions) = (vec![scene.first.back_up().remove(2); 3], Vec::new());
        for text in ["one", "other"] {
            scene.first.restore(&backup).await;
            assert_eq!(scene.first.server(0).reopen(true).await.unwrap().len(), 1);
            let device = scene.owner.client().restore(scene.owner.state());
            positions.push(device.send_text(scene.stream, text).await.unwrap().position());
        }
        let is_apart = positions[0] != positions[1];
        assert!(is_apart, "two reopenings that drew one number share a position");
    });
}

#[test]
fn only_a_stop_of_all_makes_a_jump_with_a_witness_too_and_only_in_streams_that_are_written() {
    run(async {
        let (scene, _witness) = Scene::witnessed().await;
        let (site, circle, stranger) =
            (&scene.first, scene.circle(&[]).await, scene.member().await);
        let mut last = scene.say("first").await;
        for replica in site.replicas() {
            site.crash(replica);
            site.start(replica).await;
            site.settle().await;
        }
        assert_eq!(std::mem::replace(&mut last, scene.say("next").await) + 1, last);
        site.stop_all().await;
        site.start_all().await;
        assert!(std::mem::replace(&mut last, scene.say("next").await) + (1 << 28) < last);

        for _ in 0..2 {
            cut_power(site).await;
            site.settle().await;
        }
        let refused = stranger.group.send_text(circle, "refused").await;
        assert_eq!(refused.unwrap_err(), Refusal::NoAccess.into());
        let jumped = scene.say("after").await;
        assert!(jumped > last + (1 << 28));
        // A checkpoint keeps what is due, and what is done.
        scene.trim_log().await;
        for replica in site.replicas() {
            site.stop(replica..replica + 1).await;
            site.start_all().await;
        }
        scene.say("again").await;
        // No entry from before the cuts can make this one.
        sleep(seconds(300)).await;
        let younger = scene.circle(&[]).await;
        scene.repeat(younger, "new", 1).await;
        for (stream, count) in [(scene.stream, 2), (circle, 0), (younger, 0)] {
            assert_eq!(jumps(&scene.owner, stream).await, count);
        }
        scene.repeat(circle, "at last", 2).await;
        assert_eq!(jumps(&scene.owner, circle).await, 1);
    });
}

#[test]
fn power_cuts_alarm_no_reader_and_each_gets_every_commit_once() {
    for mode in [TailMode::Full, TailMode::Messages, TailMode::Heads] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, view) =
                (scene.home("home").await, View { tail: Some(mode), ..View::default() });
            let (reader, absent) = (scene.resident(&home).await, scene.member().await);
            drop(scene.join(&reader).await);
            catch_up(&mut absent.group.resume(&view).await.unwrap()).await;
            let mut session = reader.group.resume(&view).await.unwrap();
            let (mut events, mut sent) = (catch_up(&mut session).await, Vec::new());
            for _ in 0..3 {
                cut_power(&scene.first).await;
                sent.push(absent.group.send_text(scene.stream, "after").await.unwrap().position());
                events.extend(reach(&mut session, scene.stream, sent[sent.len() - 1]).await);
            }
            session.reconnect();
            events.extend(catch_up(&mut session).await);
            let device = absent.group.client().restore(absent.group.state());
            let later = catch_up(&mut device.resume(&view).await.unwrap()).await;
            for events in [events, later] {
                assert!(!events.iter().any(|it| matches!(it, Event::Lost { .. })));
                let messages = delivered(&events, scene.stream).into_iter().filter(is_message);
                let due = if mode == TailMode::Heads { &[][..] } else { &sent };
                assert_eq!(Vec::from_iter(messages.map(|it| it.position())), due);
            }
            assert!(device.lost().is_empty() && reader.group.rewinds().is_empty());
            assert_eq!(scene.owner.chain().unwrap().records().len(), 1);
        });
    }
}

fn is_message(commit: &Commit) -> bool {
    commit.header().class == guildhall_protocol::Class::Message
}

#[test]
fn texts_are_purged_across_jumps_at_homes_too_and_the_history_is_refilled_and_handed_off() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, home, stream) = (&scene.first, scene.home("home").await, scene.stream);
        let reader = scene.resident(&home).await;
        let _session = scene.join(&reader).await;
        let first = scene.say("purged first").await;
        cut_power(site).await;
        let last = scene.repeat(stream, "purged later", 70).await;
        let topic = scene.owner.set(stream, Setting::Topic("purged topic".into())).await.unwrap();
        cut_power(site).await;
        let (retracted, kept) = (scene.say("purged by its author").await, scene.say("kept").await);
        let late = scene.member().await;

        // A device that has heard of no jump.
        let device = scene.owner.client().invited(&scene.link);
        device
            .purge(stream, vec![first..last + 1, topic.position()..topic.position() + 1])
            .await
            .unwrap();
        device.retract(stream, retracted).await.unwrap();
        let passed = Content::Purge { ranges: Vec::from_iter(Some(first + 1..first + 2)) };
        assert_eq!(device.write(stream, passed).await.unwrap_err(), Refusal::NoSuchTarget.into());
        let commits = history(&reader.group, stream).await;
        assert_eq!(texts(&commits), ["kept"]);
        assert!(positions(&commits).contains(&kept));
        let roster = reader.group.roster(stream).await.unwrap();
        assert_eq!(roster.members.get(&late.key.public()).unwrap().joined, kept + 1);

        scene.trim_log().await;
        site.crash(0);
        site.node(0).disk().wipe();
        site.start(0).await;
        site.settle().await;
        sleep(seconds(40)).await;
        assert_eq!(site.files_with(b"purged "), []);
        scene.hand_off("second").await;
        assert_eq!(ids(&history(&scene.owner, stream).await)[..commits.len()], ids(&commits));
        scene.audit().await;
    });
}

#[test]
fn a_group_that_is_handed_off_after_a_rollback_uses_no_position_twice_at_its_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let writer = scene.member().await;
        let circle = scene.circle(&[&writer]).await;
        scene.first.settle().await;
        let disks = scene.first.back_up();
        let mut lost = Vec::new();
        for _ in 0..3 {
            lost.push(writer.group.send_text(circle, "lost").await.unwrap().position());
        }
        scene.first.restore(&disks).await;
        scene.hand_off("second").await;
        scene.repeat(circle, "another", 3).await;
        assert!(
            positions(&history(&scene.owner, circle).await).iter().all(|it| !lost.contains(it))
        );
    });
}

#[test]
fn a_member_who_holds_what_a_jump_has_passed_over_is_told_of_its_loss_and_goes_on() {
    // With only the receipt, they take the numbering of the new history before they find the fork.
    for has_read in [true, false] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let reader = scene.member().await;
            catch_up(&mut reader.group.resume(&View::default()).await.unwrap()).await;
            scene.first.settle().await;
            let disks = scene.first.back_up();
            let lost = reader.group.send_text(scene.stream, "lost").await.unwrap().position();
            if has_read {
                catch_up(&mut reader.group.resume(&View::default()).await.unwrap()).await;
            }
            scene.first.restore(&disks).await;
            let other = scene.say("another").await;
            assert!(reader.group.snapshot().await.is_err());
            sleep(seconds(5)).await;
            assert_eq!(scene.first.server(0).reopen(true).await.unwrap().len(), 1);

            let events = catch_up(&mut reader.group.resume(&View::default()).await.unwrap()).await;
            let is_told = |at| {
                events.iter().any(
                    |it| matches!(it, Event::Lost { positions, .. } if positions.contains(&at)),
                )
            };
            assert!(is_told(lost) && !is_told(other));
            assert_eq!(texts(&delivered(&events, scene.stream)), ["another"]);
            assert_eq!(Vec::from_iter(reader.group.lost().iter().map(|it| it.position)), [lost]);
            reader.group.send_text(scene.stream, "again").await.unwrap();
        });
    }
}

/// K1800
#[test]
fn two_disks_that_go_back_while_the_third_replica_runs_on_use_no_position_twice() {
    // The third may lead, and may have been voted out by the time of the snapshot.
    for (third, cut_for_s) in [0, 1, 2].into_iter().flat_map(|it| [(it, 0), (it, 10)]) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let site = &scene.first;
            let (others, wire) = (site.replicas().filter(|it| *it != third), scene.wire(None));
            let others = Vec::from_iter(others);
            site.settle().await;
            for &replica in &others {
                scene.world.cut(site.node(replica).address(), site.node(third).address());
            }
            sleep(seconds(cut_for_s)).await;
            let disks = site.back_up();
            sleep(seconds(10)).await;
            let position = scene.say("saved").await;
            for &replica in &others {
                site.crash(replica);
                site.node(replica).disk().restore(&disks[replica]);
            }
            scene.world.heal();
            // It goes to the third as soon as that takes any.
            let request =
                wire.submit(vec![wire.entry(&key_of("owner"), scene.stream, text("another"))]);
            let write = async {
                while !matches!(wire.call((site, third), &request).await, Frame::Verdicts(_)) {
                    sleep(ms(1)).await;
                }
            };
            tokio::join!(site.start_all(), write);
            let reader = scene.member().await;
            let commits = history(&reader.group, scene.stream).await;
            assert_eq!(texts(&commits), ["another"]);
            assert!(!positions(&commits).contains(&position), "{third}, {cut_for_s}");
        });
    }
}

#[test]
fn a_circle_that_is_made_again_by_the_same_entry_after_a_rollback_uses_no_position_twice() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, wire, user) = (&scene.first, scene.wire(None), scene.member().await);
        site.settle().await;
        let disks = site.back_up();
        let profile = <_>::default();
        let create = Content::Create { name: "again".into(), history: Policy::Full, profile };
        let entry = wire.entry(&user.key, StreamId::ZERO, create).entry;
        let (circle, mut seen) = (entry.circle(wire.group), Vec::new());
        let create = Addressed { stream: circle, entry };
        for text in ["one", "other"] {
            while !matches!(
                wire.call((site, 0), &wire.submit(vec![create.clone()])).await,
                Frame::Verdicts(_)
            ) {
                sleep(ms(100)).await;
            }
            let device = user.group.client().invited(&scene.link);
            seen.push(device.send_text(circle, text).await.unwrap().position());
            site.restore(&disks).await;
        }
        assert_ne!(seen[0], seen[1]);
    });
}

#[test]
fn a_purge_over_a_jump_takes_a_channels_name_only_if_that_is_no_longer_in_use() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (owner, stream) = (&scene.owner, scene.stream);
        let channel = owner.create_channel("first", Policy::Full).await.unwrap();
        for (name, is_in_use) in [("IN USE", true), ("FORMER", false)] {
            let from = owner.rename_channel(channel, name).await.unwrap().position();
            cut_power(&scene.first).await;
            if !is_in_use {
                owner.rename_channel(channel, "IN USE").await.unwrap();
            }
            let to = scene.say("spam").await;
            owner.purge(stream, Vec::from_iter(Some(from..to + 1))).await.unwrap();
            assert_eq!(owner.channels().await.unwrap()[0].1.name, "IN USE");
        }
        sleep(seconds(70)).await;
        assert_eq!(scene.first.files_with(b"FORMER"), []);
    });
}
