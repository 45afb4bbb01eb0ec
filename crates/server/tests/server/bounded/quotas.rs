//! The members' quotas, at their defaults.

use futures::future::join_all;
use guildhall_client::{Error, View};
use guildhall_protocol::{
    Addressed, Content, Frame, InviteLink, Policy, Problem, PublicKey, Quota, Role, Rule, StreamId,
    Window,
};

use crate::bounded::growth::{circles, shrink};
use crate::harness::*;

/// A group so large that a newcomer has the least quota.
async fn large_scene() -> Scene {
    let scene = Scene::seeded(1, Policy::Full).await;
    join_all((0..2048).map(|_| scene.member())).await;
    scene
}

pub async fn quota_met(scene: &Scene, replica: usize, entries: Vec<Addressed>) -> Option<Quota> {
    let wire = scene.wire(None);
    match wire.call((&scene.first, replica), &wire.submit(entries)).await {
        Frame::Problem(Problem::OverQuota(quota)) => Some(quota),
        Frame::Verdicts(_) => None,
        other => panic!("{other:?}"),
    }
}

/// How many of 100 messages of 4 kB are taken, if they are sent at once.
async fn flood(scene: &Scene, user: &User, replica: usize) -> usize {
    let unique = || {
        format!("{:4000}", (scene.world.random() as &dyn guildhall_host::Random).below(u64::MAX))
    };
    let long = || vec![scene.wire(None).entry(&user.key, scene.stream, text(&unique()))];
    let answers = join_all((0..100).map(|_| quota_met(scene, replica, long()))).await;
    answers.iter().filter(|it| it.is_none()).count()
}

#[test]
fn a_newcomer_to_a_large_group_has_little_until_a_day_has_passed_or_they_moderate() {
    run(async {
        let scene = large_scene().await;
        let (raider, bot, wire) = (scene.member().await, scene.member().await, scene.wire(None));
        let longest = vec![wire.entry(&raider.key, scene.stream, text(&"x".repeat(4200)))];
        assert_eq!(quota_met(&scene, 0, longest).await, Some(Quota::Length { bytes_max: 4096 }));
        assert_eq!(flood(&scene, &raider, 0).await, 15);
        sleep(seconds(1)).await;
        assert_eq!(flood(&scene, &raider, 1).await + flood(&scene, &raider, 2).await, 0);
        assert!(scene.first.fired("member_bytes") > 0);
        raider.group.write(scene.stream, Content::Leave).await.unwrap();
        scene.join(&raider).await;
        assert_eq!(flood(&scene, &raider, 0).await, 0);
        raider.group.retract_all(scene.stream).await.unwrap();

        assert!(matches!(
            quota_met(&scene, 0, circles(&wire, &bot, 3)).await,
            Some(Quota::Circles { .. })
        ));
        scene.owner.set_role(scene.stream, bot.id, Role::Moderator).await.unwrap();
        sleep(seconds(1)).await;
        assert_eq!(quota_met(&scene, 0, circles(&wire, &bot, 200)).await, None);
        assert_eq!(flood(&scene, &bot, 0).await, 100);

        scene.first.crash_all();
        sleep(24 * HOUR).await;
        scene.first.start_all().await;
        crate::stage::leap(&scene.first).await;
        scene.say("a day has passed").await;
        assert_eq!(flood(&scene, &raider, 0).await, 100);
    });
}

#[test]
fn a_refused_entry_counts_once_however_often_it_is_sent() {
    run(async {
        let scene = large_scene().await;
        let (user, wire) = (scene.member().await, scene.wire(None));
        scene.owner.write(scene.stream, Rule::ReadOnly(true).into()).await.unwrap();
        let refused = vec![wire.entry(&user.key, scene.stream, text(&"x".repeat(4000)))];
        for _ in 0..30 {
            assert_eq!(quota_met(&scene, 0, refused.clone()).await, None);
        }
        scene.owner.write(scene.stream, Rule::ReadOnly(false).into()).await.unwrap();
        assert_eq!(flood(&scene, &user, 0).await, 14);
    });
}

#[test]
fn a_bot_that_comes_to_a_small_group_works_at_once() {
    run(async {
        let scene = Scene::seeded(1, Policy::Full).await;
        let bot = scene.member().await;
        let sent =
            join_all((0..10_000).map(|_| bot.group.send_text(scene.stream, "a result"))).await;
        assert!(sent.iter().all(Result::is_ok));
    });
}

