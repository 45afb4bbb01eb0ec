//! Percentiles and rates.

use crate::check::removals::Removals;
use crate::check::timeline::{NEVER, Timeline};
use crate::plan::{MILLISECOND, Micros, Plan, SECOND};
use crate::record::{BUCKET, Motive, Outcome, Purpose, Record, Visit, Write};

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

/// The best mean rate over ten seconds, or over the whole of a shorter run.
pub fn best_rate_per_s(
    events: impl Iterator<Item = (Micros, u64)>,
    duration: Micros,
) -> Option<f64> {
    let mut counted = Record::default();
    events.for_each(|(at, count)| counted.count_deliveries(at, count));
    let mut buckets = counted.deliveries_by_bucket;
    let width = (duration.min(RATE_WINDOW) / BUCKET).max(1) as usize;
    buckets.resize(buckets.len().max(width), 0);
    let best = buckets.windows(width).map(|window| window.iter().sum::<u64>()).max()?;
    (best > 0).then(|| best as f64 * SECOND as f64 / (width as Micros * BUCKET) as f64)
}
