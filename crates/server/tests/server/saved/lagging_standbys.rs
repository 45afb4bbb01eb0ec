//! A standby that has fallen far behind, with purges in what it lacks.

use guildhall_host::Route;
use guildhall_protocol::*;
use guildhall_server::peers::{Heard, PeerFrame, PeerRequest, Run, TenureId};

use super::standbys::Guarded;
use crate::harness::*;
use crate::stage::*;

/// Writes 1 MB in each of so many seconds.
async fn write_mb(scene: &Scene, count: usize) -> u64 {
    let mut last = 0;
    for _ in 0..count {
        sleep(seconds(1)).await;
        last = scene.repeat(scene.stream, &"x".repeat(50_000), 20).await;
    }
    last
}

/// The standby is cut off, and lacks a message and a name whose purge lies 12 MB after them.
async fn far_behind_a_purge() -> Guarded {
    let it = Guarded::new().await;
    let scene = &it.scene;
    part(scene, &scene.first, &it.standby);
    sleep(seconds(60)).await;
    let message = scene.say("PURGED").await;
    it.member.group.set_name("PURGED").await.unwrap();
    write_mb(scene, 12).await;
    let ranges = vec![message..message + 1, message + 1..message + 2];
    scene.owner.purge(scene.stream, ranges).await.unwrap();
    scene.say("newest").await;
    scene.world.set_uplink(&it.standby.config.replicas, link_of(5_000_000));
    it
}

async fn has_newest(scene: &Scene) -> bool {
    texts(&history(&scene.owner, scene.stream).await).iter().any(|text| text == "newest")
}

/// Restarts the standby, rescues the group, and has a third server verify all of it.
async fn rescue_and_hand_on(it: &Guarded) {
    it.standby.crash_all();
    it.standby.start_all().await;
    it.rescue().await;
    it.scene.hand_off("third").await;
    it.scene.audit().await;
}

#[test]
fn it_catches_up_with_no_second_copy_and_can_rescue_on_the_way() {
    for (lost_after_mb, has_all) in [(5, false), (usize::MAX, true)] {
        run(async {
            let it = far_behind_a_purge().await;
            it.scene.world.heal();
            let (meter, began) = (it.standby.meter(), Instant::now());
            while meter.bytes_since(began, |_| true) / 1_000_000 < lost_after_mb
                && began.elapsed() < seconds(120)
            {
                assert!(!it.standby.is_in_phase("standby: kept"), "it makes a second copy");
                sleep(ms(50)).await;
            }
            it.scene.first.crash_all();
            rescue_and_hand_on(&it).await;
            assert_eq!(has_newest(&it.scene).await, has_all);
        });
    }
}

#[test]
fn a_handoff_to_it_succeeds_at_once_also_after_a_burst_that_no_cut_divides() {
    for has_burst in [false, true] {
        run(async {
            let it = far_behind_a_purge().await;
            let scene = &it.scene;
            if has_burst {
                scene.repeat(scene.stream, &"x".repeat(50_000), 360).await;
            }
            scene.world.heal();
            scene.owner.move_to(&it.standby.hint()).await.unwrap();
            sleep(seconds(30)).await;
            it.standby.crash_all();
            it.standby.start_all().await;
            assert!(has_newest(scene).await && !it.standby.is_in_phase(""));
            scene.audit().await;
        });
    }
}

