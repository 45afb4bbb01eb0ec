//! What one link between servers carries, and over how many connections.
//!
//! `link_rate serve ADDRESS` on one machine, and `link_rate read ADDRESS SECONDS` on another. The
//! reader takes one endless reply, and times a small call on the same link ten times a second.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_host::{Call, Handler, Incoming, Lane, Net, Response, Route};
use guildhall_net::{HttpNet, Identity, NetOptions, ServeOptions, SystemThreads, listen, serve};

struct Source;

impl Handler for Source {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        match &request.body[..] {
            b"endless" => stream::repeat(Bytes::from_static(&[7; 40_000])).boxed(),
            _ => stream::iter([Bytes::from_static(&[7; 4000])]).boxed(),
        }
    }
}

async fn read(call: Call, seconds: usize) {
    let options = NetOptions::server(Identity::new(&[2; 32]));
    let (sockets, free) = (options.sockets.clone(), options.sockets.available_permits());
    let net = HttpNet::new(NetOptions { allow_private_addresses: true, ..options });
    let endless = net.call(Call { body: "endless".into(), ..call.clone() }).await.expect("a reply");
    let bytes = Arc::new(AtomicUsize::new(0));
    let counted = bytes.clone();
    tokio::spawn(endless.for_each(move |chunk| {
        counted.fetch_add(chunk.expect("the reply goes on").len(), Relaxed);
        async {}
    }));
    let (mut calls, mut ticks) = (Vec::new(), tokio::time::interval(Duration::from_millis(100)));
    for second in 1..=seconds {
        for _ in 0..10 {
            ticks.tick().await;
            let (began, reply) = (Instant::now(), net.call(call.clone()));
            calls.push(tokio::spawn(async move {
                reply.await.expect("an answer").count().await;
                began.elapsed()
            }));
        }
        let (rate, open) =
            (bytes.swap(0, Relaxed) as f64 / 1e6, free - sockets.available_permits());
        println!("{second:3} s {rate:8.3} MB/s {open:3} connections");
    }
    let mut waits = futures::future::try_join_all(calls).await.expect("every call is answered");
    waits.sort();
    println!(
        "small calls: median {:?}, longest {:?}",
        waits[waits.len() / 2],
        waits[waits.len() - 1]
    );
}

#[tokio::main]
async fn main() {
    let (arguments, identity) = (Vec::from_iter(std::env::args().skip(1)), Identity::new(&[1; 32]));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["serve", address] => {
            let listener = listen(address.parse().expect("an address")).expect("a free port");
            let options = ServeOptions::new(Arc::new(SystemThreads::new()));
            serve(listener, identity, options, Arc::new(Source)).await;
        }
        ["read", address, seconds] => {
            let (lane, route, body) = (Lane::Live, Route::Trunk, "small".into());
            let call = Call { server: identity.key(), address: address.into(), lane, route, body };
            read(call, seconds.parse().expect("a number of seconds")).await;
        }
        _ => eprintln!("usage: link_rate serve ADDRESS | link_rate read ADDRESS SECONDS"),
    }
}
