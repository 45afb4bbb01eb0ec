//! What a home can do to its users by delay alone.

use std::sync::Arc;

use futures::{StreamExt, stream};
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

/// Has the last entry of each request committed first.
struct Reordering(Arc<Server>);

impl Handler for Reordering {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let mut early = Request::from_bytes(&request.body);
        let Ok(Request::ViaHome { request: Relayed::Submit(submit), .. }) = &mut early else {
            return self.0.clone().handle(request);
        };
        submit.entries = submit.entries.split_off(submit.entries.len() - 1);
        let body = early.unwrap().to_bytes();
        let early = Incoming { caller: request.caller, route: request.route, body };
        let done = self.0.clone().handle(early).count();
        stream::once(done)
            .map(move |_| self.0.clone().handle(Incoming { body: request.body.clone(), ..request }))
            .flatten()
            .boxed()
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
