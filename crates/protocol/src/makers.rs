//! Who made the invites of a stream in format 1, whose rows do not say.

use crate::{Content, Entry, Invite, MerkleMap, Origin, PublicKey, Role, Time};

/// It follows from the stream's entries alone, and no root covers it. Only the
/// [upgrade](Content::Upgrade) reads it.
#[derive(Clone, Debug, Default)]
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

    /// Those of `invites` that are live at `time` by the rules of format 2, each with its origin.
    pub(crate) fn upgraded(&self, invites: &MerkleMap<Invite>, time: Time) -> MerkleMap<Invite> {
        let upgrade = |(key, invite): (&PublicKey, &Invite)| {
            let origin = *self.origins.get(key).filter(|_| time <= invite.expires)?;
            self.firsts.get(&origin.maker).filter(|&&first| first <= origin.position)?;
            Some((*key, Invite { origin: Some(origin), ..*invite }))
        };
        invites.iter().filter_map(upgrade).collect()
    }
}
