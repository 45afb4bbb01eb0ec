//! A source that is lost, or lies, between two requests of a copy.

use std::sync::Arc;

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{
    Content, Entry, Handoff, Hash, Hint, InviteTerms, Ledger, Meter, Policy, Slot, Slots, StreamId,
    Succession, Tag, Time, hash,
};

use crate::fixture::*;
use crate::*;

const NOW: Time = 1_000_000;

/// A source's streams, and a target that has promised to take them.
struct Pair {
    streams: std::collections::BTreeMap<StreamId, (Ledger, Vec<Slot>)>,
    circle: StreamId,
    target: View,
    changes: Changes,
    now: Time,
}

fn id() -> TenureId {
    TenureId::current(&chain()).next()
}

fn wide() -> StreamId {
    id().group.stream()
}

impl Pair {
    fn new() -> Self {
        let (streams, target, changes) = Default::default();
        let mut pair = Self { streams, circle: StreamId::ZERO, target, changes, now: NOW };
        let (name, history, profile) = ("stream".into(), Policy::Full, <_>::default());
        let create = Content::Create { name, history, profile };
        pair.commit(OWNER, wide(), create.clone());
        pair.circle = pair.commit(OWNER, StreamId::ZERO, create);
        let order = key(OWNER).sign(chain().order(key(SERVER).public()));
        let succession = key(SERVER).sign(Succession { order, key: key(STRANGER).public() });
        let source = Hint { server: key(SERVER).public(), addresses: Vec::new() };
        let incoming = Incoming { source, succession, ready: None };
        pair.step(TargetStep::Accept { known: chain().into(), key: key(STRANGER), incoming });
        assert!(pair.send(&[(wide(), 0), (pair.circle, 0)], NextStep::Promise(pair.heads())));
        pair
    }

    /// The same with a standby's whole copy.
    fn with_standby(is_in_handoff: bool) -> Self {
        let mut pair = Self::new();
        let tenure = Arc::make_mut(&mut pair.target.group_mut(id()).unwrap().tenure);
        let source = tenure.source().unwrap().clone();
        tenure.following = Some(Following {
            source,
            cut: crate::LastCut::Untimed(NOW),
            went_back: false,
            branch: 0,
        });
        if !is_in_handoff {
            tenure.phase = Phase::Standby;
        }
        pair
    }

    fn commit(&mut self, who: u8, stream: StreamId, content: Content) -> StreamId {
        let group = id().group;
        let salt = self.streams.get(&stream).map_or(0, |it| it.1.len() as u128).to_le_bytes();
        let entry = Entry::sign(&key(who), group, stream, salt, NOW, content);
        let stream = if stream == StreamId::ZERO { entry.circle(group) } else { stream };
        let new = || (Ledger::start(group, stream, 0), Vec::new());
        let (ledger, slots) = self.streams.entry(stream).or_insert_with(new);
        let hashes = entry.hashes(group, stream);
        slots.push(ledger.commit(&chain(), entry, &hashes, NOW, None).unwrap().0);
        stream
    }

    fn say(&mut self, stream: StreamId) {
        self.commit(
            OWNER,
            stream,
            Content::Message { content_type: "text/plain".into(), body: vec![1].into() },
        );
    }

    fn seal(&mut self, stream: StreamId) {
        let (tip, server) = (self.streams[&stream].0.tip(), key(SERVER).public());
        let seal = Content::Seal { position: tip.size(), previous: tip.previous(), server };
        self.commit(TENURE, stream, seal);
    }

    fn heads(&self) -> Hash {
        let heads = Vec::from_iter(self.streams.values().map(|it| it.0.tip().previous()));
        hash(Tag::Server, &("heads", id().group, heads))
    }

    fn cut(&self) -> NextStep {
        NextStep::Cut { heads: self.heads(), time: self.now, taken: None }
    }

    fn step(&mut self, step: TargetStep) -> bool {
        let command = Command::Target { tenure: id(), attempt: 1, step };
        matches!(self.target.apply(self.now, command, &mut self.changes), Outcome::Done)
    }

    /// Sends each of these streams from a position on.
    fn send(&mut self, starts: &[(StreamId, usize)], then: NextStep) -> bool {
        let run = |&(stream, start): &(StreamId, usize)| {
            let slots = Slots::from_iter(&self.streams[&stream].1[start..]);
            let run = Run { stream, born: 0, start: start as u64, slots };
            Checked { run, links: <_>::default(), cited: <_>::default() }
        };
        self.step(TargetStep::Import { runs: starts.iter().map(run).collect(), then })
    }

