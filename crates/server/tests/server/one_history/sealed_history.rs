//! Whom a member blames, and what they give up, when two tenures tell different histories.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_client::{Cursor, Error, Event, Group, GroupState, Options, Session, View};
use guildhall_protocol::verify::{Commit, Lie};
use guildhall_protocol::{
    Class, Entry, Frame, Hash, HeadProof, Inclusion, Opening, Operation, Policy, Problem, Slot,
    Slots, Span, Statement, Tip, Verdict, decode_message, tree,
};

use crate::harness::*;
use crate::whole::held_heads::forkers;

/// Has `second`, the authority of tenure 1, serve the group-wide stream with the slots that
/// `change` gives, under a tree rebuilt for them. The seal's entry stays the source's own.
async fn rebuild(scene: &Scene, second: &Site, change: impl Fn(&Commit) -> Option<Slot>) {
    let (group, id, key) = (scene.owner.id(), scene.stream, scene.tenure_key(second, 1));
    let (mut tip, mut seal, mut headers) = (Tip::start(group, id, 0), 0, Vec::new());
    let (mut openings, mut slots, mut ids) = (Vec::new(), Vec::new(), Vec::<Hash>::new());
    for commit in history(&scene.owner, id).await {
        let slot = change(&commit).unwrap_or_else(|| commit.slot().clone());
        if commit.header().class == Class::Seal {
            let opening = Opening { previous: commit.header().previous, ..tip.opening() };
            (tip, seal) = (Tip::open(group, id, &opening).unwrap(), commit.position());
        }
        openings.push(tip.opening());
        headers.push(tip.append(&slot).unwrap().0);
        ids.push(tip.previous().into());
        slots.push(slot);
    }
    let (header, roots, size) = (*headers.last().unwrap(), *tip.roots(), ids.len() as u64);
    let rewrite = Arc::new(move |frame: Bytes, known: Option<u64>| {
        let Ok(Frame::Snapshot { statement, mut streams }) = decode_message(&frame[4..]) else {
            return frame;
        };
        let subtree =
            |node: tree::Node| tree::subtree(&ids[node.start as usize..node.end() as usize]);
        let closing = |end| tree::closing(end, size).map(subtree).collect();
        let span = |old: &Span| {
            let (start, end) = (old.opening.position, old.opening.position + old.slots.count());
            // A page may stop short, so none crosses the seal.
            let end = if start < seal { end.min(seal) } else { end };
            let slots = Slots::from_iter(&slots[start as usize..end as usize]);
            Span { opening: openings[start as usize].clone(), slots, closing: closing(end) }
        };
        let (part, peaks) = (&mut streams[0], |at: u64| openings[at as usize].peaks.clone());
        part.head = Some(HeadProof { header, peaks: peaks(size - 1), roots });
        part.seal = part.seal.as_ref().map(span);
        part.known = known.map(|at| Inclusion {
            header: headers[at as usize],
            peaks: peaks(at),
            closing: closing(at + 1),
        });
        part.page.iter_mut().for_each(|page| page.span = span(&page.span));
        let (heads, verdicts) = (vec![header.head()], Vec::from_iter(Verdict::on_pages(&streams)));
        let statement = key.sign(Statement { heads, verdicts, ..statement.value });
        Frame::Snapshot { statement, streams }.to_bytes()
    });
    second.alter(move |called, response| {
        let known = match called.operation() {
            Some(Operation::Read(want)) => want.known,
            Some(Operation::Open(open)) => open.wants.first().and_then(|want| want.known),
            _ => None,
        };
        let rewrite = rewrite.clone();
        response.map(move |frame| rewrite(frame, known)).boxed()
    });
}

/// Hands the group on. The first server then acts as if it had not.
pub async fn pretend(scene: &Scene, second: &Site) {
    pretend_after(scene, second, seconds(600)).await;
}

pub async fn pretend_after(scene: &Scene, second: &Site, wait: Duration) {
    scene.first.settle().await;
    let before = scene.first.back_up();
    scene.owner.hand_off(&second.hint()).await.unwrap();
    sleep(wait).await;
    scene.first.restore_as_liar(&before).await;
    scene.first.server(0).confirm_time(scene.wire(None).now()).await.unwrap();
}

#[test]
fn an_authority_that_swaps_a_saved_commit_from_before_its_tenure_is_the_one_blamed() {
    for (later, is_read) in [(0, false), (0, true), (1, false), (5, false), (5, true)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let (member, puppet, id) = (scene.member().await, scene.member().await, scene.stream);
            let saved = member.group.send_text(id, "SAVED").await.unwrap().position();
            if is_read {
                member.group.snapshot().await.unwrap();
            }
            scene.chatter(later).await;
            let second = scene.hand_off("second").await;
            scene.chatter(3).await;
            let swap = |commit: &Commit| {
                let (time, group) = (commit.slot().time(), scene.owner.id());
                let entry = Entry::sign(&puppet.key, group, id, [9; 16], time, text("OTHER"));
                (commit.position() == saved).then_some(Slot::Full { time, entry, changes: vec![] })
            };
            rebuild(&scene, &second, swap).await;
            for _ in 0..2 {
                let lied = Error::Lied { server: second.key(), lie: Lie::Fork };
                assert_eq!(member.group.snapshot().await.err(), Some(lied));
            }
            assert_eq!(member.group.rewinds(), []);
        });
    }
}

