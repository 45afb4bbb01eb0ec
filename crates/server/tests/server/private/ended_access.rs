//! Whatever ends a reader's access ends it at its own moment, however far a tail lags, and ends no later grant.

use futures::{StreamExt, stream};
use guildhall_client::{Error, View};
use guildhall_host::{Reply, Response};
use guildhall_protocol::{Content, Frame, Keyring, Open, Operation, Policy, StreamId, TailMode};
use guildhall_trunk::Up;
use tokio::sync::watch;

use crate::harness::*;

/// Has `site` take no further frame of the responses that it `picks` while the result is set, as if
/// their readers had stopped.
fn stalling(site: &Site, picks: fn(&Called) -> bool) -> watch::Sender<bool> {
    let (stall, is_stalled) = watch::channel(false);
    site.alter(move |called, response| {
        let next = |(mut response, mut is_stalled): (Response, watch::Receiver<bool>)| async move {
            loop {
                is_stalled.wait_for(|it| !it).await.ok()?;
                tokio::select! {
                    biased;
                    _ = is_stalled.changed() => {}
                    frame = response.next() => return Some((frame?, (response, is_stalled))),
                }
            }
        };
        match picks(&called) {
            true => stream::unfold((response, is_stalled.clone()), next).boxed(),
            false => response,
        }
    });
    stall
}

fn is_tail(called: &Called) -> bool {
    let operation = called.request().and_then(|it| Some(it.ask()?.value.operation.clone()));
    matches!(operation, Some(Operation::Open(Open { tail: Some(_), .. })))
}

/// A new member's tail at `site`, which is their home unless it is the authority.
async fn tail_at(scene: &Scene, site: &Site) -> (User, Reply) {
    let via = Some(site.key()).filter(|key| *key != scene.first.key());
    let user = if via.is_some() { scene.resident(site).await } else { scene.user() };
    user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
    let mut wire = scene.wire(None);
    wire.via = via;
    let ask = wire.ask(&user.key, open(Vec::new(), Some(TailMode::Full)));
    let mut tail = wire.begin((site, 0), &ask).await;
    while Frame::snapshot_heads(&tail.next().await.unwrap().unwrap()).is_none() {}
    (user, tail)
}

async fn block_and_talk(scene: &Scene, user: &User) {
    scene.say("before").await;
    let server = scene.first.server(0);
    let admin = server.admin().await.unwrap();
    admin.block_users(&[user.id.to_string()], Some(String::new())).await.unwrap();
    scene.say("SECRET").await;
    sleep(ms(500)).await;
}

async fn assert_shut_out(mut blocked: Reply, mut other: Reply) {
    let (bytes, has_ended) = drain(&mut blocked, seconds(20)).await;
    assert_eq!((contains(&bytes, b"SECRET"), has_ended), (false, true));
    assert!(contains(&drain(&mut other, seconds(1)).await.0, b"SECRET"));
}

/// `settled_ms` is how long the tail has run when its reader stops.
fn block_a_stalled_tail(has_home: bool, settled_ms: u64) {
    run(async move {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let site = if has_home { &home } else { &scene.first };
        let (_, other) = tail_at(&scene, site).await;
        let stall = stalling(site, is_tail);
        let (user, tail) = tail_at(&scene, site).await;
        sleep(ms(settled_ms)).await;
        stall.send_replace(true);
        block_and_talk(&scene, &user).await;
        stall.send_replace(false);
        assert_shut_out(tail, other).await;
    });
}

#[test]
fn a_direct_tail_that_lags_shows_nothing_from_after_a_block() {
    block_a_stalled_tail(false, 500);
}

#[test]
fn a_tail_that_lags_at_a_home_shows_nothing_from_after_a_block() {
    block_a_stalled_tail(true, 500);
}

#[test]
fn a_tail_that_begins_only_after_a_block_shows_nothing() {
    block_a_stalled_tail(true, 0);
    block_a_stalled_tail(false, 0);
}

#[test]
fn a_backfill_that_overtakes_the_word_of_a_block_is_not_shared_with_the_blocked() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let trunk = stalling(&scene.first, |called| matches!(called.up(), Some(Up::Open { .. })));
        let first = stalling(&home, is_tail);
        let (_, other) = tail_at(&scene, &home).await;
        let second = stalling(&home, is_tail);
        let (user, tail) = tail_at(&scene, &home).await;
        sleep(ms(500)).await;
        let _ = [&first, &second].map(|tail| tail.send_replace(true));
        scene.say("older than the home holds").await;
        sleep(seconds(10)).await;
        trunk.send_replace(true);
        block_and_talk(&scene, &user).await;
        for stall in [&first, &second, &trunk] {
            stall.send_replace(false);
            sleep(ms(100)).await;
        }
        assert_shut_out(tail, other).await;
    });
}

