//! Servers that go back or are cut off, and serve what they should not, or nothing.

use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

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

#[test]
#[should_panic(expected = "K1820: both servers give receipts")]
fn a_server_that_is_cut_off_confirms_nothing_once_the_owner_has_gone_back_to_an_earlier_copy() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        scene.join(&scene.resident(&home).await).await;
        // The source keeps its copy until all three have the group.
        second.crash(2);
        scene.owner.hand_off(&second.hint()).await.unwrap();
        let local = scene.member().await;
        for site in [&scene.first, &home] {
            part(&scene, &second, site);
            site.each(|node| scene.world.cut(local.node.address(), node.address()));
        }
        second.each(|node| scene.world.cut("owner:0", node.address()));
        let has_gone_back = scene.owner.reopen(Some(&scene.first.hint())).await.is_ok();
        let is_confirmed = local.group.send_text(scene.stream, "late").await.is_ok();
        assert!(!(has_gone_back && is_confirmed), "K1820: both servers give receipts");
    });
}

#[test]
#[should_panic(expected = "K1800: one position has two receipts")]
fn two_disks_that_go_back_while_the_third_replica_is_cut_off_use_no_position_twice() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, writer) = (&scene.first, scene.member().await);
        for replica in 0..2 {
            scene.world.cut(site.node(replica).address(), site.node(2).address());
        }
        sleep(seconds(5)).await;
        let (disks, position) = (site.back_up(), scene.say("saved").await);
        for (replica, disk) in disks.iter().enumerate().take(2) {
            site.crash(replica);
            site.node(replica).disk().restore(disk);
        }
        scene.world.heal();
        site.start_all().await;
        let sent = writer.group.send_text(scene.stream, "another").await;
        let has_forked = sent.is_ok_and(|it| it.position() == position);
        assert!(!has_forked, "K1800: one position has two receipts");
    });
}
