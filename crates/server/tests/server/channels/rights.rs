//! The group's roles, bans and rules hold in every channel at once.

use std::collections::BTreeSet;

use guildhall_client::Error;
use guildhall_protocol::limits::RECENT_S;
use guildhall_protocol::{Content, Policy, Refusal, Role, Rule, Setting};

use super::{read_texts, refusal_of};
use crate::harness::*;

#[test]
fn only_moderators_make_rename_and_archive_channels() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channel, bob) = (scene.channel(Policy::Full).await, scene.member().await);
        let not_allowed = Some(Error::Refused(Refusal::NotAllowed));
        assert_eq!(bob.group.create_channel("mine", Policy::Full).await.err(), not_allowed);
        assert_eq!(bob.group.rename_channel(channel, "mine").await.err(), not_allowed);
        assert_eq!(bob.group.archive_channel(channel, true).await.err(), not_allowed);

        scene.owner.set_role(scene.stream, bob.id, Role::Moderator).await.unwrap();
        let second = bob.group.create_channel("help", Policy::SinceJoin).await.unwrap();
        bob.group.rename_channel(channel, "olds").await.unwrap();
        bob.group.archive_channel(channel, true).await.unwrap();
        let list = scene.owner.channels().await.unwrap();
        let rows = Vec::from_iter(list.iter().map(|(id, it)| (*id, &*it.name, it.is_archived)));
        assert_eq!(rows, [(channel, "olds", true), (second, "help", false)]);
        assert_eq!(refusal_of(&bob, channel).await, Some(Refusal::Archived));
        scene.owner.archive_channel(channel, false).await.unwrap();
        assert_eq!(refusal_of(&bob, channel).await, None);

        // Whoever made a channel keeps no hold on it.
        scene.owner.set_role(scene.stream, bob.id, Role::Member).await.unwrap();
        assert_eq!(bob.group.set(second, Setting::Topic("mine".into())).await.err(), not_allowed);
        for stream in [scene.stream, channel, second] {
            scene.owner.audit(stream, 1, |_| {}).await.unwrap();
        }
    });
}

#[test]
fn a_ban_a_role_and_a_closing_hold_in_every_channel() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let channels = [scene.channel(Policy::Full).await, scene.channel(Policy::SinceJoin).await];
        let (bob, eve) = (scene.member().await, scene.member().await);
        let refusals =
            async |user| [refusal_of(user, channels[0]).await, refusal_of(user, channels[1]).await];
        assert_eq!(refusals(&eve).await, [None; 2]);
        scene.owner.ban(scene.stream, eve.id).await.unwrap();
        assert_eq!(refusals(&eve).await, [Some(Refusal::NotMember); 2]);
        assert!(eve.group.read(channels[0], guildhall_protocol::Window::newest(9)).await.is_err());

        scene.owner.set(channels[0], Setting::Rule(Rule::ReadOnly(true))).await.unwrap();
        assert_eq!(refusals(&bob).await, [Some(Refusal::ReadOnly), None]);
        scene.owner.set_role(scene.stream, bob.id, Role::Moderator).await.unwrap();
        assert_eq!(refusals(&bob).await, [None; 2]);
        scene.owner.set(scene.stream, Setting::Rule(Rule::Closed(true))).await.unwrap();
        assert_eq!(refusals(&bob).await, [Some(Refusal::GroupClosed); 2]);
        for channel in channels {
            scene.owner.audit(channel, 1, |_| {}).await.unwrap();
        }
    });
}

#[test]
fn a_channel_takes_nothing_that_belongs_to_a_roster() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channel, user) = (scene.channel(Policy::Full).await, scene.member().await.id);
        let history = Content::Set(Setting::History(Policy::SinceJoin));
        for content in [Content::Kick { user }, Content::Offer { user }, history] {
            let refused = scene.owner.write(channel, content).await.err();
            assert_eq!(refused, Some(Refusal::Misplaced.into()));
        }
    });
}

