//! One user's writes land in the order of their calls, at the pace of their link.

use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, TryFutureExt};
use guildhall_client::{Error, Group, Writer};
use guildhall_protocol::{Content, Frame, Policy, Problem, Request};
use guildhall_testhost::{Node, Uplink, run};
use tokio::time::{Instant, sleep, timeout};

use crate::federation::*;

const ONE_WAY: Duration = Duration::from_millis(40);

/// Sends 50 messages `gap` apart, and checks that they land once and in order.
async fn send_fifty(group: &Group, gap: Duration) {
    let sends = (0..50).map(async |index: u32| {
        sleep(gap * index).await;
        group.send_text(group.id().stream(), &index.to_string()).await.unwrap().position()
    });
    let positions = join_all(sends).await;
    assert_eq!(positions, span(positions[0]..=positions[0] + 49));
}

#[test]
fn a_write_to_one_stream_does_not_overtake_one_to_another() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let group = world.member(true).await.1.group().clone();
        let circle = world.owner.create_circle("Inner", Policy::Full).await.unwrap();
        world.owner.add(circle, group.client().user()).await.unwrap();
        group.accept(circle).await.unwrap();
        let farewells = join_all((0..600).map(|_| group.send_text(circle, "goodbye")));
        let (said, left) =
            tokio::join!(biased; tokio::task::unconstrained(farewells), group.leave(world.stream));
        assert!(said.iter().all(Result::is_ok) && left.is_ok());
    });
}

#[test]
fn fifty_messages_at_once_land_in_order_in_the_time_of_one() {
    for via_home in [true, false] {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let (user, session) = world.member(via_home).await;
            world.world.set_delay(Duration::ZERO, Duration::from_millis(10));
            world
                .world
                .set_uplink(&[user.node.address()], Uplink { delay: ONE_WAY, ..<_>::default() });
            // After the second wait, each write must first learn the time.
            for (wait_s, gap_ms, round_trips) in [(0, 0, 1), (0, 10, 1), (100, 0, 2)] {
                sleep(Duration::from_secs(wait_s)).await;
                let (began, gap) = (Instant::now(), Duration::from_millis(gap_ms));
                send_fifty(session.group(), gap).await;
                let took = began.elapsed() - gap * 49;
                assert!(took < Duration::from_millis(160 * round_trips), "{gap_ms}: {took:?}");
            }
        });
    }
}

#[test]
fn fifty_messages_that_were_sealed_to_a_former_tenure_take_one_more_request() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(true).await;
        let group = session.group().clone();
        drop(session);
        world.owner.hand_off(&world.second).await.unwrap();
        let before = user.net.sent_to(&world.home).len();
        send_fifty(&group, Duration::ZERO).await;
        let submits = user
            .net
            .sent_to(&world.home)
            .into_iter()
            .skip(before)
            .filter(|it| it.submit().is_some());
        assert_eq!(submits.count(), 2);
    });
}

#[test]
fn fifty_messages_across_an_outage_land_in_order() {
    for (via_home, is_home_hit) in [(true, true), (true, false), (false, false)] {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let (_user, session) = world.member(via_home).await;
            world.world.set_delay(Duration::ZERO, Duration::from_millis(10));
            let victim = if is_home_hit { &world.home } else { &world.first };
            let outage = async {
                sleep(Duration::from_secs(1)).await;
                world.each_replica(victim, Node::pause);
                sleep(Duration::from_secs(8)).await;
                world.each_replica(victim, Node::resume);
            };
            let began = Instant::now();
            tokio::join!(send_fifty(session.group(), Duration::from_millis(150)), outage);
            assert!(began.elapsed() < Duration::from_secs(11), "{:?}", began.elapsed());
        });
    }
}

#[test]
fn writes_behind_an_outage_keep_to_their_time_limit() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (_user, session) = world.member(true).await;
        world.each_replica(&world.first, Node::pause);
        let sends = (0..50).map(async |index: u32| {
            sleep(Duration::from_millis(100) * index).await;
            let began = Instant::now();
            let error = session.group().send_text(world.stream, "lost").await.unwrap_err();
            assert!(error.is_passing() && error.to_string().contains("cannot reach"), "{error}");
            assert!(index > 0 || matches!(error, Error::OutcomeUnknown { .. }));
            assert_eq!(began.elapsed().as_secs(), 20);
        });
        join_all(sends).await;
    });
}

