//! A stated limit: a guard lets a moderator clear a raid, and so lets the thief of their key purge as much.

use guildhall_protocol::{Content, Policy, Role};

use crate::harness::*;

async fn scene_with_thief() -> (Scene, User) {
    let scene = Scene::new(Policy::Full).await;
    let thief = scene.member().await;
    scene.owner.set_role(scene.stream, thief.id, Role::Moderator).await.unwrap();
    (scene, thief)
}

#[test]
fn a_moderator_can_purge_a_week_of_messages_that_no_raider_wrote() {
    run(async {
        let (scene, thief) = scene_with_thief().await;
        let end = scene.chatter(3 * 1024).await + 1;
        for start in [1, 2, 3].map(|part| end - part * 1024) {
            let ranges = Vec::from_iter(Some(start..start + 1024));
            thief.group.write(scene.stream, Content::Purge { ranges }).await.unwrap();
        }
        assert_eq!(scene.audit().await, 3 * 1024);
    });
}
