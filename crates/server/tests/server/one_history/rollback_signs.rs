//! What a server takes for a sign that its disks have gone back, and what it does not.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::future::join;
use futures::{StreamExt, stream};
use guildhall_client::Group;
use guildhall_protocol::{
    ChainPart, CommitId, Frame, Head, Lookup, Policy, Request, SecretKey, Statement,
};
use guildhall_server::peers::{PeerFrame, PeerRequest};
use guildhall_server::{Config, Status};
use guildhall_testhost::Uplink;

use crate::harness::*;

async fn add_standby(scene: &Scene) -> Site {
    let standby = scene.site("standby").await;
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(3)).await;
    standby
}

#[test]
fn a_standby_shows_a_rollback_that_is_shorter_than_a_tick() {
    for (goes_back, is_circle) in [(false, false), (true, false), (true, true)] {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let writer = scene.member().await;
            let stream = if is_circle { scene.circle(&[&writer]).await } else { scene.stream };
            let _standby = add_standby(&scene).await;
            let disks = scene.first.back_up();
            let saved = scene.owner.send_text(stream, "saved").await.unwrap();
            sleep(seconds(1)).await;
            scene.first.restore(&if goes_back { disks } else { scene.first.back_up() }).await;
            let sent = writer.group.send_text(stream, "another").await;
            assert_eq!(sent.is_err(), goes_back);

            if goes_back {
                // A server that has gone back cannot promise that it has no successor.
                scene.owner.rescue(None).await.unwrap_err();
                scene.owner.rescue_risking_fork(None).await.unwrap();
            }
            sleep(seconds(60)).await;
            let next = writer.group.send_text(stream, "next").await.unwrap();
            assert!(next.position() > saved.position());
            assert!(ids(&history(&scene.owner, stream).await).contains(&saved.id()));
        });
    }
}

#[test]
fn a_standby_that_makes_up_a_head_stops_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let standby = add_standby(&scene).await;
        let lie = standby.config.key.sign(Statement {
            group: scene.owner.id(),
            tenure: 0,
            time: 0,
            request: None,
            heads: vec![Head { stream: scene.stream, position: 99, id: CommitId::ZERO }],
            verdicts: Vec::new(),
            extensions: <_>::default(),
        });
        let has_lied = Arc::new(AtomicBool::new(false));
        let noted = has_lied.clone();
        standby.alter(move |called, response| match called.peer_request() {
            Some(PeerRequest::LastHeads { .. }) => {
                noted.store(true, Ordering::Relaxed);
                stream::iter([PeerFrame::Relayed(lie.clone()).to_bytes()]).boxed()
            }
            _ => response,
        });
        scene.first.crash_all();
        scene.first.start_all().await;
        scene.say("served").await;
        assert!(has_lied.load(Ordering::Relaxed));
    });
}

/// A write that hands the home a `chain` with one handoff.
fn write_with_chain(wire: &Wire, key: &SecretKey, handed: ChainPart) -> Request {
    let mut write = wire.submit(vec![wire.entry(key, wire.group.stream(), text("moved"))]);
    let Request::ViaHome { lookup, chain, .. } = &mut write else { panic!() };
    *lookup = key.sign(Lookup { user: key.public(), tenure: 1, ..lookup.value.clone() });
    *chain = Some(handed);
    write
}

/// A resident hands it the new chain before its log has the release.
#[test]
fn a_replica_that_lags_behind_a_handoff_holds_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, key, group) = (&scene.first, key_of("owner"), scene.owner.id());
        let other = scene.owner.client().found(&site.hint(), "Other", Policy::Full).await.unwrap();
        scene.settle_at(&key, site).await;
        let (second, leader) = (scene.site("second").await, site.leader());
        let (owner, slow) = (scene.through(site, leader), (leader + 1) % 3);
        let far = Uplink { delay: ms(300), ..Uplink::default() };
        scene.world.set_uplink(&[site.config.replicas[slow].as_str(), "near:0"], far);
        let mut wire = Wire::new(scene.world.node("near:0").start(None), group);
        wire.via = Some(site.key());

        let (asker, ask) = (scene.wire(None), Request::Chain { group, known: 0, last: None });
        let hand_in = async {
            loop {
                let Frame::Chain(chain) = asker.call((site, leader), &ask).await else { panic!() };
                if chain.records.len() > 1 {
                    let write = write_with_chain(&wire, &key, chain);
                    break wire.call((site, slow), &write).await;
                }
                sleep(ms(10)).await;
            }
        };
        join(owner.hand_off(&second.hint()), hand_in).await.0.unwrap();
        sleep(seconds(5)).await;
        assert!(!site.is_in_phase("held"));
        other.send_text(other.id().stream(), "served").await.unwrap();
    });
}

