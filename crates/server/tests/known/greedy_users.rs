//! What one user does in their group must not be paid for by other groups.

use futures::future::join_all;
use guildhall_protocol::{Content, Policy, Profile};

use crate::harness::*;
use crate::stage::*;

/// A purge brings a checkpoint, so that what counts is history and not the log.
async fn checkpoint(scene: &Scene) {
    scene.owner.purge(scene.stream, Vec::from_iter(Some(1..2))).await.unwrap();
    sleep(seconds(30)).await;
}

#[test]
#[should_panic(expected = "K57: the room that names took has not come back")]
fn a_ban_and_a_purge_give_back_the_room_that_a_members_names_took() {
    run(async {
        let scene = scene_on_disks_of(4).await;
        let (pest, room) = (scene.member().await, || scene.first.status(0).disk.room_bytes);
        let (rename, before) =
            (Content::SetProfile(Profile { name: "x".repeat(64), home: None }), room());
        for _ in 0..8 {
            join_all((0..1024).map(|_| pest.group.write(scene.stream, rename.clone()))).await;
            checkpoint(&scene).await;
        }
        let end = scene.owner.ban(scene.stream, pest.id).await.unwrap().position();
        scene.owner.purge(scene.stream, Vec::from_iter(Some(0..end))).await.unwrap();
        sleep(seconds(600)).await;
        let after = room();
        assert!(
            after > before - before / 8,
            "K57: the room that names took has not come back: {after} of {before}"
        );
    });
}

/// A writer's longest wait during a handoff, once so many members have each made and left 1,000
/// circles. Signing takes no simulated time, so a slow link stands for the cost of a seal.
async fn longest_wait_in_a_handoff(makers: usize) -> Duration {
    let scene = Scene::new(Policy::Full).await;
    for _ in 0..makers {
        let maker = scene.member().await;
        assert!(make_circles(&scene, &maker, 1000).await);
        maker.group.leave(scene.stream).await.unwrap();
    }
    let (writer, target) = (scene.member().await, scene.site("second").await);
    scene.world.set_uplink(&target.config.replicas, link_of(1_000_000));
    let (handoff, mut longest) = (order(&scene, &target), Duration::ZERO);
    while !handoff.is_finished() {
        let began = Instant::now();
        writer.group.send_text(scene.stream, "hello").await.unwrap();
        longest = longest.max(began.elapsed());
        sleep(ms(200)).await;
    }
    handoff.await.unwrap().unwrap();
    longest
}

#[test]
#[should_panic(expected = "K57: emptied circles made a handoff pause writes for over 3 s")]
fn emptied_circles_do_not_stretch_a_handoffs_pause() {
    let [calm, wait] = [0, 3].map(|makers| run(longest_wait_in_a_handoff(makers)));
    assert!(calm < seconds(1));
    assert!(
        wait <= seconds(3),
        "K57: emptied circles made a handoff pause writes for over 3 s: {wait:?} for {calm:?}"
    );
}
