//! A server that has handed a group on, and goes on signing for it.

use futures::{StreamExt, stream};
use guildhall_protocol::{Frame, Handoff, Policy, Record};
use guildhall_server::peers::PeerFrame;

use crate::harness::*;
use crate::stage::*;

/// The owner stopped waiting, orders the next handoff from another device, and no member has a home.
#[test]
#[should_panic(expected = "K60: a target that promised an hour ago serves a second tenure 1")]
fn a_promise_is_of_no_use_an_hour_after_the_next_handoff_although_nobody_tells_its_target() {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let other = scene.device(&key_of("owner"), <_>::default());
        let (third, wait, disks) = promise_and_part(&scene).await;
        wait.abort();
        scene.owner = other.group.clone();
        sleep(seconds(60)).await;
        let is_taken = is_taken_late(&scene, &third, &disks).await;
        assert!(!is_taken, "K60: a target that promised an hour ago serves a second tenure 1");
    });
}

#[test]
#[should_panic(expected = "K60: a member took a branch from the order of a failed handoff")]
fn a_member_takes_no_branch_that_a_source_and_a_target_sign_from_a_failed_order() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, chain) = (scene.member().await, scene.owner.chain().unwrap());
        let (target, outgoing) =
            (Mock::start(&scene, "mock", "mock:0"), scene.tenure_key(&scene.first, 0));
        assert!(scene.owner.hand_off(&target.hint).await.is_err());
        let _second = scene.hand_off("second").await;
        sleep(HOUR).await;

        let order = key_of("owner").sign(chain.order(target.hint.server));
        let PeerFrame::Accepted { succession, card, .. } = acceptance(order) else {
            unreachable!()
        };
        let record = Record::Handoff(Handoff::release(succession, &outgoing));
        let rival = (*chain).clone().appended(&[record]).unwrap();
        let shown = Frame::Chain(rival.part(0, Some(card))).to_bytes();
        scene.first.alter(move |_, _| stream::iter([shown.clone()]).boxed());
        let _ = member.group.snapshot().await;
        let is_taken = member.group.chain().as_deref() == Some(&rival);
        assert!(!is_taken, "K60: a member took a branch from the order of a failed handoff");
    });
}