/// After a handoff a home keeps its feeds, and so follows them again from before the commit that ended a grant.
#[test]
fn a_new_key_does_not_end_the_grant_that_was_made_for_it() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, keys) = (
            scene.home("home").await,
            Keyring::from(key_of("eve")).with_recovery([1; 16]).unwrap(),
        );
        let user = scene.settle_at(keys.first(), &home).await;
        let mut session = scene.join(&user).await;
        let _second = scene.hand_off("second").await;
        read_for(&mut session, seconds(2)).await;
        drop(session);
        sleep(seconds(2)).await;
        let client = user.group.client().with_keys(keys.replacement(0).unwrap());
        let group = client.restore(user.group.state());
        group.announce_keys().await.unwrap();
        let mut session = group.resume(&View::default()).await.unwrap();
        read_for(&mut session, seconds(2)).await;
        scene.say("hello").await;
        let events = read_for(&mut session, seconds(1)).await;
        assert_eq!(texts(&delivered(&events, scene.stream)), ["hello"]);
    });
}

#[test]
fn the_closing_of_a_dormant_circle_does_not_end_the_grant_of_one_who_is_back() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (home, moderator) = (scene.home("home").await, scene.member().await);
        let role = guildhall_protocol::Role::Moderator;
        scene.owner.set_role(scene.stream, moderator.id, role).await.unwrap();
        let user = scene.resident(&home).await;
        let mut session = scene.join(&user).await;
        let circle = user.group.create_circle("Notes", Policy::Full).await.unwrap();
        read_for(&mut session, seconds(2)).await;
        let _second = scene.hand_off("second").await;
        read_for(&mut session, seconds(2)).await;
        drop(session);
        sleep(seconds(2)).await;
        moderator.group.kick(scene.stream, user.id).await.unwrap();
        let mut session = scene.join(&user).await;
        read_for(&mut session, seconds(2)).await;
        user.group.send_text(circle, "hello").await.unwrap();
        let events = read_for(&mut session, seconds(1)).await;
        assert_eq!(texts(&delivered(&events, circle)), ["hello"]);
    });
}

#[test]
fn the_receipt_for_a_decline_shows_nothing_of_the_circle() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let user = scene.member().await;
        let circle = scene.owner.create_circle("hidden", Policy::Full).await.unwrap();
        let mut sites = Vec::new();
        for target in ["second", "third"] {
            scene.owner.send_text(circle, "hidden").await.unwrap();
            scene.owner.add(circle, user.id).await.unwrap();
            let decline = user.group.sign(circle, Content::Decline).await.unwrap();
            let first = *user.group.commit(decline.clone()).await.unwrap().header();
            assert_eq!((first.position, first.messages), (0, 0));
            assert_eq!([first.previous.0, first.tree.0, first.state.0], [[0; 32]; 3]);
            let saved = history(&scene.owner, circle).await;
            assert_eq!(saved.last().unwrap().header().entry, first.entry);
            sites.push(scene.hand_off(target).await);
            assert_eq!(*user.group.commit(decline).await.unwrap().header(), first);
        }
        // Neither receipt is held against the circle's real commits.
        scene.owner.add(circle, user.id).await.unwrap();
        user.group.accept(circle).await.unwrap();
        user.group.snapshot().await.unwrap();
        let read = history(&user.group, circle).await;
        assert_eq!(ids(&read), ids(&history(&scene.owner, circle).await));
    });
}

#[test]
fn an_offer_that_a_ban_has_ended_is_answered_as_one_to_an_absent_circle() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, circle) = (scene.member().await, scene.circle(&[]).await);
        let offered = scene.owner.add(circle, user.id).await.unwrap().position();
        scene.owner.ban(scene.stream, user.id).await.unwrap();
        scene.owner.unban(scene.stream, user.id).await.unwrap();
        scene.join(&user).await;
        for stream in [StreamId([7; 32]), circle] {
            assert_eq!(user.group.decline(stream).await.err(), Some(Error::InviteInvalid));
            assert_eq!(user.group.accept(stream).await.err(), Some(Error::InviteInvalid));
        }
        assert_eq!(positions(&history(&scene.owner, circle).await), span(0..=offered));
    });
}

#[test]
fn an_offer_ends_although_a_new_tenure_and_the_return_come_in_the_second_of_the_kick() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (user, circle) = (scene.member().await, scene.circle(&[]).await);
        let second = scene.site("second").await;
        // A return waits for the start of a second, so each later round begins there.
        for site in [&scene.first, &second, &scene.first] {
            sleep(seconds(60)).await;
            scene.owner.add(circle, user.id).await.unwrap();
            scene.owner.kick(scene.stream, user.id).await.unwrap();
            scene.owner.hand_off(&site.hint()).await.unwrap();
            scene.join(&user).await;
            assert_eq!(user.group.offers().await.unwrap(), []);
        }
    });
}
