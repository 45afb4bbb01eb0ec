//! When a home is not enough, the whole client finds another way, and pays for it once.

use std::time::Duration;

use futures::future::join_all;
use guildhall_client::{Client, Environment, Event, Fault, GroupState, Options, Session, View};
use guildhall_protocol::{Frame, Hint, Policy, Request, SecretKey, Status};
use guildhall_testhost::{Node, Uplink, run};
use tokio::time::{Instant, sleep, timeout};

use crate::federation::*;
use crate::witness::{back_up, restore_apart};

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

async fn read_for(session: &mut Session, span: Duration) {
    assert!(
        timeout(span, async { while session.next().await.unwrap().is_some() {} }).await.is_err()
    );
}

async fn member_at(world: &Federation, home: &Hint) -> (User, Session) {
    let user = world.user_with(Options { home: Some(home.clone()), ..Options::default() });
    user.client.register(&format!("{:.12}", user.client.user())).await.unwrap();
    let mut session = user.client.join(&world.link, &View::default()).await.unwrap();
    catch_up(&mut session).await;
    (user, session)
}

fn asks_of(user: &User, server: &Hint) -> usize {
    user.net.sent_to(server).iter().filter(|request| request.ask().is_some()).count()
}

#[test]
fn the_tails_and_writes_of_a_home_that_is_cut_off_are_going_again_in_five_seconds() {
    for is_writing in [false, true] {
        run(async {
            let world = Federation::new(Policy::SinceJoin).await;
            let mut members = Vec::new();
            for _ in 0..20 {
                members.push(world.member(true).await);
            }
            let first = world.post(1).await;
            join_all(members.iter_mut().map(|it| reach(&mut it.1, world.stream, first))).await;
            world.each_replica(&world.first, |it| world.world.cut(it.address(), "home:0"));
            let (began, last) = (Instant::now(), world.post(1).await);
            join_all(members.iter_mut().map(async |(_, session)| {
                let group = session.group().clone();
                let write = async {
                    if is_writing {
                        group.send_text(world.stream, "mine").await.unwrap();
                    }
                };
                tokio::join!(reach(session, world.stream, last), write);
            }))
            .await;
            println!("{is_writing}: {:?}", began.elapsed());
            assert!(began.elapsed() < seconds(5));
            world.world.heal();
            join_all(members.iter_mut().map(|it| read_for(&mut it.1, seconds(63)))).await;
            assert!(members.iter().all(|(_, session)| session.is_via_home()));
        });
    }
}

/// The home waits out several of its timeouts, which a long round trip stretches.
#[test]
fn the_tails_of_a_distant_home_that_is_cut_off_are_going_again_in_the_promised_round_trips() {
    let cases = [125, 150, 200, 300, 500].into_iter().flat_map(|round_trip| {
        [0, 20, 21, 22, 23, 24].map(|quiet| (Duration::from_millis(round_trip), seconds(quiet)))
    });
    for (round_trip, quiet) in cases {
        run(async move {
            let world = Federation::new(Policy::SinceJoin).await;
            let far = Uplink { delay: round_trip / 2, ..Uplink::default() };
            world.world.set_uplink(&world.first.addresses, far);
            let mut members = join_all((0..20).map(|_| world.member(true))).await;
            let first = world.post(1).await;
            join_all(members.iter_mut().map(|it| reach(&mut it.1, world.stream, first))).await;
            join_all(members.iter_mut().map(|it| read_for(&mut it.1, quiet))).await;
            world.each_replica(&world.first, |it| world.world.cut(it.address(), "home:0"));
            let (began, last) = (Instant::now(), world.post(1).await);
            join_all(members.iter_mut().map(|it| reach(&mut it.1, world.stream, last))).await;
            let busy = seconds(5).max(seconds(3) + round_trip * 16);
            let (took, promised) = (began.elapsed(), busy + quiet.min(seconds(5)));
            println!("{round_trip:?}, quiet for {quiet:?}: {took:?}");
            assert!(took < promised, "at {round_trip:?} the last tail took {took:?}");
        });
    }
}

/// A quiet trunk is pinged every 5 s, and the cut may come just after a ping.
fn slowest_tail_of_a_quiet_group(readers: usize) -> Duration {
    let times = Vec::from_iter((0..12).map(|step| {
        run(async move {
            let world = Federation::new(Policy::SinceJoin).await;
            let mut members = Vec::new();
            for _ in 0..readers {
                members.push(world.member(true).await);
            }
            let quiet = Duration::from_millis(20_000 + 450 * step);
            join_all(members.iter_mut().map(|it| read_for(&mut it.1, quiet))).await;
            world.each_replica(&world.first, |it| world.world.cut(it.address(), "home:0"));
            let (began, last) = (Instant::now(), world.post(1).await);
            join_all(members.iter_mut().map(|it| reach(&mut it.1, world.stream, last))).await;
            began.elapsed()
        })
    }));
    println!("{times:?}");
    times.into_iter().max().unwrap()
}

