//! One replica's history disk dies, and its other disk lives.

use guildhall_protocol::{Policy, Setting};

use crate::harness::*;

/// A group whose history is on the history disks and in no cache. The leader's then fails.
async fn scene() -> Scene {
    let scene = Scene::new(Policy::Full).await;
    let site = &scene.first;
    // The retraction brings a checkpoint, and the last start has no recent entries to recall.
    scene.owner.retract(scene.stream, scene.chatter(200).await).await.unwrap();
    sleep(seconds(400)).await;
    scene.owner.retract(scene.stream, scene.say("typo").await).await.unwrap();
    sleep(seconds(30)).await;
    site.crash_all();
    site.start_all().await;
    sleep(seconds(30)).await;
    let sick = site.node(site.leader());
    sick.disk().fail_reads(|path, _| path.starts_with("/sealed"));
    sick.disk().forget_directory("/sealed/store-0");
    scene
}

#[test]
#[should_panic(expected = "K46: two minutes after they expired, 199 messages are served")]
fn messages_expire_although_the_leaders_history_disk_is_dead() {
    run(async {
        let scene = scene().await;
        scene.owner.set(scene.stream, Setting::RetentionS(Some(1))).await.unwrap();
        sleep(seconds(120)).await;
        let left = texts(&history(&scene.owner, scene.stream).await).len();
        assert!(left == 0, "K46: two minutes after they expired, {left} messages are served");
    });
}

#[test]
#[should_panic(expected = "K46: the handoff ended with Err(HandoffFailed(Stalled))")]
fn a_group_can_leave_although_the_leaders_history_disk_is_dead() {
    run(async {
        let scene = scene().await;
        let target = scene.site("second").await;
        let handed = scene.owner.hand_off(&target.hint()).await;
        assert!(handed.is_ok(), "K46: the handoff ended with {handed:?}");
    });
}
