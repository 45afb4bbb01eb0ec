//! A home that lies about the wait cannot hold a user.

use futures::{StreamExt, stream};
use guildhall_protocol::{Frame, Overload, Policy, Request, Status};

use crate::harness::*;

/// How long a join takes whose home says only `status`, again and again.
async fn join_behind(seed: u64, status: impl Fn(&Scene) -> Status) -> Duration {
    let scene = Scene::seeded(seed, Policy::Full).await;
    let home = scene.home("home").await;
    let (user, frame) = (scene.resident(&home).await, Frame::Status(status(&scene)).to_bytes());
    home.alter(move |called, response| match called.request() {
        Some(Request::ViaHome { .. }) => {
            let say = async |frame| (sleep(ms(100)).await, frame).1;
            stream::repeat(frame.clone()).then(say).boxed()
        }
        _ => response,
    });
    let began = Instant::now();
    scene.join(&user).await;
    began.elapsed()
}

#[test]
fn a_forged_word_of_overload_holds_a_user_no_longer_than_a_plain_wait() {
    let forged = |scene: &Scene| {
        let wire = scene.wire(None);
        Status::Overloaded(Overload::sign(&key_of("home"), (wire.group, 0), wire.now()))
    };
    for seed in 0..8 {
        let took = run(join_behind(seed, forged));
        assert!((seconds(8)..seconds(15)).contains(&took), "{took:?}");
    }
}

#[test]
fn a_home_that_says_that_its_link_is_full_is_gone_around_at_once() {
    let took = run(join_behind(1, |_| Status::Congested));
    assert!(took < seconds(2), "{took:?}");
}
