//! What a member can do with a head that they have verified, once the authority shows another past.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_client::{Error, Fault, Group, Options};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Content, Entry, FORMAT_1, Frame, Hash, HeadProof, Member, Operation, Page, Policy, PublicKey,
    Request, Role, Slot, Slots, Span, State, Statement, StreamId, StreamSnapshot, Tag, Tip,
    Verdict, Window, decode, decode_message, encode, hash,
};
use guildhall_testhost::Image;

use crate::harness::*;
use crate::private::many_circles::make;

/// The authority goes back to `before`, and commits so many other messages in `stream`.
async fn rewrite(scene: &Scene, before: &[Image], stream: StreamId, count: usize) {
    scene.first.restore(before).await;
    let owner = scene.device(&key_of("owner"), Options::default());
    for _ in 0..count {
        owner.group.send_text(stream, "other").await.unwrap();
    }
}

/// An honest authority would stop its group at a head that it has signed and lacks.
fn is_showing(request: Option<Request>) -> bool {
    matches!(request, Some(Request::Witness { .. }))
}

fn ignore_showings(scene: &Scene) {
    scene.first.alter(|called, response| match is_showing(called.request()) {
        true => stream::empty().boxed(),
        false => response,
    });
}

/// The tenures that `error` proves to have signed two histories.
pub fn forkers(error: Option<Error>) -> [u32; 2] {
    match error {
        Some(Error::Forked(evidence)) => evidence.check().unwrap().tenures,
        other => panic!("no evidence of a fork: {other:?}"),
    }
}

fn restored(group: &Group) -> Group {
    group.client().restore(decode(&encode(&group.state())).unwrap())
}

async fn assert_refused(group: &Group, stream: StreamId, start: u64) {
    let read = restored(group).read(stream, Window::From { start, count: 1 }).await;
    let shown = read.map(|read| texts(&read.page));
    let is_caught = matches!(shown, Err(Error::Forked(_) | Error::Lied { lie: Lie::Fork, .. }));
    assert!(is_caught, "in place of the saved message the member was shown {shown:?}");
}

#[test]
fn circles_that_another_device_enters_stop_nobody_and_push_no_receipt_out() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let circle = scene.circle(&[&member]).await;
        scene.first.settle().await;
        let before = scene.first.back_up();
        let saved = member.group.send_text(circle, "saved").await.unwrap().position();

        let other = scene.device(&member.key, Options::default());
        other.group.leave(circle).await.unwrap();
        member.group.snapshot().await.unwrap();
        scene.first.settle().await;
        // A circle that is made just after an unclean start would keep a jump too.
        let (removed, mut sizes) = (scene.first.as_stopped(&scene.first.back_up()), Vec::new());
        for _ in 0..7 {
            sleep(seconds(2)).await;
            make(&scene, &other, 1000, &[]).await;
            assert_eq!(member.group.snapshot().await.unwrap().streams().len(), 1001);
            sizes.push(encode(&member.group.state()).len());
            scene.first.restore(&removed).await;
            ignore_showings(&scene);
        }
        member.group.snapshot().await.unwrap();
        // Each circle that was left keeps a head and its own excerpt, and no whole statement.
        assert!((1..=1000 * 650).contains(&(sizes[6] - sizes[5])), "{sizes:?}");

        rewrite(&scene, &before, circle, 1).await;
        assert_refused(&member.group, circle, saved).await;
    });
}

/// A circle whose roster has `user` since its second commit, which a puppet signed. That is its page.
fn invented(scene: &Scene, user: PublicKey, number: u64, content: Content) -> StreamSnapshot {
    let (group, stream) = (scene.owner.id(), StreamId(hash(Tag::Server, &number).0));
    let (mut tip, mut state) = (Tip::start(group, stream, 0), State::default());
    tip.append(&Slot::Withheld {
        time: 0,
        author: Hash::ZERO,
        entry: Hash::ZERO,
        changes: vec![],
        purge: 0,
    })
    .unwrap();
    let (role, profile) = (Role::Member, <_>::default());
    let row = Member {
        role,
        joined: 1,
        joined_at: 0,
        floor: 1,
        profile,
        demoted: None,
        naming: None,
        keys: Default::default(),
        extensions: <_>::default(),
    };
    state.roster.insert(user, row);
    let entry = Entry::sign_in(FORMAT_1, &key_of("puppet"), group, stream, [0; 16], 0, content);
    let slot = Slot::Full { time: 0, entry, changes: state.roots().changes_from(tip.roots()) };
    let span = Span { opening: tip.opening(), slots: Slots::from_iter([&slot]), closing: vec![] };
    let header = tip.append(&slot).unwrap().0;
    StreamSnapshot {
        below_floor: None,
        warrants: Vec::new(),
        head: Some(HeadProof { header, peaks: span.opening.peaks.clone(), roots: state.roots() }),
        membership: state.roster.prove(&user),
        settings: state.settings,
        seal: None,
        known: None,
        page: Some(Page { skips: <_>::default(), span, purges: vec![] }),
    }
}

