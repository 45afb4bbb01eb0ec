//! What a replica knows of its own fitness.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Why a replica is unfit, the least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unfit {
    /// One of its logs does not serve, or lags.
    Behind,
    /// It cannot mend, erase or write to stored history, or save a checkpoint.
    DiskFails,
    /// The disk under its logs is slow, and a fellow's is not.
    DiskIsSlow,
    /// A call to a store's disk does not return.
    DiskHangs,
}

impl fmt::Display for Unfit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Behind => "one of its logs does not serve, or lags",
            Self::DiskFails => "the disk under its history fails",
            Self::DiskIsSlow => "the disk under its logs fails, or is far slower than a fellow's",
            Self::DiskHangs => "the disk under its history does not answer",
        })
    }
}

/// What the last look found.
#[derive(Clone, Copy, Default)]
pub(crate) struct Finding {
    /// How many periods the oldest call to a disk has outlasted.
    pub waited_periods: u32,
    /// For so many more periods, a hang that has ended keeps it from calling itself fit.
    pub doubted_periods: u32,
    /// The most that a call has outlasted since that doubt began.
    pub longest_periods: u32,
    /// For so many periods on end, its logs have had a write that was far slower than a fellow's.
    pub outpaced_periods: u32,
    pub has_fit_fellow: bool,
}
