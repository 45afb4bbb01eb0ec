//! A source that hands on less than it has signed.

use guildhall_protocol::{Content, Policy, Refusal, Role, Setting};

use crate::harness::*;

/// Whether the group has gone to `target`, whatever the owner was told.
async fn hand_off(scene: &Scene, target: &Site) -> bool {
    let _ = scene.owner.hand_off(&target.hint()).await;
    target.status(target.leader()).groups == 1
}

#[test]
#[should_panic(expected = "K62: the banned member got a receipt of tenure 1")]
fn a_target_takes_no_copy_without_a_ban_for_which_the_owner_has_a_receipt() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (banned, second) = (scene.member().await, scene.site("second").await);
        scene.first.settle().await;
        let before = scene.first.back_up();
        scene.owner.ban(scene.stream, banned.id).await.unwrap();
        scene.first.restore(&before).await;

        if hand_off(&scene, &second).await
            && let Ok(receipt) = banned.group.send_text(scene.stream, "still here").await
        {
            panic!("K62: the banned member got a receipt of tenure {}", receipt.header().tenure);
        }
    });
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
