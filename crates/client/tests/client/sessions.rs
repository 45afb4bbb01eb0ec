//! Sessions deliver each commit once and in order, whatever happens under them.

use std::time::Duration;

use guildhall_client::{Event, Fault, GroupState, View};
use guildhall_protocol::{Class, Frame, Policy, Setting, Status, TailMode, decode, encode};
use guildhall_testhost::{Node, run};
use tokio::time::{Instant, timeout};

use crate::federation::*;

#[test]
fn a_tail_goes_on_through_handoffs_and_the_loss_of_its_connection() {
    for via_home in [true, false] {
        run(async {
            let world = Federation::new(Policy::SinceJoin).await;
            let (user, mut session) = world.member(via_home).await;
            let first = head(&session, world.stream) + 1;
            let mut events = Vec::new();
            for target in [&world.second, &world.first] {
                world.post(5).await;
                world.owner.hand_off(target).await.unwrap();
                events.extend(reach(&mut session, world.stream, world.post(5).await).await);
            }
            assert_eq!(session.is_via_home(), via_home);
            assert_eq!(session.group().take_incidents(), []);
            world.each_replica(&world.home, Node::kill);
            world.each_replica(&world.first, Node::kill);
            // The authority waits for its witness, so the home comes back, but not for the member.
            world.world.cut(user.node.address(), &world.home.addresses[0]);
            start(&world.world, "home", 1).await;
            start(&world.world, "first", 3).await;
            let last = world.post(5).await;
            events.extend(reach(&mut session, world.stream, last).await);
            assert_unbroken(commits(&events, world.stream), first..=last);
            let tenures = events.iter().filter_map(|event| match event {
                Event::Handoff(tenure) => Some(tenure.number),
                _ => None,
            });
            assert_eq!(tenures.collect::<Vec<_>>(), [1, 2]);
        });
    }
}

#[test]
fn a_stored_state_resumes_at_the_first_commit_not_handed_over() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, mut session) = world.member(true).await;
        let read = world.post(3).await;
        reach(&mut session, world.stream, read).await;
        session.group().send_text(world.stream, "sent, but not read back").await.unwrap();
        let stored = serde_json::to_string(&session.group().state()).unwrap();
        drop(session);
        world.post(3000).await;
        world.owner.hand_off(&world.second).await.unwrap();
        let last = world.post(3000).await;

        let state: GroupState = serde_json::from_str(&stored).unwrap();
        let view = View { tail: None, ..View::default() };
        let mut session = user.client.restore(state.clone()).resume(&view).await.unwrap();
        assert_eq!(positions(&catch_up(&mut session).await, world.stream), span(read + 1..=last));
        assert!(session.next().await.unwrap().is_none());

        let mut merged = state;
        merged.merge(session.group().state());
        assert_eq!(merged.chain().unwrap().current().number, 1);
        assert_eq!(merged.heads().map(|head| head.position).collect::<Vec<_>>(), [last]);
    });
}

#[test]
fn circles_come_and_go_and_a_ban_ends_the_session() {
    for via_home in [true, false] {
        run(async {
            let world = Federation::new(Policy::SinceJoin).await;
            let (user, mut session) = world.member(via_home).await;
            let (user, device) = (user.client.user(), session.group().clone());
            let circle = world.owner.create_circle("Officers", Policy::SinceJoin).await.unwrap();
            for _ in 0..2 {
                world.post_sized(circle, 2, 8).await;
                world.owner.add(circle, user).await.unwrap();
                let added = device.accept(circle).await.unwrap().position();
                let mut events =
                    reach(&mut session, circle, world.post_sized(circle, 70, 8).await).await;
                assert!(
                    events
                        .iter()
                        .any(|event| matches!(event, Event::StreamAdded(id) if *id == circle))
                );
                // Only a tail that is up to date is sure to end with the removal itself.
                let live = world.post_sized(circle, 1, 8).await;
                events.extend(reach(&mut session, circle, live).await);
                let kicked = world.owner.kick(circle, user).await.unwrap().position();
                events.extend(
                    until(&mut session, |event| matches!(event, Event::StreamRemoved(_))).await,
                );
                assert_eq!(positions(&events, circle), span(added..=kicked));
            }
            let banned = world.owner.ban(world.stream, user).await.unwrap().position();
            let events =
                until(&mut session, |event| matches!(event, Event::StreamRemoved(_))).await;
            assert_eq!(positions(&events, world.stream), [banned]);
            assert!(session.next().await.unwrap().is_none());
        });
    }
}

