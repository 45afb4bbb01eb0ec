//! What authors sign.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::hash_parts;
use crate::limits::HOME_CONTACTS_MAX;
use crate::{
    Annex, Certificate, Claim, Closing, CommitId, Contact, FORMAT_3, FORMAT_VERSION, GroupId, Hash,
    InviteTerms, Jumps, NewOwner, OwnerChange, Policy, Profile, PublicKey, Role, SecretKey,
    Setting, Signature, Signed, StreamId, Tag, Time, bounded, hash,
};

/// Random bytes that make an entry unique, and its hash unguessable once it is purged.
pub type Salt = [u8; 16];

/// Stream positions from `start` up to, not including, `end`.
pub type Positions = Range<u64>;

/// What an entry says.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Opaque bytes, which the fold ignores.
    Message { content_type: String, body: Bytes },
    /// Position 0 of a stream. The author becomes its owner.
    Create { name: String, history: Policy, profile: Profile },
    /// Admits the author. `proof` is that of an [`Admission`](crate::Admission).
    Join { invite: PublicKey, proof: Signature, profile: Profile },
    /// Format 1 only: a circle's moderator admits a member of the group, unasked.
    Add { user: PublicKey },
    /// The author leaves.
    Leave,
    /// A moderator removes someone of lower rank.
    Kick { user: PublicKey },
    /// As a kick, and the user cannot return. Works on non-members too.
    Ban { user: PublicKey },
    /// Lifts a ban.
    Unban { user: PublicKey },
    /// The owner makes someone a moderator or a plain member.
    SetRole { user: PublicKey, role: Role },
    /// The author changes their name and home together. Group-wide stream only.
    SetProfile(Profile),
    /// Changes one setting.
    Set(Setting),
    /// A moderator publishes the public half of an invite.
    Invite { key: PublicKey, terms: InviteTerms },
    /// A moderator withdraws an invite.
    Revoke { key: PublicKey },
    /// An author purges their own message, name or topic, by opening its slot's author hash.
    Retract { position: u64, salt_hash: Hash },
    /// A moderator purges the messages in ascending, disjoint ranges.
    Purge { ranges: Vec<Positions> },
    /// The owner steps down to moderator. In the group-wide stream it carries the chain record.
    PassOwnership { user: PublicKey, record: Option<Signed<OwnerChange>> },
    /// By the authority: `user` is out of the group, and so of this circle.
    Removal { user: PublicKey },
    /// By the authority: the messages before `before` are older than the retention setting, which
    /// may be 0 in an empty circle.
    Expire { before: u64, retention_s: u32 },
    /// By the authority: the last commit of its tenure. `server` governs from here.
    Seal { position: u64, previous: CommitId, server: PublicKey },
    /// By the authority: a handoff was abandoned after `server` may have received a copy.
    HandoffAborted { server: PublicKey },
    /// By the authority: the stream moves to the next format. In the move to format 2, each invite
    /// that is still live by the new rules gains its maker, and the others go.
    Upgrade,
    /// A circle's moderator offers a place to a member of the group.
    Offer { user: PublicKey },
    /// The author takes the place that they were offered.
    Accept,
    /// The author turns it down.
    Decline,
    /// By the authority: the circle is empty for good, or is [kept for](crate::State::kept_for) its last member.
    Close(Closing),
    /// By the authority: all that is known of where `home`, which a member names, can be called.
    /// Group-wide stream only.
    Home {
        home: PublicKey,
        #[serde(deserialize_with = "bounded::list::<HOME_CONTACTS_MAX, _, _>")]
        contacts: Vec<Contact>,
    },
    /// The author changes their name. Group-wide stream only.
    SetName(String),
    /// The author changes their home. Group-wide stream only.
    SetHome(Option<PublicKey>),
    /// By the authority: the first commit of `tenure`, which began with a loss. It ends all earlier
    /// tenures, and what they committed from `first_lost` on is gone. Also upgrades the stream.
    Loss { tenure: u32, first_lost: u64, owner: Option<NewOwner> },
    /// By the authority: `certificate` says which key signs for `user` from here.
    Certify { user: PublicKey, certificate: Box<Certificate> },
    /// A moderator pauses an invite, or lets it admit again.
    PauseInvite { key: PublicKey, is_paused: bool },
    /// A moderator sets how many an invite admits in a minute, or lifts that limit.
    RateInvite { key: PublicKey, per_minute: Option<u32> },
    /// By the authority: from here on this server, or none, is the standby, and reads every circle.
    /// Group-wide stream only.
    Standby(Option<crate::Hint>),
    /// By the authority, as the commit after a loss slot: the copy that it went on from lacks the
    /// texts in these ascending, disjoint ranges, so they are purged.
    Missing { ranges: Vec<Positions> },
    /// A [`Self::Certify`] that leaves the user's home, since the new key has named the same one.
    CertifyAtHome { user: PublicKey, certificate: Box<Certificate> },
    /// A moderator changes the list of channels. Group-wide stream only.
    Channel(crate::ChannelChange),
    /// By the authority: position 0 of a channel that has just been listed.
    BeginChannel(Policy),
    /// By the authority: the `recovery` key of `user` has given them another home, or none. Group-wide
    /// stream only.
    Rehome { user: PublicKey, recovery: PublicKey, residence: Box<crate::Residence> },
    /// Of a later release. A reader links it, and the fold refuses it.
    Later(crate::Extension),
    /// A moderator silences someone of lower rank in all the group's streams, for so many seconds from
    /// this commit. 0 lifts that. It works on non-members too. Group-wide stream only.
    Timeout { user: PublicKey, for_s: u32 },
    /// The owner makes an invite the group's own, which [lasts](crate::Gate::is_lasting) whatever
    /// becomes of its maker, or undoes that. Group-wide stream only.
    KeepInvite { key: PublicKey, is_lasting: bool },
    /// By the authority, which has stopped uncleanly: this commit has `position`, and those that it
    /// passes over are never used. See [`Jumps`].
    Jump { position: u64 },
}

