//! A member's allowance of circles: only they can use it up, and all of it fits in a snapshot.

use guildhall_client::{Error, Options, View};
use guildhall_protocol::limits::{CIRCLES_MAX, DEADLINE_S_MAX};
use guildhall_protocol::{
    Addressed, Content, Policy, Refusal, Setting, StreamId, Verdict, decode, encode,
};

use crate::harness::*;

/// As the documents state it.
const SNAPSHOT_BYTES_MAX: u64 = 14 << 20;

/// `maker` makes `count` circles, and commits `contents` in each.
pub async fn make(
    scene: &Scene,
    maker: &User,
    count: usize,
    contents: &[Content],
) -> Vec<StreamId> {
    let (wire, mut circles) = (scene.wire(None), Vec::new());
    for _ in 0..count {
        let create = Content::Create {
            name: "noise".into(),
            history: Policy::Full,
            profile: <_>::default(),
        };
        let entry = maker.group.sign(StreamId::ZERO, create).await.unwrap().entry;
        let stream = entry.circle(wire.group);
        let rest = contents.iter().map(|content| wire.entry(&maker.key, stream, content.clone()));
        let entries = [Addressed { stream, entry }].into_iter().chain(rest).collect();
        let frame = wire.call((&scene.first, 0), &wire.submit(entries)).await;
        assert!(verdicts(&frame).iter().all(|it| matches!(it, Verdict::Committed(_))), "{frame:?}");
        circles.push(stream);
    }
    circles
}

#[test]
fn offers_use_up_nothing_and_a_full_allowance_shows_only_to_its_member() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let [victim, pest] = [scene.member().await, scene.member().await];
        let mut noise =
            make(&scene, &pest, CIRCLES_MAX, &[Content::Offer { user: victim.id }]).await;
        noise.sort();
        let offers = victim.group.offers().await.unwrap();
        assert_eq!(Vec::from_iter(offers.iter().map(|offer| offer.circle)), noise);
        assert_eq!(victim.group.snapshot().await.unwrap().streams().len(), 1);
        victim.group.create_circle("own", Policy::Full).await.unwrap();
        let wanted = scene.circle(&[&victim]).await;

        let full = Some(Refusal::TooLarge.into());
        scene.owner.add(wanted, pest.id).await.unwrap();
        assert_eq!(pest.group.accept(wanted).await.err(), full);
        assert_eq!(pest.group.create_circle("more", Policy::Full).await.err(), full);
        victim.group.accept(noise[0]).await.unwrap();
        pest.group.leave(noise[0]).await.unwrap();
        pest.group.accept(wanted).await.unwrap();
    });
}

#[test]
fn a_circle_that_a_member_emptied_counts_against_them_while_it_is_kept() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        make(&scene, &member, CIRCLES_MAX, &[Content::Leave]).await;
        let another = async || member.group.create_circle("another", Policy::Full).await.err();
        let full = Some(Refusal::TooLarge.into());
        assert_eq!(another().await, full);
        // Neither a rejoin nor a restart clears it.
        member.group.leave(scene.stream).await.unwrap();
        scene.join(&member).await;
        scene.owner.purge(scene.stream, Vec::from_iter(Some(0..2))).await.unwrap();
        sleep(seconds(30)).await;
        scene.first.crash_all();
        scene.first.start_all().await;
        assert_eq!(another().await, full);
        sleep(seconds(DEADLINE_S_MAX as u64 + 60)).await;
        assert_eq!((another().await, scene.first.files_with(b"noise")), (None, vec![]));
    });
}

