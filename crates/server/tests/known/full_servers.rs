//! A server that carried its load before a pause carries it again afterwards.

use guildhall_client::View;
use guildhall_protocol::Policy;
use tokio::task::JoinSet;

use crate::harness::*;

/// Starts a direct join every 50 ms for `spell`.
async fn direct_joins(scene: &Scene, spell: Duration) -> JoinSet<bool> {
    let (began, mut joins) = (Instant::now(), JoinSet::new());
    while began.elapsed() < spell {
        let (group, link) = (scene.user().group, scene.link.clone());
        let view = View { first_screen: 0, tail: None, ..View::default() };
        joins.spawn(async move { group.join(&link, &view).await.is_ok() });
        sleep(ms(50)).await;
    }
    joins
}

/// How many of 200 direct joins fail half a minute after a pause, on links of that capacity.
fn missed_after(pause: Duration, packets_per_s: u32) -> usize {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        site.each(|node| scene.world.set_capacity(node.address(), packets_per_s));
        scene.world.set_handshake_price(12);
        let calm = direct_joins(&scene, seconds(10)).await;
        assert!(calm.join_all().await.iter().all(|is_in| *is_in), "the load fits");
        site.each(|node| node.pause());
        let _during = direct_joins(&scene, pause).await;
        site.each(|node| node.resume());
        let _after = direct_joins(&scene, seconds(30)).await;
        let late = direct_joins(&scene, seconds(10)).await;
        let _later = direct_joins(&scene, seconds(20)).await;
        late.join_all().await.iter().filter(|is_in| !**is_in).count()
    })
}

#[test]
#[should_panic(expected = "K55: half a minute after the pause, joins still fail")]
fn direct_joins_that_nearly_fill_a_server_get_in_again_after_a_pause() {
    // The load takes 83% of the leader's link.
    let packets_per_s = 650;
    assert_eq!(missed_after(Duration::ZERO, packets_per_s), 0, "the load fits");
    let missed = missed_after(seconds(12), packets_per_s);
    assert!(missed == 0, "K55: half a minute after the pause, joins still fail: {missed} of 200");
}
