//! Nobody can make a server spend more than its limits say, or at others' expense.

pub mod backlogs;
pub mod bad_input;
pub mod caused_commits;
pub mod crowded_joins;
pub mod disk_shares;
pub mod disk_turns;
pub mod fatal_copies;
pub mod floods;
pub mod greed;
pub mod growth;
pub mod inheritance;
pub mod large_writes;
pub mod many_homes;
pub mod memory;
pub mod outages;
pub mod overload;
pub mod queues;
pub mod quotas;
pub mod rushes;
pub mod sealed_shares;
pub mod shared_pages;
pub mod slow_readers;
pub mod sockets;
pub mod switch_costs;
pub mod trunk_bytes;
pub mod unsent_pages;
