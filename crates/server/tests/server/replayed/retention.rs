//! Retention treats all messages alike, and may be taken off again.

use guildhall_client::{Client, Environment, Options, View};
use guildhall_protocol::{Keyring, Policy, Rule, Setting, TailMode};

use super::one;
use crate::harness::*;

async fn expires(scene: &Scene) {
    sleep(seconds(11)).await;
    assert_eq!(texts(&history(&scene.owner, scene.stream).await), [""; 0]);
    within(seconds(40), "erasure", || scene.first.files_with(b"SECRET").is_empty()).await;
}

#[test]
fn a_message_from_an_outbox_expires() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.owner.set(scene.stream, Setting::RetentionS(Some(5))).await.unwrap();
        scene.owner.outbox().add_text("one", scene.stream, "SECRET").await.unwrap();
        scene.owner.outbox().landed("one").await.unwrap();
        expires(&scene).await;
    });
}

#[test]
fn a_message_under_a_replaced_key_expires() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let environment = Environment::from(&scene.world.node("eve:0").start(None));
        let client = Client::new(Keyring::generate([1; 16]), environment, Options::default());
        let group = client.join(&scene.link, &View::default()).await.unwrap().group().clone();
        let replaced = client.replacement(&[group]).await.unwrap();
        replaced.groups[0].send_text(scene.stream, "SECRET").await.unwrap();
        scene.owner.set(scene.stream, Setting::RetentionS(Some(5))).await.unwrap();
        expires(&scene).await;
    });
}

/// Whole blocks of commits that a reader of messages is not sent.
async fn pad(scene: &Scene) {
    for _ in 0..140 {
        scene.owner.invite(&[scene.stream], HOUR, None).await.unwrap();
    }
}

async fn is_joined_in_each_mode(scene: &Scene) {
    for mode in [TailMode::Full, TailMode::Messages, TailMode::Heads] {
        let view = View { tail: Some(mode), ..View::default() };
        scene.user().group.join(&scene.link, &view).await.unwrap();
    }
}

#[test]
fn a_retention_that_is_set_and_undone_stops_no_join() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        scene.say("old").await;
        pad(&scene).await;
        scene.owner.set(scene.stream, Setting::RetentionS(Some(2))).await.unwrap();
        sleep(seconds(10)).await;
        scene.owner.set(scene.stream, Setting::RetentionS(None)).await.unwrap();
        pad(&scene).await;
        scene.say("new").await;
        is_joined_in_each_mode(&scene).await;
    });
}

#[test]
fn a_purge_between_settings_that_undo_each_other_stops_no_join() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let set = async |setting| scene.owner.set(scene.stream, setting).await.unwrap();
        let old = scene.say("old").await;
        pad(&scene).await;
        set(Setting::Rule(Rule::Guarded(false))).await;
        scene.owner.purge(scene.stream, one(old..old + 1)).await.unwrap();
        set(Setting::Rule(Rule::Guarded(true))).await;
        pad(&scene).await;
        set(Setting::History(Policy::Full)).await;
        let view = View { tail: Some(TailMode::Messages), ..View::default() };
        scene.owner.resume(&view).await.unwrap();
        is_joined_in_each_mode(&scene).await;
    });
}
