//! An idle connection takes no more memory than a listener reckons for it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use futures::{StreamExt, stream};
use guildhall_host::{Call, Handler, Incoming, InlineThreads, Lane, Net, Response, Route};
use guildhall_net::{HttpNet, Identity, Limits, ServeOptions, listen, serve};
use tokio::runtime::Builder;
use tokio::sync::Barrier;
use tokio::time::sleep;

use crate::fixture::*;

const CONNECTIONS: usize = 4;

/// Echoes requests, once so many are open together. It holds a tail open.
struct Together(Barrier);

impl Handler for Together {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        if request.body == "tail" {
            return stream::iter([request.body]).chain(stream::pending()).boxed();
        }
        stream::once(async move { (self.0.wait().await, request.body).1 }).boxed()
    }
}

/// What a listener keeps for a user's connection that has had so many `calls` at once, and now has none,
/// unless it `has_tail`.
/// It alone runs on this thread, whose allocations are counted. It gets some seconds to come down to `share`.
fn bytes_kept_after(calls: usize, has_tail: bool, share: u64) -> u64 {
    let server = Builder::new_current_thread().enable_all().build().unwrap();
    let users = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let listener = server.block_on(async { listen(([127, 0, 0, 1], 0).into()).unwrap() });
    let (identity, address) = (Identity::new(&SEED), listener.local_addr().unwrap().to_string());
    let (lane, route) = (Lane::Live, Route::Client);
    let call =
        Call { server: identity.key(), address: address.into(), lane, route, body: "hello".into() };
    let (options, handler) =
        (ServeOptions::new(Arc::new(InlineThreads)), Together(Barrier::new(calls)));
    server.spawn(serve(listener, identity, options, Arc::new(handler)));
    let connect = || {
        let call = call.clone();
        let user = users.spawn(async move {
            let net = http_user();
            let tail = has_tail.then(|| net.call(Call { body: "tail".into(), ..call.clone() }));
            let tail = OptionFuture::from(tail).await.transpose().unwrap();
            for answer in join_all((0..calls).map(|_| fetch(&net, call.clone()))).await {
                assert_eq!(answer.unwrap(), b"hello");
            }
            (net, tail)
        });
        server.block_on(user).unwrap()
    };
    // The first one grows what all connections share.
    let mut idle = Vec::with_capacity(CONNECTIONS + 1);
    idle.push(connect());
    let counted = allocation_counter::measure(|| idle.extend((0..CONNECTIONS).map(|_| connect())));
    let mut kept = counted.bytes_current;
    for _ in 0..if has_tail { 100 } else { 1000 } {
        if kept > (share * CONNECTIONS as u64) as i64 {
            let run = || server.block_on(async { sleep(Duration::from_millis(10)).await });
            kept += allocation_counter::measure(run).bytes_current;
        }
    }
    let is_closed = |net: &HttpNet| net.stage(&call.address, lane).is_none();
    server
        .block_on(until(|| idle.iter().all(|(net, _)| is_closed(net) == (calls > 1 && !has_tail))));
    // It also frees what the lobby made for them.
    kept.max(0) as u64 / CONNECTIONS as u64
}

fn share_of_the_memory() -> u64 {
    let memory_bytes = 1 << 30;
    let limits =
        Limits { connections_max: usize::MAX, ..Limits::default() }.within_memory(memory_bytes);
    memory_bytes / limits.connections_max as u64
}

#[test]
#[should_panic(expected = "K14: it keeps the tables of its burst")]
fn a_connection_with_a_tail_keeps_no_more_than_its_share_of_the_memory_after_a_burst() {
    // The tail is an open call, which has half a connection's share of its own.
    let share = share_of_the_memory() * 3 / 2;
    let [modest, once_busy] = [1, 200].map(|calls| bytes_kept_after(calls, true, share));
    assert!((1..=share).contains(&modest), "{modest} bytes");
    assert!(once_busy <= share, "K14: it keeps the tables of its burst: {once_busy} bytes");
}

#[test]
fn a_connection_that_once_had_many_calls_keeps_no_more_than_its_share_of_the_memory() {
    let (share, limits) = (share_of_the_memory(), Limits::default());
    let [modest, once_busy] =
        [1, limits.anonymous_calls_max as usize].map(|calls| bytes_kept_after(calls, false, share));
    assert!((1..=share).contains(&modest), "{modest} bytes");
    assert!(once_busy <= share, "{once_busy} bytes for {modest}");
}
