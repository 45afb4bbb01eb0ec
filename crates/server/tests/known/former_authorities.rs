//! A server that has handed a group on, and goes on signing for it.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::{Frame, Handoff, Policy, Record};
use guildhall_server::Server;
use guildhall_server::peers::{PeerFrame, PeerRequest};

use crate::harness::*;
use crate::stage::*;

/// A target that never gets the homes' cards.
struct NoCards(Arc<Server>);

impl Handler for NoCards {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        match (request.route, PeerRequest::from_bytes(&request.body)) {
            (Route::Server, Ok(PeerRequest::Cards { .. })) => {
                stream::iter([PeerFrame::Yes.to_bytes()]).boxed()
            }
            _ => self.0.clone().handle(request),
        }
    }
}

#[test]
#[should_panic(expected = "K6: a home relayed a receipt of tenure 0 after the handoff")]
fn a_small_home_hears_of_a_handoff_although_the_source_keeps_its_card_from_the_target() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let mut large = Vec::new();
        for name in ["one", "two", "three"] {
            large.push(scene.home(name).await);
            for _ in 0..2 {
                scene.join(&scene.resident(&large[large.len() - 1]).await).await;
            }
        }
        let (small, second) = (scene.home("small").await, scene.site("second").await);
        let user = scene.resident(&small).await;
        scene.join(&user).await;
        for at in second.replicas() {
            second.node(at).serve(Arc::new(NoCards(second.server(at))));
        }
        sleep(seconds(120)).await;
        let before = scene.first.back_up();
        scene.owner.hand_off(&second.hint()).await.unwrap();
        // The source goes on as if it had not, and listens to nobody who knows better.
        large.iter().for_each(|home| part(&scene, &scene.first, home));
        scene.first.restore(&before).await;
        sleep(seconds(120)).await;

        let Ok(receipt) = user.group.send_text(scene.stream, "saved").await else { return };
        let tenure = receipt.header().tenure;
        assert!(tenure == 1, "K6: a home relayed a receipt of tenure {tenure} after the handoff");
    });
}

/// The owner stopped waiting, orders the next handoff from another device, and no member has a home.
#[test]
#[should_panic(expected = "K60: a target that promised an hour ago serves a second tenure 1")]
fn a_promise_is_of_no_use_an_hour_after_the_next_handoff_although_nobody_tells_its_target() {
    run(async {
        let mut scene = Scene::new(Policy::Full).await;
        let other = scene.device(&key_of("owner"), <_>::default());
        let (third, wait, disks) = promise_and_part(&scene).await;
        wait.abort();
        scene.owner = other.group.clone();
        sleep(seconds(60)).await;
        let is_taken = is_taken_late(&scene, &third, &disks).await;
        assert!(!is_taken, "K60: a target that promised an hour ago serves a second tenure 1");
    });
}

#[test]
#[should_panic(expected = "K60: a member took a branch from the order of a failed handoff")]
fn a_member_takes_no_branch_that_a_source_and_a_target_sign_from_a_failed_order() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, chain) = (scene.member().await, scene.owner.chain().unwrap());
        let (target, outgoing) =
            (Mock::start(&scene, "mock", "mock:0"), scene.tenure_key(&scene.first, 0));
        assert!(scene.owner.hand_off(&target.hint).await.is_err());
        let _second = scene.hand_off("second").await;
        sleep(HOUR).await;

        let order = key_of("owner").sign(chain.order(target.hint.server));
        let PeerFrame::Accepted { succession, card, .. } = acceptance(order) else {
            unreachable!()
        };
        let record = Record::Handoff(Handoff::release(succession, &outgoing));
        let rival = (*chain).clone().appended(&[record]).unwrap();
        let shown = Frame::Chain(rival.part(0, Some(card))).to_bytes();
        scene.first.alter(move |_, _| stream::iter([shown.clone()]).boxed());
        let _ = member.group.snapshot().await;
        let is_taken = member.group.chain().as_deref() == Some(&rival);
        assert!(!is_taken, "K60: a member took a branch from the order of a failed handoff");
    });
}
