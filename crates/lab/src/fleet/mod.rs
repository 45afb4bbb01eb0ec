//! A run as many processes, on one machine or on many. Each works out its own share from the
//! scenario and the seed, and what they recorded is merged and judged.
//!
//! | Module | Job |
//! |---|---|
//! | `run`, `processes` | Start the processes of one machine, and say how many |
//! | `share`, `hosts` | Start one machine of many, from their list |
//! | `layout` | Says which machine runs which replicas and plays which clients |
//! | `overview` | Prints that, before any machine is rented |
//! | `beacon`, `clock` | Spread the time, and how far each has come |
//! | `player` | One process's part, from setup to its record |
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
mod overview;
mod part;
mod player;
mod processes;
mod run;
mod share;
mod tables;
mod watch;

pub use merge::{MergeArguments, Outputs, merge};
pub use overview::{LayoutArguments, show_layout};
pub use run::{RunArguments, Seat, assist, run};
pub use share::{ShareArguments, records_of, share};

use crate::plan::{Plan, derive};
use crate::record::long_digest;

/// Equal on two machines only if they work from the same scenario and seed.
fn plan_digest(plan: &Plan) -> u64 {
    long_digest(&derive(plan.seed, &format!("{:?}", plan.scenario), 0))
}
