//! A leave that had no answer does not undo what its user decided later on another device.

use guildhall_client::{Options, View};
use guildhall_protocol::{Content, Policy, Refusal};

use crate::harness::*;

#[test]
fn a_leave_with_no_answer_cannot_land_after_a_join_on_another_device() {
    for (is_circle, hands_off) in [(false, false), (true, false), (false, true)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let member = scene.member().await;
            let circle = scene.circle(&[&member]).await;
            let link =
                scene.owner.invite(&[scene.stream, circle], seconds(999), None).await.unwrap();
            let stream = if is_circle { circle } else { scene.stream };
            let leave = member.group.sign(stream, Content::Leave).await.unwrap();
            let phone = scene.device(&member.key, Options::default()).group;
            phone.join(&link, &View::default()).await.unwrap();
            let _second = if hands_off { Some(scene.hand_off("second").await) } else { None };
            let is_in = async || phone.snapshot().await.is_ok_and(|it| it.stream(stream).is_some());
            scene.owner.submit(vec![leave]).await.unwrap();
            assert!(is_in().await, "a late leave has undone a join");
            // A new one lands, even within the second of the join.
            phone.leave(stream).await.unwrap();
            assert!(!is_in().await);
        });
    }
}

#[test]
fn a_leave_that_finds_nobody_outdates_an_earlier_join_from_any_device() {
    for is_circle in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (user, stream) = match is_circle {
                true => (scene.member().await, scene.circle(&[]).await),
                false => (scene.user(), scene.stream),
            };
            let link = scene.owner.invite(&[stream], HOUR, None).await.unwrap();
            let join =
                Content::join(link.group, stream, &link.invites[0].1, user.id, <_>::default());
            let late = scene.wire(None).entry(&user.key, stream, join);
            user.group.leave(stream).await.unwrap_err();
            let _second = scene.hand_off("second").await;
            let verdicts = scene.owner.submit(vec![late]).await.unwrap();
            assert_eq!(verdicts.results()[0].err(), Some(Refusal::WrongTurn(0)));

            user.group.leave(stream).await.unwrap_err();
            let session = user.group.join(&link, &<_>::default()).await.unwrap();
            assert!(session.snapshot().stream(stream).is_some());
        });
    }
}

#[test]
fn strangers_who_leave_share_one_allowance() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let leave = async |number: u32| {
            let stranger = key_of(&format!("stranger {number}"));
            let entry = scene.wire(None).entry(&stranger, scene.stream, Content::Leave);
            scene.owner.submit(vec![entry]).await.unwrap().results()[0].err()
        };
        for number in 0..256 {
            assert_eq!(leave(number).await, Some(Refusal::NotMember));
        }
        assert_eq!(leave(256).await, Some(Refusal::Unsettled));
        scene.member().await;
        sleep(seconds(125)).await;
        assert_eq!(leave(257).await, Some(Refusal::NotMember));
    });
}

/// K782
#[test]
fn a_member_who_has_used_up_their_refusals_still_outdates_a_leave() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let leave = member.group.sign(scene.stream, Content::Leave).await.unwrap();
        let ban = || Content::Ban { user: scene.owner.client().user() };
        for _ in 0..1024 {
            let refused = member.group.sign(scene.stream, ban()).await.unwrap();
            member.group.submit(vec![refused]).await.unwrap();
        }
        let phone = scene.device(&member.key, Options::default()).group;
        phone.join(&scene.link, &View::default()).await.unwrap();
        _ = scene.owner.submit(vec![leave]).await;
        assert!(phone.snapshot().await.is_ok(), "a late leave has undone a join");
    });
}