#[test]
fn one_that_has_no_room_takes_purges_and_then_catches_up_as_far_as_it_fits() {
    lift_quotas();
    for (kept_mb, has_all) in [(1, true), (30, false)] {
        run(async {
            let it = Guarded::new().await;
            let scene = &it.scene;
            it.standby.crash_all();
            it.standby.each(|node| node.disk().set_capacity("/", 40 << 20));
            it.standby.start_all().await;
            let first = scene.say("SECRET").await;
            let last = write_mb(scene, 30).await;
            write_mb(scene, kept_mb).await;
            scene.say("newest").await;
            sleep(seconds(60)).await;
            assert!(it.lag_s().await > Some(50) && !it.standby.files_with(b"SECRET").is_empty());
            assert!(scene.first.statuses().iter().any(|it| !it.failing_duties.is_empty()));

            scene.owner.purge(scene.stream, vec![first..last + 1; 1]).await.unwrap();
            sleep(seconds(90)).await;
            assert_eq!(it.standby.files_with(b"SECRET"), []);
            scene.first.crash_all();
            rescue_and_hand_on(&it).await;
            assert_eq!(has_newest(scene).await, has_all);
        });
    }
}

#[test]
fn it_takes_a_purge_ahead_of_its_place_only_if_a_moderator_has_signed_that() {
    run(async {
        let it = Guarded::new().await;
        let (scene, stream) = (&it.scene, it.scene.stream);
        let position = scene.say("SECRET").await;
        sleep(seconds(2)).await;
        let chain = scene.owner.locate().await.unwrap();
        scene.first.crash_all();
        let wire = scene.wire(Some(scene.first.key()));
        let ask = async |request: PeerRequest| {
            let answer = wire.raw((&it.standby, 0), Route::Server, request.to_bytes()).await;
            let Some(Heard::Peer(frame)) = Heard::from_prefixed(&answer) else {
                panic!("{answer:?}")
            };
            frame
        };
        let card = Card {
            hint: scene.first.hint(),
            serial: 0,
            name: "first".into(),
            web: None,
            extensions: <_>::default(),
        };
        let (records, source) = (chain.records().to_vec(), scene.first.config.key.sign(card));
        let follow = PeerRequest::Follow { group: chain.group(), records, source };
        let PeerFrame::Following { attempt, .. } = ask(follow).await else { panic!() };

        let purge = Content::Purge { ranges: vec![position..position + 1; 1] };
        let [members, owners] = [&it.member.key, &key_of("owner")]
            .map(|key| wire.entry(key, stream, purge.clone()).entry);
        let forged = Entry { author: owners.author, ..members.clone() };
        let time = wire.now();
        for (entry, is_taken) in [(members, false), (forged, false), (owners, true)] {
            let slots = Slots::from_iter([&Slot::Full { time, entry, changes: Vec::new() }]);
            let runs = vec![Run { stream, born: 0, start: position + 9, slots }];
            ask(PeerRequest::Purges { tenure: TenureId::current(&chain).next(), attempt, runs })
                .await;
            sleep(seconds(40)).await;
            assert_eq!(it.standby.files_with(b"SECRET").is_empty(), is_taken);
        }
    });
}

#[test]
fn a_rescue_takes_the_copy_that_was_promised_and_not_the_spare_beside_it() {
    run(async {
        let it = Guarded::new().await;
        let (scene, owner) = (&it.scene, &it.scene.owner);
        part(scene, &scene.first, &it.standby);
        // A call that is still on its way at the healing would bring the topic before its purge.
        sleep(seconds(60)).await;
        it.ask_for_no_cuts();
        let mut topics = Vec::new();
        for topic in ["rude", "better"] {
            let set = Content::Set(Setting::Topic(topic.into()));
            topics.push(owner.write(scene.stream, set).await.unwrap().position());
        }
        scene.repeat(scene.stream, &"x".repeat(50_000), 360).await;
        scene.say("promised").await;
        let ranges = vec![Positions { start: topics[0], end: topics[0] + 1 }];
        owner.write(scene.stream, Content::Purge { ranges }).await.unwrap();
        scene.world.heal();
        let wait = order(scene, &it.standby);
        while !it.standby.is_in_phase("promised") {
            assert!(!wait.is_finished());
            sleep(ms(1)).await;
        }
        wait.abort();
        assert!(it.standby.is_in_phase("standby: kept"));
        it.rescue().await;
        assert!(texts(&history(owner, scene.stream).await).contains(&"promised".into()));
    });
}
