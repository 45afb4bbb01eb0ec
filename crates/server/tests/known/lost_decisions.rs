//! A repeat that is made unasked does not undo a decision which the same loss took.

use guildhall_protocol::Policy;

use crate::harness::*;

/// Has a loss take all that `meanwhile` does.
pub async fn losing(scene: &Scene, meanwhile: impl Future<Output = ()>) {
    scene.first.settle().await;
    let backup = vec![scene.first.back_up().remove(2); 3];
    meanwhile.await;
    scene.first.restore(&backup).await;
    scene.first.server(1).reopen(true).await.unwrap();
}

#[test]
#[should_panic(expected = "K971: a repeated kick has undone a return")]
fn a_repeated_kick_does_not_undo_a_return_that_its_author_never_saw() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let returned = async {
            scene.owner.kick(scene.stream, member.id).await.unwrap();
            scene.join(&member).await;
        };
        losing(&scene, returned).await;
        scene.say("after").await;
        assert!(member.group.snapshot().await.is_ok(), "K971: a repeated kick has undone a return");
    });
}
