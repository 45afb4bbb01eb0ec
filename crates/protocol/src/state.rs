//! What a stream's entries add up to, and the roots that commit to it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::codec::hash_parts;
use crate::{
    FORMAT_1, Hash, Invite, Makers, Member, MerkleMap, Names, PublicKey, Settings, Tag, Tagged,
    Time, Turns,
};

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

impl Tagged for Roots {
    const TAG: Tag = Tag::State;

    fn digest(&self) -> Hash {
        let Self { settings, roster, members, bans, invites } = self;
        hash_parts(Self::TAG, [&settings.0, &roster.0, &members.to_le_bytes(), &bans.0, &invites.0])
    }
}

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
        self.differences(old).into_iter().flatten().collect()
    }

    /// Whether `changes` are [that list](Self::changes_from) for the roots that they lead to.
    pub(crate) fn can_change_by(&self, changes: &[RootChange]) -> bool {
        self.with(changes).differences(self).iter().flatten().eq(changes)
    }

    fn differences(&self, old: &Self) -> [Option<RootChange>; 4] {
        let roster = RootChange::Roster { root: self.roster, members: self.members };
        [
            (self.settings != old.settings).then_some(RootChange::Settings(self.settings)),
            ((self.roster, self.members) != (old.roster, old.members)).then_some(roster),
            (self.bans != old.bans).then_some(RootChange::Bans(self.bans)),
            (self.invites != old.invites).then_some(RootChange::Invites(self.invites)),
        ]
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
}

impl State {
    /// A state from its stored parts. See [`Self::needs_makers`].
    pub fn decoded(
        settings: Arc<Settings>,
        roster: MerkleMap<Member>,
        bans: MerkleMap<u64>,
        invites: MerkleMap<Invite>,
    ) -> Self {
        Self { settings, roster, bans, invites, ..Self::default() }
    }

    /// How many rows all its maps have.
    pub fn rows(&self) -> u64 {
        let hashed = self.roster.len() + self.bans.len() + self.invites.len();
        hashed + self.turns.len() + self.makers.rows() + self.meters.rows().len() as u64
    }

    /// The invite under `key`, if it admits anyone at `time`.
    pub fn live_invite(&self, key: &PublicKey, time: Time) -> Option<&Invite> {
        let maker = |invite: &Invite| self.roster.get(&invite.origin?.maker);
        self.invites.get(key).filter(|invite| invite.is_live(time, maker(invite)))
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
