//! What the owner tells the target of a handoff arrives late, or is acted on too late.

use guildhall_client::Error;
use guildhall_protocol::{HandoffOutcome, Policy};

use crate::harness::*;
use crate::stage::*;

/// Orders a handoff over a slow link, and stops waiting for it while the copy is under way.
async fn interrupt_mid_copy(scene: &Scene, target: &Site) {
    write_mb(scene, scene.stream, 3).await;
    scene.world.set_uplink(&scene.first.config.replicas, link_of(500_000));
    let wait = order(scene, target);
    within(seconds(30), "a copy", || target.is_in_phase("receiving")).await;
    sleep(seconds(2)).await;
    wait.abort();
}

#[test]
#[should_panic(
    expected = "K62: the repeated order succeeded, and the banned member wrote in tenure 1"
)]
fn a_repeated_order_pins_a_ban_that_was_made_since_the_first() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (banned, second) = (scene.member().await, scene.site("second").await);
        interrupt_mid_copy(&scene, &second).await;
        let before = scene.first.back_up();
        scene.owner.ban(scene.stream, banned.id).await.unwrap();
        let wait = order(&scene, &second);
        sleep(seconds(4)).await;
        assert!(second.is_in_phase("receiving"));
        scene.first.restore(&before).await;

        match wait.await.unwrap() {
            Ok(_) => {
                if let Ok(receipt) = banned.group.send_text(scene.stream, "still here").await {
                    panic!(
                        "K62: the repeated order succeeded, and the banned member wrote in tenure {}",
                        receipt.header().tenure
                    );
                }
            }
            Err(error) => assert_eq!(error, Error::HandoffFailed(HandoffOutcome::CopyFailed)),
        }
    });
}

#[test]
#[should_panic(expected = "K60: a copy that was never promised serves a second tenure 1")]
fn a_target_drops_an_unpromised_copy_once_a_home_shows_that_the_group_has_gone_elsewhere() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, third) = (scene.home("home").await, scene.site("third").await);
        scene.join(&scene.resident(&home).await).await;
        sleep(seconds(60)).await;
        interrupt_mid_copy(&scene, &third).await;
        part(&scene, &scene.first, &third);
        let with_the_order = scene.first.back_up();
        scene.world.set_uplink(&scene.first.config.replicas, <_>::default());
        within(seconds(300), "a failure", || !scene.first.is_in_phase("sending a copy")).await;
        assert!(third.is_in_phase("receiving"));
        let second = scene.hand_off("second").await;
        sleep(seconds(60)).await;

        // The source goes on from its old disks, and listens to nobody who knows better.
        scene.first.crash_all();
        scene.world.heal();
        scene.first.each(|node| scene.world.cut("owner:0", node.address()));
        part(&scene, &scene.first, &home);
        part(&scene, &scene.first, &second);
        scene.first.restore(&with_the_order).await;
        let is_taken = comes_true(seconds(60), || third.status(third.leader()).groups == 1).await;
        assert!(!is_taken, "K60: a copy that was never promised serves a second tenure 1");
    });
}
