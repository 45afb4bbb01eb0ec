//! What servers send. Nothing here is to be believed until [`crate::verify`] has checked it.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{encode_into, tagged};
use crate::ending::{Growing, extended};
use crate::limits::{
    ENTRIES_MAX, LINK_HOMES_MAX, OFFERS_MAX, RIVALS_MAX, SNAPSHOT_STREAMS_MAX, TAIL_STEPS_MAX,
    WITNESSED_RUNS_MAX,
};
use crate::{
    ChainPart, CommitId, Entry, Extension, Extensions, GroupId, Hash, Header, Hint, Invite,
    MapProof, Member, Nonce, Opening, Parcel, Positions, PublicKey, Refusal, Roots, Settings,
    ShortExtension, Signed, Skips, Slot, Slots, StreamId, Tag, Tick, Time, Vouch, bounded, hash,
};

const CHAIN_TAG: u8 = 0;
const VERDICTS_TAG: u8 = 1;
const SNAPSHOT_TAG: u8 = 2;
const PROBLEM_TAG: u8 = 7;
const STATUS_TAG: u8 = 8;
const LATER_TAG: u8 = 17;
const LATER_STATUS_TAG: u8 = 7;

/// One piece of a response.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame {
    /// The answer to a chain request or a founding, a redirect, or news of a handoff in a tail.
    Chain(ChainPart),
    /// The verdict on each submitted entry, or the one verdict on an ask that gets nothing else. Or the
    /// statement of a snapshot that has no room, after a join that took effect.
    Verdicts(Signed<Statement>),
    /// One part for each head of the statement, in order.
    Snapshot {
        statement: Signed<Statement>,
        #[serde(deserialize_with = "bounded::list::<SNAPSHOT_STREAMS_MAX, _, _>")]
        streams: Vec<StreamSnapshot>,
    },
    /// Rows of a map under the statement's one head, up to the hashed key `through`.
    Listing {
        statement: Signed<Statement>,
        header: Header,
        roots: Roots,
        through: Hash,
        rows: Listing,
    },
    /// More of one stream.
    Tail(TailFrame),
    /// Ends a tail: the reader should resume at once, and will get a new snapshot.
    Renew,
    /// A registration or a witness was taken.
    Done,
    /// Ends any response.
    Problem(Problem),
    /// Goes before a slow answer, and fills the silences of a tail.
    Status(Status),
    /// In a tail, unsigned: the reader's offers are not what this tail last showed them to be.
    Offers,
    /// The answer to [`crate::Request::Attest`].
    Attested(Signed<Attestation>),
    /// An answer to [`crate::Request::Deliver`], to be taken to the other server.
    Parcel(Parcel),
    /// The answer to [`crate::Request::Vouch`]. It has no leaves if the caller has them.
    Vouch {
        vouch: Signed<Vouch>,
        leaves: Option<Vec<Hash>>,
        /// Those that the witness keeps of the first of the servers.
        #[serde(deserialize_with = "bounded::list::<WITNESSED_RUNS_MAX, _, _>")]
        ticks: Vec<Signed<Tick>>,
        /// The witness's own clocks are far ahead of the vouch's time, so that says nothing of the caller's.
        is_time_in_doubt: bool,
    },
    /// The answer to [`crate::Request::Compare`]: the chain that is filed, and its undecided rivals,
    /// each whole. No other answer has a rival, since readers follow what a server shows as its own.
    Branches {
        chain: ChainPart,
        #[serde(deserialize_with = "bounded::list::<RIVALS_MAX, _, _>")]
        rivals: Vec<ChainPart>,
    },
    /// The answer to [`crate::Request::Recall`].
    Vault(Box<crate::Vault>),
    /// A standby's answer to [`crate::Request::Lag`].
    Lag {
        /// The copy has all that was saved until so many seconds ago. `None` until it is first whole.
        lag_s: Option<u32>,
        /// The server whose word would stop the authority for a rescue.
        witness: Option<crate::PublicKey>,
        /// Whether it keeps a rescue that the owner has signed ahead, and that is still good.
        is_signed_ahead: bool,
    },
    /// The answer to a [`crate::Request::Deposit`] that has markers.
    Markers(crate::SealedMarkers),
    /// Of a later release. See [`Frame::is_skipped`].
    Later(Extension),
    /// The answer to [`crate::Request::PushKey`]: an uncompressed point of P-256.
    PushKey(Bytes),
    /// The answer to [`crate::Request::Card`].
    Card(Box<Signed<crate::Card>>),
}

