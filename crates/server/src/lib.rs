//! One replica of a Guildhall server: a home and an authority in one process. It reaches the world
//! only through a [`guildhall_host::Host`].
//!
//! | Module | Job |
//! |---|---|
//! | `server`, `operate`, `status` | Starting and stopping, and what an operator asks and sees |
//! | [`admin`] | The operator's lists, blocks, deletions and tokens |
//! | `dispatch`, `users` | Where a call goes, and what its caller hears meanwhile |
//! | `directory`, `accounts`, `vouching` | The replica's logs as its home reads them, and the requests that only they can answer |
//! | `wake_ups` | Watches for sleeping devices, and has a [`PushService`] wake them |
//! | `front`, `fronts` | A [`Front`], and what a replica gives one |
//! | [`seed`] | Builds a replica's data offline |
//! | [`backup`] | Writes, checks and restores a server's backup |
//! | [`legacy`] | Upgrades files from before 0.4.0 |

mod accounts;
pub mod admin;
mod directory;
mod dispatch;
mod failed_calls;
mod front;
mod fronts;
mod latency;
mod levelling;
mod markers;
mod operate;
mod push;
mod server;
mod standing;
mod status;
mod stops;
mod users;
mod vouching;
mod wake_ups;

pub use front::message::FrontStatus;
pub use front::{Front, FrontConfig, FrontRefusal};
pub use guildhall_authority::{Reopening, Retirement};
pub use guildhall_log::Doubt;
pub use guildhall_machine::is_panic_contained;
#[cfg(feature = "planted")]
pub use guildhall_machine::planted;
#[cfg(feature = "fuzzing")]
#[doc(hidden)]
pub use guildhall_replica::fuzzing;
pub use guildhall_replica::peer::Dependents;
pub use guildhall_replica::{Addresses, ArrangeError, Placement, seeded_mark};
pub use guildhall_replica::{
    Allow, Build, Config, DiskStatus, MemberQuotas, Mismatches, OpenError, Salvaged, Unfit, backup,
    legacy, salvage, seed,
};
pub use operate::ConfirmTimeError;
pub use push::{PushService, Pushed};
pub use server::Server;
pub use status::{FullGroup, GroupStatus, Status, Unreached};

/// What a test needs to call as another server. It may change in any release.
#[doc(hidden)]
pub mod peers {
    pub use guildhall_copy::Wanted;
    pub use guildhall_home::SiblingRequest;
    pub use guildhall_machine::{Foretold, NextStep, Refused, Run, TenureId, lease_names};
    pub use guildhall_replica::lease_round::{Role, Round};
    pub use guildhall_replica::peer::{
        Assembly, Fragment, Heard, PeerFrame, PeerRequest, ReplicaRequest,
    };
}
