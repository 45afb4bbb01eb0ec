//! A group that its source has released, and that its target does not serve yet.

use guildhall_protocol::Policy;
use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K68: nobody served the group for two minutes")]
fn a_released_group_is_served_while_source_and_target_cannot_talk() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target =
            release(&scene, Uplink::default(), |target| part(&scene, &scene.first, target)).await;
        let was_served = is_served_within(&scene, seconds(120)).await;
        scene.world.heal();
        assert!(is_served_within(&scene, seconds(30)).await && target.status(0).groups == 1);
        assert!(was_served, "K68: nobody served the group for two minutes");
    });
}
