//! A signed request whose answer depends on who asks.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::certificate::by_user;
use crate::codec::tagged;
use crate::limits::*;
use crate::refusal::check_deadline;
use crate::{
    Addressed, Certificate, Content, Extension, Extensions, GroupId, Hash, Head, Hint, Modes,
    Order, PublicKey, Refusal, Signed, StreamId, Tag, TailMode, Time, Window, hash,
};

/// Random bytes that tie an answer to one request.
pub type Nonce = [u8; 16];

/// Random bytes whose hash is an [`Ask`]'s nonce. An authority sees the user's signature, so only
/// these, which a home gets and never passes on, show the home that the caller is the user.
pub type Secret = [u8; 16];

/// A request that is good for one tenure, one route and a short time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ask {
    /// The group.
    pub group: GroupId,
    /// The tenure that may answer. Through a home, any later one may too.
    pub tenure: u32,
    /// That tenure's [`crate::Tenure::record`], which a direct ask must name. It covers the server
    /// that is sent the ask, which therefore cannot use it anywhere else.
    pub record: Option<Hash>,
    /// The signer.
    pub user: PublicKey,
    /// The home that passes it on, if any.
    pub via: Option<PublicKey>,
    /// See [`Ask::nonce_of`].
    pub nonce: Nonce,
    /// The last time, by the authority's clock, at which it may be answered.
    pub expires: Time,
    /// What is asked.
    pub operation: Operation,
    /// That of the key which signs. The first key needs none. If it is news, it is committed first.
    pub certificate: Option<Box<Certificate>>,
    /// What later releases add.
    pub extensions: Extensions,
}

tagged!(Ask => Ask);
by_user!(Ask);

/// See [`Ask`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// A snapshot of all the user's streams, after any joins, and then perhaps a tail.
    Open(Open),
    /// A snapshot of one stream, for its page. A channel's is followed by the group-wide stream's.
    /// Served in the history lane.
    Read(Want),
    /// Up to `rows` rows of a map, from the hashed key `from`. Served in the history lane.
    List { stream: StreamId, map: MapName, from: Hash, rows: u32 },
    /// By the owner: hand the group to the server at `target`. Answered when the attempt ends.
    /// It is good for one `attempt` only, so no copy of it can begin another. With none it begins
    /// nothing, and is answered with the number to name.
    HandOff { order: Signed<Order>, target: Hint, attempt: Option<u64> },
    /// The heads of all the user's streams.
    Heads,
    /// The user's offers from the circles whose ids come after `after`. Served in the history lane.
    Offers { after: StreamId },
    /// A few members' homes that have the chain, for a link's hints.
    Homes,
    /// The entry with which `tenure` sealed a stream. One from below the user's floor is given only
    /// for a statement of that tenure's about the stream, or if the user first came under it.
    /// Served in the history lane.
    Seal { stream: StreamId, tenure: u32, shown: Option<Box<Signed<crate::Statement>>> },
    /// The user's own [texts](crate::Entry::is_authors_text) among the [`crate::limits::OWN_SLOTS`] slots
    /// from the index `from`, also below their floor. Served in the history lane.
    Own { stream: StreamId, from: u64 },
    /// A [read](Self::Read) that also proves the rows of `users`, or that they have none.
    Members { want: Want, users: Vec<PublicKey> },
    /// A spot check: as [`Self::Heads`] with those of `channels`, unless they have [this hash](Self::check).
    Check { held: Hash, channels: Vec<StreamId> },
    /// Of a later release. A home passes it on, and an authority answers [`crate::Problem::Unsupported`].
    Later(Extension),
    /// What the group shows to a user whom this would admit to it.
    Preview(crate::Admission),
    /// Refuses these entries of the user's for good, unless one is committed. The answer is then
    /// [`Refusal::Withdrawn`]. Neither a block nor a quota turns it away.
    Withdraw(Vec<Addressed>),
}

impl Operation {
    /// The spot check of a reader who holds `heads`, in any order, and follows no channel.
    pub fn check(heads: &[Head]) -> Self {
        Self::Check { held: Self::digest_of(heads), channels: Vec::new() }
    }

    /// What a spot check names `heads` by.
    pub fn digest_of(heads: &[Head]) -> Hash {
        let mut ids = Vec::from_iter(heads.iter().map(|head| head.id));
        ids.sort_unstable();
        hash(Tag::HeldHeads, &ids)
    }

    /// Whether it is a spot check that names `heads`.
    pub fn holds(&self, heads: &[Head]) -> bool {
        matches!(self, Self::Check { held, .. } if *held == Self::digest_of(heads))
    }

    /// The channels that its answer has beside the user's own streams.
    pub fn channels(&self) -> Vec<StreamId> {
        match self {
            Self::Open(open) => open.channels.iter().map(|(channel, _)| *channel).collect(),
            Self::Check { channels, .. } => channels.clone(),
            _ => Vec::new(),
        }
    }
}

