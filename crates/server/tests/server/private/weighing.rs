//! Expected failures: what a handoff shows of hidden circles.

use guildhall_protocol::{Policy, Request};
use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::stage::{make_circles, part, release};

/// How long the owner waits for a handoff at 10 Mbit/s, if a circle that they are not in has so many messages.
async fn handoff_time(messages: usize) -> Duration {
    let scene = Scene::new(Policy::Full).await;
    let member = scene.member().await;
    let hidden = member.group.create_circle("hidden", Policy::Full).await.unwrap();
    for _ in 0..messages {
        member.group.send_text(hidden, &"x".repeat(50_000)).await.unwrap();
    }
    let target = scene.site("second").await;
    let uplink = Uplink { bits_per_s: Some(10_000_000), ..Uplink::default() };
    scene.world.set_uplink(&target.config.replicas, uplink);
    let began = Instant::now();
    scene.owner.hand_off(&target.hint()).await.unwrap();
    began.elapsed()
}

#[test]
#[should_panic(expected = "K65: a handoff's duration weighed a hidden circle")]
fn a_handoffs_duration_does_not_tell_the_owner_how_busy_a_hidden_circle_is() {
    let (quiet, busy) = (run(handoff_time(0)), run(handoff_time(100)));
    assert!(
        busy <= 2 * quiet,
        "K65: a handoff's duration weighed a hidden circle: {quiet:?}, {busy:?}"
    );
}

#[test]
#[should_panic(expected = "K168: the parcels counted hidden circles")]
fn whoever_carries_a_handoff_does_not_learn_that_there_are_thousands_of_circles() {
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
            // A slow answer has a parcel sent to another replica too.
            let mut parcels = Vec::from_iter(meter.calls(is_parcel).iter().map(Called::request));
            parcels.dedup();
            parcels.len()
        })
    });
    assert!(few > 0);
    assert!(few == many, "K168: the parcels counted hidden circles: {few}, and then {many}");
}
