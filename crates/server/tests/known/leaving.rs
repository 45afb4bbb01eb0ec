//! A full server still lets members leave.

use guildhall_client::View;

use crate::harness::*;
use crate::stage::*;

#[test]
fn a_member_whose_join_to_a_circle_met_a_full_server_can_leave() {
    run(async {
        let scene = scene_on_disks_of(96).await;
        let ([other, user], circle) =
            ([scene.member().await, scene.member().await], scene.circle(&[]).await);
        let link = scene.owner.invite(&[scene.stream, circle], HOUR, None).await.unwrap();
        let (large, mut is_rested) = ("x".repeat(60_000), false);
        // Until it has been full for ten seconds.
        loop {
            if scene.owner.send_text(scene.stream, &large).await.is_ok() {
                is_rested = false;
            } else if std::mem::replace(&mut is_rested, true) {
                break;
            } else {
                sleep(seconds(10)).await;
            }
        }
        other.group.leave(scene.stream).await.unwrap();
        assert!(user.group.join(&link, &View::default()).await.is_err());
        let error = user.group.leave(scene.stream).await.err();
        assert!(error.is_none(), "the leave fails with {error:?}");
    });
}
