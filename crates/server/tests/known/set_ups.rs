//! Ordinary ways to run a server.

use std::sync::Arc;

use guildhall_protocol::Policy;
use guildhall_server::{Config, Server};
use guildhall_testhost::{Uplink, World};

use crate::harness::*;

/// It shows on about one seed in four.
#[test]
#[should_panic(expected = "K59: idle replicas went on electing")]
fn replicas_that_are_300_ms_apart_keep_their_leader() {
    for seed in 0..40 {
        run(async {
            let world = World::new(seed);
            world.set_delay(ms(1), ms(2));
            let site = Site::new(&world, config("first", 3), false).await;
            // Each message crosses two of these, and a round trip four.
            let uplink = Uplink { delay: ms(75), ..Uplink::default() };
            site.each(|node| world.set_uplink(&[node.address()], uplink));
            sleep(seconds(60)).await;
            let term = || site.statuses().iter().map(|it| it.logs[0].term).max().unwrap();
            let before = term();
            sleep(seconds(120)).await;
            let terms = term() - before;
            assert!(
                terms == 0,
                "K59: idle replicas went on electing: {terms} terms in two minutes"
            );
        });
    }
}

#[test]
#[should_panic(expected = "K59: replica 0 does not start")]
fn a_server_of_one_replica_keeps_its_accounts_when_two_are_added() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let alone = scene.home("home").await;
        scene.resident(&alone).await;
        alone.crash_all();
        let mut replicas = Vec::new();
        for replica in 0..3 {
            let node = scene.world.node(&format!("home:{replica}"));
            let config = Config { replica, ..config("home", 3) };
            let server = Server::open(node.start(Some(alone.key().0)), config).await;
            let server = server
                .unwrap_or_else(|error| panic!("K59: replica {replica} does not start: {error}"));
            node.serve(server.clone());
            replicas.push(server);
        }
        let has_account =
            |server: &Arc<Server>| server.status().serving && server.status().accounts == 1;
        within(seconds(60), "all three serve", || replicas.iter().all(has_account)).await;
    });
}
