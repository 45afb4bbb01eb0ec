//! `status` shows each group that nobody serves.

use guildhall_protocol::*;

use crate::harness::*;
use crate::one_history::parcels::strand;
use crate::saved::standbys::Guarded;

#[test]
fn a_target_whose_promised_copy_waits_says_so_until_it_serves() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (target, wait) = strand(&scene).await;
        wait.abort();
        let is_failing = || target.statuses().iter().any(|it| !it.failing_duties.is_empty());
        for wait_s in [90, 540] {
            sleep(seconds(wait_s)).await;
            assert!(is_failing());
        }
        scene.world.heal();
        within(seconds(30), "it passes", || !is_failing()).await;
    });
}

#[test]
fn a_source_whose_target_has_begun_and_died_says_so() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target = scene.site("second").await;
        target.crash(2);
        scene.owner.hand_off(&target.hint()).await.unwrap();
        sleep(seconds(90)).await;
        assert_eq!(scene.first.status(0).stranded_groups, []);
        (0..2).for_each(|replica| target.crash(replica));
        sleep(seconds(20)).await;
        assert_eq!(scene.first.status(0).stranded_groups, [scene.owner.id()]);
    });
}

#[test]
fn a_standby_that_is_restored_from_before_the_group_came_to_it_holds_that_until_it_is_reopened() {
    run(async {
        let Guarded { scene, standby, .. } = &Guarded::new().await;
        let keeper = Keeper::new(&scene.world, "kept", standby);
        keeper.back_up().await.unwrap();
        scene.owner.hand_off(&standby.hint()).await.unwrap();
        sleep(seconds(30)).await;
        keeper.restore(standby, &[0]).await;
        within(seconds(30), "it is held", || standby.status(0).held_groups == 1).await;
        standby.server(0).reopen(false).await.unwrap();
        assert_eq!((standby.status(0).held_groups, standby.status(0).groups), (0, 1));
    });
}

#[test]
fn a_promise_that_was_abandoned_is_not_held_for_good_by_a_restored_target() {
    for is_standby in [false, true] {
        run(async {
            let Guarded { scene, standby, .. } = Guarded::new().await;
            let target = if is_standby { standby } else { scene.site("second").await };
            let wait = crate::stage::order(&scene, &target);
            while !target.is_in_phase("promised") {
                sleep(ms(1)).await;
            }
            crate::stage::part(&scene, &scene.first, &target);
            wait.abort();
            within(seconds(300), "the abort", || !scene.first.is_in_phase("")).await;
            let keeper = Keeper::new(&scene.world, "kept", &target);
            keeper.back_up().await.unwrap();
            keeper.restore(&target, &[0]).await;
            assert_eq!(target.status(0).held_groups, 1);
            scene.world.heal();
            sleep(seconds(40)).await;
            assert_eq!(target.status(0).held_groups, 0);
            assert_eq!(target.is_in_phase("standby: following"), is_standby);
        });
    }
}