impl Frame {
    /// The frame preceded by its length as four little-endian bytes.
    pub fn to_bytes(&self) -> Bytes {
        Self::prefixed(self, self.size_hint())
    }

    /// Frames any value as [`Frame::to_bytes`] does. Servers use it among themselves.
    pub fn prefixed<T: Serialize>(value: &T, size_hint: usize) -> Bytes {
        let mut bytes = Vec::with_capacity(size_hint + 4);
        bytes.extend([0; 4]);
        encode_into(&mut bytes, value);
        let size = (bytes.len() - 4) as u32;
        bytes[..4].copy_from_slice(&size.to_le_bytes());
        bytes.into()
    }

    /// Whether `prefixed` has just the length that it states.
    pub fn is_whole(prefixed: &[u8]) -> bool {
        let parts = prefixed.split_first_chunk();
        parts.is_some_and(|(size, rest)| u32::from_le_bytes(*size) as usize == rest.len())
    }

    /// Whether a frame with its prefix is a [`Frame::Chain`], without decoding it.
    pub fn is_chain(prefixed: &[u8]) -> bool {
        prefixed.get(4) == Some(&CHAIN_TAG)
    }

    /// Whether a frame with its prefix is a [`Frame::Verdicts`], without decoding it.
    pub fn is_verdicts(prefixed: &[u8]) -> bool {
        prefixed.get(4) == Some(&VERDICTS_TAG)
    }

    /// Whether a frame with its prefix is a [`Frame::Status`] of a known kind, without decoding it.
    pub fn is_status(prefixed: &[u8]) -> bool {
        prefixed.get(4) == Some(&STATUS_TAG) && prefixed.get(5) != Some(&LATER_STATUS_TAG)
    }

    /// Whether a frame with its prefix is of a later release, and need not be understood. Whoever reads
    /// a reply drops these, on a trunk and between servers too.
    pub fn is_skipped(prefixed: &[u8]) -> bool {
        matches!(
            prefixed.get(4..),
            Some([LATER_TAG, tag, ..] | [STATUS_TAG, LATER_STATUS_TAG, tag, ..])
                if !crate::extensions::is_critical(*tag)
        )
    }

    /// The status in a frame with its prefix, if it is one. No other kind of frame is decoded.
    pub fn status(prefixed: &[u8]) -> Option<Status> {
        match crate::decode_message(prefixed.get(4..).filter(|_| Self::is_status(prefixed))?) {
            Ok(Self::Status(status)) => Some(status),
            _ => None,
        }
    }

    /// The problem in a frame with its prefix, if it is one. No other kind of frame is decoded.
    pub fn problem(prefixed: &[u8]) -> Option<Problem> {
        crate::decode_message(prefixed.get(4..)?.strip_prefix(&[PROBLEM_TAG])?).ok()
    }

    /// The frame's statement, unverified.
    pub fn statement(&self) -> Option<&Signed<Statement>> {
        match self {
            Self::Verdicts(statement)
            | Self::Snapshot { statement, .. }
            | Self::Listing { statement, .. }
            | Self::Tail(TailFrame { statement, .. }) => Some(statement),
            _ => None,
        }
    }

    /// The unverified heads of a frame with its prefix, if it is a [`Frame::Snapshot`] of no
    /// more streams than one may have. A relay needs no more of it, so the rest is not decoded.
    pub fn snapshot_heads(prefixed: &[u8]) -> Option<Vec<Head>> {
        type Start = (GroupId, u32, Time, Growing<Hash>, Vec<Head>);
        let rest = prefixed.get(4..)?.strip_prefix(&[SNAPSHOT_TAG])?;
        let heads = Start::deserialize(&mut bcs::Deserializer::new(rest, 8)).ok()?.4;
        (heads.len() <= crate::limits::SNAPSHOT_STREAMS_MAX).then_some(heads)
    }

    fn size_hint(&self) -> usize {
        let part = |part: &StreamSnapshot| 4096 + part.page.as_ref().map_or(0, Page::weight);
        let step =
            |step: &Step| if let Step::Slots(slots) = step { slots.0.len() + 8 } else { 1024 };
        256 + match self {
            Self::Snapshot { streams, .. } => streams.iter().map(part).sum(),
            Self::Tail(frame) => frame.steps.iter().map(step).sum(),
            _ => 0,
        }
    }
}

