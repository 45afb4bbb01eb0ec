//! Every join of a run as a table, for finding out what the slow ones have in common.

use crate::plan::Plan;
use crate::record::Record;
use crate::report::samples::{joins, latency};

/// CSV, in the order of arrival.
pub fn table(plan: &Plan, record: &Record) -> String {
    let mut joins = joins(plan, record);
    joins.sort_by_key(|join| join.scheduled);
    let rows = joins.into_iter().map(|join| {
        let (home, site) = (plan.federation.home(join.user), plan.site_of(join.user));
        let (due, took) = (join.scheduled, latency(join));
        format!("{due},{took},{},{home},{site},{},{}\n", join.group, join.tenure, join.attempts)
    });
    rows.fold("due_us,took_us,group,home,site,tenure,attempts\n".into(), |all, row| all + &row)
}
