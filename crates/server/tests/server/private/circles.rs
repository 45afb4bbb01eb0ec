//! Nobody is put in a circle unasked, an invite dies with its maker's right, and an empty circle
//! goes away.

use guildhall_client::{Error, Event, View, Writer};
use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{
    Addressed, Content, Frame, Offer, Policy, Profile, Refusal, Request, Role, StreamId,
};

use crate::harness::*;

/// After this an empty circle has left every replica's memory and disk.
const ERASED_AFTER: Duration = seconds(DEADLINE_S_MAX as u64 + 60);

fn create(name: &str) -> Content {
    Content::Create { name: name.into(), history: Policy::Full, profile: Profile::default() }
}

#[test]
fn a_banned_moderators_link_admits_no_new_key() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let moderator = scene.member().await;
        let staff = scene.circle(&[&moderator]).await;
        for stream in [scene.stream, staff] {
            scene.owner.set_role(stream, moderator.id, Role::Moderator).await.unwrap();
        }
        let decade = 10 * 365 * 24 * HOUR;
        let link = moderator.group.invite(&[scene.stream, staff], decade, None).await.unwrap();
        let offered = scene.member().await;
        moderator.group.add(staff, offered.id).await.unwrap();
        scene.owner.ban(scene.stream, moderator.id).await.unwrap();

        let (disguised, view) = (scene.user(), View::default());
        assert_eq!(disguised.group.join(&link, &view).await.err(), Some(Error::InviteInvalid));
        scene.join(&disguised).await;
        let session = disguised.group.join(&link, &view).await.unwrap();
        assert!(session.snapshot().stream(staff).is_none());
        assert_eq!(offered.group.offers().await.unwrap(), []);
        assert_eq!(offered.group.accept(staff).await.err(), Some(Error::InviteInvalid));
    });
}

#[test]
fn an_offer_shows_only_the_circles_name_until_it_is_accepted() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let member = scene.resident(&home).await;
        let mut session = scene.join(&member).await;
        let circle = scene.owner.create_circle("Staff", Policy::Full).await.unwrap();
        scene.owner.send_text(circle, "SECRET").await.unwrap();
        let made = scene.owner.add(circle, member.id).await.unwrap().header().time;

        // The offer is part of the circle's state, so it crosses a handoff and a restart.
        let second = scene.hand_off("second").await;
        second.crash_all();
        second.start_all().await;
        let (maker, expires) = (key_of("owner").public(), made + 30 * 86_400);
        let offer = Offer { circle, name: "Staff".into(), maker, expires };
        assert_eq!(member.group.offers().await.unwrap(), [offer]);
        assert!(member.group.snapshot().await.unwrap().stream(circle).is_none());
        let read = member.group.read(circle, whole(circle).window).await;
        assert_eq!(read.err(), Some(Refusal::NoAccess.into()));
        assert!(!member.tap.has_seen("SECRET"));

        member.group.decline(circle).await.unwrap();
        assert_eq!(member.group.accept(circle).await.err(), Some(Error::InviteInvalid));
        scene.owner.add(circle, member.id).await.unwrap();
        scene.owner.revoke(circle, member.id).await.unwrap();
        assert_eq!(member.group.offers().await.unwrap(), []);
        let accepted = scene.admit(circle, &member).await;
        reach(&mut session, circle, accepted).await;
        assert_eq!(member.group.offers().await.unwrap(), []);
        assert_eq!(texts(&history(&member.group, circle).await), ["SECRET"]);
    });
}

#[test]
fn no_entry_of_format_1_is_taken_any_more() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, owner, member) = (scene.wire(None), key_of("owner"), scene.member().await);
        let (group, circle) = (wire.group, scene.circle(&[]).await);
        let old = |stream, content| {
            guildhall_protocol::Entry::sign_in(
                1,
                &owner,
                group,
                stream,
                [0; 16],
                wire.now() + 9,
                content,
            )
        };
        let (add, entry) = (Content::Add { user: member.id }, old(StreamId::ZERO, create("old")));
        let entries = vec![
            Addressed { stream: entry.circle(group), entry },
            Addressed { stream: circle, entry: old(circle, add.clone()) },
            wire.entry(&owner, circle, add),
        ];
        let verdicts = scene.owner.submit(entries).await.unwrap();
        assert_eq!(verdicts.results(), [Err(Refusal::Misplaced); 3]);
    });
}

