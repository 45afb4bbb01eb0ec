//! Snapshots, pages and listings, each held to what was verified before.

pub mod admissions;
mod anchors;
pub mod audit;
mod blame;
mod changes;
pub mod disputes;
pub mod history;
pub mod listing;
pub mod open;
mod proofs;
pub mod read_ahead;
mod receipt_checks;
mod repeats;
mod screens;
mod showing;
