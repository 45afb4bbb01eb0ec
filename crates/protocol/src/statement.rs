//! What a tenure key signs for readers.

use serde::{Deserialize, Serialize};

use crate::ending::{Growing, extended};
use crate::head_path::levels;
use crate::limits::{ENTRIES_MAX, LINK_HOMES_MAX, OFFERS_MAX, SNAPSHOT_STREAMS_MAX};
use crate::{
    Entry, Extension, Extensions, GroupId, Hash, Head, Header, Hint, PublicKey, Refusal, StreamId,
    Tag, Tagged, Time, bounded, hash,
};

/// The one thing that a tenure key signs for readers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Statement {
    /// The group.
    pub group: GroupId,
    /// The signer.
    pub tenure: u32,
    /// The authority's time.
    pub time: Time,
    /// The digest of the request answered, which covers its sender and nonce. `None` in a tail.
    pub request: Option<Hash>,
    /// The heads of one cut, the group-wide stream first.
    pub heads: Vec<Head>,
    /// What became of each entry of the request, or of the request itself. Then, if the answer
    /// has pages, a [`Verdict::Pages`].
    pub verdicts: Vec<Verdict>,
    /// What later releases add. A tail's has none, since homes rebuild it.
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub extensions: Extensions,
}

#[derive(Deserialize)]
struct PackedStatement(
    (GroupId, u32, Time, Growing<Hash>),
    #[serde(deserialize_with = "bounded::list::<SNAPSHOT_STREAMS_MAX, _, _>")] Vec<Head>,
    #[serde(deserialize_with = "bounded::list::<{ ENTRIES_MAX + 2 }, _, _>")] Vec<Verdict>,
);

extended!(Statement);

impl Statement {
    /// What is encoded before its heads.
    pub(crate) fn heading(&self) -> (GroupId, u32, Time, Growing<Hash>) {
        (self.group, self.tenure, self.time, Growing::of(self.request, &self.extensions))
    }

    fn packed(&self) -> impl Serialize {
        (self.heading(), &self.heads, &self.verdicts)
    }

    fn unpacked(
        PackedStatement((group, tenure, time, end), heads, verdicts): PackedStatement,
    ) -> Self {
        let (request, extensions) = end.parts();
        Self { group, tenure, time, request, heads, verdicts, extensions }
    }

    /// What a tenure signs for a tail frame that ends at `head`, whose commit has that `time`.
    pub fn of_tail(group: GroupId, tenure: u32, time: Time, head: Head) -> Self {
        let (verdicts, extensions) = Default::default();
        Self { group, tenure, time, request: None, heads: vec![head], verdicts, extensions }
    }

    /// Whether it says that a join took effect.
    pub fn has_joined(&self) -> bool {
        self.verdicts.contains(&Verdict::Joined)
    }

    /// Every commit that the statement vouches for.
    pub fn commits(&self) -> impl Iterator<Item = Head> {
        self.heads.iter().copied().chain(self.headers().map(Header::head))
    }

    /// What it says that jumps add to the position of `head`, if it is a receipt for that. Otherwise 0.
    pub fn offset_of(&self, head: &Head) -> u64 {
        let (verdicts, offsets) = Verdict::split_offsets(self.known_verdicts());
        let is_its =
            |it: &Verdict| matches!(it, Verdict::Committed(header) if header.head() == *head);
        offsets.and_then(|all| all.get(verdicts.iter().position(is_its)?).copied()).unwrap_or(0)
    }

    /// Those of its receipts that name a commit.
    pub fn headers(&self) -> impl Iterator<Item = &Header> {
        self.verdicts.iter().filter_map(|verdict| match verdict {
            Verdict::Committed(header) if !header.is_blank() => Some(header),
            _ => None,
        })
    }

    /// What releases up to 0.4.0 signed, however many heads there were.
    pub fn flat_digest(&self) -> Hash {
        hash(Self::TAG, self)
    }

    /// Its verdicts, without the first if those are of a later release.
    pub fn known_verdicts(&self) -> &[Verdict] {
        let later = self.verdicts.iter().take_while(|it| matches!(it, Verdict::Later(_)));
        &self.verdicts[later.count()..]
    }

    pub(crate) fn is_critical(&self) -> bool {
        self.extensions.has_critical()
            || self.verdicts.iter().any(|it| matches!(it, Verdict::Later(it) if it.is_critical()))
    }
}

impl Tagged for Statement {
    const TAG: Tag = Tag::Statement;

    fn digest(&self) -> Hash {
        let (root, verdicts) = match (&self.heads[..], &self.verdicts[..]) {
            ([head], [verdicts @ .., Verdict::Among(path)]) => (path.root(head), verdicts),
            ([] | [_], _) => return self.flat_digest(),
            (heads, verdicts) => (levels(heads).last().expect("it has leaves")[0], verdicts),
        };
        hash(Tag::Heads, &(self.heading(), root, verdicts))
    }
}

