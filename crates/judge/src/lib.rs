//! A record of what clients sent and saw, and a checker that holds it to the promises. The
//! simulation and the lab both judge with it.
//!
//! | Module | Job |
//! |---|---|
//! | [`record`] | What clients sent and saw, in a few bytes for each event |
//! | [`translate`] | Turns the product's types into the record's |
//! | [`fold`] | What a stream's commits add up to, with its Merkle roots |
//! | [`model`] | One stream over a whole run: who could read what, and what was known when |
//! | `rules` | Holds each answer against the models, in a [`Judge`] |
//! | `verdict` | The rules, and how each fared |
//!
//! Only [`translate`] uses anything of the product's, and it judges nothing. A rule that needs more
//! than the record, such as a deadline or a search of the disks, belongs to the caller, who counts
//! it in the same [`Verdict`].

// Most fields are named for the protocol's own, which `docs/spec/protocol.md` describes.
#![allow(missing_docs)]

pub mod fold;
mod losses;
pub mod model;
pub mod record;
mod rules;
pub mod translate;
mod verdict;

pub use rules::{Context, Evidence, Judge, Subject};
pub use verdict::{Rule, Tally, Verdict, Violation};
