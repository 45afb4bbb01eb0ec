//! A guard lets a moderator clear a raid. The thief of their key should not get to clear the group.

use guildhall_protocol::{Content, Policy, Role};

use crate::harness::*;

async fn scene_with_thief() -> (Scene, User) {
    let scene = Scene::new(Policy::Full).await;
    let thief = scene.member().await;
    scene.owner.set_role(scene.stream, thief.id, Role::Moderator).await.unwrap();
    (scene, thief)
}

#[test]
#[should_panic(expected = "K442: the thief has purged all that the owner said this week")]
fn a_moderator_cannot_purge_a_week_of_messages_that_no_raider_wrote() {
    run(async {
        let (scene, thief) = scene_with_thief().await;
        let end = scene.chatter(3 * 1024).await + 1;
        for start in [1, 2, 3].map(|part| end - part * 1024) {
            let ranges = Vec::from_iter(Some(start..start + 1024));
            let _ = thief.group.write(scene.stream, Content::Purge { ranges }).await;
        }
        let purged = scene.audit().await;
        assert!(purged < 3 * 1024, "K442: the thief has purged all that the owner said this week");
    });
}
