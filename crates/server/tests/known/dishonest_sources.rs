//! A source that hands on less than it has signed.

use guildhall_protocol::{Content, Policy, Refusal, Role, Setting};

use crate::harness::*;

/// Whether the group has gone to `target`, whatever the owner was told.
async fn hand_off(scene: &Scene, target: &Site) -> bool {
    let _ = scene.owner.hand_off(&target.hint()).await;
    target.status(target.leader()).groups == 1
}

#[test]
#[should_panic(expected = "K62: the refused entry got a receipt of tenure 1")]
fn a_refusal_holds_although_the_source_keeps_it_from_the_target() {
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

        if hand_off(&scene, &second).await
            && let Ok(receipt) = user.group.commit(entry).await
        {
            panic!("K62: the refused entry got a receipt of tenure {}", receipt.header().tenure);
        }
    });
}

#[test]
#[should_panic(expected = "K62: the target serves a history without a member's message")]
fn a_target_takes_no_copy_without_a_message_that_only_its_author_has_seen() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, second) = (scene.member().await, scene.site("second").await);
        scene.first.settle().await;
        let before = scene.first.back_up();
        let receipt = user.group.send_text(scene.stream, "saved").await.unwrap();
        scene.first.restore(&before).await;

        if hand_off(&scene, &second).await {
            let is_kept = ids(&history(&scene.owner, scene.stream).await).contains(&receipt.id());
            assert!(is_kept, "K62: the target serves a history without a member's message");
        }
    });
}

/// The source shows the owner no such circle, as if she had left it from another device.
#[test]
#[should_panic(expected = "K62: the target has none of the owner's circle")]
fn a_target_takes_no_copy_without_a_circle_that_the_owner_last_saw_ten_minutes_ago() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        scene.first.settle().await;
        let before = scene.first.back_up();
        let circle = scene.circle(&[]).await;
        scene.first.restore(&before).await;
        sleep(seconds(600)).await;

        if hand_off(&scene, &second).await {
            let written = scene.owner.send_text(circle, "still here").await;
            assert!(
                written != Err(Refusal::NoAccess.into()),
                "K62: the target has none of the owner's circle"
            );
        }
    });
}