/// A server's word that it is still there. It holds no count, which could weigh hidden
/// circles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Status {
    /// The request is on its way to the authority, or waits there.
    Waiting,
    /// The tail has brought all that it is due. A light one's heads may lag by a few seconds.
    Idle,
    /// The home cannot reach the authority. It holds the request or the tail until it can.
    UpstreamDown,
    /// The same, and the home asks this user to have the authority sign this, and to bring it back.
    Check(Attestation),
    /// The same, but another user has reached the authority. So only the home is cut off.
    CutOff,
    /// As `Waiting`, with the reason. On a trunk it goes before an answer that had to wait.
    Overloaded(crate::Overload),
    /// The home's link is full. It goes on, but a user who can is to go direct, as after `CutOff`.
    Congested,
    /// Of a later release. See [`Frame::is_skipped`].
    Later(ShortExtension<64>),
}

impl Status {
    /// Whether it says that the home cannot reach the authority.
    pub fn is_down(self) -> bool {
        !matches!(
            self,
            Self::Waiting | Self::Idle | Self::Overloaded(_) | Self::Congested | Self::Later(_)
        )
    }
}

/// Signed by `server`, it shows that a quorum of its replicas was up after `nonce` was drawn.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub server: PublicKey,
    pub nonce: Nonce,
}

/// An unsigned answer. It is advice from whoever was asked, and says nothing about the group.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Problem {
    /// A limit on load fired before anything was done.
    #[error("the server is busy; retry in {retry_after_ms} ms")]
    Busy { retry_after_ms: u32 },
    /// This replica cannot answer now, and another may. A write may or may not have happened.
    #[error("the replica is starting, or cannot reach a quorum or the authority")]
    Unavailable,
    /// The server does not govern the group at that tenure, and knows of no later one.
    #[error("the server does not know the group at that tenure")]
    UnknownGroup,
    /// The home has no account for the user.
    #[error("the user is not registered at this server")]
    NotRegistered,
    /// The handle belongs to another key, or the key has another handle.
    #[error("the handle is taken, or the key already has another")]
    HandleTaken,
    /// The operator's policy forbids it.
    #[error("the server's operator does not allow this")]
    NotAllowed,
    /// The request breaks the protocol.
    #[error("bad request: {0:?}")]
    BadRequest(String),
    /// The authority has lost part of the group's history, and will not sign a second one.
    #[error("the server has stopped the group, because it lost part of its history")]
    Stopped,
    /// The server has no room for what only adds, or the caller has used their part of its reserve.
    #[error("the server is full")]
    Full,
    /// The operator has blocked the group or the user.
    #[error("{0}")]
    Blocked(crate::Block),
    /// The caller has used up a quota of their own.
    #[error("{0}")]
    OverQuota(crate::Quota),
    /// A registration's token admits nobody.
    #[error("the token is not valid: it is unknown, expired, revoked or used up")]
    BadToken,
    /// The request may be older than the account's last change. Its giver signs it again with `place`.
    #[error("the account is being changed from elsewhere")]
    Overtaken { place: u64 },
    /// See [`crate::CopyChoice::Newest`].
    #[error("the group's standby has a newer copy, or has not answered")]
    OlderCopy,
    /// The answer needs a block that none of the authority's replicas has.
    #[error("its disks have lost a part of the history that this needs")]
    HistoryLost,
    /// The request is of a kind that only later releases know, or has a part that they must understand.
    #[error("the server's release does not have this")]
    Unsupported,
    /// Of a later release. It is a no.
    #[error("a reason that this program does not know")]
    Later(Extension),
}

/// A stream's commit at one position.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    pub stream: StreamId,
    pub position: u64,
    pub id: CommitId,
}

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

tagged!(Attestation => Attestation);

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
    /// Not signed, and in no answer. It ends an [excerpt](Signed::excerpts), whose one head stood among others.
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