#[test]
fn an_authority_that_redates_the_seal_does_not_get_its_source_blamed() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let (member, id) = (scene.user(), scene.stream);
        let mut session = scene.join(&member).await;
        let last = scene.say("last").await;
        reach(&mut session, id, last).await;
        sleep(seconds(5)).await;
        let second = scene.hand_off("second").await;
        reach(&mut session, id, last + 1).await;
        drop(session);
        scene.chatter(3).await;
        let redate = |commit: &Commit| match commit.slot().clone() {
            Slot::Full { time, entry, changes } if commit.header().class == Class::Seal => {
                Some(Slot::Full { time: time - 1, entry, changes })
            }
            _ => None,
        };
        rebuild(&scene, &second, redate).await;
        let disputed = Error::Disputed { stream: id, position: last + 1 };
        assert_eq!(member.group.snapshot().await.err(), Some(disputed));
    });
}

/// A member who holds a receipt that the first server gave after it had handed the group on.
async fn duped() -> (Scene, Site, User) {
    let scene = Scene::new(Policy::Full).await;
    let (member, second) = (scene.member().await, scene.site("second").await);
    pretend(&scene, &second).await;
    member.group.send_text(scene.stream, "false receipt").await.unwrap();
    scene.first.crash_all();
    member.group.add_hint(second.hint());
    scene.chatter(3).await;
    (scene, second, member)
}

#[test]
fn a_receipt_of_the_present_authority_outlives_a_former_ones_false_head() {
    run(async {
        let (scene, second, member) = duped().await;
        second.settle().await;
        let before = second.back_up();
        let receipt = member.group.send_text(scene.stream, "SAVED").await.unwrap();
        assert_eq!(receipt.header().tenure, 1);
        second.restore(&before).await;
        let other = scene.device(&key_of("owner"), Options::default());
        other.group.add_hint(second.hint());
        for _ in 0..3 {
            other.group.send_text(scene.stream, "other").await.unwrap();
        }
        let lied = Error::Lied { server: scene.first.key(), lie: Lie::Fork };
        assert_eq!(member.group.snapshot().await.err(), Some(lied));
        assert_eq!(forkers(member.group.snapshot().await.err()), [1, 1]);
        // It has been shown its own receipt.
        let stopped = Error::Stopped { server: second.key() };
        assert_eq!(member.group.snapshot().await.err(), Some(stopped));
    });
}

#[test]
fn nobody_is_blamed_while_the_sealed_history_cannot_be_read() {
    run(async {
        let (scene, second, member) = duped().await;
        let reads = AtomicU32::new(0);
        second.alter(move |called, response| match called.operation() {
            // The first is the check of the receipt.
            Some(Operation::Read(_)) if reads.fetch_add(1, Ordering::Relaxed) > 0 => {
                let busy = Frame::Problem(Problem::Busy { retry_after_ms: 500 });
                stream::iter([busy.to_bytes()]).boxed()
            }
            _ => response,
        });
        assert!(member.group.snapshot().await.unwrap_err().is_passing());
        second.alter(|_, response| response);
        let lied = Error::Lied { server: scene.first.key(), lie: Lie::Fork };
        assert_eq!(member.group.snapshot().await.err(), Some(lied));
        member.group.resume(&View::default()).await.unwrap();
    });
}

#[test]
fn a_false_head_is_given_up_although_its_seal_is_below_the_floor_and_not_the_latest() {
    run(async {
        let scene = Scene::new(Policy::SinceJoin).await;
        let (member, second, id) = (scene.member().await, scene.site("second").await, scene.stream);
        scene.chatter(70).await;
        pretend(&scene, &second).await;
        for _ in 0..6 {
            member.group.send_text(id, "false receipt").await.unwrap();
        }
        scene.first.crash_all();
        let other = scene.device(&member.key, Options::default());
        other.group.add_hint(second.hint());
        other.group.leave(id).await.unwrap();
        scene.join(&other).await;
        scene.chatter(10).await;
        let _third = scene.hand_off("third").await;

        member.group.add_hint(second.hint());
        let Err(Error::Forked(evidence)) = member.group.snapshot().await else { panic!() };
        assert_eq!(evidence.check().unwrap().tenures, [0, 0]);
        member.group.resume(&View::default()).await.unwrap();
    });
}

