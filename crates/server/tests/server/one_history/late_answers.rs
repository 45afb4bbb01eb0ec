//! A former authority answers a request that it kept open over its handoff. What the home has had
//! from the next tenure must not show, in bytes or in time.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream};
use guildhall_client::View;
use guildhall_host::Route;
use guildhall_protocol::{
    Hash, Head, MapProof, Opening, Page, Policy, Slot, Slots, Span, Statement, StreamSnapshot, Tip,
};
use guildhall_server::peers::SiblingRequest;
use guildhall_trunk::{Class, Down, Held, HeldStream, Thin, Up, ViaReplica};
use tokio::sync::Notify;

use crate::harness::*;

/// An answer that leaves out the slot at `head`, which its sender has never seen.
fn leaving_out(scene: &Scene, head: Head) -> Down {
    let (group, key) = (scene.owner.id(), key_of("first"));
    let entry = scene.wire(None).entry(&key, head.stream, text("a guess")).entry;
    let slots = Slots::from_iter([&Slot::Full { time: 0, entry, changes: Vec::new() }]);
    let opening =
        Opening { position: head.position, ..Tip::start(group, head.stream, 0).opening() };
    let page = Page {
        skips: <_>::default(),
        span: Span { opening, slots, closing: Vec::new() },
        purges: Vec::new(),
    };
    let part = StreamSnapshot {
        below_floor: None,
        warrants: Vec::new(),
        head: None,
        settings: Arc::default(),
        membership: MapProof(Vec::new()),
        seal: None,
        known: None,
        page: Some(page),
    };
    let runs = Vec::from_iter(Some(head.position..head.position + 1));
    let streams = [(head.stream, HeldStream { runs, ..HeldStream::default() })].into();
    let statement = key.sign(Statement::of_tail(group, 0, 0, head));
    Down::Thin(Box::new(Thin::new(
        statement,
        (vec![part], &[Hash::ZERO]),
        &Held { streams, ..Held::default() },
    )))
}

#[test]
fn a_former_authority_cannot_time_a_circles_commits_by_an_answer_that_waits_for_them() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let (insider, puppet) = (scene.resident(&home).await, scene.resident(&home).await);
        drop(scene.join(&insider).await);
        let circle = scene.circle(&[&insider]).await;
        let _session = insider.group.resume(&View::default()).await.unwrap();
        let last = scene.owner.send_text(circle, "before").await.unwrap().header().head();
        sleep(seconds(1)).await;

        // The seal and one message come first.
        let answer = leaving_out(&scene, Head { position: last.position + 3, ..last }).to_bytes();
        let (gate, meter) = (Arc::new(Notify::new()), Meter::default());
        let (opened, counter) = (gate.clone(), meter.clone());
        scene.first.alter(move |called, response| {
            let is_first = called.is_open() && counter.calls(Called::is_open).is_empty();
            let response = counter.count(called, response);
            let (opened, answer) = (opened.clone(), answer.clone());
            let late = async move { opened.notified().map(|()| answer).await };
            if is_first { stream::once(late).boxed() } else { response }
        });
        let mut wire = scene.wire(None);
        wire.via = Some(home.key());
        let request = wire.ask(&puppet.key, open(vec![whole(circle)], None));
        let _reply = wire.begin((&home, 0), &request).await;
        sleep(ms(100)).await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
        scene.owner.send_text(circle, "one").await.unwrap();
        sleep(seconds(1)).await;

        gate.notify_one();
        sleep(seconds(3)).await;
        let before = meter.calls(Called::is_open).len();
        scene.owner.send_text(circle, "two").await.unwrap();
        sleep(seconds(1)).await;
        assert!(before > 0, "the request never reached the former authority");
        assert_eq!(meter.calls(Called::is_open).len(), before);
    });
}

#[test]
fn a_sibling_that_lags_shows_neither_a_former_authority_nor_a_rival_what_the_home_holds() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let user = scene.resident(&home).await;
        let _session = scene.join(&user).await;
        scene.owner.hand_off(&second.hint()).await.unwrap();
        scene.say("LATER").await;
        sleep(seconds(1)).await;

        let mut wire = scene.wire(Some(home.key()));
        wire.via = Some(home.key());
        let request = passed(&wire.ask(&user.key, open(vec![whole(scene.stream)], None)));
        let [past, present] = [0, 1].map(|it| scene.owner.chain().unwrap().tenures()[it].record);
        let mut named = Vec::new();
        for (site, tenure, record) in
            [(&second, 1, present), (&scene.first, 0, past), (&second, 1, Hash([7; 32]))]
        {
            let (meter, record, request) = (site.meter(), Some(record), request.clone());
            let up = Up::Pass {
                tenure,
                record,
                time_left_ms: u32::MAX,
                request,
                held: None,
                opening: None,
                more: Vec::new(),
                card: None,
            };
            let via = ViaReplica {
                authority: site.key(),
                owner: 0,
                ranked: None,
                card: None,
                class: Class::Join(user.id),
                up,
            };
            wire.raw((&home, 0), Route::Sibling, SiblingRequest::Trunk(via).to_bytes()).await;
            named.extend(meter.calls(Called::is_open).iter().map(|called| match called.up() {
                Some(Up::Pass { held: Some(held), .. }) => held.streams.len(),
                _ => 0,
            }));
        }
        assert_eq!(named, [1, 0, 0]);
    });
}
