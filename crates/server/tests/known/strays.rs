//! Members, links and names that a move or a loss leaves behind.

use guildhall_client::{Options, View};
use guildhall_protocol::Policy;

use crate::harness::*;
use crate::stage::*;

/// A group with a whole standby, and a member's home. Those two are then parted from its server.
async fn split() -> (Scene, [Site; 2]) {
    let scene = Scene::new(Policy::Full).await;
    let (standby, home) = (scene.site("standby").await, scene.home("home").await);
    scene.join(&scene.resident(&home).await).await;
    scene.owner.set_name("REGRETTED").await.unwrap();
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(5)).await;
    [&standby, &home].iter().for_each(|site| part(&scene, &scene.first, site));
    (scene, [standby, home])
}

#[test]
#[should_panic(expected = "K87: the stopped copy keeps a purged name")]
fn a_stopped_copy_erases_a_name_that_its_successor_purges() {
    run(async {
        let (scene, _sites) = split().await;
        let end = scene.say("only here").await;
        scene.owner.rescue(None).await.unwrap();
        scene.world.heal();
        scene.owner.set_name("better").await.unwrap();
        scene.owner.retract(scene.stream, end - 2).await.unwrap();
        sleep(seconds(120)).await;
        let files = scene.first.files_with(b"REGRETTED");
        assert!(files.is_empty(), "K87: the stopped copy keeps a purged name");
    });
}

#[test]
#[should_panic(expected = "K1032: the link of the branch that was left is dead")]
fn a_link_of_a_branch_that_was_settled_away_works_once_its_invite_is_repeated() {
    run(async {
        let (scene, sites) = split().await;
        let device = scene.device(&key_of("owner"), Options::default());
        for site in &sites {
            site.each(|node| scene.world.cut(device.node.address(), node.address()));
        }
        device.group.hand_off(&scene.first.hint()).await.unwrap();
        let link = device.group.invite(&[scene.stream], HOUR, None).await.unwrap();
        scene.first.each(|node| scene.world.cut("owner:0", node.address()));
        scene.owner.rescue(None).await.unwrap();
        scene.world.heal();
        sleep(seconds(60)).await;
        scene.owner.settle(&sites[0].hint()).await.unwrap();
        device.group.snapshot().await.unwrap();
        device.group.repeat(&device.group.lost()[0]).await.unwrap().unwrap();
        let joined = scene.user().group.join(&link, &View::default()).await;
        assert!(joined.is_ok(), "K1032: the link of the branch that was left is dead");
    });
}

#[test]
#[should_panic(expected = "K312: the member has lost the way")]
fn a_member_with_no_home_finds_a_group_whose_old_server_was_safe_to_retire() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let absent = scene.member().await;
        let _second = scene.hand_off("second").await;
        sleep(seconds(60)).await;
        if scene.first.server(0).retirement().await.unwrap() == <_>::default() {
            scene.first.crash_all();
        }
        assert!(absent.group.snapshot().await.is_ok(), "K312: the member has lost the way");
    });
}
