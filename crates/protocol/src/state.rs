//! What a stream's entries add up to, and the roots that commit to it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};

use crate::codec::tagged;
use crate::{Hash, MerkleMap, PublicKey, Tagged, Time};

/// A member's rank in one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Writes messages, and purges their own.
    Member,
    /// Also invites, adds, kicks, bans, purges and changes settings.
    Moderator,
    /// Also sets roles and passes ownership on. The group's owner orders handoffs.
    Owner,
}

/// How much history a new member may read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Policy {
    /// From their own join.
    #[default]
    SinceJoin,
    /// From the commit that began the present unbroken run of this policy.
    Full,
}

/// What a member says about themselves in the group-wide stream. Empty in circles.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// A label, not unique.
    pub name: String,
    /// The one server that may read on the member's behalf.
    pub home: Option<PublicKey>,
}

/// A row of a roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Their rank.
    pub role: Role,
    /// The position of the commit that admitted them.
    pub joined: u64,
    /// The time of that commit.
    pub joined_at: Time,
    /// The first position that they may read.
    pub floor: u64,
    /// Their name and home.
    pub profile: Profile,
}

/// What is left of an invite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InviteTerms {
    /// The last time at which it admits anyone.
    pub expires: Time,
    /// Uses left, or no limit.
    pub uses: Option<u32>,
}

/// The small part of a stream's state, which is always sent whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    /// A label, not unique.
    pub name: String,
    /// Free text.
    pub topic: String,
    /// Where the present run of [`Policy::Full`] began, or `None` under [`Policy::SinceJoin`].
    pub full_since: Option<u64>,
    /// Messages older than this are purged.
    pub retention_s: Option<u32>,
    /// Whether plain members may set application keys.
    pub keys_open: bool,
    /// The application's own values.
    #[serde(serialize_with = "serialize_keys", deserialize_with = "crate::bounded::keys")]
    pub keys: BTreeMap<String, Bytes>,
    /// The position of the latest seal.
    pub seal: Option<u64>,
}

/// BCS orders a map by encoding every key and value apart. Here that is the order of the names'
/// lengths and then their bytes, so a list in that order gives the same bytes at far less cost.
fn serialize_keys<S: Serializer>(
    keys: &BTreeMap<String, Bytes>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    /// Longer names, which no valid settings have, take two bytes to state their length.
    const SHORT_BYTES_MAX: usize = 127;
    if serializer.is_human_readable() || keys.keys().any(|name| name.len() > SHORT_BYTES_MAX) {
        return keys.serialize(serializer);
    }
    let mut rows = Vec::from_iter(keys);
    rows.sort_by_key(|(name, _)| name.len());
    rows.serialize(serializer)
}

impl Settings {
    /// The policy for members who join now.
    pub fn policy(&self) -> Policy {
        self.full_since.map_or(Policy::SinceJoin, |_| Policy::Full)
    }
}

/// The parts of a state root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roots {
    /// The hash of the [`Settings`].
    pub settings: Hash,
    /// The roster's root.
    pub roster: Hash,
    /// The roster's size.
    pub members: u64,
    /// The root of the bans.
    pub bans: Hash,
    /// The root of the invites.
    pub invites: Hash,
}

tagged!(Settings => Settings, Roots => State);

/// A part of [`Roots`] that a commit changed.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RootChange {
    Settings(Hash),
    Roster { root: Hash, members: u64 },
    Bans(Hash),
    Invites(Hash),
}

impl Roots {
    /// These roots with `changes` made.
    pub fn with(mut self, changes: &[RootChange]) -> Self {
        for change in changes {
            match *change {
                RootChange::Settings(hash) => self.settings = hash,
                RootChange::Roster { root, members } => {
                    (self.roster, self.members) = (root, members)
                }
                RootChange::Bans(root) => self.bans = root,
                RootChange::Invites(root) => self.invites = root,
            }
        }
        self
    }

    /// The one list of changes that turns `old` into these roots.
    pub fn changes_from(&self, old: &Self) -> Vec<RootChange> {
        let roster = RootChange::Roster { root: self.roster, members: self.members };
        let changes = [
            (self.settings != old.settings).then_some(RootChange::Settings(self.settings)),
            ((self.roster, self.members) != (old.roster, old.members)).then_some(roster),
            (self.bans != old.bans).then_some(RootChange::Bans(self.bans)),
            (self.invites != old.invites).then_some(RootChange::Invites(self.invites)),
        ];
        changes.into_iter().flatten().collect()
    }
}

/// A stream's whole state. Cloning it is cheap, and the clone never changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    /// See [`Settings`].
    pub settings: Arc<Settings>,
    /// The present members.
    pub roster: MerkleMap<Member>,
    /// Banned users, each with the position of the ban.
    pub bans: MerkleMap<u64>,
    /// Invites that are neither revoked nor used up.
    pub invites: MerkleMap<InviteTerms>,
}

impl State {
    /// The roots of this state.
    pub fn roots(&self) -> Roots {
        self.roots_with(self.settings.digest())
    }

    /// The roots, for a caller who already has the hash of the settings.
    pub(crate) fn roots_with(&self, settings: Hash) -> Roots {
        Roots {
            settings,
            roster: self.roster.root(),
            members: self.roster.len(),
            bans: self.bans.root(),
            invites: self.invites.root(),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Serialize)]
    struct Listed(#[serde(serialize_with = "serialize_keys")] BTreeMap<String, Bytes>);

    proptest! {
        #[test]
        fn keys_encode_as_any_other_map(
            names in prop::collection::vec("[abé]{0,4}|[ab]{120,135}|[ab]{255,257}", 0..8),
        ) {
            let row = |name: String| (name.clone(), Bytes::from(name));
            let keys = BTreeMap::from_iter(names.into_iter().map(row));
            prop_assert_eq!(crate::encode(&keys), crate::encode(&Listed(keys.clone())));
        }
    }
}