#[test]
fn light_tails_keep_up_with_heads_and_settings_and_miss_no_message() {
    for (mode, via_home) in [TailMode::Messages, TailMode::Heads]
        .into_iter()
        .flat_map(|mode| [(mode, true), (mode, false)])
    {
        run(async {
            let world = Federation::new(Policy::SinceJoin).await;
            let user = if via_home { world.resident().await } else { world.homeless() };
            let view = View { tail: Some(mode), ..View::default() };
            let mut session = user.client.join(&world.link, &view).await.unwrap();
            catch_up(&mut session).await;
            let mut posted = Vec::new();
            for _ in 0..3 {
                world.member(false).await;
                world.owner.set(world.stream, Setting::Topic("raid".into())).await.unwrap();
                posted.push(world.post(1).await);
            }
            let events = reach(&mut session, world.stream, posted[2]).await;
            let messages = commits(&events, world.stream)
                .filter(|commit| commit.header().class == Class::Message);
            if mode == TailMode::Messages {
                assert_eq!(messages.map(|commit| commit.position()).collect::<Vec<_>>(), posted);
            }
            let follower = session.follower(world.stream).unwrap();
            assert_eq!((&*follower.settings().topic, follower.tip().roots().members), ("raid", 5));
        });
    }
}

#[test]
fn an_idle_tail_stays_open_even_if_it_is_read_in_short_or_rare_spells() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        // A spot check would count as an attempt.
        let (home, spot_check_after) = (Some(world.home.clone()), Duration::from_secs(240));
        let user = world.user_with(guildhall_client::Options {
            home,
            spot_check_after,
            ..Default::default()
        });
        user.client.register("idle").await.unwrap();
        let mut session = user.client.join(&world.link, &View::default()).await.unwrap();
        catch_up(&mut session).await;
        assert!(session.is_via_home());
        for _ in 0..300 {
            assert!(timeout(Duration::from_millis(100), session.next()).await.is_err());
        }
        reach(&mut session, world.stream, world.post(1).await).await;
        tokio::time::sleep(Duration::from_secs(25)).await;
        reach(&mut session, world.stream, world.post(1).await).await;
        assert_eq!(session.group().counts().attempts, 1);
    });
}

#[test]
fn a_relay_that_says_idle_while_it_holds_commits_back_fails_a_spot_check() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, mut session) = world.member(true).await;
        user.net.alter(&world.home, |frame| {
            if matches!(frame, Frame::Tail(_)) {
                *frame = Frame::Status(Status::Idle);
            }
        });
        let (began, last) = (Instant::now(), world.post(2).await);
        session.spot_check();
        assert_eq!(
            positions(&reach(&mut session, world.stream, last).await, world.stream),
            [last - 1, last]
        );
        assert!(began.elapsed() < Duration::from_secs(11) && !session.is_via_home());
        assert_eq!(session.group().take_incidents()[0].fault, Fault::Withheld);
    });
}

#[test]
fn a_relay_that_holds_back_one_stream_is_left() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, mut session) = world.member(true).await;
        let circle = session.group().create_circle("Quiet", Policy::Full).await.unwrap();
        catch_up(&mut session).await;
        user.net.rewrite(&world.home, move |_, frame| match &frame {
            Frame::Tail(tail) if tail.statement.value.heads[0].stream == circle => Vec::new(),
            _ => vec![frame],
        });
        let sent = session.group().send_text(circle, "held back").await.unwrap().position();
        let events = timeout(Duration::from_secs(31), reach(&mut session, circle, sent)).await;
        assert_eq!(positions(&events.unwrap(), circle), [sent]);
        assert!(!session.is_via_home());
    });
}

