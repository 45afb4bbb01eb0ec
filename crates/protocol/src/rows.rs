//! The rows of a stream's roster and of its invites.

use serde::{Deserialize, Serialize};

use crate::ending::{Ending, extended};
use crate::extensions::Present;
use crate::{Extensions, Keys, Naming, PublicKey, Time};

/// A member's rank in one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Writes messages, and purges their own.
    Member,
    /// Also invites, kicks, bans, purges and changes settings.
    Moderator,
    /// Also sets roles and passes ownership on. The group's owner orders handoffs.
    Owner,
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
#[serde(remote = "Self")]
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
    /// The position of the last commit that ended their invites: it made them a plain member, in
    /// format 2 or later, or it replaced their key.
    pub demoted: Option<u64>,
    /// Of their name, if it was set in format 3 and is not empty.
    #[serde(default)]
    pub naming: Option<Naming>,
    /// See [`Keys`].
    #[serde(default)]
    pub keys: Keys,
    /// What later releases add.
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub extensions: Extensions,
}

/// An [`Ending`] of the home and the demotion, with two more cases for format 3 and one for format 4.
#[derive(Serialize, Deserialize)]
enum RowEnding {
    Homeless,
    Home(PublicKey),
    Demoted(Option<PublicKey>, u64),
    Named(Option<PublicKey>, Option<u64>, Naming),
    Keyed(Option<PublicKey>, Option<u64>, Option<Naming>, crate::RecoveryId, u32),
    Extended(
        Option<PublicKey>,
        Option<u64>,
        Option<Naming>,
        Option<(crate::RecoveryId, u32)>,
        Present,
    ),
}

type PackedMember<Name> = (Role, u64, Time, u64, Name, RowEnding);

impl Member {
    /// Whether they have had the right to invite ever since they used it at `position`.
    pub fn has_invited_since(&self, position: u64) -> bool {
        self.role >= Role::Moderator && self.joined.max(self.demoted.unwrap_or(0)) < position
    }

    fn packed(&self) -> PackedMember<&str> {
        let Self { role, joined, joined_at, floor, ref profile, demoted, naming, keys, .. } = *self;
        let ending = match (profile.home, demoted, naming) {
            (home, demoted, naming) if let Some(added) = self.extensions.present() => {
                let keys = keys.recovery.map(|it| (it, keys.number));
                RowEnding::Extended(home, demoted, naming, keys, added)
            }
            (home, demoted, naming) if let Some(recovery) = keys.recovery => {
                RowEnding::Keyed(home, demoted, naming, recovery, keys.number)
            }
            (home, demoted, Some(naming)) => RowEnding::Named(home, demoted, naming),
            (home, Some(demoted), None) => RowEnding::Demoted(home, demoted),
            (home, None, None) => home.map_or(RowEnding::Homeless, RowEnding::Home),
        };
        (role, joined, joined_at, floor, &profile.name, ending)
    }

    fn unpacked((role, joined, joined_at, floor, name, ending): PackedMember<String>) -> Self {
        let (mut keys, mut extensions) = (Keys::default(), Extensions::NONE);
        let (home, demoted, naming) = match ending {
            RowEnding::Homeless => (None, None, None),
            RowEnding::Home(home) => (Some(home), None, None),
            RowEnding::Demoted(home, demoted) => (home, Some(demoted), None),
            RowEnding::Named(home, demoted, naming) => (home, demoted, Some(naming)),
            RowEnding::Keyed(home, demoted, naming, recovery, number) => {
                keys = Keys { recovery: Some(recovery), number };
                (home, demoted, naming)
            }
            RowEnding::Extended(home, demoted, naming, known, added) => {
                keys = known.map_or(keys, |(it, number)| Keys { recovery: Some(it), number });
                extensions = added.0;
                (home, demoted, naming)
            }
        };
        Self {
            role,
            joined,
            joined_at,
            floor,
            profile: Profile { name, home },
            demoted,
            naming,
            keys,
            extensions,
        }
    }

    /// What a purge of the commit that named them does.
    pub fn clear_name(&mut self) {
        (self.profile.name, self.naming) = (String::new(), None);
    }

    /// Whether the name is missing. No row that a reader is shown is so.
    pub fn is_stripped(&self) -> bool {
        self.naming.is_some_and(|it| it.cover.is_stripped())
    }

