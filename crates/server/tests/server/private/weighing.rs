//! Expected failures: what a handoff shows of hidden circles.

use guildhall_protocol::Policy;
use guildhall_testhost::Uplink;

use crate::harness::*;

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
