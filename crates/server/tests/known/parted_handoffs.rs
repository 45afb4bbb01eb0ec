//! A released group is served if anyone who wants it reaches both of its servers.

use futures::{StreamExt, stream};
use guildhall_client::View;
use guildhall_protocol::Policy;
use guildhall_server::peers::PeerRequest;

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K68: nobody serves the newcomer")]
fn a_newcomer_who_reaches_both_sides_of_a_parted_handoff_joins() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let strike = |target: &Site| {
            part(&scene, &scene.first, target);
            scene.world.isolate("owner:0");
        };
        let _target = release(&scene, <_>::default(), strike).await;
        sleep(seconds(10)).await;
        let (newcomer, view) = (scene.user().group, View::default());
        let while_parted = newcomer.join(&scene.link, &view).await;
        scene.world.heal();
        newcomer.join(&scene.link, &view).await.unwrap();
        assert!(while_parted.is_ok(), "K68: nobody serves the newcomer");
    });
}

#[test]
#[should_panic(expected = "K68: nobody carries past a link that passes pings")]
fn a_released_group_is_served_although_its_servers_exchange_only_pings() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let strike = |target: &Site| {
            target.alter(|called, response| match called.peer_request() {
                None | Some(PeerRequest::Ping { .. }) => response,
                Some(_) => stream::pending().boxed(),
            });
        };
        let target = release(&scene, <_>::default(), strike).await;
        let was_served = is_served_within(&scene, seconds(120)).await;
        target.alter(|_, response| response);
        assert!(is_served_within(&scene, seconds(300)).await);
        assert!(was_served, "K68: nobody carries past a link that passes pings");
    });
}
