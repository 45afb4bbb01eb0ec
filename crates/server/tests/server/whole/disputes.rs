//! What a liar once showed a member should not keep them from the truth.

use bytes::Bytes;
use futures::StreamExt;
use guildhall_client::{Error, Event, Fault, Group, Options, View};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Addressed, Content, Frame, Header, MapName, Policy, Refusal, Statement, StreamId, Verdict,
    Window, decode_message,
};

use crate::harness::*;
use crate::one_history::sealed_history::pretend_after;
use crate::whole::held_heads::forkers;

/// The member makes a circle at a former authority, by a creation that names no tenure, like those of
/// format 3. That server passes it on, so the circle truly begins after the handoff.
async fn pass_on_circle(scene: &Scene, member: &User) -> StreamId {
    let create =
        Content::Create { name: "circle".into(), history: Policy::Full, profile: <_>::default() };
    let mut entry = member.group.sign(StreamId::ZERO, create).await.unwrap().entry;
    entry.annex.turn = None;
    let entry = entry.signed(&member.key, member.group.id(), StreamId::ZERO);
    let creation = Addressed { stream: entry.circle(member.group.id()), entry };
    member.group.commit(creation.clone()).await.unwrap();
    history(&member.group, creation.stream).await;
    scene.owner.submit(vec![creation.clone()]).await.unwrap();
    creation.stream
}

/// So soon after the handoff that no date tells which tenure has committed a creation.
const SOON: Duration = Duration::from_secs(20);

/// The member still goes to the former authority.
async fn left_behind() -> (Scene, Site, User) {
    let scene = Scene::new(Policy::Full).await;
    let (member, second) = (scene.member().await, scene.site("second").await);
    pretend_after(&scene, &second, SOON).await;
    (scene, second, member)
}

async fn circle_at_both() -> (Scene, Site, User, StreamId) {
    let (scene, second, member) = left_behind().await;
    let stream = pass_on_circle(&scene, &member).await;
    (scene, second, member, stream)
}

/// A member who has written `lost` messages in such a circle, while the true circle has `kept` ones.
async fn misled(lost: usize, kept: usize) -> (Scene, Site, User, StreamId) {
    let (scene, second, member, stream) = circle_at_both().await;
    for _ in 0..lost {
        member.group.send_text(stream, "lost").await.unwrap();
    }
    scene.first.crash_all();
    let other = scene.device(&member.key, Options::default()).group;
    member.group.add_hint(second.hint());
    other.add_hint(second.hint());
    for _ in 0..kept {
        other.send_text(stream, "kept").await.unwrap();
    }
    (scene, second, member, stream)
}

fn is_disputed<T>(outcome: Result<T, Error>) -> bool {
    matches!(outcome, Err(Error::Disputed { .. } | Error::Forked(_)))
}

#[test]
fn a_dispute_over_one_circle_blocks_nothing_else() {
    for (lost, kept) in [(0, 0), (3, 0), (0, 3), (3, 3), (3, 9)] {
        run(async {
            let (scene, second, member, circle) = misled(lost, kept).await;
            let restored = |group: &Group| group.client().restore(group.state());
            let mut group = member.group.clone();
            for _ in 0..2 {
                let snapshot = group.snapshot().await.unwrap();
                assert_eq!((snapshot.streams().len(), snapshot.disputed()), (1, &[circle][..]));
                let lies = group.take_incidents().into_iter();
                assert_eq!(lies.filter(|it| matches!(it.fault, Fault::Lied(_))).count(), 0);
                assert!(is_disputed(group.read(circle, Window::newest(9)).await));
                assert!(is_disputed(group.list(circle, MapName::Roster, 9).next().await));
                let position = group.send_text(scene.stream, "mine").await.unwrap().position();
                assert_eq!(history(&group, scene.stream).await.len() as u64, position + 1);
                group = restored(&group);
            }
            assert!(is_disputed(restored(&group).read(circle, Window::newest(9)).await));

            let other = scene.device(&member.key, Options::default()).group;
            other.add_hint(second.hint());
            other.leave(circle).await.unwrap();
            assert_eq!(group.snapshot().await.unwrap().disputed(), []);
        });
    }
}

