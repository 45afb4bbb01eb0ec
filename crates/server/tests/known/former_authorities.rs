//! A server that has handed a group on, and goes on signing for it.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_client::Error;
use guildhall_host::{Handler, Incoming, Response, Route};
use guildhall_protocol::{HandoffOutcome, Header, Policy};
use guildhall_server::Server;
use guildhall_server::peers::{PeerFrame, PeerRequest};

use crate::harness::*;
use crate::stage::*;

#[test]
#[should_panic(expected = "K61: the true history lacks a write with a receipt of tenure 0")]
fn a_member_who_missed_a_handoff_gets_no_receipt_from_the_former_authority() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        scene.first.settle().await;
        let before = scene.first.back_up();
        let second = scene.hand_off("second").await;
        sleep(seconds(600)).await;
        scene.first.restore(&before).await;

        member.group.add_hint(second.hint());
        let Ok(receipt) = member.group.send_text(scene.stream, "saved").await else { return };
        let saved = ids(&history(&scene.owner, scene.stream).await);
        assert!(
            saved.contains(&receipt.id()),
            "K61: the true history lacks a write with a receipt of tenure {}",
            receipt.header().tenure
        );
    });
}

#[test]
#[should_panic(expected = "K60: two servers gave receipts for position 4 of tenure 1")]
fn the_order_of_a_failed_handoff_is_of_no_use_an_hour_after_the_next() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, third) = (scene.member().await, scene.site("third").await);
        part(&scene, &scene.first, &third);
        let hint = third.hint();
        let (failed, with_the_order) = tokio::join!(scene.owner.hand_off(&hint), async {
            sleep(seconds(1)).await;
            assert!(scene.first.is_in_phase("sending a copy"));
            scene.first.back_up()
        });
        assert_eq!(failed, Err(Error::HandoffFailed(HandoffOutcome::Stalled)));
        let _second = scene.hand_off("second").await;
        let saved = scene.owner.send_text(scene.stream, "true").await.unwrap();
        sleep(HOUR).await;

        // The first server offers the old order again. The third is honest.
        scene.world.heal();
        scene.first.restore(&with_the_order).await;
        sleep(seconds(60)).await;
        let Ok(rival) = member.group.send_text(scene.stream, "false").await else { return };
        let place = |header: &Header| (header.position, header.tenure);
        let (position, tenure) = place(rival.header());
        assert!(
            place(saved.header()) != (position, tenure),
            "K60: two servers gave receipts for position {position} of tenure {tenure}"
        );
    });
}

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
