//! What the death of an authority's replica costs a home that is far away.

use guildhall_protocol::Policy;
use guildhall_testhost::Uplink;

use crate::harness::*;

#[test]
fn a_write_takes_a_connection_and_one_round_trip_whichever_replica_dies() {
    for (victim, is_trunk_open) in (0..3).flat_map(|victim| [(victim, true), (victim, false)]) {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            let user = scene.resident(&home).await;
            scene.join(&user).await;
            let site = [home.config.replicas[0].clone(), user.node.address().to_owned()];
            scene.world.set_uplink(&site, Uplink { delay: ms(40), ..Uplink::default() });
            scene.world.set_handshake_price(8);
            user.group.send_text(scene.stream, "before").await.unwrap();
            if !is_trunk_open {
                sleep(seconds(60)).await;
            }
            scene.first.crash(victim);
            let began = Instant::now();
            user.group
                .commit(scene.wire(None).entry(&user.key, scene.stream, text("after")))
                .await
                .unwrap();
            // Half a round trip to the dead replica, a pause of up to 20 ms, and three to the next.
            assert!(began.elapsed() < ms(335), "replica {victim}: {:?}", began.elapsed());
        });
    }
}

/// How often a write goes to its home, if the authority's replicas are paused and resume one by one.
async fn sends_of_a_held_write(seed: u64, logs: u8, disk: Duration) -> usize {
    let config = guildhall_server::Config { logs, ..config("first", 3) };
    let scene = Scene::configured(seed, config, Policy::Full).await;
    let home = scene.home("home").await;
    let user = scene.resident(&home).await;
    let _session = scene.join(&user).await;
    scene.first.each(|node| node.set_disk_delay(ms(1), disk));
    let before = user.tap.requests().len();
    scene.first.each(guildhall_testhost::Node::pause);
    let resume = async {
        sleep(seconds(5)).await;
        for replica in scene.first.replicas() {
            sleep(ms((seed * 37 + replica as u64 * 53) % 150)).await;
            scene.first.node(replica).resume();
        }
    };
    tokio::join!(user.group.send_text(scene.stream, "held"), resume).0.unwrap();
    let sent = user.tap.requests().split_off(before);
    let is_carried = |it: &&_| matches!(it, guildhall_protocol::Request::ViaHome { .. });
    sent.iter().filter(is_carried).count()
}

#[test]
fn a_held_write_is_not_refused_although_the_logs_come_back_one_by_one() {
    for seed in 0..20 {
        assert_eq!(run(sends_of_a_held_write(seed, 4, ms(40))), 1, "K1660: seed {seed}");
    }
}

/// About one seed in eight shows it, and the first that does ends the test.
#[test]
#[should_panic(expected = "K1660: the write is sent again")]
fn a_held_write_is_not_refused_although_slow_disks_keep_the_logs_seconds_apart() {
    for seed in 0..200 {
        let sends = run(sends_of_a_held_write(seed, 8, ms(900)));
        assert!(sends == 1, "K1660: the write is sent again");
    }
}
