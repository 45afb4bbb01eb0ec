//! One replica of a Guildhall server. It reaches the world only through a [`guildhall_host::Host`].
//!
//! | Module | Job |
//! |---|---|
//! | `server`, `open`, `operate`, `config`, `status` | Starting and stopping a replica, and what its operator sets and sees |
//! | `dispatch`, `answer`, `status_frames`, `peer` | Where a call goes, how it ends, and what servers say to each other |
//! | `shard` | One log, with the view and the archive that its machine shares |
//! | `machine` | Every replicated decision, free of I/O: sequencing, handoff steps, accounts |
//! | `history` | A stream's blocks, and the pages and proofs read from them |
//! | `authority` | Answers for groups governed here, behind one visibility check |
//! | `home` | Accounts, the directory, and passing requests and tails on |
//! | `handoff` | Drives the two sides of a handoff |
//! | `space` | The reserve of disk, and what may enter it |
//! | `upkeep` | Retention, erasure, repair and catching up |
//! | [`seed`] | Builds a replica's data offline |

mod answer;
mod authority;
mod config;
#[cfg(test)]
mod costs;
mod dispatch;
#[cfg(any(test, feature = "fuzzing"))]
mod fixture;
#[cfg(any(test, feature = "fuzzing"))]
#[doc(hidden)]
pub mod fuzzing;
mod handoff;
mod home;
mod machine;
mod open;
mod operate;
mod peer;
#[cfg(feature = "planted")]
pub mod planted;
pub mod seed;
mod server;
mod shard;
mod space;
mod status;
mod status_frames;
mod upkeep;
mod versions;

use guildhall_machine::history;

pub use config::{Allow, Config};
pub use open::OpenError;
pub use server::Server;
pub use space::DiskStatus;
pub use status::{GroupStatus, Status};
pub use versions::{Build, Mismatches};

/// What a test needs to call as another server. It may change in any release.
#[doc(hidden)]
pub mod peers {
    pub use crate::machine::{Run, TenureId, Then};
    pub use crate::peer::{Heard, PeerFrame, PeerRequest, REPLICA_TAG, ReplicaRequest};
}