#[test]
fn a_creation_that_a_former_authority_passes_on_begins_no_circle_and_no_dispute() {
    run(async {
        let (scene, second, member) = left_behind().await;
        let stream = member.group.create_circle("circle", Policy::Full).await.unwrap();
        member.group.send_text(stream, "lost").await.unwrap();
        let entry = history(&member.group, stream).await[0].entry().unwrap().clone();
        let verdicts = scene.owner.submit(vec![Addressed { stream, entry }]).await.unwrap();
        assert_eq!(verdicts.results()[0].err(), Some(Refusal::StaleChain));
        scene.first.crash_all();
        member.group.add_hint(second.hint());
        let snapshot = member.group.snapshot().await.unwrap();
        assert_eq!((snapshot.streams().len(), snapshot.disputed()), (1, &[][..]));
    });
}

#[test]
fn a_member_comes_to_read_a_circle_of_which_a_former_authority_signed_a_false_head() {
    for kept in [0, 3] {
        run(async {
            let (scene, second, member) = left_behind().await;
            let other = scene.device(&member.key, Options::default()).group;
            other.add_hint(second.hint());
            other.locate().await.unwrap();
            let circle = other.create_circle("circle", Policy::Full).await.unwrap();
            let entry = other.sign(circle, text("first")).await.unwrap();
            let header = *other.commit(entry.clone()).await.unwrap().header();
            for _ in 0..kept {
                other.send_text(circle, "kept").await.unwrap();
            }
            give_receipts(&scene, Header { tenure: 0, ..header });
            member.group.commit(entry).await.unwrap();
            scene.first.crash_all();
            member.group.add_hint(second.hint());

            let told = member.group.snapshot().await.map(drop);
            let blame = Err(Error::Lied { server: scene.first.key(), lie: Lie::Fork });
            assert!(told == blame || matches!(told, Err(Error::Forked(_))), "{told:?}");
            assert_eq!(member.group.snapshot().await.unwrap().disputed(), []);
            assert_eq!(texts(&history(&member.group, circle).await).len(), 1 + kept);
            assert_eq!(member.group.rewinds(), [(circle, 0)]);
        });
    }
}

/// The first tenure answers each write with `header`.
fn give_receipts(scene: &Scene, header: Header) {
    let key = scene.tenure_key(&scene.first, 0);
    scene.first.alter(move |_, response| {
        let key = key.clone();
        let change = move |frame: Bytes| match decode_message(&frame[4..]) {
            Ok(Frame::Verdicts(signed))
                if matches!(signed.value.verdicts[..], [Verdict::Refused(_)]) =>
            {
                let verdicts = vec![Verdict::Committed(header)];
                Frame::Verdicts(key.sign(Statement { verdicts, ..signed.value })).to_bytes()
            }
            _ => frame,
        };
        response.map(change).boxed()
    });
}

#[test]
fn a_circle_that_meets_a_handoff_is_made_under_the_next_tenure() {
    for by_outbox in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let member = scene.member().await;
            let _second = scene.hand_off("second").await;
            assert_eq!(member.group.chain().unwrap().current().number, 0);
            if by_outbox {
                let (name, history, profile) = ("circle".into(), Policy::Full, <_>::default());
                let (outbox, content) =
                    (member.group.outbox(), Content::Create { name, history, profile });
                outbox.add("new", StreamId::ZERO, content).await.unwrap();
                sleep(seconds(10)).await;
            } else {
                member.group.create_circle("circle", Policy::Full).await.unwrap();
            }
            let snapshot = member.group.snapshot().await.unwrap();
            let [_, circle] = snapshot.streams() else { panic!("{snapshot:?}") };
            let creation = history(&member.group, circle.id()).await.remove(0);
            assert_eq!(creation.entry().unwrap().first_tenure(), Some(1));
        });
    }
}

