//! How many readers had left their homes, over time. A run can hold every gate with a tenth of them direct.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use crate::plan::{Plan, SECOND};
use crate::record::{Micros, Purpose, Record};

const STEP: Micros = 5 * SECOND;

/// The tails at one moment. The set-up's are negative.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Tails {
    pub at_s: i64,
    pub online: usize,
    /// Of users who would rather read through their homes.
    pub direct: usize,
    /// Since the last moment, each with a new snapshot.
    pub reopened: usize,
}

/// From the first reader's arrival to the end of the load.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Ways(pub Vec<Tails>);

impl Ways {
    pub fn new(plan: &Plan, record: &Record) -> Self {
        // One who has also left during the set-up has times that count from no zero.
        let arrivals = record.presences.iter().map(|it| it.from).filter(|at| *at > -3600 * SECOND);
        let first = arrivals.fold(0, Micros::min);
        let moment = |step: i64| {
            let at = (step * STEP).min(plan.duration() - 1);
            let holds = |from, until| from <= at && at < until;
            let resumes =
                record.visits.iter().filter(|it| matches!(it.purpose, Purpose::Resume { .. }));
            Tails {
                at_s: step * STEP / SECOND,
                online: record.presences.iter().filter(|it| holds(it.from, it.until)).count(),
                direct: record.detours.iter().filter(|it| holds(it.from, it.until)).count(),
                reopened: resumes.filter(|it| at - STEP < it.ended && it.ended <= at).count(),
            }
        };
        Self((first / STEP..=plan.duration() / STEP).map(moment).collect())
    }

    /// The largest part of those online that was direct, and the part at the end.
    pub fn direct_percent(&self) -> [Option<f64>; 2] {
        let read = self.0.iter().filter(|it| it.online > 0);
        let parts = Vec::from_iter(read.map(|it| 100.0 * it.direct as f64 / it.online as f64));
        [parts.iter().copied().reduce(f64::max), parts.last().copied()]
    }
}

impl Display for Ways {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        if self.0.iter().all(|it| it.direct + it.reopened == 0) {
            return Ok(());
        }
        writeln!(out, "\n{:<20}{:>11}{:>11}{:>11}", "tails at, s", "online", "direct", "reopened")?;
        self.0.iter().try_for_each(|Tails { at_s, online, direct, reopened }| {
            writeln!(out, "{at_s:<20}{online:>11}{direct:>11}{reopened:>11}")
        })
    }
}
