//! Exhaustive searches of this crate's state machines.

mod exchange;
mod fate;
mod lease;
mod loss;
mod runs;
mod search;
