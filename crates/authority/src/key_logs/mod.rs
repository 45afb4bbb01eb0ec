//! Authorities pull their members' keys and homes from the members' homes.
//!
//! A home lists whose [head](guildhall_protocol::KeyHead) has changed ([`published`]). Each replica of an
//! authority follows that list of each home that it has to do with, by one open call ([`following`]). So
//! a request is checked in memory, and only a user who is listed with news costs a call ([`heads`]).
//! What is news to a group is committed before that user's next request, or else soon ([`upkeep`]).
//!
//! A home that cannot be heard holds nobody up, or a dead one would lock its users out.

mod admission;
mod following;
mod heads;
mod published;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_machine::TenureId;
use guildhall_protocol::{Hint, KeyHead, PublicKey};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use self::following::Followed;
use self::published::Published;
pub(crate) use self::upkeep::keep_up;

/// All of it is in one replica's memory, and is made anew after a start.
#[derive(Default)]
pub struct KeyLogs {
    /// As a home.
    published: Mutex<Published>,
    /// Changes when that list does.
    news: watch::Sender<()>,
    /// Changes when one of its readers has got further.
    progress: watch::Sender<()>,
    /// By addresses too, since anyone can name false ones for a home.
    followed: RwLock<BTreeMap<Hint, Arc<Followed>>>,
    /// Members whose rows a list outdates, and that could not be brought up to date yet.
    due: Mutex<BTreeSet<(TenureId, PublicKey)>>,
    /// The heads of those members. A copy may begin to serve when their home is gone.
    kept: Mutex<BTreeMap<PublicKey, KeyHead>>,
}
