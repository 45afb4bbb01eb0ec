//! Pages beside live answers, on a link that they fill.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_host::{Call, Handler, Incoming, Lane, Net, Reply, Response, Route, Task};
use guildhall_testhost::{Uplink, World, run};
use tokio::time::{Instant, sleep};

/// Answers with as many bytes as it is asked for.
struct Source;

impl Handler for Source {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let bytes = usize::from_le_bytes(request.body[..].try_into().unwrap());
        stream::iter([vec![0; bytes].into()]).boxed()
    }
}

fn server(bits_per_s: u64, delay_ms: u64) -> World {
    let (world, delay) = (World::new(1), Duration::from_millis(delay_ms));
    world.node("server").start(Some([1; 32]));
    world.node("server").serve(Arc::new(Source));
    world.set_uplink(
        &["server"],
        Uplink { bits_per_s: Some(bits_per_s), delay, ..Uplink::default() },
    );
    world
}

async fn ask(net: &dyn Net, lane: Lane, bytes: usize) -> Reply {
    let body = Bytes::copy_from_slice(&bytes.to_le_bytes());
    let call = Call { server: [1; 32], address: "server".into(), lane, route: Route::Client, body };
    net.call(call).await.unwrap()
}

fn pagers(world: &World, name: &str, count: usize) -> Vec<Task> {
    let page = async |net: Arc<dyn Net>| loop {
        ask(&*net, Lane::History, 1 << 20).await.count().await;
    };
    let nets = (0..count).map(|it| world.node(&format!("{name}{it}")).start(None).net);
    nets.map(|net| Task::spawn(page(net))).collect()
}

/// Bits a second that leave the server, once the window has settled.
async fn rate(world: &World) -> u64 {
    sleep(Duration::from_secs(3)).await;
    let before = world.uplink_bytes("server")[0];
    sleep(Duration::from_secs(2)).await;
    (world.uplink_bytes("server")[0] - before) * 4
}

#[test]
fn pages_fill_a_link_and_add_little_to_a_live_answer() {
    for (bits_per_s, delay_ms) in [(10_000_000, 0), (10_000_000, 40), (20_000_000, 10)] {
        run(async {
            let world = server(bits_per_s, delay_ms);
            let net = world.node("joiner").start(None).net;
            let join = async || {
                let began = Instant::now();
                ask(&*net, Lane::Live, 60_000).await.count().await;
                began.elapsed()
            };
            let (calm, _pagers) = (join().await, pagers(&world, "pager", 16));
            let (percent, mut times) = (100 * rate(&world).await / bits_per_s, Vec::new());
            for _ in 0..10 {
                times.push(join().await);
                sleep(Duration::from_millis(333)).await;
            }
            times.sort();
            let is_quick = times[5] < 2 * calm && times[9] < 4 * calm;
            assert!(percent >= 80 && is_quick, "{percent}%, {calm:?}: {times:?}");
        });
    }
}

#[test]
fn a_crowd_on_slow_links_of_their_own_leaves_a_quick_reader_the_rest() {
    run(async {
        let (world, phone) =
            (server(50_000_000, 10), Uplink { bits_per_s: Some(100_000), ..Uplink::default() });
        (0..40).for_each(|it| world.set_uplink(&[format!("phone{it}")], phone));
        let _pagers = (pagers(&world, "phone", 40), pagers(&world, "quick", 2));
        sleep(Duration::from_secs(10)).await;
        let rate = rate(&world).await;
        assert!(rate > 35_000_000, "{rate}");
    });
}
