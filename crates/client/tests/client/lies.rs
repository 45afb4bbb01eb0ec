//! Each lie is named, and worked around wherever another way leads to the truth.

use std::time::Duration;

use guildhall_client::{Error, Event, Fault, Group, Incident, View};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    ChainError, Content, Frame, GroupId, Hint, Policy, Record, Refusal, Request, Role, Slot, Slots,
    Step, StreamSnapshot, Token, Verdict,
};
use guildhall_testhost::run;
use tokio::time::Instant;

use crate::federation::*;

/// The lies of `server` that `group` has met.
fn lies_of(group: &Group, server: &Hint) -> Vec<Lie> {
    let lie = |incident: Incident| match incident.fault {
        Fault::Lied(lie) if incident.server == server.server => Some(lie),
        _ => None,
    };
    group.take_incidents().into_iter().filter_map(lie).collect()
}

fn edit(slots: &mut Slots, change: impl FnOnce(&mut Vec<Slot>)) {
    let mut decoded: Vec<Slot> = slots.iter().map(Result::unwrap).collect();
    change(&mut decoded);
    *slots = decoded.iter().collect();
}

type SlotLie = fn(GroupId, &mut Vec<Slot>);

/// Each needs a message at index 2, and a slot after it.
const SLOT_LIES: [SlotLie; 4] = [
    |_, slots| drop(slots.remove(2)),
    |_, slots| slots.insert(2, slots[2].clone()),
    |_, slots| {
        let Slot::Full { entry, .. } = &mut slots[2] else { unreachable!() };
        entry.content = Content::Message { content_type: "text/plain".into(), body: "no".into() };
    },
    |group, slots| slots[2] = slots[2].withheld(group, group.stream(), u64::MAX).unwrap(),
];

/// Joins twice with `lie` told: by a home, which is gone around, and by the only way there is.
async fn caught(
    world: &Federation,
    source: &Hint,
    lie: impl Fn(&mut Frame) + Clone + Send + 'static,
) -> Lie {
    let user = world.resident().await;
    user.net.alter(&world.home, lie.clone());
    let began = Instant::now();
    let session = user.client.join(&world.link, &View::default()).await.unwrap();
    assert!(!session.is_via_home() && began.elapsed() < Duration::from_millis(100));
    let [by_home] = lies_of(session.group(), &world.home).try_into().unwrap();

    let (user, mut link) = (world.homeless(), world.link.clone());
    link.hints = vec![source.clone()];
    user.net.alter(source, lie);
    let error = user.client.join(&link, &View::default()).await.err();
    assert_eq!(error, Some(Error::Lied { server: source.server, lie: by_home.clone() }));
    by_home
}

#[test]
fn a_skipped_reordered_or_forged_handoff_is_caught() {
    type ChainLie = fn(&mut Vec<Record>);
    let lies: [(ChainLie, ChainError); 5] = [
        (|records| _ = records.remove(1), ChainError::Link(1)),
        (|records| records.swap(1, 2), ChainError::Link(1)),
        (|records| _ = records.remove(0), ChainError::Genesis),
        (|records| records.resize(1000, records[2].clone()), ChainError::Link(3)),
        (
            |records| {
                let Record::Handoff(handoff) = &mut records[2] else { unreachable!() };
                handoff.succession.value.key.0[0] ^= 1;
            },
            ChainError::Signature,
        ),
    ];
    run(async {
        let mut world = Federation::new(Policy::Full).await;
        world.owner.hand_off(&world.second).await.unwrap();
        world.owner.hand_off(&world.third).await.unwrap();
        world.link = world.owner.last_known_link(world.link.invites.clone());
        for (lie, error) in lies {
            let alter = move |frame: &mut Frame| match frame {
                Frame::Chain(part) if part.skipped == 0 => lie(&mut part.records),
                _ => {}
            };
            assert_eq!(caught(&world, &world.third, alter).await, error.into());
        }
    });
}

#[test]
fn a_home_that_hides_a_handoff_or_redirects_in_a_loop_is_gone_around() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let old = Frame::Chain(world.owner.chain().unwrap().part(0, None));
        world.owner.hand_off(&world.second).await.unwrap();
        let user = world.resident().await;
        user.net.alter(&world.home, move |frame| *frame = old.clone());
        let session = user.client.join(&world.link, &View::default()).await.unwrap();
        assert_eq!(session.snapshot().statement().value.tenure, 1);
        assert!(session.group().counts().round_trips < 10, "{:?}", session.group().counts());
    });
}

#[test]
fn a_replayed_snapshot_is_caught() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let (keep, kept) = std::sync::mpsc::channel();
        user.net.alter(&world.first, move |frame| drop(keep.send(frame.clone())));
        session.group().snapshot().await.unwrap();
        let old = kept.try_iter().find(|frame| matches!(frame, Frame::Snapshot { .. })).unwrap();
        let replay = move |frame: &mut Frame| {
            if let Frame::Snapshot { .. } = frame {
                *frame = old.clone();
            }
        };
        assert_eq!(caught(&world, &world.first, replay).await, Lie::OtherRequest);
    });
}

fn in_snapshot(
    lie: impl Fn(&mut StreamSnapshot) + Clone + Send + 'static,
) -> impl Fn(&mut Frame) + Clone + Send + 'static {
    move |frame| {
        if let Frame::Snapshot { streams, .. } = frame {
            lie(&mut streams[0]);
        }
    }
}

