//! How a run went, five seconds at a time. Nobody can watch fifty machines at once, so this is
//! what tells a slow spell from a slow run.

use serde::Serialize;

use crate::plan::{Micros, Plan, SECOND};
use crate::record::{Handoff, Record};
use crate::report::samples::{Samples, joins, latency};

const PERIOD: Micros = 5 * SECOND;

/// The requests that were due in one period, calm or not. Latencies are the median, the p99 and
/// the longest.
#[derive(Serialize)]
pub struct Period {
    from_s: Micros,
    join_ms: [Option<f64>; 3],
    commit_ms: [Option<f64>; 3],
    deliveries_per_s: u64,
}

pub fn course(plan: &Plan, record: &Record) -> Vec<Period> {
    let joins = joins(plan, record);
    let period = |from: Micros| {
        let is_due = |at| (from..from + PERIOD).contains(&at);
        let spread = |samples: Samples| [50, 99, 100].map(|percent| samples.percentile_ms(percent));
        let writes = record.answers.writes.iter().filter(|write| is_due(write.scheduled));
        let deliveries = record.delivered.during(from..from + PERIOD);
        Period {
            from_s: from / SECOND,
            join_ms: spread(
                joins.iter().copied().filter(|one| is_due(one.scheduled)).map(latency).collect(),
            ),
            commit_ms: spread(writes.map(|write| write.answered - write.scheduled).collect()),
            deliveries_per_s: deliveries / (PERIOD / SECOND) as u64,
        }
    };
    (0..plan.duration()).step_by(PERIOD as usize).map(period).collect()
}

/// The longest time from the last receipt of a tenure to the first receipt of the next. Unlike
/// `write_gap_ms` it leaves faults out, and means something only for a busy group.
pub fn handoff_pause(plan: &Plan, record: &Record) -> Option<Micros> {
    let pause = |handoff: &Handoff| {
        let answered = |tenure| {
            let own = record.answers.writes.iter().filter(move |write| {
                plan.stream(write.stream).group == handoff.group
                    && write.receipt().is_some_and(|receipt| receipt.tenure == tenure)
            });
            own.map(|write| write.answered)
        };
        let first = answered(handoff.tenure + 1).min()?;
        Some(first - answered(handoff.tenure).filter(|at| *at < first).max()?)
    };
    record.handoffs.iter().filter(|handoff| handoff.done).filter_map(pause).max()
}
