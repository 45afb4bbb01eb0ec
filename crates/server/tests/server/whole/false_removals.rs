//! What a member has verified still binds the authority after it has signed that they may no
//! longer read it.

use std::sync::atomic::{AtomicBool, Ordering};

use futures::StreamExt;
use guildhall_client::{Error, Options, View};
use guildhall_protocol::{
    Frame, MapName, Operation, Policy, Refusal, Statement, Window, decode_message,
};

use crate::harness::*;
use crate::whole::held_heads::forkers;

#[test]
fn another_history_is_refused_after_a_removal_or_a_raised_floor() {
    for (is_back, is_read) in [(false, false), (false, true), (true, false), (true, true)] {
        run(async {
            let scene = Scene::new(Policy::SinceJoin).await;
            let (member, id) = (scene.member().await, scene.stream);
            scene.first.settle().await;
            let before = scene.first.back_up();
            let saved = member.group.send_text(id, "SAVED").await.unwrap().position();
            if is_read {
                member.group.snapshot().await.unwrap();
            }
            let other = scene.device(&member.key, Options::default());
            other.group.leave(id).await.unwrap();
            if is_back {
                scene.join(&other).await;
            }
            assert_eq!(member.group.snapshot().await.is_ok(), is_back);
            let stored = member.group.client().restore(member.group.state());

            scene.first.restore(&before).await;
            let owner = scene.device(&key_of("owner"), Options::default());
            for _ in 0..5 {
                owner.group.send_text(id, "other").await.unwrap();
            }
            let shown = stored.read(id, Window::From { start: saved, count: 1 }).await;
            assert_eq!(forkers(shown.err()), [0, 0], "back: {is_back}, read: {is_read}");
        });
    }
}

#[test]
fn a_removal_does_not_pass_the_snapshot_before_it_unchecked() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        member.group.send_text(scene.stream, "SAVED").await.unwrap();
        scene.chatter(3).await;
        let (key, is_removed) = (scene.tenure_key(&scene.first, 0), AtomicBool::new(false));
        scene.first.alter(move |called, response| match called.operation() {
            Some(Operation::Read(_)) => refusing(&key, &called, Refusal::NoAccess),
            Some(Operation::Open(_)) if is_removed.swap(true, Ordering::Relaxed) => {
                let key = key.clone();
                let emptied = move |frame: bytes::Bytes| {
                    let Ok(Frame::Snapshot { statement, .. }) = decode_message(&frame[4..]) else {
                        return frame;
                    };
                    let (heads, verdicts, streams) = Default::default();
                    let statement = key.sign(Statement { heads, verdicts, ..statement.value });
                    Frame::Snapshot { statement, streams }.to_bytes()
                };
                response.map(emptied).boxed()
            }
            _ => response,
        });
        assert_eq!(member.group.snapshot().await.err(), Some(Error::NotMember));
    });
}

#[test]
fn heads_below_a_true_floor_cost_no_request() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (member, id) = (scene.member().await, scene.stream);
        for _ in 0..31 {
            member.group.send_text(id, "mine").await.unwrap();
            scene.say("between").await;
        }
        member.group.leave(id).await.unwrap();
        scene.join(&member).await;
        let before = member.group.counts().attempts;
        member.group.resume(&View::default()).await.unwrap();
        member.group.send_text(id, "back").await.unwrap();
        member.group.list(id, MapName::Roster, 1).next().await.unwrap();
        // The listing's head is checked by a read.
        assert_eq!(member.group.counts().attempts - before, 4);
    });
}