#[test]
fn a_purge_by_author_covers_every_channel_and_erases_the_text() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let channels = [scene.channel(Policy::Full).await, scene.channel(Policy::Full).await];
        let (bob, eve) = (scene.member().await, scene.member().await);
        for channel in channels {
            eve.group.send_text(channel, "buy-my-coin").await.unwrap();
            bob.group.send_text(channel, "kept").await.unwrap();
        }
        scene.owner.archive_channel(channels[1], true).await.unwrap();
        scene.owner.ban(scene.stream, eve.id).await.unwrap();
        let purged = scene.owner.purge_authors(scene.stream, &BTreeSet::from([eve.id]), 0).await;
        assert_eq!(purged, Ok(2));
        for channel in channels {
            assert_eq!(read_texts(&bob, channel).await, ["kept"]);
            assert_eq!(bob.group.audit(channel, 1, |_| {}).await.unwrap().progress.withheld, 1);
        }
        within(seconds(90), "erasure", || scene.first.files_with(b"buy-my-coin").is_empty()).await;
    });
}

#[test]
fn a_channels_name_can_be_purged() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let channel = scene.owner.create_channel("a-rude-name", Policy::Full).await.unwrap();
        let at = scene.owner.channels().await.unwrap()[0].1.created;
        scene.owner.purge(scene.stream, Vec::from_iter(Some(at..at + 1))).await.unwrap();
        assert_eq!(scene.owner.channels().await.unwrap()[0].1.name, "");
        within(seconds(90), "erasure", || scene.first.files_with(b"a-rude-name").is_empty()).await;
        scene.hand_off("second").await;
        scene.post(channel, "still here").await;
        scene.owner.audit(channel, 1, |_| {}).await.unwrap();
    });
}

#[test]
fn a_moderator_has_one_allowance_of_old_purges_for_all_channels() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let channels = [scene.channel(Policy::Full).await, scene.channel(Policy::Full).await];
        let moe = scene.member().await;
        scene.owner.set_role(scene.stream, moe.id, Role::Moderator).await.unwrap();
        for channel in channels {
            scene.repeat(channel, "old", 600).await;
        }
        scene.first.stop_all().await;
        scene.first.each(|node| node.set_clock_offset((RECENT_S + 60).into()));
        scene.first.start_all().await;
        crate::stage::leap(&scene.first).await;
        scene.first.server(0).confirm_time(scene.wire(None).now() + RECENT_S + 60).await.unwrap();
        let purge =
            async |channel, end| moe.group.purge(channel, Vec::from_iter(Some(1..end))).await.err();
        assert_eq!(purge(channels[0], 601).await, None);
        assert_eq!(purge(channels[1], 601).await, Some(Refusal::Guarded.into()));
        assert_eq!(purge(channels[1], 401).await, None);
    });
}

#[test]
fn a_channel_has_a_retention_of_its_own() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [brief, lasting] =
            [scene.channel(Policy::Full).await, scene.channel(Policy::Full).await];
        scene.owner.set(brief, Setting::RetentionS(Some(5))).await.unwrap();
        scene.post(brief, "expired").await;
        scene.post(lasting, "kept").await;
        sleep(seconds(400)).await;
        let bob = scene.member().await;
        assert_eq!(
            [read_texts(&bob, brief).await, read_texts(&bob, lasting).await],
            [vec![], vec!["kept"]]
        );
    });
}

#[test]
fn a_moderator_of_a_guarded_group_cannot_use_up_its_channels() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let bob = scene.member().await;
        scene.owner.set_role(scene.stream, bob.id, Role::Moderator).await.unwrap();
        let make = async |group: &guildhall_client::Group, count| {
            let all = (0..count).map(|_| group.create_channel("junk", Policy::Full));
            futures::future::join_all(all).await.into_iter().filter(Result::is_ok).count()
        };
        assert_eq!(make(&bob.group, 110).await, 100, "K2604");
        scene.first.crash_all();
        scene.first.start_all().await;
        let refused = bob.group.create_channel("junk", Policy::Full).await;
        assert_eq!(refused.err(), Some(Error::Refused(Refusal::Guarded)));
        sleep(25 * HOUR).await;
        assert_eq!(make(&scene.owner, 790).await, 790);
        assert_eq!(make(&bob.group, 20).await, 10, "the last are the owner's");
        assert_eq!(make(&scene.owner, 110).await, 100);
    });
}
