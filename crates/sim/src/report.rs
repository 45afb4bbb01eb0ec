//! What a run found.

use std::collections::BTreeMap;
use std::fmt;

/// What a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// A commit with a receipt stays in the history.
    Saved,
    /// Values equal the fold, nothing is left out of a page or a tail, and only what was
    /// purged is withheld.
    Whole,
    /// Nobody is sent what lies below their floor, in another stream or after their removal.
    Private,
    /// A position has one commit, and a group one chain.
    OneHistory,
    /// An entry is committed once, and sending it again gives its first receipt.
    Once,
    /// An answer shows every commit that anyone had seen before it was asked for.
    Current,
    /// The heads of a snapshot are one cut.
    Atomic,
    /// No commit's time is ahead of the true time, and retention purges nothing early.
    Timely,
    /// No client has reason to say that a server lied.
    Honest,
    /// Once the faults end, everything works again.
    Live,
    /// Purged text, and the copy of a server that does not govern, leave every disk.
    Erased,
    /// No task panics, and none spins while time stands still.
    Sound,
}

/// One breach of a rule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// Who saw what.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.rule, self.detail)
    }
}

/// How often each thing happened, by name.
pub type Coverage = BTreeMap<String, u64>;

/// The outcome of one seed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// Empty if the run passed.
    pub violations: Vec<Violation>,
    /// What the run exercised.
    pub coverage: Coverage,
    /// A hash of every call and every reply with its time. It is the same whenever the seed is.
    pub trace: u64,
}
