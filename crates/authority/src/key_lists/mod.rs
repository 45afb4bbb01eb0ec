//! What one replica holds for key logs: its own list as a home, and its copies of others'.

mod followed;
mod published;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use guildhall_machine::TenureId;
use guildhall_protocol::{Certificate, GroupId, Hint, KeyHead, PublicKey};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::followed::Followed;
use self::published::Published;

/// A reader's call stays open for this long if nothing changes.
pub const HOLD: Duration = Duration::from_secs(30);
/// How long a change waits for its readers. Anyone can be one, so none may hold it up for good.
pub const SPREAD_LIMIT: Duration = Duration::from_secs(3);
/// A home that has refused a call is not asked for so long. A silent one is left to its list's own calls.
pub const RETRY_AFTER: Duration = Duration::from_secs(1);

/// All of it is in one replica's memory, and is made anew after a start.
#[derive(Default)]
pub struct KeyLogs {
    /// As a home.
    pub published: Mutex<Published>,
    /// Changes when that list does.
    pub news: watch::Sender<()>,
    /// Changes when one of its readers has got further.
    pub progress: watch::Sender<()>,
    /// By addresses too, since anyone can name false ones for a home.
    pub followed: RwLock<BTreeMap<Hint, Arc<Followed>>>,
    /// Members whose rows a list outdates, and that could not be brought up to date yet.
    pub due: Mutex<BTreeSet<(TenureId, PublicKey)>>,
    /// The heads of those members. A copy may begin to serve when their home is gone.
    pub kept: Mutex<BTreeMap<PublicKey, KeyHead>>,
    /// By witness and user, the number of the key that this process has last seen there.
    pub witnessed: Mutex<BTreeMap<PublicKey, BTreeMap<PublicKey, u32>>>,
    /// The replacements that a group has committed, and that a witness of its lease may lack.
    pub unleft: Mutex<BTreeMap<GroupId, BTreeMap<PublicKey, Certificate>>>,
    /// From when on it answers for vaults, once its log has served.
    pub has_heard_moves_at: watch::Sender<Option<Instant>>,
}
