//! What a liar once showed a member should not keep them from the truth.

use guildhall_client::Options;
use guildhall_protocol::{Addressed, Policy};

use crate::harness::*;

#[test]
#[should_panic(expected = "K28: a dispute over one circle fails the whole group: Some(Forked")]
fn a_dispute_over_one_circle_blocks_nothing_else() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, second) = (scene.member().await, scene.site("second").await);
        scene.first.settle().await;
        let before = scene.first.back_up();
        scene.owner.hand_off(&second.hint()).await.unwrap();
        sleep(seconds(600)).await;
        scene.first.restore(&before).await;
        let stream = member.group.create_circle("circle", Policy::Full).await.unwrap();
        let entry = history(&member.group, stream).await[0].entry().unwrap().clone();
        // The former authority passes the entry on, so the circle truly begins after the handoff.
        scene.owner.submit(vec![Addressed { stream, entry }]).await.unwrap();
        scene.first.crash_all();

        member.group.add_hint(second.hint());
        // The member may be told once.
        let _ = member.group.snapshot().await;
        let error = member.group.snapshot().await.err();
        assert!(error.is_none(), "K28: a dispute over one circle fails the whole group: {error:?}");
    });
}

#[test]
#[should_panic(expected = "K28: the past that the member verified first is refused: Some(")]
fn a_false_removal_does_not_make_a_member_refuse_the_true_past() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (member, id) = (scene.member().await, scene.stream);
        scene.first.settle().await;
        let before = scene.first.back_up();
        member.group.send_text(id, "saved").await.unwrap();
        member.group.snapshot().await.unwrap();
        scene.chatter(10).await;
        scene.first.settle().await;
        let truth = scene.first.back_up();

        scene.first.restore(&before).await;
        let other = scene.device(&member.key, Options::default());
        other.group.leave(id).await.unwrap();
        scene.join(&other).await;
        member.group.snapshot().await.unwrap();

        scene.first.restore(&truth).await;
        let _ = member.group.snapshot().await;
        let error = member.group.snapshot().await.err();
        assert!(
            error.is_none(),
            "K28: the past that the member verified first is refused: {error:?}"
        );
    });
}
