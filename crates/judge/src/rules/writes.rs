//! Rules on what was written: receipts, refusals and the final histories.

use rustc_hash::{FxHashMap, FxHashSet};

use super::doors::Doors;
use super::runs::may_overlap;
use super::{Judge, Subject};
use crate::Rule;
use crate::model::Stay;
use crate::record::{Answer, Fact, FinalStream, Micros, Receipt, Slot, StreamNumber, Write};

/// What else became of an entry that was refused.
#[derive(Clone, Copy, Default)]
struct Fate {
    /// When its first receipt came.
    receipt: Option<Micros>,
    is_saved: bool,
}

impl Judge<'_> {
    pub(super) fn check_writes(&mut self) {
        let evidence = self.evidence;
        let subject = |write: &Write| evidence.subject(write.author, write.stream, write.answered);
        let refused = evidence.record.writes.iter().filter(|one| one.is_refused());
        let mut fates = FxHashMap::from_iter(
            refused.clone().map(|one| ((one.stream, one.entry), Fate::default())),
        );
        for write in &evidence.record.writes {
            let Some(receipt) = write.receipt() else { continue };
            match write.fact {
                Fact::Decline(_) => self.check_decline(subject(write), write, receipt),
                _ => self.check_receipt(subject(write), write, receipt),
            }
            if let Some(Fate { receipt, .. }) = fates.get_mut(&(write.stream, write.entry)) {
                *receipt = Some(receipt.map_or(write.answered, |first| first.min(write.answered)));
            }
        }
        for FinalStream { stream, slots } in &evidence.record.final_streams {
            for Slot { entry, .. } in slots {
                fates.entry((*stream, *entry)).and_modify(|fate| fate.is_saved = true);
            }
        }
        for write in refused {
            self.check_refusal(subject(write), write, fates[&(write.stream, write.entry)]);
        }
    }

    /// An entry that has a receipt is never refused, and one that is refused for good is never saved.
    fn check_refusal(&mut self, subject: Subject, write: &Write, fate: Fate) {
        let (evidence, stream) = (self.evidence, write.stream);
        let sent = write.sent - evidence.record.skew;
        let problem = format_args!("stream {stream} refused an entry that had a receipt");
        self.check(Rule::Once, fate.receipt.is_none_or(|first| first >= sent), subject, problem);
        let problem = format_args!("stream {stream} refused an entry, and saved it");
        self.check(Rule::Once, !fate.is_saved || write.answer != Answer::Refused, subject, problem);
    }

    /// Its author is outside the circle, and is told only that it is saved.
    fn check_decline(&mut self, subject: Subject, write: &Write, receipt: Receipt) {
        let stream = write.stream;
        let problem = format_args!("a decline's receipt shows the size of stream {stream}");
        self.check(Rule::Private, receipt.position == 0, subject, problem);
        let Some(slots) = self.evidence.stream(stream).slots else {
            let is_lost = self.evidence.context.is_lost(subject.group);
            let problem = format_args!("a decline saved in stream {stream} is unread");
            return self.check(Rule::Readable, is_lost, subject, problem);
        };
        let is_saved = slots.iter().any(|it| it.entry == write.entry && it.fact == write.fact);
        let problem = format_args!("a decline saved in stream {stream} is not there");
        self.check(Rule::Saved, is_saved, subject, problem);
    }

    fn check_receipt(&mut self, subject: Subject, write: &Write, receipt: Receipt) {
        let (stream, position) = (write.stream, receipt.position);
        let model = self.evidence.stream(stream);
        if model.slots.is_none() {
            self.claimed_ids.entry((stream, position)).or_insert((receipt.id, true));
        }
        if model.slots.is_none() || position < model.length() {
            self.check_id(subject, stream, position, receipt.id);
        }
        if model.slots.is_none() {
            if !self.evidence.context.is_lost(subject.group) {
                let problem =
                    format_args!("the commit saved at {position} of stream {stream} is unread");
                self.check(Rule::Readable, false, subject, problem);
            }
            return;
        }
        let slot = model.slot(position);
        let slot = slot.filter(|slot| slot.id == receipt.id && slot.entry == write.entry);
        let problem =
            format_args!("the commit saved at {position} of stream {stream} is not there");
        self.check(Rule::Saved, slot.is_some(), subject, problem);
        let Some(slot) = slot else { return };
        let problem = format_args!("{:?} was sent, and {:?} read back", write.fact, slot.fact);
        self.check(Rule::Fold, slot.fact == write.fact, subject, problem);
        if is_traffic(&write.fact) {
            // A dormant circle keeps the row of someone who is out of the group.
            let (group, skew) = (self.evidence.group(subject.group), self.evidence.record.skew);
            let (from, to) =
                (model.sent(position).unwrap_or(write.sent) - skew, write.answered + skew);
            let mut stays = group.stays(write.author).iter();
            let is_member = model.stay_at(write.author, position).is_some()
                && (group.slots.is_none() || stays.any(|stay| may_overlap(group, stay, from, to)));
            let problem = format_args!("a stranger wrote slot {position} of stream {stream}");
            self.check(Rule::Private, is_member, subject, problem);
        }
    }

    pub(super) fn check_final_streams(&mut self) {
        let evidence = self.evidence;
        let sent = evidence.record.writes.iter().map(|write| write.entry);
        let sent = FxHashSet::from_iter(sent.chain(evidence.record.lost_entries.iter().copied()));
        let mut doors = FxHashMap::default();
        for (stream, model) in (0..).zip(&evidence.streams) {
            let (group, at) = (evidence.context.group_of(stream), evidence.context.end());
            let subject = Subject { user: None, group, at };
            for (position, breach) in &model.breaches {
                let problem = format_args!("slot {position} of stream {stream}: {breach:?}");
                self.check(breach.rule(), false, subject, problem);
            }
            let slots = model.slots.unwrap_or_default();
            // The fold has looked at each for a repeat.
            self.verdict.tallies.entry(Rule::Once).or_default().checked += slots.len() as u64;
            for (position, slot) in (model.starting.length..).zip(slots) {
                let is_erasure = matches!(slot.fact, Fact::Purge(_))
                    && model.spent_at.is_some_and(|at| at <= position);
                if is_traffic(&slot.fact) && !is_erasure && !evidence.record.is_partial {
                    let problem = format_args!("nobody sent slot {position} of stream {stream}");
                    self.check(Rule::Fold, sent.contains(&slot.entry), subject, problem);
                }
            }
            if model.is_channel() {
                self.check_citations(subject, stream);
            } else if stream != evidence.context.groupwide(group) {
                self.check_circle_follows_group(subject, stream);
                let wide = || Doors::of(evidence.group(group).slots.unwrap_or_default());
                for (place, breach) in doors.entry(group).or_insert_with(wide).breaches(slots) {
                    let position = model.starting.length + place;
                    let problem = format_args!("slot {position} of stream {stream}: {breach}");
                    self.check(Rule::Private, false, subject, problem);
                }
            }
        }
    }

    /// Whoever leaves a group leaves its circles in the same step, even if they return later, unless
    /// it is a moderator's under the guard, and closes one that they are alone in.
    fn check_circle_follows_group(&mut self, subject: Subject, stream: StreamNumber) {
        let (evidence, skew) = (self.evidence, self.evidence.record.skew);
        let (circle, group) = (evidence.stream(stream), evidence.group(subject.group));
        if circle.slots.is_none() || group.slots.is_none() {
            return;
        }
        let outlasts = |user, stay: &Stay, left: u64| {
            let before = group.made_after(left).and_then(|at| circle.saved_before(at - skew));
            let is_late = |removed| {
                circle.made_after(removed).and_then(|at| group.saved_before(at - skew))
                    >= Some(left)
            };
            before >= Some(stay.joined)
                && stay.removed.is_none_or(is_late)
                && (group.expulsions(user).contains(&left)
                    || circle.closings(user, stay).all(|at| before >= Some(at) || is_late(at)))
        };
        for user in circle.users() {
            let mut removals = group.stays(user).iter().filter_map(|stay| stay.removed).peekable();
            let is_outside = group.stay_at(user, u64::MAX).is_none();
            if !is_outside && removals.peek().is_none() {
                continue;
            }
            let (expulsions, last) = (group.expulsions(user), group.stays(user).last());
            let is_spared = last.is_some_and(|last| expulsions.iter().all(|at| *at < last.joined));
            let stayed = is_outside
                && circle
                    .stay_at(user, u64::MAX)
                    .is_some_and(|it| !is_spared || circle.closings(user, &it).next().is_none())
                || removals
                    .chain(expulsions.iter().copied())
                    .any(|left| circle.stays(user).iter().any(|stay| outlasts(user, stay, left)));
            let problem = format_args!("someone outside the group stayed in stream {stream}");
            self.check(Rule::Private, !stayed, Subject { user: Some(user), ..subject }, problem);
        }
    }
}

/// What only a member can write, and what a recorder always lists among its writes.
fn is_traffic(fact: &Fact) -> bool {
    matches!(fact, Fact::Message | Fact::Set(_) | Fact::Purge(_))
}
