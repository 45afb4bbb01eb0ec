//! Floods of writes that stay within the limits for one user and for large writes.

use futures::StreamExt;
use futures::future::join_all;
use guildhall_host::{Handler, Incoming, Route};
use guildhall_protocol::{Frame, Policy, Request};

use crate::harness::*;

fn largest_request(user: &User) -> Request {
    user.tap.requests().into_iter().max_by_key(|request| request.to_bytes().len()).unwrap()
}

#[test]
fn many_users_writes_to_a_dead_authority_leave_their_home_room_for_others() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, second) = (scene.home("home").await, scene.site("second").await);
        let (honest, long) = (scene.resident(&home).await, text(&"x".repeat(60_000)));
        let other = honest.group.client().found(&second.hint(), "Other", Policy::Full).await;
        let (other, mut large) = (other.unwrap(), Vec::new());
        other.write(other.id().stream(), long.clone()).await.unwrap();
        for _ in 0..10 {
            let pest = scene.resident(&home).await;
            scene.join(&pest).await;
            let entries = join_all((0..16).map(|_| pest.group.sign(scene.stream, long.clone())));
            let entries = entries.await.into_iter().map(Result::unwrap);
            pest.group.submit(entries.collect()).await.unwrap();
            large.push(largest_request(&pest));
        }
        scene.first.crash_all();
        let (wire, at, modest) = (scene.wire(None), (&home, 0), largest_request(&honest));
        assert!(matches!(wire.call(at, &modest).await, Frame::Verdicts(_)));
        let answer = tokio::select! {
            _ = join_all(large.iter().cycle().take(300).map(|it| wire.call(at, it))) => unreachable!(),
            answer = async { (sleep(seconds(1)).await, wire.call(at, &modest).await).1 } => answer,
        };
        assert!(!is_busy(&answer), "ten accounts have filled their home's room for large requests");
    });
}

#[test]
fn one_groups_small_writes_keep_no_other_from_their_log() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, wire, short) = (&scene.first, scene.wire(None), text(&"x".repeat(8000)));
        let other = scene.user().group.client().found(&site.hint(), "Other", Policy::Full).await;
        let (other, pest) = (other.unwrap(), scene.member().await);
        let circle = pest.group.create_circle("mine", Policy::Full).await.unwrap();
        let link =
            guildhall_testhost::Uplink { bits_per_s: Some(100_000_000), ..Default::default() };
        site.each(|node| scene.world.set_uplink(&[node.address()], link));
        let time_a_write = async || {
            sleep(ms(500)).await;
            let began = Instant::now();
            other.send_text(other.id().stream(), "hello").await.unwrap();
            began.elapsed()
        };
        assert!(time_a_write().await < ms(100));
        // They are in the replica already, so only the log's copies cross the slow links.
        let flood = join_all([scene.stream, circle].repeat(4000).into_iter().map(|stream| {
            let body = wire.submit(vec![wire.entry(&pest.key, stream, short.clone())]);
            let request = Incoming {
                origin: None,
                probe: None,
                caller: None,
                route: Route::Client,
                body: body.to_bytes(),
            };
            site.server(site.leader()).handle(request).count()
        }));
        let (_, wait) = tokio::join!(flood, time_a_write());
        assert!(
            wait < seconds(1),
            "another group's write waited behind a flood of small ones: {wait:?}"
        );
    });
}
