//! One replica of a server, as its home and its authority share it: the logs and what they hold,
//! the disk under them, and the limits on work. It reaches the world only through a
//! [`guildhall_host::Host`].
//!
//! | Module | Job |
//! |---|---|
//! | `config`, `open`, `replica` | What an operator sets, and starting and stopping |
//! | `shard`, `driver`, `shard_state` | One log, what applies it, and the result |
//! | `checkpoints` | Saving that result, and erasing what it replaced |
//! | `directory`, `unfiled` | The chains that this server knows |
//! | `disk`, `space` | Measuring the disk, and keeping its reserve |
//! | `fitness`, `slow_logs`, `yielding` | Yielding to a fellow while this replica is unfit |
//! | `memory` | How much of it groups, copies, chains and accounts may take |
//! | `bookings` | What commands on their way hold of either |
//! | [`peer`], `fragment` | What servers say to each other |
//! | [`upkeep`] | Retention, erasure, repair and comparison |
//! | [`seed`] | Builds a replica's data offline |
//! | [`backup`], `cuts` | Writes, checks and restores a server's backup |
//! | [`legacy`] | Upgrades files from before 0.4.0 |

#![allow(missing_docs, reason = "a part of guildhall-server, which may change in any release")]

mod allowances;
mod arranging;
pub mod backup;
pub mod beat;
mod bookings;
mod checkpoints;
mod clean_stops;
mod config;
#[cfg(test)]
mod costs;
mod cuts;
mod directory;
mod discards;
mod disk;
mod driver;
mod fatal_copies;
mod fitness;
#[cfg(any(test, feature = "fuzzing"))]
mod fixture;
mod fold_mark;
mod fragment;
mod full_link;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
pub mod lease_round;
pub mod legacy;
mod lineup;
mod memory;
mod open;
pub mod peer;
mod placement;
mod quotas;
mod replica;
mod rollback;
mod salvage;
pub mod seed;
mod shard;
mod shard_state;
mod slow_logs;
mod space;
mod stop_marks;
mod unfiled;
pub mod upkeep;
mod yielding;

pub use arranging::ArrangeError;
pub use bookings::Booking;
pub use config::{Allow, Config};
pub use disk::{Floor, Writer};
pub use fitness::Unfit;
pub use full_link::LINK_FULL;
pub use guildhall_log::Queueing;
pub use guildhall_serving::*;
pub use lineup::{Addresses, Hearsay, Lineup, by_number};
pub use memory::HeldRequest;
pub use open::OpenError;
pub use placement::Placement;
pub use quotas::{MemberQuotas, Retraction};
pub use replica::Replica;
pub use rollback::{hold_all, note_stand_in, spread_alarm, watch_alarms};
pub use salvage::{Salvaged, salvage};
pub use shard::Shard;
pub use space::{COMMAND_BYTES, DiskStatus};
pub use stop_marks::seeded_mark;
pub use unfiled::Unfiled;
