//! What a home can do to its users by delay alone.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_client::View;
use guildhall_host::{Handler, Incoming, Response};
use guildhall_protocol::{Frame, Policy, Relayed, Request, Status, decode};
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
#[should_panic(expected = r#"K66: the stream has ["second", "first"]"#)]
fn a_home_cannot_reorder_a_users_writes() {
    run(async {
        let (scene, home, user) = resident().await;
        home.node(0).serve(Arc::new(Reordering(home.server(0))));
        let write = |body| user.group.send_text(scene.stream, body);
        let (first, second) = tokio::join!(write("first"), write("second"));
        assert!(first.is_ok() && second.is_ok(), "{first:?}, {second:?}");
        let said = texts(&history(&scene.owner, scene.stream).await);
        assert!(said == ["first", "second"], "K66: the stream has {said:?}");
    });
}

/// Release 0.2.0 went around such a home in 14.5 s.
#[test]
#[should_panic(expected = "K66: the home held a write for over 14.5 s")]
fn a_home_that_says_to_wait_leaves_a_request_time_to_go_direct() {
    run(async {
        let (scene, home, user) = resident().await;
        let waiting =
            async |()| (sleep(ms(900)).await, Frame::Status(Status::Waiting).to_bytes()).1;
        home.alter(move |_, _| stream::repeat(()).then(waiting).boxed());
        let began = Instant::now();
        user.group.send_text(scene.stream, "held").await.unwrap();
        let took = began.elapsed();
        assert!(took <= ms(14_500), "K66: the home held a write for over 14.5 s: {took:?}");
    });
}

/// Release 0.1.0 left such a home in 10 s.
#[test]
#[should_panic(expected = "K66: the home muted a tail for 50 s")]
fn a_home_cannot_make_a_busy_stream_look_idle_for_long() {
    run(async {
        let (scene, home, user) = resident().await;
        let mute = |frame: bytes::Bytes| match decode(&frame[4..]) {
            Ok(Frame::Tail(_)) => Frame::Status(Status::Idle).to_bytes(),
            _ => frame,
        };
        home.alter(move |_, response| response.map(mute).boxed());
        let mut session = user.group.resume(&View::default()).await.unwrap();
        catch_up(&mut session).await;
        assert!(session.is_via_home());
        let last = scene.say("news").await;
        let has_come = timeout(seconds(50), reach(&mut session, scene.stream, last)).await.is_ok();
        assert!(has_come, "K66: the home muted a tail for 50 s");
    });
}
