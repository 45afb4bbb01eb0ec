//! Clocks that stay wrong while nobody knows better.

use guildhall_client::View;
use guildhall_protocol::{Policy, Refusal};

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

#[test]
#[should_panic(expected = "K742: the invite has ended")]
fn a_rescue_at_a_standby_that_is_ahead_ends_no_invite() {
    run(async {
        let (scene, standby) = scene_with_standby_of(256).await;
        let home = scene.home("home").await;
        scene.join(&scene.resident(&home).await).await;
        standby.each(|node| node.set_clock_offset(540));
        let link = scene.owner.invite(&[scene.stream], seconds(300), None).await.unwrap();
        sleep(seconds(15)).await;
        scene.first.crash_all();
        scene.owner.rescue(None).await.unwrap();
        let joined = scene.user().group.join(&link, &View::default()).await.map(drop);
        assert!(joined != Err(Refusal::InviteInvalid.into()), "K742: the invite has ended");
        joined.unwrap();
    });
}
