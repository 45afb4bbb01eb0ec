//! The twelve gates of a report, each of which gathers one or more of the checker's rules.

use std::collections::BTreeMap;

use guildhall_judge::{Rule, Verdict};
use serde::Serialize;

/// The twelve gates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Gate {
    Saved,
    NoFork,
    Authority,
    Fold,
    Atomic,
    NoGaps,
    Withheld,
    Allowed,
    Hidden,
    EveryoneIn,
    Paging,
    Once,
}

impl Gate {
    /// Each gate with its key in a report.
    pub const ALL: [(Self, &'static str); 12] = [
        (Self::Saved, "saved"),
        (Self::NoFork, "no_fork"),
        (Self::Authority, "authority"),
        (Self::Fold, "fold"),
        (Self::Atomic, "atomic"),
        (Self::NoGaps, "no_gaps"),
        (Self::Withheld, "withheld"),
        (Self::Allowed, "allowed"),
        (Self::Hidden, "hidden"),
        (Self::EveryoneIn, "everyone_in"),
        (Self::Paging, "paging"),
        (Self::Once, "once"),
    ];

    fn of(rule: Rule) -> Self {
        match rule {
            Rule::Saved | Rule::Readable => Self::Saved,
            Rule::OneHistory => Self::NoFork,
            Rule::Authority | Rule::Honest => Self::Authority,
            Rule::Fold => Self::Fold,
            Rule::Current | Rule::Atomic => Self::Atomic,
            Rule::NoGaps | Rule::Delivered => Self::NoGaps,
            Rule::Withheld | Rule::Timely | Rule::Erased => Self::Withheld,
            Rule::Private => Self::Allowed,
            Rule::Hidden => Self::Hidden,
            Rule::Live | Rule::Sound => Self::EveryoneIn,
            Rule::Paging => Self::Paging,
            Rule::Once => Self::Once,
        }
    }
}

/// How one gate fared.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Tally {
    pub checked: u64,
    pub violations: u64,
    /// Those violations in which the final reading failed, so that no loss is shown.
    #[serde(skip_serializing_if = "is_zero")]
    pub unread: u64,
    /// Those in which a tail stood still, and left nothing out.
    #[serde(skip)]
    pub stalled: u64,
    /// Violations by a server under a fault marked `beyond_brief`, or seen by its clients.
    #[serde(skip_serializing_if = "is_zero")]
    pub beyond_brief: u64,
    /// The first few violations, in words.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub examples: Vec<String>,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// How all gates fared.
#[derive(Clone, Debug, Serialize)]
#[serde(transparent)]
pub struct Gates(BTreeMap<Gate, Tally>);

impl Default for Gates {
    fn default() -> Self {
        Self(Gate::ALL.iter().map(|(gate, _)| (*gate, Tally::default())).collect())
    }
}

impl Gates {
    pub fn tally(&self, gate: Gate) -> &Tally {
        &self.0[&gate]
    }

    /// The gates that were violated.
    pub fn failed(&self) -> Vec<Gate> {
        self.0.iter().filter(|(_, tally)| tally.violations > 0).map(|(gate, _)| *gate).collect()
    }

    /// Adds the checks of a run.
    pub fn add(&mut self, verdict: Verdict) {
        for (rule, more) in verdict.tallies {
            let tally = self.0.entry(Gate::of(rule)).or_default();
            tally.checked += more.checked;
            tally.violations += more.violations;
            tally.unread += if rule == Rule::Readable { more.violations } else { 0 };
            tally.stalled += if rule == Rule::Delivered { more.violations } else { 0 };
            tally.beyond_brief += more.excused;
        }
        for (found, mark) in [(verdict.violations, ""), (verdict.excused, "marked beyond_brief: ")]
        {
            for one in found {
                let tally = self.0.entry(Gate::of(one.rule)).or_default();
                tally.examples.push(format!("{mark}{}", one.detail));
            }
        }
    }

    /// Adds the gates of another run.
    pub fn merge(&mut self, other: Self) {
        for (gate, more) in other.0 {
            let tally = self.0.entry(gate).or_default();
            tally.checked += more.checked;
            tally.violations += more.violations;
            tally.unread += more.unread;
            tally.stalled += more.stalled;
            tally.beyond_brief += more.beyond_brief;
            tally.examples.extend(more.examples);
        }
    }
}
