//! Figures about load past capacity.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::figures::Measured;
use crate::check::timeline::NEVER;
use crate::plan::{GroupNumber, MILLISECOND, Micros, Plan, SECOND};
use crate::record::{Answer, Outcome, Record};

/// A second is one of overload if so many joins have waited for so long all through it.
const BACKLOG: (i64, Micros) = (100, 2 * SECOND);
/// The worst goodput is that of so many seconds in a row.
const WORST_SECONDS: usize = 5;
/// Only the groups with the longest gaps are listed.
const GROUPS_MAX: usize = 16;

/// For how long joins were waiting in a crowd, and how many a second got in then: on average, and at worst.
pub(super) fn goodput(run: &Measured) -> [(&'static str, Option<f64>); 3] {
    let second = |at: Micros| (at.max(0) / SECOND) as usize;
    let seconds = run.all_joins.iter().map(|join| second(join.ended) + 1).max().unwrap_or(0);
    let (mut served, mut changes) = (vec![0.0; seconds], vec![0; seconds]);
    for join in &run.all_joins {
        let (from, to) = (second(join.scheduled + BACKLOG.1) + 1, second(join.ended));
        served[to] += f64::from(join.outcome == Outcome::Finished);
        if from < to {
            (changes[from], changes[to]) = (changes[from] + 1, changes[to] - 1);
        }
    }
    let mut waiting = 0;
    let overloaded = served.into_iter().zip(changes).filter_map(|(served, change)| {
        waiting += change;
        (waiting >= BACKLOG.0).then_some(served)
    });
    let served = Vec::from_iter(overloaded);
    let mean = |part: &[f64]| part.iter().sum::<f64>() / part.len() as f64;
    let any = |value| (!served.is_empty()).then_some(value);
    [
        ("overload_s", any(served.len() as f64)),
        ("goodput_per_s", any(mean(&served))),
        ("goodput_worst_per_s", served.windows(WORST_SECONDS).map(mean).reduce(f64::min)),
    ]
}

/// The longest that each group had writes waiting and gave a verdict on none, at any time of the run.
pub(super) fn write_gaps_ms(plan: &Plan, record: &Record) -> BTreeMap<String, f64> {
    let writes = record.answers.writes.iter().filter(|it| it.answer != Answer::Unknown);
    let by_group = writes.map(|it| (plan.stream(it.stream).group, (it.answered, it.sent)));
    let longest = |(group, mut writes): (GroupNumber, Vec<(Micros, Micros)>)| {
        writes.sort_unstable();
        let (mut waiting_since, mut longest) = (NEVER, 0);
        for (index, (answered, sent)) in writes.iter().enumerate().rev() {
            waiting_since = waiting_since.min(*sent);
            let previous = index.checked_sub(1).map_or(Micros::MIN, |it| writes[it].0);
            longest = longest.max(answered - waiting_since.max(previous));
        }
        (longest, group)
    };
    let named = |(gap, group): (Micros, GroupNumber)| {
        let family = &plan.scenario.groups[plan.group(group).family].name;
        (format!("{family} {group}"), gap as f64 / MILLISECOND as f64)
    };
    by_group.into_group_map().into_iter().map(longest).k_largest(GROUPS_MAX).map(named).collect()
}

/// How many writes got no verdict, for each cause.
pub(super) fn unanswered(record: &Record) -> BTreeMap<String, usize> {
    record.unanswered.iter().cloned().counts().into_iter().collect()
}
