//! A release cannot be undone, so a target that has promised takes the rest, whatever befalls it.

use std::cell::{Cell, RefCell};

use futures::future::join_all;
use guildhall_host::{Random, Route};
use guildhall_protocol::{
    Addressed, Chain, Content, Entry, FORMAT_1, FORMAT_VERSION, Frame, Policy, Problem, SecretKey,
    Slots, StreamId, Tag, Verdict, hash,
};
use guildhall_server::peers::{Heard, NextStep, PeerFrame, PeerRequest, Run, TenureId};
use guildhall_server::seed::Seed;
use guildhall_server::{Config, Unfit};
use guildhall_testhost::{Image, SeededRandom, Uplink};

use crate::harness::*;

const MIB: u64 = 1 << 20;

/// Leaves the target's replicas no memory for groups, and half of their reserve of disk.
fn exhaust(target: &Site) {
    *target.memory_bytes.lock() = [Some(MIB); 3];
    target.each(|node| {
        let disk = node.disk().mount();
        let free_bytes = disk.space("/data".as_ref()).unwrap().free_bytes;
        let file = disk.create("/another-program".as_ref()).unwrap();
        file.append(&vec![0; (free_bytes - 8 * MIB) as usize]).unwrap();
    });
}

/// A replica whose checkpoint fails says that it is unfit, and goes on while no other is better off.
async fn start_with_no_room_for_a_checkpoint(target: &Site) {
    join_all(target.replicas().map(|replica| target.start(replica))).await;
    within(seconds(60), "every replica takes part", || {
        let statuses = target.statuses();
        let last = statuses.iter().map(|it| it.logs[0].last_index).max();
        statuses.iter().any(|it| it.serving)
            && statuses.iter().all(|it| {
                let is_level = it.logs[0].available && Some(it.logs[0].applied_index) == last;
                is_level && (it.serving || it.unfit == Some(Unfit::DiskFails))
            })
    })
    .await;
}

/// Starts the scene's server again on data that also has `count` circles of `elder` in format 1.
pub async fn plant_old_circles(scene: &Scene, elder: &SecretKey, count: u8) -> Vec<StreamId> {
    let (site, chain) = (&scene.first, Chain::clone(&scene.owner.chain().unwrap()));
    let tenure = site.secrets().into_iter().find(|it| it.public() == chain.current().key).unwrap();
    let (commits, now) = (history(&scene.owner, scene.stream).await, scene.wire(None).now());
    let creations = Vec::from_iter((0..count).map(|salt| {
        let (name, history, profile) = ("old".into(), Policy::Full, <_>::default());
        let create = Content::Create { name, history, profile };
        Entry::sign_in(FORMAT_1, elder, chain.group(), StreamId::ZERO, [salt; 16], now, create)
    }));
    site.crash_all();
    for replica in site.replicas() {
        let (disk, config) =
            (site.node(replica).disk().clone(), Config { replica, ..site.config.clone() });
        disk.restore(&Image::default());
        let seed = Seed::create(disk.mount(), &config).unwrap();
        let group = seed.group(chain.clone(), tenure.clone());
        let mut stream = group.stream(scene.stream, 0);
        for commit in &commits {
            stream.commit(commit.entry().unwrap().clone(), commit.header().time).unwrap();
        }
        stream.finish().unwrap();
        for creation in &creations {
            let mut circle = group.stream(creation.circle(chain.group()), 0);
            circle.commit(creation.clone(), now).unwrap();
            circle.finish().unwrap();
        }
        seed.finish().unwrap();
    }
    site.start_all().await;
    creations.iter().map(|creation| creation.circle(chain.group())).collect()
}

