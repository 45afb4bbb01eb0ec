//! Gives rulings, registrations and deletions a place in a sequence.
//!
//! A network or a paused process can deliver an order long after its giver has given up, or has had
//! it carried out elsewhere. So each names how many the log had carried out when it was given, and is
//! refused if a later one has concerned the same thing.

use guildhall_protocol::{Hash, PublicKey, Tag, Vault, hash};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{AdminStep, Subject};

/// Past this many rows the older half is forgotten.
pub(crate) const ROWS_MAX: usize = 1 << 16;

/// See [`crate::Command::Placed`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ServerOrder {
    Admin(AdminStep),
    /// With a `token`, only if the one with that digest is live.
    Register {
        user: PublicKey,
        handle: String,
        token: Option<Hash>,
    },
    /// Closes an account, if `key`, which has signed for that, is the one that may.
    Unregister {
        user: PublicKey,
        handle: String,
        key: PublicKey,
    },
    /// Replaces the lists in a user's vault, if they still have the digest `over`.
    Relist {
        vault: Box<Vault>,
        over: Hash,
    },
}

/// Where an order stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// How many came before it.
    pub after: u64,
    /// Lets a copy succeed where the same order has come first. A giver who asks again needs none.
    pub id: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    /// How many have been carried out.
    pub count: u64,
    /// No row is kept of the first so many.
    pub(crate) forgotten: u64,
    /// Where the last order on each thing was carried out, by a digest of that thing.
    pub(crate) last: OrdMap<u64, Place>,
}

fn digest(thing: impl Serialize) -> u64 {
    let digest = hash(Tag::Server, &("ordered", thing));
    u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
}

impl ServerOrder {
    /// Accounts go by their users, and rulings by their subjects.
    pub(crate) fn concerns(&self) -> Vec<u64> {
        match self {
            Self::Register { user, .. } | Self::Unregister { user, .. } => vec![digest(user)],
            // It names the very list that it follows.
            Self::Relist { .. } => Vec::new(),
            Self::Admin(AdminStep::DeleteAccounts(all)) => {
                all.iter().map(|it| digest(it.0)).collect()
            }
            Self::Admin(AdminStep::Rule(subjects, _)) => subjects.iter().map(digest).collect(),
            Self::Admin(AdminStep::DeleteGroup { group, .. }) => {
                vec![digest(Subject::BlockedGroup(*group))]
            }
        }
    }
}

impl Orders {
    pub(crate) fn note(&mut self, things: Vec<u64>, id: Option<u64>) {
        let place = Place { after: self.count, id };
        self.last.extend(things.into_iter().map(|thing| (thing, place)));
        self.count += 1;
        if self.last.len() > ROWS_MAX {
            let mut places = Vec::from_iter(self.last.values().map(|place| place.after));
            self.forgotten = *places.select_nth_unstable(ROWS_MAX / 2).1 + 1;
            let rows = std::mem::take(&mut self.last).into_iter();
            self.last = rows.filter(|(_, place)| place.after >= self.forgotten).collect();
        }
    }
}
