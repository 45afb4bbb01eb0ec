//! An authority that signs a history which no fold would make.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_client::{Direction, Error, Group, Options, View};
use guildhall_protocol::verify::{Commit, Lie};
use guildhall_protocol::{
    Content, Entry, Frame, Hash, HeadProof, Inclusion, Member, MerkleMap, Operation, Page, Policy,
    Positions, Role, RootChange, SecretKey, Setting, Slot, Slots, Span, Statement, Step, TailFrame,
    TailMode, Tip, Verdict, Want, Window, decode_message, tree,
};

use crate::harness::*;

const ALL: Window = Window::From { start: 0, count: 4096 };

/// A new device of `reader`, once the authority has put the group-wide stream's last slots
/// through `change`. If that changes the roster, `roster` is the new one. Its answers
/// bring each entry that has tightened the history or made a moderator, and the owner's signature on a `former` setting.
async fn changed<const N: usize>(
    scene: &Scene,
    (reader, roster): (&SecretKey, Option<MerkleMap<Member>>),
    former: Option<Setting>,
    change: impl FnOnce(&mut [Slot; N]),
) -> Group {
    let (group, stream, key) = (scene.owner.id(), scene.stream, scene.tenure_key(&scene.first, 0));
    let roster = roster.unwrap_or(scene.owner.audit(stream, 1, |_| {}).await.unwrap().state.roster);
    let commits = history(&scene.owner, stream).await;
    let mut slots = Vec::from_iter(commits.iter().map(|commit| commit.slot().clone()));
    change(slots.last_chunk_mut().unwrap());
    let (mut tip, mut openings, mut headers) = (Tip::start(group, stream, 0), vec![], vec![]);
    for slot in &slots {
        openings.push(tip.opening());
        headers.push(tip.append(slot).unwrap().0);
    }
    let ids = Vec::from_iter(headers.iter().map(|header| Hash::from(header.id())));
    let readable = roster.get(&reader.public()).unwrap().floor..tip.size();
    let (membership, size) = (roster.prove(&reader.public()), tip.size());
    let sign = |it| Entry::sign(&key_of("owner"), group, stream, [0; 16], 0, Content::Set(it));
    let real = commits.iter().filter_map(Commit::entry).filter(|it| {
        it.content.tightens_history()
            || matches!(it.content, Content::SetRole { role: Role::Moderator, .. })
    });
    let warrants = Vec::from_iter(former.map(sign).into_iter().chain(real.cloned()));
    let rewrite = Arc::new(move |frame: Bytes, want: Option<Want>| {
        let Ok(Frame::Snapshot { statement, mut streams }) = decode_message(&frame[4..]) else {
            return frame;
        };
        let subtree = |it: tree::Node| tree::subtree(&ids[it.start as usize..it.end() as usize]);
        let span = |Positions { start, end }| Span {
            opening: openings[start as usize].clone(),
            slots: Slots::from_iter(&slots[start as usize..end as usize]),
            closing: tree::closing(end, size).map(subtree).collect(),
        };
        let inclusion = |at: u64| {
            let Span { opening, closing, .. } = span(at..at + 1);
            Inclusion { header: headers[at as usize], peaks: opening.peaks, closing }
        };
        let window = want.map_or(Window::NONE, |want| want.window).within(readable.clone());
        let (part, Inclusion { header, peaks, .. }) = (&mut streams[0], inclusion(size - 1));
        part.head = Some(HeadProof { header, peaks, roots: *tip.roots() });
        (part.membership, part.warrants) = (membership.clone(), warrants.clone());
        part.known = want.and_then(|want| want.known).map(inclusion);
        part.page = (!window.is_empty()).then(|| span(window)).map(|page| {
            let purges = page.slots.encoded().filter_map(Slot::purge_of).map(|at| span(at..at + 1));
            Page { purges: purges.collect(), skips: <_>::default(), span: page }
        });
        let (heads, verdicts) = (vec![header.head()], Vec::from_iter(Verdict::on_pages(&streams)));
        let statement = key.sign(Statement { heads, verdicts, ..statement.value });
        Frame::Snapshot { statement, streams }.to_bytes()
    });
    scene.first.alter(move |called, response| {
        let want = match called.operation() {
            Some(Operation::Read(want)) => Some(want),
            Some(Operation::Open(open)) => open.wants.first().copied(),
            _ => None,
        };
        let rewrite = rewrite.clone();
        response.map(move |frame| rewrite(frame, want)).boxed()
    });
    scene.device(reader, Options::default()).group
}

