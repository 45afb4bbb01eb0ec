//! Damage to a last disk that still costs more than it struck.

use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K986: the last disk cannot be salvaged")]
fn a_last_disk_opens_without_a_pack_of_its_state() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.trim_log().await;
        scene.first.crash_all();
        let mut image = scene.first.back_up().remove(2);
        image.files.retain(|path, _| !path.to_string_lossy().ends_with("changing.pack"));
        scene.first.node(2).disk().restore(&image);
        assert!(salvage(&scene.first, 2).is_ok(), "K986: the last disk cannot be salvaged");
        go_on_from(&scene.first, 2).await;
        scene.say("the group goes on").await;
    });
}