#[test]
fn a_forgotten_handoff_holds_every_group_when_a_resident_tells_of_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        let other = scene.owner.client().found(&site.hint(), "Other", Policy::Full).await.unwrap();
        let resident = scene.settle_at(&key_of("owner"), site).await;
        site.settle().await;
        let (disks, second) = (site.back_up(), scene.hand_off("second").await);
        second.crash_all();
        site.restore(&disks).await;

        let (key, mut wire) = (&resident.key, scene.wire(None));
        wire.via = Some(site.key());
        let chain = scene.owner.chain().unwrap().part(0, None);
        wire.call((site, 0), &write_with_chain(&wire, key, chain)).await;
        let sent = other.send_text(other.id().stream(), "late").await;
        assert!(sent.is_err() && site.is_in_phase("held"));
    });
}

/// A server of two logs, and a group in the one that does not have the scene's.
async fn with_another_log() -> (Scene, Group) {
    let scene = Scene::configured(1, Config { logs: 2, ..config("first", 3) }, Policy::Full).await;
    let (site, client) = (&scene.first, scene.owner.client());
    loop {
        let other = client.found(&site.hint(), "Other", Policy::Full).await.unwrap();
        if site.config.log_of(other.id()) != site.config.log_of(scene.owner.id()) {
            return (scene, other);
        }
    }
}

/// The disks go back over a handoff, while its target and any `home` are down. A follower is shown the
/// chain. Returns that replica, once the leader has filed the chain and before it has heard so.
async fn until_a_forgotten_handoff_is_filed(
    scene: &Scene,
    other: &Group,
    home: Option<&Site>,
) -> usize {
    let site = &scene.first;
    site.settle().await;
    let (disks, second) = (site.back_up(), scene.hand_off("second").await);
    sleep(seconds(30)).await;
    home.into_iter().chain([&second]).for_each(Site::crash_all);
    site.restore(&disks).await;

    let (wire, told) = (scene.wire(None), (site.leader() + 1) % 3);
    let far = Uplink { delay: ms(20), ..Uplink::default() };
    scene.world.set_uplink(&site.config.replicas, far);
    let chain = scene.owner.chain().unwrap().part(0, None);
    let shown = Request::Witness { group: scene.owner.id(), chain, statement: None };
    tokio::select! {
        biased;
        _ = within(seconds(5), "it is filed", || site.is_in_phase("stood down")) => {}
        answer = wire.call((site, told), &shown) => panic!("{answer:?}"),
    }
    let other_log = |status: &Status| status.unsettled.iter().any(|it| it.group == other.id());
    assert!(!site.statuses().iter().any(other_log));
    told
}

/// The other two then lose power for a minute, and that follower too if it `dies`.
async fn serves_after_an_interrupted_hold(dies: bool) -> bool {
    let (scene, other) = with_another_log().await;
    let site = &scene.first;
    let told = until_a_forgotten_handoff_is_filed(&scene, &other, None).await;
    site.replicas().filter(|it| dies || *it != told).for_each(|it| site.crash(it));
    sleep(seconds(60)).await;
    site.start_all().await;
    other.send_text(other.id().stream(), "late").await.is_ok()
}

#[test]
fn the_hold_for_a_forgotten_handoff_outlasts_a_lost_quorum() {
    assert!(!run(serves_after_an_interrupted_hold(false)), "K1451: the other group is served");
}

#[test]
fn the_hold_for_a_forgotten_handoff_outlasts_the_replica_that_was_told() {
    assert!(!run(serves_after_an_interrupted_hold(true)), "K1452: the other group is served");
}

#[test]
fn a_replica_that_returns_with_its_hold_unsaved_stops_no_group_that_was_reopened_meanwhile() {
    run(async {
        let (scene, other) = with_another_log().await;
        let site = &scene.first;
        let link = other.invite(&[other.id().stream()], HOUR, None).await.unwrap();
        let home = scene.home("home").await;
        scene.resident(&home).await.group.client().join(&link, &<_>::default()).await.unwrap();
        let told = until_a_forgotten_handoff_is_filed(&scene, &other, Some(&home)).await;
        scene.world.isolate(site.node(told).address());
        sleep(seconds(60)).await;
        home.start_all().await;
        within(seconds(90), "its tick holds the groups", || site.is_in_phase("held")).await;
        site.server((told + 1) % 3).reopen_group(other.id(), true).await.unwrap();
        scene.world.heal();
        sleep(seconds(60)).await;
        other.send_text(other.id().stream(), "served").await.unwrap();
    });
}

/// K2145
#[test]
fn a_standby_that_was_cut_off_at_the_start_shows_such_a_rollback_once_it_is_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (writer, standby) = (scene.member().await, add_standby(&scene).await);
        let disks = scene.first.back_up();
        scene.say("saved").await;
        sleep(seconds(1)).await;
        crate::stage::part(&scene, &scene.first, &standby);
        scene.first.restore(&disks).await;
        writer.group.send_text(scene.stream, "meanwhile").await.unwrap();
        sleep(seconds(20)).await;
        scene.world.heal();
        sleep(seconds(30)).await;
        assert!(writer.group.send_text(scene.stream, "another").await.is_err());
    });
}
