//! Channels through restarts, handoffs, rescues and losses.

use guildhall_client::Event;
use guildhall_protocol::{Policy, Refusal, Role, Setting};

use super::{read_texts, refusal_of};
use crate::harness::*;
use crate::saved::standbys::Guarded;
use crate::stage::part;

#[test]
fn commits_of_those_who_have_since_lost_their_rights_outlast_restarts_and_handoffs() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let channel = scene.channel(Policy::SinceJoin).await;
        scene.repeat(channel, "early", 300).await;
        let (bob, moe) = (scene.resident(&scene.home("home").await).await, scene.member().await);
        let mut session = scene.join_following(&bob, &[channel]).await;
        scene.owner.set_role(scene.stream, moe.id, Role::Moderator).await.unwrap();
        moe.group.set(channel, Setting::Topic("by moe".into())).await.unwrap();
        moe.group.send_text(channel, "moe").await.unwrap();
        scene.owner.ban(scene.stream, moe.id).await.unwrap();

        scene.first.stop_all().await;
        scene.first.start_all().await;
        scene.post(channel, "restarted").await;
        let second = scene.hand_off("second").await;
        scene.post(channel, "moved").await;
        second.crash_all();
        second.start_all().await;
        scene.owner.hand_off(&scene.first.hint()).await.unwrap();
        let last = scene.post(channel, "back").await;

        let all = ["moe", "restarted", "moved", "back"];
        assert_eq!(texts(&delivered(&reach(&mut session, channel, last).await, channel)), all);
        assert_eq!(read_texts(&bob, channel).await, all);
        assert_eq!(refusal_of(&moe, channel).await, Some(Refusal::NotMember));
        scene.owner.audit(channel, 1, |_| {}).await.unwrap();
    });
}

#[test]
fn a_rescue_keeps_the_channels_that_the_standby_had() {
    run(async {
        let it = Guarded::new().await;
        let (scene, bob) = (&it.scene, &it.member);
        let channel = scene.channel(Policy::SinceJoin).await;
        let mut session = scene.join_following(bob, &[channel]).await;
        bob.group.send_text(channel, "kept").await.unwrap();
        sleep(seconds(2)).await;
        part(scene, &scene.first, &it.standby);
        let lost = scene.post(channel, "lost").await;
        reach(&mut session, channel, lost).await;
        let gone = scene.channel(Policy::Full).await;

        it.rescue().await;
        let last = scene.post(channel, "after").await;
        let events = reach(&mut session, channel, last).await;
        let is_told = |event: &Event| matches!(event, Event::Lost { stream, positions } if (*stream, positions.start) == (channel, lost));
        assert!(events.iter().any(is_told));
        assert_eq!(read_texts(bob, channel).await, ["kept", "after"]);
        assert_eq!(refusal_of(bob, gone).await, Some(Refusal::NoAccess));
        assert_eq!(bob.group.channels().await.unwrap().len(), 1);
        scene.owner.audit(channel, 1, |_| {}).await.unwrap();
    });
}

#[test]
fn a_follower_of_a_channel_that_a_loss_takes_is_told_and_goes_on() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (kept, bob) = (scene.channel(Policy::SinceJoin).await, scene.user());
        let mut session = scene.join_following(&bob, &[kept]).await;
        let meanwhile = async {
            let gone = scene.channel(Policy::Full).await;
            session.follow(gone, None, 10).unwrap();
            reach(&mut session, gone, scene.post(gone, "lost").await).await;
            gone
        };
        let gone = scene.losing(meanwhile).await;
        let events = reach(&mut session, kept, scene.post(kept, "after").await).await;
        assert!(
            events.iter().any(|it| matches!(it, Event::Lost { stream, .. } if *stream == gone))
        );
        let newcomer = scene.member().await;
        scene.post(kept, "newer").await;
        assert_eq!(read_texts(&newcomer, kept).await, ["newer"]);
        scene.hand_off("second").await;
        scene.owner.audit(kept, 1, |_| {}).await.unwrap();
    });
}

#[test]
fn a_lost_channel_that_is_made_again_much_later_takes_every_members_lost_messages() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (bob, ada) = (scene.member().await, scene.user());
        let mut session = scene.join(&ada).await;
        let meanwhile = async {
            let gone = scene.channel(Policy::Full).await;
            session.follow(gone, None, 10).unwrap();
            let position = bob.group.send_text(gone, "lost").await.unwrap().position();
            reach(&mut session, gone, position).await;
            gone
        };
        let gone = scene.losing(meanwhile).await;
        sleep(seconds(600)).await;
        for group in [&scene.owner, &bob.group] {
            group.snapshot().await.unwrap();
            for lost in group.lost() {
                group.repeat(&lost).await.expect("K1945");
            }
        }
        let position = scene.post(gone, "new").await;
        assert_eq!(read_texts(&bob, gone).await, ["lost", "new"]);
        ada.group.follow(gone).unwrap();
        drop(session);
        let mut session = ada.group.resume(&<_>::default()).await.unwrap();
        let events = reach(&mut session, gone, position).await;
        assert_eq!(texts(&delivered(&events, gone)), ["lost", "new"]);
        scene.owner.audit(gone, 1, |_| {}).await.unwrap();
    });
}

