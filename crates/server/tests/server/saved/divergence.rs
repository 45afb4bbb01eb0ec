//! A replica whose state differs from both others' stops, and they go on.

use futures::future::join_all;
use guildhall_client::Error;
use guildhall_protocol::{Chain, Content, Entry, Frame, Genesis, Policy, Record};
use guildhall_server::seed::Seed;
use guildhall_server::{Config, Placement};
use guildhall_testhost::{Image, World};

use crate::harness::*;

/// The scene's group on a fresh server, whose replica `odd` has another text in its last commit.
async fn planted(scene: &Scene, odd: usize) {
    let (site, chain) = (&scene.first, Chain::clone(&scene.owner.chain().unwrap()));
    let Record::Genesis(Genesis { key, .. }) = chain.records()[0] else { unreachable!() };
    let tenure = site.secrets().into_iter().find(|secret| secret.public() == key).unwrap();
    let (commits, now) = (history(&scene.owner, scene.stream).await, scene.wire(None).now());
    site.crash_all();
    for replica in site.replicas() {
        let node = site.node(replica);
        node.disk().restore(&Image::default());
        let config = Config { replica, ..site.config.clone() };
        let seed = Seed::create(node.disk().mount(), &config).unwrap();
        let mut stream = seed.group(chain.clone(), tenure.clone()).stream(scene.stream, 0);
        for commit in &commits {
            stream.commit(commit.entry().unwrap().clone(), commit.header().time).unwrap();
        }
        let content: Content = text(if replica == odd { "odd" } else { "even" });
        let entry =
            Entry::sign(&key_of("owner"), chain.group(), scene.stream, [0; 16], now, content);
        stream.commit(entry, now).unwrap();
        stream.finish().unwrap();
        seed.finish().unwrap();
    }
    site.start_all().await;
}

fn stopped(site: &Site) -> Vec<usize> {
    let stopped = site.statuses().into_iter().filter(|status| status.diverged_logs == [0]);
    stopped.filter(|status| !status.serving).map(|status| status.replica).collect()
}

#[test]
fn a_replica_that_differs_stops_until_it_is_refilled_and_the_other_two_go_on() {
    for odd in 0..3 {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let site = &scene.first;
            planted(&scene, odd).await;
            within(seconds(15), "the odd one stops", || stopped(site) == [odd]).await;
            scene.say("onwards").await;
            sleep(seconds(60)).await;
            assert_eq!(stopped(site), [odd]);

            site.crash(odd);
            site.start(odd).await;
            sleep(ms(1)).await;
            assert_eq!(stopped(site), [odd]);

            site.crash(odd);
            site.node(odd).disk().restore(&Image::default());
            site.start_all().await;
            sleep(seconds(60)).await;
            assert!(site.statuses().iter().all(|status| status.serving));
            let commits = history(&scene.through(site, odd), scene.stream).await;
            assert_eq!(texts(&commits), ["even", "onwards"]);
        });
    }
}

#[test]
fn two_replicas_that_differ_wait_for_the_third_to_say_which_is_wrong() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        planted(&scene, 0).await;
        scene.first.crash(2);
        sleep(seconds(60)).await;
        assert!(stopped(&scene.first).is_empty());
        scene.first.start(2).await;
        within(seconds(25), "the odd one stops", || stopped(&scene.first) == [0]).await;
    });
}

#[test]
fn a_replica_that_differs_signs_its_own_history_until_the_next_comparison() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        planted(&scene, 1).await;
        assert!(stopped(&scene.first).is_empty());
        assert_eq!(texts(&history(&scene.through(&scene.first, 1), scene.stream).await), ["odd"]);
    });
}

#[test]
#[should_panic(expected = "K67: it has signed its own history")]
fn a_replica_that_differs_shows_nobody_its_own_history() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        planted(&scene, 1).await;
        let head = async |replica| {
            scene
                .through(&scene.first, replica)
                .snapshot()
                .await
                .map(|it| it.streams()[0].signed_head())
        };
        let (odd, even) = (head(1).await, head(0).await.unwrap());
        assert!(odd.ok().is_none_or(|odd| odd == even), "K67: it has signed its own history");
    });
}

/// K2405
#[test]
fn learners_that_are_ahead_of_a_rollback_sign_nothing_and_have_the_groups_held_once() {
    // The voters take fewer entries than they lost, or more. Both starts from the snapshot elect alike.
    // After the most, they trim their logs.
    for (seed, later) in (0..4).flat_map(|seed| [(seed, 0), (seed, 40), (seed, 41)]) {
        run(async {
            let world = World::new(seed);
            let placement = Placement::new(<_>::default(), [3, 4, 5].into());
            let first = Site::new(&world, Config { placement, ..config("first", 6) }, false).await;
            let scene = Scene::on(world, first, Policy::Full).await;
            let (site, wire, writer) = (&scene.first, scene.wire(None), scene.member().await);
            let start = async || drop(join_all((0..3).map(|replica| site.start(replica))).await);
            (0..3).for_each(|replica| site.crash(replica));
            let disks = site.back_up();
            start().await;
            scene.repeat(scene.stream, "lost", 5).await;
            site.settle().await;
            (3..6).for_each(|learner| scene.world.isolate(site.node(learner).address()));
            for (replica, disk) in disks.iter().enumerate().take(3) {
                site.crash(replica);
                site.node(replica).disk().restore(disk);
            }
            start().await;
            sleep(seconds(3)).await;
            for _ in 0..later {
                writer.group.send_text(scene.stream, "later").await.unwrap();
            }
            if later == 41 {
                let trimming = writer.group.send_text(scene.stream, "trims").await.unwrap();
                writer.group.retract(scene.stream, trimming.position()).await.unwrap();
                sleep(seconds(60)).await;
            }

            scene.world.heal();
            for _ in 0..50 {
                let entry = wire.entry(&writer.key, scene.stream, text("through a learner"));
                let answer = wire.call((site, 3), &wire.submit(vec![entry])).await;
                assert!(
                    !matches!(answer, Frame::Verdicts(_)),
                    "seed {seed}, {later}: a learner signed"
                );
                sleep(ms(200)).await;
            }
            assert_eq!(stopped(site), [3, 4, 5]);
            let read = writer.group.snapshot().await;
            assert_eq!(read.err(), Some(Error::Stopped { server: site.key() }));

            assert_eq!(site.server(0).reopen(true).await.unwrap().len(), 1);
            site.crash(3);
            site.start(3).await;
            sleep(seconds(10)).await;
            assert_eq!(stopped(site), [3, 4, 5]);
            writer.group.send_text(scene.stream, "reopened").await.unwrap();
        });
    }
}
