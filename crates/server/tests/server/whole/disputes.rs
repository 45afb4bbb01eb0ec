//! What a liar once showed a member should not keep them from the truth.

use guildhall_client::{Error, Event, Fault, Group, Options, View};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{Addressed, MapName, Policy, StreamId, Window};

use crate::harness::*;
use crate::one_history::sealed_history::pretend_after;
use crate::whole::held_heads::forkers;

/// The member makes a circle at a former authority. That server passes the creation on, so the
/// circle truly begins after the handoff.
async fn pass_on_circle(scene: &Scene, member: &User) -> StreamId {
    let stream = member.group.create_circle("circle", Policy::Full).await.unwrap();
    let entry = history(&member.group, stream).await[0].entry().unwrap().clone();
    scene.owner.submit(vec![Addressed { stream, entry }]).await.unwrap();
    stream
}

/// So soon after the handoff that the former authority can have committed the creation.
const SOON: Duration = Duration::from_secs(20);

async fn circle_at_both(wait: Duration) -> (Scene, Site, User, StreamId) {
    let scene = Scene::new(Policy::Full).await;
    let (member, second) = (scene.member().await, scene.site("second").await);
    pretend_after(&scene, &second, wait).await;
    let stream = pass_on_circle(&scene, &member).await;
    (scene, second, member, stream)
}

/// A member who has written `lost` messages in such a circle, while the true circle has `kept` ones.
async fn misled(wait: Duration, lost: usize, kept: usize) -> (Scene, Site, User, StreamId) {
    let (scene, second, member, stream) = circle_at_both(wait).await;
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
            let (scene, second, member, circle) = misled(SOON, lost, kept).await;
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
fn a_member_comes_to_read_a_circle_of_which_a_former_authority_showed_false_heads() {
    for (lost, kept) in [(0, 0), (3, 0), (3, 3), (3, 9)] {
        run(async {
            let (scene, _second, member, circle) = misled(seconds(600), lost, kept).await;
            let told = member.group.snapshot().await.map(drop);
            let blame = Err(Error::Lied { server: scene.first.key(), lie: Lie::Fork });
            assert!(told == blame || matches!(told, Err(Error::Forked(_))), "{told:?}");
            assert_eq!(member.group.snapshot().await.unwrap().disputed(), []);
            assert_eq!(texts(&history(&member.group, circle).await), vec!["kept"; kept]);
            assert_eq!(member.group.rewinds(), [(circle, 0)]);
        });
    }
}

#[test]
#[should_panic(expected = "K28: the circle stays disputed")]
fn a_member_comes_to_read_such_a_circle_that_began_just_after_the_handoff() {
    run(async {
        let (_scene, _second, member, circle) = misled(SOON, 3, 3).await;
        // This one may tell of the fork.
        let _ = member.group.snapshot().await;
        let snapshot = member.group.snapshot().await.unwrap();
        assert!(snapshot.disputed().is_empty(), "K28: the circle stays disputed");
        assert_eq!(texts(&history(&member.group, circle).await), ["kept"; 3]);
    });
}

#[test]
fn a_session_follows_the_rest_beside_a_disputed_circle() {
    run(async {
        let (scene, second, member, circle) = misled(SOON, 0, 1).await;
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
        let (scene, second, member, stream) = circle_at_both(SOON).await;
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
        let (scene, second, member, stream) = circle_at_both(SOON).await;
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
