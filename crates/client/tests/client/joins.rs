//! Finding the authority, and getting in.

use std::time::Duration;

use futures::future::join_all;
use guildhall_client::{Error, Fault, Options, View};
use guildhall_protocol::{Frame, Hint, Policy, Problem, Refusal, Request, SecretKey};
use guildhall_testhost::{Node, run};
use tokio::time::{Instant, sleep};

use crate::federation::*;

#[test]
fn a_healthy_home_is_the_only_server_called() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        world.owner.hand_off(&world.second).await.unwrap();
        let last = world.post(80).await;
        let user = world.resident().await;
        let mut session = user.client.join(&world.link, &View::default()).await.unwrap();
        let screen = positions(&catch_up(&mut session).await, world.stream);
        // The join, and the card of its home.
        assert_eq!(screen, span(last - 47..=last + 2));
        assert_eq!(session.group().chain().unwrap().current().server, world.second.server);
        assert_eq!(session.group().counts().round_trips, 1);
        assert_eq!(
            (user.net.sent_to(&world.first), user.net.sent_to(&world.second)),
            (vec![], vec![])
        );
    });
}

#[test]
fn a_stale_link_is_followed_through_each_former_authority() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        world.owner.hand_off(&world.second).await.unwrap();
        world.owner.hand_off(&world.third).await.unwrap();
        let home = Some(world.home.clone());
        let user = world.user_with(Options { home, direct: true, ..Options::default() });
        let began = Instant::now();
        let session = user.client.join(&world.link, &View::default()).await.unwrap();
        assert!(began.elapsed() < Duration::from_millis(40), "{:?}", began.elapsed());
        assert_eq!(session.snapshot().statement().value.tenure, 2);
        assert_eq!(user.net.sent_to(&world.home), []);
        assert!(matches!(user.net.sent_to(&world.first)[..], [Request::Chain { .. }]));
    });
}

#[test]
fn a_short_first_screen_is_topped_up() {
    run(async {
        let world = Federation::new(Policy::Full).await;
        let last = world.post_sized(world.stream, 400, 30_000).await + 1;
        let view = View { first_screen: 350, ..View::default() };
        let mut session = world.homeless().client.join(&world.link, &view).await.unwrap();
        assert_eq!(positions(&catch_up(&mut session).await, world.stream), span(last - 349..=last));
        assert!(session.group().counts().attempts > 1);
    });
}

#[test]
fn a_home_that_is_dead_silent_or_not_ours_is_gone_around() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let stranger =
            world.user_with(Options { home: Some(world.home.clone()), ..Options::default() });
        let (ignored, bereft) = (world.resident().await, world.resident().await);
        ignored.net.silence(&world.home);
        for (user, limit_ms) in [(stranger, 50), (ignored, 2400), (bereft, 550)] {
            let began = Instant::now();
            let session = user.client.join(&world.link, &View::default()).await.unwrap();
            assert!(began.elapsed().as_millis() < limit_ms, "{:?}", began.elapsed());
            assert!(!session.is_via_home());
            assert_eq!(session.group().take_incidents()[0].server, world.home.server);
            if limit_ms > 600 {
                world.each_replica(&world.home, Node::kill);
            }
        }
    });
}

#[test]
fn a_member_whose_roster_row_names_another_home_goes_direct_until_they_move() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (old, _) = world.member(false).await;
        let moved =
            world.device(old.key, Options { home: Some(world.home.clone()), ..Options::default() });
        moved.client.register("moved").await.unwrap();
        let group = moved.client.invited(&world.link);
        assert!(!group.resume(&View::default()).await.unwrap().is_via_home());
        assert_eq!(group.take_incidents()[0].fault, Fault::WrongHome);
        group.set_profile(moved.client.profile()).await.unwrap();
        assert!(group.resume(&View::default()).await.unwrap().is_via_home());
    });
}

#[test]
fn unreachable_unregistered_invalid_and_banned_are_told_apart() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, view) = (world.homeless(), View::default());
        let mut forged = world.link.clone();
        forged.invites[0].1 = SecretKey::from_seed([9; 32]);
        assert_eq!(user.client.join(&forged, &view).await.err(), Some(Error::InviteInvalid));
        let resumed = user.client.invited(&world.link).resume(&view).await;
        assert_eq!(resumed.err(), Some(Error::NotMember));
        world.owner.ban(world.stream, user.client.user()).await.unwrap();
        assert_eq!(user.client.join(&world.link, &view).await.err(), Some(Refusal::Banned.into()));

        world.each_replica(&world.first, Node::kill);
        let began = Instant::now();
        let error = user.client.join(&world.link, &view).await.err().unwrap();
        assert!(matches!(&error, Error::Unreachable { tried } if tried.len() == 1), "{error}");
        assert!(began.elapsed() < Duration::from_secs(3));
        let stranger =
            world.user_with(Options { home: Some(world.home.clone()), ..Options::default() });
        let error = stranger.client.join(&world.link, &view).await.err().unwrap();
        let Error::Unreachable { tried } = &error else { panic!("{error}") };
        let [home, authority] = &tried[..] else { panic!("{error}") };
        assert_eq!([home.server, authority.server], [world.home.server, world.first.server]);
        assert_eq!(home.fault, Fault::Problem(Problem::NotRegistered));
        assert!(matches!(authority.fault, Fault::Call(_)), "{error}");
        let unhinted = stranger.client.group(world.link.group, &[]).snapshot().await.err();
        assert_eq!(unhinted, Some(Error::NotRegistered { home: world.home.server }));
    });
}

