//! What is written while the time is in doubt keeps its early date.

use guildhall_client::Raid;
use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::boot_with_clocks;

#[test]
#[should_panic(expected = "K2759: the raider is missed")]
fn a_raid_of_the_last_minutes_is_found_after_the_time_is_confirmed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let link = scene.owner.invite(&[scene.stream], 72 * HOUR, None).await.unwrap();
        boot_with_clocks(&scene.first, 7200).await;
        scene.user().group.join(&link, &<_>::default()).await.unwrap();
        let now = scene.wire(None).now() + 7200;
        scene.first.server(0).confirm_time(now).await.unwrap();
        let (invite, spared) = (link.doors()[0].1, <_>::default());
        let raid = Raid { stream: scene.stream, invite, since: now - 1200, spared };
        assert_eq!(
            scene.owner.raiders(&raid).await.unwrap().len(),
            1,
            "K2759: the raider is missed"
        );
    });
}
