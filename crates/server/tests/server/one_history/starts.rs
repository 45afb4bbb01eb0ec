//! After all its replicas have stopped, a server hears those who may know better before it serves.

use futures::{StreamExt, stream};
use guildhall_protocol::Policy;
use guildhall_server::peers::PeerRequest;

use crate::harness::*;

/// A member's home elsewhere.
pub async fn add_witness(scene: &Scene, name: &str) -> Site {
    let home = scene.home(name).await;
    scene.join(&scene.resident(&home).await).await;
    home
}

#[test]
fn a_witness_shows_a_rollback_to_before_the_first_tick() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (_home, writer) = (add_witness(&scene, "home").await, scene.member().await);
        scene.first.settle().await;
        let disks = scene.first.back_up();
        sleep(seconds(30)).await;
        let position = scene.say("saved").await;
        sleep(seconds(30)).await;
        scene.first.restore(&disks).await;
        assert!(writer.group.send_text(scene.stream, "another").await.is_err());
        assert!(scene.first.is_in_phase("held"));

        scene.first.server(0).reopen(false).await.unwrap();
        sleep(seconds(60)).await;
        assert!(writer.group.send_text(scene.stream, "next").await.unwrap().position() > position);
    });
}

/// The successor restarts, so that it has the former server's addresses only from its disks.
async fn hand_off_long_ago(scene: &Scene) -> Site {
    let second = scene.hand_off("second").await;
    sleep(seconds(60)).await;
    scene.first.crash_all();
    second.crash_all();
    second.start_all().await;
    sleep(seconds(100)).await;
    second
}

#[test]
fn a_source_that_goes_back_to_before_its_handoff_confirms_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let absent = scene.member().await;
        scene.first.settle().await;
        let (disks, _second) = (scene.first.back_up(), hand_off_long_ago(&scene).await);
        scene.first.restore(&disks).await;
        let receipt = absent.group.send_text(scene.stream, "late").await.unwrap();
        assert_eq!(receipt.header().tenure, 1);
    });
}

#[test]
fn a_reopening_revives_no_group_that_was_handed_away() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (absent, keeper) =
            (scene.member().await, Keeper::new(&scene.world, "kept", &scene.first));
        keeper.back_up().await.unwrap();
        let _second = hand_off_long_ago(&scene).await;
        keeper.restore(&scene.first, &[0]).await;
        scene.first.server(0).reopen(true).await.unwrap();
        let receipt = absent.group.send_text(scene.stream, "late").await.unwrap();
        assert!(ids(&history(&scene.owner, scene.stream).await).contains(&receipt.id()));
    });
}

#[test]
fn a_reboot_needs_no_operator_while_one_witness_lives() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let homes = [add_witness(&scene, "dead").await, add_witness(&scene, "live").await];
        sleep(seconds(30)).await;
        homes[0].crash_all();
        scene.first.crash_all();
        scene.first.start_all().await;
        scene.say("served").await;
    });
}

#[test]
fn with_every_witness_dead_it_needs_the_operators_word_once() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, home) = (&scene.first, add_witness(&scene, "home").await);
        sleep(seconds(30)).await;
        home.crash_all();
        site.crash_all();
        site.start_all().await;
        assert!(scene.owner.send_text(scene.stream, "early").await.is_err());
        assert!(site.statuses().iter().all(|it| it.unwitnessed_groups == [scene.owner.id()]));

        site.server(1).confirm_silence().await.unwrap();
        scene.say("served").await;
        site.crash_all();
        site.start_all().await;
        scene.say("served again").await;
        assert!(site.statuses().iter().all(|it| it.unwitnessed_groups.is_empty()));
    });
}

#[test]
fn a_home_that_joins_another_group_after_the_start_ends_no_wait() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, home) = (&scene.first, add_witness(&scene, "home").await);
        let other = scene.owner.client().found(&site.hint(), "Other", Policy::Full).await.unwrap();
        let link = other.invite(&[other.id().stream()], HOUR, None).await.unwrap();
        sleep(seconds(30)).await;
        home.crash_all();
        site.crash_all();
        site.start_all().await;
        let new = scene.home("new").await;
        scene.resident(&new).await.group.client().join(&link, &<_>::default()).await.unwrap();
        sleep(seconds(30)).await;
        assert!(scene.owner.send_text(scene.stream, "early").await.is_err());
    });
}

/// K1022: it went by the memory of the one replica that was not waiting.
#[test]
fn the_operators_word_counts_at_a_replica_that_has_run_all_along() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, home) = (&scene.first, add_witness(&scene, "home").await);
        sleep(seconds(30)).await;
        home.crash_all();
        (0..2).for_each(|replica| site.crash(replica));
        site.start_all().await;
        within(seconds(10), "it waits", || !site.status(0).unwitnessed_groups.is_empty()).await;
        site.server(2).confirm_silence().await.unwrap();
        scene.through(site, 0).send_text(scene.stream, "served").await.unwrap();
    });
}

/// K1023: a successor may have more chains than it can show while the source listens.
#[test]
fn one_forgotten_handoff_stops_the_groups_of_which_the_source_is_not_told() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, client) = (&scene.first, scene.owner.client());
        let untold = client.found(&site.hint(), "Other", Policy::Full).await.unwrap();
        let (absent, third) = (client.restore(untold.state()), scene.site("third").await);
        site.settle().await;
        let disks = site.back_up();
        untold.hand_off(&third.hint()).await.unwrap();
        let _second = hand_off_long_ago(&scene).await;
        third.crash_all();
        site.restore(&disks).await;
        let sent = absent.send_text(untold.id().stream(), "late").await;
        assert_eq!(sent.err(), Some(guildhall_client::Error::Stopped { server: site.key() }));
    });
}

/// K1025
#[test]
fn a_witness_that_speaks_another_version_stops_no_group() {
    use crate::reachable::versions::{Later, upgrade};
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let homes = [add_witness(&scene, "dead").await, add_witness(&scene, "other").await];
        let standby = scene.site("standby").await;
        // One of an earlier release has never said anything of leases.
        standby.alter(|called, response| match called.peer_request() {
            Some(PeerRequest::Leases(_)) => stream::empty().boxed(),
            _ => response,
        });
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(30)).await;
        scene.first.stop_all().await;
        homes[0].crash_all();
        [&homes[1], &standby].into_iter().for_each(|it| upgrade(it, Later::Incompatible));
        scene.first.start_all().await;
        for _ in 0..5 {
            scene.say("served").await;
            sleep(seconds(17)).await;
            assert!(scene.first.statuses().iter().all(|it| it.unwitnessed_groups.is_empty()));
        }
    });
}

#[test]
fn a_witness_that_speaks_another_version_exposes_a_forgotten_handoff() {
    use crate::reachable::versions::{Later, upgrade};
    let is_fooled = async |is_upgraded| {
        let scene = Scene::new(Policy::Full).await;
        let (absent, home) = (scene.member().await, add_witness(&scene, "home").await);
        sleep(seconds(30)).await;
        let (disks, second) = (scene.first.back_up(), hand_off_long_ago(&scene).await);
        second.crash_all();
        if is_upgraded {
            upgrade(&home, Later::Incompatible);
        }
        scene.first.restore(&disks).await;
        absent.group.send_text(scene.stream, "late").await.is_ok()
    };
    assert!(!run(is_fooled(false)));
    assert!(!run(is_fooled(true)), "K1222: the former server gave a receipt");
}