/// The messages that pages of so many slots have.
async fn walk(group: &Group, direction: Direction, slots: u32) -> Result<Vec<String>, Error> {
    let mut pages = group.pages(group.id().stream(), 0..u64::MAX, direction, slots);
    let mut commits = Vec::<Commit>::new();
    while let Some(page) = pages.next().await? {
        commits.extend(page);
    }
    Ok(texts(&commits))
}

fn lied<T>(scene: &Scene, lie: Lie) -> Result<T, Error> {
    Err(Error::Lied { server: scene.first.key(), lie })
}

/// The authority hides a message from `reader`, behind a purge that a stranger has signed.
async fn censored(scene: &Scene, reader: &SecretKey) -> (Group, u64) {
    let (group, stream) = (scene.owner.id(), scene.stream);
    let (censored, purge) = (scene.say("unwelcome").await, scene.say("replaced").await);
    let device = changed(scene, (reader, None), None, |[message, last]| {
        let (time, ranges) = (last.time(), Vec::from_iter(Some(censored..purge)));
        let content = Content::Purge { ranges };
        let entry = Entry::sign(&key_of("stranger"), group, stream, [0; 16], time, content);
        *message = message.withheld(group, stream, purge).unwrap();
        *last = Slot::Full { time, entry, changes: vec![] };
    });
    (device.await, censored)
}

#[test]
fn a_purge_that_a_stranger_signed_is_a_lie_to_whoever_reads_from_the_start() {
    for (slots, lie) in [(4096, Lie::Entry), (1, Lie::Warrant)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (device, _) = censored(&scene, &key_of("owner")).await;
            assert_eq!(walk(&device, Direction::Forwards, slots).await, lied(&scene, lie));
        });
    }
}

#[test]
fn a_purge_that_a_stranger_signed_withholds_nothing_from_a_reader_with_a_floor() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (device, _) = censored(&scene, &scene.member().await.key).await;
        assert_eq!(walk(&device, Direction::Forwards, 4096).await, lied(&scene, Lie::Warrant));
    });
}

#[test]
fn a_purge_that_a_stranger_signed_withholds_nothing_from_one_screen() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (device, start) = censored(&scene, &key_of("owner")).await;
        let read = device.read(scene.stream, Window::From { start, count: 2 }).await;
        assert_eq!(read.map(drop), lied(&scene, Lie::Warrant));
    });
}

#[test]
fn purges_by_those_who_have_since_lost_the_right_are_no_lie() {
    for policy in [Policy::Full, Policy::SinceJoin] {
        run(async {
            let (scene, mut moderators) = (Scene::new(policy).await, Vec::new());
            let (owner, id) = (&scene.owner, scene.stream);
            for _ in 0..3 {
                moderators.push(scene.member().await);
                owner.set_role(id, moderators.last().unwrap().id, Role::Moderator).await.unwrap();
            }
            let member = scene.member().await;
            for moderator in &moderators {
                let spam = scene.say("spam").await;
                moderator.group.purge(id, Vec::from_iter(Some(spam..spam + 1))).await.unwrap();
            }
            owner.set_role(id, moderators[0].id, Role::Member).await.unwrap();
            moderators[1].group.leave(id).await.unwrap();
            owner.ban(id, moderators[2].id).await.unwrap();
            scene.say("kept").await;
            for (key, slots) in [(&key_of("owner"), 1), (&member.key, 1), (&member.key, 4096)] {
                let device = scene.device(key, Options::default()).group;
                for direction in [Direction::Forwards, Direction::Backwards] {
                    assert_eq!(walk(&device, direction, slots).await.unwrap(), ["kept"]);
                }
            }
        });
    }
}

