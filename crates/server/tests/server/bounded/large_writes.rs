//! One user's large writes cost other groups neither their room nor their turn.

use futures::StreamExt;
use futures::future::join_all;
use guildhall_client::View;
use guildhall_host::{Handler, Incoming, Route};
use guildhall_protocol::{Frame, Policy, Request};
use guildhall_testhost::Uplink;

use crate::bounded::growth::other_group;
use crate::harness::*;

/// The largest request that `user` has sent.
fn largest_request(user: &User) -> Request {
    user.tap.requests().into_iter().max_by_key(|request| request.to_bytes().len()).unwrap()
}

#[test]
fn one_users_writes_to_a_dead_authority_leave_their_home_room_for_others() {
    // The writes are for one group, or for many.
    for groups in [1, 10] {
        run(async move {
            let scene = Scene::new(Policy::Full).await;
            let (home, second) = (scene.home("home").await, scene.site("second").await);
            let (pest, honest) = (scene.resident(&home).await, scene.resident(&home).await);
            let other = scene.owner.client().found(&second.hint(), "Other", Policy::Full).await;
            let (other, long) = (other.unwrap(), text(&"x".repeat(60_000)));
            let link = other.invite(&[other.id().stream()], seconds(600), None).await.unwrap();
            let joined = honest.group.client().invited(&link);
            joined.join(&link, &View::default()).await.unwrap();
            joined.write(other.id().stream(), long.clone()).await.unwrap();
            for _ in 0..groups {
                let group = other_group(&scene).await;
                let stream = group.id().stream();
                let link = group.invite(&[stream], seconds(600), None).await.unwrap();
                let group = pest.group.client().invited(&link);
                group.join(&link, &View::default()).await.unwrap();
                let entries = join_all((0..16).map(|_| group.sign(stream, long.clone()))).await;
                group.submit(entries.into_iter().map(Result::unwrap).collect()).await.unwrap();
            }

            scene.first.crash_all();
            let (wire, modest) = (scene.wire(None), largest_request(&honest));
            let mut large = pest.tap.requests();
            large.retain(|request| request.to_bytes().len() > 900_000);
            let flood =
                join_all(large.iter().cycle().take(300).map(|it| wire.call((&home, 0), it)));
            let answer = tokio::select! {
                _ = flood => unreachable!(),
                answer = async { (sleep(seconds(1)).await, wire.call((&home, 0), &modest).await).1 } => answer,
            };
            assert!(matches!(answer, Frame::Verdicts(_)), "another user's write gets {answer:?}");
        });
    }
}

#[test]
fn one_groups_large_writes_keep_no_other_from_their_log() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (site, wire) = (&scene.first, scene.wire(None));
        let (other, long) = (other_group(&scene).await, "x".repeat(60_000));
        let mut requests = Vec::new();
        for _ in 0..20 {
            let pest = scene.member().await;
            let circle = pest.group.create_circle("mine", Policy::Full).await.unwrap();
            let entries = (0..16).map(|_| wire.entry(&pest.key, circle, text(&long)));
            requests.push(wire.submit(entries.collect()));
        }
        let link = Uplink { bits_per_s: Some(100_000_000), ..Uplink::default() };
        site.each(|node| scene.world.set_uplink(&[node.address()], link));
        let at = site.server(site.leader());
        // They are in the replica already, so only the log's copies cross the slow links.
        let flood = join_all(requests.iter().cycle().take(300).map(|request| {
            let request = Incoming {
                origin: None,
                probe: None,
                caller: None,
                route: Route::Client,
                body: request.to_bytes(),
            };
            at.clone().handle(request).count()
        }));
        let (mut others, owner) = (scene.wire(None), key_of("another owner"));
        others.group = other.id();
        let writes = async {
            sleep(ms(500)).await;
            for said in [&long, "short"] {
                let entry = others.entry(&owner, other.id().stream(), text(said));
                let (began, request) = (Instant::now(), others.submit(vec![entry]));
                let answer = others.call((site, site.leader()), &request).await;
                assert!(matches!(answer, Frame::Verdicts(_)), "another group gets {answer:?}");
                assert!(began.elapsed() < seconds(2), "it waits {:?}", began.elapsed());
            }
        };
        tokio::select! {
            () = async { (flood.await, std::future::pending().await).1 } => {}
            () = writes => {}
        }
    });
}
