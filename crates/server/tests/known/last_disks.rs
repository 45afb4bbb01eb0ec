//! Damage to a last disk that still costs more than it struck.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K986: the last disk cannot be salvaged")]
fn a_last_disk_opens_without_its_manifest() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.trim_log().await;
        scene.first.crash_all();
        let mut image = scene.first.back_up().remove(2);
        image.files.retain(|path, _| !path.ends_with("manifest"));
        scene.first.node(2).disk().restore(&image);
        assert!(salvage(&scene.first, 2).is_ok(), "K986: the last disk cannot be salvaged");
        go_on_from(&scene.first, 2).await;
        scene.say("the group goes on").await;
    });
}