/// The authority hides a message behind the purge of a moderator who was demoted just before it. Returns
/// the owner's device, and that message's position.
async fn censored_by_a_deposed_moderator(scene: &Scene) -> (Group, u64) {
    let (deposed, group, stream) = (scene.member().await, scene.owner.id(), scene.stream);
    for role in [Role::Moderator, Role::Member] {
        scene.owner.set_role(stream, deposed.id, role).await.unwrap();
    }
    let (start, purge) = (scene.say("unwelcome").await, scene.say("replaced").await);
    let owner = key_of("owner");
    let device = changed(scene, (&owner, None), None, |[message, last]| {
        let (time, ranges) = (last.time(), Vec::from_iter(Some(start..purge)));
        let entry =
            Entry::sign(&deposed.key, group, stream, [0; 16], time, Content::Purge { ranges });
        *message = message.withheld(group, stream, purge).unwrap();
        *last = Slot::Full { time, entry, changes: vec![] };
    });
    (device.await, start)
}

/// A stated limit.
#[test]
#[should_panic(expected = "K63: the purge is taken")]
fn a_deposed_moderators_purge_withholds_nothing_from_a_reader_who_skips() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (device, start) = censored_by_a_deposed_moderator(&scene).await;
        let read = device.read(scene.stream, Window::From { start, count: 2 }).await;
        assert!(read.is_err(), "K63: the purge is taken");
    });
}

#[test]
fn a_reader_who_has_seen_a_demotion_knows_it_after_a_restart() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (device, start) = censored_by_a_deposed_moderator(&scene).await;
        device.read(scene.stream, Window::From { start: start - 1, count: 1 }).await.unwrap();
        let state = guildhall_protocol::decode(&guildhall_protocol::encode(&device.state()));
        let again = device.client().restore(state.unwrap());
        let read = again.read(scene.stream, Window::From { start, count: 2 }).await;
        assert_eq!(read.map(drop), lied(&scene, Lie::Entry), "K63: the purge is taken");
    });
}

#[test]
#[should_panic(expected = "K63: the purge is taken after a gap")]
fn a_reader_who_has_seen_a_demotion_knows_it_after_a_gap() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (device, start) = censored_by_a_deposed_moderator(&scene).await;
        let read = |start| device.read(scene.stream, Window::From { start, count: 1 });
        read(start - 1).await.unwrap();
        assert!(read(start + 1).await.is_err(), "K63: the purge is taken after a gap");
    });
}

#[test]
fn an_entry_that_stands_twice_in_a_page_or_in_two_is_a_lie() {
    for (direction, slots) in
        [(Direction::Forwards, 4096), (Direction::Forwards, 1), (Direction::Backwards, 1)]
    {
        run(async {
            let (scene, owner) = (Scene::new(Policy::Full).await, key_of("owner"));
            scene.say("once").await;
            scene.say("replaced").await;
            let device =
                changed(&scene, (&owner, None), None, |[message, last]| *last = message.clone());
            assert_eq!(walk(&device.await, direction, slots).await, lied(&scene, Lie::Entry));
        });
    }
}

#[test]
#[should_panic(expected = "K63: the message is read twice")]
fn an_entry_that_stands_twice_is_a_lie_also_to_a_reader_who_restarts_between() {
    run(async {
        let (scene, owner) = (Scene::new(Policy::Full).await, key_of("owner"));
        let [first, second] = [scene.say("once").await, scene.say("replaced").await]
            .map(|start| Window::From { start, count: 1 });
        let device =
            changed(&scene, (&owner, None), None, |[message, last]| *last = message.clone()).await;
        device.read(scene.stream, first).await.unwrap();
        let again = device.client().restore(device.state()).read(scene.stream, second).await;
        assert!(again.is_err(), "K63: the message is read twice");
    });
}

