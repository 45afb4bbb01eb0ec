//! A replica that waits with a damaged store is refilled, also if the server grows meanwhile.

use guildhall_protocol::Policy;
use guildhall_server::{Config, Server};
use guildhall_testhost::Uplink;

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

#[test]
fn a_damaged_replica_is_refilled_although_new_voters_have_only_some_of_the_logs() {
    run(async {
        let mut scenes = 0..;
        let scene = loop {
            let config = Config { logs: 2, ..config("first", 3) };
            let scene = Scene::configured(scenes.next().unwrap(), config, Policy::Full).await;
            if scene.first.config.log_of(scene.owner.id()) == 1 {
                break scene;
            }
        };
        scene.resident(&scene.first).await;
        scene.repeat(scene.stream, &"x".repeat(20_000), 100).await;
        scene.trim_log().await;
        let mut server = Rebuilding::of(&scene.world, &scene.first);
        let narrow = Uplink { bits_per_s: Some(1_000_000), ..Uplink::default() };
        scene.world.set_uplink(&["first:3", "first:4"].map(String::from), narrow);
        server.list(&[0, 1, 2, 3, 4], &[]);
        server.start_newcomers().await;
        server.running[&0].arrange(server.config.listed()).await.unwrap();
        let voters = |log: usize| {
            server.running[&4].status().logs[log].members.iter().filter(|it| it.votes).count()
        };
        within(seconds(30), "they vote in the first log", || voters(0) == 5).await;
        assert!(voters(1) < 4);

        (0..5).for_each(|replica| server.crash(replica));
        let mut image = server.node(1).disk().image();
        let manifest = image.files.iter_mut().find(|(path, _)| path.ends_with("store-0/manifest"));
        manifest.unwrap().1[20] ^= 1;
        server.node(1).disk().restore(&image);
        server.start_all().await;
        within(seconds(120), "all serve", || server.running.values().all(|it| it.is_serving()))
            .await;
    });
}
