//! Runs scenarios against real Guildhall processes, and checks what their clients saw.
//!
//! | Module | Job |
//! |---|---|
//! | [`scenario`] | Reads and checks a scenario file |
//! | [`plan`] | Works out users, groups, history and every event from the seed |
//! | [`setup`] | Builds the servers' starting data through the product's own fold and store |
//! | [`cluster`], [`network`] | Processes, disks and cores, and the wires between them |
//! | [`drive`] | Plays the clients and the faults |
//! | [`record`] | What the clients sent and saw |
//! | [`check`], [`report`] | Gates and figures, from the record alone, with `guildhall-judge` |
//! | [`fleet`] | A whole run, shared among processes or machines |
//! | [`news`] | What those tell each other |
//! | [`packets`] | Such a run on one machine, with real packets between its sites |
//! | [`calls`] | Times what one user calls, on idle servers |
//!
//! `plan`, `record`, `check` and `report` use nothing of the product's.

// Most fields are keys of a scenario file or a report, which the README describes.
#![allow(missing_docs)]

pub mod calls;
pub mod check;
pub mod cluster;
pub mod drive;
pub mod fleet;
pub mod keys;
pub mod network;
pub mod news;
pub mod packets;
pub mod plan;
pub mod record;
pub mod report;
pub mod scenario;
pub mod setup;
mod translate;
