//! What a stream's entries add up to.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Channels, FORMAT_1, Hash, Invite, Keys, Makers, MapValue, Member, MerkleMap, Names, PublicKey,
    Role, Roots, Settings, Tagged, Time, Turns,
};

/// A stream's whole state. Cloning it is cheap, and the clone never changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct State {
    /// See [`Settings`].
    pub settings: Arc<Settings>,
    /// The present members.
    pub roster: MerkleMap<Member>,
    /// Banned users, each with the position of the ban.
    pub bans: MerkleMap<u64>,
    /// Invites that are neither revoked nor used up. Not all of them are [live](Invite::is_live).
    pub invites: MerkleMap<Invite>,
    /// See [`State::turn`]. It is stored beside the rest.
    #[serde(skip)]
    pub turns: MerkleMap<Turns>,
    /// Stored beside the rest too.
    #[serde(skip)]
    pub names: Names,
    /// The same.
    #[serde(skip)]
    pub meters: crate::Meters,
    /// The same. See [`Self::needs_makers`].
    #[serde(skip)]
    pub makers: Makers,
    /// The same.
    #[serde(skip)]
    pub channels: Channels,
    /// The same. When each timeout ends. One that has ended stays until the next is set.
    #[serde(skip)]
    pub timeouts: MerkleMap<Time>,
}

impl State {
    /// Those of its settings.
    pub fn jumps(&self) -> &crate::Jumps {
        &self.settings.jumps
    }

    /// A state from its stored parts. See [`Self::needs_makers`].
    pub fn decoded(
        settings: Arc<Settings>,
        roster: MerkleMap<Member>,
        bans: MerkleMap<u64>,
        invites: MerkleMap<Invite>,
    ) -> Self {
        Self { settings, roster, bans, invites, ..Self::default() }
    }

    /// The memory that its Merkle maps take.
    pub fn map_bytes(&self) -> u64 {
        let Self { roster, bans, invites, turns, timeouts, channels, .. } = self;
        let others = bans.bytes() + invites.bytes() + timeouts.bytes() + channels.rows.bytes();
        roster.bytes() + turns.bytes() + others
    }

    /// How many rows it has in other maps, besides its names.
    pub fn other_rows(&self) -> u64 {
        self.makers.rows() + (self.channels.past.len() + self.meters.rows().len()) as u64
    }

    /// The invite under `key`, if it admits anyone at `time`.
    pub fn live_invite(&self, key: &PublicKey, time: Time) -> Option<Invite> {
        let maker = |invite: &Invite| self.roster.get(&invite.origin?.maker);
        self.invites.get(key).filter(|invite| invite.is_live(time, maker(invite).as_ref()))
    }

    /// The position of the commit that made the invite under `key`. An upgrade does not change it.
    pub fn invite_position(&self, key: &PublicKey) -> Option<u64> {
        let noted = || Some(self.makers.origin(key)?.0);
        Some(self.invites.get(key)?.origin.or_else(noted)?.position)
    }

    /// Whether a state that was decoded must be given the [`Makers`] of its whole stream, by
    /// [`crate::Ledger::recall`], before it folds anything.
    pub fn needs_makers(&self) -> bool {
        self.settings.format == FORMAT_1 && !self.invites.is_empty()
    }

    /// The roots of this state. A channel's lack their citation, which is its last commit's.
    pub fn roots(&self) -> Roots {
        self.roots_with((self.settings.digest(), self.settings.preview_root()))
    }

    /// The roots, for a caller who already has the two that follow from the settings.
    pub(crate) fn roots_with(&self, (settings, preview): (Hash, Hash)) -> Roots {
        Roots {
            settings,
            roster: self.roster.root(),
            members: self.roster.len(),
            bans: self.bans.root(),
            invites: self.invites.root(),
            channels: self.channels.rows.root(),
            citation: 0,
            extensions: Hash::ZERO,
            timeouts: self.timeouts.root(),
            preview,
        }
    }

    pub(crate) fn role(&self, user: &PublicKey) -> Option<Role> {
        self.roster.get(user).map(|member| member.role)
    }

    /// All that is kept. A row lacks the recovery key of one who came back under their first key alone.
    pub fn keys(&self, user: &PublicKey) -> Keys {
        let shown = self.roster.get(user).map(|it| it.keys).filter(|it| it.recovery.is_some());
        shown.or_else(|| Some(self.turns.get(user)?.keys)).unwrap_or_default()
    }

    /// The [turn](Turns) that `user` has.
    pub fn turn(&self, user: &PublicKey) -> u32 {
        let past = self.turns.get(user).map_or(0, |turns| turns.past);
        past + u32::from(self.roster.contains(user))
    }

    /// When the timeout of `user` ends or has ended, or else 0.
    pub(crate) fn timeout(&self, user: &PublicKey) -> Time {
        self.timeouts.get(user).unwrap_or(0)
    }
}

/// The end of a timeout. The earliest ranks highest.
impl MapValue for Time {
    fn rank(&self) -> u64 {
        (!self).into()
    }
}
