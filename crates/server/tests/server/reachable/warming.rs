//! Told of a successor, a home readies its link there.

use std::sync::Arc;

use futures::future::BoxFuture;
use guildhall_host::{Call, Expected, Host, Net, NetError, Reply, ServerKey};
use guildhall_protocol::{Policy, TailMode};
use guildhall_server::{Config, Server};
use parking_lot::Mutex;

use crate::harness::*;

/// Notes each server that a link is warmed to.
struct Warmed(Arc<dyn Net>, Arc<Mutex<Vec<ServerKey>>>);

impl Net for Warmed {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        self.0.call(call)
    }

    fn warm(&self, server: ServerKey, _address: &str, _expected: Expected) {
        self.1.lock().push(server);
    }
}

#[test]
fn one_replica_warms_the_link_to_a_successor_whichever_had_the_last_trunk() {
    for target in ["second", "third", "fourth", "fifth"] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (home, target) = (scene.site("home").await, scene.site(target).await);
            let (user, mut wire) = (scene.resident(&home).await, scene.wire(None));
            scene.join(&user).await;
            let (warmed, mut tails) = (Arc::new(Mutex::new(Vec::new())), Vec::new());
            home.crash_all();
            for replica in home.replicas() {
                let host = home.node(replica).start(Some(home.key().0));
                let host = Host { net: Arc::new(Warmed(host.net.clone(), warmed.clone())), ..host };
                let server = Server::open(host, Config { replica, ..home.config.clone() });
                home.node(replica).serve(server.await.unwrap());
            }
            sleep(seconds(3)).await;
            wire.via = Some(home.key());
            for replica in home.replicas() {
                let ask = wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)));
                tails.push(wire.begin((&home, replica), &ask).await);
                drain(&mut tails[replica], ms(200)).await;
            }
            scene.owner.hand_off(&target.hint()).await.unwrap();
            assert_eq!(*warmed.lock(), [target.key().0]);
        });
    }
}

#[test]
fn a_source_that_is_a_members_home_opens_its_own_trunk_before_the_switch() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (source, target) = (&scene.first, scene.site("second").await);
        scene.join(&scene.resident(source).await).await;
        let had_trunk = async {
            while target.statuses().iter().all(|status| status.open_trunks == 0) {
                sleep(ms(5)).await;
            }
        };
        let hint = target.hint();
        tokio::select! {
            () = had_trunk => assert!(source.is_in_phase("sending")),
            done = scene.owner.hand_off(&hint) => panic!("no trunk yet, after {done:?}"),
        }
    });
}
