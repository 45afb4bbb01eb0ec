//! A learner never makes a server less available.

use guildhall_protocol::Policy;

use crate::harness::*;
use crate::saved::full_disks::{fill, purge};

const MIB: u64 = 1 << 20;

#[test]
fn slow_voters_do_not_yield_to_a_quick_learner() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let mut server = Rebuilding::of(&scene.world, &scene.first);
        server.change_to(&[0, 1, 2], &[3]).await;
        scene.first.each(|node| node.set_disk_delay(ms(300), ms(300)));
        let term = scene.first.status(0).logs[0].term;
        for _ in 0..60 {
            timeout(seconds(2), scene.say("slow")).await.unwrap();
            assert!(scene.first.statuses().iter().all(|it| it.serving), "a voter has yielded");
        }
        assert_eq!(scene.first.status(0).logs[0].term, term);
    });
}

#[test]
fn a_learners_room_does_not_hide_a_full_voter() {
    // With one small voter another is down.
    for (sizes, learners) in [([400, 48, 400], &[3][..]), ([400, 48, 48], &[3, 4])] {
        run(async {
            lift_quotas();
            let disks = |world: &guildhall_testhost::World| {
                for (replica, size) in sizes.into_iter().chain([400; 2]).enumerate() {
                    world.node(&format!("first:{replica}")).disk().set_capacity("/", size * MIB);
                }
            };
            let scene = crate::stage::scene_with(config("first", 3), disks).await;
            let mut server = Rebuilding::of(&scene.world, &scene.first);
            server.change_to(&[0, 1, 2], learners).await;
            if learners.len() == 1 {
                server.crash(2);
                sleep(seconds(5)).await;
            }
            let last = fill(&scene.owner, scene.stream, 4).await;
            assert!(server.running.values().all(|it| it.status().disk.is_full && it.is_serving()));
            scene.owner.write(scene.stream, purge(2..last)).await.unwrap();
        });
    }
}

#[test]
fn a_dead_learner_at_a_handoffs_target_keeps_no_copy_at_its_source() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target = scene.site("second").await;
        let mut server = Rebuilding::of(&scene.world, &target);
        server.change_to(&[0, 1, 2], &[3]).await;
        server.crash(3);
        scene.owner.hand_off(&target.hint()).await.unwrap();
        within(seconds(60), "the source has erased its copy", || {
            !scene.first.is_in_phase("released")
        })
        .await;
    });
}

#[test]
fn silent_learners_of_a_home_keep_nobody_from_finding_a_group() {
    // Groups differ in which replicas are asked to look them up.
    for seed in 0..8 {
        run(async {
            let scene = Scene::seeded(seed, Policy::Full).await;
            let home = scene.site("home").await;
            let user = scene.resident(&home).await;
            scene.first.each(|node| scene.world.cut(user.node.address(), node.address()));
            let mut server = Rebuilding::of(&scene.world, &home);
            server.change_to(&[0, 1, 2], &[3, 4, 5, 6]).await;
            (3..7).for_each(|learner| server.node(learner).pause());
            scene.join(&user).await;
        });
    }
}
