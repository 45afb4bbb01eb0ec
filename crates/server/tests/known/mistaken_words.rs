//! An operator's mistakes that a live witness could expose.

use guildhall_protocol::Policy;
use guildhall_server::Config;

use crate::harness::*;

/// A group whose server's ticks a home keeps.
async fn with_witness() -> (Scene, Site) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    scene.join(&scene.resident(&home).await).await;
    sleep(seconds(60)).await;
    (scene, home)
}

#[test]
#[should_panic(expected = "K206: the trial has stopped the real server")]
fn a_trial_restore_with_a_network_leaves_a_working_server_alone() {
    run(async {
        let (scene, _home) = with_witness().await;
        let (real, keeper) = (&scene.first, Keeper::new(&scene.world, "keeper", &scene.first));
        keeper.back_up().await.unwrap();
        let saved = scene.owner.send_text(scene.stream, "saved").await.unwrap();
        let replicas = config("trial", 3).replicas;
        let trial = scene.site_with(Config { replicas, ..real.config.clone() }).await;
        keeper.restore(&trial, &[0]).await;
        trial.server(0).reopen(false).await.unwrap();
        sleep(seconds(60)).await;
        assert!(!real.is_in_phase("stood down"), "K206: the trial has stopped the real server");
        assert!(ids(&history(&scene.owner, scene.stream).await).contains(&saved.id()));
    });
}
