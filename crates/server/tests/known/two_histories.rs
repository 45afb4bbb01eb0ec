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
#[should_panic(expected = "K341: the witness missed the rollback")]
fn a_witness_shows_a_rollback_to_before_the_first_tick() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let _home = add_witness(&scene).await;
        assert!(!forks_after_a_rollback(&scene).await, "K341: the witness missed the rollback");
    });
}

#[test]
#[should_panic(expected = "K61: the former server gave a receipt")]
fn a_source_that_goes_back_to_before_its_handoff_confirms_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let absent = scene.member().await;
        scene.first.settle().await;
        let (disks, second) = (scene.first.back_up(), scene.hand_off("second").await);
        sleep(seconds(60)).await;
        second.crash_all();
        second.start_all().await;
        scene.first.restore(&disks).await;
        let receipt = absent.group.send_text(scene.stream, "late").await.unwrap();
        assert!(receipt.header().tenure == 1, "K61: the former server gave a receipt");
    });
}

#[test]
#[should_panic(expected = "K722: the restored server gave a receipt")]
fn a_reopening_revives_no_group_that_was_handed_away() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (absent, keeper) =
            (scene.member().await, Keeper::new(&scene.world, "kept", &scene.first));
        keeper.back_up().await.unwrap();
        let second = scene.hand_off("second").await;
        sleep(seconds(60)).await;
        second.crash_all();
        second.start_all().await;
        keeper.restore(&scene.first, &[0]).await;
        scene.first.server(0).reopen(true).await.unwrap();
        let receipt = absent.group.send_text(scene.stream, "late").await.unwrap();
        let kept = ids(&history(&scene.owner, scene.stream).await);
        assert!(kept.contains(&receipt.id()), "K722: the restored server gave a receipt");
    });
}

/// The group's server is cut off with one member, takes a write of theirs, and the group is rescued.
async fn rescued_from_a_cut_off_server(scene: &Scene) -> (User, [Site; 2]) {
    let (home, standby) = (add_witness(scene).await, scene.site("standby").await);
    let neighbour = scene.member().await;
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(5)).await;
    for site in [&home, &standby] {
        part(scene, &scene.first, site);
        site.each(|node| scene.world.cut(neighbour.node.address(), node.address()));
    }
    scene.first.each(|node| scene.world.cut("owner:0", node.address()));
    neighbour.group.send_text(scene.stream, "only here").await.unwrap();
    scene.owner.rescue(None).await.unwrap();
    sleep(seconds(60)).await;
    (neighbour, [home, standby])
}

#[test]
#[should_panic(expected = "K723: the old server gave a receipt after the rescue")]
fn a_server_that_is_cut_off_confirms_nothing_after_a_rescue() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (neighbour, _sites) = rescued_from_a_cut_off_server(&scene).await;
        let sent = neighbour.group.send_text(scene.stream, "late").await;
        assert!(sent.is_err(), "K723: the old server gave a receipt after the rescue");
    });
}
