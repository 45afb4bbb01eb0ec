//! Leases and vouches cost by the pair of servers, and by what has changed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use guildhall_client::Group;
use guildhall_protocol::{Frame, Hash, Policy, PublicKey, Request};
use guildhall_server::Config;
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

#[test]
fn a_large_vouch_follows_a_group_that_leaves_and_one_that_comes() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (standby, other) = (scene.site("standby").await, scene.site("other").await);
        let groups = found_with_standby(&scene, &standby, 260).await;
        sleep(seconds(15)).await;
        groups[0].hand_off(&other.hint()).await.unwrap();
        found_with_standby(&scene, &standby, 1).await;
        sleep(seconds(30)).await;
        let meter = standby.meter();
        sleep(seconds(45)).await;
        let compares = meter.calls(|it| matches!(it.request(), Some(Request::Compare { .. })));
        assert_eq!(compares.len(), 0, "each group has its leaf");
        // No replica has a tree for this pair, so it is built anew.
        let root = async |servers| {
            let request = Request::Vouch { servers, root: Hash::ZERO, tick: None };
            let Frame::Vouch { vouch, .. } = scene.wire(None).call((&standby, 0), &request).await
            else {
                panic!("no vouch");
            };
            vouch.value.root
        };
        let first = scene.first.key();
        assert_eq!(root(vec![first]).await, root(vec![first, PublicKey::ZERO]).await);
        groups[1].hand_off(&other.hint()).await.unwrap();
        sleep(seconds(15)).await;
        assert_eq!(root(vec![first]).await, root(vec![first, key_of("nobody").public()]).await);
    });
}

#[test]
fn a_home_gives_its_card_only_to_those_of_many_groups_that_lack_it() {
    const GROUPS: usize = 90;
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let client = scene.resident(&home).await.group.client().clone();
        for _ in 0..GROUPS {
            client.found(&scene.first.hint(), "Club", Policy::Full).await.unwrap();
        }
        sleep(seconds(400)).await;
        let meter = scene.first.meter();
        let cards = || {
            let tenure = |it: &Called| match it.peer_request()? {
                PeerRequest::Card { tenure, .. } => Some(tenure),
                _ => None,
            };
            let calls = meter.calls(|it| it.caller == Some(home.key()));
            BTreeSet::from_iter(calls.iter().filter_map(tenure)).len()
        };
        home.crash_all();
        home.start_all().await;
        sleep(seconds(60)).await;
        assert_eq!(cards(), 0);

        home.crash_all();
        let moved = scene.site_with(Config { key: key_of("home"), ..config("moved", 1) }).await;
        moved.restore(&home.back_up()).await;
        sleep(seconds(60)).await;
        assert_eq!(cards(), GROUPS);
    });
}
