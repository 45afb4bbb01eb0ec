//! Holds each answer in a record against the models of the streams.

mod channels;
mod doors;
mod leaks;
mod runs;
mod snapshots;
mod writes;

use std::fmt::Arguments;
use std::ops::RangeInclusive;

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::model::{Knowledge, StreamModel};
use crate::record::{
    Digest, Fact, GroupNumber, Micros, Names, Record, StartingStream, StreamNumber, UserNumber,
};
use crate::{Rule, Verdict};

/// With fewer streams and writes than this, the models are built on the calling thread.
const PARALLEL_MIN: usize = 50_000;

/// Whom and when a check is about.
#[derive(Clone, Copy)]
pub struct Subject {
    pub user: Option<UserNumber>,
    pub group: GroupNumber,
    pub at: Micros,
}

/// What the checker needs to know of a run, beside its record.
pub trait Context: Names {
    fn group_of(&self, stream: StreamNumber) -> GroupNumber;

    fn groupwide(&self, group: GroupNumber) -> StreamNumber;

    /// When the run ended.
    fn end(&self) -> Micros;

    /// Whether the group's final history may rightly be missing.
    fn is_lost(&self, group: GroupNumber) -> bool;

    /// The times, in seconds since 1970, that a commit which exists at `at` may carry.
    fn commit_times(&self, _at: Micros) -> RangeInclusive<u32> {
        0..=u32::MAX
    }

    /// Whether a breach follows from a fault that is outside the promises.
    fn excuses(&self, _rule: Rule, _subject: Subject) -> bool {
        false
    }

    /// Says whom and when a breach is about.
    fn describe(&self, rule: Rule, subject: Subject) -> String;
}

/// A record, with a model of each stream.
pub struct Evidence<'a> {
    context: &'a dyn Context,
    record: &'a Record,
    streams: Vec<StreamModel<'a>>,
}

impl<'a> Evidence<'a> {
    /// `starting` has one item for each stream.
    pub fn new(
        context: &'a dyn Context,
        starting: &'a [StartingStream],
        record: &'a Record,
    ) -> Self {
        let mut parts = vec![(None, Vec::new()); starting.len()];
        for stream in &record.final_streams {
            parts[stream.stream as usize].0 = Some(&stream.slots[..]);
        }
        record.writes.iter().for_each(|write| parts[write.stream as usize].1.push(write));
        let parts =
            Vec::from_iter(starting.iter().zip(parts).zip(record.knowledge(starting.len())));
        let model = |((starting, (slots, writes)), saved): ((_, (_, Vec<_>)), _)| {
            StreamModel::new(context, starting, slots, &writes, saved)
        };
        let streams = match starting.len() + record.writes.len() < PARALLEL_MIN {
            true => parts.into_iter().map(model).collect(),
            false => parts.into_par_iter().map(model).collect(),
        };
        let mut evidence = Self { context, record, streams };
        evidence.rest_channels();
        evidence
    }

    pub fn stream(&self, stream: StreamNumber) -> &StreamModel<'a> {
        &self.streams[stream as usize]
    }

    /// The model of a group's group-wide stream.
    pub fn group(&self, group: GroupNumber) -> &StreamModel<'a> {
        self.stream(self.context.groupwide(group))
    }

    pub fn subject(&self, user: UserNumber, stream: StreamNumber, at: Micros) -> Subject {
        Subject { user: Some(user), group: self.context.group_of(stream), at }
    }

    /// Whether a user was known to be in a stream before `from`, and cannot have left it by `to`.
    pub fn was_surely_in(
        &self,
        user: UserNumber,
        stream: StreamNumber,
        (from, to): (Micros, Micros),
    ) -> bool {
        let (model, skew) = (self.stream(stream), self.record.skew);
        let groupwide = self.context.groupwide(self.context.group_of(stream));
        if model.is_channel() {
            return model.saved_before(from - skew).is_some()
                && self.was_surely_in(user, groupwide, (from, to));
        }
        let stay = model.saved_before(from - skew).and_then(|saved| model.stay_at(user, saved));
        let Some(stay) = stay.filter(|_| model.slots.is_some()) else { return false };
        if stream != groupwide
            && model.closings(user, &stay).next().is_some()
            && !self.was_surely_in(user, groupwide, (from, to))
        {
            return false;
        }
        let Some(removed) = stay.removed else { return true };
        let mut made_after = model.made_after(removed);
        if model.slot(removed).is_some_and(|slot| matches!(slot.fact, Fact::Removal(_))) {
            let group = self.group(self.context.group_of(stream));
            let causes = group.stays(user).iter().filter_map(|stay| stay.removed);
            made_after = made_after.max(causes.map(|at| group.made_after(at)).min().flatten());
        }
        made_after > Some(to + skew)
    }
}

impl Record {
    /// For each stream, what was known to be saved when. A signed head or a delivered commit
    /// acknowledges as a receipt does, and a head is all that a joiner gets.
    pub fn knowledge(&self, streams: usize) -> Vec<Knowledge> {
        let mut known = vec![Vec::new(); streams];
        let mut note =
            |stream: StreamNumber, at, position| known[stream as usize].push((at, position));
        for write in &self.writes {
            write.receipt().inspect(|receipt| note(write.stream, write.answered, receipt.position));
        }
        for snapshot in &self.snapshots {
            snapshot.views.iter().for_each(|view| note(view.stream, snapshot.received, view.head));
        }
        self.listings.iter().for_each(|one| note(one.stream, one.received, one.head));
        self.previews.iter().for_each(|one| note(one.stream, one.received, one.head));
        for run in &self.runs {
            run.mark.inspect(|mark| note(run.stream, run.ended, mark.0));
        }
        known.into_iter().map(Knowledge::new).collect()
    }
}

