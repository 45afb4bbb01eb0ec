//! One history: a position has one commit, during a handoff and after it.

mod carriers;
pub mod false_peers;
pub mod false_sources;
pub mod former_authority;
pub mod handoff_times;
pub mod handoffs;
pub mod late_answers;
pub mod leases;
mod long_handoffs;
pub mod lost_handoffs;
pub mod mandates;
pub mod missed_handoffs;
pub mod parcels;
pub mod promises;
pub mod released_groups;
pub mod renewals;
pub mod rival_branches;
pub mod rival_homes;
mod rollback_signs;
pub mod sealed_history;
pub mod settlements;
mod starts;
mod stranded;
pub mod switch_faults;
pub mod unheard;
mod verdicts;
pub mod vouches;
