//! Links have a capacity, and connections a price.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_host::{Call, Handler, Host, Incoming, Lane, Response, Route};
use guildhall_testhost::{Usage, World, run};
use tokio::time::{Instant, sleep, timeout};

struct Mute;

impl Handler for Mute {
    fn handle(self: Arc<Self>, _: Incoming) -> Response {
        stream::empty().boxed()
    }
}

fn serve(world: &World) {
    world.node("server").start(Some([1; 32]));
    world.node("server").serve(Arc::new(Mute));
}

/// How many milliseconds a call of so many full packets takes.
async fn call(host: &Host, lane: Lane, packets: usize) -> u128 {
    let (began, body) = (Instant::now(), vec![0; 1400 * packets].into());
    let call = Call { server: [1; 32], address: "server".into(), lane, route: Route::Client, body };
    host.net.call(call).await.unwrap().count().await;
    began.elapsed().as_millis()
}

#[test]
fn connections_share_a_link_equally() {
    run(async {
        let world = World::new(1);
        serve(&world);
        world.set_capacity("server", 100);
        let [bulk, other] = ["bulk", "other"].map(|name| world.node(name).start(None));
        let many = join_all((0..10).map(|_| call(&bulk, Lane::Live, 7)));
        let (many, one) = tokio::join!(many, call(&other, Lane::Live, 7));
        // Each call is 7 packets, an empty answer, and two acknowledgements.
        assert_eq!(world.usage("server").packets, 110);
        assert_eq!((one, many[9]), (219, 1089));
    });
}

#[test]
fn a_dropped_call_still_uses_the_link() {
    run(async {
        let world = World::new(1);
        serve(&world);
        world.set_capacity("server", 100);
        let host = world.node("client").start(None);
        timeout(Duration::from_millis(20), call(&host, Lane::Live, 49)).await.unwrap_err();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(world.usage("server").packets, 50);
    });
}

#[test]
fn a_handshake_is_paid_once_for_each_lane_and_each_start_of_the_server() {
    run(async {
        let world = World::new(1);
        serve(&world);
        world.set_delay(Duration::from_millis(10), Duration::from_millis(10));
        world.set_capacity("server", 1_000_000);
        world.set_handshake_price(10);
        let host = world.node("client").start(None);
        assert_eq!(tokio::join!(call(&host, Lane::Live, 1), call(&host, Lane::Live, 1)), (60, 60));
        assert_eq!(call(&host, Lane::Live, 1).await, 20);
        assert_eq!(call(&host, Lane::History, 1).await, 60);
        serve(&world);
        assert_eq!(call(&host, Lane::Live, 1).await, 60);
        assert_eq!(world.usage("server"), Usage { packets: 3 * 10 + 5 * 4, handshakes: 3 });
    });
}
