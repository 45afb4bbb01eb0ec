//! What servers send. Nothing here is to be believed until [`crate::verify`] has checked it.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use crate::codec::encode_into;
use crate::ending::Growing;
use crate::limits::{RIVALS_MAX, SNAPSHOT_STREAMS_MAX, TAIL_STEPS_MAX, WITNESSED_RUNS_MAX};
use crate::{
    Attestation, ChainPart, Entry, Extension, GroupId, Hash, Head, Header, Invite, MapProof,
    Member, Opening, Parcel, Positions, Problem, Roots, Settings, ShortExtension, Signed, Skip,
    Skips, Slot, Slots, Statement, Tag, Tick, Time, Verdict, Vouch, bounded, hash,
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

    /// Whether it is of a later release. One that is not [skipped](Self::is_skipped) ends a reply.
    pub fn is_later(&self) -> bool {
        matches!(self, Self::Later(_) | Self::Status(Status::Later(_)))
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

impl Span {
    /// Its slots, cut at each of `skips`, with the skip that follows each run but the last.
    pub(crate) fn runs(
        &self,
        skips: &Skips,
    ) -> impl Iterator<Item = Result<(Slots, Option<Skip>), crate::DecodeError>> {
        let (mut rest, mut position) = (self.slots.clone(), self.opening.position);
        skips.iter().map(Some).chain([None]).map(move |skip| {
            let Some(skip) = skip.transpose()? else { return Ok((rest.clone(), None)) };
            let run = rest.slice(0, skip.positions.start.saturating_sub(position));
            rest.0.advance(run.0.len());
            position = skip.positions.end;
            Ok((run, Some(skip)))
        })
    }
}