#[test]
fn a_message_that_a_full_server_turns_away_does_not_take_the_next_write_with_it() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(false).await;
        let is_message = |it: &guildhall_protocol::Addressed| it.entry.content != Content::Leave;
        user.net.rewrite(&world.first, move |request, frame| match request {
            Request::Submit(submit) if submit.entries.iter().any(is_message) => {
                vec![Frame::Problem(Problem::Full)]
            }
            _ => vec![frame],
        });
        let group = session.group();
        let (sent, left) =
            tokio::join!(group.send_text(world.stream, "no room"), group.leave(world.stream));
        assert!(sent.is_err() && left.is_ok(), "{sent:?}, {left:?}");
    });
}

#[test]
fn a_writer_keeps_to_the_pace_of_a_slow_uplink() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (user, session) = world.member(true).await;
        let uplink = Uplink { bits_per_s: Some(1_000_000), delay: ONE_WAY, ..<_>::default() };
        world.world.set_uplink(&[user.node.address()], uplink);
        let group = session.group().clone();
        let (writer, mut entries) = (Writer::new(group.clone()), Vec::new());
        drop(session);
        for _ in 0..256 {
            let body = vec![b'x'; 32 << 10].into();
            let content = Content::Message { content_type: "text/plain".into(), body };
            entries.push(group.sign(world.stream, content).await.unwrap());
        }
        let began = Instant::now();
        let results = join_all(entries.into_iter().map(|entry| writer.commit(entry))).await;
        let failed = results.iter().filter(|result| result.is_err()).count();
        let [sent, _] = world.world.uplink_bytes(user.node.address());
        println!("{failed} failed, {sent} bytes in {:?}", began.elapsed());
        // The messages alone are 8.4 MB, and 67 s of the link.
        assert!(failed == 0 && sent < 9_500_000 && began.elapsed().as_secs() < 75);
    });
}

#[test]
fn a_retraction_keeps_its_place() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (_user, session) = world.member(false).await;
        let (group, stream) = (session.group(), world.stream);
        let position = group.send_text(stream, "take it back").await.unwrap().position();
        let (retracted, left) = tokio::join!(group.retract(stream, position), group.leave(stream));
        assert!(retracted.unwrap().position() < left.unwrap().position());
    });
}

#[test]
fn a_change_of_owner_keeps_its_place() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (heir, _session) = world.member(false).await;
        let (owner, stream) = (&world.owner, world.stream);
        let (passed, left) =
            tokio::join!(owner.pass_ownership(stream, heir.client.user()), owner.leave(stream));
        assert!(passed.unwrap().position() < left.unwrap().position());
    });
}

#[test]
fn an_invite_keeps_its_place() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let (owner, streams) = (&world.owner, [world.stream]);
        let before = world.post(1).await;
        let (link, sent) =
            tokio::join!(owner.invite(&streams, HOUR, None), owner.send_text(streams[0], "after"));
        assert_eq!((link.is_ok(), sent.unwrap().position()), (true, before + 2));
    });
}

/// As in a `select!` loop, one of whose arms awaits a write while another's future waits.
#[test]
fn a_call_that_is_not_being_polled_holds_up_no_write() {
    for case in 0..6 {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let (heir, _session) = world.member(false).await;
            let (group, streams, stream) = (&world.owner, [world.stream], world.stream);
            let position = group.send_text(stream, "take it back").await.unwrap().position();
            // The time must be asked for again.
            sleep(Duration::from_secs(100)).await;
            let mut parked = match case {
                0 => group.retract(stream, position).map_ok(drop).boxed(),
                1 => group
                    .retract(stream, position - 1)
                    .map(|it| it.err().map(drop).ok_or(Error::NotMember))
                    .boxed(),
                2 => group.invite(&streams, HOUR, None).map_ok(drop).boxed(),
                3 => group.pass_ownership(stream, heir.client.user()).map_ok(drop).boxed(),
                4 => group.send_text(stream, "first").map_ok(drop).boxed(),
                _ => group.time().map_ok(drop).boxed(),
            };
            assert!((&mut parked).now_or_never().is_none());
            let sent = timeout(Duration::from_secs(1), group.send_text(stream, "next")).await;
            assert!(matches!(sent, Ok(Ok(_))), "{case}: {sent:?}");
            parked.await.unwrap();
        });
    }
}
