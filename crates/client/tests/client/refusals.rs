//! An error is a refusal only if nothing was done, and an outage is never one.

use std::time::Duration;

use guildhall_client::{Error, View};
use guildhall_protocol::{Frame, Policy, Problem, Refusal, Role, SecretKey, Verdict};
use guildhall_testhost::{Node, run};
use tokio::time::{sleep, timeout};

use crate::federation::*;

#[test]
fn a_session_outlasts_an_outage_whatever_its_home_has_said() {
    let problems = [Problem::NotRegistered, Problem::NotAllowed].map(Frame::Problem);
    // The last is a lie.
    for answer in problems.into_iter().chain([Frame::Done]) {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let (user, mut session) = world.member(true).await;
            let said = answer.clone();
            user.net.alter(&world.home, move |frame| *frame = said.clone());
            session.reconnect();
            catch_up(&mut session).await;
            world.each_replica(&world.first, Node::kill);
            session.reconnect();
            let error = session.next().await.unwrap_err();
            assert!(error.is_passing(), "{answer:?}: {error}");
            start(&world.world, "first", 3).await;
            reach(&mut session, world.stream, world.post(1).await).await;
        });
    }
}

#[test]
fn an_invite_that_was_published_in_part_says_so() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let circle = world.owner.create_circle("Inner", Policy::Full).await.unwrap();
        let invite = async || session.group().invite(&[world.stream, circle], HOUR, None).await;
        assert_eq!(invite().await.err(), Some(Refusal::NotAllowed.into()));
        world.owner.set_role(world.stream, user.client.user(), Role::Moderator).await.unwrap();
        let cause = Box::new(Refusal::NoAccess.into());
        assert_eq!(invite().await.err(), Some(Error::PartlyDone { cause }));
    });
}

#[test]
fn an_order_that_meets_an_outage_has_an_unknown_outcome() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.each_replica(&world.second, Node::pause);
        let mut order = Box::pin(world.owner.hand_off(&world.second));
        assert!(timeout(Duration::from_secs(1), &mut order).await.is_err());
        world.each_replica(&world.first, Node::kill);
        let error = order.await.unwrap_err();
        assert!(matches!(error, Error::HandoffUnknown { .. }) && error.is_passing(), "{error}");
        world.each_replica(&world.second, Node::resume);
        start(&world.world, "first", 3).await;
        sleep(Duration::from_secs(30)).await;
        assert_eq!(world.owner.locate().await.unwrap().current().server, world.second.server);
    });
}

#[test]
fn an_unsigned_no_to_an_order_is_no_verdict_on_it() {
    for does_target_tell in [true, false] {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let owner = world.device(SecretKey::from_seed([0; 32]), Default::default());
            let mut is_named = false;
            owner.net.alter(&world.first, move |frame| match frame {
                Frame::Verdicts(it) if matches!(it.value.verdicts[..], [Verdict::Attempt(_)]) => {
                    is_named = true
                }
                Frame::Chain(_) if is_named => *frame = Frame::Problem(Problem::Full),
                _ => {}
            });
            owner.net.alter(&world.second, move |frame| {
                if !does_target_tell && matches!(frame, Frame::Chain(_)) {
                    *frame = Frame::Problem(Problem::UnknownGroup);
                }
            });
            let error = owner.client.invited(&world.link).hand_off(&world.second).await.err();
            let cause = Box::new(Error::Full { server: world.first.server });
            assert_eq!(error, (!does_target_tell).then_some(Error::HandoffUnknown { cause }));
            assert_eq!(world.owner.locate().await.unwrap().current().server, world.second.server);
        });
    }
}

#[test]
fn an_unsigned_no_to_a_join_is_no_verdict_on_it() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let user = world.homeless();
        user.net.alter(&world.first, |frame| {
            if matches!(frame, Frame::Snapshot { .. }) {
                *frame = Frame::Problem(Problem::Full);
            }
        });
        let group = user.client.invited(&world.link);
        let error = group.join(&world.link, &View::default()).await.err();
        assert!(matches!(error, Some(Error::OutcomeUnknown { .. })), "{error:?}");
        user.net.mend();
        group.snapshot().await.unwrap();
    });
}
