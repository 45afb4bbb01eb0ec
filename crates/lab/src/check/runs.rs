//! Gates on screens, pages and tails: no gaps, withheld, allowed and hidden.

use std::ops::Range;

use super::model::Stay;
use super::{Judge, Subject};
use crate::record::{Expect, Gate, ReadKind, Run};

impl Judge<'_> {
    pub(super) fn check_runs(&mut self) {
        let evidence = self.evidence;
        for run in &evidence.record.runs {
            let subject = evidence.subject(run.reader, run.stream, run.ended);
            self.check_continuity(subject, run);
            if let Some((position, id)) = run.mark {
                self.check_id(subject, run.stream, position, id);
                self.check_withheld(subject, run);
                self.check_readable(subject, run);
            }
        }
    }

    fn check_continuity(&mut self, subject: Subject, run: &Run) {
        let Run { stream, kind, expect, ref positions, .. } = *run;
        let model = self.evidence.stream(stream);
        let meets = match expect {
            Expect::StartsAt(start) => positions.start == start,
            Expect::EndsBefore(end) => positions.end == end,
        };
        let problem = format_args!("{kind:?} of stream {stream} has {positions:?}, not {expect:?}");
        self.check(Gate::NoGaps, meets, subject, problem);
        match kind {
            ReadKind::LastingTail(at) if !self.evidence.is_lost(subject.group) => {
                let saved = model.saved_before(at - self.evidence.record.skew).unwrap_or(0);
                let stay = model.stay_at(run.reader, positions.end.saturating_sub(1));
                let stays = stay.is_some_and(|stay| stay.removed.is_none());
                let problem =
                    format_args!("a tail of {stream} stopped at {positions:?} of {saved}");
                self.check(Gate::NoGaps, positions.end > saved || !stays, subject, problem);
            }
            ReadKind::Screen => {
                let stay = model.stay_at(run.reader, positions.end.saturating_sub(1));
                let floor = stay.filter(|stay| stay.removed.is_none()).map(|stay| stay.floor);
                let wanted = self.evidence.plan.scenario.clients.first_screen_commits.into();
                let start = floor.map(|floor| floor.max(positions.end.saturating_sub(wanted)));
                let whole =
                    model.slots.is_none() || start.is_none_or(|start| positions.start <= start);
                let problem =
                    format_args!("a first screen of stream {stream} is only {positions:?}");
                self.check(Gate::NoGaps, whole, subject, problem);
            }
            _ => {}
        }
    }

    fn check_withheld(&mut self, subject: Subject, run: &Run) {
        let (stream, skew) = (run.stream, self.evidence.record.skew);
        let model = self.evidence.stream(stream);
        let mut flipped = run.flipped.iter().flat_map(Range::clone).peekable();
        let is_wrong = |position: &u64| {
            let is_flipped = flipped.next_if_eq(position).is_some();
            let purge = model.purge_times(*position).filter(|_| model.is_message(*position));
            match purge {
                _ if model.starting.expired.contains(*position) => is_flipped,
                Some((sent, _)) if is_flipped => run.ended + skew < sent,
                Some((_, answered)) => answered < run.began - skew,
                None => is_flipped && *position < model.length(),
            }
        };
        let in_doubt = model.has_purges() || !run.flipped.is_empty();
        let wrong = in_doubt.then(|| run.positions.clone().find(is_wrong)).flatten();
        let problem =
            format_args!("slot {wrong:?} of stream {stream} was wrongly shown or withheld");
        self.check(Gate::Withheld, wrong.is_none(), subject, problem);
    }

    /// A run must lie within one stay: from its floor to the removal that ends it. That stay must
    /// not have been known to be over when the read began, unless the read is a tail that ends
    /// with the removal, and it must have been asked for before the read ended.
    fn check_readable(&mut self, subject: Subject, run: &Run) {
        let Run { stream, kind, ref positions, .. } = *run;
        let model = self.evidence.stream(stream);
        if model.slots.is_none() {
            return;
        }
        let skew = self.evidence.record.skew;
        let saved = model.saved_before(run.began - skew);
        let stays = model.stays(run.reader);
        let allows = |(index, stay): (usize, &Stay)| {
            let earlier_removal = index.checked_sub(1).and_then(|earlier| stays[earlier].removed);
            let earliest =
                model.sent(stay.joined).or(earlier_removal.and_then(|at| model.sent(at)));
            let in_time = |removed| saved < Some(removed) || kind != ReadKind::Page;
            stay.floor <= positions.start
                && stay
                    .removed
                    .is_none_or(|removed| positions.end <= removed + 1 && in_time(removed))
                && earliest.is_none_or(|earliest| earliest <= run.ended + skew)
        };
        let problem =
            format_args!("{kind:?} {positions:?} of stream {stream} is outside {stays:?}");
        self.check(Gate::Allowed, stays.iter().enumerate().any(allows), subject, problem);
    }

    pub(super) fn check_sightings(&mut self) {
        let evidence = self.evidence;
        for sighting in &evidence.record.sightings {
            let subject =
                Subject { user: Some(sighting.reader), group: sighting.group, at: sighting.at };
            let foreign = sighting.circles.iter().find(|circle| {
                let model = evidence.stream(**circle);
                model.slots.is_some() && model.stays(sighting.reader).is_empty()
            });
            let problem = format_args!("a response named circle {foreign:?} to an outsider");
            self.check(Gate::Hidden, foreign.is_none(), subject, problem);
        }
    }
}
