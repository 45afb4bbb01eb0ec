//! A run on many machines. Each works out its own share from the scenario, the seed and the list
//! of hosts, and one command merges what they recorded.
//!
//! | Module | Job |
//! |---|---|
//! | `hosts` | Reads the list of hosts |
//! | `layout` | Says which machine runs which replicas and plays which clients |
//! | `beacon`, `clock` | Spread the time, and how far each machine has come |
//! | `share` | One machine's part, from setup to its record |
//! | `watch`, `load` | What it keeps up meanwhile, and what the machine uses |
//! | `part`, `columns` | That record, and its compact file |
//! | `merge` | Gates and budgets, from all records |
//! | `busiest` | Ranks machines and processes |
//! | `course` | How the run went, five seconds at a time |

mod beacon;
mod busiest;
mod clock;
mod columns;
mod course;
mod hosts;
mod layout;
mod load;
mod merge;
mod part;
mod share;
mod tables;
mod watch;

pub use merge::{MergeArguments, merge};
pub use share::{ShareArguments, share};

use crate::plan::{Plan, derive};
use crate::record::long_digest;

/// Equal on two machines only if they work from the same scenario and seed.
fn plan_digest(plan: &Plan) -> u64 {
    long_digest(&derive(plan.seed, &format!("{:?}", plan.scenario), 0))
}
