//! Exhaustive searches of this crate's state machines.

mod exchange;
mod fate;
mod lease;
mod runs;
mod search;
