//! A server that has handed a group on cannot use a member's home to go on reading it.

use guildhall_client::{Options, View};
use guildhall_protocol::{Content, Policy, Request, Signature, StreamId, TailMode};
use guildhall_testhost::Image;

use crate::harness::*;

/// A group with a home, and a resident of it who is in a circle. No tail is open.
async fn circle_with_resident() -> (Scene, Site, User, StreamId) {
    let scene = Scene::new(Policy::Full).await;
    let home = scene.home("home").await;
    let insider = scene.resident(&home).await;
    insider.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
    let circle = scene.circle(&[&insider]).await;
    (scene, home, insider, circle)
}

/// Hands the group on behind the home's back. The first server then acts as if it had not.
async fn hand_off_and_pretend(scene: &Scene) -> Site {
    scene.first.settle().await;
    let before: Vec<Image> = scene.first.back_up();
    let second = scene.site("second").await;
    let ways = || [&scene.first, &second].into_iter().flat_map(|site| &site.config.replicas);
    ways().for_each(|address| scene.world.cut(address, "home:0"));
    scene.owner.hand_off(&second.hint()).await.unwrap();
    sleep(seconds(600)).await;
    scene.first.restore(&before).await;
    scene.world.heal();
    second
}

#[test]
fn a_home_opens_nothing_for_an_authority_that_kept_a_members_request() {
    run(async {
        let (scene, home, insider, circle) = circle_with_resident().await;
        let mut thief = scene.wire(None);
        thief.via = Some(home.key());
        let own = thief.ask(&insider.key, open(vec![], Some(TailMode::Full)));
        // All that an authority sees of it.
        let ask = own.ask().unwrap().clone();
        let guesses =
            [ask.value.nonce, [7; 16]].map(|secret| Request::for_ask(ask.clone(), secret));
        let mut replies = Vec::new();
        for stolen in guesses.iter().chain([&Request::Ask(ask), &own]) {
            replies.push(thief.begin((&home, 0), stolen).await);
            drain(replies.last_mut().unwrap(), seconds(1)).await;
        }
        let _second = scene.hand_off("second").await;
        scene.owner.send_text(circle, "SECRET").await.unwrap();
        let mut has_read = Vec::new();
        for reply in &mut replies {
            has_read.push(contains(&drain(reply, seconds(2)).await.0, b"SECRET"));
        }
        assert_eq!(has_read, [false, false, false, true]);
    });
}

#[test]
fn a_home_does_not_leave_it_to_the_authority_to_check_who_is_calling() {
    run(async {
        let (scene, home, insider, circle) = circle_with_resident().await;
        let _second = hand_off_and_pretend(&scene).await;
        let mut forger = scene.wire(None);
        forger.via = Some(home.key());
        let tail = open(vec![], Some(TailMode::Full));
        for operation in every_read(circle).into_iter().chain([tail]) {
            let mut request = forger.ask(&insider.key, operation);
            let Request::ViaHome { ask, .. } = &mut request else { unreachable!() };
            ask.signature = Signature::ZERO;
            assert!(is_bad_request(&forger.call((&home, 0), &request).await));
        }
    });
}

#[test]
fn what_one_tenure_granted_a_reader_ends_unless_the_next_grants_it_too() {
    run(async {
        let (scene, home, insider, circle) = circle_with_resident().await;
        let puppet = scene.resident(&home).await;
        puppet.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
        let second = hand_off_and_pretend(&scene).await;

        // In its own version of the circle, the first server lets its puppet in.
        let (mut wire, owner) = (scene.wire(None), key_of("owner"));
        let contents = (0..9).map(|_| text("padding")).chain([Content::Add { user: puppet.id }]);
        let entries = contents.map(|content| wire.entry(&owner, circle, content)).collect();
        wire.call((&scene.first, 0), &wire.submit(entries)).await;
        wire.via = Some(home.key());
        let request = wire.ask(&puppet.key, open(vec![], Some(TailMode::Full)));
        let mut reply = wire.begin((&home, 0), &request).await;
        assert!(contains(&drain(&mut reply, seconds(1)).await.0, &circle.0));

        // A true member of the circle then makes the home follow it at the new authority.
        let options = Options { home: Some(home.hint()), ..Options::default() };
        let state = scene.owner.state();
        let device = scene.device(&insider.key, options).group.client().restore(state);
        device.add_hint(second.hint());
        let mut session = device.resume(&View::default()).await.unwrap();
        assert!(session.is_via_home());
        scene.repeat(circle, "chatter", 20).await;
        scene.first.crash_all();
        sleep(seconds(7)).await;
        let last = scene.owner.send_text(circle, "SECRET").await.unwrap().position();
        reach(&mut session, circle, last).await;
        let (bytes, has_ended) = drain(&mut reply, seconds(2)).await;
        let has_read = [&b"chatter"[..], b"SECRET"].map(|text| contains(&bytes, text));
        assert_eq!((has_read, has_ended), ([false; 2], true));
    });
}