#[test]
fn a_snapshot_lists_a_whole_allowance_with_the_largest_settings_and_pages_follow_it() {
    lift_quotas();
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let home = scene.home("home").await;
        let member = scene.resident(&home).await;
        scene.join(&member).await;
        let key = |name| Setting::Key { name, value: Some(vec![0; 1023].into()) };
        let settings = (0..8).map(|name| key(name.to_string()));
        let settings = settings.chain([Setting::Topic("t".repeat(1024))]).map(Content::Set);
        let contents = Vec::from_iter(settings.chain([text(&"x".repeat(32 << 10))]));
        let circles = make(&scene, &member, CIRCLES_MAX, &contents).await;

        // The screens too weigh more than a snapshot's pages may.
        for (gaps, screens) in
            [(&circles[..], &[][..]), (&[], &circles[..88]), circles.split_at(1000)]
        {
            member.group.clear_cursors();
            gaps.iter().for_each(|circle| member.group.set_cursor(*circle, Some(10)));
            let view = View { first_screen: 1, streams: Some(screens.into()), tail: None };
            let before = member.group.counts().received_bytes;
            let mut session = member.group.resume(&view).await.unwrap();
            assert!(member.group.counts().received_bytes - before < SNAPSHOT_BYTES_MAX);
            assert_eq!(session.snapshot().streams().len(), 1 + CIRCLES_MAX);
            let events = catch_up(&mut session).await;
            let got = |circle: &StreamId| positions(&delivered(&events, *circle));
            // In a group that has been read, a new circle starts no later than the admission.
            let first = if gaps.is_empty() { 10 } else { 0 };
            assert!(gaps.iter().all(|circle| got(circle) == [10]));
            assert!(screens.iter().all(|circle| got(circle) == span(first..=10)));
        }
    });
}

#[test]
fn a_stored_state_grows_in_step_with_the_circles_that_were_entered_or_left() {
    const COUNT: usize = 300;
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let mut circles = Vec::new();
        for _ in 0..COUNT {
            circles.extend(make(&scene, &member, 1, &[]).await);
            member.group.snapshot().await.unwrap();
        }
        let bytes = encode(&member.group.state()).len();
        assert!(bytes < 200 * COUNT, "{bytes}");

        scene.first.settle().await;
        let before = scene.first.back_up();
        member.group.send_text(circles[0], "SAVED").await.unwrap();
        let other = scene.device(&member.key, Options::default());
        for &circle in &circles {
            member.group.snapshot().await.unwrap();
            other.group.leave(circle).await.unwrap();
            sleep(ms(100)).await;
        }
        member.group.snapshot().await.unwrap();
        let stored = encode(&member.group.state());
        assert!(stored.len() < 320_000 + 400 * COUNT, "{}", stored.len());

        // The oldest head still binds, and can still be proven to others.
        scene.first.restore(&before).await;
        let other = scene.device(&member.key, Options::default());
        other.group.send_text(circles[0], "other").await.unwrap();
        let group = member.group.client().restore(decode(&stored).unwrap());
        let Err(Error::Forked(evidence)) = group.snapshot().await else { panic!("no evidence") };
        assert_eq!(evidence.check().unwrap().stream, circles[0]);
    });
}

#[test]
fn a_batch_of_bans_takes_turns_with_the_logs_other_work() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (wire, site) = (scene.wire(None), &scene.first);
        let ban = |number| Content::Ban { user: key_of(&format!("raider {number}")).public() };
        let bans = (0..256).map(|number| wire.entry(&key_of("owner"), scene.stream, ban(number)));
        let logged = || site.status(site.leader()).logs[0].last_index;
        let before = logged();
        let verdicts = scene.owner.submit(bans.collect()).await.unwrap();
        let positions = verdicts.results().iter().map(|receipt| receipt.unwrap().position());
        assert_eq!(Vec::from_iter(positions), span(2..=257));
        assert!(logged() - before >= 256 / 4);
    });
}

#[test]
fn a_refill_ends_although_circles_keep_falling_due() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, site) = (scene.member().await, &scene.first);
        for _ in 0..50 {
            make(&scene, &member, 20, &[Content::Leave]).await;
            sleep(seconds(6)).await;
        }
        // The first are now due, and from here on some are at any time.
        sleep(seconds(40)).await;
        scene.world.set_delay(ms(100), ms(100));
        let follower = (site.leader() + 1) % 3;
        site.crash(follower);
        site.node(follower).disk().restore(&<_>::default());
        site.start(follower).await;
        within(seconds(40), "the refill ends", || site.status(follower).serving).await;
    });
}
