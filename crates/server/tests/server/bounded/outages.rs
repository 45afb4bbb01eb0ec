//! An outage or a handoff costs the authority no more than its users asked of it.

use std::sync::Arc;

use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_client::Event;
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::{Policy, Request};
use guildhall_server::Server;
use guildhall_testhost::World;
use guildhall_trunk::Up;

use crate::harness::*;

/// Each replica still hears its callers.
fn split_replicas(scene: &Scene) {
    let address = |replica: usize| &scene.first.config.replicas[replica % 3];
    (0..3).for_each(|replica| scene.world.cut(address(replica), address(replica + 1)));
}

#[test]
fn one_write_in_two_seconds_without_a_quorum_reaches_the_authority_at_most_twice() {
    for home_replicas in [1, 3] {
        for late_ms in [0, 1500, 11_000] {
            run(async {
                let scene = Scene::new(Policy::Full).await;
                let home = scene.site_with(config("home", home_replicas)).await;
                let user = scene.resident(&home).await;
                let _session = scene.join(&user).await;
                let meter = scene.first.meter();
                split_replicas(&scene);
                let noticed_at = Instant::now() + ms(450);
                sleep(ms(late_ms)).await;
                let heal = async {
                    sleep(seconds(2)).await;
                    scene.world.heal();
                };
                let (receipt, ()) = tokio::join!(user.group.send_text(scene.stream, "once"), heal);
                receipt.unwrap();
                let mut sent = meter.calls(|it| matches!(it.request(), Some(Request::Submit(_))));
                // The replicas notice the split one by one. One that has yet to is rightly tried next.
                let first = sent[0].replica;
                let mut untried = Vec::from_iter(scene.first.replicas().filter(|it| *it != first));
                sent.retain(|call| {
                    let is_next = |it: &mut usize| *it == call.replica && call.at < noticed_at;
                    untried.extract_if(.., is_next).count() == 0
                });
                let sent = sent.len();
                assert!((1..=2).contains(&sent), "{home_replicas}, {late_ms}: {sent}");
                // The user calls the authority only to fetch the signature that the home asks for.
                let direct = meter.calls(|it| it.caller.is_none());
                let is_errand = |it: &Called| matches!(it.request(), Some(Request::Attest(_)));
                assert!(direct.len() <= 2 && direct.iter().all(is_errand));
                assert_eq!(texts(&history(&scene.owner, scene.stream).await), ["once"]);
            });
        }
    }
}

#[test]
fn thirty_idle_tails_cause_no_open_in_twelve_seconds_without_a_quorum() {
    for home_replicas in [1, 3] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, mut sessions) =
                (scene.site_with(config("home", home_replicas)).await, vec![]);
            for _ in 0..30 {
                sessions.push(scene.join(&scene.resident(&home).await).await);
            }
            let last = scene.say("before").await;
            join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, last))).await;
            let meters = [scene.first.meter(), home.meter()];
            let outage = async {
                split_replicas(&scene);
                sleep(seconds(12)).await;
                scene.world.heal();
                sleep(seconds(3)).await;
                scene.say("after").await
            };
            let reading = join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, last + 1)));
            for events in tokio::join!(reading, outage).0 {
                use Event::{Commits, Reachable};
                let is_told =
                    matches!(events[..], [Reachable(false), Reachable(true), Commits { .. }]);
                assert!(is_told, "{events:?}");
            }
            assert_eq!(meters.each_ref().map(|meter| meter.calls(Called::is_open).len()), [0, 0]);
            let calls = meters[0].calls(|it| it.caller == Some(home.key())).len();
            // One a second at each replica, whatever the number of users.
            assert!(calls <= 3 * 12, "{calls}");
        });
    }
}

/// Answers no fellow replica's call for one log until a time.
struct LateLog(Arc<Server>, usize, Instant);

impl Handler for LateLog {
    fn handle(self: Arc<Self>, call: Incoming) -> Response {
        let is_for_log = call.route == Route::Log && usize::from(call.body[0]) == self.1;
        match is_for_log && Instant::now() < self.2 {
            true => stream::empty().boxed(),
            false => self.0.clone().handle(call),
        }
    }
}

#[test]
fn a_tail_outlasts_an_outage_that_its_log_is_the_last_to_leave() {
    run(async {
        let (world, mut two_logs) = (World::new(1), config("first", 3));
        two_logs.logs = 2;
        let first = Site::new(&world, two_logs, false).await;
        let scene = Scene::on(world, first, Policy::Full).await;
        let home = scene.home("home").await;
        let mut session = scene.join(&scene.resident(&home).await).await;
        let last = scene.say("before").await;
        reach(&mut session, scene.stream, last).await;
        let meter = home.meter();
        let outage = async {
            split_replicas(&scene);
            sleep(seconds(12)).await;
            let log = scene.first.config.log_of(scene.owner.id());
            for replica in scene.first.replicas() {
                let late = LateLog(scene.first.server(replica), log, Instant::now() + seconds(4));
                scene.first.node(replica).serve(Arc::new(late));
            }
            scene.world.heal();
            sleep(seconds(6)).await;
            scene.say("after").await
        };
        tokio::join!(reach(&mut session, scene.stream, last + 1), outage);
        assert_eq!(meter.calls(Called::is_open).len(), 0);
    });
}

