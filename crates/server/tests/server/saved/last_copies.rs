//! Which copy a group goes on from: any whole one that its owner names, and no older one unasked.

use guildhall_client::Error;
use guildhall_protocol::{Policy, Problem};
use guildhall_testhost::Uplink;

use super::standbys::Guarded;
use crate::harness::*;
use crate::stage::*;

async fn has_text(scene: &Scene, text: &str) -> bool {
    texts(&history(&scene.owner, scene.stream).await).iter().any(|it| it == text)
}

async fn delete_group(site: &Site) {
    let server = site.server(0);
    let admin = server.admin().await.unwrap();
    admin.block_group("Guild", Some(String::new())).await.unwrap();
    admin.delete_group("Guild", false).await.unwrap();
}

/// The group has gone to a server with a replica down, so the first has kept its copy.
async fn half_settled() -> (Scene, Site, Site) {
    let scene = Scene::new(Policy::Full).await;
    let (home, target) = (scene.home("home").await, scene.site("second").await);
    scene.join(&scene.resident(&home).await).await;
    scene.say("before").await;
    target.crash(2);
    scene.owner.hand_off(&target.hint()).await.unwrap();
    sleep(seconds(2)).await;
    (scene, target, home)
}

/// The standby has rescued the group. The first server keeps a copy with a commit of its own.
async fn rescued() -> Guarded {
    let it = Guarded::new().await;
    part(&it.scene, &it.scene.first, &it.standby);
    it.scene.say("only in the old copy").await;
    it.rescue().await;
    it.scene.world.heal();
    it.scene.first.start_all().await;
    within(seconds(60), "it stands down", || it.scene.first.is_in_phase("stood down")).await;
    it
}

#[test]
fn a_released_copy_is_reopened_although_its_target_had_begun() {
    for is_from_backup in [false, true] {
        run(async {
            let (scene, target, _home) = half_settled().await;
            target.crash_all();
            if is_from_backup {
                let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
                keeper.back_up().await.unwrap();
                keeper.restore(&scene.first, &[0]).await;
            }
            assert_eq!(scene.first.server(0).reopen(true).await, Ok(vec![]));
            let tenure = scene.owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
            assert_eq!((tenure.number, tenure.server), (2, scene.first.key()));
            assert!(has_text(&scene, "before").await);
            scene.audit().await;
        });
    }
}

#[test]
fn a_source_keeps_the_last_copy_of_a_group_that_was_deleted_as_it_arrived() {
    run(async {
        let (scene, target, _home) = half_settled().await;
        delete_group(&target).await;
        target.start(2).await;
        sleep(seconds(400)).await;
        scene.owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
        assert!(has_text(&scene, "before").await);
    });
}

#[test]
fn the_last_copy_is_not_dropped_for_an_authority_that_has_deleted_the_group() {
    run(async {
        let Guarded { scene, standby, home: _home, .. } = &rescued().await;
        delete_group(standby).await;
        sleep(seconds(1)).await;
        assert!(scene.first.server(0).drop_stopped(scene.owner.id()).await.is_err());
        scene.owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
        assert!(has_text(scene, "only in the old copy").await);
    });
}

#[test]
fn an_unfinished_copy_hides_no_whole_one_and_goes_at_the_reopening() {
    for has_moved_on in [false, true] {
        run(async {
            let Guarded { scene, standby: second, .. } = &rescued().await;
            scene.repeat(scene.stream, &"UNFINISHED ".repeat(2000), 300).await;
            let far = Uplink { delay: ms(100), ..Uplink::default() };
            scene.world.set_uplink(&second.config.replicas, far);
            scene.owner.set_standby(Some(&scene.first.hint())).await.unwrap();
            while !scene.first.is_in_phase("standby") {
                sleep(ms(1)).await;
            }
            part(scene, &scene.first, second);
            let refused =
                Error::Declined { server: scene.first.key(), problem: Problem::NotAllowed };
            assert_eq!(scene.owner.rescue(None).await, Err(refused));
            if has_moved_on {
                scene.owner.hand_off(&second.hint()).await.unwrap();
            }
            second.crash_all();
            scene.owner.reopen_risking_fork(Some(&scene.first.hint())).await.unwrap();
            assert!(has_text(scene, "only in the old copy").await);
            sleep(seconds(1)).await;
            assert!(!scene.first.is_in_phase("standby"));
        });
    }
}

#[test]
fn a_standby_that_was_never_fed_rescues_nothing_from_an_older_copy() {
    run(async {
        let Guarded { scene, standby: second, .. } = &rescued().await;
        let far = Uplink { delay: ms(100), ..Uplink::default() };
        scene.world.set_uplink(&scene.first.config.replicas, far);
        let cut = async {
            let is_named = || scene.owner.chain().unwrap().provisions().standby.is_some();
            within(seconds(5), "the appointment", is_named).await;
            part(scene, &scene.first, second);
        };
        let hint = scene.first.hint();
        tokio::join!(scene.owner.set_standby(Some(&hint)), cut).0.unwrap();
        sleep(seconds(2)).await;
        assert!(!scene.first.is_in_phase("standby"), "the feed has begun");

        let refused = Error::Declined { server: scene.first.key(), problem: Problem::NotAllowed };
        assert_eq!(scene.owner.rescue(None).await, Err(refused));
        scene.first.server(0).reopen(true).await.unwrap();
        assert!(has_text(scene, "rescued").await && scene.first.status(0).groups == 0);
    });
}

#[test]
fn a_backup_on_one_replica_is_reopened_only_once_there_are_three() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let keeper = Keeper::new(&scene.world, "kept", &scene.first);
        keeper.back_up().await.unwrap();
        scene.first.crash_all();
        scene.first.each(|node| node.disk().wipe());
        let alone = scene.site_with(config("first", 1)).await;
        keeper.restore(&alone, &[0]).await;
        alone.server(0).reopen(true).await.unwrap();
        assert!(scene.owner.reopen(Some(&alone.hint())).await.is_err());
        alone.server(0).reopen(true).await.unwrap();
        assert!(scene.owner.send_text(scene.stream, "on one disk").await.is_err());

        alone.crash_all();
        keeper.restore(&scene.first, &[0]).await;
        scene.first.server(0).reopen(true).await.unwrap();
        scene.say("on three").await;
    });
}
