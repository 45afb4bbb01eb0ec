//! Tails, orders and topics that a move or a loss leaves behind.

use guildhall_protocol::{Policy, Setting};

use crate::harness::*;
use crate::stage::*;

/// A group with a whole standby, and a member's home.
async fn guarded() -> (Scene, Site, Site) {
    let scene = Scene::new(Policy::Full).await;
    let (standby, home) = (scene.site("standby").await, scene.home("home").await);
    scene.join(&scene.resident(&home).await).await;
    scene.owner.set(scene.stream, Setting::Topic("REGRETTED".into())).await.unwrap();
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(5)).await;
    (scene, standby, home)
}

#[test]
#[should_panic(expected = "K87: the stopped copy keeps its own topic")]
fn a_stopped_copy_erases_its_present_topic_once_its_successor_purges_that() {
    run(async {
        let (scene, standby, _home) = guarded().await;
        part(&scene, &scene.first, &standby);
        let end = scene.say("only here").await;
        scene.owner.rescue(None).await.unwrap();
        scene.world.heal();
        scene.owner.set(scene.stream, Setting::Topic("better".into())).await.unwrap();
        scene.owner.retract(scene.stream, end - 2).await.unwrap();
        sleep(seconds(120)).await;
        assert_eq!(standby.files_with(b"REGRETTED"), []);
        let files = scene.first.files_with(b"REGRETTED");
        assert!(files.is_empty(), "K87: the stopped copy keeps its own topic");
    });
}
