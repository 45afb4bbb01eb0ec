//! Judges the twelve gates from a [`Record`]. The promises are held by the checker that the
//! simulation shares. What needs the scenario, such as deadlines, is here.

mod coverage;
mod gates;
mod progress;
pub mod removals;
pub mod rescues;
#[cfg(test)]
mod tests;
pub mod timeline;
mod twins;

pub use coverage::find_unrecorded;
pub use gates::{Gate, Gates};
use guildhall_judge::{Context, Evidence, Judge, Rule, Subject, Verdict};
use progress::Progress;
use removals::Removals;
use timeline::Timeline;
pub use twins::compare_twins;

use crate::plan::{Plan, SECOND};
use crate::record::*;

/// What happened around the clients of a run.
struct Circumstances<'a> {
    plan: &'a Plan,
    names: &'a dyn Names,
    record: &'a Record,
    timeline: Timeline<'a>,
}

impl Names for Circumstances<'_> {
    fn key(&self, user: UserNumber) -> Key {
        self.names.key(user)
    }

    fn usual_profile(&self, user: UserNumber) -> Profile {
        self.names.usual_profile(user)
    }
}

impl Context for Circumstances<'_> {
    fn group_of(&self, stream: StreamNumber) -> GroupNumber {
        self.plan.stream(stream).group
    }

    fn groupwide(&self, group: GroupNumber) -> StreamNumber {
        self.plan.group(group).groupwide
    }

    fn end(&self) -> Micros {
        self.plan.duration()
    }

    /// The group's whole authority was lost for good, or the machine that was to read it back was.
    fn is_lost(&self, group: GroupNumber) -> bool {
        let answers = &self.record.answers;
        let is_unread = || answers.final_groups.iter().all(|last| last.group != group);
        self.timeline.outages(None, group).any(|outage| outage.1 == timeline::NEVER)
            || answers.is_partial && is_unread()
    }

    /// A fault may cost later requests time. None excuses a loss or a wrong answer.
    fn excuses(&self, rule: Rule, Subject { user, group, at }: Subject) -> bool {
        matches!(rule, Rule::Live | Rule::Paging) && self.timeline.is_beyond_brief(user, group, at)
    }

    fn describe(&self, rule: Rule, Subject { user, group, at }: Subject) -> String {
        let user = user.map(|user| format!(", user {user}")).unwrap_or_default();
        let fault = self.timeline.blame(at, rule == Rule::Saved);
        let fault = fault.map(|fault| format!(", following {fault}")).unwrap_or_default();
        format!("group {group}{user}, at {:.3} s{fault}", at as f64 / SECOND as f64)
    }
}

/// Judges a whole run. `starting` has one item for each of the plan's streams.
pub fn check(
    plan: &Plan,
    names: &dyn Names,
    starting: &[StartingStream],
    record: &Record,
) -> Gates {
    let run = &Circumstances { plan, names, record, timeline: Timeline::new(plan, record) };
    let evidence = &Evidence::new(run, starting, &record.answers);
    let judge = Judge::new(evidence, Verdict::default());
    let progress = Progress { run, evidence, judge, removals: Removals::new(plan, record) };
    let mut gates = Gates::default();
    gates.add(progress.check());
    gates
}
