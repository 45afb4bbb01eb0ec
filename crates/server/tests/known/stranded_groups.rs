//! A group that its source has released, and that its target does not serve yet.

use futures::StreamExt;
use guildhall_protocol::Policy;
use guildhall_testhost::Uplink;
use guildhall_trunk::{CHANGES_MAX, Change};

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

#[test]
#[should_panic(expected = "K58: the target gave up the subscriptions of a large home")]
fn a_large_homes_subscriptions_wait_for_a_target_that_takes_long_to_activate() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target =
            release(&scene, Uplink::default(), |target| part(&scene, &scene.first, target)).await;
        let mut home = scene.wire(Some(key_of("home").public()));
        home.tenure = 1;
        let reader = |number| Change::AddReader(key_of(&format!("user-{number}")).public());
        let mut trunk = home.trunk((&target, 0), 1, (0..CHANGES_MAX).map(reader)).await;
        let is_kept = timeout(seconds(8), trunk.next()).await.is_err();
        assert!(is_kept, "K58: the target gave up the subscriptions of a large home");
    });
}