#[test]
fn the_tails_of_a_group_that_was_quiet_are_going_again_in_nine_seconds() {
    assert!(slowest_tail_of_a_quiet_group(20) < seconds(9));
}

/// Twenty readers' spot checks can keep a trunk busy, and hide this.
#[test]
#[should_panic(expected = "K184: the tails waited for a ping")]
fn the_few_tails_of_a_group_that_was_quiet_are_going_again_in_five_seconds() {
    assert!(slowest_tail_of_a_quiet_group(2) < seconds(5), "K184: the tails waited for a ping");
}

#[test]
fn a_quiet_tail_moves_with_the_write_that_finds_its_home_or_its_replica_frozen() {
    for is_whole in [true, false] {
        run(async {
            let world = Federation::new(Policy::SinceJoin).await;
            let mut members = Vec::new();
            for _ in 0..6 {
                members.push(member_at(&world, &world.second).await);
            }
            join_all(members.iter_mut().map(|it| read_for(&mut it.1, seconds(5)))).await;
            let frozen = &world.second.addresses[..if is_whole { 3 } else { 1 }];
            frozen.iter().for_each(|address| world.world.node(address).pause());
            join_all(members.iter_mut().map(async |(_, session)| {
                let (group, began) = (session.group().clone(), Instant::now());
                let mine = Some(group.client().user());
                let is_mine = |event: &Event| {
                    let mut commits = commits(std::slice::from_ref(event), world.stream);
                    commits.any(|commit| commit.entry().map(|entry| entry.author) == mine)
                };
                let (receipt, _) =
                    tokio::join!(group.send_text(world.stream, "hi"), until(session, is_mine));
                receipt.unwrap();
                assert!(began.elapsed() < seconds(3), "{is_whole}: {:?}", began.elapsed());
                assert_eq!(session.is_via_home(), !is_whole);
            }))
            .await;
        });
    }
}

#[test]
fn a_home_that_only_says_down_holds_no_command_and_an_error_says_what_it_reported() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let down = Frame::Status(Status::UpstreamDown).to_bytes();
        let (user, other) = (world.resident().await, world.resident().await);
        user.net.hold(&world.home, down.clone(), down.repeat(1000));
        assert!(!user.client.join(&world.link, &View::default()).await.unwrap().is_via_home());

        other.net.hold(&world.home, down.clone(), down.repeat(1000));
        world.each_replica(&world.first, Node::kill);
        let error = other.client.join(&world.link, &View::default()).await.err().unwrap();
        assert!(error.to_string().contains(&Fault::UpstreamDown.to_string()), "{error}");
    });
}

#[test]
fn an_answer_on_a_slow_link_that_stalls_crosses_it_once() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.post_sized(world.stream, 49, 10_000).await;
        // The usual user's network hands over only whole frames.
        let (phone, delay) = ("phone:0", Duration::from_millis(100));
        let options = Options { home: Some(world.second.clone()), ..Options::default() };
        let environment = Environment::from(&world.world.node(phone).start(None));
        let client = Client::new(SecretKey::from_seed([9; 32]), environment, options);
        client.register("phone").await.unwrap();
        world
            .world
            .set_uplink(&[phone], Uplink { bits_per_s: Some(150_000), delay, ..<_>::default() });
        world.world.set_handshake_price(8);
        let stall = async {
            sleep(seconds(6)).await;
            world.world.isolate(phone);
            sleep(seconds(4)).await;
            world.world.heal();
        };
        let view = View::default();
        let (session, ()) = tokio::join!(client.join(&world.link, &view), stall);
        let mut session = session.unwrap();
        assert!(session.is_via_home());
        let [_, received] = world.world.uplink_bytes(phone);
        assert!(received < 560_000, "{received}");

        // The next snapshot brings only as much of its gap as that link carries in a moment.
        catch_up(&mut session).await;
        session.reconnect();
        world.post_sized(world.stream, 200, 100).await;
        let before = session.group().counts().received_bytes;
        until(&mut session, |event| matches!(event, Event::Snapshot(_))).await;
        let bytes = session.group().counts().received_bytes - before;
        assert!(bytes < 20_000, "{bytes}");
    });
}

#[test]
fn a_busy_tail_outlasts_a_stall_of_its_users_own_link() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        for (user, mut session) in
            [member_at(&world, &world.second).await, world.member(false).await]
        {
            reach(&mut session, world.stream, world.post(1).await).await;
            world.world.set_handshake_price(8);
            world.world.isolate(user.node.address());
            let last = world.post(1).await;
            let stall = async {
                sleep(seconds(5)).await;
                world.world.heal();
            };
            let (events, ()) = tokio::join!(reach(&mut session, world.stream, last), stall);
            assert!(matches!(events[..], [Event::Commits { .. }]), "{events:?}");
            assert!(timeout(seconds(5), session.next()).await.is_err());
        }
    });
}

