//! What a run found.

use std::collections::BTreeMap;

use guildhall_judge::Violation;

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