impl Verdict {
    /// The verdict on the pages in `parts`, if there are any.
    pub fn on_pages(parts: &[StreamSnapshot]) -> Option<Self> {
        let outline = |Page { span, skips, .. }: &Page| {
            let (start, mut count, mut withheld) = (span.opening.position, 0u64, Vec::new());
            for slot in span.slots.encoded() {
                withheld.extend(Slot::purge_of(slot).map(|purge| (count, purge)));
                count += 1;
            }
            (start, count, withheld, Vec::from_iter(skips.packed().map(|(positions, _)| positions)))
        };
        let outlines = Vec::from_iter(parts.iter().map(|part| part.page.as_ref().map(outline)));
        outlines.iter().any(Option::is_some).then(|| Self::Pages(hash(Tag::Pages, &outlines)))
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

/// Consecutive slots that can be checked alone against a head.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Where they start.
    pub opening: Opening,
    /// At least one.
    pub slots: Slots,
    /// See [`crate::tree::closing`].
    pub closing: Vec<Hash>,
}

/// A span with the reasons for its withheld slots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The slots, which are consecutive but for `skips`.
    pub span: Span,
    /// Each lies between two of the slots. Only a [window of messages](crate::Window::skips) has any.
    pub skips: Skips,
    /// A span of one slot for each purge that they name and do not contain.
    pub purges: Vec<Span>,
}

impl Page {
    /// Each of its slots, encoded, with the position that it is said to have.
    pub fn slots(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let (mut skips, mut next) = (self.skips.packed().peekable(), self.span.opening.position);
        self.span.slots.encoded().map(move |slot| {
            let position = skips.next_if(|it| it.0.start == next).map_or(next, |it| it.0.end);
            next = position.saturating_add(1);
            (position, slot)
        })
    }

    /// From its first slot to its last.
    pub fn positions(&self) -> Positions {
        let start = self.span.opening.position;
        start..self.slots().last().map_or(start, |(last, _)| last.saturating_add(1))
    }

    /// The slots of all its spans.
    pub fn all_slots(&self) -> impl Iterator<Item = &Slots> {
        self.purges.iter().chain([&self.span]).map(|span| &span.slots)
    }

    /// Roughly its encoded size, by a rule that readers share.
    pub fn weight(&self) -> usize {
        self.all_slots().map(|slots| slots.0.len() + 1536).sum::<usize>() + self.skips.0.len()
    }
}

/// Proof that a head's tree begins with the history of an id which the reader holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inclusion {
    /// Opens the id. Without it, the id could be a leaf of a tree with any past.
    pub header: Header,
    /// Open the header's tree root.
    pub peaks: Vec<Hash>,
    /// The closing after it.
    pub closing: Vec<Hash>,
}

/// What a head's id is the hash of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadProof {
    /// Opens the head's id.
    pub header: Header,
    /// Open the header's tree root.
    pub peaks: Vec<Hash>,
    /// Open the header's state root.
    pub roots: Roots,
}

/// One stream in a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamSnapshot {
    /// May be left out if the page ends with the head, because linking it gives all of this.
    pub head: Option<HeadProof>,
    /// Open the settings root.
    pub settings: Arc<Settings>,
    /// The reader's row, with their floor, and those that [were asked for](crate::Operation::Members).
    /// A channel has none.
    pub membership: MapProof<Member>,
    /// The seal that the settings name, where [`crate::Want::needs_seal`] and the request is an open.
    pub seal: Option<Span>,
    /// For [`crate::Want::known`], if it is readable and before the head.
    pub known: Option<Inclusion>,
    /// For [`crate::Want::window`], unless no readable slot is in it or earlier pages weigh enough.
    pub page: Option<Page>,
    /// What is [due](crate::Due) with the page and the floor, oldest first.
    pub warrants: Vec<Entry>,
    /// In a channel, if the reader's floor lies between 0 and its end.
    pub below_floor: Option<Box<BelowFloor>>,
}

/// The last commit of a channel that does not cite the reader's join. It shows no more than a
/// withheld slot would.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BelowFloor {
    /// Places it under the head.
    pub commit: Inclusion,
    /// Open its state root.
    pub roots: Roots,
}

/// Proven rows of one of a stream's maps.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Listing {
    Roster(MapProof<Member>),
    Bans(MapProof<u64>),
    Invites(MapProof<Invite>),
    Channels(MapProof<crate::Channel>),
    Timeouts(MapProof<Time>),
}

/// The next commits of a stream, under a head that is signed once for all readers. A withheld
/// slot's purge is in the same frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailFrame {
    /// Has one head: where the steps end.
    pub statement: Signed<Statement>,
    /// The way there from the reader's last head.
    #[serde(deserialize_with = "bounded::list::<TAIL_STEPS_MAX, _, _>")]
    pub steps: Vec<Step>,
    /// What is [due](crate::Due) with the commits that they deliver, oldest first.
    pub warrants: Vec<Entry>,
}

/// See [`TailFrame`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Commits that are delivered.
    Slots(Slots),
    /// Commits that a light tail leaves out.
    Skip(crate::Skip),
}