#[test]
fn a_reopening_that_the_application_leaves_unread_is_not_held_against_the_home() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, mut session) = world.member(true).await;
        session.reconnect();
        assert!(timeout(Duration::from_millis(1), session.next()).await.is_err());
        sleep(seconds(30)).await;
        catch_up(&mut session).await;
        assert!(session.is_via_home() && user.net.sent_to(&world.first).is_empty());
    });
}

#[test]
fn no_number_of_hints_pushes_the_authoritys_address_out() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let chain = (*world.owner.chain().unwrap()).clone();
        let state = GroupState::from_chain(chain, std::slice::from_ref(&world.first));
        let group = world.homeless().client.restore(state);
        for index in 0..40 {
            group
                .add_hint(Hint { addresses: vec![format!("gone:{index}")], ..world.third.clone() });
        }
        world.homeless().client.restore(group.state()).time().await.unwrap();
    });
}

#[test]
fn a_first_call_to_a_far_server_goes_to_one_replica() {
    for one_way_ms in [80, 150] {
        run(async {
            let world = Federation::new(Policy::SinceJoin).await;
            let (user, delay) = (world.homeless(), Duration::from_millis(one_way_ms));
            world.world.set_uplink(&[user.node.address()], Uplink { delay, ..<_>::default() });
            world.world.set_handshake_price(8);
            user.client.join(&world.link, &View::default()).await.unwrap();
            let sent = user.net.sent_to(&world.first);
            assert!(matches!(sent[..], [Request::Chain { .. }, Request::Ask(_)]), "{sent:?}");
        });
    }
}

#[test]
fn a_member_whose_home_missed_a_retired_servers_handoff_goes_on_within_one_request() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, session) = world.member(true).await;
        let group = session.group().clone();
        drop(session);
        for server in [&world.first, &world.second] {
            world.each_replica(server, |it| world.world.cut(it.address(), "home:0"));
        }
        world.world.cut("owner:0", "home:0");
        world.owner.hand_off(&world.second).await.unwrap();
        world.each_replica(&world.first, Node::kill);
        group.add_hint(world.second.clone());
        assert_eq!(group.snapshot().await.unwrap().statement().value.tenure, 1);
        assert!(asks_of(&user, &world.second) <= 2);
    });
}

#[test]
fn no_receipt_of_a_former_authority_is_taken_while_the_home_knows_better() {
    for is_home_hit in [false, true] {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let (_user, session) = world.member(true).await;
            let (group, images) = (session.group().clone(), back_up(&world));
            drop(session);
            world.owner.hand_off(&world.second).await.unwrap();
            sleep(seconds(60)).await;
            // First, or the home may tell the former authority as that starts.
            world.each_replica(if is_home_hit { &world.home } else { &world.second }, Node::kill);
            restore_apart(&world, &images).await;
            let write =
                async || group.send_text(world.stream, "saved?").await.map(|it| it.header().tenure);
            // While the home is down, no source knows better.
            assert_eq!(write().await.ok(), is_home_hit.then_some(0));
            if is_home_hit {
                start(&world.world, "home", 1).await;
                sleep(seconds(1)).await;
                assert_ne!(write().await.ok(), Some(0));
            }
            assert_eq!(group.chain().unwrap().current().number, 1);
        });
    }
}

#[test]
fn a_homes_word_that_the_authority_is_full_or_stopped_does_not_outrank_that_ones_silence() {
    use guildhall_client::Error;
    use guildhall_protocol::Problem;

    for problem in [Problem::Full, Problem::Stopped] {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let (user, session) = world.member(true).await;
            let said = Fault::Problem(problem.clone());
            user.net.rewrite(&world.home, move |_, _| vec![Frame::Problem(problem.clone())]);
            user.net.silence(&world.first);
            let error = session.group().snapshot().await.unwrap_err();
            let Error::Unreachable { tried } = &error else { panic!("{error:?}") };
            assert!(tried.iter().any(|it| it.fault == said), "{error}");
        });
    }
}

#[test]
fn a_homes_word_that_the_authority_is_full_or_stopped_is_not_final_with_no_other_way() {
    use guildhall_protocol::{InviteLink, Problem};

    for problem in [Problem::Full, Problem::Stopped] {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let user = world.resident().await;
            user.net.rewrite(&world.home, move |_, _| vec![Frame::Problem(problem.clone())]);
            let link = InviteLink { hints: Vec::new(), ..world.link.clone() };
            let error = user.client.invited(&link).snapshot().await.unwrap_err();
            assert!(error.is_passing(), "{error:?}");
        });
    }
}
