//! A tenure key that has leaked must be replaceable on any server that works.

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K89: the renewal ended with Err(HandoffFailed(NoRoom))")]
fn a_tenure_key_is_renewed_on_a_disk_that_is_half_free() {
    run(async {
        let scene = scene_on_disks_of(16).await;
        for _ in 0..7 {
            write_mb(&scene, scene.stream, 1).await;
            // Each retraction brings a checkpoint, after which the log lets go of its copy.
            scene.owner.retract(scene.stream, scene.say("typo").await).await.unwrap();
            sleep(seconds(30)).await;
        }
        let space = scene.first.node(0).disk().mount().space("/data".as_ref()).unwrap();
        assert!(2 * space.free_bytes >= space.total_bytes, "{space:?}");
        let renewed = scene.owner.hand_off(&scene.first.hint()).await;
        assert!(renewed.is_ok(), "K89: the renewal ended with {renewed:?}");
    });
}
