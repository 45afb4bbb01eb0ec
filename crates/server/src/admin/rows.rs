//! The rows of an operator's lists.

use guildhall_machine::{Ruling, TokenTerms};
use guildhall_protocol::{GroupId, Hash, PublicKey, Time};
use serde::{Deserialize, Serialize};

/// A group that is here, or has a ruling.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupRow {
    /// Its id.
    pub group: GroupId,
    /// Empty if it is not here.
    pub name: String,
    /// `serving`, `deleted`, `not here`, or its phase as `status` words it.
    pub state: String,
    /// By the longest chain that is known here.
    pub owner: Option<PublicKey>,
    /// If the owner has an account here.
    pub owner_handle: Option<String>,
    /// In the group-wide stream.
    pub members: u64,
    /// Hidden or not.
    pub circles: u64,
    /// Its history on one replica's disk.
    pub bytes: u64,
    /// What it counts for in memory.
    pub memory_bytes: u64,
    /// When it was blocked, if it is.
    pub blocked_since: Option<Time>,
    /// What its members are then told.
    pub reason: Option<String>,
}

/// A user, whose home may be another server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccountRow {
    /// Their first key, which names them for good.
    pub user: PublicKey,
    /// If they have an account here.
    pub handle: Option<String>,
    /// How many of the groups here they own.
    pub owned_groups: u64,
    /// Those groups' history.
    pub owned_bytes: u64,
    /// What is kept for their recovery phrase.
    pub vault_bytes: u64,
    /// Whether the members' quotas are lifted for them.
    pub exempt: bool,
    /// When they were blocked, if they are.
    pub blocked_since: Option<Time>,
    /// What they are then told.
    pub reason: Option<String>,
}

/// What one user has written in one group, its circles included.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriterRow {
    /// The author, who may have left.
    pub user: PublicKey,
    /// If they have an account here.
    pub handle: Option<String>,
    /// Their name in the group, if they are in it.
    pub name: Option<String>,
    /// The group.
    pub group: GroupId,
    /// Its name.
    pub group_name: String,
    /// Their entries that are stored and not purged, or else what counts against their quota.
    pub bytes: u64,
}

/// A registration token. The server does not have the token itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenRow {
    /// Its digest.
    pub id: Hash,
    /// The operator's.
    pub note: String,
    /// When it was made.
    pub made: Time,
    /// Its limits, and how many have registered by it.
    #[serde(flatten)]
    pub terms: TokenTerms,
    /// Whether it still admits anyone.
    pub live: bool,
}

impl TokenRow {
    pub(super) fn new(id: Hash, ruling: &Ruling, terms: TokenTerms, live: bool) -> Self {
        Self { id, note: ruling.note.clone(), made: ruling.since, terms, live }
    }
}