/// A member makes a circle, writes in it and leaves. Returns their entries.
async fn come_and_go(scene: &Scene, member: &User) -> Vec<Addressed> {
    let (wire, key) = (scene.wire(None), &member.key);
    let sign =
        |stream, content| wire.entry_until(key, stream, content, wire.now() + DEADLINE_S_MAX);
    let entry = sign(StreamId::ZERO, create("FLEETING NAME")).entry;
    let stream = entry.circle(wire.group);
    let said = (0..100).map(|_| sign(stream, text("FLEETING TEXT")));
    let mut entries = Vec::from_iter([Addressed { stream, entry }].into_iter().chain(said));
    entries.push(sign(stream, Content::Leave));
    let verdicts = member.group.submit(entries.clone()).await.unwrap();
    assert!(verdicts.results().iter().all(Result::is_ok));
    entries
}

#[test]
fn an_empty_circle_answers_retries_until_their_deadline_and_is_then_erased() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, wire, site) = (scene.member().await, scene.wire(None), &scene.first);
        let entries = come_and_go(&scene, &member).await;
        let Frame::Verdicts(receipts) = wire.call((site, 0), &wire.submit(entries.clone())).await
        else {
            panic!("no receipts")
        };
        sleep(seconds(DEADLINE_S_MAX as u64 - 20)).await;
        site.crash_all();
        site.start_all().await;
        let again = wire.call((site, 1), &wire.submit(entries.clone())).await;
        assert_eq!(verdicts(&again), receipts.value.verdicts);

        sleep(seconds(80)).await;
        assert_eq!(site.files_with(b"FLEETING"), []);
        let late = member.group.submit(entries).await.unwrap();
        assert!(late.results().iter().all(|result| *result == Err(Refusal::DeadlinePassed)));

        // Its receipts are no sign of a restored backup.
        let chain = scene.owner.chain().unwrap().part(0, None);
        let shown = Request::Witness { group: wire.group, chain, statement: Some(receipts) };
        assert_eq!(wire.call((site, 2), &shown).await, Frame::Done);
        assert_eq!(member.group.snapshot().await.unwrap().streams().len(), 1);
        assert_eq!(scene.hand_off("second").await.files_with(b"FLEETING"), []);
    });
}

#[test]
fn a_receipt_for_a_circle_too_young_to_be_erased_shows_a_restored_backup() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, wire, site) = (scene.member().await, scene.wire(None), &scene.first);
        let backup = site.back_up();
        let retry = wire.submit(come_and_go(&scene, &member).await);
        let Frame::Verdicts(receipts) = wire.call((site, 0), &retry).await else { panic!() };
        site.restore(&backup).await;
        let chain = scene.owner.chain().unwrap().part(0, None);
        let shown = Request::Witness { group: wire.group, chain, statement: Some(receipts) };
        assert_eq!(wire.call((site, 0), &shown).await, Frame::Done);
        site.settle().await;
        assert!(site.is_in_phase("stopped"));
    });
}

