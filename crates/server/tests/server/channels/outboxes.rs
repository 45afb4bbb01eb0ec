//! An outbox lands its items in channels as it does elsewhere.

use guildhall_client::Error;
use guildhall_protocol::{Policy, Refusal};

use crate::harness::*;

#[test]
fn an_item_outlasts_an_outage_in_a_channel_that_has_been_quiet_since_the_join() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channel, user) = (scene.channel(Policy::SinceJoin).await, scene.user());
        scene.post(channel, "before the join").await;
        scene.join_following(&user, &[channel]).await;
        scene.first.crash_all();
        user.group.outbox().add_text("id", channel, "late").await.unwrap();
        sleep(seconds(200)).await;
        scene.first.start_all().await;
        user.group.outbox().landed("id").await.unwrap();
        assert_eq!(super::read_texts(&user, channel).await, ["late"]);
    });
}

async fn lands_after_a_quota(has_returned: bool) -> bool {
    let mut config = config("first", 3);
    (config.quotas.bytes, config.quotas.newcomer_s) = (1 << 20, 0);
    let scene = Scene::configured(1, config, Policy::Full).await;
    let (channel, user) = (scene.channel(Policy::SinceJoin).await, scene.user());
    if has_returned {
        scene.join(&user).await;
        history(&user.group, channel).await;
        scene.owner.kick(scene.stream, user.id).await.unwrap();
    }
    scene.repeat(channel, "before the join", 3).await;
    scene.join(&user).await;
    let long = "x".repeat(60 << 10);
    for size in [60 << 10, 4 << 10] {
        while user.group.send_text(scene.stream, &long[..size]).await.is_ok() {}
    }
    let began = Instant::now();
    user.group.outbox().add_text("id", channel, &long).await.unwrap();
    let has_landed = user.group.outbox().landed("id").await.is_ok();
    assert!(!has_landed || began.elapsed() > seconds(130), "it was signed only once");
    has_landed
}

#[test]
fn an_item_outlasts_a_quota_in_a_channel_that_is_not_followed() {
    run(async { assert!(lands_after_a_quota(false).await) });
}

#[test]
#[should_panic(expected = "K2727: it was given up")]
fn it_does_so_too_for_a_device_that_read_there_in_an_earlier_stay() {
    run(async { assert!(lands_after_a_quota(true).await, "K2727: it was given up") });
}

#[test]
fn no_circle_is_said_to_be_made_under_the_id_of_a_message() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let outbox = scene.owner.outbox();
        outbox.add_text("id", scene.stream, "public").await.unwrap();
        let made = outbox.create_circle("id", "private", Policy::Full).await;
        assert_eq!(made, Err(Error::Refused(Refusal::Misplaced)));
    });
}
