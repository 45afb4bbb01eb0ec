//! Rescues and reopenings that meet another, or fail.

use guildhall_client::Error;
use guildhall_protocol::*;
use guildhall_server::Reopening;

use crate::harness::*;
use crate::one_history::rival_branches::show;
use crate::saved::standbys::Guarded;
use crate::stage::*;

async fn assert_rescued_once(it: &Guarded) {
    assert_eq!(it.scene.owner.rescue(None).await.unwrap().number, 1);
    it.scene.say("after").await;
    it.scene.audit().await;
}

#[test]
fn an_order_that_reaches_every_replica_at_once_makes_one_loss() {
    run(async {
        let it = Guarded::new().await;
        it.scene.first.crash_all();
        let chain = it.scene.owner.chain().unwrap();
        let order = key_of("owner").sign(chain.loss_order(it.standby.key()));
        let request = reopening(chain.part(0, None), order, CopyChoice::Rescue);
        it.home.each(|node| node.pause());
        let at_replica = async |replica| {
            let (wire, operator) = (it.scene.wire(None), it.standby.server(replica));
            let reopen = async {
                sleep(seconds(1)).await;
                operator.reopen(true).await.unwrap()
            };
            tokio::join!(wire.call((&it.standby, replica), &request), reopen)
        };
        let resume = async {
            sleep(seconds(2)).await;
            it.home.each(|node| node.resume());
        };
        tokio::join!(futures::future::join_all(it.standby.replicas().map(at_replica)), resume);
        it.member.group.send_text(it.scene.stream, "served").await.unwrap();
        assert_rescued_once(&it).await;
    });
}

#[test]
fn the_operator_takes_no_working_group_by_the_order_of_a_rescue_that_failed() {
    run(async {
        let it = Guarded::new().await;
        let others = [&it.scene.first, &it.home];
        others.iter().for_each(|site| part(&it.scene, &it.standby, site));
        assert!(matches!(it.scene.owner.rescue(None).await, Err(Error::Stopped { .. })));
        assert_eq!(it.standby.server(0).reopen(false).await, Ok(vec![]));
        assert_eq!(it.standby.status(0).kept_orders, []);
        it.scene.world.heal();
        part(&it.scene, &it.standby, &it.scene.first);
        it.scene.say("confirmed").await;
        for anyway in [false, true] {
            it.standby.server(0).reopen(anyway).await.unwrap();
        }
        it.scene.world.heal();
        sleep(seconds(60)).await;
        assert_eq!([&it.scene.first, &it.standby].map(|site| site.status(0).groups), [1, 0]);
    });
}

#[test]
fn one_backup_that_is_restored_again_and_again_with_no_witness_shares_no_position_and_goes_on() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let before = scene.owner.state();
        scene.first.settle().await;
        let (backup, mut earlier) = (vec![scene.first.back_up().remove(2); 3], Vec::new());
        // Until an earlier reopening outranks the last.
        let (outranking, last) = loop {
            scene.first.restore(&backup).await;
            scene.first.server(0).reopen(true).await.unwrap();
            let device = scene.owner.client().restore(before.clone());
            let position = device.send_text(scene.stream, "mine").await.unwrap().position();
            assert!(earlier.iter().all(|(other, _)| *other != position));
            if let Some(higher) = earlier.pop_if(|(other, _)| *other > position) {
                break (higher.1, device);
            }
            earlier.push((position, device));
        };
        let outranking: guildhall_client::Group = outranking;
        for (device, lost) in [(outranking, 1), (last, 0)] {
            device.snapshot().await.unwrap();
            assert_eq!(device.lost().len(), lost);
        }
    });
}

#[test]
fn a_group_with_a_witness_waits_for_its_operator_if_an_earlier_reopening_outranks_the_last() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, before) = (scene.home("home").await, scene.owner.state());
        scene.join(&scene.resident(&home).await).await;
        scene.first.settle().await;
        let (backup, mut earlier) = (vec![scene.first.back_up().remove(2); 3], None);
        home.crash_all();
        let outranking = loop {
            scene.first.restore(&backup).await;
            scene.first.server(0).reopen(true).await.unwrap();
            let chain = scene.owner.client().restore(before.clone()).locate().await.unwrap();
            let loss = chain.current().loss;
            if let Some(higher) = earlier.replace(chain).filter(|it| it.current().loss > loss) {
                break higher;
            }
        };
        show(&scene, &scene.first, outranking.part(0, None)).await;
        sleep(seconds(30)).await;
        let outcomes = scene.first.server(0).reopen(false).await.unwrap();
        assert_eq!(outcomes, [(scene.owner.id(), Reopening::Objections)]);
        assert_eq!(scene.first.status(0).held_groups, 1);
        let outcomes = scene.first.server(0).reopen(true).await.unwrap();
        assert!(matches!(outcomes[..], [(_, Reopening::Reopened { .. })]), "{outcomes:?}");
        assert!(scene.owner.locate().await.unwrap().current().loss > outranking.current().loss);
    });
}
