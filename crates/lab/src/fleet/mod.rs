//! A run on many machines. Each works out its own share from the scenario, the seed and the list
//! of hosts, and one command merges what they recorded.
//!
//! | Module | Job |
//! |---|---|
//! | `hosts` | Reads the list of hosts |
//! | `layout` | Says which machine runs which replicas and plays which clients |
//! | `beacon` | Tells the time and how far a machine has come, to any that asks |
//! | `share` | One machine's part, from setup to its record |
//! | `part`, `columns` | That record, and its compact file |
//! | `merge` | Gates, budgets and the busiest processes, from all records |
//! | `course` | How the run went, five seconds at a time |

mod beacon;
mod columns;
mod course;
mod hosts;
mod layout;
mod merge;
mod part;
mod share;

pub use merge::{MergeArguments, merge};
pub use share::{ShareArguments, share};

use crate::plan::{Plan, derive};
use crate::record::long_digest;

/// Equal on two machines only if they work from the same scenario and seed.
fn plan_digest(plan: &Plan) -> u64 {
    long_digest(&derive(plan.seed, &format!("{:?}", plan.scenario), 0))
}
