//! Each position that an application is given is that of the receipt.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K650: a head holds an index")]
fn a_head_has_the_position_of_its_receipt_after_a_loss() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.losing(async { _ = scene.say("lost").await }).await;
        let position = scene.say("after").await;
        let head = scene.owner.snapshot().await.unwrap().streams()[0].head();
        assert!(head.position == position, "K650: a head holds an index");
    });
}
