//! A replicated log: Raft behind a start gate that survives old and empty disks.
//!
//! openraft decides who leads and what is committed. Everything around it is here:
//!
//! | Job | Modules |
//! |---|---|
//! | The start rule | `gate` decides, `start` carries it out |
//! | Fewer than two replicas with data of their own | `loss` |
//! | Durable entries and votes | `wal` |
//! | Callers' writes and reads | `proposals`, `reads` |
//! | Driving the [`Machine`] | `applier`, `refill` |
//! | When to campaign, hand over, trim or refuse | `watchman` and `rest`, with the figures in `timing` |
//! | Longer waits under overload | `strain`, `soundings` |
//! | Agreed time | `time`, `clocks` |
//! | Messages between replicas | `wire`, `calls`, `answers` |
//! | openraft's view of all that | `raft` |

mod answers;
mod applier;
mod calls;
mod clocks;
mod config;
mod entry;
mod gate;
mod log;
mod loss;
mod machine;
#[cfg(feature = "planted")]
pub mod planted;
mod proposals;
mod raft;
mod reads;
mod refill;
mod replica;
mod rest;
mod soundings;
mod start;
mod status;
mod strain;
mod time;
mod timing;
mod trims;
mod votes;
mod wal;
mod watchman;
mod wire;

pub use config::{Config, OpenError};
pub use log::{Log, Unavailable};
pub use machine::Machine;
pub use proposals::COMMAND_BYTES_MAX;
pub use status::{FollowerStatus, Phase, Role, Status};
pub use wal::seed;
