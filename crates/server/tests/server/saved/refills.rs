//! A refill that takes long, beside the replica's own checkpoints.

use guildhall_host::Task;
use guildhall_protocol::{Policy, Slot};
use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::stage::*;

#[test]
fn a_checkpoint_of_the_old_state_during_a_refill_brings_no_purged_text_back() {
    // At these rates the first blocks are stored before that checkpoint, and the last after it.
    for packets_per_s in [1300, 1400, 1500] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let site = &scene.first;
            let secret = scene.say("SECRET").await;
            let last = scene.chatter(130).await;
            // The replica will replay this, and so take a checkpoint 10 s after its start.
            scene.owner.retract(scene.stream, last).await.unwrap();
            scene.chatter(5).await;
            site.settle().await;
            site.crash(2);
            scene.owner.retract(scene.stream, secret).await.unwrap();
            let last = scene.repeat(scene.stream, &"x".repeat(30_000), 700).await;
            scene.owner.retract(scene.stream, last).await.unwrap();
            sleep(seconds(60)).await;

            scene.world.set_capacity(site.node(2).address(), packets_per_s);
            site.start(2).await;
            let took = within(seconds(120), "the refill", || site.status(2).serving).await;
            assert!(took > seconds(10), "{took:?}");
            scene.world.set_capacity(site.node(2).address(), u32::MAX);
            let commits = history(&scene.through(site, 2), scene.stream).await;
            assert!(matches!(commits[secret as usize].slot(), Slot::Withheld { .. }));
            within(seconds(35), "erasure", || site.files_with(b"SECRET").is_empty()).await;
        });
    }
}

#[test]
fn a_refill_of_many_streams_ends_on_a_link_that_takes_long_over_each_part() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        site.crash(2);
        for _ in 0..8 {
            let circle = scene.circle(&[]).await;
            scene.repeat(circle, &"x".repeat(30_000), 40).await;
        }
        let last = scene.say("trims the log").await;
        scene.owner.retract(scene.stream, last).await.unwrap();
        sleep(seconds(60)).await;

        let uplink = Uplink { bits_per_s: Some(2_000_000), ..Uplink::default() };
        scene.world.set_uplink(&[site.node(2).address()], uplink);
        site.start(2).await;
        let once = seconds(8 * 40 * 30_000 * 8 / 2_000_000);
        within(once * 3 / 2, "the refill", || site.status(2).serving).await;
    });
}

#[test]
fn a_refill_that_begins_while_the_replica_replays_its_own_log_fetches_the_history_once() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, text) = (&scene.first, "x".repeat(30_000));
        scene.repeat(scene.stream, &text, 200).await;
        site.settle().await;
        site.crash(2);
        for _ in 0..8 {
            scene.repeat(scene.circle(&[]).await, &text, 40).await;
        }
        let last = scene.say("trims the log").await;
        scene.owner.retract(scene.stream, last).await.unwrap();
        sleep(seconds(60)).await;

        scene.world.set_uplink(&[site.node(2).address()], link_of(2_000_000));
        // So the first 6 MB take longer to replay than the peer's manifest takes to come.
        site.node(2).set_disk_delay(ms(100), ms(100));
        site.start(2).await;
        let once = seconds(8 * 40 * 30_000 * 8 / 2_000_000);
        within(once * 3 / 2, "the refill", || site.status(2).serving).await;
    });
}

/// Three disks of 32 MiB hold 18 MB. While one replica is down those go, and as many come.
#[test]
fn a_replica_catches_up_if_what_the_others_hold_fits_its_disk() {
    for (is_erased, is_cut_short) in [(true, false), (false, false), (true, true)] {
        run(async {
            let scene = scene_on_disks_of(32).await;
            let (site, behind) = (&scene.first, (scene.first.leader() + 1) % 3);
            let (old, new) = (scene.circle(&[]).await, scene.circle(&[]).await);
            // Each retraction brings a checkpoint, after which the log lets go of its copy.
            let fill = async |stream, body: &str| {
                let mut last = 0;
                for _ in 0..6 {
                    last = scene.repeat(stream, &body.repeat(10_000), 60).await;
                    scene.owner.retract(stream, last).await.unwrap();
                    sleep(seconds(30)).await;
                }
                last
            };
            let last = fill(old, "stale").await;
            site.crash(behind);
            match is_erased {
                true => drop(scene.owner.leave(old).await.unwrap()),
                false => drop(scene.owner.purge(old, Vec::from_iter(Some(1..last))).await.unwrap()),
            }
            sleep(seconds(360)).await;
            fill(new, "fresh").await;
            let goal = site.status(site.leader()).logs[0].applied_index;
            let has_caught_up =
                || site.status(behind).serving && site.status(behind).logs[0].applied_index >= goal;
            if is_cut_short {
                let slow = link_of(8_000_000);
                scene.world.set_uplink(&[site.node(behind).address()], slow);
                site.start(behind).await;
                let has_stored = || !site.files_with(b"freshfresh").iter().all(|it| it.0 != behind);
                while !has_stored() {
                    sleep(seconds(2)).await;
                }
                assert!(!has_caught_up());
                site.crash(behind);
            }
            site.start(behind).await;
            within(seconds(120), "it catches up", has_caught_up).await;
            let read = history(&scene.through(site, behind), new).await;
            assert_eq!(read.iter().filter(|it| it.entry().is_none()).count(), 6);
        });
    }
}

#[test]
fn a_refill_of_many_streams_on_a_slow_link_ends_although_purges_never_pause() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, behind) = (&scene.first, (scene.first.leader() + 1) % 3);
        for _ in 0..4 {
            assert!(make_circles(&scene, &scene.member().await, 1000).await);
        }
        site.settle().await;
        site.crash(behind);
        let (owner, stream) = (scene.through(site, site.leader()), scene.stream);
        let purges = Task::spawn(async move {
            loop {
                let typo = owner.send_text(stream, "typo").await.unwrap();
                owner.retract(stream, typo.position()).await.unwrap();
                sleep(seconds(5)).await;
            }
        });
        sleep(seconds(60)).await;
        // The list of the streams' heads alone takes a minute.
        scene.world.set_uplink(&[site.node(behind).address()], link_of(40_000));
        site.start(behind).await;
        let keeps_up = || {
            let applied = |replica| site.status(replica).logs[0].applied_index;
            site.status(behind).serving && applied(behind) == applied(site.leader())
        };
        let has_caught_up = comes_true(seconds(600), keeps_up).await;
        drop(purges);
        within(seconds(300), "it catches up once they pause", keeps_up).await;
        assert!(has_caught_up, "after ten minutes of purges the replica has not caught up");
    });
}
