//! With the owner away, a member or a home finishes a handoff whose servers are parted at the release.

use futures::{StreamExt, stream};
use guildhall_client::View;
use guildhall_protocol::*;
use guildhall_server::peers::PeerRequest;
use guildhall_testhost::Uplink;

use crate::harness::*;
use crate::one_history::parcels::strand;
use crate::stage::*;

#[test]
fn a_member_who_reaches_both_sides_of_a_parted_handoff_is_served() {
    for makers in [0, 3] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            for _ in 0..makers {
                assert!(make_circles(&scene, &scene.member().await, 700).await);
            }
            let member = scene.member().await;
            let (_target, wait) = strand(&scene).await;
            wait.abort();
            sleep(seconds(10)).await;
            member.group.send_text(scene.stream, "anyone there?").await.unwrap();
            scene.audit().await;
        });
    }
}

#[test]
fn a_home_that_reaches_both_sides_finishes_a_parted_handoff_with_nobody_online() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let homes = [scene.home("dead").await, scene.home("home").await];
        for home in &homes {
            scene.join(&scene.resident(home).await).await;
        }
        homes[0].crash_all();
        let (target, wait) = strand(&scene).await;
        wait.abort();
        within(seconds(30), "the new tenure", || target.status(0).groups == 1).await;
        scene.audit().await;
    });
}

#[test]
fn a_direct_tail_at_a_front_follows_a_handoff_between_parted_servers() {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let fronts = Fronts::new(&scene, &scene.first, 1).await;
        scene.link.hints = vec![fronts.hint.clone()];
        let reader = scene.user();
        scene.first.each(|node| scene.world.cut(reader.node.address(), node.address()));
        let mut session = reader.group.join(&scene.link, &View::default()).await.unwrap();
        catch_up(&mut session).await;
        let strike = |target: &Site| {
            part(&scene, &scene.first, target);
            target.each(|node| scene.world.cut(&fronts.hint.addresses[0], node.address()));
        };
        let _target = release(&scene, Uplink::default(), strike).await;
        assert!(is_served_within(&scene, seconds(60)).await);
        let shown = texts(&delivered(&read_for(&mut session, seconds(10)).await, scene.stream));
        assert!(!shown.is_empty(), "the tail at the front was mute");
    });
}

#[test]
fn only_a_member_gets_a_parcel_and_only_from_a_source_that_is_parted() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, stranger) = (scene.member().await.key, key_of("stranger"));
        let gets_parcel = async |signer: &SecretKey, named: &SecretKey, site: &Site, tenure| {
            let (server, group, member) = (site.key(), scene.owner.id(), Some(named.public()));
            let word = signer.sign(Delivery { server, group, tenure, parcel: None, member });
            scene.wire(None).call((site, 0), &Request::Deliver(word)).await != Frame::Done
        };
        assert!(!gets_parcel(&member, &member, &scene.first, 0).await);
        let (target, wait) = strand(&scene).await;
        wait.abort();
        assert!(!gets_parcel(&member, &member, &scene.first, 0).await);
        sleep(seconds(10)).await;
        assert!(!gets_parcel(&member, &member, &target, 1).await);
        assert!(!gets_parcel(&stranger, &stranger, &scene.first, 0).await);
        assert!(!gets_parcel(&stranger, &member, &scene.first, 0).await);
        assert!(gets_parcel(&member, &member, &scene.first, 0).await);
    });
}

#[test]
fn a_member_carries_although_his_home_cannot_reach_the_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let member = scene.resident(&home).await;
        scene.join(&member).await;
        let (target, wait) = strand(&scene).await;
        wait.abort();
        part(&scene, &home, &target);
        sleep(seconds(8)).await;
        let began = Instant::now();
        member.group.send_text(scene.stream, "anyone there?").await.unwrap();
        assert!(began.elapsed() < seconds(12), "{:?}", began.elapsed());
    });
}

#[test]
fn an_open_tail_carries_a_parted_handoff_although_its_home_cannot_reach_the_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let mut session = scene.join(&scene.resident(&home).await).await;
        let strike = |target: &Site| {
            [&scene.first, &home].iter().for_each(|site| part(&scene, site, target));
            target.each(|node| scene.world.cut("owner:0", node.address()));
        };
        let target = release(&scene, <_>::default(), strike).await;
        read_for(&mut session, seconds(25)).await;
        assert!(target.status(0).groups == 1, "the tail carried nothing");
    });
}

#[test]
fn an_open_tail_goes_around_a_home_that_cannot_reach_the_groups_new_server() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, target) = (scene.home("home").await, scene.site("second").await);
        let mut session = scene.join(&scene.resident(&home).await).await;
        part(&scene, &home, &target);
        scene.owner.hand_off(&target.hint()).await.unwrap();
        scene.say("moved").await;
        let shown = texts(&delivered(&read_for(&mut session, seconds(25)).await, scene.stream));
        assert_eq!(shown, ["moved"]);
    });
}

/// K68
#[test]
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

/// K68
#[test]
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
