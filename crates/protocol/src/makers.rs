//! Who made the invites of a stream in format 1, whose rows do not say.

use serde::{Deserialize, Serialize};

use crate::{Content, Entry, Invite, MerkleMap, Origin, PublicKey, Role, Time};

/// It follows from the stream's entries alone, and no root covers it. The
/// [upgrade](Content::Upgrade) reads it, and so does whoever lists the invites before that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Makers {
    /// The last commit that made each invite.
    origins: MerkleMap<Origin>,
    /// Each maker's first invite since they last lost the right to invite.
    firsts: MerkleMap<u64>,
}

impl Makers {
    pub(crate) fn rows(&self) -> u64 {
        self.origins.len() + self.firsts.len()
    }

    /// Takes the stream's next entry. Messages and joins may be left out.
    pub fn note(&mut self, entry: &Entry, position: u64) {
        let loser = match entry.content {
            Content::Invite { key, .. } => {
                let maker = entry.author;
                self.origins.insert(key, Origin { maker, position, is_offer: false });
                if self.firsts.get(&maker).is_none() {
                    self.firsts.insert(maker, position);
                }
                None
            }
            Content::SetRole { user, role: Role::Member } => Some(user),
            _ => entry.removes(),
        };
        if let Some(user) = loser.filter(|user| self.firsts.get(user).is_some()) {
            self.firsts.remove(&user);
        }
    }

    /// The commit that made the invite under `key`, if one was noted, and whether its maker has had
    /// the right to invite ever since.
    pub fn origin(&self, key: &PublicKey) -> Option<(Origin, bool)> {
        let origin = self.origins.get(key)?;
        Some((origin, self.firsts.get(&origin.maker).is_some_and(|it| it <= origin.position)))
    }

    /// Those of `invites` that are live at `time` by the rules of format 2, each with its origin.
    pub(crate) fn upgraded(&self, invites: &MerkleMap<Invite>, time: Time) -> MerkleMap<Invite> {
        let upgrade = |(key, invite): (PublicKey, Invite)| {
            let (origin, is_backed) = self.origin(&key)?;
            let invite = Invite { origin: Some(origin), ..invite };
            (is_backed && time <= invite.expires).then_some((key, invite))
        };
        invites.iter().filter_map(upgrade).collect()
    }
}
