//! Decides which server may sign for a group. It has no I/O and no clock, so `tests/model` searches
//! the states of the very code that servers run.

pub mod fate;
pub mod lease;
pub mod loss;
pub mod runs;