/// The part of an entry's kind that its commit id shows even after a purge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// The only class that can be withheld.
    Message,
    /// Withholds messages. Counted with them, so that a light tail cannot skip one.
    Purge,
    /// Membership, settings, invites and notices.
    State,
    /// Ends a tenure.
    Seal,
}

impl Class {
    /// Whether it adds to a header's count of messages.
    pub fn is_counted(self) -> bool {
        matches!(self, Self::Message | Self::Purge)
    }
}

impl Content {
    /// The content's class.
    pub fn class(&self) -> Class {
        match self {
            Self::Message { .. } => Class::Message,
            Self::Retract { .. }
            | Self::Purge { .. }
            | Self::Expire { .. }
            | Self::Missing { .. } => Class::Purge,
            Self::Seal { .. } => Class::Seal,
            _ => Class::State,
        }
    }

    /// Whether the tenure key signs this, rather than a member.
    pub fn is_by_authority(&self) -> bool {
        matches!(
            self,
            Self::Removal { .. }
                | Self::Expire { .. }
                | Self::Seal { .. }
                | Self::HandoffAborted { .. }
                | Self::Upgrade
                | Self::Close(_)
                | Self::Home { .. }
                | Self::Loss { .. }
                | Self::Jump { .. }
                | Self::Certify { .. }
                | Self::CertifyAtHome { .. }
                | Self::Rehome { .. }
                | Self::Standby(_)
                | Self::BeginChannel(_)
                | Self::Missing { .. }
        )
    }

    /// Whether, in the group-wide stream, it gives its author a home or says that they have none.
    pub fn sets_home(&self) -> bool {
        matches!(
            self,
            Self::Create { .. } | Self::Join { .. } | Self::SetProfile(_) | Self::SetHome(_)
        )
    }

    /// The home that this content gives its author.
    pub fn named_home(&self) -> Option<PublicKey> {
        match self {
            Self::Create { profile, .. }
            | Self::Join { profile, .. }
            | Self::SetProfile(profile) => profile.home,
            Self::SetHome(home) => *home,
            _ => None,
        }
    }

    /// The tenure of its commit, if that is not the one that the stream had come to.
    pub fn begins(&self) -> Option<u32> {
        if let Self::Loss { tenure, .. } = *self { Some(tenure) } else { None }
    }

    /// The earlier position whose [`crate::Facts`] the fold needs to judge this content.
    pub fn cited(&self) -> Option<u64> {
        match self {
            Self::Retract { position, .. } => Some(*position),
            Self::Purge { ranges } => Some(ranges.first()?.start),
            Self::Expire { before, .. } => (crate::within_loss(*before) > 0).then(|| before - 1),
            _ => None,
        }
    }

    /// Its index, in a stream with these `jumps`.
    pub fn cites(&self, jumps: &Jumps) -> Option<u64> {
        Some(jumps.index_of(self.cited()?))
    }