#[test]
fn the_last_members_tail_ends_with_their_removal() {
    for (is_banned, via_home) in [(false, false), (false, true), (true, false), (true, true)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let home = scene.home("home").await;
            let member = if via_home { scene.resident(&home).await } else { scene.user() };
            let mut session = scene.join(&member).await;
            let circle = member.group.create_circle("alone", Policy::Full).await.unwrap();
            let said = member.group.send_text(circle, "FLEETING").await.unwrap().position();
            reach(&mut session, circle, said).await;
            sleep(seconds(1)).await;
            match is_banned {
                true => scene.owner.ban(scene.stream, member.id).await.unwrap(),
                false => member.group.leave(circle).await.unwrap(),
            };
            let is_gone =
                |event: &Event| matches!(event, Event::StreamRemoved(id) if *id == circle);
            let last = delivered(&until(&mut session, is_gone).await, circle);
            let removed = last.iter().map(|commit| commit.entry().unwrap().removes());
            assert_eq!(Vec::from_iter(removed), [Some(member.id)]);
            sleep(ERASED_AFTER).await;
            assert_eq!(scene.first.files_with(b"FLEETING"), []);
        });
    }
}

#[test]
fn a_circle_that_falls_due_during_a_handoff_is_erased_by_the_next_authority() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let second = scene.site("second").await;
        let circle = scene.circle(&[]).await;
        scene.repeat(circle, &"FLEETING".repeat(2500), 600).await;
        scene.owner.leave(circle).await.unwrap();
        sleep(seconds(DEADLINE_S_MAX as u64 - 3)).await;
        // The target gets a part of the circle, and then nothing until it is overdue.
        let copied = || second.status(0).unsettled.first().map_or(0, |group| group.commits);
        let links = |act: &dyn Fn(&str, &str)| {
            for (from, to) in (0..3).flat_map(|from| (0..3).map(move |to| (from, to))) {
                act(scene.first.node(from).address(), second.node(to).address());
            }
        };
        let stall = async {
            within(seconds(5), "a start", || copied() > 50).await;
            links(&|from, to| scene.world.cut(from, to));
            sleep(seconds(20)).await;
            assert!(scene.first.is_in_phase("sending a copy"));
            scene.world.heal();
        };
        let hint = second.hint();
        let (tenure, ()) = tokio::join!(scene.owner.hand_off(&hint), stall);
        assert_eq!(tenure.unwrap().number, 1);
        sleep(seconds(90)).await;
        assert_eq!([&scene.first, &second].map(|site| site.files_with(b"FLEETING")), [[], []]);
    });
}

#[test]
fn the_largest_messages_pass_through_tails_pages_a_refill_and_a_handoff() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let members = [scene.user(), scene.resident(&home).await];
        let mut sessions = [scene.join(&members[0]).await, scene.join(&members[1]).await];
        let body = "x".repeat(60 << 10);
        let refused = scene.owner.send_text(scene.stream, &format!("{body}x")).await;
        assert_eq!(refused.err(), Some(Refusal::TooLarge.into()));
        // More than two blocks, and more than a request, a frame or a page holds.
        let (writer, wire) = (Writer::new(scene.owner.clone()), scene.wire(None));
        let sign = |_| wire.entry(&key_of("owner"), scene.stream, text(&body));
        let sent = (0..150).map(sign).map(|entry| writer.commit(entry));
        let sent = futures::future::try_join_all(sent).await.unwrap();
        let last = sent.iter().map(|receipt| receipt.position()).max().unwrap();
        for session in &mut sessions {
            let events = reach(session, scene.stream, last).await;
            assert_eq!(texts(&delivered(&events, scene.stream)), vec![body.clone(); 150]);
        }
        scene.owner.purge(scene.stream, Vec::from_iter(Some(0..2))).await.unwrap();
        sleep(seconds(30)).await;
        let follower = (scene.first.leader() + 1) % 3;
        scene.first.crash(follower);
        scene.first.node(follower).disk().restore(&<_>::default());
        scene.first.start_all().await;
        let refilled = scene.through(&scene.first, follower);
        assert_eq!(texts(&history(&refilled, scene.stream).await).len(), 150);
        let _second = scene.hand_off("second").await;
        let late = scene.resident(&home).await;
        let mut session = late.group.join(&scene.link, &View::default()).await.unwrap();
        assert_eq!(delivered(&catch_up(&mut session).await, scene.stream).len(), 50);
        assert_eq!(texts(&history(&late.group, scene.stream).await), vec![body; 150]);
    });
}
