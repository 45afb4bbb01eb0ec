//! Bugs that random seeds found, each staged on purpose. A seed would stop reaching its bug as
//! soon as any timing changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::{join, join_all};
use guildhall_client::{Event, Group, View};
use guildhall_host::{Call, Lane, Route};
use guildhall_protocol::{
    Charter, Content, Frame, Policy, Profile, RECORD_VERSION, Request, decode_message,
};
use guildhall_server::peers::{NextStep, PeerRequest};
use guildhall_testhost::Uplink;
use tokio::time::{sleep, timeout};

use crate::actions::Actor;
use crate::dice::{Dice, ms, seconds};
use crate::faults::{self, Fault};
use crate::marker::Marker;
use crate::operator::Operator;
use crate::plan::Plan;
use crate::wire::SLOTS_REQUEST;
use crate::{Cast, Stage, actions, settle};

/// One group with one circle, and no fault but the test's own.
async fn calm(past_messages: usize) -> Arc<Cast> {
    let dice = Dice::new(0);
    let plan = Plan { past_messages, ..Plan::calm(&dice) };
    let mut cast = Cast::new(&Stage::new(dice, plan));
    cast.populate().await.unwrap();
    actions::write_past(&cast).await.unwrap();
    Arc::new(cast)
}

fn authority(cast: &Cast) -> Arc<Operator> {
    cast.operator(cast.owner(0).unwrap().chain().unwrap().current().server).clone()
}

fn empty_a_follower(cast: &Cast, operator: &Arc<Operator>) {
    faults::inflict(cast, operator, (operator.leader().unwrap() + 1) % 3, Fault::EmptyDisk);
}

fn is_in(operator: &Operator, replica: usize, phase: &str) -> bool {
    operator.status(replica).unwrap().unsettled.iter().any(|it| it.phase.starts_with(phase))
}

fn is_fetch(call: &Call) -> bool {
    call.route == Route::Replica && call.body.starts_with(SLOTS_REQUEST)
}

/// The step of a piece of a copy, and whether the piece has a seal.
fn step_of(call: &Call) -> Option<(NextStep, bool)> {
    let request =
        PeerRequest::from_bytes(&call.body).ok().filter(|_| call.route == Route::Server)?;
    let PeerRequest::Copy { runs, then, .. } = request else { return None };
    let mut slots = runs.iter().flat_map(|(run, _)| run.slots.iter().flatten());
    let has_seal =
        slots.any(|it| it.entry().is_some_and(|it| matches!(it.content, Content::Seal { .. })));
    Some((then, has_seal))
}

fn is_last_step(call: &Call) -> bool {
    matches!(step_of(call), Some((NextStep::Ready(_) | NextStep::Activate(_), _)))
}

async fn assert_settles(cast: &Cast) {
    cast.stage.hold(|_| false);
    settle::servers(cast).await.unwrap();
    let (histories, chains) = settle::histories(cast).await.unwrap();
    settle::disks(cast, &histories, &chains).await.unwrap();
    assert_eq!(cast.stage.record.report().violations, []);
}

#[test]
fn a_tail_at_a_former_home_still_shows_new_circles() {
    guildhall_testhost::run(async {
        let cast = calm(0).await;
        let (guild, mut sessions) = (&cast.groups[0], BTreeMap::new());
        // The home goes on following the group for the one who stays.
        for name in ["stayer", "mover"] {
            let client = cast.client(name, &cast.stage.dice.key(), Some(cast.home().hint()), None);
            client.register(name).await.unwrap();
            sessions.insert(name, client.join(&guild.link, &View::default()).await.unwrap());
            sleep(seconds(1)).await;
        }
        let (mover, keeper) = (sessions.get_mut("mover").unwrap(), &guild.handles[0]);
        assert!(mover.is_via_home());
        mover.group().set_profile(Profile::default()).await.unwrap();
        let circle = keeper.create_circle("late", Policy::Full).await.unwrap();
        keeper.add(circle, mover.group().client().user()).await.unwrap();
        mover.group().accept(circle).await.unwrap();
        let added = async {
            while !matches!(mover.next().await, Ok(Some(Event::StreamAdded(id))) if id == circle) {}
        };
        timeout(seconds(30), added).await.expect("the tail shows the circle");
    });
}

