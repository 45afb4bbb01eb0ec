//! A request that is slow by nature, or a clock that stands still, misleads nobody.

use guildhall_protocol::{Frame, Operation, Policy, Request};

use crate::harness::*;

#[test]
fn a_long_handoff_does_not_make_a_home_call_the_authority_crowded() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let owner = scene.settle_at(&key_of("owner"), &home).await;
        owner.group.set_profile(owner.group.client().profile()).await.unwrap();
        let order = owner.key.sign(owner.group.locate().await.unwrap().order(second.key()));
        let mut wire = scene.wire(None);
        wire.via = Some(home.key());
        second.each(|node| node.pause());
        let (began, target) = (Instant::now(), second.hint());
        wire.call((&home, 0), &wire.ask(&owner.key, Operation::HandOff { order, target })).await;
        assert!(began.elapsed() > seconds(1));
        let stranger = scene.wire(None);
        let inquiry = Request::Crowded { group: scene.owner.id() };
        assert_eq!(stranger.call((&home, 0), &inquiry).await, Frame::Done);
    });
}
