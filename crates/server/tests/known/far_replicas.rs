//! Replicas that are very far apart serve slowly.

use guildhall_protocol::Policy;
use guildhall_testhost::Uplink;

use crate::harness::*;

#[test]
#[should_panic(expected = "K600: nobody is served")]
fn replicas_that_are_four_seconds_apart_still_take_a_write() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        for far in scene.first.config.replicas[1..].chunks(1) {
            scene.world.set_uplink(far, Uplink { delay: seconds(2), ..Uplink::default() });
        }
        sleep(seconds(120)).await;
        scene.owner.send_text(scene.stream, "slowly").await.expect("K600: nobody is served");
    });
}
