//! A server whose three replicas have started with their volumes not mounted.

use guildhall_protocol::Policy;
use guildhall_testhost::Image;

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K114: nobody serves the group once the volumes are back")]
fn a_group_is_not_handed_to_a_server_that_has_started_without_its_volumes() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target = scene.site("second").await;
        let real = target.back_up();
        target.restore(&vec![Image::default(); 3]).await;
        let _ = scene.owner.hand_off(&target.hint()).await;
        sleep(seconds(30)).await;
        target.restore(&real).await;
        let is_served = is_served_within(&scene, seconds(60)).await;
        assert!(is_served, "K114: nobody serves the group once the volumes are back");
    });
}
