//! A link or a limit admits no more than it says, and nobody can spoil it for others.

use guildhall_client::{Error, Raid, View};
use guildhall_protocol::*;

use crate::bounded::growth::shrink;
use crate::harness::*;
use crate::saved::standbys::Guarded;

/// How many streams `user` is in, after a try at `link`.
pub async fn streams_after(user: &User, link: &InviteLink) -> usize {
    let _ = user.group.join(link, &View::default()).await;
    match user.group.snapshot().await {
        Err(Error::NotMember) => 0,
        snapshot => snapshot.unwrap().streams().len(),
    }
}

fn join_by(scene: &Scene, user: PublicKey, name: &str) -> Content {
    let (invite, profile) = (&scene.link.invites[0].1, Profile { name: name.into(), home: None });
    Content::join(scene.owner.id(), scene.stream, invite, user, profile)
}

#[test]
fn a_link_that_is_cut_apart_admits_one_person_for_each_use_also_after_a_handoff_or_a_rescue() {
    for is_rescued in [false, true] {
        run(async {
            let it = Guarded::new().await;
            let scene = &it.scene;
            let streams = [scene.stream, scene.circle(&[]).await, scene.circle(&[]).await];
            let invite = || scene.owner.invite(&streams, HOUR, Some(1));
            let (link, twin) = tokio::try_join!(invite(), invite()).unwrap();
            let piece =
                async |at: usize| scene.owner.link(vec![link.invites[at].clone()]).await.unwrap();
            let (first, second) = (scene.member().await, scene.member().await);
            assert_eq!(streams_after(&first, &piece(1).await).await, 2);
            sleep(seconds(2)).await;
            match is_rescued {
                true => _ = it.rescue().await,
                false => _ = scene.owner.move_to(&it.standby.hint()).await.unwrap(),
            }
            assert_eq!(streams_after(&scene.user(), &piece(0).await).await, 0);
            assert_eq!(streams_after(&second, &piece(2).await).await, 1);
            assert_eq!(streams_after(&first, &piece(2).await).await, 3);
            let twin = scene.owner.link(twin.invites).await.unwrap();
            assert_eq!(streams_after(&scene.user(), &twin).await, 3);
        });
    }
}

#[test]
fn a_rate_that_holds_someone_back_from_a_circle_keeps_their_place_there() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (ann, bob, cat) = (scene.member().await, scene.user(), scene.member().await);
        let streams = [scene.stream, scene.circle(&[]).await];
        let link = scene.owner.invite(&streams, HOUR, Some(2)).await.unwrap();
        for (stream, key) in &link.invites {
            scene.owner.rate_invite(*stream, key.public(), Some(1)).await.unwrap();
        }
        assert_eq!([streams_after(&ann, &link).await, streams_after(&bob, &link).await], [2, 1]);
        sleep(seconds(62)).await;
        assert_eq!([streams_after(&cat, &link).await, streams_after(&bob, &link).await], [1, 2]);
    });
}

#[test]
fn a_tied_invites_salt_looks_like_any_other() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let circles = [scene.circle(&[]).await, scene.circle(&[]).await, scene.circle(&[]).await];
        scene.owner.invite(&circles, HOUR, Some(5)).await.unwrap();
        let salt = async |circle| {
            history(&scene.owner, circle).await.last().unwrap().entry().unwrap().salt
        };
        let (one, other) = (salt(circles[1]).await, salt(circles[2]).await);
        let shared = one.iter().zip(other).skip(6).filter(|(a, b)| *a == b).count();
        assert!(shared < 3, "{one:?} and {other:?}");
    });
}

/// As after `lost --repeat --only`.
#[test]
fn a_link_has_one_count_in_whatever_order_its_invites_land() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let streams = [scene.stream, scene.circle(&[]).await];
        let terms = InviteTerms { expires: scene.wire(None).now() + 3600, uses: Some(1) };
        for (early, is_used_between) in [(1, false), (1, true), (0, true)] {
            let keys = [0, 1].map(|it| key_of(&format!("{it} {early} {is_used_between}")));
            let users = [scene.user(), scene.member().await];
            let publish = async |at: usize| {
                let invite = Content::Invite { key: keys[at].public(), terms };
                let mut sent = scene.owner.sign(streams[at], invite).await.unwrap();
                if at > 0 {
                    let entry = sent.entry.tied_to(&keys[0].public());
                    sent.entry = entry.signed(&key_of("owner"), scene.owner.id(), streams[at]);
                }
                scene.owner.commit(sent).await.unwrap();
            };
            let join = async |at: usize| {
                let link = scene.owner.link(vec![(streams[at], keys[at].clone())]).await.unwrap();
                users[at]
                    .group
                    .join(&link, &View::default())
                    .await
                    .is_ok_and(|it| it.snapshot().streams().len() > at)
            };
            publish(early).await;
            assert!(!is_used_between || join(early).await);
            publish(1 - early).await;
            assert!(is_used_between || join(early).await);
            assert!(
                !join(1 - early).await,
                "K1119: one use has admitted two, {early} {is_used_between}"
            );
        }
    });
}

