//! A replica that is behind or empty catches up: from afar, with many streams, and with damage of its own.

use guildhall_host::Task;
use guildhall_protocol::{Policy, StreamId};

use crate::harness::*;
use crate::stage::*;

async fn circles_of(user: &User, count: usize) -> Vec<StreamId> {
    let mut circles = Vec::new();
    while circles.len() < count {
        let made = (0..50).map(|_| user.group.create_circle("circle", Policy::Full));
        circles.extend(futures::future::try_join_all(made).await.unwrap());
    }
    circles
}

/// Stops a replica that does not lead, and returns its number.
fn stop_follower(site: &Site) -> usize {
    let follower = (site.leader() + 1) % 3;
    site.crash(follower);
    follower
}

/// A round must be shorter than the 15 s for which a purge lets the log wait.
#[test]
fn a_round_of_a_refill_takes_no_round_trip_for_each_stream() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        site.crash(2);
        sleep(seconds(10)).await;
        for _ in 0..3 {
            assert!(make_circles(&scene, &scene.member().await, 1000).await);
        }
        scene.trim_log().await;
        scene.world.set_delay(ms(50), ms(51));
        site.start(2).await;
        within(seconds(10), "the refill", || site.status(2).serving).await;
    });
}

#[test]
fn a_refill_keeps_its_short_streams_when_another_is_erased_under_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, user) = (&scene.first, scene.member().await);
        let (body, circles) = ("x".repeat(50_000), circles_of(&user, 500).await);
        for &circle in &circles[100..] {
            user.group.send_text(circle, &body).await.unwrap();
            // The longest come first, so the erased ones are met at a round's end.
            for _ in 0..4 {
                user.group.send_text(circle, "more").await.unwrap();
            }
        }
        scene.trim_log().await;
        let behind = stop_follower(site);
        site.node(behind).disk().wipe();
        let _leaves = Task::spawn(async move {
            for &circle in &circles[..100] {
                user.group.leave(circle).await.unwrap();
                sleep(seconds(10)).await;
            }
        });
        sleep(seconds(30)).await;
        scene.world.set_uplink(&[site.node(behind).address()], link_of(400_000));
        site.start(behind).await;
        let once = seconds(400 * 51_000 * 8 / 400_000);
        let took = within(once * 3 / 2, "the refill", || site.status(behind).serving).await;
        assert!(took > seconds(310), "no circle was erased meanwhile");
    });
}

/// The id that opens the second block, which its hashes are stored with too, and a position in it.
async fn second_block(scene: &Scene) -> ([u8; 32], u64) {
    (history(&scene.owner, scene.stream).await[63].id().0, 70)
}

async fn check_catches_up(scene: &Scene, replica: usize) {
    let site = &scene.first;
    within(seconds(60), "the refill", || site.status(replica).serving).await;
    let expected = texts(&history(&scene.owner, scene.stream).await);
    assert!(texts(&history(&scene.through(site, replica), scene.stream).await) == expected);
    within(seconds(30), "the repair", || site.status(replica).damaged_values == 0).await;
}

#[test]
fn a_refill_mends_a_block_that_it_has_stored_itself() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.chatter(130).await;
        let (opening, cited) = second_block(&scene).await;
        scene.repeat(scene.stream, &"x".repeat(50_000), 300).await;
        scene.owner.purge(scene.stream, Vec::from_iter(Some(cited..cited + 1))).await.unwrap();
        scene.trim_log().await;
        let behind = stop_follower(site);
        site.node(behind).disk().wipe();
        scene.world.set_uplink(&[site.node(behind).address()], link_of(8_000_000));
        site.start(behind).await;
        sleep(seconds(13)).await;
        assert!(!site.status(behind).serving);
        site.rot_each(behind, &opening);
        check_catches_up(&scene, behind).await;
    });
}

#[test]
fn a_replica_with_a_damaged_block_catches_up_over_a_renewal() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.chatter(200).await;
        let (opening, cited) = second_block(&scene).await;
        scene.trim_log().await;
        let behind = stop_follower(site);
        site.rot_each(behind, &opening);
        scene.owner.hand_off(&site.hint()).await.unwrap();
        scene.owner.purge(scene.stream, Vec::from_iter(Some(cited..cited + 1))).await.unwrap();
        scene.trim_log().await;
        site.start(behind).await;
        check_catches_up(&scene, behind).await;
    });
}
