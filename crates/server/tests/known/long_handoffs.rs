//! A handoff goes on for as long as it gains ground, and no longer.

use futures::{StreamExt, stream};
use guildhall_host::Task;
use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K54: the handoff ended with Err(HandoffFailed(CopyFailed))")]
fn a_copy_that_arrives_for_over_ten_minutes_is_kept_although_the_source_takes_no_calls() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        write_mb(&scene, scene.stream, 10).await;
        let target = scene.site("second").await;
        scene.world.set_uplink(&target.config.replicas, link_of(100_000));
        // As behind a firewall that lets calls through one way.
        let key = target.key();
        scene.first.alter(move |called, response| match called.caller == Some(key) {
            true => stream::pending().boxed(),
            false => response,
        });
        let began = Instant::now();
        let handed = scene.owner.hand_off(&target.hint()).await;
        assert!(began.elapsed() > seconds(600), "{handed:?}");
        assert!(handed.is_ok(), "K54: the handoff ended with {handed:?}");
    });
}

#[test]
#[should_panic(
    expected = "K54: after five minutes the handoff has neither ended nor been given up"
)]
fn a_handoff_on_a_link_that_is_slower_than_the_writes_is_given_up() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        write_mb(&scene, scene.stream, 9).await;
        let target = scene.site("second").await;
        scene.world.set_uplink(&target.config.replicas, link_of(2_000_000));
        let (owner, stream, body) = (scene.owner.clone(), scene.stream, "x".repeat(55_000));
        let _load = Task::spawn(async move {
            loop {
                let (_, ()) = tokio::join!(owner.send_text(stream, &body), sleep(ms(200)));
            }
        });
        let has_ended = timeout(seconds(300), order(&scene, &target)).await.is_ok();
        assert!(
            has_ended,
            "K54: after five minutes the handoff has neither ended nor been given up"
        );
    });
}
