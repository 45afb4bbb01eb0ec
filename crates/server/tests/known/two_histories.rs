//! Servers that go back or are cut off, and serve what they should not, or nothing.

use guildhall_protocol::Policy;
use guildhall_server::Reopening;

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K61: the former server gave a receipt")]
fn a_reverted_source_that_its_successor_cannot_reach_confirms_nothing() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let absent = scene.member().await;
        scene.first.settle().await;
        let (disks, second) = (scene.first.back_up(), scene.hand_off("second").await);
        part(&scene, &scene.first, &second);
        scene.first.restore(&disks).await;
        let sent = absent.group.send_text(scene.stream, "late").await;
        let is_fooled = sent.is_ok_and(|receipt| receipt.header().tenure == 0);
        assert!(!is_fooled, "K61: the former server gave a receipt");
    });
}

#[test]
fn a_standby_that_was_dismissed_while_the_witness_was_down_bars_no_later_reopening() {
    let is_reopened = async |is_down| {
        let (scene, witness) = Scene::witnessed().await;
        let home = scene.home("home").await;
        let standby = scene.site("standby").await;
        drop(scene.join(&scene.resident(&home).await).await);
        scene.owner.set_standby(Some(&standby.hint())).await.unwrap();
        sleep(seconds(5)).await;
        if is_down {
            witness.stop_all().await;
        }
        scene.owner.set_standby(None).await.unwrap();
        sleep(seconds(10)).await;
        if is_down {
            witness.start_all().await;
        }
        sleep(seconds(60)).await;
        let keeper = Keeper::new(&scene.world, "keeper", &scene.first);
        keeper.back_up().await.unwrap();
        keeper.restore(&scene.first, &[0]).await;
        let outcomes = scene.first.server(0).reopen(false).await.unwrap();
        matches!(outcomes[..], [(_, Reopening::Reopened { .. })])
    };
    assert!(run(is_reopened(false)));
    assert!(run(is_reopened(true)), "K2148: the group stays held");
}