/// A member whose session has been given ten commits that the first server made after the handoff.
/// Returns the position of the first.
async fn misread() -> (Scene, User, Session, u64) {
    let scene = Scene::new(Policy::Full).await;
    let (member, second) = (scene.member().await, scene.site("second").await);
    pretend(&scene, &second).await;
    let mut last = 0;
    for _ in 0..10 {
        last = member.group.send_text(scene.stream, "false").await.unwrap().position();
    }
    let session = member.group.resume(&View { tail: None, ..View::default() }).await.unwrap();
    scene.first.crash_all();
    member.group.add_hint(second.hint());
    (scene, member, session, last - 9)
}

#[test]
fn a_merge_does_not_undo_a_rewind() {
    for is_read_elsewhere in [false, true] {
        run(async {
            let (scene, member, mut session, first) = misread().await;
            let unread = member.group.state();
            catch_up(&mut session).await;
            let stored = member.group.state();
            let base = if is_read_elsewhere { unread } else { stored.clone() };
            let group = member.group.client().restore(base.clone());
            let last = scene.say("true").await;
            assert!(matches!(group.snapshot().await, Err(Error::Forked(_))));
            reach(&mut group.resume(&View::default()).await.unwrap(), scene.stream, last).await;
            let mut state = group.state();
            state.merge_since(&base, stored);
            let cursor = group.client().restore(state).cursor(scene.stream);
            assert_eq!((last, cursor), (first + 1, Some(Cursor::at(last + 1))));
        });
    }
}

#[test]
fn a_session_follows_a_rewind_that_another_call_has_made() {
    run(async {
        let (scene, member, mut session, first) = misread().await;
        let last = scene.say("true").await;
        assert!(matches!(member.group.snapshot().await, Err(Error::Forked(_))));
        catch_up(&mut session).await;
        assert_eq!(member.group.cursor(scene.stream), Some(Cursor::at(first)));
        let events = catch_up(&mut session).await;
        assert_eq!(positions(&delivered(&events, scene.stream)), span(first..=last));
    });
}

/// The positions that one session delivers.
async fn read_on(group: &Group) -> Result<Vec<u64>, Error> {
    let mut session = group.resume(&View { tail: None, ..View::default() }).await?;
    let mut positions = Vec::new();
    while let Some(event) = session.next().await? {
        if let Event::Commits { commits, .. } = event {
            positions.extend(commits.iter().map(Commit::position));
        }
    }
    Ok(positions)
}

/// A member reads `false_ones` from a former authority, whose copy lacks `true_ones` before the seal, and
/// is then told of the fork. Gives the successor, the member's state before that, and the positions that they lack.
async fn fooled(
    scene: &Scene,
    member: &Group,
    (true_ones, false_ones): (usize, usize),
    jumps: bool,
) -> (Site, GroupState, Vec<u64>) {
    scene.first.settle().await;
    let (before, shared) = (scene.first.back_up(), history(&scene.owner, scene.stream).await.len());
    for _ in 0..true_ones {
        scene.say("true").await;
    }
    let second = scene.hand_off("second").await;
    scene.say("true").await;
    let due = history(&scene.owner, scene.stream).await.split_off(shared);
    second.crash_all();
    if jumps {
        scene.first.restore(&before).await;
        scene.first.settle().await;
        scene.first.server(0).confirm_silence().await.unwrap();
    } else {
        scene.first.restore_as_liar(&before).await;
    }
    let other = scene.device(&key_of("owner"), Options::default()).group;
    for _ in 0..false_ones {
        let position = other.send_text(scene.stream, "false").await.unwrap().position();
        assert_eq!(position > 1 << 20, jumps);
    }
    read_on(member).await.unwrap();
    let state = member.state();
    scene.first.crash_all();
    second.start_all().await;
    member.add_hint(second.hint());
    read_on(member).await.unwrap_err();
    (second, state, due.iter().map(Commit::position).collect())
}

#[test]
fn a_member_who_was_shown_a_false_jump_is_given_every_true_commit_from_there() {
    for counts in [(0, 3), (4, 2)] {
        run(async {
            let scene = Scene::new(Policy::Full).await;
            let member = scene.member().await;
            let (second, stored, due) = fooled(&scene, &member.group, counts, true).await;
            assert!(read_on(&member.group).await.unwrap().starts_with(&due), "K2220");
            assert_eq!(member.group.rewinds().into_iter().min(), Some((scene.stream, due[0])));
            let mut merged = member.group.state();
            merged.merge_since(&stored, stored.clone());
            let again = member.group.client().restore(merged);
            second.crash_all();
            second.start_all().await;
            scene.say("after a true jump").await;
            again.snapshot().await.unwrap();
            assert_eq!(again.rewinds(), [], "the false jump has come back from the store");
        });
    }
}

#[test]
#[should_panic(expected = "K2221: a true commit is not delivered")]
fn a_member_who_was_shown_false_commits_is_given_every_true_one_in_their_places() {
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let member = scene.member().await;
        let (_second, _, due) = fooled(&scene, &member.group, (4, 3), false).await;
        let read = read_on(&member.group).await.unwrap();
        assert!(read.starts_with(&due), "K2221: a true commit is not delivered");
    });
}
