//! What a change of owner, a kick and a purge leave behind.

use guildhall_client::{Event, View};
use guildhall_protocol::{Policy, TailMode};

use crate::harness::*;

#[test]
#[should_panic(expected = "K443: purges fill the first screen")]
fn a_first_screen_still_has_messages_after_many_purges() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let spam = scene.say("spam").await;
        scene.say("honest").await;
        for _ in 0..200 {
            scene.owner.purge(scene.stream, Vec::from_iter(Some(spam..spam + 1))).await.unwrap();
        }
        let user = scene.user();
        let view = View { tail: Some(TailMode::Messages), ..View::default() };
        let mut session = user.group.join(&scene.link, &view).await.unwrap();
        let shown = catch_up(&mut session).await.into_iter().flat_map(|event| match event {
            Event::Commits { commits, .. } => texts(&commits),
            _ => Vec::new(),
        });
        let shown = Vec::from_iter(shown);
        assert_eq!(shown, ["honest"], "K443: purges fill the first screen");
    });
}
