//! The client against real servers, in memory and on a clock that skips waits.

mod federation;
mod forks;
mod history;
mod joins;
mod lies;
mod outages;
mod purged;
mod reopening;
mod sessions;
mod tamper;
mod witness;
mod writes;
