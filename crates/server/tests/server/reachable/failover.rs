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
