//! A load that fits must fit again once an outage is over.

use guildhall_client::View;
use guildhall_protocol::Policy;
use tokio::task::JoinSet;

use crate::harness::*;

/// Starts a direct join every 50 ms for `spell`.
async fn joins(scene: &Scene, spell: Duration) -> JoinSet<bool> {
    let (began, mut joins) = (Instant::now(), JoinSet::new());
    while began.elapsed() < spell {
        let (group, link) = (scene.user().group, scene.link.clone());
        let view = View { first_screen: 0, tail: None, ..View::default() };
        joins.spawn(async move { group.join(&link, &view).await.is_ok() });
        sleep(ms(50)).await;
    }
    joins
}

#[test]
#[should_panic(expected = "K55: half a minute after the pause, joins miss their deadline")]
fn direct_joins_get_in_again_soon_after_a_pause() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        // The load takes 60% of the leader's link, and 40% of the others'.
        site.each(|node| scene.world.set_capacity(node.address(), 900));
        scene.world.set_handshake_price(12);
        let calm = joins(&scene, seconds(10)).await;
        assert!(calm.join_all().await.iter().all(|is_in| *is_in), "the load fits");
        site.each(|node| node.pause());
        let _during = joins(&scene, seconds(12)).await;
        site.each(|node| node.resume());
        let _after = joins(&scene, seconds(30)).await;
        let late = joins(&scene, seconds(10)).await;
        let _later = joins(&scene, seconds(20)).await;
        let late = late.join_all().await;
        let missed = late.iter().filter(|is_in| !**is_in).count();
        assert!(
            missed == 0,
            "K55: half a minute after the pause, joins miss their deadline: {missed} of 200"
        );
    });
}
