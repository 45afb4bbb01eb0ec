//! Damage to a last disk that still costs more than it struck.

use guildhall_client::{Direction, Error};
use guildhall_protocol::Policy;

use crate::harness::*;

#[test]
#[should_panic(expected = "K985: a reader of a lost block is told to try again")]
fn a_block_of_which_nothing_remains_is_not_called_an_outage() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.chatter(200).await;
        scene.trim_log().await;
        // Both the second block and its skeleton open with this.
        let previous = history(&scene.owner, scene.stream).await[63].id();
        scene.first.crash_all();
        scene.first.rot_each(2, &previous.0);
        go_on_from(&scene.first, 2).await;
        scene.say("the group goes on").await;
        let read = scene.owner.pages(scene.stream, 64..128, Direction::Forwards, 64).next().await;
        let is_outage = matches!(read, Err(Error::Unreachable { .. }));
        assert!(!is_outage, "K985: a reader of a lost block is told to try again");
    });
}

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
