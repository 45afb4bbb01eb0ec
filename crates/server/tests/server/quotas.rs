//! The members' quotas, at their defaults.

use futures::future::join_all;
use guildhall_protocol::{Addressed, Content, Frame, Problem, Quota, Role, Rule};

use crate::growth::circles;
use crate::harness::*;

/// A group so large that a newcomer has the least quota.
async fn large_scene() -> Scene {
    let scene = Scene::with_quotas(1).await;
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
        let scene = Scene::with_quotas(1).await;
        let bot = scene.member().await;
        let sent =
            join_all((0..10_000).map(|_| bot.group.send_text(scene.stream, "a result"))).await;
        assert!(sent.iter().all(Result::is_ok));
    });
}