#[test]
fn an_altered_value_role_or_floor_is_caught() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let topic =
            in_snapshot(|part| std::sync::Arc::make_mut(&mut part.settings).topic = "x".into());
        assert_eq!(caught(&world, &world.first, topic).await, Lie::Settings);
        for (role, floor) in [(Role::Owner, 0), (Role::Member, 1)] {
            let row = in_snapshot(move |part| {
                for token in &mut part.membership.0 {
                    if let Token::Leaf(_, member) = token {
                        (member.role, member.floor) = (role, floor);
                    }
                }
            });
            assert_eq!(caught(&world, &world.first, row).await, Lie::Membership);
        }
        let no_page = in_snapshot(|part| part.page = None);
        assert_eq!(caught(&world, &world.first, no_page).await, Lie::Head);
    });
}

#[test]
fn a_dropped_repeated_altered_or_withheld_slot_in_a_page_is_caught() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.post(5).await;
        let group = world.owner.id();
        let expected = [Lie::Head, Lie::Head, Lie::Head, Lie::Withheld(2)];
        for (lie, expected) in SLOT_LIES.into_iter().zip(expected) {
            let page = in_snapshot(move |part| {
                edit(&mut part.page.as_mut().unwrap().span.slots, |slots| lie(group, slots));
            });
            assert_eq!(caught(&world, &world.first, page).await, expected);
        }
    });
}

#[test]
fn the_same_lies_in_a_tail_are_caught_and_leave_no_gap() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.owner.id();
        for lie in SLOT_LIES {
            let (user, mut session) = world.member(true).await;
            user.net.alter(&world.home, move |frame| {
                if let Frame::Tail(frame) = frame
                    && let Some(Step::Slots(slots)) = frame.steps.first_mut()
                {
                    edit(slots, |slots| lie(group, slots));
                }
            });
            let last = world.post(5).await;
            let events = reach(&mut session, world.stream, last).await;
            assert_eq!(positions(&events, world.stream), span(last - 4..=last));
            assert!(commits(&events, world.stream).all(|commit| commit.entry().is_some()));
            assert_eq!(lies_of(session.group(), &world.home).len(), 1);
        }
    });
}

#[test]
fn a_forged_frame_among_others_is_caught_and_those_before_it_are_delivered() {
    const TOGETHER: usize = 4;
    run(async {
        let world = Federation::new(Policy::Full).await;
        for forged in 0..TOGETHER {
            let (user, mut session) = world.member(true).await;
            let (first, mut held) = (head(&session, world.stream) + 1, Vec::new());
            user.net.rewrite(&world.home, move |_, frame| {
                let Frame::Tail(mut frame) = frame else { return vec![frame] };
                // Only the signature shows this: the steps still lead to the head.
                frame.statement.value.time += u32::from(held.len() == forged);
                held.extend((!frame.steps.is_empty()).then_some(Frame::Tail(frame)));
                if held.len() == TOGETHER { std::mem::take(&mut held) } else { Vec::new() }
            });
            for _ in 0..TOGETHER {
                tokio::time::sleep(Duration::from_millis(200)).await;
                world.post(1).await;
            }
            let last = first + TOGETHER as u64 - 1;
            let events = reach(&mut session, world.stream, last).await;
            let reopened = events.iter().position(|event| matches!(event, Event::Snapshot(_)));
            let by_home = positions(&events[..reopened.unwrap()], world.stream);
            assert_eq!(by_home, Vec::from_iter(first..first + forged as u64));
            assert_eq!(positions(&events, world.stream), span(first..=last));
            assert_eq!(lies_of(session.group(), &world.home), [Lie::Signature]);
        }
    });
}

#[test]
fn an_invented_receipt_or_refusal_is_caught_and_the_entry_lands_once() {
    type VerdictLie = fn(&mut Verdict);
    let lies: [VerdictLie; 2] = [
        |verdict| *verdict = Verdict::Refused(Refusal::NotAllowed),
        |verdict| {
            if let Verdict::Committed(header) = verdict {
                header.position += 1;
            }
        },
    ];
    run(async {
        let world = Federation::new(Policy::Full).await;
        for lie in lies {
            let (user, session) = world.member(true).await;
            let (group, next) = (session.group(), head(&session, world.stream) + 1);
            let alter = move |frame: &mut Frame| {
                if let Frame::Verdicts(statement) = frame {
                    lie(&mut statement.value.verdicts[0]);
                }
            };
            user.net.alter(&world.home, alter);
            assert_eq!(group.send_text(world.stream, "once").await.unwrap().position(), next);
            assert_eq!(lies_of(group, &world.home), [Lie::Signature]);

            user.net.alter(&world.first, alter);
            let Err(Error::OutcomeUnknown { entries, cause }) =
                group.send_text(world.stream, "twice?").await
            else {
                panic!("a forged verdict was believed");
            };
            assert_eq!(*cause, Error::Lied { server: world.first.server, lie: Lie::Signature });
            user.net.mend();
            assert_eq!(group.commit(entries[0].clone()).await.unwrap().position(), next + 1);
            assert_eq!(world.post(1).await, next + 2);
        }
    });
}

#[test]
fn no_signed_request_goes_to_a_mere_hint() {
    run(async {
        let mut world = Federation::new(Policy::Full).await;
        world.link.hints.insert(0, world.second.clone());
        let user = world.resident().await;
        let chain = Frame::Chain(world.owner.chain().unwrap().part(0, None));
        user.net.alter(&world.second, move |frame| *frame = chain.clone());
        user.net.silence(&world.home);
        user.client.join(&world.link, &View::default()).await.unwrap();
        assert!(matches!(user.net.sent_to(&world.second)[..], [Request::Chain { .. }]));
    });
}
