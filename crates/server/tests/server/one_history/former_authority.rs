//! A server that has handed a group on cannot use a member's home to go on reading it.

use futures::StreamExt;
use guildhall_client::{Group, Options, View};
use guildhall_host::Reply;
use guildhall_protocol::{Content, Operation, Policy, Request, Signature, StreamId, TailMode};
use guildhall_testhost::Image;

use crate::harness::*;

/// What arrives in the next two seconds, and whether the reply ended.
pub async fn listen(reply: &mut Reply) -> (Vec<u8>, bool) {
    let mut bytes = Vec::new();
    let read = async {
        while let Some(Ok(chunk)) = reply.next().await {
            bytes.extend(chunk);
        }
    };
    let has_ended = timeout(seconds(2), read).await.is_ok();
    (bytes, has_ended)
}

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
    scene.world.cut("owner:0", "home:0");
    scene.owner.hand_off(&second.hint()).await.unwrap();
    sleep(seconds(600)).await;
    scene.first.restore(&before).await;
    // The second server keeps calling the home with its chain, until `through_home` lets it.
    scene.world.heal();
    second.each(|node| scene.world.cut(node.address(), "home:0"));
    second
}

/// Another device of `user`, which has heard of the handoff to `second`.
fn through_home(scene: &Scene, user: &User, (home, second): (&Site, &Site)) -> Group {
    scene.world.heal();
    let options = Options { home: Some(home.hint()), ..Options::default() };
    let device = scene.device(&user.key, options).group.client().restore(scene.owner.state());
    device.add_hint(second.hint());
    device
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
        let guesses = [ask.value.nonce, [7; 16]]
            .map(|secret| Request::for_ask(&key_of("thief"), ask.clone(), secret));
        let mut replies = Vec::new();
        for stolen in guesses.iter().chain([&Request::Ask(ask), &own]) {
            replies.push(thief.begin((&home, 0), stolen).await);
            listen(replies.last_mut().unwrap()).await;
        }
        let _second = scene.hand_off("second").await;
        scene.owner.send_text(circle, "SECRET").await.unwrap();
        let mut has_read = Vec::new();
        for reply in &mut replies {
            has_read.push(contains(&listen(reply).await.0, b"SECRET"));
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
            let Request::ViaHome { request: guildhall_protocol::Relayed::Ask { ask, .. }, .. } =
                &mut request
            else {
                unreachable!()
            };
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
        let contents = (0..9).map(|_| text("padding")).chain([Content::Offer { user: puppet.id }]);
        let entries = contents.map(|content| wire.entry(&owner, circle, content));
        let entries = entries.chain([wire.entry(&puppet.key, circle, Content::Accept)]).collect();
        wire.call((&scene.first, 0), &wire.submit(entries)).await;
        wire.via = Some(home.key());
        let request = wire.ask(&puppet.key, open(vec![], Some(TailMode::Full)));
        let mut reply = wire.begin((&home, 0), &request).await;
        assert!(contains(&listen(&mut reply).await.0, &circle.0));

        // A true member of the circle then makes the home follow it at the new authority.
        let device = through_home(&scene, &insider, (&home, &second));
        let mut session = device.resume(&View::default()).await.unwrap();
        assert!(session.is_via_home());
        scene.repeat(circle, "chatter", 20).await;
        scene.first.crash_all();
        sleep(seconds(7)).await;
        let last = scene.owner.send_text(circle, "SECRET").await.unwrap().position();
        reach(&mut session, circle, last).await;
        let (bytes, has_ended) = listen(&mut reply).await;
        let has_read = [&b"chatter"[..], b"SECRET"].map(|text| contains(&bytes, text));
        assert_eq!((has_read, has_ended), ([false; 2], true));
    });
}

#[test]
fn what_a_former_authority_gave_a_home_never_fills_a_later_page() {
    run(async {
        let (scene, home, insider, circle) = circle_with_resident().await;
        let second = hand_off_and_pretend(&scene).await;
        let mut wire = scene.wire(None);
        let entries = (0..200).map(|_| wire.entry(&key_of("owner"), circle, text("FALSE")));
        wire.call((&scene.first, 0), &wire.submit(entries.collect())).await;
        wire.via = Some(home.key());
        let read = wire.ask(&insider.key, Operation::Read(whole(circle)));
        assert!(contains(&wire.call((&home, 0), &read).await.to_bytes(), b"FALSE"));

        scene.repeat(circle, "TRUTH", 200).await;
        let device = through_home(&scene, &insider, (&home, &second));
        assert_eq!(texts(&history(&device, circle).await), ["TRUTH"; 200]);
        assert_eq!(device.take_incidents(), []);
    });
}

#[test]
fn a_former_authority_cannot_start_a_members_tail_beyond_their_removal() {
    run(async {
        let (scene, home, insider, circle) = circle_with_resident().await;
        let [puppet, bystander] = [scene.resident(&home).await, scene.resident(&home).await];
        for user in [&puppet, &bystander] {
            user.group.join(&scene.link, &View { tail: None, ..View::default() }).await.unwrap();
        }
        scene.admit(circle, &puppet).await;
        let second = hand_off_and_pretend(&scene).await;

        // In its own version, the circle is longer than it is.
        let mut wire = scene.wire(None);
        let entries = (0..20).map(|_| wire.entry(&key_of("owner"), circle, text("padding")));
        wire.call((&scene.first, 0), &wire.submit(entries.collect())).await;
        wire.via = Some(home.key());
        let request = wire.ask(&puppet.key, open(vec![], Some(TailMode::Full)));
        let mut reply = wire.begin((&home, 0), &request).await;
        assert!(contains(&listen(&mut reply).await.0, &circle.0));

        let resume = async |user| {
            through_home(&scene, user, (&home, &second)).resume(&View::default()).await.unwrap()
        };
        let _moved = resume(&bystander).await;
        sleep(seconds(1)).await;
        scene.owner.kick(circle, puppet.id).await.unwrap();
        scene.repeat(circle, "chatter", 40).await;
        let mut session = resume(&insider).await;
        let last = scene.owner.send_text(circle, "SECRET").await.unwrap().position();
        reach(&mut session, circle, last).await;
        let (bytes, has_ended) = listen(&mut reply).await;
        assert_eq!((contains(&bytes, b"SECRET"), has_ended), (false, true));
    });
}
