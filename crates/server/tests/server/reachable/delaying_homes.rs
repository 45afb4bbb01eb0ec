//! What a home can do to its users by delay alone.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use guildhall_client::Writer;
use guildhall_host::{Handler, Incoming, Response};
use guildhall_protocol::{Frame, Policy, Relayed, Request, Status};
use guildhall_server::Server;

use crate::harness::*;

async fn resident() -> (Scene, Site, User) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let user = scene.resident(&home).await;
    scene.join(&user).await;
    (scene, home, user)
}

/// Before each request, submits its last entry alone, and then all of them backwards. It tries both
/// with the sealed signatures and without.
struct Reordering(Arc<Server>);

fn reordered(body: &[u8], (is_alone, is_sealed): (bool, bool)) -> Option<Bytes> {
    let mut request = Request::from_bytes(body).ok()?;
    let Request::ViaHome { request: Relayed::Submit(submit), .. } = &mut request else {
        return None;
    };
    submit.entries.reverse();
    submit.entries.truncate(if is_alone { 1 } else { usize::MAX });
    submit.sealed.take_if(|_| !is_sealed);
    Some(request.to_bytes())
}

impl Handler for Reordering {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let ways = [(true, true), (true, false), (false, true), (false, false)];
        let early =
            Vec::from_iter(ways.into_iter().filter_map(|way| reordered(&request.body, way)));
        let (home, caller, route) = (self.0.clone(), request.caller, request.route);
        let send = move |body| {
            home.clone().handle(Incoming { origin: None, probe: None, caller, route, body })
        };
        let done = stream::iter(early).flat_map(send).count();
        stream::once(done).map(move |_| self.0.clone().handle(request.clone())).flatten().boxed()
    }
}

#[test]
fn a_home_cannot_reorder_a_users_writes() {
    run(async {
        let (scene, home, user) = resident().await;
        home.node(0).serve(Arc::new(Reordering(home.server(0))));
        let write = |body| user.group.send_text(scene.stream, body);
        let (first, second) = tokio::join!(write("first"), write("second"));
        assert!(first.is_ok() && second.is_ok(), "{first:?}, {second:?}");
        let said = texts(&history(&scene.owner, scene.stream).await);
        assert!(said == ["first", "second"], "the stream has {said:?}");
    });
}

#[test]
fn nor_can_it_reorder_the_entries_of_a_submit_or_a_writer() {
    for is_writers in [false, true] {
        run(async {
            let (scene, home, user) = resident().await;
            home.node(0).serve(Arc::new(Reordering(home.server(0))));
            // A writer needs two requests for so many.
            let bodies =
                Vec::from_iter((0..if is_writers { 300 } else { 3 }).map(|it| format!("{it}")));
            let signing = bodies.iter().map(|body| user.group.sign(scene.stream, text(body)));
            let entries = try_join_all(signing).await.unwrap();
            if is_writers {
                let writer = Writer::new(user.group.clone());
                try_join_all(entries.into_iter().map(|entry| writer.commit(entry))).await.unwrap();
            } else {
                assert_eq!(user.group.submit(entries).await.unwrap().results().len(), 3);
            }
            assert_eq!(texts(&history(&scene.owner, scene.stream).await), bodies);
        });
    }
}

/// The entries are sealed to the tenure that has ended, so the next one can take only the first.
#[test]
fn a_submit_that_meets_a_handoff_has_a_verdict_for_each_entry() {
    run(async {
        let (scene, _home, user) = resident().await;
        let bodies = ["first", "second", "third"];
        let entries = try_join_all(bodies.map(|it| user.group.sign(scene.stream, text(it)))).await;
        let _second = scene.hand_off("second").await;
        let verdicts = user.group.submit(entries.unwrap()).await.unwrap();
        assert_eq!(verdicts.results().iter().flatten().count(), 3);
        assert_eq!(texts(&history(&scene.owner, scene.stream).await), bodies);
    });
}

#[test]
fn a_home_that_says_to_wait_leaves_a_request_time_to_go_direct() {
    run(async {
        let (scene, home, user) = resident().await;
        let waiting =
            async |()| (sleep(ms(900)).await, Frame::Status(Status::Waiting).to_bytes()).1;
        home.alter(move |_, _| stream::repeat(()).then(waiting).boxed());
        let began = Instant::now();
        user.group.send_text(scene.stream, "held").await.unwrap();
        let took = began.elapsed();
        assert!(took <= ms(14_500), "the home held a write for over 14.5 s: {took:?}");
    });
}

/// The writes leave direct and together, and the client returns to its home while they wait.
#[test]
fn nor_can_it_reorder_writes_that_first_went_direct() {
    run(async {
        let (scene, home, user) = resident().await;
        home.crash_all();
        user.group.send_text(scene.stream, "direct").await.unwrap();
        home.start_all().await;
        home.node(0).serve(Arc::new(Reordering(home.server(0))));
        scene.first.each(|node| scene.world.cut(node.address(), user.node.address()));
        let write = |body| user.group.send_text(scene.stream, body);
        let (first, second, third) = tokio::join!(write("first"), write("second"), write("third"));
        assert!(
            first.is_ok() && second.is_ok() && third.is_ok(),
            "{first:?}, {second:?}, {third:?}"
        );
        let said = texts(&history(&scene.owner, scene.stream).await);
        assert_eq!(said, ["direct", "first", "second", "third"]);
    });
}
