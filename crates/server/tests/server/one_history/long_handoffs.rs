//! A handoff goes on for as long as it gains ground, and no longer.

use futures::{StreamExt, stream};
use guildhall_client::Error;
use guildhall_host::Task;
use guildhall_protocol::{HandoffOutcome, Policy};
use guildhall_testhost::{Node, Uplink};

use crate::harness::*;
use crate::stage::*;

#[test]
fn a_copy_that_arrives_for_over_ten_minutes_is_kept_although_the_source_takes_no_calls() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        write_mb(&scene, scene.stream, 10).await;
        let target = scene.site("second").await;
        scene.world.set_uplink(&target.config.replicas, link_of(100_000));
        // As behind a firewall that lets calls through one way.
        let key = target.key();
        scene.first.alter(move |called, response| match called.caller == Some(key) {
            true => stream::pending().boxed(),
            false => response,
        });
        let began = Instant::now();
        let handed = scene.owner.hand_off(&target.hint()).await;
        assert!(began.elapsed() > seconds(600), "{handed:?}");
        assert!(handed.is_ok(), "the handoff ended with {handed:?}");
    });
}

#[test]
fn a_handoff_on_a_link_that_is_slower_than_the_writes_is_given_up() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        write_mb(&scene, scene.stream, 9).await;
        let target = scene.site("second").await;
        scene.world.set_uplink(&target.config.replicas, link_of(2_000_000));
        let (owner, stream, body) = (scene.owner.clone(), scene.stream, "x".repeat(55_000));
        let _load = Task::spawn(async move {
            loop {
                let (_, ()) = tokio::join!(owner.send_text(stream, &body), sleep(ms(200)));
            }
        });
        let ended = timeout(seconds(300), order(&scene, &target)).await;
        let ended = ended.expect("within five minutes").unwrap();
        assert_eq!(ended, Err(Error::HandoffFailed(HandoffOutcome::Stalled)));
    });
}

#[test]
fn a_handoff_outlasts_a_burst_that_makes_one_pass_grow() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        write_mb(&scene, scene.stream, 9).await;
        let target = scene.site("second").await;
        scene.world.set_uplink(&target.config.replicas, link_of(2_000_000));
        let order = order(&scene, &target);
        sleep(seconds(1)).await;
        write_mb(&scene, scene.stream, 12).await;
        sleep(seconds(45)).await;
        write_mb(&scene, scene.stream, 10).await;
        assert_eq!(order.await.unwrap().map(|tenure| tenure.number), Ok(1));
    });
}

/// K2190: the leader stays in office, but is never answered in time for as long as a copy takes.
#[test]
fn a_handoff_ends_although_the_sources_followers_are_late_again_and_again() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let target = scene.site("second").await;
        scene
            .world
            .set_uplink(&target.config.replicas, Uplink { delay: ms(150), ..<_>::default() });
        let handed = order(&scene, &target);
        within(seconds(10), "the offer", || target.is_in_phase("receiving")).await;
        let leader = scene.first.leader();
        let followers = [1, 2].map(|step| scene.first.node((leader + step) % 3));
        for _ in 0..20 {
            followers.iter().for_each(Node::pause);
            sleep(ms(400)).await;
            followers.iter().for_each(Node::resume);
            sleep(ms(800)).await;
        }
        assert!(handed.is_finished(), "each late answer began the handoff anew");
        assert_eq!(handed.await.unwrap().map(|tenure| tenure.number), Ok(1));
    });
}

/// The text has arrived by the time of its purge, or is still on its way in a view from before.
#[test]
fn text_that_is_purged_during_a_long_copy_does_not_stay_at_the_target() {
    for (mb_before, is_leader_lost) in [(0, false), (2, false), (0, true)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let target = scene.site("second").await;
            write_mb(&scene, scene.stream, mb_before).await;
            let (first, last) =
                (scene.say("REGRET").await, scene.repeat(scene.stream, "REGRET", 100).await);
            write_mb(&scene, scene.stream, 12).await;
            scene.world.set_uplink(&target.config.replicas, link_of(400_000));
            let handed = order(&scene, &target);
            sleep(seconds(5)).await;
            scene.owner.retract(scene.stream, first).await.unwrap();
            scene
                .owner
                .purge(scene.stream, Vec::from_iter(Some(first + 1..last + 1)))
                .await
                .unwrap();
            if is_leader_lost {
                scene.first.crash(scene.first.leader());
            }
            sleep(seconds(60 + 20 * mb_before as u64)).await;
            assert!(target.is_in_phase("receiving"));
            assert!(target.status(0).unsettled[0].commits > last, "the text has come");
            assert_eq!(target.files_with(b"REGRET"), [], "{mb_before} MB, {is_leader_lost}");

            scene.world.set_uplink(&target.config.replicas, <_>::default());
            handed.await.unwrap().unwrap();
            let commits = history(&scene.owner, scene.stream).await;
            assert_eq!(commits.iter().filter(|it| it.entry().is_none()).count(), 101);
        });
    }
}
