//! Leases and vouches cost by the pair of servers, and by what has changed.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use guildhall_client::Group;
use guildhall_protocol::{Policy, Request};
use guildhall_server::peers::PeerRequest;

use crate::harness::*;

/// Counts the bytes of what `site` answers about leases and vouches.
fn meter(site: &Site) -> Arc<AtomicUsize> {
    let bytes = Arc::new(AtomicUsize::new(0));
    let shared = bytes.clone();
    site.alter(move |called, response| {
        let is_counted =
            matches!(called.request(), Some(Request::Vouch { .. } | Request::Compare { .. }))
                || matches!(
                    called.peer_request(),
                    Some(PeerRequest::Leases(_) | PeerRequest::Leaves { .. })
                );
        let bytes = shared.clone();
        response
            .inspect(move |it| {
                _ = bytes.fetch_add(usize::from(is_counted) * it.len(), Ordering::Relaxed)
            })
            .boxed()
    });
    bytes
}

async fn found_with_standby(scene: &Scene, standby: &Site, count: usize) -> Vec<Group> {
    let found = async |_| {
        let group =
            scene.owner.client().found(&scene.first.hint(), "Club", Policy::Full).await.unwrap();
        group.set_standby(Some(&standby.hint())).await.unwrap();
        group
    };
    join_all((0..count).map(|it| found(it).boxed_local())).await
}

#[test]
fn many_idle_groups_cost_their_standby_no_more_than_a_few_and_a_new_one_only_its_own() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let standby = scene.site("standby").await;
        let (bytes, mut costs) = (meter(&standby), Vec::new());
        let mut cost_of = async |count| {
            bytes.store(0, Ordering::Relaxed);
            found_with_standby(&scene, &standby, count).await;
            sleep(seconds(15)).await;
            costs.push(bytes.load(Ordering::Relaxed));
        };
        for count in [2, 0, 0, 100, 100, 100, 0, 0, 1] {
            cost_of(count).await;
        }
        let [_, _, few, .., many, one_more] = costs[..] else { unreachable!() };
        assert!(many < 2 * few, "{costs:?}");
        // All leaves would take this much.
        assert!(one_more - many < 300 * 32, "{costs:?}");
    });
}