/// Members write at random through a handoff. At the release the target loses all that is on its
/// way, and comes back full. Returns whether it had only promised by then.
async fn play(seed: u64, circle_makers: usize) -> bool {
    let dice: &dyn Random = &SeededRandom::new(seed);
    let (scene, config) = (Scene::new(Policy::Full).await, config("second", 3));
    config.replicas.iter().for_each(|it| scene.world.node(it).disk().set_capacity("/", 64 * MIB));
    let (target, member) = (scene.site_with(config).await, scene.member().await);
    scene.world.set_uplink(&target.config.replicas, Uplink { delay: ms(40), ..Uplink::default() });
    let (wire, owner, last) = (scene.wire(None), key_of("owner"), scene.chatter(100).await);
    let elder = scene.member().await;
    let mut old_circles = plant_old_circles(&scene, &elder.key, 200).await.into_iter();
    let (outcomes, is_released) = (RefCell::new(Vec::new()), Cell::new(false));
    let circle_of = |key: &SecretKey| {
        let (name, history, profile) = ("new".into(), Policy::Full, <_>::default());
        let create = Content::Create { name, history, profile };
        let entry = wire.entry(key, StreamId::ZERO, create).entry;
        Addressed { stream: entry.circle(wire.group), entry }
    };
    let entry = || {
        let in_group = |key, content| wire.entry(key, scene.stream, content);
        match dice.below(if seed.is_multiple_of(4) { 41 } else { 40 }) {
            0..25 => in_group(&owner, text(&"x".repeat(1 << dice.below(8 + seed % 8)))),
            25..30 => {
                let start = 3 + dice.below(last - 3);
                let range = start..start + 1;
                in_group(&owner, Content::Purge { ranges: Vec::from([range]) })
            }
            30..40 => circle_of(&owner),
            _ => in_group(&member.key, Content::Ban { user: owner.public() }),
        }
    };
    let write = async {
        while !is_released.get() {
            let mut entries = Vec::from_iter((0..=dice.below(6)).map(|_| entry()));
            // Each request from the promise on brings the upgrade of a circle.
            if target.is_in_phase("promised") {
                let first = |circle| wire.entry(&elder.key, circle, text("in the latest format"));
                entries.push(first(old_circles.next().expect("one for each request")));
            }
            let frame = wire.call((&scene.first, 0), &wire.submit(entries.clone())).await;
            if matches!(frame, guildhall_protocol::Frame::Verdicts(_)) {
                outcomes.borrow_mut().extend(entries.into_iter().zip(verdicts(&frame).to_vec()));
            }
            sleep(ms(5)).await;
        }
    };
    let mut makers = Vec::new();
    for _ in 0..circle_makers {
        makers.push(scene.member().await);
    }
    let make_circles = join_all(makers.iter().map(async |maker| {
        within(seconds(60), "a promise", || target.is_in_phase("promised")).await;
        sleep(ms(550)).await;
        let entries = (0..256).map(|_| circle_of(&maker.key));
        wire.call((&scene.first, 1), &wire.submit(entries.collect())).await;
    }));
    let strike = async {
        while !scene.first.is_in_phase("released") {
            sleep(ms(1)).await;
        }
        is_released.set(true);
        let had_only_promised = target.is_in_phase("promised");
        target.crash_all();
        exhaust(&target);
        if seed % 2 == 1 {
            // The writer's last request is answered first.
            sleep(ms(50)).await;
            scene.first.crash_all();
            scene.first.start_all().await;
        }
        sleep(seconds(1)).await;
        if circle_makers == 0 {
            target.start_all().await;
        } else {
            start_with_no_room_for_a_checkpoint(&target).await;
        }
        assert!(target.status(0).disk.is_full);
        within(seconds(30), "an activation", || target.status(0).groups == 1).await;
        had_only_promised
    };
    let hint = target.hint();
    let played = async { tokio::join!(scene.owner.hand_off(&hint), write, strike, make_circles).2 };
    let had_only_promised = timeout(seconds(120), played).await.expect("the handoff ends");

    // With the room back, every entry meets the verdict that the source gave it.
    target.crash_all();
    target.each(|node| _ = node.disk().mount().remove("/another-program".as_ref()));
    *target.memory_bytes.lock() = [None; 3];
    target.start_all().await;
    let mut wire = scene.wire(None);
    wire.tenure = 1;
    let is_upgrade = |(sent, verdict): &(Addressed, Verdict)| {
        sent.entry.author == elder.id
            && matches!(verdict, Verdict::Committed(it) if it.position == u64::from(FORMAT_VERSION))
    };
    assert!(outcomes.borrow().iter().rev().take(8).any(is_upgrade));
    for some in outcomes.into_inner().chunks(8) {
        let (entries, expected): (Vec<_>, Vec<Verdict>) = some.iter().cloned().unzip();
        assert_eq!(verdicts(&wire.call((&target, 0), &wire.submit(entries)).await), expected);
    }
    scene.audit().await;
    had_only_promised
}

