//! A standby that has lost a block gets it from its source, and says so until it has.

use guildhall_protocol::Content;
use guildhall_server::Reopening;

use super::standbys::Guarded;
use crate::harness::*;
use crate::stage::*;

/// The standby is cut off from its source, and restored without the block of `DAMAGED`. Returns that
/// message's position too.
async fn damaged(has_skeleton: bool) -> (Guarded, u64) {
    let it = Guarded::new().await;
    let (scene, standby) = (&it.scene, &it.standby);
    let position = scene.say("DAMAGED").await;
    scene.say("its neighbour").await;
    scene.chatter(150).await;
    sleep(seconds(2)).await;
    let keeper = Keeper::new(&scene.world, "keeper", standby);
    keeper.back_up().await.unwrap();
    let previous = history(&scene.owner, scene.stream).await[position as usize / 64 * 64 - 1].id();
    keeper.rot(if has_skeleton { b"DAMAGED" } else { &previous.0 });
    part(scene, &scene.first, standby);
    standby.crash_all();
    standby.each(|node| node.disk().wipe());
    keeper.lay_out((standby, 0), true).await.unwrap();
    standby.start_all().await;
    (it, position)
}

#[test]
fn a_handoff_to_a_damaged_standby_loses_nothing() {
    for has_skeleton in [true, false] {
        run(async {
            let (Guarded { scene, standby, .. }, _) = &damaged(has_skeleton).await;
            let before = texts(&history(&scene.owner, scene.stream).await);
            scene.world.heal();
            scene.owner.move_to(&standby.hint()).await.unwrap();
            sleep(seconds(60)).await;
            assert_eq!(texts(&history(&scene.owner, scene.stream).await), before);
            assert_eq!(scene.first.files_with(b"its neighbour"), []);
            assert!(standby.statuses().iter().all(|it| it.is_well()));
            scene.audit().await;
        });
    }
}

#[test]
fn a_damaged_standby_is_not_whole_until_it_has_all_that_was_not_purged_meanwhile() {
    for has_skeleton in [true, false] {
        run(async {
            let (it, position) = damaged(has_skeleton).await;
            let scene = &it.scene;
            scene.owner.retract(scene.stream, position + 1).await.unwrap();
            assert_eq!(it.lag_s().await, None);
            scene.world.heal();
            sleep(seconds(90)).await;
            assert!(it.lag_s().await.is_some_and(|lag_s| lag_s < 15));
            assert!(it.standby.statuses().iter().all(|it| it.is_well()));
            assert_eq!(it.standby.files_with(b"its neighbour"), []);
            let before = texts(&history(&scene.owner, scene.stream).await);
            it.rescue().await;
            assert!(texts(&history(&scene.owner, scene.stream).await).starts_with(&before));
        });
    }
}

#[test]
fn a_rescue_lists_the_texts_that_a_standby_lost_before_its_restart() {
    run(async {
        let (it, _) = damaged(true).await;
        let scene = &it.scene;
        // The source feeds it, but has lost the same block.
        scene.trim_log().await;
        scene.first.crash_all();
        scene.first.replicas().for_each(|replica| scene.first.rot_each(replica, b"DAMAGED"));
        scene.first.start_all().await;
        scene.world.heal();
        // A start reads recent blocks, and this one is not.
        sleep(seconds(1200)).await;
        scene.chatter(130).await;
        scene.trim_log().await;
        it.standby.crash_all();
        it.standby.start_all().await;
        sleep(seconds(3)).await;
        assert!(it.standby.statuses().iter().all(|it| !it.is_well()));
        it.rescue().await;
        let commits = history(&scene.owner, scene.stream).await;
        let mut entries = commits.iter().filter_map(|it| it.entry());
        assert!(entries.any(|it| matches!(it.content, Content::Missing { .. })));
    });
}

#[test]
fn no_text_is_declared_lost_while_a_replica_that_may_have_it_is_silent() {
    run(async {
        let it = Guarded::new().await;
        let (scene, site) = (&it.scene, &it.scene.first);
        scene.owner.set_standby(None).await.unwrap();
        scene.say("DAMAGED").await;
        scene.chatter(100).await;
        let keeper = Keeper::new(&scene.world, "keeper", site);
        keeper.back_up().await.unwrap();
        keeper.restore(site, &[0, 1, 2]).await;
        site.crash(2);
        (0..2).for_each(|replica| site.rot_each(replica, b"DAMAGED"));
        sleep(seconds(5)).await;
        assert_eq!(site.server(0).reopen(true).await.unwrap()[0].1, Reopening::Unreadable);
        site.start(2).await;
        sleep(seconds(10)).await;
        site.server(0).reopen(true).await.unwrap();
        assert!(texts(&history(&scene.owner, scene.stream).await).contains(&"DAMAGED".into()));
    });
}
