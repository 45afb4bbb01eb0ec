//! A server and the witness that it names keep track of each other.

use guildhall_protocol::Policy;
use guildhall_server::{Config, Retirement};

use crate::harness::*;

async fn witnessed() -> (Scene, Site) {
    let scene = Scene::new(Policy::Full).await;
    let witness = scene.site("witness").await;
    (scene, witness)
}

async fn name(site: &mut Site, witness: &Site) {
    site.config.witness = Some(witness.hint());
    for replica in site.replicas() {
        site.server(replica).reload(Config { replica, ..site.config.clone() });
    }
    sleep(seconds(25)).await;
}

#[test]
fn a_server_starts_although_all_replicas_of_its_witness_have_moved() {
    run(async {
        let (mut scene, witness) = witnessed().await;
        name(&mut scene.first, &witness).await;
        let mut moving = Rebuilding::of(&scene.world, &witness);
        for voters in [[1, 2, 3], [2, 3, 4], [3, 4, 5]] {
            moving.change_to(&voters, &[]).await;
            sleep(seconds(15)).await;
        }
        scene.first.stop_all().await;
        scene.first.start_all().await;
        scene.say("served").await;
    });
}

#[test]
fn a_witness_cannot_retire_until_the_server_names_another() {
    run(async {
        let (mut scene, witness) = witnessed().await;
        name(&mut scene.first, &witness).await;
        let is_free = async |replica| {
            witness.server(replica).retirement().await.unwrap() == Retirement::default()
        };
        for replica in witness.replicas() {
            assert!(!is_free(replica).await, "replica {replica} lets it go");
        }
        witness.stop_all().await;
        witness.start_all().await;
        assert!(!is_free(0).await, "it has forgotten in a restart");
        scene.first.stop_all().await;
        sleep(HOUR).await;
        assert!(!is_free(0).await, "it has forgotten a server that is down");

        scene.first.start_all().await;
        let other = scene.home("other").await;
        name(&mut scene.first, &other).await;
        assert!(is_free(0).await);
    });
}

#[test]
fn status_names_a_witness_that_does_not_answer() {
    run(async {
        let (mut scene, witness) = witnessed().await;
        name(&mut scene.first, &witness).await;
        let is_named = || {
            let mut unreached = scene.first.statuses().into_iter().flat_map(|it| it.unreached);
            unreached.any(|it| it.server == witness.key())
        };
        assert!(!is_named());
        witness.crash_all();
        within(seconds(30), "it is named", is_named).await;
        witness.start_all().await;
        within(seconds(30), "it is back", || !is_named()).await;
    });
}
