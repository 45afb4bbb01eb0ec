//! Dialling addresses that are silent. Nothing here opens one.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use futures::FutureExt;
use futures::future::{BoxFuture, pending};
use guildhall_host::{Call, Lane, Net, Route};
use guildhall_net::{ByteStream, Dial, HttpNet, Identity, NetOptions, Resolver};
use tokio::sync::Semaphore;
use tokio::time::{Duration, Instant, sleep};

const SOCKETS: usize = 64;

/// Notes how many sockets are taken at each dial.
struct Silent(Arc<Semaphore>, Mutex<Vec<usize>>);

impl Dial for Silent {
    fn dial(&self, _: SocketAddr, _: Lane) -> BoxFuture<'static, io::Result<Box<dyn ByteStream>>> {
        self.1.lock().unwrap().push(SOCKETS - self.0.available_permits());
        pending().boxed()
    }
}

#[tokio::test]
async fn each_address_of_a_name_is_tried_but_only_three_at_once() {
    let addresses = |_: &str| Ok((1..=8).map(|port| ([127, 0, 0, 1], port).into()).collect());
    let (resolver, name) = (Arc::new(Resolver::new(1, addresses)), "many.invalid:1");
    // The name is remembered, so the call does not depend on when the resolver's thread runs.
    resolver.find(name, false).await.unwrap();
    tokio::time::pause();
    let sockets = Arc::new(Semaphore::new(SOCKETS));
    let silent = Arc::new(Silent(sockets.clone(), Mutex::default()));
    let net = HttpNet::new(NetOptions {
        allow_loopback: true,
        dial: Some(silent.clone()),
        resolver,
        sockets,
        ..NetOptions::server(Identity::new(&[1; 32]))
    });
    let (lane, route) = (Lane::Live, Route::Server);
    let call = Call { server: [2; 32], address: name.into(), lane, route, body: "".into() };
    assert!(net.call(call).await.is_err());
    assert_eq!(*silent.1.lock().unwrap(), [1, 2, 3, 3, 3, 3, 3, 3]);
}

/// Loses the first packet of its first connection, and notes when each was dialled.
#[derive(Default)]
struct Lossy(Mutex<Vec<Instant>>);

impl Dial for Lossy {
    fn dial(&self, _: SocketAddr, _: Lane) -> BoxFuture<'static, io::Result<Box<dyn ByteStream>>> {
        let mut dials = self.0.lock().unwrap();
        dials.push(Instant::now());
        let stream = Box::new(tokio::io::duplex(1).0) as Box<dyn ByteStream>;
        let connected = sleep(Duration::from_millis(40)).map(|()| Ok(stream));
        if dials.len() == 1 { pending().boxed() } else { connected.boxed() }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lone_address_that_is_silent_is_dialled_again_and_the_wait_is_not_taken_for_its_path() {
    let (lossy, address) = (Arc::new(Lossy::default()), "127.0.0.1:1");
    let net = HttpNet::new(NetOptions { dial: Some(lossy.clone()), ..NetOptions::user() });
    let (lane, route) = (Lane::Live, Route::Client);
    let call = Call { server: [2; 32], address: address.into(), lane, route, body: "".into() };
    assert!(net.call(call).await.is_err());
    let [first, second] = lossy.0.lock().unwrap()[..] else { panic!("it did not dial twice") };
    assert_eq!(second - first, Duration::from_millis(150));
    assert_eq!(net.round_trip(address), Some(Duration::from_millis(40)));
}
