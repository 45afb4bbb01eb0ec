//! A server that has handed a group on, and goes on signing for it.

use guildhall_client::Error;
use guildhall_protocol::{HandoffOutcome, Header, Policy};

use crate::harness::*;
use crate::stage::*;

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

#[test]
#[should_panic(expected = "K60: two servers gave receipts for position 4 of tenure 1")]
fn the_order_of_a_failed_handoff_is_of_no_use_an_hour_after_the_next() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, third) = (scene.member().await, scene.site("third").await);
        part(&scene, &scene.first, &third);
        let hint = third.hint();
        let (failed, with_the_order) = tokio::join!(scene.owner.hand_off(&hint), async {
            sleep(seconds(1)).await;
            assert!(scene.first.is_in_phase("sending a copy"));
            scene.first.back_up()
        });
        assert_eq!(failed, Err(Error::HandoffFailed(HandoffOutcome::Stalled)));
        let _second = scene.hand_off("second").await;
        let saved = scene.owner.send_text(scene.stream, "true").await.unwrap();
        sleep(HOUR).await;

        // The first server offers the old order again. The third is honest.
        scene.world.heal();
        scene.first.restore(&with_the_order).await;
        sleep(seconds(60)).await;
        let Ok(rival) = member.group.send_text(scene.stream, "false").await else { return };
        let place = |header: &Header| (header.position, header.tenure);
        let (position, tenure) = place(rival.header());
        assert!(
            place(saved.header()) != (position, tenure),
            "K60: two servers gave receipts for position {position} of tenure {tenure}"
        );
    });
}
