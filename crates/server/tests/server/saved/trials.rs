//! A backup is tried on machines that have a network, beside the real server (K206).

use guildhall_client::{Client, Environment};
use guildhall_protocol::{Frame, Hint, Policy, Request};
use guildhall_server::{Config, Reopening};

use crate::harness::*;

/// A group whose server's ticks a home keeps.
async fn with_witness() -> (Scene, Site) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    scene.join(&scene.resident(&home).await).await;
    sleep(seconds(60)).await;
    (scene, home)
}

/// Where `home` says that the group is.
async fn card_at(scene: &Scene, home: &Site) -> Hint {
    let request = Request::Chain { group: scene.owner.id(), known: 0, last: None };
    let Frame::Chain(part) = scene.wire(None).call((home, 0), &request).await else { panic!() };
    part.card.unwrap().value.hint
}

#[test]
fn a_trial_restore_with_a_network_leaves_a_working_server_alone() {
    run(async {
        let (scene, home) = with_witness().await;
        let (real, keeper) = (&scene.first, Keeper::new(&scene.world, "keeper", &scene.first));
        keeper.back_up().await.unwrap();
        let saved = scene.owner.send_text(scene.stream, "saved").await.unwrap();
        let replicas = config("trial", 3).replicas;
        let trial = scene.site_with(Config { replicas, ..real.config.clone() }).await;
        keeper.restore(&trial, &[0]).await;
        let held = [(scene.owner.id(), Reopening::Twin)];
        assert_eq!(trial.server(0).reopen(false).await.unwrap(), held);
        sleep(seconds(60)).await;
        assert!(!real.is_in_phase("stood down"));
        assert!(ids(&history(&scene.owner, scene.stream).await).contains(&saved.id()));
        assert_eq!(card_at(&scene, &home).await, real.hint());

        real.crash_all();
        let outcomes = trial.server(0).reopen(false).await.unwrap();
        assert!(matches!(outcomes[..], [(_, Reopening::Reopened { .. })]));
        sleep(seconds(60)).await;
        assert_eq!(card_at(&scene, &home).await, trial.hint());
    });
}

async fn with_named_witness() -> (Scene, Site) {
    let witnessed = Scene::witnessed().await;
    sleep(seconds(30)).await;
    witnessed
}

/// Restores the backup beside the real server, and founds a group there.
async fn trial_with_a_group(scene: &Scene, keeper: &Keeper) -> Site {
    let Config { key, witness, .. } = scene.first.config.clone();
    let trial = scene.site_with(Config { key, witness, ..config("trial", 3) }).await;
    keeper.restore(&trial, &[0]).await;
    sleep(seconds(20)).await;
    let environment = Environment::from(&scene.world.node("founder:0").start(None));
    let founder = Client::new(key_of("founder"), environment, <_>::default());
    founder.found(&trial.hint(), "New", Policy::Full).await.unwrap();
    sleep(seconds(30)).await;
    assert_eq!(trial.status(0).groups, 1);
    trial
}

/// K2650
#[test]
fn a_trial_that_has_founded_a_group_neither_stops_the_real_server_nor_reopens_beside_it() {
    run(async {
        let (scene, _witness) = with_named_witness().await;
        let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
        keeper.back_up().await.unwrap();
        let trial = trial_with_a_group(&scene, &keeper).await;
        scene.say("still served").await;
        let held = [(scene.owner.id(), Reopening::Twin)];
        assert_eq!(trial.server(0).reopen(false).await.unwrap(), held);

        scene.first.crash_all();
        trial.server(0).reopen(true).await.unwrap();
        sleep(seconds(30)).await;
        scene.first.start_all().await;
        sleep(seconds(10)).await;
        assert_eq!(scene.first.status(0).groups, 0, "a reopening replaces the old machines");
    });
}

#[test]
fn the_ticks_of_a_trial_hide_no_rollback_of_the_real_server() {
    run(async {
        let (scene, _witness) = with_named_witness().await;
        let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
        keeper.back_up().await.unwrap();
        let disks = scene.first.back_up();
        sleep(seconds(15)).await;
        scene.first.crash_all();
        let trial = trial_with_a_group(&scene, &keeper).await;
        for _ in 0..4 {
            trial.crash_all();
            trial.start_all().await;
            sleep(seconds(15)).await;
        }
        trial.crash_all();
        scene.first.restore(&disks).await;
        sleep(seconds(10)).await;
        assert_eq!(scene.first.status(0).groups, 0);
    });
}

#[test]
fn a_restored_server_that_has_reopened_nothing_still_notices_its_own_rollback() {
    run(async {
        let (scene, _witness) = with_named_witness().await;
        let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
        keeper.back_up().await.unwrap();
        scene.first.crash_all();
        let trial = trial_with_a_group(&scene, &keeper).await;
        let disks = trial.back_up();
        sleep(seconds(25)).await;
        trial.restore(&disks).await;
        sleep(seconds(10)).await;
        assert_eq!(trial.status(0).groups, 0);
    });
}

/// K2650
#[test]
fn a_standby_that_was_begun_on_empty_disks_by_mistake_serves_again_on_its_real_ones() {
    run(async {
        let (scene, witness) = with_named_witness().await;
        let naming = Config { witness: Some(witness.hint()), ..config("source", 3) };
        let (site, source) = (&scene.first, scene.site_with(naming).await);
        let other = scene.owner.client().found(&source.hint(), "Other", Policy::Full).await;
        let other = other.unwrap();
        other.set_standby(Some(&site.hint())).await.unwrap();
        sleep(seconds(30)).await;
        site.stop_all().await;
        let disks = site.back_up();
        site.each(|node| node.disk().wipe());
        site.start_all().await;
        sleep(seconds(60)).await;
        let saved = other.send_text(other.id().stream(), "meanwhile").await.unwrap();
        sleep(seconds(10)).await;
        site.restore(&disks).await;
        sleep(seconds(60)).await;
        scene.say("served again").await;

        source.crash_all();
        other.rescue(None).await.unwrap();
        assert!(ids(&history(&other, other.id().stream()).await).contains(&saved.id()));
    });
}
