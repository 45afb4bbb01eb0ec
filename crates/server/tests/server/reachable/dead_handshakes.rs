//! A joiner gets in soon after an outage, whatever became of the connections that it began in it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use futures::future::{BoxFuture, pending};
use guildhall_client::{Client, Environment, Options, View};
use guildhall_host::{Call, Net, NetError, Reply};
use guildhall_protocol::Policy;

use crate::harness::*;

/// Has lost the connections that were begun before `lost_at`, and tells nobody. Later ones work.
struct Nat {
    net: Arc<dyn Net>,
    lost_at: Instant,
    dialled: Mutex<BTreeMap<String, Instant>>,
}

impl Net for Nat {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        let address = call.address.to_string();
        let dialled = *self.dialled.lock().unwrap().entry(address).or_insert_with(Instant::now);
        if dialled < self.lost_at { Box::pin(pending()) } else { self.net.call(call) }
    }

    fn forget_connections(&self) {
        self.dialled.lock().unwrap().clear();
    }

    fn close(&self, address: &str) {
        self.dialled.lock().unwrap().remove(address);
        self.net.close(address);
    }

    fn progress(&self, address: &str) -> u64 {
        self.net.progress(address)
    }
}

#[test]
fn a_joiner_whose_handshakes_died_gets_in_soon_after_a_pause() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (host, pause) = (scene.world.node("joiner").start(None), seconds(2));
        let lost_at = Instant::now() + pause;
        let net = Arc::new(Nat { net: host.net.clone(), lost_at, dialled: Mutex::default() });
        let environment = Environment { net, ..Environment::from(&host) };
        let client = Client::new(key_of("joiner"), environment, Options::default());
        scene.first.each(|node| node.pause());
        let link = scene.link.clone();
        let join =
            tokio::spawn(async move { client.join(&link, &View::default()).await.map(drop) });
        sleep(pause).await;
        scene.first.each(|node| node.resume());
        // This ends before a real handshake would time out, which `Nat` leaves out.
        let joined = timeout(seconds(2), join).await;
        joined.expect("the joiner still waits on dead handshakes").unwrap().unwrap();
    });
}
