//! A home sends a request again when its authority falls silent, changes its addresses or hands off.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::{FutureExt, StreamExt, stream};
use guildhall_host::Response;
use guildhall_protocol::{
    Content, Frame, Open, Operation, Policy, Problem, Profile, Request, Verdict,
};

use crate::harness::*;

/// A group, a home, a member there whose trunk is open, and a caller who goes through that home.
async fn through_a_home() -> (Scene, Site, User, Wire) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let member = scene.resident(&home).await;
    scene.join(&member).await;
    let mut wire = scene.wire(None);
    wire.via = Some(home.key());
    (scene, home, member, wire)
}

/// The answer behind any news of the chain.
async fn answer(wire: &Wire, home: &Site, request: &Request) -> Frame {
    let mut reply = wire.begin((home, 0), request).await;
    let (bytes, _) = timeout(seconds(60), drain(&mut reply, HOUR)).await.expect("an end");
    let mut frames = guildhall_host::Frames::new(stream::iter([Ok(bytes.into())]).boxed(), 1 << 20);
    let mut last = None;
    while let Some(frame) = frames.next().await.unwrap() {
        last = Some(guildhall_protocol::decode(&frame).unwrap());
    }
    last.expect("an answer")
}

fn busy() -> Response {
    stream::iter([Frame::Problem(Problem::Busy { retry_after_ms: 200 }).to_bytes()]).boxed()
}

/// Does all that `response` stands for, and says nothing.
fn lost(response: Response) -> Response {
    response.filter(|_| std::future::ready(false)).boxed()
}

fn is_write(called: &Called) -> bool {
    matches!(called.request(), Some(Request::Submit(_))) && called.caller.is_some()
}

#[test]
fn an_authority_that_publishes_fewer_addresses_is_followed_to_them() {
    for unreached in 0..3 {
        run(async {
            let (mut scene, home, member, wire) = through_a_home().await;
            scene.first.crash_all();
            scene.first.config.addresses = vec![format!("first:{}", (unreached + 1) % 3)];
            scene.world.cut("home:0", &format!("first:{unreached}"));
            sleep(seconds(3)).await;
            let write = wire.submit(vec![wire.entry(&member.key, scene.stream, text("waited"))]);
            let (answer, ()) = tokio::join!(answer(&wire, &home, &write), scene.first.start_all());
            assert!(matches!(verdicts(&answer), [Verdict::Committed(_)]));
        });
    }
}

#[test]
fn a_write_whose_first_answer_was_lost_is_not_answered_busy() {
    for is_join in [false, true] {
        run(async {
            let (scene, home, member, wire) = through_a_home().await;
            let newcomer = scene.resident(&home).await;
            let is_first = Arc::new(AtomicBool::new(true));
            scene.first.alter(move |called, response| {
                match is_write(&called) || called.is_open() {
                    true if is_first.swap(false, Ordering::Relaxed) => lost(response),
                    true => busy(),
                    false => response,
                }
            });
            let profile = Profile { home: Some(home.key()), ..Profile::default() };
            let join = Content::join(
                wire.group,
                scene.stream,
                &scene.link.invites[0].1,
                newcomer.id,
                profile,
            );
            let joins = vec![wire.entry(&newcomer.key, scene.stream, join)];
            let request = match is_join {
                true => wire.ask(&newcomer.key, Operation::Open(Open { joins, ..Open::default() })),
                false => wire.submit(vec![wire.entry(&member.key, scene.stream, text("saved"))]),
            };
            let before = history(&scene.owner, scene.stream).await.len();
            assert_eq!(answer(&wire, &home, &request).await, Frame::Problem(Problem::Unavailable));
            assert!(is_busy(&answer(&wire, &home, &request).await), "sent once, it did nothing");
            scene.first.alter(|_, response| response);
            assert_eq!(history(&scene.owner, scene.stream).await.len(), before + 1);
        });
    }
}

#[test]
fn a_write_that_is_carried_on_to_the_next_tenure_is_not_answered_busy() {
    run(async {
        let (scene, home, member, wire) = through_a_home().await;
        let second = scene.site("second").await;
        // As when the release lands between a commit and its answer.
        let (moved, redirect) = futures::channel::oneshot::channel();
        let redirect = redirect.map(Result::unwrap).shared();
        scene.first.alter(move |called, response| match is_write(&called) {
            true => lost(response).chain(redirect.clone().into_stream()).boxed(),
            false => response,
        });
        second.alter(|called, response| if is_write(&called) { busy() } else { response });
        let write = wire.submit(vec![wire.entry(&member.key, scene.stream, text("saved"))]);
        let (answer, ()) = tokio::join!(answer(&wire, &home, &write), async {
            sleep(ms(500)).await;
            scene.owner.hand_off(&second.hint()).await.unwrap();
            let chain = scene.owner.chain().unwrap().part(0, None);
            moved.send(Frame::Chain(chain).to_bytes()).unwrap();
        });
        assert_eq!(texts(&history(&scene.owner, scene.stream).await), ["saved"]);
        assert_eq!(answer, Frame::Problem(Problem::Unavailable));
    });
}