#[test]
fn a_catch_up_that_breaks_off_leaves_no_text_behind() {
    guildhall_testhost::run(async {
        let cast = calm(1100).await;
        let (source, circle) = (authority(&cast), cast.groups[0].streams.lock()[1].0);
        // The long stream is fetched and stored, while the circle never arrives.
        cast.stage.hold(move |call| {
            is_fetch(call) && memchr::memmem::find(&call.body, &circle.0).is_some()
        });
        empty_a_follower(&cast, &source);
        sleep(seconds(2)).await;
        let target = cast.operators.iter().find(|other| other.name != source.name).unwrap();
        cast.owner(0).unwrap().hand_off(&target.hint()).await.unwrap();
        sleep(seconds(2)).await;
        assert_settles(&cast).await;
    });
}

#[test]
fn a_replica_that_catches_up_across_an_activation_keeps_the_group() {
    for phase in ["promised", "frozen"] {
        guildhall_testhost::run(async {
            let cast = calm(10).await;
            let (server, owner) = (authority(&cast), cast.owner(0).unwrap());
            let (watched, leader) = (server.clone(), server.leader().unwrap());
            let is_there = move || is_in(&watched, leader, phase);
            cast.stage
                .hold(move |call| is_fetch(call) || call.route == Route::Server && is_there());
            let hint = server.hint();
            let catch_up = async {
                sleep(ms(500)).await;
                // Its manifest shows a copy that is not ready, and its slots come after the purge.
                empty_a_follower(&cast, &server);
                sleep(ms(1000)).await;
                cast.stage.hold(is_fetch);
            };
            tokio::join!(owner.hand_off(&hint), catch_up).0.unwrap();
            owner.purge(owner.id().stream(), vec![0..5, 5..15]).await.unwrap();
            assert_settles(&cast).await;
        });
    }
}

#[test]
fn a_piece_of_a_copy_that_arrives_again_does_not_bring_purged_text_back() {
    guildhall_testhost::run(async {
        let cast = calm(10).await;
        let (source, owner) = (authority(&cast), cast.owner(0).unwrap());
        let target = cast.operators.iter().find(|other| other.name != source.name).unwrap().hint();
        let (pieces, mut piece) = tokio::sync::mpsc::unbounded_channel();
        cast.stage.hold(move |call| {
            let has_text = call.route == Route::Server && Marker::all_in(&call.body).count() > 0;
            has_text && pieces.send(call.clone()).is_ok()
        });
        let repeat = async {
            let piece = piece.recv().await.unwrap();
            owner.purge(owner.id().stream(), vec![0..5, 5..15]).await.unwrap();
            let (watched, leader) = (source.clone(), source.leader().unwrap());
            cast.stage.hold(move |call| {
                call.route == Route::Server && is_in(&watched, leader, "released")
            });
            // The target erases the text and trims its log, and then the first piece comes again.
            sleep(seconds(30)).await;
            let sender = cast.stage.world.node("late:1").start(Some(source.hint().server.0));
            sender.net.call(piece).await.unwrap().next().await.unwrap().unwrap();
            cast.stage.hold(|_| false);
        };
        // The owner tires of waiting for the activation.
        let _ = tokio::join!(owner.hand_off(&target), repeat);
        assert_settles(&cast).await;
    });
}

