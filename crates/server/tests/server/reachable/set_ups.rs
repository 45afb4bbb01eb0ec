//! Ordinary ways to run a server.

use guildhall_protocol::Policy;
use guildhall_server::Server;
use guildhall_testhost::{Uplink, World};

use crate::harness::*;

#[test]
fn replicas_that_are_300_ms_or_more_apart_keep_their_leader() {
    let farther = (40..60).map(|seed| (seed, [100, 150, 250, 500][seed as usize % 4]));
    for (seed, delay_ms) in (0..40).map(|seed| (seed, 75)).chain(farther) {
        run(async {
            let world = World::new(seed);
            world.set_delay(ms(1), ms(2));
            let site = Site::new(&world, config("first", 3), false).await;
            // Each message crosses two of these, and a round trip four.
            let uplink = Uplink { delay: ms(delay_ms), ..Uplink::default() };
            site.each(|node| world.set_uplink(&[node.address()], uplink));
            sleep(seconds(60)).await;
            let term = || site.statuses().iter().map(|it| it.logs[0].term).max().unwrap();
            let before = term();
            sleep(seconds(120)).await;
            let terms = term() - before;
            assert_eq!(terms, 0, "seed {seed}");
        });
    }
}

#[test]
fn a_home_of_one_can_go_back_if_its_two_new_replicas_never_come() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let alone = scene.home("home").await;
        scene.resident(&alone).await;
        alone.crash_all();
        let opened = Server::open(alone.node(0).start(Some(alone.key().0)), config("home", 3));
        let growing = opened.await.unwrap();
        sleep(seconds(120)).await;
        assert!(!growing.status().serving);
        growing.shutdown().await;
        alone.start_all().await;
        assert_eq!(alone.statuses()[0].accounts, 1);
        scene.resident(&alone).await;
        alone.crash_all();
        alone.start_all().await;
        assert_eq!(alone.statuses()[0].accounts, 2);
    });
}