#[test]
fn a_home_that_ends_every_tail_at_once_is_left_without_a_storm() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, mut session) = world.member(true).await;
        user.net.rewrite(&world.home, |_, frame| vec![frame, Frame::Renew]);
        while session.is_via_home() {
            next(&mut session).await;
        }
        assert!(session.group().counts().attempts < 50, "{:?}", session.group().counts());
    });
}

#[test]
fn a_direct_session_learns_new_addresses_when_it_reconnects() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (_user, mut session) = world.member(false).await;
        world.each_replica(&world.first, Node::kill);
        let moved = ["first:0", "first:1", "elsewhere:2"].map(String::from);
        start_with(&world.world, "first", 3, |config| config.addresses = moved.to_vec()).await;
        catch_up(&mut session).await;
        assert!(timeout(Duration::from_secs(6), session.next()).await.is_err());
        assert_eq!(session.group().card().unwrap().hint.addresses, moved);
    });
}

#[test]
fn only_delivery_moves_a_cursor_for_every_pair_of_modes() {
    const MODES: [TailMode; 3] = [TailMode::Full, TailMode::Messages, TailMode::Heads];
    for (first, second) in MODES.into_iter().flat_map(|first| MODES.map(|second| (first, second))) {
        run(async {
            let world = Federation::new(Policy::SinceJoin).await;
            let (user, session) = world.member(false).await;
            let start = head(&session, world.stream) + 1;
            let mut stored = encode(&session.group().state());
            drop(session);
            let (mut delivered, mut posted) = (Vec::new(), Vec::new());
            for mode in [first, second, TailMode::Full] {
                let group = user.client.restore(decode(&stored).unwrap());
                let view = View { tail: Some(mode), ..View::default() };
                let mut session = group.resume(&view).await.unwrap();
                let mut events = catch_up(&mut session).await;
                if mode != TailMode::Heads {
                    let seen = [delivered.clone(), positions(&events, world.stream)].concat();
                    assert!(posted.iter().all(|at| seen.contains(at)), "{first:?}, {second:?}");
                }
                for _ in 0..5 {
                    world.member(false).await;
                    world.owner.set(world.stream, Setting::Topic("raid".into())).await.unwrap();
                    posted.push(world.post(1).await);
                }
                events.extend(reach(&mut session, world.stream, posted[posted.len() - 1]).await);
                delivered.extend(positions(&events, world.stream));
                stored = encode(&group.state());
            }
            let messages: Vec<_> = delivered.iter().filter(|at| posted.contains(at)).collect();
            assert_eq!(messages, Vec::from_iter(&posted), "{first:?}, {second:?}");
            delivered.sort();
            assert_eq!(delivered, span(start..=posted[14]), "{first:?}, {second:?}");
        });
    }
}

#[test]
fn a_users_own_removal_comes_once_although_they_return_to_the_whole_history() {
    const MODES: [TailMode; 2] = [TailMode::Messages, TailMode::Heads];
    for (mode, is_online) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let (user, session) = world.member(false).await;
            let group = session.group().clone();
            drop(session);
            let light = View { tail: Some(mode), ..View::default() };
            let mut session = group.resume(&light).await.unwrap();
            catch_up(&mut session).await;
            world.member(false).await;
            let mut events = reach(&mut session, world.stream, world.post(1).await).await;
            let session = is_online.then_some(session);
            let kicked =
                world.owner.kick(world.stream, user.client.user()).await.unwrap().position();
            if let Some(mut session) = session {
                // The application stops before it gets `StreamRemoved`.
                events.extend(reach(&mut session, world.stream, kicked).await);
                let Some(Event::Commits { notices, .. }) = events.last() else { panic!() };
                assert_eq!(notices.last().map(|it| it.position()), Some(kicked), "{mode:?}");
            }
            events.extend(catch_up(&mut group.join(&world.link, &light).await.unwrap()).await);
            let last = world.post(1).await;
            events.extend(catch_up(&mut group.resume(&View::default()).await.unwrap()).await);
            let mut delivered = positions(&events, world.stream);
            delivered.retain(|position| *position >= kicked);
            delivered.sort();
            assert_eq!(delivered, span(kicked..=last), "{mode:?}, online: {is_online}");
        });
    }
}
