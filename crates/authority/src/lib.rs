//! Answers for the groups that this server governs.
//!
//! A `LocalTenure` turns a request into a `ConfirmedCut`, a cut gives a member a `Grant` for each
//! stream that they may see, and history is read only through a grant.

mod access;
mod amendments;
mod assemblies;
mod authority;
mod blocks;
mod cards;
mod certificates;
mod comparing;
mod concurrency;
mod cosignatures;
mod debts;
mod dispatch;
mod formers;
mod founding;
mod guards;
mod handoff;
mod key_lists;
mod key_logs;
mod lease_journal;
mod lease_lines;
mod leases;
mod local_tenure;
mod losses;
mod lost_heads;
mod moment;
mod named_witness;
mod namings;
mod openings;
mod outcomes;
mod peers;
#[cfg(feature = "planted")]
mod planted;
mod polling;
mod promises;
mod proposed;
mod publish;
mod queues;
mod recent;
mod relayed_heads;
mod retirement;
mod rollback;
mod runs;
mod showing;
mod snapshot;
mod stapling;
mod start_wait;
mod starts;
mod submit;
mod summaries;
mod trunks;
mod twins;
mod under_way;
#[cfg(test)]
mod upgrade_tests;
mod vouch_trees;
mod vouches;
mod vouching;
mod withdrawals;
mod witness_time;
mod witnessed;
mod witnesses;

use access::Cut;
pub use authority::Authority;
use local_tenure::{ConfirmedCut, LocalTenure};
pub use losses::Risk;
pub use outcomes::Reopening;
pub use retirement::Retirement;
pub use vouch_trees::SMALL_LEAVES;
