//! A joiner who has to wait costs a server no more than one who does not.

use guildhall_client::View;
use guildhall_protocol::Policy;
use tokio::task::JoinSet;

use crate::harness::*;

const JOINS: u64 = 400;

/// The connections that [`JOINS`] direct joins open, at a server whose links carry about 24 a second.
async fn handshakes_at(joins_per_s: u32) -> u64 {
    let scene = Scene::new(Policy::Full).await;
    let (world, replicas) = (&scene.world, &scene.first.config.replicas);
    replicas.iter().for_each(|it| world.set_capacity(it, 650));
    world.set_handshake_price(12);
    let mut joins = JoinSet::new();
    for _ in 0..JOINS {
        let (group, link) = (scene.user().group, scene.link.clone());
        let view = View { first_screen: 0, tail: None, ..View::default() };
        joins.spawn(async move { drop(group.join(&link, &view).await) });
        sleep(seconds(1) / joins_per_s).await;
    }
    joins.join_all().await;
    replicas.iter().map(|it| world.usage(it).handshakes).sum()
}

#[test]
#[should_panic(expected = "K55: joiners who wait open more connections")]
fn joins_at_four_times_a_servers_capacity_open_no_more_connections_than_in_calm() {
    let [calm, swamped] = [12, 96].map(|rate| run(handshakes_at(rate)));
    assert!((JOINS..JOINS + JOINS / 10).contains(&calm), "{calm}");
    assert!(
        swamped <= calm + calm / 10,
        "K55: joiners who wait open more connections: {swamped} for {calm}"
    );
}

/// The links carry about 15 joins a second.
#[test]
#[should_panic(expected = "K2184: a rush takes the logs down")]
fn a_rush_through_homes_leaves_the_logs_serving_however_narrow_the_links() {
    let seen = run(NarrowRush { homes: 30, joins_per_s: 40, packets_per_s: 250 }.play(1));
    assert!(seen.down < seconds(12), "K2184: a rush takes the logs down: {seen:?}");
}
