//! What an entry says.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::limits::HOME_CONTACTS_MAX;
use crate::{
    Admission, Certificate, ChannelChange, Closing, CommitId, Contact, Cover, Extension, GroupId,
    Hash, InviteTerms, NewOwner, OwnerChange, Policy, Positions, Profile, PublicKey, Role, Rule,
    Salt, SecretKey, Setting, Signature, Signed, StreamId, bounded,
};

/// What an entry says.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Opaque bytes, which the fold ignores.
    Message { content_type: String, body: Bytes },
    /// Position 0 of a stream. The author becomes its owner.
    Create { name: String, history: Policy, profile: Profile },
    /// Admits the author. `proof` is that of an [`Admission`].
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
    /// passes over are never used. See [`crate::Jumps`].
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

/// The texts of a content, in the order of their covers. The author's own name is last.
macro_rules! texts {
    ($content:expr) => {{
        use crate::ChannelChange::{Create, Rename};
        use crate::{Content, Profile, Setting};
        match $content {
            Content::Create { name, profile: Profile { name: own, .. }, .. } => {
                [Some(name), Some(own)]
            }
            Content::Join { profile: Profile { name, .. }, .. }
            | Content::SetProfile(Profile { name, .. })
            | Content::SetName(name)
            | Content::Channel(Create { name, .. } | Rename { name, .. })
            | Content::Set(Setting::Name(name) | Setting::Topic(name)) => [Some(name), None],
            _ => [None, None],
        }
        .into_iter()
        .flatten()
    }};
}
pub(crate) use texts;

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

    /// Whether it changes its author's own place, and so names their turn.
    pub fn takes_turn(&self) -> bool {
        self.is_entrance() || self.changes_profile() || *self == Self::Leave
    }

    /// The turn that it takes in a user's first stay, before any change of name or home.
    pub fn first_turn(&self) -> Option<u32> {
        self.takes_turn().then_some(u32::from(!self.is_entrance()))
    }

    pub(crate) fn is_entrance(&self) -> bool {
        matches!(self, Self::Join { .. } | Self::Accept)
    }

    /// Its kind, if that is of a later release.
    pub(crate) fn later_kind(&self) -> Option<&Extension> {
        match self {
            Self::Later(it) | Self::Set(Setting::Later(it)) => Some(it),
            _ => None,
        }
    }

    /// Whether it gives a floor to whoever joins after it. Its entry says [when](crate::Entry::earliest).
    pub fn tightens_history(&self) -> bool {
        matches!(self, Self::Set(Setting::History(Policy::SinceJoin)))
    }

    /// Its [covers](crate::Annex::covers), given the salt of each by its index.
    pub fn covers(&self, salt: impl Fn(u8) -> Salt) -> Vec<Option<Cover>> {
        let cover =
            |(index, text): (u8, &String)| (!text.is_empty()).then(|| Cover::Salt(salt(index)));
        (0..).zip(texts!(self)).map(cover).collect()
    }

    /// Whether it sets its author's name.
    pub fn names_author(&self) -> bool {
        !matches!(self, Self::Set(_) | Self::Channel(_)) && texts!(self).next().is_some()
    }

    /// The positions that this purge names one by one. A name that is in use goes only so: a purge
    /// of a range, such as a wave of spam, must not take those of all who joined meanwhile.
    pub fn named_singly(&self) -> Vec<u64> {
        let ranges =
            if matches!(self, Self::Expire { .. }) { <_>::default() } else { self.named() };
        ranges.iter().filter(|it| it.end.wrapping_sub(it.start) == 1).map(|it| it.start).collect()
    }
}

impl From<Rule> for Content {
    fn from(rule: Rule) -> Self {
        Self::Set(Setting::Rule(rule))
    }
}

impl From<ChannelChange> for Content {
    fn from(change: ChannelChange) -> Self {
        Self::Channel(change)
    }
}

impl Admission {
    /// The join that uses it. The entry's [annex](crate::Annex::pass) has the rest.
    pub fn join(&self, profile: Profile) -> Content {
        Content::Join { invite: self.invite, proof: self.proof, profile }
    }
}
