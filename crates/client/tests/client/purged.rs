//! A home that kept a message cannot show it again once it is purged.

use std::time::Duration;

use guildhall_client::{Direction, Fault, View};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Content, Frame, Policy, Slot, Slots, Step, Window};
use guildhall_testhost::run;

use crate::federation::*;

const TEXT: &str = "purged";

fn shows_text<'a>(mut commits: impl Iterator<Item = &'a Commit>) -> bool {
    let is_text = |content: &_| matches!(content, Content::Message { body, .. } if body == TEXT);
    commits.any(|commit| commit.entry().is_some_and(|entry| is_text(&entry.content)))
}

/// Puts `kept` in place of each withheld slot.
fn put_back(frame: &mut Frame, kept: &Slot) {
    let restore = |slots: &mut Slots| {
        let whole = |slot: Slot| if slot.entry().is_some() { slot } else { kept.clone() };
        *slots = Vec::from_iter(slots.iter().map(Result::unwrap).map(whole)).iter().collect();
    };
    match frame {
        Frame::Snapshot { streams, .. } => {
            for page in streams.iter_mut().filter_map(|part| part.page.as_mut()) {
                restore(&mut page.span.slots);
            }
        }
        Frame::Tail(tail) => tail.steps.iter_mut().for_each(|step| {
            if let Step::Slots(slots) = step {
                restore(slots);
            }
        }),
        _ => {}
    }
}

#[test]
fn a_page_with_purged_text_put_back_is_a_lie_in_a_join_a_walk_and_an_audit() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let at = world.owner.send_text(world.stream, TEXT).await.unwrap().position();
        let page = world.owner.read(world.stream, Window::newest(1)).await.unwrap().page;
        world.owner.retract(world.stream, at).await.unwrap();
        for way in ["join", "history", "audit"] {
            let (user, kept) = (world.resident().await, page[0].slot().clone());
            let group = user.client.invited(&world.link);
            if way != "join" {
                group.join(&world.link, &View::default()).await.unwrap();
            }
            user.net.alter(&world.home, move |frame| put_back(frame, &kept));
            let is_shown = match way {
                "join" => {
                    let mut session = group.join(&world.link, &View::default()).await.unwrap();
                    shows_text(commits(&catch_up(&mut session).await, world.stream))
                }
                "history" => {
                    let mut pages = group.pages(world.stream, at..at + 1, Direction::Forwards, 9);
                    shows_text(pages.next().await.unwrap().unwrap().iter())
                }
                _ => group.audit(world.stream, 1, |_| {}).await.unwrap().progress.withheld == 0,
            };
            assert!(!is_shown, "{way}");
            let faults = Vec::from_iter(group.take_incidents().into_iter().map(|it| it.fault));
            assert!(matches!(faults[..], [Fault::Lied(_), ..]), "{way}: {faults:?}");
        }
    });
}

#[test]
fn a_tail_never_delivers_text_together_with_its_purge() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, mut session) = world.member(true).await;
        let at = world.post(1).await + 1;
        reach(&mut session, world.stream, at - 1).await;
        let body = Content::Message { content_type: "text/plain".into(), body: TEXT.into() };
        let message = world.owner.sign(world.stream, body).await.unwrap();
        let purge = Content::Purge { ranges: std::iter::once(at..at + 1).collect() };
        let purge = world.owner.sign(world.stream, purge).await.unwrap();
        let (entry, both) = (message.entry.clone(), vec![message, purge]);
        user.net.alter(&world.home, move |frame| {
            let Frame::Tail(tail) = frame else { return };
            let time = tail.statement.value.time;
            put_back(frame, &Slot::Full { time, entry: entry.clone(), changes: Vec::new() });
        });
        tokio::time::sleep(Duration::from_secs(1)).await;
        world.owner.submit(both).await.unwrap();
        let events = reach(&mut session, world.stream, at + 1).await;
        assert_eq!(positions(&events, world.stream), [at, at + 1]);
        assert!(!shows_text(commits(&events, world.stream)));
    });
}
