//! Servers that go back or are cut off, and serve what they should not, or nothing.

use guildhall_protocol::Policy;
use guildhall_server::Config;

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
#[should_panic(expected = "K2147: both servers give receipts")]
fn a_backup_from_before_the_standby_is_not_reopened_on_the_word_of_a_home_that_was_down() {
    run(async {
        let config = Config { witness: Some(config("witness", 1).hint()), ..config("first", 3) };
        let scene = Scene::configured(1, config, Policy::Full).await;
        let (_witness, home) = (scene.home("witness").await, scene.home("home").await);
        let (site, standby) = (&scene.first, scene.site("standby").await);
        let absent = scene.resident(&home).await;
        drop(scene.join(&absent).await);
        sleep(seconds(2)).await;
        let keeper = Keeper::new(&scene.world, "keeper", site);
        keeper.back_up().await.unwrap();
        home.crash_all();
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(5)).await;
        site.crash_all();
        scene.owner.rescue(None).await.unwrap();
        for other in [site, &home] {
            part(&scene, other, &standby);
            other.each(|node| scene.world.cut("owner:0", node.address()));
        }
        home.start_all().await;
        keeper.restore(site, &[0]).await;
        site.server(0).reopen(false).await.unwrap();
        let sent = absent.group.send_text(scene.stream, "at the old server").await;
        scene.say("at the standby").await;
        assert!(sent.is_err(), "K2147: both servers give receipts");
    });
}
