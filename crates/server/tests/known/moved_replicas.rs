//! A replica that takes another's place can fetch every log at once.

use guildhall_protocol::Policy;
use guildhall_server::{Config, Server};
use guildhall_testhost::Uplink;
use tokio::time::Instant;

use crate::harness::*;

#[test]
#[should_panic(expected = "K2321: the newcomer waits for a new leader")]
fn a_newcomer_refills_a_log_that_the_leaving_replica_leads() {
    // In about one of three, the group is in the log that replica 2 leads.
    for seed in 0..24 {
        run(async {
            let three = Config { logs: 3, ..config("first", 3) };
            let scene = Scene::configured(seed, three, Policy::Full).await;
            scene.chatter(300).await;
            scene.trim_log().await;
            let mut moved = Config { replica: 3, logs: 3, ..config("first", 4) };
            moved.replicas[2].clear();
            let (node, members) = (scene.world.node(&moved.replicas[3]), moved.listed());
            let host = node.start(Some(scene.first.key().0));
            let newcomer = Server::open(host, moved).await.unwrap();
            node.serve(newcomer.clone());

            // So the first log has let the leaver go before its own is fetched.
            let far = Uplink { delay: ms(50), ..Uplink::default() };
            scene.world.set_uplink(&scene.first.config.replicas[2..], far);
            let began = Instant::now();
            scene.first.server(0).arrange(members).await.unwrap();
            let has_all = || newcomer.status().logs.iter().all(|log| log.available);
            within(seconds(60), "it has every log", has_all).await;
            let took = began.elapsed();
            assert!(took < seconds(2), "K2321: the newcomer waits for a new leader: {took:?}");
        });
    }
}
