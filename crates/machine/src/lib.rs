//! Every replicated decision of a server: sequencing, the steps of a handoff, accounts and the
//! directory. [`View::apply`] does no I/O and reads no clock, so every replica decides alike, and a
//! clone of a view shares nothing that can change.
//!
//! [`history`] is a stream's blocks, with the pages and proofs that are read from them. It, [`save`]
//! and [`load`] reach a store only through the archive that their caller passes in.

#![allow(missing_docs, reason = "a part of guildhall-server, which may change in any release")]

mod accounts;
mod added;
mod admin;
mod ancestry;
mod apply;
mod backlog;
mod beat_rows;
mod beats;
mod busy_seconds;
mod census;
mod channels;
mod charges;
mod checked;
mod checkpoint;
mod circles;
mod command;
mod contain;
mod cuts;
mod dating;
mod demands;
mod deposits;
mod diff;
mod digest;
mod directory;
mod dormant;
mod due;
mod emptied;
mod erased;
mod fate;
mod fields;
mod finality;
#[cfg(any(test, feature = "fixture"))]
pub mod fixture;
pub mod footprint;
mod foretold;
mod format;
mod goings;
mod group;
pub mod history;
mod hold;
mod homes;
mod key_rows;
mod key_steps;
mod lag;
mod last_cut;
mod lease_rows;
mod leases;
mod legacy;
mod lineage;
mod links;
mod mandates;
mod manifest;
mod newcomers;
mod obey;
mod offers;
mod orders;
mod outages;
mod owing;
mod owner_key;
mod panics;
mod parallel;
mod passes;
#[cfg(feature = "planted")]
pub mod planted;
mod purge_checks;
mod refusals;
mod reopen;
mod replaced_keys;
mod restart;
mod restarting;
mod restore;
mod rivals;
mod roll;
mod row_bytes;
mod rows;
mod rulings;
mod sequence;
mod shortfall;
mod signed_loss;
mod sleep;
mod sleepers;
mod source;
mod spare;
mod standby;
mod stopped_links;
mod stored_chain;
mod stored_loss;
mod sweep;
mod target;
#[cfg(test)]
mod tests;
mod ticks;
mod ties;
mod untold_joins;
mod update;
mod vaults;
mod view;
mod waits;
mod waypoints;
mod withdrawals;

pub use added::AddedRows;
pub use ancestry::{Ancestry, Keeper, Process, Span, process_of};
pub use backlog::Backlog;
pub use beat_rows::{Beat, BeatStep, Beats};
pub use beats::Stamp;
pub use census::{Census, Part};
pub use charges::{
    Cause, Caused, Charge, ENTRY_BYTES, FREE_PER_HOUR, charge, content_bytes, removes,
};
pub use checked::{Checked, Flaw, Hashed, Run};
pub use checkpoint::{
    Saved, has_room_to_rewrite, load, remove_unused, salvage, save, second_key, spaces_of_stream,
    unused,
};
pub use command::{
    Command, Foretold, HomeStep, LostKey, NextStep, Outcome, RULES_SET, SourceStep, TargetStep,
    Withdrawal, Write, Written,
};
pub use contain::Undo;
pub use cuts::BACKLOG_BYTES_MAX;
pub use dating::{Dating, MISDATED_MAX, Misdated};
pub use deposits::{DEPOSIT_BYTES_MAX, DEPOSIT_STREAMS, Release, Sealing};
pub use diff::diff;
pub use digest::{Digest, period};
pub use directory::{Accounts, Directory, Known};
pub use due::{Due, LogTime};
pub use finality::{Finality, Sender};
pub use foretold::FORETOLD_MAX;
pub use format::FORMAT as DATA_FORMAT;
pub use format::FORMAT;
pub use group::{Aborted, Attempt, Following, Group, Halt, Incoming, Phase, TenureId, TenureState};
pub use homes::{HomeRow, Kept};
pub use key_rows::{KEY_ROW_BYTES, KeyRow, KeyRows, KeyStep};
pub use last_cut::{LastCut, Taken, Timing};
pub use lease_rows::{HolderRow, LeaseStep, Leases, StandbyRow};
pub use leases::{WITNESSED_MAX, lease_names};
pub use lineage::{Lineage, Seen};
pub use mandates::{Awaited, Demands, Mandates};
pub use manifest::{Folded, Manifest, Outline};
pub use orders::{Orders, Place, ServerOrder};
pub use panics::is_panic_contained;
pub use refusals::{Refusals, Refused};
pub use reopen::NoCopy;
pub use restart::Restart;
pub use roll::Roll;
pub use rulings::{AdminStep, Ruling, Rulings, Subject, TokenTerms, token_digest};
pub use sequence::LeaveMark;
pub use signed_loss::{StoredLoss, StoredLosses};
pub use sleep::{SleepStep, Sleeper, Watched};
pub use sleepers::SLEEPERS_MAX;
pub use ticks::{Ticks, Witnessed, Witnesses};
pub use untold_joins::UntoldJoin;
pub use update::Update;
pub use vaults::Vaults;
pub use view::{Changes, Deposits, View};
pub use waits::Wait;
pub use waypoints::{Waypoint, Waypoints};