#[test]
fn a_leader_that_has_yet_to_apply_the_release_sends_no_seal_ahead_of_the_remainder() {
    for sync_ms in [20, 40, 80, 160] {
        guildhall_testhost::run(async {
            let cast = calm(10).await;
            let (source, owner) = (authority(&cast), cast.owner(0).unwrap());
            let target =
                cast.operators.iter().find(|other| other.name != source.name).unwrap().hint();
            cast.stage.hold(|call| step_of(call).is_some());
            let restart = async {
                // The purge brings a checkpoint, in which the copy is under way.
                sleep(seconds(1)).await;
                owner.purge(owner.id().stream(), vec![0..5, 5..15]).await.unwrap();
                sleep(seconds(12)).await;
                cast.stage.hold(is_last_step);
                while !is_in(&source, source.leader().unwrap(), "released") {
                    sleep(ms(10)).await;
                }
                for replica in source.replicas() {
                    source.kill(replica);
                    source.node(replica).set_disk_delay(ms(sync_ms), ms(sync_ms));
                }
                sleep(ms(100)).await;
                let (early, sent) = std::sync::mpsc::channel();
                cast.stage.hold(move |call| {
                    matches!(step_of(call), Some((NextStep::Wait, true))) && early.send(()).is_err()
                });
                source.replicas().for_each(|replica| source.start(replica));
                sleep(seconds(20)).await;
                sent.try_iter().count()
            };
            let (_, early) = tokio::join!(owner.hand_off(&target), timeout(seconds(120), restart));
            assert_settles(&cast).await;
            assert_eq!(early, Ok(0), "{sync_ms} ms");
        });
    }
}

#[test]
fn seals_that_come_ahead_of_the_remainder_do_not_strand_the_group() {
    guildhall_testhost::run(async {
        let cast = calm(10).await;
        let (source, owner) = (authority(&cast), cast.owner(0).unwrap());
        let target = cast.operators.iter().find(|other| other.name != source.name).unwrap().hint();
        let (held, mut steps) = tokio::sync::mpsc::unbounded_channel();
        cast.stage.hold(move |call| is_last_step(call) && held.send(call.clone()).is_ok());
        let overtake = async {
            let mut seals = steps.recv().await.unwrap();
            while !matches!(step_of(&seals), Some((_, true))) {
                seals = steps.recv().await.unwrap();
            }
            let Ok(PeerRequest::Copy { tenure, attempt, runs, .. }) =
                PeerRequest::from_bytes(&seals.body)
            else {
                unreachable!()
            };
            seals.body = PeerRequest::Copy {
                tenure,
                attempt,
                refusals: Vec::new(),
                runs,
                then: NextStep::Wait,
            }
            .to_bytes();
            let sender = cast.stage.world.node("early:1").start(Some(source.hint().server.0));
            sender.net.call(seals).await.unwrap().next().await.unwrap().unwrap();
            cast.stage.hold(|_| false);
        };
        let handoff =
            timeout(seconds(60), futures::future::join(owner.hand_off(&target), overtake));
        handoff.await.expect("the handoff ends").0.unwrap();
        assert_settles(&cast).await;
    });
}

#[test]
fn a_charter_sent_to_all_replicas_at_once_founds_one_group() {
    guildhall_testhost::run(async {
        let dice = Dice::new(0);
        let plan = Plan { logs: 3, ..Plan::draw(&dice) };
        let cast = Cast::new(&Stage::new(dice, plan));
        settle::servers(&cast).await.unwrap();
        let (owner, hint) = (cast.stage.dice.key(), cast.operators[0].hint());
        let charter = Charter {
            version: RECORD_VERSION,
            owner: owner.public(),
            server: hint.server,
            salt: [0; _],
        };
        let body = Request::Found(owner.sign(charter)).to_bytes();
        let host = cast.stage.world.node("owner:1").start(None);
        let found = async |address: &String| {
            let (server, address, body) = (hint.server.0, address.as_str().into(), body.clone());
            let call = Call { server, address, lane: Lane::Live, route: Route::Client, body };
            let frame = host.net.call(call).await.unwrap().next().await.unwrap().unwrap();
            let Ok(Frame::Chain(part)) = decode_message(&frame[4..]) else { panic!("not a chain") };
            part.records
        };
        let chains = futures::future::join_all(hint.addresses.iter().map(found)).await;
        assert!(
            chains.iter().all(|chain| *chain == chains[0]),
            "the answers name different groups"
        );
        sleep(seconds(1)).await;
        assert_eq!(cast.operators[0].status(0).unwrap().groups, 1);
    });
}

