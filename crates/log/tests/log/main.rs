//! The log's promises, on a simulated network, disk and clock.

mod aftermath;
mod chaos;
mod checkpoints;
mod cluster;
mod commit_model;
mod disks;
mod failover;
mod fitness;
mod follower_commits;
mod full_links;
mod histories;
mod ledger;
mod losses;
mod members;
mod origins;
mod overruling;
mod power_cuts;
mod read_errors;
mod refills;
mod rollbacks;
mod rounds;
mod service;
mod starts;
mod time;
mod twins;
mod voting_out;
