//! What a home can do to its users by delay alone.

use futures::StreamExt;
use guildhall_client::View;
use guildhall_protocol::{Frame, Policy, Status, decode};

use crate::harness::*;

async fn resident() -> (Scene, Site, User) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let user = scene.resident(&home).await;
    scene.join(&user).await;
    (scene, home, user)
}

/// Release 0.1.0 left such a home in 10 s, but never one that passed its frames on slowly.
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
