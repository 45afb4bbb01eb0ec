//! Percentiles and rates.

use std::ops::Range;

use crate::check::removals::Removals;
use crate::check::timeline::{NEVER, Timeline};
use crate::plan::{MILLISECOND, Micros, Plan, SECOND};
use crate::record::{BUCKET, Buckets, Motive, Outcome, Purpose, Record, Visit, Write};

/// A rate counts only if it was held this long.
pub const RATE_WINDOW: Micros = 10 * SECOND;

/// Sorted measurements. Those near [`NEVER`] count as infinite.
pub struct Samples(Vec<Micros>);

impl FromIterator<Micros> for Samples {
    fn from_iter<T: IntoIterator<Item = Micros>>(values: T) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_unstable();
        Self(values)
    }
}

impl Samples {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// By nearest rank.
    pub fn percentile_ms(&self, percent: usize) -> Option<f64> {
        let value = *self.0.get((self.len() * percent).div_ceil(100).checked_sub(1)?)?;
        Some(if value > NEVER / 2 { f64::INFINITY } else { value as f64 / MILLISECOND as f64 })
    }

    pub fn p99_ms(&self) -> Option<f64> {
        self.percentile_ms(99)
    }

    pub fn max_ms(&self) -> Option<f64> {
        self.percentile_ms(100)
    }

    pub fn mean(&self) -> Option<f64> {
        let sum = self.0.iter().map(|value| *value as f64).reduce(|sum, value| sum + value);
        sum.map(|sum| sum / self.len() as f64)
    }
}

/// The valid arrivals of `[[joins]]` blocks that were neither abandoned nor cut short by a removal.
pub fn joins<'a>(plan: &Plan, record: &'a Record) -> Vec<&'a Visit> {
    let (timeline, removals) = (Timeline::new(plan, record), Removals::new(plan, record));
    Vec::from_iter(record.visits.iter().filter(|visit| {
        matches!(visit.purpose, Purpose::Join { .. })
            && visit.outcome != Outcome::Abandoned
            && (visit.outcome == Outcome::Finished || !removals.excuse(visit, timeline.due(visit)))
    }))
}

/// Whether the budgets for commits apply to it.
pub fn is_timed(write: &Write) -> bool {
    matches!(write.motive, Motive::Traffic | Motive::After(..) | Motive::Resent)
}

/// From the scheduled arrival.
pub fn latency(visit: &Visit) -> Micros {
    if visit.outcome == Outcome::Finished { visit.ended - visit.scheduled } else { NEVER }
}

/// The ten seconds with the highest count, or the whole of a shorter run. `None` if all are 0.
pub fn busiest_time(counts: &Buckets, duration: Micros) -> Option<Range<Micros>> {
    let width = (duration.min(RATE_WINDOW) / BUCKET).max(1);
    let starts = (0..=(counts.0.len() as Micros - width).max(0)).rev();
    let times = starts.map(|start| start * BUCKET..(start + width) * BUCKET);
    times.max_by_key(|time| counts.during(time.clone())).filter(|it| counts.during(it.clone()) > 0)
}

/// The mean rate in that time.
pub fn best_rate_per_s(counts: &Buckets, duration: Micros) -> Option<f64> {
    let time = busiest_time(counts, duration)?;
    Some(SECOND as f64 / (time.end - time.start) as f64 * counts.during(time) as f64)
}
