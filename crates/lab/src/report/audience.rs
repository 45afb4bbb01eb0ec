//! How many readers were online, and what they paid for it.

use super::figures::Measured;
use super::samples::busiest_time;
use crate::plan::SECOND;
use crate::record::{Micros, Mode, ReadKind, Record};

/// The most at once.
pub(super) fn open_tails(record: &Record) -> Option<f64> {
    let changes = record.presences.iter().flat_map(|one| [(one.from, 1), (one.until, -1)]);
    let mut changes = Vec::from_iter(changes);
    changes.sort_unstable();
    let open = changes.into_iter().scan(0, |open, (_, change)| {
        *open += change;
        Some(*open)
    });
    open.max().filter(|most| *most > 0).map(f64::from)
}

/// For each second that a tail of messages was open, in the time with the most joins.
pub(super) fn reader_bytes_per_s(run: &Measured) -> Option<f64> {
    let arrivals = run.all_joins.iter().map(|join| join.scheduled).collect();
    let time = busiest_time(&arrivals, run.plan.duration())?;
    let readers = run.record.presences.iter().filter(|one| one.mode == Mode::Messages);
    let open = readers.map(|one| (one.until.min(time.end) - one.from.max(time.start)).max(0));
    let open_s = open.sum::<Micros>() as f64 / SECOND as f64;
    (open_s > 0.0).then(|| run.record.reader_bytes.during(time) as f64 / open_s)
}

pub(super) fn short_screens(run: &Measured) -> Option<f64> {
    let is_light = |kind| matches!(kind, ReadKind::Screen(Mode::Messages | Mode::Heads, _));
    let has_any = run.record.answers.runs.iter().any(|one| is_light(one.kind));
    has_any.then_some(run.record.short_screens as f64)
}
