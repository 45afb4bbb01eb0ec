//! Trouble that lasts.

use std::time::Duration;

use guildhall_client::{Error, Event, Options, Session, View};
use guildhall_protocol::{Frame, Policy, Problem, Status};
use guildhall_testhost::{Node, run};
use tokio::time::{Instant, timeout};

use crate::federation::*;

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn a_server_that_stays_busy_is_waited_for_until_a_long_time_limit() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let user = world.user_with(Options { time_limit: MINUTE, ..Options::default() });
        let busy = Problem::Busy { retry_after_ms: 100 };
        user.net.alter(&world.first, move |frame| {
            if !matches!(frame, Frame::Chain(_)) {
                *frame = Frame::Problem(busy.clone());
            }
        });
        let began = Instant::now();
        let error = user.client.join(&world.link, &View::default()).await.err();
        assert!(matches!(error, Some(Error::Busy { .. })), "{error:?}");
        assert_eq!(began.elapsed().as_secs(), 60);
    });
}

#[test]
fn later_requests_in_an_outage_do_not_begin_with_quick_tries_again() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, session) = world.member(false).await;
        user.net.alter(&world.first, |frame| *frame = Frame::Problem(Problem::Unavailable));
        let mut tries = Vec::new();
        for _ in 0..3 {
            let before = user.net.sent_to(&world.first).len();
            assert!(session.group().snapshot().await.is_err());
            let sent = user.net.sent_to(&world.first).split_off(before);
            tries.push(sent.iter().filter(|sent| sent.ask().is_some()).count());
        }
        assert!(
            tries[0] < 120 && tries[1..].iter().all(|later| (6..=18).contains(later)),
            "{tries:?}"
        );
    });
}

#[test]
fn a_tail_that_went_direct_returns_to_its_home_and_misses_nothing() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (_user, mut session) = world.member(true).await;
        let (start, mut events) = (head(&session, world.stream) + 1, Vec::new());
        let mut follow_for = async |session: &mut Session, span| {
            let began = Instant::now();
            while began.elapsed() < span {
                events.extend(reach(session, world.stream, world.post(1).await).await);
                while let Ok(event) = timeout(Duration::from_secs(1), next(session)).await {
                    events.push(event);
                }
            }
        };
        world.each_replica(&world.home, Node::pause);
        follow_for(&mut session, 2 * MINUTE).await;
        assert!(!session.is_via_home());
        world.each_replica(&world.home, Node::resume);
        follow_for(&mut session, 4 * MINUTE).await;
        assert!(session.is_via_home());
        assert_eq!(positions(&events, world.stream), span(start..=head(&session, world.stream)));
        let reopenings = events.iter().filter(|event| matches!(event, Event::Snapshot(_))).count();
        assert!(reopenings <= 4, "{reopenings}");
    });
}

#[test]
fn a_home_that_drips_its_answer_is_gone_around_once() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, session) = world.member(true).await;
        user.net.hold(&world.home, Default::default(), endless_frame());
        for within in [12..18, 0..1] {
            let began = Instant::now();
            session.group().snapshot().await.unwrap();
            assert!(within.contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
        }
    });
}

#[test]
fn a_former_authority_that_only_says_to_wait_is_gone_around() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, session) = world.member(false).await;
        let group = session.group().clone();
        drop(session);
        group.add_hint(world.second.clone());
        world.owner.hand_off(&world.second).await.unwrap();
        user.net.hold(
            &world.first,
            Default::default(),
            Frame::Status(Status::Waiting).to_bytes().repeat(100),
        );
        assert_eq!(group.snapshot().await.unwrap().statement().value.tenure, 1);
    });
}

#[test]
fn a_call_is_under_way_until_the_answer_behind_its_chain_has_come() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, session) = world.member(true).await;
        let chain = Frame::Chain(session.group().chain().unwrap().part(0, None));
        user.net.hold(&world.home, chain.to_bytes(), endless_frame());
        session.group().snapshot().await.unwrap();
    });
}

fn endless_frame() -> Vec<u8> {
    [&4096u32.to_le_bytes()[..], &[0; 4096]].concat()
}
