//! Servers that go back or are cut off, and serve what they should not, or nothing.

use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K61: the former server gave a receipt")]
fn a_reverted_source_that_its_successor_cannot_reach_confirms_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let absent = scene.member().await;
        scene.first.settle().await;
        let (disks, second) = (scene.first.back_up(), scene.hand_off("second").await);
        part(&scene, &scene.first, &second);
        scene.first.restore(&disks).await;
        let sent = absent.group.send_text(scene.stream, "late").await;
        let is_fooled = sent.is_ok_and(|receipt| receipt.header().tenure == 0);
        assert!(!is_fooled, "K61: the former server gave a receipt");
    });
}