/// See [`Operation::Open`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Open {
    /// The user's own join entries, the group-wide one first.
    pub joins: Vec<Addressed>,
    /// Pages and proofs for particular streams, each named once.
    pub wants: Vec<Want>,
    /// Whether and how the response goes on.
    pub tail: Option<TailMode>,
    /// Where the home that an entry names can be called, unless that home carries the request and
    /// so adds its card. A group takes no home without either.
    pub home: Option<Hint>,
    /// The channels to follow, ascending, each with the mode that a tail has there. The answer
    /// leaves out one that does not exist.
    pub channels: Vec<(StreamId, TailMode)>,
    /// What a bound id needs for an entry that [sets its home](Content::sets_home).
    pub proof: Option<Box<crate::HomeProof>>,
}

impl Open {
    /// Those of its tail, if it has one.
    pub fn modes(&self) -> Option<Modes> {
        self.tail.map(|own| Modes {
            own,
            channels: self.channels.clone(),
            is_partial: false,
            known_offers: None,
        })
    }
}

/// What a reader wants of one stream beside its head and state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    /// The stream.
    pub stream: StreamId,
    /// A position whose id the reader holds, and that the head must be proven to descend from.
    pub known: Option<u64>,
    /// The slots to send.
    pub window: Window,
}

impl Want {
    /// Whether an open shows a stream's seal. A circle's is no check for a reader who holds none
    /// of its heads: an authority that began it anew could as well call it younger than the seal.
    pub fn needs_seal(want: Option<&Self>, is_group_wide: bool) -> bool {
        is_group_wide || want.is_some_and(|want| want.known.is_some())
    }
}

/// One of a stream's large maps.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MapName {
    Roster,
    Bans,
    Invites,
    Channels,
    Timeouts,
}

impl Ask {
    /// The nonce that `secret` opens.
    pub fn nonce_of(secret: &Secret) -> Nonce {
        let digest = hash(Tag::Nonce, secret);
        std::array::from_fn(|index| digest.0[index])
    }

    /// Whether the request may be answered at `now`.
    pub fn check_expiry(&self, now: Time) -> Result<(), Refusal> {
        check_deadline(self.expires, now)
    }

    pub(crate) fn broken_rule(&self) -> Option<String> {
        let channels = self.operation.channels();
        if !channels.is_sorted_by(|one, next| one < next)
            || !channels.iter().all(StreamId::is_channel)
        {
            return Some("channels that are out of order, or are not channels".to_owned());
        }
        if let Some(rule) = over(channels.len(), CHANNELS_MAX, "channels") {
            return Some(rule);
        }
        let open = match &self.operation {
            Operation::Open(open) => open,
            Operation::HandOff { target, .. } => return broken_hint(std::slice::from_ref(target)),
            Operation::Members { users, .. } => return over(users.len(), NAMED_USERS_MAX, "users"),
            Operation::Withdraw(entries) => {
                let foreign = entries.iter().any(|it| it.entry.author != self.user);
                return over(entries.len(), ENTRIES_MAX, "entries")
                    .or_else(|| foreign.then(|| "an entry that is not the asker's".to_owned()));
            }
            _ => return None,
        };
        let own_join = |Addressed { entry, .. }: &Addressed| {
            entry.author == self.user && matches!(entry.content, Content::Join { .. })
        };
        over(open.joins.len(), ENTRIES_MAX, "joins")
            .or_else(|| stripped(&open.joins))
            .or_else(|| over(open.wants.len(), SNAPSHOT_STREAMS_MAX, "wanted streams"))
            .or_else(|| {
                let mut named = BTreeSet::new();
                let twice = !open.wants.iter().all(|want| named.insert(want.stream));
                twice.then(|| "a stream that is wanted twice".to_owned())
            })
            .or_else(|| {
                let foreign = !open.joins.iter().all(own_join);
                foreign.then(|| "an entry that is not the asker's own join".to_owned())
            })
    }

    /// Whether this release's authority can answer it.
    pub fn is_supported(&self) -> bool {
        !self.extensions.has_critical()
            && match &self.operation {
                Operation::Later(_) => false,
                Operation::Open(open) => !open.joins.iter().any(|it| it.entry.is_later()),
                _ => true,
            }
    }
}

pub(crate) fn over(count: usize, most: usize, what: &str) -> Option<String> {
    (count > most).then(|| format!("{count} {what}, but the limit is {most}"))
}

/// Anyone can strip an entry, and it keeps its hash. So it must not be refused
/// as an entry, which would be final for the true one.
pub(crate) fn stripped(entries: &[Addressed]) -> Option<String> {
    entries.iter().any(|it| it.entry.is_stripped()).then(|| "an entry without its text".to_owned())
}

pub(crate) fn broken_hint(hints: &[Hint]) -> Option<String> {
    (!hints.iter().all(Hint::within_limits)).then(|| "a hint's addresses".to_owned())
}