#[test]
fn an_audit_finds_an_entry_that_stands_twice_however_far_apart() {
    run(async {
        let (scene, owner) = (Scene::new(Policy::Full).await, key_of("owner"));
        let position = scene.chatter(9000).await;
        let repeat = |[message, .., last]: &mut [Slot; 9000]| {
            let (time, entry) = (last.time(), message.entry().unwrap().clone());
            *last = Slot::Full { time, entry, changes: vec![] };
        };
        let device = changed(&scene, (&owner, None), None, repeat).await;
        let outcome = device.audit(scene.stream, 1, |_| {}).await.map(drop);
        assert_eq!(outcome, Err(Error::AuditFailed { position, fault: Lie::Entry.into() }));
    });
}

#[test]
fn a_tail_that_repeats_an_entry_of_the_first_screen_is_a_lie() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (member, key) = (scene.member().await, scene.tenure_key(&scene.first, 0));
        scene.say("once").await;
        let read = scene.owner.read(scene.stream, Window::newest(1)).await.unwrap();
        let (mut tip, slot) = (read.stream.tip().clone(), read.page[0].slot());
        let head = tip.append(slot).unwrap().0.head();
        let statement = key.sign(Statement::of_tail(tip.group(), 0, slot.time(), head));
        let steps = vec![Step::Slots(Slots::from_iter([slot]))];
        let again = Frame::Tail(TailFrame { statement, steps, warrants: vec![] }).to_bytes();
        scene.first.alter(move |_, response| {
            let again = again.clone();
            let is_snapshot = |frame: &Bytes| Frame::snapshot_heads(frame).is_some();
            let then = move |frame| [is_snapshot(&frame).then(|| again.clone()), Some(frame)];
            response.flat_map(move |it| stream::iter(then(it).into_iter().rev().flatten())).boxed()
        });
        let device = scene.device(&member.key, Options::default()).group;
        let mut session = device.resume(&View::default()).await.unwrap();
        assert_eq!(texts(&delivered(&catch_up(&mut session).await, scene.stream)), ["once"]);
        assert_eq!(session.next().await.map(drop), lied(&scene, Lie::Entry));
    });
}

#[test]
fn a_floor_at_a_commit_that_is_not_the_members_join_is_a_lie() {
    for call in ["read", "read below", "page back", "export", "follow heads"] {
        run(async {
            let scene = Scene::new(Policy::SinceJoin).await;
            let (member, id) = (scene.member().await, scene.stream);
            let hidden = scene.say("theirs to read").await;
            let topic = scene.owner.set(id, Setting::Topic("new".into())).await.unwrap().position();
            let mut roster = scene.owner.audit(id, 1, |_| {}).await.unwrap().state.roster;
            roster.update(&member.id, |row| (row.joined, row.floor) = (topic, topic));
            let raised = RootChange::Roster { root: roster.root(), members: roster.len() };
            let device = changed(&scene, (&member.key, Some(roster)), None, |[_, last]| {
                let Slot::Full { changes, .. } = last else { unreachable!() };
                changes.push(raised);
            });
            let (device, below) = (device.await, Window::Before { end: topic, count: 9 });
            let outcome = match call {
                "read" => device.read(id, ALL).await.map(drop),
                "read below" => device.read(id, below).await.map(drop),
                "page back" => {
                    device.pages(id, 0..topic, Direction::Backwards, 9).next().await.map(drop)
                }
                "export" => device.export(id, 0..topic, 1, drop).await.map(drop),
                _ => {
                    device.set_cursor(id, Some(hidden));
                    let heads = View { tail: Some(TailMode::Heads), ..View::default() };
                    device.resume(&heads).await.map(drop)
                }
            };
            assert_eq!(outcome, lied(&scene, Lie::Membership), "{call}");
        });
    }
}

/// The authority hides a message from a member, behind an expiry that no retention calls for.
async fn expired(scene: &Scene, former: Option<Setting>) -> (Group, u64) {
    let (group, stream, key) = (scene.owner.id(), scene.stream, scene.tenure_key(&scene.first, 0));
    let (member, hidden) = (scene.member().await, scene.say("unwelcome").await);
    sleep(seconds(2)).await;
    let before = scene.say("replaced").await;
    scene.owner.set(stream, Setting::Topic("new".into())).await.unwrap();
    let device = changed(scene, (&member.key, None), former, |[message, expiry, _]| {
        let (time, content) = (expiry.time(), Content::Expire { before, retention_s: 1 });
        let entry = Entry::sign(&key, group, stream, [0; 16], time, content);
        *message = message.withheld(group, stream, before).unwrap();
        *expiry = Slot::Full { time, entry, changes: vec![] };
    });
    (device.await, hidden)
}