#[test]
fn a_popular_link_is_no_flood_and_its_count_goes_when_it_is_revoked() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        shrink(&scene.first, 2 << 20).await;
        let streams = [scene.stream, scene.circle(&[]).await];
        let link = scene.owner.invite(&streams, HOUR, Some(1000)).await.unwrap();
        for _ in 0..150 {
            assert_eq!(streams_after(&scene.user(), &link).await, 2);
        }
        scene.owner.invite(&streams, HOUR, Some(1)).await.unwrap();
        let before = scene.first.status(0).group_memory_bytes;
        for (stream, key) in &link.invites {
            scene.owner.write(*stream, Content::Revoke { key: key.public() }).await.unwrap();
        }
        sleep(seconds(2)).await;
        assert!(scene.first.status(0).group_memory_bytes < before - 150 * 100);
    });
}

#[test]
fn far_deadlines_spoil_a_link_neither_for_a_former_member_nor_for_a_fast_clock() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (former, wire) = (scene.member().await, scene.wire(None));
        former.group.leave(scene.stream).await.unwrap();
        let answer = async |key: &SecretKey, deadline| {
            let join =
                wire.entry_until(key, scene.stream, join_by(&scene, key.public(), ""), deadline);
            refusal(&wire.call((&scene.first, 0), &wire.submit(vec![join])).await)
        };
        for _ in 0..64 {
            assert_eq!(answer(&key_of("stranger"), Time::MAX).await, Some(Refusal::DeadlineTooFar));
        }
        assert_eq!(answer(&key_of("stranger"), Time::MAX).await, Some(Refusal::Unsettled));
        assert_eq!(answer(&key_of("fast"), wire.now() + 3600).await, Some(Refusal::DeadlineTooFar));
        assert_eq!(answer(&former.key, Time::MAX).await, Some(Refusal::DeadlineTooFar));
        scene.join(&former).await;
    });
}

#[test]
fn coming_back_under_a_new_name_counts_as_a_change_of_name() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, stream) = (scene.member().await, scene.stream);
        scene.owner.write(stream, Rule::SlowS(600).into()).await.unwrap();
        let come_back = |name| user.group.write(stream, join_by(&scene, user.id, name));
        user.group.leave(stream).await.unwrap();
        come_back("one").await.unwrap();
        user.group.leave(stream).await.unwrap();
        assert!(matches!(come_back("two").await, Err(Error::Refused(Refusal::SlowMode(_)))));
        sleep(seconds(600)).await;
        come_back("two").await.unwrap();
        scene.audit().await;
    });
}

#[test]
fn the_wait_after_a_retracted_message_outlasts_a_handoff() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, stream) = (scene.member().await.group, scene.stream);
        scene.owner.write(stream, Rule::SlowS(600).into()).await.unwrap();
        user.retract(stream, user.send_text(stream, "one").await.unwrap().position())
            .await
            .unwrap();
        let second = scene.hand_off("second").await;
        second.crash_all();
        second.start_all().await;
        let early = user.send_text(stream, "two").await;
        assert!(matches!(early, Err(Error::Refused(Refusal::SlowMode(_)))), "{early:?}");
        sleep(seconds(600)).await;
        user.send_text(stream, "two").await.unwrap();
    });
}

#[test]
fn a_circle_that_is_passed_to_someone_leaves_them_their_quota() {
    run(async {
        let mut config = config("first", 3);
        config.quotas.circles = Some(1);
        let scene = Scene::configured(1, config, Policy::Full).await;
        let (giver, taker) = (scene.member().await.group, scene.member().await);
        let gift = giver.create_circle("gift", Policy::Full).await.unwrap();
        giver.add(gift, taker.id).await.unwrap();
        taker.group.accept(gift).await.unwrap();
        giver.pass_ownership(gift, taker.id).await.unwrap();
        taker.group.create_circle("first", Policy::Full).await.unwrap();
        taker.group.create_circle("second", Policy::Full).await.unwrap_err();
    });
}

#[test]
fn a_ban_that_is_refused_keeps_no_raiders_message_from_being_purged() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (moderator, stream) = (scene.member().await, scene.stream);
        scene.owner.set_role(stream, moderator.id, Role::Moderator).await.unwrap();
        scene.owner.write(stream, Rule::Guarded(true).into()).await.unwrap();
        let raiders = [scene.member().await, scene.member().await];
        let den = raiders[0].group.create_circle("den", Policy::Full).await.unwrap();
        raiders[0].group.add(den, moderator.id).await.unwrap();
        moderator.group.accept(den).await.unwrap();
        for raider in &raiders {
            raider.group.send_text(stream, "spam").await.unwrap();
        }
        let invite = scene.link.invites[0].1.public();
        let raid = Raid { stream, invite, since: 0, spared: <_>::default() };
        let cleared = moderator.group.clear_raid(&raid).await.unwrap();
        assert_eq!((cleared.banned, cleared.unbanned), (1, vec![raiders[0].id]));
        assert!(texts(&history(&scene.owner, stream).await).is_empty());
    });
}

#[test]
fn a_raid_is_not_cleared_while_its_spam_stays_in_a_circle_that_the_moderator_only_reads() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (moderator, stream) = (scene.member().await, scene.stream);
        scene.owner.set_role(stream, moderator.id, Role::Moderator).await.unwrap();
        let raider = scene.member().await;
        let (spoilt, _clean) =
            (scene.circle(&[&moderator, &raider]).await, scene.circle(&[&moderator]).await);
        raider.group.send_text(spoilt, "spam").await.unwrap();
        let invite = scene.link.invites[0].1.public();
        let raid = Raid { stream, invite, since: 0, spared: <_>::default() };
        let cleared = moderator.group.clear_raid(&raid).await.unwrap();
        assert_eq!((cleared.unmoderated.len(), cleared.unpurged), (2, vec![spoilt]));
    });
}
