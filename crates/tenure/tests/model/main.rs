//! Exhaustive searches of this crate's state machines.

mod exchange;
mod lease;
mod search;