    /// The ascending ranges of indexes whose messages this content purges. The fold has seen to it
    /// that it names no position in a hole.
    pub fn purged(&self, jumps: &Jumps) -> std::borrow::Cow<'_, [Positions]> {
        let mut ranges = self.named();
        if ranges.last().is_some_and(|last| jumps.index_of(last.end) != last.end) {
            ranges.to_mut().iter_mut().for_each(|it| *it = jumps.indexes_of(it));
        }
        ranges
    }

    /// The same, as the positions that it names.
    pub fn named(&self) -> std::borrow::Cow<'_, [Positions]> {
        let one = |range| std::iter::once(range).collect::<Vec<_>>().into();
        match self {
            Self::Retract { position, .. } => one(*position..position.saturating_add(1)),
            Self::Expire { before, .. } => one(0..*before),
            Self::Purge { ranges } | Self::Missing { ranges } => ranges.into(),
            _ => (&[]).into(),
        }
    }

    /// Whether this content purges a message at `position`.
    pub fn purges(&self, position: u64) -> bool {
        let ranges = self.named();
        let next = ranges.partition_point(|range| range.end <= position);
        ranges.get(next).is_some_and(|range| range.contains(&position))
    }

    /// Whether it changes its author's name or home.
    pub fn changes_profile(&self) -> bool {
        matches!(self, Self::SetProfile(_) | Self::SetName(_) | Self::SetHome(_))
    }

    /// The join of `joiner` to `stream` with `invite`.
    pub fn join(
        group: GroupId,
        stream: StreamId,
        invite: &SecretKey,
        joiner: PublicKey,
        profile: Profile,
    ) -> Self {
        crate::Admission::sign(invite, (group, stream, joiner), None).join(profile)
    }
}

/// A signed entry. Its group and stream are signed too, but travel beside it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Entry {
    /// The format. Only an [upgrade](Content::Upgrade) has another than its stream's.
    pub version: u8,
    /// A member, or a tenure key.
    pub author: PublicKey,
    /// See [`Salt`].
    pub salt: Salt,
    /// The last time at which it may be committed.
    pub deadline: Time,
    /// What it says.
    pub content: Content,
    /// See [`Annex`].
    #[serde(default)]
    pub annex: Annex,
    /// The author's signature.
    pub signature: Signature,
}

/// The hashes that follow from an entry and its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryHashes {
    /// What the author signed.
    pub digest: Hash,
    /// Covers the signature too. Identifies the entry for retries.
    pub entry: Hash,
    /// Hides the author until they open it.
    pub author: Hash,
}

impl Entry {
    /// Signs `content`, for its [first turn](Content::first_turn) if it takes one. For a circle's creation, `stream` is ignored.
    pub fn sign(
        author: &SecretKey,
        group: GroupId,
        stream: StreamId,
        salt: Salt,
        deadline: Time,
        content: Content,
    ) -> Self {
        Self::sign_in(FORMAT_VERSION, author, group, stream, salt, deadline, content)
    }

    /// As [`Self::sign`], for a stream in the format `version`.
    pub fn sign_in(
        version: u8,
        author: &SecretKey,
        group: GroupId,
        stream: StreamId,
        salt: Salt,
        deadline: Time,
        content: Content,
    ) -> Self {
        Self::unsigned_in(version, author, salt, deadline, content).signed(author, group, stream)
    }

    /// What [`Self::sign_in`] signs.
    pub fn unsigned_in(
        version: u8,
        author: &SecretKey,
        salt: Salt,
        deadline: Time,
        content: Content,
    ) -> Self {
        let entry = Self::unsigned(author, salt, deadline, content);
        let annex = if version < FORMAT_3 { Annex::default() } else { entry.annex };
        Self { version, annex, ..entry }
    }

    /// What [`Self::sign`] signs, for a caller who changes it first.
    pub fn unsigned(author: &SecretKey, salt: Salt, deadline: Time, content: Content) -> Self {
        let (version, author, signature) = (FORMAT_VERSION, author.public(), Signature::ZERO);
        let annex = Annex { turn: content.first_turn(), ..Annex::default() };
        Self { version, author, salt, deadline, content, annex, signature }
    }

    /// The entry with its covers and its signature.
    pub fn signed(mut self, author: &SecretKey, group: GroupId, stream: StreamId) -> Self {
        self.annex.covers = self.new_covers(author);
        Self { signature: author.sign_digest(&self.digest(group, stream)), ..self }
    }

    /// A circle is named after its creation, so that entry is signed for no stream.
    fn signed_for(&self, group: GroupId, stream: StreamId) -> StreamId {
        let creates_circle =
            matches!(self.content, Content::Create { .. }) && stream != group.stream();
        if creates_circle { StreamId::ZERO } else { stream }
    }

    /// What the author signs.
    fn digest(&self, group: GroupId, stream: StreamId) -> Hash {
        let stream = self.signed_for(group, stream);
        let stripped = self.stripped();
        let Self { version, author, salt, deadline, content, annex, .. } =
            stripped.as_ref().unwrap_or(self);
        // The same bytes, in one write instead of sixteen.
        let salt = u128::from_le_bytes(*salt);
        let fields = (group, stream, version, author, salt, deadline, content);
        match *version < FORMAT_3 {
            true => hash(Tag::Entry, &fields),
            false => hash(Tag::Entry, &(fields, annex)),
        }
    }

