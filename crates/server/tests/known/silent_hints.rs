//! A server that a link names, and that has no part in the join.

use guildhall_client::View;
use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K2181: the join waited for a frozen hint")]
fn a_frozen_hint_slows_no_newcomer() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, frozen) = (scene.home("home").await, scene.home("frozen").await);
        let (newcomer, mut link) = (scene.resident(&home).await, scene.link.clone());
        link.hints.push(frozen.hint());
        frozen.each(|node| node.pause());
        let began = Instant::now();
        newcomer.group.client().join(&link, &View::default()).await.unwrap();
        assert!(began.elapsed() < ms(900), "K2181: the join waited for a frozen hint");
    });
}
