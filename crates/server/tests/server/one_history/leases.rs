//! A group with a standby is served only while that, or a witness, answers.

use guildhall_protocol::Policy;

use super::starts::add_witness;
use crate::harness::*;
use crate::stage::*;

/// A group, its witness and its standby.
async fn guarded() -> (Scene, [Site; 2]) {
    let scene = Scene::new(Policy::Full).await;
    let (home, standby) = (add_witness(&scene, "home").await, scene.site("standby").await);
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(5)).await;
    (scene, [home, standby])
}

#[test]
fn a_server_that_is_cut_off_confirms_nothing_after_a_rescue() {
    run(async {
        let (scene, sites) = guarded().await;
        let neighbour = scene.member().await;
        sleep(seconds(5)).await;
        for site in &sites {
            part(&scene, &scene.first, site);
            site.each(|node| scene.world.cut(neighbour.node.address(), node.address()));
        }
        scene.first.each(|node| scene.world.cut("owner:0", node.address()));
        scene.owner.rescue(None).await.unwrap();
        assert!(neighbour.group.send_text(scene.stream, "late").await.is_err());
        assert!(scene.first.statuses().iter().any(|it| !it.unwitnessed_groups.is_empty()));
    });
}

#[test]
fn either_the_witness_or_the_standby_keeps_the_group_served() {
    for dead in [0, 1] {
        run(async {
            let (scene, sites) = guarded().await;
            sites[dead].crash_all();
            sleep(seconds(60)).await;
            scene.say("served").await;
        });
    }
}

#[test]
fn so_does_a_witness_that_only_the_polling_replica_cannot_reach() {
    run(async {
        let (scene, sites) = guarded().await;
        let leader = scene.first.node(scene.first.leader());
        for site in &sites {
            site.each(|node| scene.world.cut(leader.address(), node.address()));
        }
        for _ in 0..3 {
            sleep(seconds(60)).await;
            scene.say("served").await;
        }
    });
}

#[test]
fn with_both_dead_it_goes_on_when_one_returns_or_the_owner_or_the_operator_says_so() {
    for way in 0..4 {
        run(async {
            let (scene, mut sites) = guarded().await;
            let fourth = scene.home("fourth").await;
            if way == 0 {
                sites[0].config.witness = Some(fourth.hint());
                sites[0].server(0).reload(sites[0].config.clone());
                sleep(seconds(15)).await;
                sites[0].stop_all().await;
            }
            sites.iter().for_each(Site::crash_all);
            sleep(seconds(30)).await;
            assert!(scene.owner.snapshot().await.is_err());
            match way {
                0 => sites[0].start_all().await,
                // With no witness of its own its disks may be a snapshot's, so it must hear the other first.
                3 => {
                    sites[0].start_all().await;
                    assert!(scene.owner.snapshot().await.is_err());
                    sites[1].start_all().await;
                }
                1 => scene.owner.dismiss_standby_risking_fork().await.unwrap(),
                _ => scene.first.server(0).confirm_silence().await.unwrap(),
            }
            scene.say("served").await;
        });
    }
}

#[test]
fn the_rescuers_answer_renews_no_lease() {
    run(async {
        let (scene, sites) = guarded().await;
        let (wire, first) = (scene.wire(None), &scene.first);
        sites.iter().for_each(|site| part(&scene, first, site));
        first.each(|node| scene.world.cut("owner:0", node.address()));
        scene.owner.rescue(None).await.unwrap();
        sleep(seconds(120)).await;
        for site in &sites {
            let far = guildhall_testhost::Uplink { delay: ms(150), ..<_>::default() };
            scene.world.set_uplink(&site.config.replicas, far);
        }
        scene.world.heal();
        let write = async |turn| {
            sleep(ms(100) * turn).await;
            let entry = wire.entry(&key_of("owner"), scene.stream, text("late"));
            let answer = wire.call((first, 0), &wire.submit(vec![entry])).await;
            assert!(!matches!(answer, guildhall_protocol::Frame::Verdicts(_)));
        };
        futures::future::join_all((0..100).map(write)).await;
    });
}

/// Whether `replica` of the first server gives a receipt.
pub async fn confirms(scene: &Scene, wire: &Wire, replica: usize) -> bool {
    let entry = wire.entry(&key_of("owner"), scene.stream, text("late"));
    let answer = wire.call((&scene.first, replica), &wire.submit(vec![entry])).await;
    matches!(answer, guildhall_protocol::Frame::Verdicts(_))
}

#[test]
fn no_way_of_finishing_a_rescue_is_sooner_than_the_leases_end() {
    for way in ["repeated", "restarted", "at a risk"] {
        run(async {
            let (scene, sites) = guarded().await;
            let (wire, [home, standby]) = (scene.wire(None), &sites);
            if way == "at a risk" {
                [home, &scene.first].into_iter().for_each(|site| part(&scene, site, standby));
                scene.owner.rescue(None).await.unwrap_err();
            }
            assert!(confirms(&scene, &wire, 0).await);
            sites.iter().for_each(|site| part(&scene, &scene.first, site));
            scene.first.each(|node| scene.world.cut("owner:0", node.address()));
            if way == "at a risk" {
                home.crash_all();
                scene.owner.rescue_risking_fork(None).await.unwrap();
            } else {
                let _ = tokio::time::timeout(ms(500), scene.owner.rescue(None)).await;
            }
            if way == "restarted" {
                standby.crash_all();
                standby.start_all().await;
            }
            assert_eq!(scene.owner.rescue(None).await.unwrap().number, 1, "{way}");
            let asks = scene.first.replicas().map(|replica| confirms(&scene, &wire, replica));
            assert_eq!(futures::future::join_all(asks).await, [false; 3], "{way}");
        });
    }
}

#[test]
fn a_rescue_does_not_wait_for_a_server_that_has_stood_down() {
    run(async {
        let (scene, _sites) = guarded().await;
        let wire = scene.wire(None);
        tokio::time::timeout(seconds(1), scene.owner.rescue(None)).await.unwrap().unwrap();
        assert!(!confirms(&scene, &wire, 0).await);
    });
}

#[test]
fn a_lease_runs_out_while_the_machines_are_suspended() {
    run(async {
        let (scene, sites) = guarded().await;
        let wire = scene.wire(None);
        sites.iter().for_each(|site| part(&scene, &scene.first, site));
        // Their timers have stood still, and their clocks have not.
        scene.first.each(|node| node.set_clock_offset(15));
        assert!(!confirms(&scene, &wire, 0).await);
    });
}

#[test]
fn a_dead_standby_that_was_the_only_other_home_stops_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let standby = scene.site("standby").await;
        scene.join(&scene.resident(&standby).await).await;
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(5)).await;
        standby.crash_all();
        sleep(seconds(60)).await;
        scene.say("served").await;
    });
}