    /// Has the copy set aside, and begins a second in its phase.
    fn force_second_copy(&mut self) {
        let (whole, changes) = (self.target.groups[&id()].clone(), &mut Changes::default());
        self.target.set_aside(&whole, changes);
        let mut tenure = TenureState::clone(&whole.tenure);
        tenure.following.as_mut().unwrap().cut = crate::LastCut::None;
        self.target.begin_copy(tenure, changes);
    }

    /// The heads that a reopening would go on from.
    fn kept(&self) -> Result<Hash, NoCopy> {
        self.target.copy_for(&chain()).map(|copy| copy.heads_digest())
    }
}

#[test]
fn a_promised_copy_can_be_reopened_while_a_purge_is_on_its_way() {
    let mut pair = Pair::new();
    let before = pair.heads();
    pair.say(wide());
    let slot = &mut pair.streams.get_mut(&wide()).unwrap().1[1];
    let hashes = slot.entry().unwrap().hashes(id().group, wide());
    *slot = Slot::Withheld {
        time: NOW,
        author: hashes.author,
        entry: hashes.entry,
        changes: vec![],
        purge: 2,
    };
    assert!(pair.send(&[(wide(), 1)], NextStep::Wait));
    assert_eq!(pair.kept(), Ok(before));
    assert!(pair.send(&[], pair.cut()));
    assert_eq!(pair.kept(), Ok(before));

    pair.commit(OWNER, wide(), Content::Purge { ranges: Vec::from_iter(Some(1..2)) });
    assert!(pair.send(&[(wide(), 2)], pair.cut()));
    assert_eq!(pair.kept(), Ok(pair.heads()));
}

#[test]
fn a_ready_copy_can_be_reopened_until_its_last_seal_has_come() {
    let mut pair = Pair::new();
    let (before, circle) = (pair.heads(), pair.circle);
    assert!(pair.send(&[], NextStep::Ready(before)));
    [wide(), circle].into_iter().for_each(|stream| pair.seal(stream));
    assert!(pair.send(&[(wide(), 1)], NextStep::Wait));
    assert_eq!(pair.kept(), Ok(before));
    assert!(pair.send(&[], NextStep::Ready(before)), "a source that begins again asks again");

    let succession = pair.target.groups[&id()].tenure.incoming().unwrap().succession.clone();
    let activate = NextStep::Activate(Handoff::release(succession, &key(TENURE)));
    assert!(!pair.send(&[], activate.clone()) && pair.send(&[(circle, 1)], activate));
    assert!(pair.target.has_activated(id()));
}

#[test]
fn a_false_run_in_the_backlog_does_not_keep_the_true_remainder_out() {
    // With a later time in the false slot, the true one after it does not even link.
    for ahead_s in [0, 1] {
        let mut pair = Pair::new();
        let honest = pair.streams.clone();
        pair.commit(OWNER, wide(), Content::Ban { user: key(STRANGER).public() });
        if let Slot::Full { time, .. } = &mut pair.streams.get_mut(&wide()).unwrap().1[1] {
            *time += ahead_s;
        }
        assert!(pair.send(&[(wide(), 1)], NextStep::Wait));
        pair.streams = honest;
        (0..2).for_each(|_| pair.say(wide()));
        assert!(!pair.send(&[(wide(), 2)], NextStep::Ready(pair.heads())));
        assert_eq!(pair.target.groups[&id()].received(&wide()), 1, "{ahead_s}");
        assert!(pair.send(&[(wide(), 1)], NextStep::Ready(pair.heads())));
        assert_eq!(pair.kept(), Ok(pair.heads()));
    }
}

#[test]
fn no_step_lets_half_of_the_seals_spoil_a_standbys_copy() {
    for step in 0..4 {
        let mut pair = Pair::with_standby(true);
        let before = pair.heads();
        pair.seal(wide());
        let steps =
            [NextStep::Wait, pair.cut(), NextStep::Ready(before), NextStep::Promise(before)];
        pair.send(&[(wide(), 1)], steps[step].clone());
        assert_eq!(pair.kept(), Ok(before), "{step}");
        assert!(pair.step(TargetStep::Discard { even_ready: true }));
        assert_eq!(pair.kept(), Ok(before), "{step}");
    }
}

