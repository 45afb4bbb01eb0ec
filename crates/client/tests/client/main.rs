//! The client against real servers, in memory and on a clock that skips waits.

mod cursors;
mod federation;
mod forks;
mod governing;
mod history;
mod inbox;
mod joins;
mod keys;
mod lies;
mod mixed;
mod order;
mod outages;
mod outbox;
mod patience;
mod purged;
mod refusals;
mod reopening;
mod rescues;
mod routes;
mod second_tries;
mod sessions;
mod tamper;
mod unanswered;
mod witness;
mod writes;
