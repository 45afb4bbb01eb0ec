//! A standby that comes back with little room, or on old disks.

use guildhall_host::Route;
use guildhall_protocol::{Card, Policy, Setting};
use guildhall_server::peers::{Heard, PeerFrame, PeerRequest, TenureId};

use crate::harness::*;
use crate::stage::*;

async fn is_level(scene: &Scene) -> bool {
    scene.owner.standby().await.unwrap().unwrap().lag.is_some_and(|lag| lag < seconds(30))
}

#[test]
fn a_standby_with_room_for_one_copy_catches_up_after_a_burst() {
    lift_quotas();
    run(async {
        let (scene, standby) = scene_with_standby_of(112).await;
        for _ in 0..30 {
            sleep(seconds(1)).await;
            scene.repeat(scene.stream, &"x".repeat(50_000), 20).await;
        }
        sleep(seconds(60)).await;
        assert!(is_level(&scene).await);
        part(&scene, &scene.first, &standby);
        sleep(seconds(60)).await;
        scene.repeat(scene.stream, &"x".repeat(50_000), 360).await;
        scene.world.heal();
        sleep(seconds(180)).await;
        assert!(is_level(&scene).await, "the standby stays behind");
    });
}

#[test]
fn a_standby_with_room_for_one_copy_catches_up_after_a_burst_in_two_streams() {
    lift_quotas();
    for is_handed_off in [false, true] {
        run(async {
            let (scene, standby) = scene_with_standby_of(112).await;
            for _ in 0..30 {
                sleep(seconds(1)).await;
                scene.repeat(scene.stream, &"x".repeat(50_000), 20).await;
            }
            sleep(seconds(60)).await;
            assert!(is_level(&scene).await);
            part(&scene, &scene.first, &standby);
            sleep(seconds(60)).await;
            let circle = scene.owner.create_circle("other", Policy::Full).await.unwrap();
            for stream in [scene.stream, circle].repeat(3) {
                scene.repeat(stream, &"x".repeat(50_000), 60).await;
            }
            scene.trim_log().await;
            scene.first.crash_all();
            scene.first.start_all().await;
            let _second = match is_handed_off {
                true => {
                    standby.each(|node| node.pause());
                    let second = scene.hand_off("second").await;
                    standby.each(|node| node.resume());
                    Some(second)
                }
                false => None,
            };
            scene.world.heal();
            sleep(seconds(180)).await;
            assert!(is_level(&scene).await, "the standby stays behind");
        });
    }
}

#[test]
fn a_standby_whose_disks_went_back_catches_up_with_a_source_that_has_none_of_its_ticks() {
    run(async {
        let (scene, standby) = scene_with_standby_of(256).await;
        let circle = scene.owner.create_circle("brief", Policy::Full).await.unwrap();
        sleep(seconds(2)).await;
        let snapshot = standby.back_up();
        scene.owner.leave(circle).await.unwrap();
        sleep(seconds(360)).await;
        standby.crash_all();
        let _third = scene.hand_off("third").await;
        scene.first.crash_all();
        standby.restore(&snapshot).await;
        sleep(seconds(180)).await;
        assert!(is_level(&scene).await, "the standby stays behind");
    });
}

#[test]
fn a_restored_standby_drops_no_circle_on_its_sources_bare_word() {
    run(async {
        let (scene, standby) = scene_with_standby_of(256).await;
        let circle = scene.owner.create_circle("in use", Policy::Full).await.unwrap();
        scene.owner.send_text(circle, "KEPT").await.unwrap();
        sleep(seconds(2)).await;
        let (chain, keeper) =
            (scene.owner.locate().await.unwrap(), Keeper::new(&scene.world, "keeper", &standby));
        keeper.back_up().await.unwrap();
        scene.first.crash_all();
        keeper.restore(&standby, &[0]).await;
        let wire = scene.wire(Some(scene.first.key()));
        let ask = async |request: PeerRequest| {
            Heard::from_prefixed(&wire.raw((&standby, 0), Route::Server, request.to_bytes()).await)
        };
        let card = Card {
            hint: scene.first.hint(),
            serial: 0,
            name: "first".into(),
            web: None,
            extensions: <_>::default(),
        };
        let (records, source) = (chain.records().to_vec(), scene.first.config.key.sign(card));
        let answer = ask(PeerRequest::Follow { group: chain.group(), records, source }).await;
        let Some(Heard::Peer(PeerFrame::Following { attempt, .. })) = answer else { panic!() };
        let tenure = TenureId::current(&chain).next();
        ask(PeerRequest::Erased { tenure, attempt, circles: vec![circle] }).await;
        sleep(seconds(60)).await;
        let is_kept = !standby.files_with(b"KEPT").is_empty();
        assert!(is_kept, "the standby has dropped the circle");
    });
}

#[test]
fn a_standby_that_has_missed_a_run_of_renewals_needs_no_second_copy() {
    lift_quotas();
    run(async {
        let (scene, standby) = scene_with_standby_of(1024).await;
        for _ in 0..16 {
            assert!(make_circles(&scene, &scene.member().await, 120).await);
        }
        sleep(seconds(5)).await;
        part(&scene, &scene.first, &standby);
        for _ in 0..40 {
            scene.owner.hand_off(&scene.first.hint()).await.unwrap();
        }
        scene.world.heal();
        let has_two = || standby.status(standby.leader()).unsettled.len() > 1;
        let watch = async {
            while !has_two() {
                sleep(ms(2)).await;
            }
        };
        assert!(timeout(seconds(40), watch).await.is_err(), "it has begun a second copy");
        assert!(is_level(&scene).await);
    });
}

/// K935
#[test]
fn a_standby_with_room_for_one_copy_catches_up_with_a_topic_that_is_purged_much_later() {
    lift_quotas();
    run(async {
        let (scene, standby) = scene_with_standby_of(112).await;
        let is_level = async || {
            scene.owner.standby().await.unwrap().unwrap().lag.is_some_and(|lag| lag < seconds(30))
        };
        let write = async |count| {
            for _ in 0..count {
                sleep(seconds(1)).await;
                write_mb(&scene, scene.stream, 1).await;
            }
        };
        write(30).await;
        sleep(seconds(60)).await;
        assert!(is_level().await);
        part(&scene, &scene.first, &standby);
        let topic = scene.owner.set(scene.stream, Setting::Topic("regretted".into())).await;
        write(18).await;
        scene.owner.retract(scene.stream, topic.unwrap().position()).await.unwrap();
        scene.world.heal();
        sleep(seconds(180)).await;
        assert!(is_level().await, "K935: the standby stays behind");
    });
}