#[test]
fn a_target_that_has_promised_takes_the_remainder_with_no_room_left() {
    let on_a_promise = (0..8).filter(|&seed| run(play(seed, 0))).count();
    assert!(on_a_promise >= 5, "{on_a_promise}");
}

#[test]
fn thousands_of_circles_that_are_made_just_before_the_freeze_are_waited_for() {
    assert!(!run(play(2, 10)));
}

#[test]
fn a_full_target_takes_the_remainder_however_often_its_log_could_not() {
    run(async {
        let (scene, config) = (Scene::new(Policy::Full).await, config("second", 3));
        config
            .replicas
            .iter()
            .for_each(|it| scene.world.node(it).disk().set_capacity("/", 64 * MIB));
        let (target, source) =
            (scene.site_with(config).await, Mock::start(&scene, "first", "source:0"));
        source.answer(|_| Some(PeerFrame::Yes.to_bytes()));
        let (wire, chain) = (scene.wire(Some(scene.first.key())), scene.owner.chain().unwrap());
        let promised = scene.say("promised").await as usize + 1;
        scene.repeat(scene.stream, &"x".repeat(30_000), 12).await;
        let commits = history(&scene.owner, scene.stream).await;
        let copy = |start: usize, end: usize, then: fn(_) -> NextStep| {
            let slots = Slots::from_iter(commits[start..end].iter().map(|commit| commit.slot()));
            let run = Run { stream: scene.stream, born: 0, start: start as u64, slots };
            let then = then(hash(Tag::Server, &("heads", wire.group, vec![commits[end - 1].id()])));
            let tenure = TenureId::current(&chain).next();
            PeerRequest::Copy {
                tenure,
                attempt: 1,
                refusals: Vec::new(),
                runs: vec![(run, None)],
                then,
            }
        };
        let send = async |request: PeerRequest| {
            Heard::from_prefixed(&wire.raw((&target, 0), Route::Server, request.to_bytes()).await)
        };
        let (records, order) =
            (chain.records().into(), key_of("owner").sign(chain.order(target.key())));
        scene.mandate(&chain, &target, 1).await;
        send(PeerRequest::Offer { attempt: 1, records, order, source: source.hint.clone() }).await;
        let promise = send(copy(0, promised, NextStep::Promise)).await;
        assert!(matches!(promise, Some(Heard::Peer(PeerFrame::Promised { .. }))));

        exhaust(&target);
        within(seconds(10), "a full disk", || target.status(0).disk.is_full).await;
        for other in [1, 2] {
            scene.world.cut(target.node(0).address(), target.node(other).address());
        }
        sleep(seconds(10)).await;
        for _ in 0..10 {
            let answer = send(copy(promised, commits.len(), NextStep::Ready)).await;
            assert!(matches!(answer, Some(Heard::Client(Frame::Problem(Problem::Unavailable)))));
        }
        scene.world.heal();
        target.settle().await;
        let answer = send(copy(promised, commits.len(), NextStep::Ready)).await;
        assert!(matches!(answer, Some(Heard::Peer(PeerFrame::Ready { .. }))));
    });
}
