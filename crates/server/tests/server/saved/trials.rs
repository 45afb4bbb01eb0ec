//! A backup is tried on machines that have a network, beside the real server (K206).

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