#[test]
fn a_hint_added_to_a_running_join_is_used_at_once_beside_a_silent_one() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        world.owner.hand_off(&world.second).await.unwrap();
        let user = world.homeless();
        user.net.silence(&world.first);
        let (group, view, began) =
            (user.client.invited(&world.link), View::default(), Instant::now());
        let (session, ()) = tokio::join!(group.join(&world.link, &view), async {
            sleep(Duration::from_secs(3)).await;
            group.add_hint(world.second.clone());
        });
        assert_eq!(session.unwrap().snapshot().statement().value.tenure, 1);
        assert!(began.elapsed() < Duration::from_millis(3050));
    });
}

#[test]
fn a_dead_former_authority_is_left_for_a_longer_chain() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, session) = world.member(false).await;
        let state = session.group().state();
        drop(session);
        world.owner.hand_off(&world.second).await.unwrap();
        world.each_replica(&world.first, Node::kill);
        let group = user.client.restore(state);
        group.add_hint(world.second.clone());
        assert_eq!(group.snapshot().await.unwrap().statement().value.tenure, 1);
    });
}

#[test]
fn a_clock_that_is_a_year_off_is_corrected_and_the_join_lands_once() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        for (offset_s, members) in [(31_536_000, 2), (-31_536_000, 3)] {
            let user = world.resident().await;
            user.node.set_clock_offset(offset_s);
            user.client.join(&world.link, &View::default()).await.unwrap();
            let again = user.client.join(&world.link, &View::default()).await.unwrap();
            assert_eq!(again.snapshot().streams()[0].tip().roots().members, members);
            user.client.invited(&world.link).send_text(world.stream, "on time").await.unwrap();
        }
    });
}

#[test]
fn joins_finish_within_750_ms_when_any_replica_is_killed_paused_or_cut_off() {
    for (fault, replica) in (0..3).flat_map(|fault| (0..3).map(move |replica| (fault, replica))) {
        run(async {
            let world = Federation::new(Policy::SinceJoin).await;
            let _warm = world.member(true).await;
            let mut users = Vec::new();
            for _ in 0..12 {
                users.extend([world.resident().await, world.homeless()]);
            }
            let address = &world.first.addresses[replica];
            match fault {
                0 => world.world.node(address).kill(),
                1 => world.world.node(address).pause(),
                _ => world.first.addresses.iter().for_each(|peer| world.world.cut(address, peer)),
            }
            let joins = users.iter().zip(0..).map(|(user, index)| {
                let link = &world.link;
                async move {
                    sleep(Duration::from_millis(20 * index)).await;
                    let began = Instant::now();
                    user.client.join(link, &View::default()).await.unwrap();
                    began.elapsed().as_millis()
                }
            });
            let times_ms = join_all(joins).await;
            assert!(times_ms.iter().all(|&ms| ms < 750), "{fault} on {replica}: {times_ms:?}");
        });
    }
}

#[test]
fn joins_during_a_handoff_wait_only_for_its_pause() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let mut users = Vec::new();
        for _ in 0..60 {
            users.extend([world.resident().await, world.homeless()]);
        }
        let joins = users.iter().zip(0..).map(|(user, index)| {
            let link = &world.link;
            async move {
                sleep(Duration::from_millis(3 * index)).await;
                let began = Instant::now();
                let session = user.client.join(link, &View::default()).await.unwrap();
                (began.elapsed().as_millis(), session.snapshot().statement().value.tenure)
            }
        });
        let (joined, handed) = tokio::join!(join_all(joins), world.owner.hand_off(&world.second));
        assert_eq!(handed.unwrap().server, world.second.server);
        assert!(joined.iter().all(|&(ms, _)| ms < 150), "{joined:?}");
        assert_eq!((joined[0].1, joined[119].1), (0, 1));
        assert_eq!(world.owner.roster(world.stream).await.unwrap().members.len(), 121);
    });
}

