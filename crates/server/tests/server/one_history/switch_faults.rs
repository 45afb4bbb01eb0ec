//! Either side of a handoff fails whole, at each step, just as members make circles and large
//! messages. The group must end with one authority, which has every commit.

use futures::future::join_all;
use guildhall_protocol::limits::{ENTRIES_MAX, MESSAGE_BYTES_MAX};
use guildhall_protocol::{Addressed, CommitId, Content, Policy, StreamId};

use crate::harness::*;
use crate::one_history::handoffs::PHASES;
use crate::reachable::versions::{Later, upgrade};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    Pause,
    Fill,
    /// To a release that the other side cannot talk to until it has followed.
    Upgrade,
}

const FAULTS: [Fault; 4] = [Fault::Kill, Fault::Pause, Fault::Fill, Fault::Upgrade];

async fn strike(site: &Site, fault: Fault, length: Duration) {
    match fault {
        Fault::Kill => site.crash_all(),
        Fault::Pause => site.each(|node| node.pause()),
        Fault::Fill => site.each(|node| node.disk().set_full(true)),
        Fault::Upgrade => upgrade(site, Later::Incompatible),
    }
    sleep(length).await;
    match fault {
        Fault::Kill => {}
        Fault::Pause => site.each(|node| node.resume()),
        Fault::Fill => site.each(|node| node.disk().mend()),
        Fault::Upgrade => site.crash_all(),
    }
    site.start_all().await;
}

/// The ids of `entries`, however often they must be sent.
async fn commit(user: &User, entries: &[Addressed]) -> Vec<CommitId> {
    loop {
        if let Ok(verdicts) = user.group.submit(entries.to_vec()).await {
            return verdicts.results().iter().map(|it| it.as_ref().unwrap().id()).collect();
        }
        sleep(ms(200)).await;
    }
}

async fn play(phase: &str, (fault, at_source): (Fault, bool), length: Duration, circles: usize) {
    let scene = Scene::new(Policy::Full).await;
    let (target, wire) = (scene.site("second").await, scene.wire(None));
    scene.chatter(100).await;
    let mut surges = Vec::new();
    for made in (0..circles).step_by(ENTRIES_MAX) {
        let maker = scene.member().await;
        let circle = |_| {
            let (name, history, profile) = ("new".into(), Policy::Full, <_>::default());
            let create = Content::Create { name, history, profile };
            let entry = wire.entry(&maker.key, StreamId::ZERO, create).entry;
            Addressed { stream: entry.circle(wire.group), entry }
        };
        let entries = Vec::from_iter((made..circles).take(ENTRIES_MAX).map(circle));
        surges.push((maker, entries));
    }
    let (writer, body) = (scene.member().await, "x".repeat(MESSAGE_BYTES_MAX));
    let large = (0..10).map(|_| wire.entry(&writer.key, scene.stream, text(&body))).collect();
    surges.push((writer, large));
    let surge = || join_all(surges.iter().map(|(user, entries)| commit(user, entries)));

    let (hint, case) = (target.hint(), format!("{fault:?} at {phase}, at the source: {at_source}"));
    let trouble = async {
        while !scene.first.is_in_phase(phase) && !target.is_in_phase(phase) {
            sleep(ms(1)).await;
        }
        let strike = async {
            // Before the freeze, the surge gets in first.
            if PHASES[..3].contains(&phase) {
                sleep(ms(15)).await;
            }
            strike(if at_source { &scene.first } else { &target }, fault, length).await;
        };
        tokio::join!(surge(), strike).0
    };
    let played =
        timeout(seconds(120), async { tokio::join!(scene.owner.hand_off(&hint), trouble) });
    let (handed, ids) = played.await.expect(&case);
    within(seconds(30), &case, || !scene.first.is_in_phase("") && !target.is_in_phase("")).await;
    let governing = [&scene.first, &target].map(|site| site.status(site.leader()).groups);
    assert!(governing == [0, 1] || governing == [1, 0] && handed.is_err(), "{case}: {governing:?}");
    if governing == [1, 0] {
        scene.owner.hand_off(&hint).await.expect(&case);
    }
    assert_eq!(timeout(seconds(30), surge()).await.expect(&case), ids, "{case}");
    scene.audit().await;
}

/// Each length outlasts one more of the source's waits: none, the freeze's, and a call's.
fn at_each_step(at_source: bool) {
    let mut lengths = [1, 4, 12].map(seconds).into_iter().cycle();
    for (phase, fault) in PHASES.iter().flat_map(|phase| FAULTS.map(|fault| (phase, fault))) {
        run(play(phase, (fault, at_source), lengths.next().unwrap(), 40));
    }
}

#[test]
fn the_source_may_be_killed_paused_filled_or_upgraded_at_any_step() {
    at_each_step(true);
}

#[test]
fn the_target_may_be_killed_paused_filled_or_upgraded_at_any_step() {
    at_each_step(false);
}

#[test]
fn members_may_make_thousands_of_circles_at_any_step_while_a_side_fails() {
    for (turn, phase) in PHASES.iter().enumerate() {
        run(play(phase, (FAULTS[turn % 4], turn % 3 == 1), seconds(4), 2048));
    }
}