/// Counts checks against the rules.
pub struct Judge<'a> {
    evidence: &'a Evidence<'a>,
    pub verdict: Verdict,
    /// Ids seen at positions whose true id is not known, and whether a receipt gave them.
    claimed_ids: FxHashMap<(StreamNumber, u64), (Digest, bool)>,
}

impl<'a> Judge<'a> {
    /// Checks every rule that follows from the record alone, and adds to `verdict`.
    pub fn new(evidence: &'a Evidence<'a>, verdict: Verdict) -> Self {
        let mut judge = Self { evidence, verdict, claimed_ids: FxHashMap::default() };
        judge.check_writes();
        judge.check_final_streams();
        judge.check_snapshots();
        judge.check_listings();
        judge.check_previews();
        judge.check_runs();
        judge.check_chains();
        judge.check_claims();
        judge.check_sightings();
        judge.check_disclosures();
        for complaint in &evidence.record.complaints {
            let (user, group, at) = (Some(complaint.reader), complaint.group, complaint.at);
            let problem =
                format_args!("a client rejected a real server's answer: {}", complaint.text);
            judge.check(complaint.rule, false, Subject { user, group, at }, problem);
        }
        judge
    }

    /// Counts one check.
    pub fn check(&mut self, rule: Rule, holds: bool, subject: Subject, problem: Arguments) {
        let context = self.evidence.context;
        let describe = || format!("{problem} ({})", context.describe(rule, subject));
        match !holds && context.excuses(rule, subject) {
            true => self.verdict.excuse(rule, describe),
            false => self.verdict.count(rule, holds, describe),
        }
    }

    /// Every answer gives a position the same id, which the final history has too.
    fn check_id(&mut self, subject: Subject, stream: StreamNumber, position: u64, id: Digest) {
        let model = self.evidence.stream(stream);
        let (known, has_receipt) = match model.id(position) {
            Some(known) => (known, false),
            None => *self.claimed_ids.entry((stream, position)).or_insert((id, false)),
        };
        let problem =
            format_args!("stream {stream} has ids {id:08x} and {known:08x} at {position}");
        self.check(Rule::OneHistory, id == known, subject, problem);
        if has_receipt && id != known || model.slots.is_some() && position >= model.length() {
            let problem = format_args!("slot {position} of stream {stream} was seen, and is gone");
            self.check(Rule::Saved, false, subject, problem);
        }
        let times = self.evidence.context.commit_times(subject.at);
        let slot = model.slot(position).filter(|slot| slot.id == id);
        if let Some(time) = slot.map(|slot| slot.time).filter(|time| !times.contains(time)) {
            let problem =
                format_args!("slot {position} of stream {stream} has time {time}, not {times:?}");
            self.check(Rule::Timely, false, subject, problem);
        }
    }

    /// No position has two commits, also if one of them was declared lost.
    fn check_claims(&mut self) {
        let Evidence { context, record, .. } = self.evidence;
        for (first, &(stream, position, _)) in
            record.claims.iter().zip(record.claims.iter().skip(1))
        {
            let subject =
                Subject { user: None, group: context.group_of(stream), at: context.end() };
            let problem = format_args!("stream {stream} was shown with two commits at {position}");
            self.check(
                Rule::OneHistory,
                (first.0, first.1) != (stream, position),
                subject,
                problem,
            );
        }
        self.check_positions();
    }

    /// A commit that has survived was shown at the position that its stream's jumps give it.
    fn check_positions(&mut self) {
        let Evidence { context, record, streams, .. } = self.evidence;
        for (stream, model) in (0..).zip(streams) {
            let (mut jumps, mut indexes) = (crate::fold::Jumps::default(), FxHashMap::default());
            for (index, slot) in (model.starting.length..).zip(model.slots.unwrap_or_default()) {
                jumps.note(index, &slot.fact);
                indexes.insert(slot.id, index);
            }
            let subject =
                Subject { user: None, group: context.group_of(stream), at: context.end() };
            for &(_, position, id) in record.claims.range((stream, 0, 0)..(stream + 1, 0, 0)) {
                let is_right = indexes.get(&id).is_none_or(|it| *it == jumps.index(position));
                let problem =
                    format_args!("stream {stream} was shown with another's commit at {position}");
                self.check(Rule::OneHistory, is_right, subject, problem);
            }
        }
    }

    fn check_chains(&mut self) {
        let mut records = FxHashMap::default();
        for chain in &self.evidence.record.chains {
            let subject = Subject { user: Some(chain.reader), group: chain.group, at: chain.at };
            for (index, record) in chain.records.iter().enumerate() {
                let agrees = *records.entry((chain.group, index)).or_insert(record) == record;
                let problem = format_args!("two chains differ in record {index}");
                self.check(Rule::OneHistory, agrees, subject, problem);
            }
        }
    }
}
