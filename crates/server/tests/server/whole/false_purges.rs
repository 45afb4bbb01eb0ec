//! A purge that excuses a withheld message must stay in the stream's history.

use guildhall_client::{Event, Options, View};
use guildhall_protocol::Policy;

use crate::harness::*;
use crate::whole::held_heads::forkers;

#[test]
fn a_purge_that_only_a_page_of_a_gap_has_shown_cannot_be_taken_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, id) = (scene.member().await, scene.stream);
        let mut session = member.group.resume(&View::default()).await.unwrap();
        while !matches!(session.next().await.unwrap(), Some(Event::CaughtUp)) {}
        drop(session);
        let last = scene.chatter(5000).await;
        scene.first.settle().await;
        let before = scene.first.back_up();

        let mut session = member.group.resume(&View::default()).await.unwrap();
        scene.owner.purge(id, Vec::from_iter(Some(last..last + 1))).await.unwrap();
        let mut is_withheld = false;
        loop {
            match session.next().await.unwrap().unwrap() {
                Event::Commits { commits, .. } => {
                    is_withheld = commits.last().is_some_and(|it| it.entry().is_none());
                }
                Event::CaughtUp => break,
                _ => {}
            }
        }
        assert!(is_withheld);
        drop(session);
        let stored = member.group.client().restore(member.group.state());

        scene.first.restore(&before).await;
        let owner = scene.device(&key_of("owner"), Options::default());
        for _ in 0..3 {
            owner.group.send_text(id, "no purge").await.unwrap();
        }
        assert_eq!(forkers(stored.snapshot().await.err()), [0, 0]);
    });
}
