//! A purge takes only what its author can have meant, and hides nothing else.

use guildhall_client::{Event, Text, View};
use guildhall_protocol::{Policy, TailMode};

use crate::harness::*;

#[test]
#[should_panic(expected = "K798: the first screen has no message")]
fn a_first_screen_reads_on_past_a_large_cleared_raid() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let start = scene.say("before").await + 1;
        futures::future::join_all((0..900).map(|_| scene.say("raid"))).await;
        scene.owner.purge(scene.stream, Vec::from_iter(Some(start..start + 900))).await.unwrap();
        let view = View { tail: Some(TailMode::Messages), ..View::default() };
        let mut session = scene.user().group.join(&scene.link, &view).await.unwrap();
        let has_text = |event: &Event| matches!(event, Event::Commits { commits, .. } if commits.iter().any(|it| Text::of(it).is_some()));
        assert!(
            read_for(&mut session, seconds(5)).await.iter().any(has_text),
            "K798: the first screen has no message"
        );
    });
}
