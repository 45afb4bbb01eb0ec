//! A server or a standby has missed a change of the standby, and the named witness knows better.

use guildhall_protocol::Policy;
use guildhall_server::{Config, Reopening};
use guildhall_testhost::World;

use super::starts::add_witness;
use crate::harness::*;

async fn with_witness(replicas: usize) -> (Scene, Site) {
    let world = World::new(1);
    world.set_delay(ms(1), ms(2));
    let witness = Site::new(&world, config("witness", replicas), false).await;
    let first = Config { witness: Some(witness.hint()), ..config("first", 3) };
    let first = Site::new(&world, first, false).await;
    (Scene::on(world, first, Policy::Full).await, witness)
}

/// K2651
#[test]
fn a_group_with_no_other_home_is_not_reopened_beside_it_unless_it_is_named() {
    run(async {
        let (scene, _witness) = with_witness(1).await;
        let (site, standby) = (&scene.first, scene.site("standby").await);
        let keeper = Keeper::new(&scene.world, "keeper", site);
        keeper.back_up().await.unwrap();
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(5)).await;
        standby.crash_all();
        keeper.restore(site, &[0]).await;
        for risks_fork in [false, true] {
            let held = [(scene.owner.id(), Reopening::ForgottenStandby)];
            assert_eq!(site.server(0).reopen(risks_fork).await.unwrap(), held);
        }
        let outcomes = site.server(0).reopen_group(scene.owner.id(), true).await.unwrap();
        assert!(matches!(outcomes[..], [(_, Reopening::Reopened { .. })]));
    });
}

/// K2652
#[test]
fn a_witness_that_is_itself_the_standby_says_so() {
    for is_rescued in [false, true] {
        run(async {
            let (scene, standby) = with_witness(3).await;
            let (site, home) = (&scene.first, add_witness(&scene, "home").await);
            let keeper = Keeper::new(&scene.world, "keeper", site);
            keeper.back_up().await.unwrap();
            home.crash_all();
            scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
            sleep(seconds(5)).await;
            site.crash_all();
            if is_rescued {
                scene.owner.rescue_risking_fork(None).await.unwrap();
            }
            crate::stage::part(&scene, &home, &standby);
            home.start_all().await;
            keeper.restore(site, &[0]).await;
            let outcomes = site.server(0).reopen(false).await.unwrap();
            let is_reopened = |it: &(_, _)| matches!(it.1, Reopening::Reopened { .. });
            assert!(!outcomes.iter().any(is_reopened) && site.status(0).groups == 0);
        });
    }
}

/// K2656
#[test]
fn a_standby_that_has_missed_its_dismissal_does_not_rescue_by_the_order_that_it_keeps() {
    run(async {
        let (scene, _witness) = with_witness(1).await;
        let standby = scene.site("standby").await;
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(5)).await;
        scene.owner.sign_rescue_ahead().await.unwrap();
        standby.crash_all();
        scene.owner.set_standby(None).await.unwrap();
        sleep(seconds(10)).await;
        scene.first.crash_all();
        standby.start_all().await;
        for risks_fork in [false, true] {
            let outcomes = standby.server(0).rescue(scene.first.key(), risks_fork).await.unwrap();
            assert_eq!(outcomes, [(scene.owner.id(), Reopening::Disowned)]);
        }
    });
}