#[test]
fn a_change_that_arrives_again_on_a_trunk_does_not_stop_a_tail() {
    guildhall_testhost::run(async {
        let cast = calm(0).await;
        let (guild, home) = (&cast.groups[0], cast.home().hint());
        let client = cast.client("reader", &cast.stage.dice.key(), Some(home.clone()), None);
        client.register("reader").await.unwrap();
        let first = client.join(&guild.link, &View::default()).await.unwrap();
        sleep(seconds(1)).await;
        // The home gives the stream up, and then follows it again on the same trunk.
        let (calls, mut sent) = tokio::sync::mpsc::unbounded_channel();
        cast.stage
            .hold(move |call| call.route == Route::Trunk && calls.send(call.clone()).is_err());
        let handle = first.group().clone();
        drop(first);
        sleep(seconds(1)).await;
        cast.stage.hold(|_| false);
        let mut session = handle.resume(&View::default()).await.unwrap();
        sleep(seconds(1)).await;
        let sender = cast.stage.world.node("late:1").start(Some(home.server.0));
        while let Ok(call) = sent.try_recv() {
            sender.net.call(call).await.unwrap().next().await;
        }
        let receipt = guild.handles[0].send_text(guild.id.stream(), "hello").await.unwrap();
        let is_it = |event| matches!(event, Event::Commits { head, .. } if head.id == receipt.id());
        let delivered = async { while !is_it(session.next().await.unwrap().unwrap()) {} };
        timeout(seconds(5), delivered).await.expect("the tail goes on");
    });
}

#[test]
fn a_backlog_of_large_messages_holds_up_no_request_of_those_who_return_to_it() {
    guildhall_testhost::run(async {
        let cast = calm(0).await;
        let (guild, mut readers) = (&cast.groups[0], Vec::new());
        for index in 0..24 {
            let client = cast.client(&format!("reader{index}"), &cast.stage.dice.key(), None, None);
            let mut session = client.join(&guild.link, &View::default()).await.unwrap();
            while !matches!(session.next().await.unwrap(), Some(Event::CaughtUp)) {}
            readers.push(session.group().clone());
        }
        Actor::new(&cast, 0, 0).send(guild.id.stream(), 30, 24 << 10).await.unwrap();
        let narrow = Uplink { bits_per_s: Some(2_000_000), delay: ms(20), ..Uplink::default() };
        cast.stage.world.set_uplink(&authority(&cast).hint().addresses, narrow);
        // The second answer shares its connection with the first, and waits behind it.
        let come_back = async |reader: &Group| {
            let view = View::default();
            let ask = async {
                sleep(seconds(1)).await;
                reader.snapshot().await
            };
            let (session, snapshot) = join(reader.resume(&view), ask).await;
            snapshot.unwrap();
            session.unwrap();
        };
        join_all(readers.iter().map(come_back)).await;
    });
}

#[test]
fn a_dishonest_servers_follower_catches_up_over_a_slow_connection() {
    guildhall_testhost::run(async {
        let dice = Dice::new(0);
        let mut plan = Plan::calm(&dice);
        plan.dishonesty.servers = vec![0, 1];
        let mut cast = Cast::new(&Stage::new(dice, plan));
        cast.populate().await.unwrap();
        let (server, cast) = (authority(&cast), Arc::new(cast));
        let behind = (server.leader().unwrap() + 1) % 3;
        server.kill(behind);
        Actor::new(&cast, 0, 0).send(cast.groups[0].id.stream(), 40, 24 << 10).await.unwrap();
        let slow = Uplink { connection_bytes_per_s: Some(50_000), ..Uplink::default() };
        cast.stage.world.set_uplink(&server.hint().addresses[behind..=behind], slow);
        server.start(behind);
        assert_settles(&cast).await;
    });
}
