//! A server that has handed a group on, and goes on signing for it.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K61: the true history lacks a write with a receipt of tenure 0")]
fn a_member_who_missed_a_handoff_gets_no_receipt_from_the_former_authority() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        scene.first.settle().await;
        let before = scene.first.back_up();
        let second = scene.hand_off("second").await;
        sleep(seconds(600)).await;
        scene.first.restore(&before).await;

        member.group.add_hint(second.hint());
        let Ok(receipt) = member.group.send_text(scene.stream, "saved").await else { return };
        let saved = ids(&history(&scene.owner, scene.stream).await);
        assert!(
            saved.contains(&receipt.id()),
            "K61: the true history lacks a write with a receipt of tenure {}",
            receipt.header().tenure
        );
    });
}
