//! What the requests around a handoff show of circles that their sender may not see.

use guildhall_host::Route;
use guildhall_protocol::{Policy, Request};
use guildhall_server::peers::{PeerRequest, TenureId};

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K168: a former authority saw a circle go")]
fn a_former_authority_does_not_learn_that_a_circle_was_erased() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let circle = scene.circle(&[]).await;
        let head = scene.owner.send_text(circle, "hello").await.unwrap().header().head();
        let second = scene.hand_off("second").await;
        let tenure = TenureId { group: scene.owner.id(), number: 1 };
        let request = PeerRequest::HasCommits { tenure, earlier: 0, commits: vec![head] };
        let wire = scene.wire(Some(scene.first.key()));
        let ask = async || wire.raw((&second, 0), Route::Server, request.to_bytes()).await;
        let before = ask().await;
        sleep(seconds(360)).await;
        assert_eq!(ask().await, before);
        scene.owner.leave(circle).await.unwrap();
        sleep(seconds(360)).await;
        assert!(ask().await == before, "K168: a former authority saw a circle go");
    });
}

#[test]
#[should_panic(expected = "K168: hidden circles took more parcels")]
fn an_owner_who_carries_a_handoff_does_not_learn_that_there_are_thousands_of_circles() {
    let [few, many] = [0, 3].map(|makers| {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            for _ in 0..makers {
                assert!(make_circles(&scene, &scene.member().await, 700).await);
            }
            let meter = scene.first.meter();
            let target = release(&scene, <_>::default(), |it| part(&scene, &scene.first, it)).await;
            within(seconds(60), "the target serves", || target.status(0).groups == 1).await;
            sleep(seconds(10)).await;
            let is_parcel = |called: &Called| {
                matches!(called.request(), Some(Request::Deliver(it)) if it.value.parcel.is_some())
            };
            meter.calls(is_parcel).len()
        })
    });
    assert!(many <= few, "K168: hidden circles took more parcels: {many}, not {few}");
}
