//! Servers that go back or are cut off, and serve what they should not, or nothing.

use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

/// Has a member's home elsewhere be the group's witness.
async fn add_witness(scene: &Scene) -> Site {
    let home = scene.home("home").await;
    scene.join(&scene.resident(&home).await).await;
    home
}

/// All three disks go back a minute. Returns whether a position then gets a second receipt.
async fn forks_after_a_rollback(scene: &Scene) -> bool {
    let writer = scene.member().await;
    scene.first.settle().await;
    let disks = scene.first.back_up();
    sleep(seconds(30)).await;
    let position = scene.say("saved").await;
    sleep(seconds(30)).await;
    scene.first.restore(&disks).await;
    sleep(seconds(70)).await;
    writer.group.send_text(scene.stream, "another").await.is_ok_and(|it| it.position() == position)
}

#[test]
#[should_panic(expected = "K6: one position has two receipts")]
fn a_server_with_no_witness_uses_no_position_twice() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        assert!(!forks_after_a_rollback(&scene).await, "K6: one position has two receipts");
    });
}

#[test]
#[should_panic(expected = "K61: the former server gave a receipt")]
fn a_reverted_source_that_its_successor_cannot_reach_confirms_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let absent = scene.member().await;
        scene.first.settle().await;
        let (disks, second) = (scene.first.back_up(), scene.hand_off("second").await);
        part(&scene, &scene.first, &second);
        scene.first.restore(&disks).await;
        let sent = absent.group.send_text(scene.stream, "late").await;
        let is_fooled = sent.is_ok_and(|receipt| receipt.header().tenure == 0);
        assert!(!is_fooled, "K61: the former server gave a receipt");
    });
}

/// The group's server is cut off with one member, who writes `later` than the rescue.
async fn confirms_after_a_rescue(scene: &Scene, home: Option<Site>, later: Duration) -> bool {
    let (standby, neighbour) = (scene.site("standby").await, scene.member().await);
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(5)).await;
    for site in home.iter().chain([&standby]) {
        part(scene, &scene.first, site);
        site.each(|node| scene.world.cut(neighbour.node.address(), node.address()));
    }
    scene.first.each(|node| scene.world.cut("owner:0", node.address()));
    if scene.owner.rescue(None).await.is_err() {
        standby.server(0).reopen(true).await.unwrap();
    }
    scene.say("rescued").await;
    sleep(later).await;
    neighbour.group.send_text(scene.stream, "late").await.is_ok()
}

#[test]
#[should_panic(expected = "K723: the old server gave a receipt after the rescue")]
fn a_rescue_waits_until_the_old_servers_lease_is_over() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = Some(add_witness(&scene).await);
        let confirms = confirms_after_a_rescue(&scene, home, Duration::ZERO).await;
        assert!(!confirms, "K723: the old server gave a receipt after the rescue");
    });
}

#[test]
#[should_panic(expected = "K723: the old server gave a receipt after the rescue")]
fn a_server_with_no_witness_confirms_nothing_after_a_rescue() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let confirms = confirms_after_a_rescue(&scene, None, seconds(60)).await;
        assert!(!confirms, "K723: the old server gave a receipt after the rescue");
    });
}
