//! A home whose addresses have all changed must still hear where its users' groups have gone.

use futures::{StreamExt, stream};
use guildhall_protocol::{Frame, Policy, Request};
use guildhall_server::Config;

use crate::harness::*;
use crate::stage::*;

/// A home through which someone has joined, stopped for its move.
async fn stopped_home(scene: &Scene) -> Site {
    let home = scene.home("home").await;
    scene.join(&scene.resident(&home).await).await;
    sleep(seconds(120)).await;
    home.crash_all();
    home
}

/// The owner's client cannot call it there, so only an authority can tell it of a handoff.
async fn start_elsewhere(scene: &Scene, home: &Site) -> Site {
    let moved = scene.site_with(Config { key: key_of("home"), ..config("moved", 1) }).await;
    moved.restore(&home.back_up()).await;
    moved.alter(|called, response| match called.request() {
        Some(Request::Endorse(_)) => stream::empty().boxed(),
        _ => response,
    });
    sleep(seconds(60)).await;
    moved
}

async fn assert_is_told(scene: &Scene, home: &Site) {
    sleep(seconds(360)).await;
    scene.first.crash_all();
    let request = Request::Chain { group: scene.owner.id(), known: 0, last: None };
    let Frame::Chain(chain) = scene.wire(None).call((home, 0), &request).await else {
        panic!("the home does not know the group");
    };
    assert!(chain.records.len() == 2, "the moved home has not heard of the handoff");
}

#[test]
fn a_home_that_moves_beside_a_healthy_authority_is_told() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = start_elsewhere(&scene, &stopped_home(&scene).await).await;
        let _second = scene.hand_off("second").await;
        assert_is_told(&scene, &home).await;
    });
}

#[test]
fn a_home_that_moves_across_a_handoff_is_told() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = stopped_home(&scene).await;
        let _second = scene.hand_off("second").await;
        assert_is_told(&scene, &start_elsewhere(&scene, &home).await).await;
    });
}

#[test]
fn a_home_that_moves_while_the_authority_is_down_is_told() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = stopped_home(&scene).await;
        scene.first.crash_all();
        let home = start_elsewhere(&scene, &home).await;
        scene.first.start_all().await;
        sleep(seconds(360)).await;
        let _second = scene.hand_off("second").await;
        assert_is_told(&scene, &home).await;
    });
}

#[test]
fn a_home_that_moves_while_the_authority_is_full_is_told() {
    run(async {
        let scene = scene_on_disks_of(32).await;
        let home = stopped_home(&scene).await;
        for replica in scene.first.replicas() {
            let room = scene.first.status(replica).disk.room_bytes as usize;
            let filler = scene.first.node(replica).disk().mount().create("/filler".as_ref());
            filler.unwrap().append(&vec![0; room + (256 << 10)]).unwrap();
        }
        let is_full = || scene.first.statuses().iter().all(|it| it.disk.is_full);
        within(seconds(60), "the authority is full", is_full).await;
        let home = start_elsewhere(&scene, &home).await;
        let _second = scene.hand_off("second").await;
        assert_is_told(&scene, &home).await;
    });
}
