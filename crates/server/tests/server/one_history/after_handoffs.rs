//! A former source can be named as the standby after a handoff that met a crash.

use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::stage::*;

/// A group, its standby, and its server's witness.
async fn witnessed() -> (Scene, Site, Site) {
    let (scene, witness) = Scene::witnessed().await;
    let standby = scene.site("standby").await;
    scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
    sleep(seconds(15)).await;
    assert_eq!(scene.owner.standby().await.unwrap().unwrap().witness, Some(witness.key()));
    (scene, standby, witness)
}

/// The same, once the source has died late in a handoff, and has come back after a rescue.
async fn rescued() -> (Scene, Site, Site) {
    let (scene, standby, witness) = witnessed().await;
    let far = Uplink { delay: ms(40), ..Uplink::default() };
    scene.world.set_uplink(&scene.first.config.replicas, far);
    let wait = order(&scene, &standby);
    while !scene.first.is_in_phase("released") {
        sleep(ms(1)).await;
    }
    wait.abort();
    part(&scene, &scene.first, &standby);
    scene.first.crash_all();
    scene.owner.rescue(None).await.unwrap();
    scene.world.heal();
    scene.first.start_all().await;
    sleep(seconds(120)).await;
    scene.say("rescued").await;
    (scene, standby, witness)
}

#[test]
#[should_panic(expected = "K2351: it refuses")]
fn a_source_that_was_lost_late_in_a_handoff_becomes_the_standby_with_no_step_of_its_operators() {
    run(async {
        let (scene, _standby, _witness) = rescued().await;
        scene.owner.set_standby(Some(&scene.first.hint())).await.expect("K2351: it refuses");
    });
}

#[test]
fn a_source_that_was_lost_late_in_a_handoff_becomes_the_standby_of_the_rescued_group() {
    run(async {
        let (scene, _standby, _witness) = rescued().await;
        let refusal = scene.owner.set_standby(Some(&scene.first.hint())).await.unwrap_err();
        assert!(refusal.to_string().contains("rival branch"), "K2351: {refusal}");
        assert_eq!(scene.first.status(0).superseded_groups, [scene.owner.id()]);
        scene.first.server(0).drop_stopped(scene.owner.id()).await.unwrap();
        sleep(seconds(30)).await;
        scene.owner.set_standby(Some(&scene.first.hint())).await.expect("K2351: it refuses");
        within(seconds(60), "it follows", || scene.first.is_in_phase("standby: following")).await;
        assert!(texts(&history(&scene.owner, scene.stream).await).contains(&"rescued".into()));
    });
}