#[test]
fn a_session_follows_the_rest_beside_a_disputed_circle() {
    run(async {
        let (scene, second, member, circle) = misled(0, 1).await;
        let mut session = member.group.resume(&View::default()).await.unwrap();
        catch_up(&mut session).await;
        let other = scene.device(&member.key, Options::default()).group;
        other.add_hint(second.hint());
        other.send_text(circle, "unseen").await.unwrap();
        scene.say("seen").await;
        // Several spot checks pass meanwhile.
        let events = read_for(&mut session, seconds(400)).await;
        assert!(matches!(&events[..], [Event::Commits { .. }]), "{events:?}");
        assert_eq!(texts(&delivered(&events, scene.stream)), ["seen"]);
    });
}

#[test]
fn a_member_with_many_false_receipts_can_leave_the_circle() {
    run(async {
        let (scene, second, member, stream) = circle_at_both().await;
        let other = scene.device(&member.key, Options::default()).group;
        for _ in 0..32 {
            for group in [&member.group, &other] {
                group.send_text(stream, "lost").await.unwrap();
            }
        }
        scene.first.crash_all();
        member.group.add_hint(second.hint());
        member.group.leave(stream).await.unwrap();
        assert_eq!(member.group.snapshot().await.unwrap().disputed(), []);
    });
}

#[test]
fn a_false_history_that_is_given_up_is_told_also_beside_a_dispute() {
    run(async {
        let (scene, second, member, stream) = circle_at_both().await;
        // Streams are looked into in the order of their ids, so one dispute is found first.
        let mut circles = vec![stream];
        while circles.iter().all(|circle| *circle > scene.stream) {
            circles.push(pass_on_circle(&scene, &member).await);
        }
        let other = scene.device(&member.key, Options::default()).group;
        member.group.send_text(scene.stream, "lost").await.unwrap();
        member.group.snapshot().await.unwrap();
        scene.first.crash_all();
        member.group.add_hint(second.hint());
        other.add_hint(second.hint());
        for &stream in circles.iter().chain([&scene.stream]) {
            other.send_text(stream, "kept").await.unwrap();
        }
        let lied = Error::Lied { server: scene.first.key(), lie: Lie::Fork };
        assert_eq!(member.group.snapshot().await.err(), Some(lied));
        assert_eq!(member.group.snapshot().await.unwrap().disputed().len(), circles.len());
    });
}

/// The authority has shown a member a past in which they left and came back, and now has the true one again.
async fn falsely_removed() -> (Scene, User) {
    let scene = Scene::new(Policy::SinceJoin).await;
    let (member, id) = (scene.member().await, scene.stream);
    scene.first.settle().await;
    let before = scene.first.back_up();
    member.group.send_text(id, "saved").await.unwrap();
    member.group.snapshot().await.unwrap();
    scene.chatter(10).await;
    scene.first.settle().await;
    let truth = scene.first.back_up();

    scene.first.restore(&before).await;
    let other = scene.device(&member.key, Options::default());
    other.group.leave(id).await.unwrap();
    scene.join(&other).await;
    member.group.snapshot().await.unwrap();
    scene.first.restore(&truth).await;
    (scene, member)
}

/// A stated limit.
#[test]
fn a_false_removal_makes_a_member_refuse_the_true_past_too() {
    run(async {
        let (scene, member) = falsely_removed().await;
        let truth = scene.first.back_up();
        for _ in 0..2 {
            assert_eq!(forkers(member.group.snapshot().await.err()), [0, 0]);
            // An honest server stops once it is shown the evidence.
            scene.first.restore(&truth).await;
        }
    });
}

#[test]
fn a_false_removal_leaves_evidence() {
    run(async {
        let (_scene, member) = falsely_removed().await;
        assert_eq!(forkers(member.group.snapshot().await.err()), [0, 0]);
    });
}

#[test]
fn a_handoff_frees_a_member_who_was_falsely_removed() {
    run(async {
        let (scene, member) = falsely_removed().await;
        let _second = scene.hand_off("second").await;
        assert!(member.group.snapshot().await.is_err());
        assert!(texts(&history(&member.group, scene.stream).await).contains(&"saved".into()));
    });
}
