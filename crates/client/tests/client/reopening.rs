//! What a session gets when it opens its tail again.

use std::time::Duration;

use guildhall_client::{Client, Environment, Event, View};
use guildhall_protocol::{Frame, Policy, Problem, Status};
use guildhall_testhost::{Uplink, run};
use tokio::time::{Instant, sleep, timeout};

use crate::federation::*;

#[test]
fn the_snapshot_does_not_wait_for_a_backlog() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (_user, mut session) = world.member(true).await;
        let first = head(&session, world.stream) + 1;
        session.reconnect();
        let last = world.post_sized(world.stream, 1000, 1000).await;
        let before = session.group().counts().received_bytes;
        until(&mut session, |event| matches!(event, Event::Snapshot(_))).await;
        // Five seconds of a link that carries 256 kbit/s.
        let bytes = session.group().counts().received_bytes - before;
        assert!(bytes < 160_000, "{bytes}");
        let events = reach(&mut session, world.stream, last).await;
        assert_eq!(positions(&events, world.stream), span(first..=last));
    });
}

#[test]
fn the_pages_of_all_gaps_are_read_at_once_while_the_streams_go_on() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, mut session) = world.member(false).await;
        let mut streams = vec![world.stream];
        for name in ["one", "two"] {
            let circle = world.owner.create_circle(name, Policy::Full).await.unwrap();
            world.owner.add(circle, user.client.user()).await.unwrap();
            session.group().accept(circle).await.unwrap();
            streams.push(circle);
        }
        session.reconnect();
        catch_up(&mut session).await;
        let firsts = Vec::from_iter(streams.iter().map(|it| head(&session, *it) + 1));
        session.reconnect();
        let mut lasts = Vec::new();
        for (stream, count) in streams.iter().zip([9000, 3000, 300]) {
            lasts.push(world.post_sized(*stream, count, 60).await);
        }
        let delay = Duration::from_millis(40);
        world.world.set_uplink(&[user.node.address()], Uplink { delay, ..<_>::default() });
        until(&mut session, |event| matches!(event, Event::Snapshot(_))).await;
        let (began, before) = (Instant::now(), session.group().counts().round_trips);
        let writing = async {
            loop {
                world.post(1).await;
            }
        };
        let events = tokio::select! { biased; events = catch_up(&mut session) => events, () = writing => unreachable!() };
        let pages = session.group().counts().round_trips - before;
        println!("{pages} pages in {:?}", began.elapsed());
        for (index, stream) in streams.into_iter().enumerate() {
            assert_eq!(positions(&events, stream), span(firsts[index]..=lasts[index]));
        }
        assert!(began.elapsed() < 3 * delay && pages <= 8);
    });
}

#[test]
fn a_slow_link_whose_pace_is_not_known_yet_is_not_swamped_with_pages() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(true).await;
        let (state, first) = (session.group().state(), head(&session, world.stream) + 1);
        drop(session);
        let last = world.post_sized(world.stream, 10_000, 60).await;
        // An answer that had to wait at the home says nothing of the user's link.
        let delay = Duration::from_millis(100);
        world.world.set_uplink(&["home:0"], Uplink { delay, ..<_>::default() });
        let (phone, bits_per_s) = ("phone:0", Some(150_000));
        let environment = Environment::from(&world.world.node(phone).start(None));
        world.world.set_uplink(&[phone], Uplink { bits_per_s, ..<_>::default() });
        let client = Client::new(user.key, environment, user.client.options().clone());
        let mut session = client.restore(state).resume(&View::default()).await.unwrap();
        let events = catch_up(&mut session).await;
        assert_eq!(positions(&events, world.stream), span(first..=last));
        let [_, carried] = world.world.uplink_bytes(phone);
        let used = session.group().counts().received_bytes;
        println!("{carried} bytes for {used}");
        assert!(session.is_via_home() && carried < used * 5 / 4);
    });
}

#[test]
fn a_home_may_hold_a_page_of_a_gap_for_longer_than_a_request_but_not_for_half_a_minute() {
    let busy = Problem::Busy { retry_after_ms: 100 };
    for (problem, wait_s) in [(&busy, 15), (&Problem::Unavailable, 15), (&busy, 1000)] {
        run(async {
            let world = Federation::new(Policy::SinceJoin).await;
            let (user, mut session) = world.member(true).await;
            session.reconnect();
            let last = world.post(300).await;
            until(&mut session, |event| matches!(event, Event::Snapshot(_))).await;
            let waiting = Frame::Status(Status::Waiting).to_bytes();
            user.net.hold(
                &world.home,
                waiting,
                Frame::Problem(problem.clone()).to_bytes().to_vec(),
            );
            let began = Instant::now();
            let relief = async {
                sleep(Duration::from_secs(wait_s)).await;
                assert!(user.net.sent_to(&world.first).is_empty());
                user.net.release(&world.home);
                std::future::pending().await
            };
            tokio::select! { _ = reach(&mut session, world.stream, last) => {}, () = relief => {} }
            // The pause after the last refusal can outlast the 18 s after which a probe may come.
            let probes_max = usize::from(began.elapsed() >= Duration::from_secs(18));
            let is_kept =
                user.net.sent_to(&world.first).len() <= probes_max && session.is_via_home();
            assert_eq!(is_kept, wait_s == 15);
            assert!(began.elapsed() < Duration::from_secs(27));
        });
    }
}

#[test]
fn no_snapshot_follows_the_news_of_a_later_tenure() {
    let mut overtaken = 0;
    for pause_ms in (0..60).step_by(2) {
        run(async {
            let world = Federation::new(Policy::SinceJoin).await;
            let (_user, mut session) = world.member(false).await;
            session.reconnect();
            // The receipts are checked after the snapshot, which takes another request.
            for _ in 0..3 {
                session.group().send_text(world.stream, "mine").await.unwrap();
                world.post(100).await;
            }
            if timeout(Duration::from_millis(pause_ms), session.next()).await.is_ok() {
                return;
            }
            world.owner.hand_off(&world.second).await.unwrap();
            session.group().locate().await.unwrap();
            let mut announced = 0;
            for event in reach(&mut session, world.stream, world.post(1).await).await {
                match event {
                    Event::Handoff(tenure) => announced = tenure.number,
                    Event::Snapshot(snapshot) => {
                        let tenure = snapshot.statement().value.tenure;
                        assert_eq!(tenure, announced);
                        overtaken += u32::from(tenure == 0);
                    }
                    _ => {}
                }
            }
            assert_eq!(announced, 1);
        });
    }
    assert!(overtaken > 0, "no handoff came between a snapshot and its event");
}
