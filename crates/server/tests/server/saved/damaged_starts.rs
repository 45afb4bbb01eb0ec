//! A replica that waits with a damaged store is refilled, also if the server grows meanwhile.

use guildhall_protocol::Policy;
use guildhall_server::{Config, Server};

use crate::harness::*;

#[test]
fn a_damaged_replica_is_refilled_while_another_is_added() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let site = &scene.first;
        scene.chatter(300).await;
        scene.trim_log().await;
        site.crash(2);
        let mut image = site.back_up().remove(2);
        let manifest = image.files.iter_mut().find(|(path, _)| path.ends_with("manifest"));
        manifest.unwrap().1[20] ^= 1;
        site.node(2).disk().restore(&image);

        let grown = Config { replica: 3, ..config("first", 5) };
        let mut newcomers = Vec::new();
        for replica in [3, 4] {
            let node = scene.world.node(&grown.replicas[replica]);
            let host = node.start(Some(site.key().0));
            let server = Server::open(host, Config { replica, ..grown.clone() }).await.unwrap();
            node.serve(server.clone());
            newcomers.push(server);
        }
        for _ in 0..5 {
            site.server(0).arrange(grown.listed()).await.ok();
            sleep(seconds(2)).await;
        }
        assert!(newcomers.iter().all(|it| it.status().serving));
        // Its config is from before the change.
        site.try_start(2).await.expect("K2353: it has given up");
    });
}