    /// The entry's hashes in `stream`.
    pub fn hashes(&self, group: GroupId, stream: StreamId) -> EntryHashes {
        self.hashes_from(self.digest(group, stream))
    }

    /// As [`Self::hashes`], given the entry's own encoding.
    pub(crate) fn hashes_of(
        &self,
        encoded: &[u8],
        group: GroupId,
        stream: StreamId,
    ) -> EntryHashes {
        if self.annex.covers.iter().any(Option::is_some) {
            return self.hashes(group, stream);
        }
        let (stream, signed) =
            (self.signed_for(group, stream), encoded.len() - size_of::<Signature>());
        self.hashes_from(hash_parts(Tag::Entry, [&group.0, &stream.0, &encoded[..signed]]))
    }

    fn hashes_from(&self, digest: Hash) -> EntryHashes {
        let entry = hash_parts(Tag::SignedEntry, [&digest.0, &self.signature.0]);
        EntryHashes { digest, entry, author: Self::author_hash(self.author, self.salt_hash()) }
    }

    /// What a [`Content::Retract`] of this entry reveals.
    pub fn salt_hash(&self) -> Hash {
        hash_parts(Tag::Salt, [&self.salt])
    }

    /// The author hash that `salt_hash` opens.
    pub fn author_hash(author: PublicKey, salt_hash: Hash) -> Hash {
        hash_parts(Tag::Author, [&author.0, &salt_hash.0])
    }

    /// The circle that this entry creates, if it is a [`Content::Create`].
    pub fn circle(&self, group: GroupId) -> StreamId {
        let mut id = hash(Tag::Circle, &self.digest(group, StreamId::ZERO)).0;
        if let (FORMAT_3.., Content::Create { history, .. }) = (self.version, &self.content) {
            crate::warrant::mark(&mut id, *history);
        }
        StreamId(id)
    }

    /// The signatures that every reader checks: the author's, and those of a certificate.
    pub fn author_claims(&self, hashes: &EntryHashes) -> impl Iterator<Item = Claim> + use<> {
        let own = Claim { key: self.author, digest: hashes.digest, signature: self.signature };
        let certified = match &self.content {
            Content::Certify { user, certificate }
            | Content::CertifyAtHome { user, certificate } => Some(certificate.claims(*user)),
            _ => None,
        };
        let moved = match &self.content {
            Content::Rehome { user, recovery, residence } => {
                Some(residence.claim(*user, *recovery))
            }
            _ => None,
        };
        own.under(self.annex.signer.certificate())
            .chain(certified.into_iter().flatten())
            .chain(moved)
    }

    /// Whether [those](Self::author_claims) hold.
    pub fn is_authentic(&self, group: GroupId, stream: StreamId) -> bool {
        self.author_claims(&self.hashes(group, stream)).all(|claim| claim.holds())
    }

    /// Every signature in the entry. The fold assumes that they all hold.
    pub fn claims(
        &self,
        group: GroupId,
        stream: StreamId,
        hashes: &EntryHashes,
    ) -> impl Iterator<Item = Claim> + use<> {
        let inner = match &self.content {
            Content::Join { .. } => {
                self.admission().map(|it| it.claim((group, stream, self.author)))
            }
            // Later it may be a recovery key's, which the chain knows and checks.
            Content::PassOwnership { record: Some(record), .. } if self.version < FORMAT_3 => {
                Some(record.claim(self.author))
            }
            _ => None,
        };
        let cards = match &self.content {
            Content::Home { contacts, .. } => contacts.iter().filter_map(Contact::claim).collect(),
            _ => Vec::new(),
        };
        self.author_claims(hashes).chain(inner).chain(cards)
    }

    /// Who this entry takes out of its stream, if they were in it.
    pub fn removes(&self) -> Option<PublicKey> {
        match self.content {
            Content::Leave => Some(self.author),
            Content::Kick { user } | Content::Ban { user } | Content::Removal { user } => {
                Some(user)
            }
            _ => None,
        }
    }

    /// Who this entry puts into its stream.
    pub fn admits(&self) -> Option<PublicKey> {
        match self.content {
            Content::Create { .. } | Content::Join { .. } | Content::Accept => Some(self.author),
            Content::Add { user }
            | Content::Loss { owner: Some(NewOwner { user, is_admitted: true }), .. } => Some(user),
            _ => None,
        }
    }

    /// Whose offer this entry ends, if they have one.
    pub(crate) fn ends_offer(&self) -> Option<PublicKey> {
        match self.content {
            Content::Decline => Some(self.author),
            Content::Ban { user } => Some(user),
            _ => self.admits(),
        }
    }
}

/// An entry with the stream that it is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addressed {
    /// The stream.
    pub stream: StreamId,
    /// The entry.
    pub entry: Entry,
}
