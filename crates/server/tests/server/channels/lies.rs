//! What an authority cannot get past a reader, an importer or an auditor.

use futures::StreamExt;
use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::verify::{CheckAll, Lie, Verifier};
use guildhall_protocol::{
    Chain, Entry, Frame, Ledger, Operation, Policy, SecretKey, Slot, StreamId, StreamSnapshot,
    Want, Window,
};
use guildhall_trunk::{Down, Up};

use crate::harness::*;

#[test]
fn a_floor_cannot_be_raised_past_a_commit_that_cites_the_join() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let channel = scene.channel(Policy::SinceJoin).await;
        let mut members = Vec::new();
        for _ in 0..2 {
            members.push(scene.member().await);
            scene.repeat(channel, "text", 3).await;
        }
        let (wire, chain) = (scene.wire(None), scene.owner.chain().unwrap());
        let read = Operation::Read(Want { stream: channel, known: None, window: Window::NONE });
        let mut answers = Vec::new();
        for member in &members {
            let request = wire.ask(&member.key, read.clone());
            let Frame::Snapshot { statement, streams } =
                wire.call((&scene.first, 0), &request).await
            else {
                panic!("no snapshot")
            };
            answers.push((request.ask().unwrap().value.clone(), statement, streams));
        }
        let [(ask, statement, honest), (_, _, later)] = &answers[..] else { unreachable!() };
        let floor = |change: &dyn Fn(&mut Vec<StreamSnapshot>)| {
            let (verifier, mut parts) =
                (Verifier { chain: &chain, authors: &CheckAll }, honest.clone());
            change(&mut parts);
            let snapshot = verifier.snapshot(ask, &[], statement.clone(), &parts)?;
            Ok(snapshot.streams()[0].member().floor)
        };
        assert_eq!(floor(&|_| {}), Ok(1));
        let raise = |parts: &mut Vec<StreamSnapshot>| {
            parts[0].below_floor.clone_from(&later[0].below_floor)
        };
        assert_eq!(floor(&raise), Err(Lie::Membership));
        let backdate = |parts: &mut Vec<StreamSnapshot>| {
            raise(parts);
            parts[0].below_floor.as_mut().unwrap().roots.citation = 1;
        };
        assert_eq!(floor(&backdate), Err(Lie::Membership));
        let borrow_row = |parts: &mut Vec<StreamSnapshot>| {
            raise(parts);
            parts[1].membership.clone_from(&later[1].membership);
        };
        assert_eq!(floor(&borrow_row), Err(Lie::Membership));
    });
}

async fn ledger(scene: &Scene, chain: &Chain, stream: StreamId) -> Ledger {
    let mut ledger = Ledger::start(chain.group(), stream, 0);
    for commit in history(&scene.owner, stream).await {
        ledger.replay(chain, commit.slot(), None).unwrap();
    }
    ledger
}

#[test]
fn an_audit_refuses_a_commit_whose_author_had_no_right_by_its_citation_or_its_time() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channel, chain) = (scene.channel(Policy::Full).await, scene.owner.chain().unwrap());
        let (before, eve) = (ledger(&scene, &chain, scene.stream).await, scene.member().await);
        let during = ledger(&scene, &chain, scene.stream).await;
        scene.owner.ban(scene.stream, eve.id).await.unwrap();
        let after = ledger(&scene, &chain, scene.stream).await;
        let (begun, now) = (ledger(&scene, &chain, channel).await, after.tip().time());
        // The authority writes the slot as if `during` held, and then cites what it likes.
        let slot = |author: &SecretKey, cited: u64, time| {
            let entry = Entry::sign(author, chain.group(), channel, [0; 16], time, text("spam"));
            let (hashes, basis) = (entry.hashes(chain.group(), channel), (&*chain, Some(&during)));
            let (slot, _) = begun.clone().commit_under(basis, entry, &hashes, time, None).unwrap();
            let roots = guildhall_protocol::Roots { citation: cited, ..*begun.tip().roots() };
            let changes = roots.changes_from(begun.tip().roots());
            Slot::Full { time, entry: slot.entry().unwrap().clone(), changes }
        };
        let passes =
            |slot: Slot| begun.clone().replay_under((&chain, Some(&after)), &slot, None).is_ok();
        let [before, during, after] = [&before, &during, &after].map(|it| it.tip().size());
        assert!(passes(slot(&eve.key, during, now)));
        assert!(!passes(slot(&eve.key, before, now)));
        assert!(!passes(slot(&eve.key, after, now)));
        assert!(!passes(slot(&eve.key, during, now + DEADLINE_S_MAX + 1)));
        assert!(passes(slot(&key_of("owner"), after, now)));
        assert!(!passes(slot(&key_of("owner"), after + 1, now)));
    });
}

#[test]
fn a_home_that_has_passed_a_removal_on_needs_no_word_to_end_that_readers_channels() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (channel, home) = (scene.channel(Policy::Full).await, scene.home("home").await);
        let (is_silent, silence) = tokio::sync::watch::channel(false);
        scene.first.alter(move |called, response| {
            let silence = silence.clone();
            let without_grants = move |frame: bytes::Bytes| match Down::from_prefixed(&frame) {
                Some(Down::Flush(mut sections)) if *silence.borrow() => {
                    sections.iter_mut().for_each(|it| it.grants.clear());
                    Down::Flush(sections).to_bytes()
                }
                _ => frame,
            };
            match called.up() {
                Some(Up::Open { .. }) => response.map(without_grants).boxed(),
                _ => response,
            }
        });
        let (bob, eve) = (scene.resident(&home).await, scene.resident(&home).await);
        let mut bobs = scene.join_following(&bob, &[channel]).await;
        let mut eves = scene.join_following(&eve, &[channel]).await;
        reach(&mut eves, channel, scene.post(channel, "seen").await).await;
        is_silent.send_replace(true);
        scene.owner.ban(scene.stream, eve.id).await.unwrap();
        sleep(seconds(1)).await;
        reach(&mut bobs, channel, scene.post(channel, "SECRET").await).await;
        let ended =
            timeout(seconds(5), async { while eves.next().await.unwrap().is_some() {} }).await;
        assert!(ended.is_ok() && !eve.tap.has_seen("SECRET"));
    });
}
