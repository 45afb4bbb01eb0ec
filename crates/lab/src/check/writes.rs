//! Gates on what was written: saved, once, and allowed.

use rustc_hash::FxHashSet;

use super::model::Breach;
use super::{Judge, Subject};
use crate::plan::StreamNumber;
use crate::record::{Answer, Fact, Gate, Motive, Receipt, Record, Write};

impl Judge<'_> {
    pub(super) fn check_writes(&mut self) {
        let evidence = self.evidence;
        for write in &evidence.record.writes {
            let subject = evidence.subject(write.author, write.stream, write.answered);
            match write.answer {
                Answer::Saved(receipt) => self.check_receipt(subject, write, receipt),
                Answer::Refused => self.check_refusal(subject, write),
                Answer::Unknown => {}
            }
        }
    }

    fn whole(&self, stream: StreamNumber) -> Subject {
        let plan = self.evidence.plan;
        Subject { user: None, group: plan.stream(stream).group, at: plan.duration() }
    }

    fn check_receipt(&mut self, subject: Subject, write: &Write, receipt: Receipt) {
        let (stream, position) = (write.stream, receipt.position);
        let model = self.evidence.stream(stream);
        if model.slots.is_none() && self.evidence.is_lost(subject.group) {
            return self.check_id(subject, stream, position, receipt.id);
        }
        let slot = model.slot(position);
        let slot = slot.filter(|slot| slot.id == receipt.id && slot.entry == write.entry);
        let problem =
            format_args!("the commit saved at {position} of stream {stream} is not there");
        self.check(Gate::Saved, slot.is_some(), subject, problem);
        if model.slots.is_none() || position < model.length() {
            self.check_id(subject, stream, position, receipt.id);
        }
        let Some(slot) = slot else { return };
        let problem = format_args!("{:?} was sent, and {:?} read back", write.fact, slot.fact);
        self.check(Gate::Fold, slot.fact == write.fact, subject, problem);
        if matches!(write.fact, Fact::Message | Fact::Set { .. }) {
            let is_member = model.stay_at(write.author, position).is_some();
            let problem = format_args!("a stranger wrote slot {position} of stream {stream}");
            self.check(Gate::Allowed, is_member, subject, problem);
        }
    }

    /// Only a removal can excuse refusing a member's commit for good.
    fn check_refusal(&mut self, subject: Subject, write: &Write) {
        let model = self.evidence.stream(write.stream);
        let stayed = matches!(model.stays(write.author), [stay] if stay.removed.is_none());
        let lapsed = self.evidence.timeline.lapses(write.scheduled, write.answered);
        if write.motive != Motive::Control && model.slots.is_some() && !lapsed {
            let problem = format_args!("stream {} refused a member's commit", write.stream);
            self.check(Gate::EveryoneIn, !stayed, subject, problem);
        }
    }

    pub(super) fn check_final_streams(&mut self) {
        let evidence = self.evidence;
        let sent = FxHashSet::from_iter(evidence.record.writes.iter().map(|write| write.entry));
        for (stream, model) in (0..).zip(&evidence.streams) {
            let subject = self.whole(stream);
            for (position, slot) in (model.starting.length..).zip(model.slots.unwrap_or_default()) {
                let found = model.breaches.partition_point(|breach| breach.0 < position);
                let breach = model.breaches.get(found).filter(|breach| breach.0 == position);
                let gate = match breach {
                    Some((_, Breach::BannedJoin)) => Gate::Allowed,
                    _ => Gate::Once,
                };
                let breach = breach.map(|breach| breach.1);
                let problem = format_args!("slot {position} of stream {stream}: {breach:?}");
                self.check(gate, breach.is_none(), subject, problem);
                let is_traffic =
                    matches!(slot.fact, Fact::Message | Fact::Set { .. } | Fact::Purge(_));
                if is_traffic && !evidence.record.is_partial {
                    let problem = format_args!("nobody sent slot {position} of stream {stream}");
                    self.check(Gate::Fold, sent.contains(&slot.entry), subject, problem);
                }
            }
            self.check_circle_follows_group(stream);
        }
    }

    /// Whoever has left a group has left its circles.
    fn check_circle_follows_group(&mut self, stream: StreamNumber) {
        let evidence = self.evidence;
        let subject = self.whole(stream);
        let circle = evidence.stream(stream);
        let group = evidence.stream(evidence.plan.group(subject.group).groupwide);
        if circle.slots.is_none() || group.slots.is_none() {
            return;
        }
        for user in circle.users().filter(|user| group.stay_at(*user, u64::MAX).is_none()) {
            let gone = circle.stay_at(user, u64::MAX).is_none();
            let problem = format_args!("someone outside the group is in stream {stream}");
            self.check(Gate::Allowed, gone, Subject { user: Some(user), ..subject }, problem);
        }
    }
}

/// How many entries were committed although all that their senders heard was a refusal. No gate
/// covers this: a refusal answers one copy of an entry, and another may arrive after it.
pub fn refused_yet_saved(record: &Record) -> usize {
    let with = |answer: fn(&Write) -> bool| record.writes.iter().filter(move |write| answer(write));
    let refused = with(|write| write.answer == Answer::Refused);
    let mut refused = FxHashSet::from_iter(refused.map(|write| write.entry));
    with(|write| write.receipt().is_some()).for_each(|write| _ = refused.remove(&write.entry));
    let slots = record.final_streams.iter().flat_map(|stream| &stream.slots);
    slots.filter(|slot| refused.contains(&slot.entry)).count()
}
