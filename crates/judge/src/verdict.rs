//! The rules, and how each fared in a run.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// How many violations of one rule are described.
const EXAMPLES_MAX: u64 = 8;

/// What a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    /// A commit that has a receipt, or that anyone read, stays in the history.
    Saved,
    /// The history can be read at the end. Where it cannot, no loss is shown or ruled out.
    Readable,
    /// A position has one commit, and a group one chain.
    OneHistory,
    /// A client accepts only what the group's authority signed for its own request.
    Authority,
    /// Values and roots equal the fold, and a stream holds only what was sent.
    Fold,
    /// An answer shows every commit that anyone had seen before it was asked for.
    Current,
    /// The heads of a snapshot are one cut.
    Atomic,
    /// Nothing is left out of a page or a tail, or repeated in it.
    NoGaps,
    /// A tail that stays open reaches all that was saved.
    Delivered,
    /// Purged messages are withheld, and nothing else is.
    Withheld,
    /// Nobody gets in without the right, or is sent what lies below their floor, in another stream
    /// or after their removal.
    Private,
    /// No response shows a circle to someone who was never in it.
    Hidden,
    /// An entry is committed once, sending it again gives its first receipt, and a final refusal holds.
    Once,
    /// No commit's time is ahead of the true time, and retention purges nothing early.
    Timely,
    /// No client has reason to say that an honest server lied.
    Honest,
    /// Requests are served in time, and everything works once the faults end.
    Live,
    /// Paging advances, and stalls no join.
    Paging,
    /// Purged text, and the copy of a server that does not govern, leave every disk.
    Erased,
    /// No server crashes, no task panics, and none spins while time stands still.
    Sound,
}

/// One breach of a rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub rule: Rule,
    /// Who saw what.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.rule, self.detail)
    }
}

/// How one rule fared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub checked: u64,
    pub violations: u64,
    /// Breaches that followed from a fault which is outside the promises.
    pub excused: u64,
}

/// How all rules fared.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub tallies: BTreeMap<Rule, Tally>,
    /// The first few violations of each rule, in the order in which they were found.
    pub violations: Vec<Violation>,
    /// The same for excused breaches.
    pub excused: Vec<Violation>,
}

impl Verdict {
    /// Counts one check, and describes it if it failed.
    pub fn count(&mut self, rule: Rule, holds: bool, describe: impl FnOnce() -> String) {
        let tally = self.tallies.entry(rule).or_default();
        tally.checked += 1;
        tally.violations += u64::from(!holds);
        if !holds && tally.violations <= EXAMPLES_MAX {
            self.violations.push(Violation { rule, detail: describe() });
        }
    }

    /// Counts a breach that is no violation.
    pub fn excuse(&mut self, rule: Rule, describe: impl FnOnce() -> String) {
        let tally = self.tallies.entry(rule).or_default();
        tally.excused += 1;
        if tally.excused <= EXAMPLES_MAX / 2 {
            self.excused.push(Violation { rule, detail: describe() });
        }
    }

    /// The rules that were violated.
    pub fn failed(&self) -> Vec<Rule> {
        let failed = self.tallies.iter().filter(|(_, tally)| tally.violations > 0);
        failed.map(|(rule, _)| *rule).collect()
    }
}