/// See [`Statement::verdicts`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The entry is saved. The header opens its commit id, unless it is [blank](Header::blanked).
    Committed(Header),
    /// The join took effect, now or earlier. The snapshot shows whether it still holds.
    Joined,
    /// Nothing was done.
    Refused(Refusal),
    /// How a handoff ended.
    Handoff(HandoffOutcome),
    /// The hash of where each page of the answer starts and ends, and of what it skips and withholds. A slot
    /// has the same id whether or not it is withheld, so the heads do not cover that.
    Pages(Hash),
    /// The answer to [`crate::Operation::Offers`]. A full list may be followed by more.
    Offers(#[serde(deserialize_with = "bounded::list::<OFFERS_MAX, _, _>")] Vec<Offer>),
    /// The answer to [`crate::Operation::Homes`].
    Homes {
        /// Those with the most members first.
        #[serde(deserialize_with = "bounded::list::<LINK_HOMES_MAX, _, _>")]
        homes: Vec<Hint>,
        /// The chain's last record. No other answer shows a member that a new owner has added one.
        last: Hash,
    },
    /// The attempt that an order to hand off must name: the one under way, or else the next.
    Attempt(u64),
    /// The answer to [`crate::Operation::Seal`]. A circle has none of a tenure that it began after,
    /// and shows its stripped creation, as a warrant would.
    Seal(Option<Box<Entry>>),
    /// Not signed, and in no answer. It ends an [excerpt](crate::Signed::excerpts), whose one head stood among others.
    Among(crate::HeadPath),
    /// After the verdicts on an open's joins, for each stream whose reader may read a stay before
    /// their present one: where the first began, or their floor if that is later.
    Returns(
        #[serde(deserialize_with = "bounded::list::<SNAPSHOT_STREAMS_MAX, _, _>")]
        Vec<(StreamId, u64)>,
    ),
    /// The answer to [`crate::Operation::Own`]: ascending indexes, each with its entry's salt hash.
    Own(
        #[serde(deserialize_with = "bounded::list::<{ crate::limits::OWN_SLOTS }, _, _>")]
        Vec<(u64, Hash)>,
    ),
    /// The answer to a [`crate::Operation::Check`] that names the present heads.
    Current,
    /// In no answer. See [`crate::Overload`].
    Overloaded,
    /// Of a later release. One that may be passed over goes before all others.
    Later(Extension),
    /// The answer to [`crate::Operation::Preview`], under the statement's one head.
    Preview(Box<crate::Preview>),
    /// After the verdicts on a request's entries, unless all are 0: for each, what [jumps](crate::Jumps)
    /// add to the position of its commit.
    Offsets(#[serde(deserialize_with = "bounded::list::<ENTRIES_MAX, _, _>")] Vec<u64>),
}

impl Verdict {
    /// Those on a request's entries, and their [offsets](Self::Offsets) if any are given.
    pub fn split_offsets(verdicts: &[Self]) -> (&[Self], Option<&[u64]>) {
        match verdicts.split_last() {
            Some((Self::Offsets(offsets), rest)) => (rest, Some(offsets)),
            _ => (verdicts, None),
        }
    }
}

/// A place in a circle, which the member can accept or decline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// The circle.
    pub circle: StreamId,
    /// Its present name.
    pub name: String,
    /// The moderator who made the offer.
    pub maker: PublicKey,
    /// The last time at which it can be accepted.
    pub expires: Time,
}

impl Offer {
    /// Stands for the first page of a user's `offers`. A circle's name is left out: a change to it is no
    /// news for someone outside.
    pub fn digest(offers: &[Self]) -> Hash {
        let page = offers.iter().take(OFFERS_MAX);
        crate::hash(
            crate::Tag::Circle,
            &Vec::from_iter(page.map(|it| (it.circle, it.maker, it.expires))),
        )
    }
}

/// See [`Verdict::Handoff`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum HandoffOutcome {
    /// The target's operator does not take this group.
    #[error("the target server declined the group")]
    Declined,
    /// The target did not answer, or stopped making progress.
    #[error("the target server could not be reached, or stalled")]
    Stalled,
    /// The target's copy did not verify.
    #[error("the target server's copy did not verify")]
    CopyFailed,
    /// The target speaks this wire version, and the authority another.
    #[error("the target server speaks wire version {0}, and the group's authority another")]
    Incompatible(u8),
    /// The group does not fit on the target's disks, or in its memory.
    #[error("the target server has no room for the group")]
    NoRoom,
    /// The move would have changed the group's deadlines, or the target could not take its dates.
    #[error("the servers' clocks rule it out: {0}")]
    Clocks(ClockFault),
}

/// See [`HandoffOutcome::Clocks`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ClockFault {
    /// The authority's clocks have leapt, and its operator has not confirmed them.
    #[error("the time of the group's authority is not confirmed")]
    SourceUnconfirmed,
    /// The same, of the target.
    #[error("the target server's time is not confirmed")]
    TargetUnconfirmed,
    /// By so many seconds.
    #[error("the target server's time is {0} s ahead of the group's")]
    TargetAhead(u32),
    /// By at least so many seconds.
    #[error("the target server's time is {0} s behind the group's")]
    TargetBehind(u32),
}