#[test]
fn the_switch_is_warm_and_a_join_across_it_is_one_request() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let _subscribed = scene.join(&scene.resident(&home).await).await;
        let users = join_all((0..100).map(|_| scene.resident(&home))).await;
        scene.world.set_delay(ms(10), ms(10));
        scene.world.set_handshake_price(8);
        let (at_home, at_target, target) = (home.meter(), second.meter(), second.hint());
        let joins = join_all((0..).zip(&users).map(async |(turn, user)| {
            sleep(ms(20) * turn).await;
            let session = scene.join(user).await;
            assert!(session.is_via_home());
            session.snapshot().statement().value.tenure
        }));
        let freeze = async {
            within(seconds(5), "a freeze", || scene.first.is_in_phase("frozen")).await;
            Instant::now()
        };
        let (tenures, frozen_at, handoff) =
            tokio::join!(joins, freeze, scene.owner.hand_off(&target));
        handoff.unwrap();
        assert_eq!((tenures[0], tenures[99]), (0, 1));
        let is_owners =
            |it: &Called| matches!(it.request(), Some(guildhall_protocol::Request::Endorse(_)));
        // The target asks for the chain once, before its promise.
        let is_targets =
            |it: &Called| matches!(it.request(), Some(guildhall_protocol::Request::Chain { .. }));
        assert_eq!(at_home.calls(is_targets).len(), 1);
        let is_users = |it: &Called| it.caller.is_none() && !is_owners(it) && !is_targets(it);
        assert_eq!(at_home.calls(is_users).len(), users.len());
        let has_gone_direct = |user: &User| {
            user.tap.has_called(scene.first.key()) || user.tap.has_called(second.key())
        };
        assert!(!users.iter().any(has_gone_direct));

        let calls = at_target.calls(|it| it.caller == Some(home.key()));
        let is_opening = |called: &Called| matches!(called.up(), Some(Up::Open { .. }));
        assert!(is_opening(&calls[0]) && calls[0].at < frozen_at);
        assert!(calls[1..].iter().all(|it| !is_opening(it) && it.replica == calls[0].replica));
    });
}

#[test]
fn a_tail_whose_replica_freezes_goes_on_within_two_seconds_if_it_is_busy_or_is_told_to() {
    for (via_home, is_busy) in [(false, true), (true, true), (false, false)] {
        for victim in 0..3 {
            run(async {
                let scene = Scene::new(Policy::Full).await;
                let home = scene.home("home").await;
                let user = if via_home { scene.resident(&home).await } else { scene.user() };
                let mut session = scene.join(&user).await;
                let writer = scene.through(&scene.first, (victim + 1) % 3);
                writer.send_text(scene.stream, "warm").await.unwrap();
                reach(&mut session, scene.stream, scene.say("before").await).await;
                if !is_busy {
                    assert!(timeout(seconds(5), session.next()).await.is_err());
                }
                scene.first.node(victim).pause();
                let began = Instant::now();
                if !is_busy {
                    session.reconnect();
                }
                let write = writer.send_text(scene.stream, "after");
                let (receipt, _) = tokio::join!(write, async {
                    let is_there = |event: &Event| match event {
                        Event::Commits { commits, .. } => texts(commits).contains(&"after".into()),
                        _ => false,
                    };
                    until(&mut session, is_there).await
                });
                receipt.unwrap();
                let took = began.elapsed();
                assert!(took < seconds(2), "{via_home}, {is_busy}, {victim}: {took:?}");
            });
        }
    }
}

#[test]
fn thirty_direct_tails_back_off_in_twelve_seconds_without_a_quorum() {
    run(async {
        let (scene, mut sessions) = (Scene::new(Policy::Full).await, vec![]);
        for _ in 0..30 {
            sessions.push(scene.join(&scene.user()).await);
        }
        let last = scene.say("before").await;
        join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, last))).await;
        let meter = scene.first.meter();
        let outage = async {
            split_replicas(&scene);
            sleep(seconds(12)).await;
            let opens = meter.calls(Called::is_open).len();
            scene.world.heal();
            sleep(seconds(3)).await;
            scene.say("after").await;
            opens
        };
        let reading = join_all(sessions.iter_mut().map(|it| reach(it, scene.stream, last + 1)));
        let opens = tokio::join!(reading, outage).1;
        // Each asks all three replicas once, and from then on one for each try.
        assert!(opens <= 30 * (3 + 12), "{opens}");
    });
}
