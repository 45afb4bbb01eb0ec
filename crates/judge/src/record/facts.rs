//! What commits do.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Digest, UserNumber};

/// A public key.
pub type Key = [u8; 32];

/// What the numbers of users stand for. It keeps keys and names out of the record.
pub trait Names: Sync {
    fn key(&self, user: UserNumber) -> Key;

    /// What [`Stated::Usual`] stands for.
    fn usual_profile(&self, _user: UserNumber) -> Profile {
        Profile::default()
    }
}

/// In the protocol's order, since rows are hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    Member,
    Moderator,
    Owner,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    pub home: Option<Key>,
}

/// What stands for a recovery key, and the number of a signing key.
pub type Keys = ([u8; 16], u32);

/// The profile in an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stated {
    Blank,
    Usual,
    Other(Box<Profile>),
    /// The salted hash of a name, which is all that a purge leaves of it, and the home.
    Hashed(Box<([u8; 32], Option<Key>)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invite {
    pub key: Key,
    pub maker: UserNumber,
    pub expires: u32,
    pub uses: Option<u32>,
    /// Its own tag, and the one that it names as its link's first. From format 4 on.
    pub tags: Option<[[u8; 8]; 2]>,
}

/// A change to one setting. Texts and values are digests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    Name(u64),
    Topic(u64),
    FullHistory(bool),
    RetentionS(Option<u32>),
    KeysOpen(bool),
    Key { name: u64, value: Option<u64> },
    ReadOnly(bool),
    SlowS(u32),
    NoCircles(bool),
    Guarded(bool),
    Closed(bool),
    Locked(bool),
    Previewed(bool),
}

/// A change to a group's list of channels.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelFact {
    pub channel: Key,
    /// The salted hash of its new name, unless that is empty.
    pub name: Option<[u8; 32]>,
    /// If there is one, the name stays.
    pub is_archived: Option<bool>,
}

/// What a commit does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    Message,
    Create {
        owner: UserNumber,
        name: u64,
        full_history: bool,
        format: u8,
        profile: Stated,
    },
    Set(Setting),
    Join {
        user: UserNumber,
        invite: Digest,
        profile: Stated,
        /// When its pass ends, if it is by one.
        pass: Option<u32>,
    },
    /// Only in format 1.
    Add(UserNumber),
    Offer {
        maker: UserNumber,
        user: UserNumber,
    },
    Accept(UserNumber),
    Decline(UserNumber),
    /// The user leaves or is kicked.
    Remove(UserNumber),
    /// The authority removes from a circle someone who is out of the group.
    Removal(UserNumber),
    Ban(UserNumber),
    Unban(UserNumber),
    SetRole(UserNumber, Role),
    SetProfile(UserNumber, Stated),
    /// Takes the name alone, or the home alone.
    SetName(UserNumber, Stated),
    SetHome(UserNumber, Stated),
    PassOwnership {
        from: UserNumber,
        to: UserNumber,
    },
    Invite(Box<Invite>),
    Revoke(Digest),
    /// This and an expiry name positions, where all else counts by index.
    Purge(Box<[Range<u64>]>),
    /// The authority purges what is older than the retention setting.
    Expire {
        before: u64,
    },
    Seal,
    /// The stream moves to the next format.
    Upgrade,
    /// The circle is empty for good. This was its last member.
    Close(UserNumber),
    /// Changes no state.
    Notice,
    /// The authority commits a certificate of the user's.
    Certify(UserNumber, Box<Keys>),
    CertifyAtHome(UserNumber, Box<Keys>),
    /// The authority commits the home that the user's recovery key, which this stands for, has named.
    Rehome(UserNumber, Box<([u8; 16], Option<Key>)>),
    /// An admission that shows the user's keys.
    Keyed(Box<(Keys, Fact)>),
    /// A circle's owner names its heir, or nobody.
    Heir(Option<UserNumber>),
    PauseInvite(Digest, bool),
    RateInvite(Digest, Option<u32>),
    KeepInvite(Digest, bool),
    /// For so many seconds. 0 lifts one.
    Timeout(UserNumber, u32),
    /// The first commit of a tenure that went on from a copy. Earlier tenures' are gone from this position on.
    Loss {
        tenure: u32,
        first_lost: u64,
    },
    /// The commit has this position, and later ones count on from it.
    Jump(u64),
    Channel(Box<ChannelFact>),
    /// A channel's first commit.
    BeginChannel {
        channel: Box<Key>,
        full_history: bool,
        format: u8,
    },
}

/// One commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slot {
    pub id: Digest,
    pub entry: u64,
    /// In seconds since 1970.
    pub time: u32,
    /// Of a message that is not withheld, a purge, a removal, or a change of a setting or a name.
    pub author: Option<UserNumber>,
    pub fact: Fact,
    /// In a channel, the last group-wide position that it was judged by, if that has moved.
    pub cited: Option<u64>,
}