#[test]
fn a_standby_keeps_a_circle_that_its_source_calls_erased_or_empties_with_no_cause() {
    let mut pair = Pair::with_standby(false);
    let (before, circle) = (pair.heads(), pair.circle);
    pair.step(TargetStep::Erased(vec![circle]));
    assert_eq!(pair.kept(), Ok(before));
    pair.commit(TENURE, circle, Content::Removal { user: key(OWNER).public() });
    pair.send(&[(circle, 1)], pair.cut());
    assert_eq!(pair.kept(), Ok(before));
}

#[test]
fn a_standby_erases_a_circle_that_it_has_seen_emptied() {
    let mut pair = Pair::with_standby(false);
    let circle = pair.commit(OWNER, pair.circle, Content::Leave);
    assert!(pair.send(&[(circle, 1)], pair.cut()) && pair.step(TargetStep::Erased(vec![circle])));
    pair.streams.remove(&circle);
    assert_eq!(pair.kept(), Ok(pair.heads()));
}

#[test]
fn a_source_that_has_been_silent_for_minutes_cannot_call_a_circle_erased_either() {
    let mut pair = Pair::with_standby(false);
    pair.now += DEADLINE_S_MAX;
    pair.step(TargetStep::Erased(vec![pair.circle]));
    assert_eq!(pair.kept(), Ok(pair.heads()));
}

#[test]
fn a_second_copy_takes_the_place_of_the_first_only_if_it_goes_on_from_it() {
    #[derive(Debug, PartialEq)]
    enum Source {
        Honest,
        LeavesCircleOut,
        CutsItShort,
        RewritesIt,
        RemovesWithNoCause,
    }
    use Source::*;
    for source in [Honest, LeavesCircleOut, CutsItShort, RewritesIt, RemovesWithNoCause] {
        for is_in_handoff in [false, true] {
            let mut pair = Pair::with_standby(is_in_handoff);
            let (circle, earlier) = (pair.circle, pair.streams.clone());
            pair.say(circle);
            assert!(pair.send(&[(circle, 1)], pair.cut()));
            let before = pair.heads();
            pair.force_second_copy();
            pair.now += 10 * DEADLINE_S_MAX;
            let user = key(OWNER).public();
            match source {
                Honest => _ = pair.commit(OWNER, circle, Content::Leave),
                LeavesCircleOut => _ = pair.streams.remove(&circle),
                CutsItShort => pair.streams = earlier,
                RewritesIt => {
                    pair.streams = earlier;
                    pair.commit(OWNER, circle, Content::Ban { user: key(STRANGER).public() });
                }
                RemovesWithNoCause => _ = pair.commit(TENURE, circle, Content::Removal { user }),
            }
            for stream in Vec::from_iter(pair.streams.keys().copied()) {
                pair.send(&[(stream, 0)], NextStep::Wait);
            }
            if is_in_handoff {
                let is_ready = pair.send(&[], NextStep::Ready(pair.heads()));
                assert_eq!(is_ready, source == Honest, "{source:?}");
            } else {
                pair.send(&[], pair.cut());
            }
            let expected = if source == Honest { pair.heads() } else { before };
            assert_eq!(pair.kept(), Ok(expected), "{source:?}");
        }
    }
}

#[test]
fn a_standby_confirms_the_end_of_a_circle_only_once_each_of_its_copies_has_folded_it() {
    for has_spare in [false, true] {
        let mut pair = Pair::with_standby(false);
        let circle = pair.commit(OWNER, pair.circle, Content::Leave);
        let mut starts = vec![(circle, 1)];
        if has_spare {
            pair.force_second_copy();
            starts = vec![(wide(), 0), (circle, 0)];
        }
        assert!(pair.send(&starts, NextStep::Wait));
        assert!(!pair.target.has_seen_spent(id(), &[circle]));
        assert!(pair.send(&[], pair.cut()) && pair.target.has_seen_spent(id(), &[circle]));
    }
}

#[test]
fn a_restored_standby_takes_its_sources_word_until_its_next_cut() {
    for has_cut in [false, true] {
        let mut pair = Pair::with_standby(false);
        pair.target.hold_backup(&mut Changes::default());
        assert!(!has_cut || pair.send(&[], pair.cut()));
        assert_eq!(pair.step(TargetStep::Erased(vec![pair.circle])), !has_cut);
    }
}

