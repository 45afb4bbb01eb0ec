//! What a change of owner, a kick and a purge leave behind.

use guildhall_client::{Event, View};
use guildhall_protocol::{Content, Policy, Role, TailMode};

use crate::harness::*;

#[test]
#[should_panic(expected = "K442: the circle is gone")]
fn a_guarded_group_s_moderator_cannot_destroy_a_circle_that_they_are_not_in() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (thief, member) = (scene.member().await, scene.member().await);
        scene.owner.set_role(scene.stream, thief.id, Role::Moderator).await.unwrap();
        let circle = member.group.create_circle("notes", Policy::Full).await.unwrap();
        thief.group.write(scene.stream, Content::Kick { user: member.id }).await.unwrap();
        member.group.join(&scene.link, &View::default()).await.unwrap();
        let sent = member.group.send_text(circle, "back").await;
        assert!(sent.is_ok(), "K442: the circle is gone: {sent:?}");
    });
}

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
