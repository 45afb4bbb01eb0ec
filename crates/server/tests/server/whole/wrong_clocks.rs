//! Clocks that stay wrong while nobody knows better.

use guildhall_client::{Error, View};
use guildhall_protocol::{HandoffOutcome, Policy, Refusal};

use crate::harness::*;
use crate::stage::{DAY_S, boot_with_clocks};

#[test]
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

/// All three start, and two clocks then stay six days ahead for five minutes.
async fn boot_with_two_clocks_ahead(site: &Site) {
    site.crash_all();
    (0..2).for_each(|replica| site.node(replica).set_clock_offset(6 * DAY_S));
    site.start_all().await;
    sleep(seconds(300)).await;
}

#[test]
fn two_clocks_that_stay_ahead_after_a_boot_end_no_invite() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let link = scene.owner.invite(&[scene.stream], 72 * HOUR, None).await.unwrap();
        boot_with_two_clocks_ahead(&scene.first).await;
        boot_with_clocks(&scene.first, 0).await;
        let joined = scene.user().group.join(&link, &View::default()).await.map(drop);
        let has_ended = joined == Err(Refusal::InviteInvalid.into());
        assert!(!has_ended, "K67: two clocks have ended the invite");
        joined.unwrap();
    });
}

#[test]
fn two_clocks_that_were_ahead_hold_up_no_handoff_once_they_are_right() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        boot_with_two_clocks_ahead(&scene.first).await;
        boot_with_clocks(&scene.first, 0).await;
        let second = scene.site("second").await;
        let handed = scene.owner.hand_off(&second.hint()).await;
        let is_held_up = matches!(handed, Err(Error::HandoffFailed(HandoffOutcome::Clocks(_))));
        assert!(!is_held_up, "K67: the handoff is held up");
        handed.unwrap();
    });
}
