//! Carries out the steps by which [a stopped group goes on](guildhall_tenure::loss).

mod asking;
mod fence;
mod grounds;
mod orders;
mod run;
mod signing;
mod sweeps;

pub use guildhall_tenure::loss::Risk;

pub use self::sweeps::finish_loss;

/// Groups that are worked on at once.
const GROUPS_AT_ONCE: usize = 128;
