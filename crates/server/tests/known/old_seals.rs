//! No seal comes from below a reader's floor, where it shows how long the stream was at a handoff.

use guildhall_protocol::{Frame, Operation, Policy, Verdict};

use crate::harness::*;

/// The answer to a member who has joined after two handoffs, and reads only from there.
async fn answer_to_a_latecomer(operation: impl FnOnce(&Scene) -> Operation) -> Frame {
    let scene = Scene::new(Policy::SinceJoin).await;
    let _second = scene.hand_off("second").await;
    let third = scene.hand_off("third").await;
    let (last_before, member) = (scene.say("before").await, scene.member().await);
    assert!(history(&member.group, scene.stream).await[0].position() > last_before);
    let mut wire = scene.wire(None);
    wire.tenure = 2;
    wire.call((&third, 0), &wire.ask(&member.key, operation(&scene))).await
}

#[test]
#[should_panic(expected = "K1461: a seal from below the floor is given for the asking")]
fn a_member_who_shows_no_head_of_a_tenure_below_their_floor_is_not_given_its_seal() {
    let answer = run(answer_to_a_latecomer(|it| Operation::Seal { stream: it.stream, tenure: 0 }));
    let is_given = matches!(verdicts(&answer), [Verdict::Seal(Some(_))]);
    assert!(!is_given, "K1461: a seal from below the floor is given for the asking");
}

#[test]
#[should_panic(expected = "K1461: the snapshot has a seal from below the floor")]
fn a_snapshot_has_no_seal_from_below_its_readers_floor() {
    let answer = run(answer_to_a_latecomer(|_| open(Vec::new(), None)));
    let Frame::Snapshot { streams, .. } = answer else { panic!("{answer:?}") };
    assert!(streams[0].seal.is_none(), "K1461: the snapshot has a seal from below the floor");
}
