//! K168: whoever carries a handoff between parted servers learns nothing of hidden circles.

use guildhall_protocol::*;
use guildhall_replica::peer::PeerRequest;
use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::one_history::parcels::strand;
use crate::stage::{make_circles, order, part};

async fn scene_with(circles: usize) -> Scene {
    let scene = Scene::new(Policy::Full).await;
    for _ in 0..3 {
        assert!(make_circles(&scene, &scene.member().await, circles / 3).await);
    }
    scene
}

/// The owner's call at the server of `tenure`.
async fn deliver(scene: &Scene, target: &Site, tenure: u32, parcel: Option<Parcel>) -> Frame {
    let (site, group) = ([&scene.first, target][tenure as usize], scene.owner.id());
    let word = Delivery { server: site.key(), group, tenure, parcel, member: None };
    scene.wire(None).call((site, 0), &Request::Deliver(key_of("owner").sign(word))).await
}

/// The size of each parcel until the target serves, beginning with its `answer`.
async fn carry_on(scene: &Scene, target: &Site, mut answer: Frame) -> Vec<usize> {
    let mut sizes = Vec::new();
    while let Frame::Parcel(parcel) = answer {
        let tenure = sizes.len() as u32 % 2;
        sizes.push(encode(&parcel).len());
        answer = deliver(scene, target, tenure, Some(parcel)).await;
    }
    assert!(matches!(answer, Frame::Chain(_)), "{answer:?}");
    sizes
}

/// The sizes of the parcels beside so many `circles`, if the target meets `fault` after the release.
fn parcels(circles: usize, fault: impl AsyncFnOnce(&Site)) -> Vec<usize> {
    run(async {
        let scene = scene_with(circles).await;
        let (target, wait) = strand(&scene).await;
        wait.abort();
        fault(&target).await;
        let sizes = carry_on(&scene, &target, deliver(&scene, &target, 1, None).await).await;
        scene.say("served").await;
        scene.audit().await;
        sizes
    })
}

#[test]
fn the_parcels_are_as_many_and_as_large_beside_any_number_of_circles() {
    let [none, most_with_no_deposit, many] = [0, 1023, 2100].map(|it| parcels(it, async |_| {}));
    assert_eq!([&most_with_no_deposit, &many], [&none; 2]);
}

#[test]
fn so_they_are_once_the_target_has_replaced_every_disk_and_restarted() {
    let replace = async |target: &Site| {
        for replica in target.replicas() {
            target.crash(replica);
            target.node(replica).disk().wipe();
            target.start(replica).await;
            sleep(seconds(30)).await;
        }
        target.crash_all();
        target.start_all().await;
    };
    assert_eq!(parcels(1200, replace), parcels(0, async |_| {}));
}

#[test]
fn a_parcel_from_before_the_release_does_not_show_what_a_hidden_circle_has_said_since() {
    let [quiet, busy] = [0, 1].map(|megabytes| {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let member = scene.member().await.group;
            let hidden = member.create_circle("hidden", Policy::Full).await.unwrap();
            let target = scene.site("second").await;
            let wait = order(&scene, &target);
            while !target.is_in_phase("promised") {
                sleep(ms(1)).await;
            }
            wait.abort();
            let early = deliver(&scene, &target, 1, None).await;
            let text = "x".repeat(50_000);
            let writes = (0..20 * megabytes).map(|_| member.send_text(hidden, &text));
            futures::future::try_join_all(writes).await.unwrap();
            scene.world.set_uplink(&target.config.replicas, far());
            while !scene.first.is_in_phase("released") {
                sleep(ms(1)).await;
            }
            part(&scene, &scene.first, &target);
            carry_on(&scene, &target, early).await
        })
    });
    assert_eq!(quiet, busy);
}

fn far() -> Uplink {
    Uplink { delay: ms(40), ..Uplink::default() }
}

#[test]
fn a_target_that_is_cut_off_among_the_deposits_frees_the_writers_and_can_be_tried_again() {
    run(async {
        let scene = scene_with(1200).await;
        let target = scene.site("second").await;
        scene.world.set_uplink(&target.config.replicas, far());
        let (meter, wait) = (target.meter(), order(&scene, &target));
        let is_deposit =
            |it: &Called| matches!(it.peer_request(), Some(PeerRequest::Deposit { .. }));
        while !scene.first.is_in_phase("frozen") || meter.calls(is_deposit).is_empty() {
            assert!(!wait.is_finished());
            sleep(ms(20)).await;
        }
        part(&scene, &scene.first, &target);
        timeout(seconds(4), scene.say("goes on")).await.unwrap();
        assert!(wait.await.unwrap().is_err());
        scene.world.heal();
        let wait = order(&scene, &target);
        while !scene.first.is_in_phase("released") {
            assert!(!wait.is_finished());
            sleep(ms(1)).await;
        }
        part(&scene, &scene.first, &target);
        assert_eq!(wait.await.unwrap().unwrap().number, 1);
        scene.audit().await;
    });
}

/// K1310: what once carried the seals must carry the deposits.
fn hand_off_over(uplink: Uplink) {
    run(async {
        let scene = scene_with(1200).await;
        let target = scene.site("second").await;
        scene.world.set_uplink(&target.config.replicas, uplink);
        scene.owner.hand_off(&target.hint()).await.expect("K1310: the deposits were too slow");
        scene.audit().await;
    });
}

#[test]
fn the_deposits_cross_a_link_with_a_long_round_trip() {
    hand_off_over(Uplink { delay: ms(800), ..Uplink::default() });
}

#[test]
fn the_deposits_cross_a_thin_link() {
    hand_off_over(Uplink { bits_per_s: Some(128_000), ..far() });
}

#[test]
fn the_deposits_cross_a_link_on_which_two_outlast_the_freeze() {
    hand_off_over(Uplink { bits_per_s: Some(64_000), ..far() });
}