#[test]
fn one_who_returns_to_a_large_group_takes_all_their_words_back_and_can_still_talk() {
    run(async {
        let scene = Scene::seeded(1, Policy::Full).await;
        let (user, stream) = (scene.member().await, scene.stream);
        let sent = join_all((0..3000).map(|_| user.group.send_text(stream, "a regret"))).await;
        assert!(sent.iter().all(Result::is_ok));
        user.group.leave(stream).await.unwrap();
        join_all((0..2048).map(|_| scene.member())).await;
        scene.join(&user).await;
        assert_eq!(flood(&scene, &user, 0).await, 0, "they are far past a newcomer's quota");
        let shown = user.group.read(stream, Window::NONE).await.unwrap().stream;
        let some = user.group.retractions(&shown, 0).await.unwrap().into_iter().take(1000);
        let retracted = join_all(some.map(|it| user.group.write(stream, it))).await;
        assert_eq!(retracted.iter().flatten().count(), 1000);

        scene.first.crash_all();
        sleep(12 * HOUR).await;
        scene.first.start_all().await;
        crate::stage::leap(&scene.first).await;
        scene.say("what they wrote no longer counts").await;
        assert!(user.group.retract_all(stream).await.unwrap() >= 2000);
        assert_eq!(user.group.retract_all(stream).await.unwrap(), 0);
        assert_eq!(flood(&scene, &user, 0).await, 15);
    });
}

#[test]
fn retracting_one_message_again_and_again_meets_the_quota() {
    run(async {
        let scene = large_scene().await;
        let (user, stream, wire) = (scene.member().await, scene.stream, scene.wire(None));
        let position = user.group.send_text(stream, "once").await.unwrap().position();
        let shown = user.group.read(stream, Window::NONE).await.unwrap().stream;
        let retraction = user.group.retractions(&shown, position).await.unwrap().remove(0);
        let repeats =
            || Vec::from_iter((0..100).map(|_| wire.entry(&user.key, stream, retraction.clone())));
        let mut taken = 0;
        for _ in 0..3 {
            let answers = join_all((0..20).map(|_| quota_met(&scene, 0, repeats()))).await;
            taken += 100 * answers.iter().filter(|it| it.is_none()).count();
            // A checkpoint forgets a short purged range.
            sleep(seconds(30)).await;
        }
        assert!((800..=900).contains(&taken), "{taken}");
    });
}

const NO_VIEW: View = View { first_screen: 0, streams: None, tail: None };

/// 100 raiders on 8 MiB, who stand for 5,000. Each has a circle, and the link is to them all.
async fn dens() -> (Scene, Vec<(User, StreamId)>, InviteLink) {
    let scene = Scene::seeded(1, Policy::Full).await;
    shrink(&scene.first, 8 << 20).await;
    let (mut dens, mut link) = (Vec::new(), scene.link.clone());
    for raider in join_all((0..100).map(|_| scene.member())).await {
        let circle = raider.group.create_circle("den", Policy::Full).await.unwrap();
        link.invites.extend(raider.group.invite(&[circle], HOUR, None).await.unwrap().invites);
        dens.push((raider, circle));
    }
    (scene, dens, link)
}

async fn assert_that_the_group_goes_on(scene: &Scene) {
    assert!(scene.first.fired("group_memory") > 0, "the raiders have met no limit");
    let circle = scene.owner.create_circle("lobby", Policy::Full).await.unwrap();
    let link = scene.owner.invite(&[scene.stream, circle], HOUR, None).await.unwrap();
    for _ in 0..100 {
        let user = scene.user();
        user.group.join(&link, &NO_VIEW).await.unwrap();
        user.group.send_text(circle, "hello").await.unwrap();
    }
}

#[test]
fn raiders_in_each_others_circles_leave_room_for_newcomers_and_show_no_hidden_circle() {
    run(async {
        let (scene, dens, link) = dens().await;
        let (keeper, outsider) = (scene.member().await, scene.member().await);
        let hidden = keeper.group.create_circle("hidden", Policy::Full).await.unwrap();
        let invite = async || keeper.group.invite(&[hidden], HOUR, None).await.unwrap();
        let (open, paused, banned) = (invite().await, invite().await, scene.member().await);
        keeper.group.pause_invite(hidden, paused.invites[0].1.public(), true).await.unwrap();
        keeper.group.ban(hidden, banned.id).await.unwrap();
        let mut absent = open.clone();
        absent.invites[0].0 = StreamId([7; 32]);
        for (raider, _) in &dens {
            drop(raider.group.join(&link, &NO_VIEW).await);
        }
        assert_that_the_group_goes_on(&scene).await;
        let tries =
            [(&outsider, &absent), (&outsider, &paused), (&banned, &open), (&scene.user(), &open)];
        for (user, link) in tries {
            let joined = user.group.join(link, &NO_VIEW).await.map(drop);
            assert!(matches!(joined, Err(Error::InviteInvalid | Error::NotMember)), "{joined:?}");
        }
    });
}

#[test]
fn raiders_who_ban_made_up_keys_from_their_circles_leave_room_for_newcomers() {
    run(async {
        let (scene, dens, _) = dens().await;
        let wire = scene.wire(None);
        for (raider, den) in &dens {
            let ban =
                |it| wire.entry(&raider.key, *den, Content::Ban { user: PublicKey([it; 32]) });
            wire.call((&scene.first, 0), &wire.submit((1..=100).map(ban).collect())).await;
        }
        assert_that_the_group_goes_on(&scene).await;
    });
}
