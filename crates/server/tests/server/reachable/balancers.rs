//! Handoffs to a server whose replicas are behind a balancer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::StreamExt;
use guildhall_host::{Handler, Incoming, Response};
use guildhall_protocol::Policy;
use guildhall_server::Config;
use guildhall_testhost::Uplink;

use crate::harness::*;

/// Gives each call to the next replica that runs, as happens to those of a pool of connections.
struct Balancer(Arc<Site>, AtomicUsize);

impl Handler for Balancer {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let running = self.0.statuses();
        let replica = running[self.1.fetch_add(1, Ordering::Relaxed) % running.len()].replica;
        let response = self.0.server(replica).handle(request);
        let has_crashed = async move {
            while self.0.statuses().iter().any(|it| it.replica == replica) {
                sleep(ms(100)).await;
            }
        };
        response.take_until(has_crashed).boxed()
    }
}

/// A group of 5 MB, and a server that is 20 ms from it.
async fn scene_and_target(fronts: [&str; 3]) -> (Scene, Arc<Site>) {
    let scene = Scene::new(Policy::Full).await;
    scene.repeat(scene.stream, &"x".repeat(50_000), 100).await;
    let addresses = Vec::from(fronts.map(String::from));
    let link = Uplink { delay: ms(10), bits_per_s: Some(20_000_000), ..Uplink::default() };
    let target = Arc::new(scene.site_with(Config { addresses, ..config("second", 3) }).await);
    let balancer = Arc::new(Balancer(target.clone(), 0.into()));
    for front in BTreeSet::from(fronts) {
        let node = scene.world.node(front);
        node.start(Some(target.key().0));
        node.serve(balancer.clone());
        scene.world.set_uplink(&[front], link);
    }
    (scene, target)
}

#[test]
fn a_handoff_ends_although_its_fragments_reach_different_replicas() {
    run(async {
        let (scene, target) = scene_and_target(["balancer:0"; 3]).await;
        let handed = timeout(seconds(8), scene.owner.hand_off(&target.hint())).await;
        handed.expect("the handoff ends").unwrap();
        scene.say("at the target").await;
    });
}

#[test]
fn it_also_ends_if_the_targets_leader_goes_and_comes_back() {
    run(async {
        let (scene, target) = scene_and_target(["balancer:0"; 3]).await;
        let (hint, leader) = (target.hint(), target.leader());
        let restart = async {
            sleep(seconds(1)).await;
            assert!(target.is_in_phase("receiving"));
            target.crash(leader);
            sleep(seconds(2)).await;
            target.start(leader).await;
        };
        let (handed, ()) = tokio::join!(timeout(seconds(40), scene.owner.hand_off(&hint)), restart);
        handed.expect("the handoff ends").unwrap();
        scene.say("at the target").await;
    });
}

#[test]
fn a_handoff_ends_at_a_balancer_with_an_address_for_each_replica() {
    run(async {
        let (scene, target) = scene_and_target(["balancer:0", "balancer:1", "balancer:2"]).await;
        let handed = timeout(seconds(8), scene.owner.hand_off(&target.hint())).await;
        handed.expect("the handoff ends").unwrap();
        scene.say("at the target").await;
    });
}