    pub(crate) fn has_first_key(&self) -> bool {
        self.keys.number == 0
    }
}

/// What a moderator sets when they make an invite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InviteTerms {
    /// The last time at which it admits anyone.
    pub expires: Time,
    /// How many it admits, or no limit.
    pub uses: Option<u32>,
}

/// A row of a stream's invites.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Invite {
    /// The last time at which it admits anyone.
    pub expires: Time,
    /// Uses left, or no limit.
    pub uses: Option<u32>,
    /// Absent exactly while the stream is in format 1.
    pub origin: Option<Origin>,
    /// Set only in format 3, and never on an offer.
    #[serde(default)]
    pub gate: Gate,
    /// What later releases add.
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub extensions: Extensions,
}

/// How moderators hold an invite back, or the owner keeps it open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gate {
    /// It admits nobody for now.
    pub is_paused: bool,
    /// How many it admits in a minute, or no limit.
    pub per_minute: Option<u32>,
    /// It does not die with its maker's right to invite, or with their key. From format 4 on.
    #[serde(default)]
    pub is_lasting: bool,
}

/// Format 2's [`Origin::is_offer`], with one more case for each later format.
#[derive(Serialize, Deserialize)]
enum InviteKind {
    Link,
    Offer,
    Gated(bool, Option<u32>),
    Lasting(bool, Option<u32>),
    Extended(Present, #[serde(deserialize_with = "unextended")] Box<InviteKind>),
}

fn unextended<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Box<InviteKind>, D::Error> {
    match InviteKind::deserialize(from)? {
        InviteKind::Extended(..) => Err(serde::de::Error::custom("an invite is extended twice")),
        kind => Ok(kind.into()),
    }
}

type PackedInvite = (Time, Ending<u32, (PublicKey, u64, InviteKind)>);

/// The commit that made an invite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// Its author. The invite dies with their right to invite, unless it is [lasting](Gate::is_lasting).
    pub maker: PublicKey,
    /// Its position.
    pub position: u64,
    /// Whether it was an [offer](crate::Content::Offer), whose key is the user's and not a link's.
    pub is_offer: bool,
}

impl Invite {
    /// Whether only the user whose key it has can use it.
    pub fn is_offer(&self) -> bool {
        self.origin.is_some_and(|origin| origin.is_offer)
    }

    /// Whether it admits anyone at `time`. `maker` is the present row of whoever made it.
    pub fn is_live(&self, time: Time, maker: Option<&Member>) -> bool {
        let is_backed =
            |origin: Origin| maker.is_some_and(|maker| maker.has_invited_since(origin.position));
        time <= self.expires && (self.gate.is_lasting || self.origin.is_none_or(is_backed))
    }

    fn packed(&self) -> PackedInvite {
        let Gate { is_paused, per_minute, is_lasting } = self.gate;
        let kind = match self.is_offer() {
            true => InviteKind::Offer,
            false if self.gate == Gate::default() => InviteKind::Link,
            false if is_lasting => InviteKind::Lasting(is_paused, per_minute),
            false => InviteKind::Gated(is_paused, per_minute),
        };
        let kind = match self.extensions.present() {
            Some(added) => InviteKind::Extended(added, kind.into()),
            None => kind,
        };
        (self.expires, Ending::new(self.uses, self.origin.map(|it| (it.maker, it.position, kind))))
    }

    fn unpacked((expires, ending): PackedInvite) -> Self {
        let (uses, added) = ending.split();
        let (added, extensions) = match added {
            Some((maker, position, InviteKind::Extended(added, kind))) => {
                (Some((maker, position, *kind)), added.0)
            }
            added => (added, Extensions::NONE),
        };
        let gate = match added {
            Some((.., InviteKind::Gated(is_paused, per_minute))) => {
                Gate { is_paused, per_minute, is_lasting: false }
            }
            Some((.., InviteKind::Lasting(is_paused, per_minute))) => {
                Gate { is_paused, per_minute, is_lasting: true }
            }
            _ => Gate::default(),
        };
        let origin = added.map(|(maker, position, kind)| Origin {
            maker,
            position,
            is_offer: matches!(kind, InviteKind::Offer),
        });
        Self { expires, uses, origin, gate, extensions }
    }
}

extended!(Member, Invite);
