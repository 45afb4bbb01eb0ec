//! Nothing that a relay can alter in a request earns a refusal that its sender would believe.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_client::View;
use guildhall_protocol::*;

use crate::harness::*;

#[test]
fn no_byte_of_any_request_can_be_altered_into_a_statement_about_the_true_one() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, owner) = (scene.wire(None), key_of("owner"));
        let order = owner.sign(scene.owner.chain().unwrap().order(scene.first.key()));
        let hand_off = Operation::HandOff { order, target: scene.first.hint(), attempt: None };
        let others =
            [Operation::Heads, Operation::Homes, Operation::Offers { after: StreamId::ZERO }];
        let operations = every_read(scene.stream).into_iter().chain(others).chain([hand_off]);
        let submit = wire.submit(vec![wire.entry(&owner, scene.stream, text("once"))]);
        for request in operations.map(|it| wire.ask(&owner, it)).chain([submit]) {
            let ask = request.ask().map(|ask| ask.value.digest());
            let (digest, body) = (ask.or(request.submit().map(Tagged::digest)), request.to_bytes());
            let named = |frame: Frame| frame.statement().and_then(|signed| signed.value.request);
            assert_eq!(named(wire.call((&scene.first, 0), &request).await), digest);
            for at in 0..body.len() {
                let mut altered = body.to_vec();
                altered[at] ^= 1;
                let Ok(altered) = Request::from_bytes(&altered) else { continue };
                let answer = wire.call((&scene.first, 0), &altered).await;
                assert_ne!(named(answer), digest, "byte {at} of {request:?}");
            }
        }
    });
}

#[test]
fn a_join_whose_signature_the_home_spoils_goes_direct() {
    run(async {
        let scene = Arc::new(Scene::new(Policy::Full).await);
        let home = scene.home("home").await;
        let user = scene.resident(&home).await;
        let (shared, key, chain) = (scene.clone(), home.key(), scene.owner.chain().unwrap());
        home.alter(move |called, response| {
            let Some(mut ask) = called.request().and_then(|it| it.ask().cloned()) else {
                return response;
            };
            ask.signature.0[40] ^= 1;
            let (scene, chain) = (shared.clone(), Frame::Chain(chain.part(0, None)).to_bytes());
            let answer = async move {
                scene.wire(Some(key)).call((&scene.first, 0), &Request::Ask(ask)).await.to_bytes()
            };
            stream::iter([chain]).chain(stream::once(answer)).boxed()
        });
        let session = user.group.join(&scene.link, &View::default()).await.unwrap();
        assert!(!session.is_via_home());
    });
}