#[test]
fn a_standby_takes_a_post_that_only_it_would_have_held_back() {
    let (mut pair, invite) = (Pair::with_standby(false), key(SERVER));
    let (member, terms) = (key(STRANGER).public(), InviteTerms { expires: NOW, uses: None });
    pair.commit(OWNER, wide(), Content::Invite { key: invite.public(), terms });
    pair.commit(
        STRANGER,
        wide(),
        Content::join(id().group, wide(), &invite, member, <_>::default()),
    );
    pair.commit(OWNER, wide(), guildhall_protocol::Rule::SlowS(3600).into());
    // Its source has not counted the first, as after a handoff by release 0.5.0.
    for start in [1, 5] {
        let post = Content::Message { content_type: "text/plain".into(), body: vec![start].into() };
        pair.streams.get_mut(&wide()).unwrap().0.set_meters(<_>::default());
        pair.commit(STRANGER, wide(), post);
        assert!(pair.send(&[(wide(), start.into())], pair.cut()));
        assert_eq!(pair.kept(), Ok(pair.heads()));
    }
    let wait = (wide(), (Meter::Posts(member, 3600), NOW + 3600));
    assert!(pair.target.groups[&id()].waits(NOW).eq([wait]), "it holds back a third");
}

#[test]
fn a_seal_in_each_circle_takes_little_room_and_counts_towards_a_checkpoint() {
    let mut pair = Pair::new();
    for number in 0..200 {
        let (name, history, profile) = (number.to_string(), Policy::Full, <_>::default());
        pair.commit(OWNER, StreamId::ZERO, Content::Create { name, history, profile });
    }
    let streams = Vec::from_iter(pair.streams.keys().copied());
    let from = |start| Vec::from_iter(streams.iter().map(|stream| (*stream, start)));
    assert!(pair.send(&from(0), NextStep::Ready(pair.heads())));
    assert_eq!(pair.changes.authored_bytes, 0);

    streams.iter().for_each(|stream| pair.seal(*stream));
    let waiting = allocation_counter::measure(|| assert!(pair.send(&from(1), NextStep::Wait)));
    let succession = pair.target.groups[&id()].tenure.incoming().unwrap().succession.clone();
    assert!(pair.send(&[], NextStep::Activate(Handoff::release(succession, &key(TENURE)))));
    let [taken, counted] = [waiting.bytes_current as u64, pair.changes.authored_bytes]
        .map(|bytes| bytes / streams.len() as u64);
    assert!(taken < 2 << 10 && counted >= row_bytes::VERSION_BYTES, "{taken}, {counted}");
}

#[test]
fn a_cut_of_format_5_is_timed_as_it_was_then() {
    let phase = (NOW + 20 + Time::from(id().group.0[0])) % 10;
    let (beat, taken) = (NOW + 20 - phase, Some(Taken { earliest: 500, latest: 501 }));
    for (format, shown, earliest) in [(5, beat, 493), (FORMAT, beat + 7, 500)] {
        let mut pair = Pair::with_standby(false);
        pair.target.replay_as(format);
        assert!(pair.send(&[], NextStep::Cut { heads: pair.heads(), time: beat + 7, taken }));
        let timing = pair.target.last_cut(&pair.target.groups[&id()]).timing();
        assert_eq!(timing, Some(Timing { shown, taken: Taken { earliest, latest: earliest + 1 } }));
    }
}

#[test]
fn an_offer_of_format_5_erases_a_standbys_copy_that_a_loss_has_passed() {
    let (old, server) = (chain(), key(SERVER).public());
    let order = key(OWNER).sign(old.loss_order(server));
    let loss = key(SERVER).sign(old.loss((server, key(STRANGER).public()), 1, 0, Some(order)));
    let lost =
        Arc::new((*old).clone().appended(&[guildhall_protocol::Record::Loss(loss)]).unwrap());
    for (format, copies) in [(5, 1), (FORMAT, 2)] {
        let mut pair = Pair::with_standby(false);
        pair.target.replay_as(format);
        let new = TenureState::of_standby(id().next(), 2, lost.clone());
        pair.target.begin_copy(new, &mut pair.changes);
        assert_eq!(pair.target.groups.len(), copies);
    }
}

#[test]
fn a_copy_of_format_5_owes_no_more_ranges_than_one_commit_can_list() {
    for (format, owed) in [(5, 2048), (FORMAT, 2100)] {
        let mut pair = Pair::with_standby(false);
        (0..4200).for_each(|_| pair.say(wide()));
        assert!(pair.send(&[(wide(), 1)], pair.cut()));
        pair.target.replay_as(format);
        let row =
            |at: u64| Foretold { stream: wide(), purge: 5000, positions: 2 * at + 1..2 * at + 2 };
        assert!(pair.step(TargetStep::Purged((0..2100).rev().map(row).collect())));
        assert_eq!(pair.target.groups[&id()].streams[&wide()].owed.runs(), owed);
    }
}
