//! No replica signs for a group, or takes one, until the named witness has heard of the last restart.

use futures::future::{join_all, select, select_all};
use guildhall_protocol::{Frame, Policy};
use guildhall_server::{Config, Placement};
use guildhall_testhost::World;
use tokio::time::timeout;

use super::runs::{assert_held, naming};
use crate::harness::*;

/// K2404
#[test]
fn a_replica_that_has_run_on_waits_for_the_witness_with_those_that_have_gone_back() {
    for (is_learner, is_witness_up) in [(false, false), (false, true), (true, false), (true, true)]
    {
        run(async {
            let (away, world) = (2 + usize::from(is_learner), World::new(1));
            let witness = Site::new(&world, config("witness", 1), false).await;
            let placement = Placement::new(<_>::default(), [3].into());
            let named =
                Config { witness: Some(witness.hint()), placement, ..config("first", away + 1) };
            let first = Site::new(&world, named, false).await;
            let scene = Scene::on(world, first, Policy::Full).await;
            let (site, wire) = (&scene.first, scene.wire(None));
            sleep(seconds(15)).await;
            scene.world.isolate(site.node(away).address());
            sleep(seconds(5)).await;
            site.stop(0..away).await;
            let disks = site.back_up();
            join_all((0..away).map(|replica| site.start(replica))).await;
            scene.say("saved").await;
            site.stop(0..away).await;
            (0..away).for_each(|replica| site.node(replica).disk().restore(&disks[replica]));
            if !is_witness_up {
                witness.crash_all();
            }
            scene.world.heal();

            let request =
                wire.submit(vec![wire.entry(&key_of("owner"), scene.stream, text("another"))]);
            let write = async |replica| {
                while !matches!(wire.call((site, replica), &request).await, Frame::Verdicts(_)) {
                    sleep(ms(5)).await;
                }
            };
            let at_the_others = async {
                join_all((0..away).map(|replica| site.start(replica))).await;
                select_all((0..away).map(|replica| Box::pin(write(replica)))).await;
            };
            let writes = select(Box::pin(write(away)), Box::pin(at_the_others));
            let written = timeout(seconds(20), writes).await;
            assert!(written.is_err(), "disks that have gone back gave a receipt");
            witness.start_all().await;
            sleep(seconds(5)).await;
            assert_held(&scene).await;
        });
    }
}

/// K2406
#[test]
fn a_server_with_no_group_founds_and_takes_none_until_its_witness_has_answered() {
    for is_emptied in [false, true] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let witness = scene.home("witness").await;
            let target = scene.site_with(naming("target", "witness")).await;
            let found =
                async || scene.owner.client().found(&target.hint(), "Other", Policy::Full).await;
            sleep(seconds(15)).await;
            witness.crash_all();
            target.stop_all().await;
            if is_emptied {
                target.each(|node| node.disk().wipe());
            }
            target.start_all().await;
            assert!(found().await.is_err() && scene.owner.hand_off(&target.hint()).await.is_err());
            scene.say("still served").await;

            witness.start_all().await;
            assert_eq!(scene.owner.hand_off(&target.hint()).await.is_err(), is_emptied);
            assert_eq!(found().await.is_err(), is_emptied);
        });
    }
}

/// A stated limit: the witness has only ticks, and the disks are those of a power cut.
#[test]
#[should_panic(expected = "K6: it serves without a saved commit")]
fn a_named_witness_shows_disks_that_go_back_by_less_than_a_tick() {
    run(async {
        let (scene, _witness) = Scene::witnessed().await;
        let reader = scene.member().await;
        sleep(seconds(22)).await;
        let disks = scene.first.back_up();
        scene.say("saved").await;
        scene.first.restore(&disks).await;
        assert!(reader.group.snapshot().await.is_err(), "K6: it serves without a saved commit");
    });
}
