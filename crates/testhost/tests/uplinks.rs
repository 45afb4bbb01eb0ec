//! An uplink is slow, far and lossy, and a caller sees its bytes move.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_host::{Call, Handler, Host, Incoming, Lane, Response, Route};
use guildhall_testhost::{Uplink, World, run};
use tokio::time::{Instant, sleep};

const FAR: Uplink = Uplink {
    bits_per_s: None,
    delay: Duration::from_millis(40),
    loss_odds: None,
    connection_bytes_per_s: None,
};

/// Answers each byte with a kilobyte.
struct Source;

impl Handler for Source {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        stream::iter([vec![0; request.body.len() * 1000].into()]).boxed()
    }
}

fn world_with(uplink: Uplink) -> World {
    let world = World::new(1);
    world.node("server").start(Some([1; 32]));
    world.node("server").serve(Arc::new(Source));
    world.set_uplink(&["server", "near"], uplink);
    world
}

/// How many milliseconds it takes.
async fn fetch(host: &Host, kilobytes: usize) -> u128 {
    let (began, body, lane) = (Instant::now(), vec![0; kilobytes].into(), Lane::Live);
    let call = Call { server: [1; 32], address: "server".into(), lane, route: Route::Client, body };
    let chunks = host.net.call(call).await.unwrap().map(|chunk| chunk.unwrap().len());
    assert_eq!(chunks.collect::<Vec<_>>().await.iter().sum::<usize>(), kilobytes * 1000);
    began.elapsed().as_millis()
}

#[test]
fn an_uplink_is_filled_and_shared_and_its_own_site_does_not_cross_it() {
    run(async {
        let world = world_with(Uplink { bits_per_s: Some(80_000_000), ..FAR });
        let [one, other, near] = ["one", "other", "near"].map(|name| world.node(name).start(None));
        let took = tokio::join!(fetch(&one, 5000), fetch(&other, 5000), fetch(&near, 5000));
        assert!(matches!(took, (1070..1100, 1070..1100, 0)), "{took:?}");
        assert_eq!(world.uplink_bytes("near"), [10_000_000, 10_000]);
    });
}

#[test]
fn a_connection_has_a_rate_and_a_server_has_a_pool() {
    run(async {
        let world = world_with(Uplink { connection_bytes_per_s: Some(700_000), ..FAR });
        for (key, expected) in [(None, 4000..4200), (Some([2; 32]), 1000..1200)] {
            let host = world.node("caller").start(key);
            let took = join_all((0..4).map(|_| fetch(&host, 700))).await;
            assert!(expected.contains(&took[3]), "{took:?}");
        }
    });
}

#[test]
fn a_lost_packet_costs_a_round_trip() {
    run(async {
        let world = world_with(Uplink { loss_odds: Some(4), ..FAR });
        let (host, mut took) =
            (world.node("caller").start(None), std::collections::BTreeSet::new());
        for _ in 0..100 {
            took.insert(fetch(&host, 1).await);
        }
        assert_eq!(Vec::from_iter(took), [80, 160, 240]);
    });
}

#[test]
fn progress_rises_while_an_answer_comes_and_stops_at_a_cut() {
    run(async {
        let world = world_with(Uplink { bits_per_s: Some(1_000_000), ..FAR });
        let host = world.node("caller").start(None);
        let rises = async || {
            let before = host.net.progress("server");
            sleep(Duration::from_millis(100)).await;
            host.net.progress("server") > before
        };
        let watch = async {
            assert_eq!([rises().await, rises().await, rises().await], [true; 3]);
            world.isolate("server");
            assert!(!rises().await);
            world.heal();
        };
        tokio::join!(fetch(&host, 200), watch);
        assert!(!rises().await);
    });
}
