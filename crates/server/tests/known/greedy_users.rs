//! What one user does in their group must not be paid for by other groups.

use futures::future::join_all;
use guildhall_protocol::{Content, Profile};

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
