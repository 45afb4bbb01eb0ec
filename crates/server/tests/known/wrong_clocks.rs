//! Clocks that stay wrong while nobody knows better.

use guildhall_client::View;
use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K67: the invite has ended")]
fn clocks_that_are_wrong_for_minutes_after_a_boot_end_no_invite_with_no_witness() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let link = scene.owner.invite(&[scene.stream], 72 * HOUR, None).await.unwrap();
        boot_with_clocks(&scene.first, 6 * DAY_S).await;
        sleep(seconds(300)).await;
        boot_with_clocks(&scene.first, 0).await;
        let joined = scene.user().group.join(&link, &View::default()).await;
        assert!(joined.is_ok(), "K67: the invite has ended");
    });
}