/// The authority lists `circles` in each snapshot, and answers reads of them.
fn show(scene: &Scene, circles: Vec<StreamSnapshot>) {
    let head = |part: &StreamSnapshot| part.head.as_ref().unwrap().header.head();
    let key = scene.tenure_key(&scene.first, 0);
    let change = Arc::new(move |frame: Bytes, read: Option<StreamId>| {
        let wanted = circles.iter().find(|it| Some(head(it).stream) == read);
        let (statement, streams) = match (decode_message(&frame[4..]), wanted) {
            (Ok(Frame::Verdicts(statement)), Some(part)) => (statement, vec![part.clone()]),
            (Ok(Frame::Snapshot { statement, mut streams }), _) if read.is_none() => {
                streams
                    .extend(circles.iter().map(|it| StreamSnapshot { page: None, ..it.clone() }));
                (statement, streams)
            }
            _ => return frame,
        };
        let heads = streams.iter().map(head).collect();
        let verdicts = Vec::from_iter(Verdict::on_pages(&streams));
        let statement = key.sign(Statement { heads, verdicts, ..statement.value });
        Frame::Snapshot { statement, streams }.to_bytes()
    });
    scene.first.alter(move |called, response| {
        let read = match called.operation() {
            _ if is_showing(called.request()) => return stream::empty().boxed(),
            Some(Operation::Read(want)) => Some(want.stream),
            _ => None,
        };
        let change = change.clone();
        response.map(move |frame| change(frame, read)).boxed()
    });
}

#[test]
fn false_circles_do_not_push_a_true_head_out() {
    for is_added in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let member = scene.member().await;
            let circle = scene.circle(&[&member]).await;
            scene.first.settle().await;
            let before = scene.first.back_up();
            let saved = scene.owner.send_text(circle, "saved").await.unwrap().position();
            member.group.snapshot().await.unwrap();
            scene.owner.kick(circle, member.id).await.unwrap();
            member.group.snapshot().await.unwrap();

            // Release 0.1.0 let anyone add a member to a circle, so that is no lie.
            let user = if is_added { member.id } else { key_of("another").public() };
            let content = Content::Add { user };
            let lied = Error::Lied { server: scene.first.key(), lie: Lie::Membership };
            let mut errors = Vec::new();
            for round in 0..3 {
                sleep(seconds(2)).await;
                let invent =
                    |it| invented(&scene, member.id, 1500u64 * round + it, content.clone());
                show(&scene, (0..1500).map(invent).collect());
                errors.push(member.group.snapshot().await.err());
            }
            ignore_showings(&scene);
            member.group.snapshot().await.unwrap();

            rewrite(&scene, &before, circle, 1).await;
            assert_refused(&member.group, circle, saved).await;
            let excess = (!is_added).then_some(lied);
            assert_eq!(errors, [None, excess.clone(), excess]);
        });
    }
}

#[test]
fn a_longer_history_without_a_verified_head_leaves_evidence() {
    for is_proof_left_out in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let member = scene.member().await;
            scene.first.settle().await;
            let before = scene.first.back_up();
            let saved = scene.say("saved").await;
            member.group.snapshot().await.unwrap();

            rewrite(&scene, &before, scene.stream, 2).await;
            let strip = move |frame: Bytes| match decode_message(&frame[4..]) {
                Ok(Frame::Snapshot { statement, mut streams }) if is_proof_left_out => {
                    streams[0].known = None;
                    Frame::Snapshot { statement, streams }.to_bytes()
                }
                _ => frame,
            };
            scene.first.alter(move |called, response| match called.request() {
                // A server that is shown its lost head stops, which a liar would not.
                Some(Request::Witness { .. }) if is_proof_left_out => stream::empty().boxed(),
                _ => response.map(strip).boxed(),
            });
            match restored(&member.group).snapshot().await.err() {
                Some(Error::Forked(evidence)) => {
                    let finding = evidence.check().unwrap();
                    assert_eq!((finding.position, finding.tenures), (saved, [0, 0]));
                }
                other => panic!("the fork left no evidence: {other:?}"),
            }
        });
    }
}

#[test]
fn a_handoff_that_lost_a_verified_head_leaves_evidence_beside_the_blame() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        scene.first.settle().await;
        let before = scene.first.back_up();
        scene.say("saved").await;
        member.group.snapshot().await.unwrap();

        rewrite(&scene, &before, scene.stream, 2).await;
        let (second, owner) = (scene.site("second").await, key_of("owner"));
        scene.device(&owner, Options::default()).group.hand_off(&second.hint()).await.unwrap();
        let lied = Error::Lied { server: scene.first.key(), lie: Lie::Fork };
        assert_eq!(member.group.snapshot().await.err(), Some(lied));
        let signers = member.group.take_incidents().into_iter().find_map(|it| match it.fault {
            Fault::Forked(evidence) => Some(evidence.check().unwrap().tenures),
            _ => None,
        });
        assert_eq!(signers, Some([0, 1]));
    });
}

#[test]
fn large_snapshots_do_not_push_the_evidence_for_a_hidden_head_out() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let circle = scene.circle(&[&member]).await;
        scene.first.settle().await;
        let before = scene.first.back_up();
        // This checks the member's own receipt by a read, whose statement is small enough to stay.
        member.group.snapshot().await.unwrap();
        scene.owner.send_text(circle, "saved").await.unwrap();
        member.group.snapshot().await.unwrap();
        scene.owner.kick(circle, member.id).await.unwrap();

        // Each snapshot takes one circle back, whose head then keeps the statement before.
        let invent = |it| invented(&scene, member.id, it, Content::Add { user: member.id });
        let circles = Vec::from_iter((0..1500).map(invent));
        for round in 0..4 {
            sleep(seconds(2)).await;
            show(&scene, circles[round..].into());
            member.group.snapshot().await.unwrap();
        }

        rewrite(&scene, &before, circle, 2).await;
        ignore_showings(&scene);
        let error = member.group.snapshot().await.err();
        let Some(Error::Forked(evidence)) = error else { panic!("no evidence: {error:?}") };
        assert_eq!(evidence.check().unwrap().stream, circle);
    });
}
