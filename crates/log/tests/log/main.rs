//! The log's promises, on a simulated network, disk and clock.

mod cluster;
mod ledger;
mod service;
