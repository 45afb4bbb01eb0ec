//! A guard lets a moderator clear a raid. The thief of their key should not get to clear the group.

use guildhall_client::Error;
use guildhall_protocol::limits::SENIOR_REMOVALS_MAX;
use guildhall_protocol::{Content, Policy, Refusal, Role};

use crate::harness::*;
use crate::stage::{DAY_S, boot_with_clocks};

async fn scene_with_thief() -> (Scene, User) {
    let scene = Scene::new(Policy::Full).await;
    let thief = scene.member().await;
    scene.owner.set_role(scene.stream, thief.id, Role::Moderator).await.unwrap();
    (scene, thief)
}

#[test]
fn a_moderator_cannot_purge_a_week_of_messages_that_no_raider_wrote() {
    run(async {
        let (scene, thief) = scene_with_thief().await;
        let end = scene.chatter(3 * 1024).await + 1;
        for start in [1, 2, 3].map(|part| end - part * 1024) {
            let ranges = Vec::from_iter(Some(start..start + 1024));
            let _ = thief.group.write(scene.stream, Content::Purge { ranges }).await;
        }
        let purged = scene.audit().await;
        assert_eq!(purged, 1024, "K442: the thief has purged more than a day's allowance");
    });
}

async fn pass_days(scene: &Scene, site: &Site, days: i64) {
    boot_with_clocks(site, days * DAY_S).await;
    site.server(0).confirm_time(scene.wire(None).now() + (days * DAY_S) as u32).await.unwrap();
    sleep(seconds(10)).await;
}

#[test]
fn a_moderator_removes_any_number_of_newcomers_and_only_a_few_seniors_in_a_day() {
    run(async {
        let (scene, thief) = scene_with_thief().await;
        let crowd = async || {
            let members = (0..SENIOR_REMOVALS_MAX + 2).map(|_| scene.member());
            futures::future::join_all(members).await
        };
        let (seniors, raiders) = (crowd().await, crowd().await);
        let ban = async |user: &User| thief.group.ban(scene.stream, user.id).await.map(drop);
        for raider in &raiders {
            ban(raider).await.unwrap();
        }
        pass_days(&scene, &scene.first, 8).await;
        thief.group.snapshot().await.unwrap();
        let (within, over) = seniors.split_at(SENIOR_REMOVALS_MAX as usize);
        for senior in within {
            ban(senior).await.unwrap();
        }
        let refused = Err(Error::Refused(Refusal::Guarded));
        assert_eq!(ban(&over[0]).await, refused, "K442: the thief bans on");
        assert_eq!(thief.group.time_out(over[0].id, HOUR).await.map(drop), refused);
        scene.owner.ban(scene.stream, over[1].id).await.unwrap();
        pass_days(&scene, &scene.first, 10).await;
        thief.group.snapshot().await.unwrap();
        ban(&over[0]).await.unwrap();
        scene.audit().await;
    });
}

#[test]
fn a_ban_frees_the_purge_of_a_raiders_messages_and_not_of_a_seniors() {
    for is_senior in [false, true] {
        run(async move {
            let (scene, thief) = scene_with_thief().await;
            let author = scene.member().await;
            pass_days(&scene, &scene.first, if is_senior { 8 } else { 6 }).await;
            author.group.snapshot().await.unwrap();
            let texts = (0..1100).map(|_| text("said"));
            let start = author.group.send_text(scene.stream, "first").await.unwrap().position();
            for content in texts {
                author.group.write(scene.stream, content).await.unwrap();
            }
            thief.group.snapshot().await.unwrap();
            thief.group.ban(scene.stream, author.id).await.unwrap();
            let purge = async |range| {
                let ranges = Vec::from_iter(Some(range));
                thief.group.write(scene.stream, Content::Purge { ranges }).await.map(drop)
            };
            purge(start..start + 1000).await.unwrap();
            assert_eq!(purge(start + 1000..start + 1100).await.is_err(), is_senior, "K442");
            scene.audit().await;
        });
    }
}

#[test]
fn neither_a_handoff_nor_a_rescue_renews_the_allowance_against_seniors_texts() {
    for is_rescue in [false, true] {
        run(async move {
            let (scene, thief) = scene_with_thief().await;
            let channel = scene.owner.create_channel("news", Policy::Full).await.unwrap();
            let streams = [scene.stream, channel, scene.circle(&[&thief]).await];
            scene.owner.set_role(streams[2], thief.id, Role::Moderator).await.unwrap();
            let mut ends = Vec::new();
            for stream in streams {
                ends.push(scene.repeat(stream, "a senior's", 1100).await + 1);
            }
            let mut purge = async |at: usize, count| {
                let ranges = Vec::from_iter(Some(ends[at] - count..ends[at]));
                thief.group.purge(streams[at], ranges).await.map(|_| ends[at] -= count)
            };
            let next = scene.site("next").await;
            if is_rescue {
                scene.owner.set_standby(Some(&next.hint())).await.unwrap();
            }
            for (at, count) in [(0, 300), (1, 700), (2, 1024)] {
                purge(at, count).await.unwrap();
            }
            sleep(seconds(10)).await;
            match is_rescue {
                true => drop(scene.owner.rescue(None).await.unwrap()),
                false => drop(scene.owner.hand_off(&next.hint()).await.unwrap()),
            }
            thief.group.snapshot().await.unwrap();
            for (at, count) in [(0, 25), (1, 25), (2, 1)] {
                assert_eq!(purge(at, count).await, Err(Refusal::Guarded.into()), "stream {at}");
            }
            purge(0, 24).await.unwrap();
            pass_days(&scene, &next, 2).await;
            thief.group.snapshot().await.unwrap();
            purge(0, 700).await.unwrap();
            purge(2, 76).await.unwrap();
        });
    }
}

#[test]
fn a_moderator_spends_no_allowance_that_a_confirmed_leap_would_renew() {
    run(async {
        let (scene, thief) = scene_with_thief().await;
        let (senior, said) = (scene.member().await, scene.say("a senior's").await);
        pass_days(&scene, &scene.first, 8).await;
        thief.group.snapshot().await.unwrap();
        let (raider, link) = (scene.user(), scene.owner.invite(&[scene.stream], HOUR, None).await);
        raider.group.join(&link.unwrap(), &<_>::default()).await.unwrap();
        let spam = raider.group.send_text(scene.stream, "spam").await.unwrap().position();
        boot_with_clocks(&scene.first, 10 * DAY_S).await;
        let purge =
            async |at| thief.group.purge(scene.stream, Vec::from_iter(Some(at..at + 1))).await;
        assert!(thief.group.kick(scene.stream, senior.id).await.is_err(), "a senior is kicked");
        assert!(purge(said).await.is_err(), "an old text is purged");
        thief.group.ban(scene.stream, raider.id).await.unwrap();
        purge(spam).await.unwrap();
        pass_days(&scene, &scene.first, 10).await;
        thief.group.snapshot().await.unwrap();
        thief.group.kick(scene.stream, senior.id).await.unwrap();
        purge(said).await.unwrap();
    });
}
