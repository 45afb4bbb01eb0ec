//! Every join, return and commit of a run as a table, for finding out what the slow ones have in common.

use crate::plan::Plan;
use crate::record::{Motive, Purpose, Record, Steps, Visit};
use crate::report::samples::{self, is_timed, latency};

/// CSV, in the order of arrival.
pub fn joins(plan: &Plan, record: &Record) -> String {
    visits(plan, samples::joins(plan, record))
}

/// The same for members who come back.
pub fn returns(plan: &Plan, record: &Record) -> String {
    visits(plan, record.visits.iter().filter(|one| one.purpose == Purpose::Reconnect).collect())
}

fn visits(plan: &Plan, mut visits: Vec<&Visit>) -> String {
    const HEADING: &str = "due_us,took_us,group,home,site,tenure,attempts,dials,bytes,\
        began_us,connected_us,greeted_us,answered_us,opened_us\n";
    visits.sort_by_key(|visit| visit.scheduled);
    let rows = visits.into_iter().map(|visit| {
        let Visit { user, group, scheduled, tenure, attempts, connections, bytes, .. } = *visit;
        let Steps { connected, greeted, answered, opened } = visit.steps;
        let (home, site) = (plan.federation.home(user), plan.site_of(user));
        let (took, began) = (latency(visit), visit.began - scheduled);
        format!(
            "{scheduled},{took},{group},{home},{site},{tenure},{attempts},{connections},{bytes},\
            {began},{connected},{greeted},{answered},{opened}\n"
        )
    });
    rows.fold(HEADING.into(), |all, row| all + &row)
}

/// CSV of the timed commits that were saved, in the order of arrival.
///
/// A `resent` one's time covers both sendings. The `second` of a causal pair leaves from the machine
/// that played the first, which may be far from its author's home.
pub fn commits(plan: &Plan, record: &Record) -> String {
    let mut writes = Vec::from_iter(record.answers.writes.iter().filter(|it| is_timed(it)));
    writes.sort_by_key(|write| write.scheduled);
    let rows = writes.into_iter().filter(|write| write.receipt().is_some()).map(|write| {
        let (home, site) = (plan.federation.home(write.author), plan.site_of(write.author));
        let (due, took) = (write.scheduled, write.answered - write.scheduled);
        let group = plan.stream(write.stream).group;
        let kind = match write.motive {
            Motive::Resent => "resent",
            Motive::After(..) => "second",
            _ => "plain",
        };
        let authority = plan.group(group).tenures.last().copied().unwrap_or_default();
        format!("{due},{took},{group},{home},{site},{authority},{kind}\n")
    });
    rows.fold("due_us,took_us,group,home,site,first_authority,kind\n".into(), |all, row| all + &row)
}