const WALKS: [(Direction, u32); 3] =
    [(Direction::Forwards, 4096), (Direction::Forwards, 1), (Direction::Backwards, 1)];

#[test]
fn an_expiry_that_the_signed_retention_belies_is_a_lie_to_a_reader_with_a_floor() {
    for (direction, slots) in WALKS {
        run(async {
            let scene = Scene::new(Policy::SinceJoin).await;
            let (device, _) = expired(&scene, Some(Setting::RetentionS(Some(1)))).await;
            assert_eq!(walk(&device, direction, slots).await, lied(&scene, Lie::Entry));
        });
    }
}

#[test]
fn a_false_expiry_withholds_nothing_from_one_page_that_is_older_than_the_settings() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (device, start) = expired(&scene, None).await;
        let read = device.read(scene.stream, Window::From { start, count: 1 }).await;
        assert_eq!(read.map(drop), lied(&scene, Lie::Warrant));
    });
}

/// The authority moves a member's floor up to their join, in a group with full history.
async fn floored(scene: &Scene, former: Option<Setting>) -> Group {
    scene.say("theirs to read").await;
    let member = scene.member().await;
    scene.owner.set(scene.stream, Setting::Topic("new".into())).await.unwrap();
    scene.owner.set(scene.stream, Setting::History(Policy::SinceJoin)).await.unwrap();
    let mut roster = scene.owner.audit(scene.stream, 1, |_| {}).await.unwrap().state.roster;
    roster.update(&member.id, |row| row.floor = row.joined);
    let raised = RootChange::Roster { root: roster.root(), members: roster.len() };
    let device = changed(scene, (&member.key, Some(roster)), former, |[last]| {
        let Slot::Full { changes, .. } = last else { unreachable!() };
        changes.push(raised);
    });
    device.await
}

#[test]
fn a_floor_that_the_next_change_of_policy_belies_is_a_lie() {
    for (direction, slots) in WALKS {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let device = floored(&scene, Some(Setting::History(Policy::SinceJoin))).await;
            assert_eq!(walk(&device, direction, slots).await, lied(&scene, Lie::Membership));
        });
    }
}

/// The owner sets `SinceJoin` after the member has joined, so the authority does have that signature.
#[test]
fn a_later_change_of_policy_is_no_warrant_for_a_floor() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let device = floored(&scene, None).await;
        let read = device.read(scene.stream, Window::From { start: 0, count: 1 }).await;
        assert_eq!(read.map(drop), lied(&scene, Lie::Warrant));
    });
}

#[test]
fn retentions_and_policies_that_change_across_a_handoff_are_no_lie() {
    run(async {
        let (scene, mut members) = (Scene::new(Policy::Full).await, Vec::new());
        let (second, id) = (scene.site("second").await, scene.stream);
        second.each(|node| node.set_clock_offset(30));
        let (full, strict) = (Policy::Full, Policy::SinceJoin);
        let steps =
            [(full, Some(5)), (strict, None), (strict, Some(9)), (full, Some(5)), (strict, None)];
        for (step, (policy, retention_s)) in steps.into_iter().enumerate() {
            scene.owner.set(id, Setting::RetentionS(retention_s)).await.unwrap();
            let member = scene.user();
            members.push((scene.join(&member).await, member));
            scene.say("passing").await;
            scene.owner.set(id, Setting::History(policy)).await.unwrap();
            if step == 2 {
                scene.owner.hand_off(&second.hint()).await.unwrap();
            }
            sleep(seconds(20)).await;
        }
        let last = scene.say("kept").await;
        for (session, member) in &mut members {
            reach(session, id, last).await;
            for (direction, slots) in WALKS.into_iter().chain([(Direction::Backwards, 3)]) {
                assert_eq!(walk(&member.group, direction, slots).await.unwrap().len(), 2);
            }
        }
    });
}
