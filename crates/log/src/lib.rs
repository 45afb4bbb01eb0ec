//! A replicated log: Raft behind a start gate that survives old and empty disks.

mod machine;

pub use machine::Machine;
