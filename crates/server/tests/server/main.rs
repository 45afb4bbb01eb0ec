//! The real server and client, in one process, on a simulated network, disk and clock.

mod access;
mod backlogs;
mod backups;
mod bad_input;
mod circles;
mod divergence;
mod erasure;
mod false_peers;
mod former_authority;
mod full_disks;
mod handoffs;
mod harness;
mod homes;
mod joining;
mod leaps;
mod loopback;
mod many_circles;
mod ordering;
mod overload;
mod paging;
mod privacy;
mod queues;
mod recovery;
mod refusals;
mod timing;
mod versions;