#[test]
fn a_busy_home_is_obeyed_and_not_gone_around() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let (user, mut refusals) = (world.resident().await, 3);
        user.net.alter(&world.home, move |frame| {
            if refusals > 0 {
                (*frame, refusals) =
                    (Frame::Problem(Problem::Busy { retry_after_ms: 900 }), refusals - 1);
            }
        });
        let began = Instant::now();
        assert!(user.client.join(&world.link, &View::default()).await.unwrap().is_via_home());
        assert!((2700..4200).contains(&began.elapsed().as_millis()));
        assert_eq!(user.net.sent_to(&world.first), []);
    });
}

#[test]
fn a_home_that_pleads_a_crowd_cannot_use_up_a_short_time_limit() {
    for is_silent in [true, false] {
        run(async {
            let world = Federation::new(Policy::SinceJoin).await;
            let (home, time_limit) = (Some(world.home.clone()), Duration::from_secs(5));
            let user = world.user_with(Options { home, time_limit, ..Options::default() });
            user.client.register("hasty").await.unwrap();
            user.net.rewrite(&world.home, move |request, frame| match request {
                Request::Lookup(_) => vec![frame],
                Request::ViaHome { .. } if is_silent => Vec::new(),
                _ => vec![Frame::Problem(Problem::Busy { retry_after_ms: 900 })],
            });
            assert!(!user.client.join(&world.link, &View::default()).await.unwrap().is_via_home());
        });
    }
}

#[test]
fn a_diagnosis_says_what_each_source_did() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let user = world.homeless();
        let dead = Hint { addresses: vec!["nowhere:1".into()], ..config("gone", 1, 0).hint() };
        let mut link = world.link.clone();
        link.hints.extend([world.second.clone(), world.third.clone(), dead]);
        user.net.silence(&world.third);
        let diagnosis = user.client.diagnose(&link).await;
        let found: Vec<_> = diagnosis.sources.into_iter().map(|source| source.tenure).collect();
        let [Ok(tenure), Err(unknown), Err(Fault::Silent), Err(Fault::Call(_))] = &found[..] else {
            panic!("{found:?}");
        };
        assert_eq!((tenure.server, unknown), (world.first.server, &Problem::UnknownGroup.into()));
        assert!(diagnosis.authority.is_ok());
        assert_eq!(world.owner.roster(world.stream).await.unwrap().members.len(), 1);
    });
}

#[test]
fn a_home_that_missed_a_handoff_is_told_of_it_and_not_gone_around() {
    run(async {
        let world = Federation::new(Policy::SinceJoin).await;
        let user = world.resident().await;
        user.client.join(&world.link, &View { tail: None, ..View::default() }).await.unwrap();
        world.owner.hand_off(&world.second).await.unwrap();
        let group = user.client.restore(world.owner.state());
        assert!(group.resume(&View::default()).await.unwrap().is_via_home());
        assert_eq!(user.net.sent_to(&world.second), []);
    });
}

#[test]
fn a_late_refusal_of_a_join_that_was_already_signed_anew_causes_no_third() {
    use guildhall_protocol::Operation;

    // The home's refusal of the first join comes after the second is in, while that is under way
    // directly, or before the direct refusal. With each go the joins that either way then carries.
    for (direct_ms, carried) in [(0, [1, 2]), (1500, [2, 2]), (7000, [2, 1]), (15_000, [2, 1])] {
        run(async {
            let world = Federation::new(Policy::Full).await;
            let user = world.resident().await;
            user.node.set_clock_offset(200);
            user.net.delay_retries(&world.home, Duration::from_secs(4));
            user.net.delay_retries(&world.first, Duration::from_millis(direct_ms));
            user.client.join(&world.link, &View::default()).await.unwrap();
            let joins = |server| {
                let salt =
                    |request: &guildhall_protocol::Request| match &request.ask()?.value.operation {
                        Operation::Open(open) => Some(open.joins.first()?.entry.salt),
                        _ => None,
                    };
                let mut salts = Vec::from_iter(user.net.sent_to(server).iter().filter_map(salt));
                salts.dedup();
                salts
            };
            sleep(Duration::from_secs(20)).await;
            let [home, direct] = [&world.home, &world.first].map(joins);
            assert_eq!([home.len(), direct.len()], carried, "{direct_ms}");
            assert!(home.starts_with(&direct) || direct.starts_with(&home));
        });
    }
}

#[test]
fn a_join_that_runs_out_of_time_in_a_search_names_the_silent_server() {
    for seconds in 1..=20 {
        run(async move {
            let world = Federation::new(Policy::Full).await;
            let time_limit = Duration::from_secs(seconds);
            let user = world.user_with(Options { time_limit, ..Options::default() });
            user.net.silence(&world.first);
            let error = user.client.join(&world.link, &View::default()).await.err().unwrap();
            let Error::Unreachable { tried } = &error else { panic!("{error}") };
            let named = Vec::from_iter(tried.iter().map(|it| it.server));
            assert_eq!(named, [world.first.server], "after {seconds} s: {error}");
        });
    }
}
