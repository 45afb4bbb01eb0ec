//! Rules on screens, pages and tails: no gaps, one history, withheld and private.

use std::ops::Range;

use super::{Judge, Subject};
use crate::Rule;
use crate::model::{Stay, StreamModel};
use crate::record::{Digest, Expect, Micros, Mode, ReadKind, Run};

/// A screen of messages may end early once it has so many more slots than messages were wanted.
const OTHERS_MAX: usize = 63;

impl Judge<'_> {
    pub(super) fn check_runs(&mut self) {
        let evidence = self.evidence;
        for run in &evidence.record.runs {
            let subject = evidence.subject(run.reader, run.stream, run.ended);
            match run.kind {
                ReadKind::Window { head, asked } | ReadKind::Messages { head, asked } => {
                    self.check_window(subject, run, head, asked)
                }
                _ => self.check_meets(subject, run, run.expect),
            }
            self.check_is_whole(subject, run);
            self.check_skips(subject, run);
            if let Some((position, id)) = run.mark {
                self.check_id(subject, run.stream, position, id);
                self.check_id_sum(subject, run);
                self.check_withheld(subject, run);
                self.check_readable(subject, run, run.positions.start.min(position));
            }
        }
    }

    fn check_meets(&mut self, subject: Subject, run: &Run, expect: Expect) {
        let Run { stream, kind, ref positions, .. } = *run;
        let meets = match expect {
            Expect::StartsAt(start) => positions.start == start,
            Expect::EndsBefore(end) => positions.end == end,
        };
        let problem = format_args!("{kind:?} of stream {stream} has {positions:?}, not {expect:?}");
        self.check(Rule::NoGaps, meets, subject, problem);
    }

    /// A window is cut to the floor and the head, and is empty only if that leaves nothing.
    fn check_window(&mut self, subject: Subject, run: &Run, head: u64, asked: u32) {
        let Run { stream, expect, ref positions, .. } = *run;
        let model = self.evidence.stream(stream);
        let start = if positions.is_empty() { u64::MAX } else { positions.start };
        let stay = model.stay_from(run.reader, head, start).filter(|_| head < model.length());
        let Some(Stay { floor, .. }) = stay else { return };
        let (cut, has_any) = match expect {
            Expect::StartsAt(start) => (Expect::StartsAt(start.max(floor)), start <= head),
            Expect::EndsBefore(end) => (Expect::EndsBefore(end.min(head + 1)), end > floor),
        };
        // In a channel the floor may lie just past the head.
        let has_any = has_any && floor <= head;
        let problem =
            format_args!("{expect:?} of stream {stream} gave {positions:?} of {floor}..={head}");
        self.check(Rule::NoGaps, positions.is_empty() != (has_any && asked > 0), subject, problem);
        if !positions.is_empty() {
            self.check_meets(subject, run, cut);
            self.check(Rule::NoGaps, positions.end <= head + 1, subject, problem);
            self.check(Rule::Private, positions.start >= floor, subject, problem);
        }
    }

    fn check_is_whole(&mut self, subject: Subject, run: &Run) {
        let Run { stream, kind, ref positions, .. } = *run;
        let model = self.evidence.stream(stream);
        let stay = model.stay_from(run.reader, positions.end.saturating_sub(1), positions.start);
        match kind {
            // One that has its reader's removal is over, and does not last.
            ReadKind::LastingTail(_, at) if !self.evidence.context.is_lost(subject.group) => {
                let saved = model.saved_before(at - self.evidence.record.skew).unwrap_or(0);
                let owed = stay
                    .map(|stay| stay.end().map_or(saved, |end| saved.min(end.saturating_sub(1))));
                let problem =
                    format_args!("a tail of {stream} stopped at {positions:?} of {saved}");
                self.check(Rule::Delivered, Some(positions.end) > owed, subject, problem);
            }
            ReadKind::Screen(mode, wanted) if model.slots.is_some() => {
                let is_purge =
                    |at: &u64| !model.is_message(*at) && model.first_counted(*at..at + 1).is_some();
                let (wanted, slots) = (wanted as usize, || run.delivered());
                let is_full = match mode {
                    Mode::Full => slots().count() >= wanted,
                    _ => {
                        messages_in(model, positions.clone()).take(wanted).count() == wanted
                            || slots().filter(|at| !is_purge(at)).count() >= wanted + OTHERS_MAX
                    }
                };
                let whole = is_full || stay.is_none_or(|stay| positions.start <= stay.floor);
                let problem =
                    format_args!("a first screen of stream {stream} is only {positions:?}");
                self.check(Rule::NoGaps, whole, subject, problem);
            }
            _ => {}
        }
    }

    fn check_skips(&mut self, subject: Subject, run: &Run) {
        let (Run { stream, kind, skipped, .. }, model) = (run, self.evidence.stream(run.stream));
        if skipped.is_empty() {
            return;
        }
        // Whoever reads backwards holds nothing that a purge could take.
        let is_backwards = matches!(run.expect, Expect::EndsBefore(_));
        // A screen, unlike one page, may also pass over the messages that are purged at its head.
        let is_passed = |at: &u64| {
            !matches!(kind, ReadKind::Messages { .. })
                && (model.starting.expired.contains(*at)
                    || model.purged_by(*at).is_some_and(|purge| purge < run.positions.end))
        };
        let wanted = skipped.iter().find_map(|skipped| match kind.owes() {
            Mode::Full => Some(skipped.start),
            Mode::Messages if is_backwards => {
                messages_in(model, skipped.clone()).find(|at| !is_passed(at))
            }
            Mode::Messages => model.first_counted(skipped.clone()),
            Mode::Heads => None,
        });
        // To a reader who has come back, and may read it, a removal is history like any other.
        let stays = model.stays(run.reader);
        let is_history = |at: u64| stays.iter().any(|later| later.floor <= at && at < later.joined);
        let mut removals = stays.iter().filter(|it| !it.is_borrowed).filter_map(|it| it.removed);
        let removal =
            removals.find(|at| skipped.iter().any(|it| it.contains(at)) && !is_history(*at));
        let owed = wanted.or(removal);
        let problem = format_args!("{kind:?} of stream {stream} left out slot {owed:?}");
        self.check(Rule::NoGaps, owed.is_none(), subject, problem);
    }

    fn check_id_sum(&mut self, subject: Subject, run: &Run) {
        let (stream, model) = (run.stream, self.evidence.stream(run.stream));
        if run.positions.end <= model.length() {
            let skipped = run.skipped.iter().map(|skipped| model.id_sum(skipped.clone()));
            let sum = skipped.fold(model.id_sum(run.positions.clone()), Digest::wrapping_sub);
            let problem = format_args!("stream {stream} has other ids in {:?}", run.positions);
            self.check(Rule::OneHistory, sum == run.id_sum, subject, problem);
        }
    }

    /// A message may come withheld once its purge was sent. It must, once the purge was known to be
    /// saved before the request, or lies under the head that came with it.
    fn check_withheld(&mut self, subject: Subject, run: &Run) {
        let (stream, skew) = (run.stream, self.evidence.record.skew);
        let model = self.evidence.stream(stream);
        let mut saved = model.saved_before(run.began - skew);
        if let ReadKind::Window { head, .. } | ReadKind::Messages { head, .. } = run.kind {
            saved = saved.max(Some(head));
        }
        let mut flipped = run.flipped.iter().flat_map(Range::clone).peekable();
        let is_wrong = |position: &u64| {
            let is_flipped = flipped.next_if_eq(position).is_some();
            match model.purged_by(*position) {
                _ if model.starting.expired.contains(*position) => is_flipped,
                Some(purge) if is_flipped => model.made_after(purge) > Some(run.ended + skew),
                Some(purge) => Some(purge) <= saved,
                None => is_flipped && !model.has_unknown_purges,
            }
        };
        let in_doubt = model.has_purges() || !run.flipped.is_empty();
        let mut positions = run.delivered().take_while(|position| *position < model.length());
        let wrong = in_doubt.then(|| positions.find(is_wrong)).flatten();
        let problem =
            format_args!("slot {wrong:?} of stream {stream} was wrongly shown or withheld");
        self.check(Rule::Withheld, wrong.is_none(), subject, problem);
    }

    /// A run must lie within one stay: from its floor to the removal that ends it. That stay must
    /// have lasted at some time when the run could have been served, and so must one in the group.
    fn check_readable(&mut self, subject: Subject, run: &Run, start: u64) {
        let (evidence, &Run { stream, kind, reader, .. }) = (self.evidence, run);
        let (model, group) = (evidence.stream(stream), evidence.group(subject.group));
        if model.slots.is_none() {
            return;
        }
        let (positions, skew) = (start..run.positions.end, evidence.record.skew);
        let (from, to) = (run.began - skew, run.ended + skew);
        let stays = model.stays(reader);
        let allows = |stay: &Stay| stay.covers(&positions) && may_overlap(model, stay, from, to);
        let problem =
            format_args!("{kind:?} {positions:?} of stream {stream} is outside {stays:?}");
        self.check(Rule::Private, stays.iter().any(allows), subject, problem);
        if stream == evidence.context.groupwide(subject.group) || group.slots.is_none() {
            return;
        }
        let made_after = model.made_after(positions.end - 1);
        let from = made_after.map_or(from, |made_after| from.max(made_after - skew));
        let in_group = group.stays(reader).iter().any(|stay| may_overlap(group, stay, from, to));
        let problem = format_args!(
            "{kind:?} {positions:?} of circle {stream} reached someone out of its group"
        );
        self.check(Rule::Private, in_group, subject, problem);
    }
}

fn messages_in(model: &StreamModel, Range { start, end }: Range<u64>) -> impl Iterator<Item = u64> {
    let next = move |from: u64| model.first_counted(from..end);
    std::iter::successors(next(start), move |at| next(at + 1)).filter(|at| model.is_message(*at))
}

/// Whether a stay was not known to be over before `from`, and can have begun by `to`.
pub(super) fn may_overlap(model: &StreamModel, stay: &Stay, from: Micros, to: Micros) -> bool {
    stay.removed.is_none_or(|removed| model.saved_before(from) < Some(removed))
        && model.made_after(stay.joined) <= Some(to)
}
