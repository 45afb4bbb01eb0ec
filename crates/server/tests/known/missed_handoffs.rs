//! A source's word that there has been no handoff is taken to stand for a while.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K61: the true history lacks a write with a receipt of tenure 0")]
fn a_hint_that_was_asked_just_before_a_handoff_is_asked_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, second) = (scene.member().await, scene.site("second").await);
        member.group.add_hint(second.hint());
        member.group.send_text(scene.stream, "before").await.unwrap();
        sleep(seconds(1)).await;
        let before = scene.first.back_up();
        scene.owner.hand_off(&second.hint()).await.unwrap();
        // It does not listen to its successor, which would tell it.
        crate::stage::part(&scene, &scene.first, &second);
        scene.first.restore(&before).await;

        let receipt = member.group.send_text(scene.stream, "saved").await.unwrap();
        let saved = ids(&history(&scene.owner, scene.stream).await);
        assert!(
            saved.contains(&receipt.id()),
            "K61: the true history lacks a write with a receipt of tenure {}",
            receipt.header().tenure
        );
    });
}
