//! What a liar can still do: limits that `docs/promises.md` states, and
//! the open bugs beside them.

use futures::StreamExt;
use guildhall_client::{Error, View};
use guildhall_protocol::{Content, Frame, Policy, Refusal, Role, Setting, Status, decode_message};

use crate::harness::*;
use crate::stage::part;

async fn resident() -> (Scene, Site, User) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let user = scene.resident(&home).await;
    scene.join(&user).await;
    (scene, home, user)
}

/// What a tail delivers within `spell` of some news, if its home says only that it is idle.
async fn heard_past_a_muting_home(spell: Duration) -> Vec<String> {
    let (scene, home, user) = resident().await;
    let mute = |frame: bytes::Bytes| match decode_message(&frame[4..]) {
        Ok(Frame::Tail(_)) => Frame::Status(Status::Idle).to_bytes(),
        _ => frame,
    };
    home.alter(move |_, response| response.map(mute).boxed());
    let mut session = user.group.resume(&View::default()).await.unwrap();
    catch_up(&mut session).await;
    assert!(session.is_via_home());
    scene.say("news").await;
    texts(&delivered(&read_for(&mut session, spell).await, scene.stream))
}

#[test]
fn a_home_cannot_make_a_busy_stream_look_idle_past_the_next_spot_check() {
    assert_eq!(run(heard_past_a_muting_home(seconds(131))), ["news"]);
}

#[test]
#[should_panic(expected = "K66: the tail looks idle")]
fn a_home_cannot_make_a_busy_stream_look_idle_for_long() {
    assert!(run(heard_past_a_muting_home(seconds(50))) == ["news"], "K66: the tail looks idle");
}

/// Whether the group has gone to `target`, whatever the owner was told.
async fn hand_off(scene: &Scene, target: &Site) -> bool {
    let _ = scene.owner.hand_off(&target.hint()).await;
    target.status(target.leader()).groups == 1
}

#[test]
fn a_refusal_that_the_source_keeps_from_the_target_does_not_hold_there() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, second) = (scene.member().await, scene.site("second").await);
        scene.first.settle().await;
        let before = scene.first.back_up();
        let topic = Content::Set(Setting::Topic("refused".into()));
        let entry = user.group.sign(scene.stream, topic).await.unwrap();
        assert_eq!(user.group.commit(entry.clone()).await, Err(Refusal::NotAllowed.into()));
        scene.first.restore(&before).await;
        scene.owner.set_role(scene.stream, user.id, Role::Moderator).await.unwrap();

        assert!(hand_off(&scene, &second).await);
        assert_eq!(user.group.commit(entry).await.unwrap().header().tenure, 1);
    });
}

#[test]
fn a_target_takes_a_copy_without_a_message_that_only_its_author_has_seen() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, second) = (scene.member().await, scene.site("second").await);
        scene.first.settle().await;
        let before = scene.first.back_up();
        let receipt = user.group.send_text(scene.stream, "saved").await.unwrap();
        scene.first.restore(&before).await;

        assert!(hand_off(&scene, &second).await);
        assert!(!ids(&history(&scene.owner, scene.stream).await).contains(&receipt.id()));
        let error = user.group.snapshot().await.unwrap_err();
        let is_told = matches!(error, Error::Forked(_) | Error::Lied { .. });
        assert!(is_told, "the author is not told: {error:?}");
    });
}

/// The source shows the owner no such circle, as if she had left it from another device.
#[test]
#[should_panic(expected = "K62: the target serves without the circle")]
fn a_target_takes_no_copy_without_a_circle_that_the_owner_last_saw_ten_minutes_ago() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        scene.first.settle().await;
        let before = scene.first.back_up();
        scene.circle(&[]).await;
        scene.first.restore(&before).await;
        sleep(seconds(600)).await;

        assert!(!hand_off(&scene, &second).await, "K62: the target serves without the circle");
    });
}

#[test]
#[should_panic(expected = "K62: the target serves without the message")]
fn a_target_takes_no_copy_without_a_message_that_a_home_has_relayed() {
    run(async {
        let (scene, home, user) = resident().await;
        let second = scene.site("second").await;
        let mut session = user.group.resume(&View::default()).await.unwrap();
        scene.first.settle().await;
        let before = scene.first.back_up();
        let receipt = user.group.send_text(scene.stream, "saved").await.unwrap();
        reach(&mut session, scene.stream, receipt.position()).await;
        // A liar does not heed its witness.
        part(&scene, &scene.first, &home);
        scene.first.restore_as_liar(&before).await;

        assert!(!hand_off(&scene, &second).await, "K62: the target serves without the message");
    });
}
