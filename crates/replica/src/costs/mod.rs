//! The worst cases of `docs/reference/limits.md`, run on one machine with a real store. Memory is counted by
//! the allocator, and work by the bytes that are allocated or written, so no test reads a clock.

mod checkpoints;
mod footprints;
mod purges;
mod requests;
pub mod rig;
mod rosters;
mod rows;

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;