#[test]
fn a_backup_has_the_channels() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channel, bob) = (scene.channel(Policy::Full).await, scene.member().await);
        bob.group.send_text(channel, "kept").await.unwrap();
        let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
        keeper.back_up().await.unwrap();
        keeper.check().await.unwrap();
        keeper.restore(&scene.first, &[0, 1, 2]).await;
        scene.first.server(1).reopen(true).await.unwrap();
        scene.post(channel, "after").await;
        assert_eq!(read_texts(&bob, channel).await, ["kept", "after"]);
    });
}

#[test]
fn lost_writes_are_repeated_in_a_channel_that_is_not_followed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channel, bob) = (scene.channel(Policy::Full).await, scene.member().await);
        let regret = bob.group.send_text(channel, "regret").await.unwrap().position();
        let meanwhile = async {
            bob.group.retract(channel, regret).await.unwrap();
            bob.group.send_text(channel, "lost").await.unwrap();
        };
        scene.losing(meanwhile).await;
        crate::saved::repeats::repeat_all(&bob.group).await.unwrap();
        assert_eq!(read_texts(&bob, channel).await, ["lost"]);
    });
}

#[test]
fn fronts_carry_channels_from_each_readers_floor_through_a_handoff_and_a_ban() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, channel) = (scene.site("home").await, scene.channel(Policy::SinceJoin).await);
        let fronts = Fronts::new(&scene, &home, 3).await;
        let mut readers = Vec::new();
        for number in 0..6 {
            let user = fronts.resident(&scene).await;
            let session = scene.join_following(&user, &[channel]).await;
            scene.post(channel, &number.to_string()).await;
            readers.push((user, session));
        }
        assert!(fronts.open_tails().iter().filter(|it| **it > 0).count() > 1);
        let (banned, mut ended) = readers.remove(0);
        scene.owner.ban(scene.stream, banned.id).await.unwrap();
        scene.post(channel, "6").await;
        let _second = scene.hand_off("second").await;
        let last = scene.post(channel, "7").await;
        for ((user, session), first) in readers.iter_mut().zip(1..) {
            let expected = Vec::from_iter((first..=7).map(|it: u32| it.to_string()));
            assert_eq!(texts(&delivered(&reach(session, channel, last).await, channel)), expected);
            assert_eq!(read_texts(user, channel).await, expected);
        }
        let mut events = Vec::new();
        while let Ok(Some(event)) = ended.next().await {
            events.push(event);
        }
        assert!(texts(&delivered(&events, channel)).iter().all(|it| it.as_str() < "6"));
    });
}

#[test]
fn changes_of_role_keep_no_memory_at_an_authority_a_standby_or_a_target() {
    lift_quotas();
    run(async {
        let it = crate::saved::standbys::Guarded::new().await;
        let (scene, role) = (&it.scene, guildhall_protocol::Role::Moderator);
        let (idle, busy) = (scene.channel(Policy::Full).await, scene.channel(Policy::Full).await);
        let churn = async || {
            for _ in 0..320 {
                scene.owner.set_role(scene.stream, it.member.id, role).await.unwrap();
            }
            it.member.group.send_text(busy, "hello").await.unwrap();
            // Their retries expire.
            sleep(seconds(1200)).await;
        };
        let held = |site: &Site| site.status(0).group_memory_bytes;
        churn().await;
        let before = [&scene.first, &it.standby].map(held);
        churn().await;
        for (site, before) in [&scene.first, &it.standby].into_iter().zip(before) {
            assert!(held(site) < before + 320 * 50, "K2603: {} after {before}", held(site));
        }
        scene.owner.kick(scene.stream, it.member.id).await.unwrap();
        let second = scene.hand_off("second").await;
        sleep(seconds(1200)).await;
        assert!(held(&second) < before[0] + 320 * 150, "K2603: {} at a target", held(&second));
        assert_eq!(texts(&history(&scene.owner, busy).await), ["hello"; 2]);
        scene.post(idle, "first").await;
        scene.owner.audit(busy, 1, |_| {}).await.unwrap();
    });
}
