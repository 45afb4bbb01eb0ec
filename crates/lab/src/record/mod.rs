//! What clients sent and saw, in the lab's own words. The checker reads nothing else.
//!
//! Commit ids are chained by hash and clients check every link, so a run of slots is recorded as
//! its bounds and one id. Ids are only ever compared at one position, so 32 bits of each suffice.

mod reads;
mod starting;

use std::hash::Hasher;
use std::ops::Range;

pub use reads::{Expect, ReadKind, Run, RunBuilder, Snapshot, View};
use serde::{Deserialize, Serialize};
pub use starting::{Bits, StartingStream};

use crate::plan::{GroupNumber, Micros, ServerNumber, StreamNumber, UserNumber};

/// The first bytes of a commit id or a key.
pub type Digest = u32;

/// Shortens a hash or a public key.
pub fn digest(hash: &[u8; 32]) -> Digest {
    long_digest(hash) as Digest
}

/// Shortens a hash that must stay distinct among millions.
pub fn long_digest(hash: &[u8; 32]) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
}

/// Shortens a setting's key or value.
pub fn text_digest(bytes: &[u8]) -> u64 {
    let mut hasher = std::hash::DefaultHasher::new();
    hasher.write(bytes);
    hasher.finish()
}

/// One setting's part in the digest of a settings map, which is the wrapping sum of its parts.
pub fn setting_digest(key: u64, value: u64) -> u64 {
    text_digest(&(u128::from(key) << 64 | u128::from(value)).to_le_bytes())
}

/// The twelve gates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Gate {
    Saved,
    NoFork,
    Authority,
    Fold,
    Atomic,
    NoGaps,
    Withheld,
    Allowed,
    Hidden,
    EveryoneIn,
    Paging,
    Once,
}

impl Gate {
    /// Each gate with its key in a report.
    pub const ALL: [(Self, &'static str); 12] = [
        (Self::Saved, "saved"),
        (Self::NoFork, "no_fork"),
        (Self::Authority, "authority"),
        (Self::Fold, "fold"),
        (Self::Atomic, "atomic"),
        (Self::NoGaps, "no_gaps"),
        (Self::Withheld, "withheld"),
        (Self::Allowed, "allowed"),
        (Self::Hidden, "hidden"),
        (Self::EveryoneIn, "everyone_in"),
        (Self::Paging, "paging"),
        (Self::Once, "once"),
    ];
}

/// What a commit does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fact {
    Message,
    /// Makes a stream, whose first member is its creator.
    Create {
        owner: UserNumber,
        settings: Box<[(u64, u64)]>,
    },
    Set {
        key: u64,
        value: u64,
    },
    Join(UserNumber),
    Remove(UserNumber),
    Ban(UserNumber),
    Purge(Box<[Range<u64>]>),
    Seal,
    /// Nothing that the lab's model follows, such as a new invite.
    Other,
}

/// Where an authority said that it saved an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    pub position: u64,
    pub id: Digest,
    pub tenure: u32,
}

/// What became of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Saved(Receipt),
    /// A signed, final refusal.
    Refused,
    Unknown,
}

/// Why an entry was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Motive {
    /// It arrived in a `[[commits]]` block.
    Traffic,
    /// It is the second of a causal pair, whose first was saved at this place.
    After(StreamNumber, u64),
    /// The first try of a resent commit, whose answer the client threw away.
    Dropped,
    /// The second try of the same.
    Resent,
    /// Churn, expiry or the final check.
    Control,
}

/// One entry that the generator sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub stream: StreamNumber,
    pub author: UserNumber,
    pub motive: Motive,
    pub fact: Fact,
    pub entry: u64,
    pub message_bytes: u32,
    pub scheduled: Micros,
    pub sent: Micros,
    pub answered: Micros,
    pub answer: Answer,
}

impl Write {
    pub fn receipt(&self) -> Option<Receipt> {
        match self.answer {
            Answer::Saved(receipt) => Some(receipt),
            Answer::Refused | Answer::Unknown => None,
        }
    }
}

/// Why a client set out to get online.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// An arrival of a `[[joins]]` block. `misled` marks a dead or lying locator.
    Join {
        block: u32,
        cold: bool,
        misled: bool,
    },
    SecondDevice,
    BadInvite,
    Rejoin,
    BannedRejoin,
    /// A member who is online from the start.
    Online,
    /// An arrival of a `[[reconnects]]` block.
    Reconnect,
    /// A reconnect by someone who may not be a member yet.
    Probe,
    /// The client reopened a tail by itself.
    Resume,
}

/// How a [`Visit`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The client held verified state, its first screen and an open tail.
    Finished,
    Refused,
    Abandoned,
    Unfinished,
}

/// One client's effort to get online.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Visit {
    pub user: UserNumber,
    pub group: GroupNumber,
    pub purpose: Purpose,
    /// The circles that it joins as well.
    pub circles: Vec<StreamNumber>,
    pub scheduled: Micros,
    pub began: Micros,
    pub ended: Micros,
    pub outcome: Outcome,
    /// The tenure that let it in.
    pub tenure: u32,
    pub attempts: u32,
    pub round_trips: u32,
    pub bytes: u64,
}

impl Visit {
    /// A visit that has not got anywhere yet.
    pub fn begin(
        user: UserNumber,
        group: GroupNumber,
        purpose: Purpose,
        scheduled: Micros,
        began: Micros,
    ) -> Self {
        let (circles, tenure, attempts, round_trips, bytes) = Default::default();
        let (ended, outcome) = (began, Outcome::Unfinished);
        Self {
            user,
            group,
            purpose,
            circles,
            scheduled,
            began,
            ended,
            outcome,
            tenure,
            attempts,
            round_trips,
            bytes,
        }
    }
}

/// One slot that the final check read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalSlot {
    pub id: Digest,
    pub entry: u64,
    pub fact: Fact,
}

/// A stream after the drain, from the end of its starting history on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalStream {
    pub stream: StreamNumber,
    pub slots: Vec<FinalSlot>,
}

/// A group after the drain.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalGroup {
    pub group: GroupNumber,
    /// Each tenure's server and key, by the longest chain found.
    pub tenures: Vec<(ServerNumber, Digest)>,
    /// The tenure keys that still signed a snapshot, asking every server that ever had a part.
    pub signers: Vec<Digest>,
    pub accepts_commits: bool,
}

/// One group's handoff.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handoff {
    pub block: usize,
    pub group: GroupNumber,
    pub from: ServerNumber,
    pub to: ServerNumber,
    /// The tenure that it was to end.
    pub tenure: u32,
    pub requested: Micros,
    pub ended: Micros,
    pub done: bool,
}

/// One fault on one server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub block: usize,
    pub server: ServerNumber,
    /// Every process of the server was struck.
    pub whole_server: bool,
    pub began: Micros,
    /// `None` if it lasted for good.
    pub ended: Option<Micros>,
    /// When the struck replicas served again. `None` if they never did.
    pub recovered: Option<Micros>,
}

/// One pager's work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pager {
    pub user: UserNumber,
    pub group: GroupNumber,
    pub began: Micros,
    pub ended: Micros,
    /// The longest that it waited for a page: from when, and until when.
    pub longest_wait: (Micros, Micros),
    pub slots: u64,
}

/// The circles whose id, name or content turned up in the raw bytes that one client received.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sighting {
    pub reader: UserNumber,
    pub group: GroupNumber,
    pub at: Micros,
    pub circles: Vec<StreamNumber>,
}

/// A real server's answer that a client refused to verify.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Complaint {
    pub gate: Gate,
    pub reader: UserNumber,
    pub group: GroupNumber,
    pub at: Micros,
    pub text: String,
}

/// One of a sample of tail deliveries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub stream: StreamNumber,
    pub position: u64,
    pub at: Micros,
}

/// One response to an observer in a twin run, with hashes, signatures, nonces and times masked.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observation {
    /// Names the request alike in both runs.
    pub request: String,
    /// Each frame but the heartbeats, with its size.
    pub frames: Vec<String>,
    pub heartbeats: Vec<String>,
    pub took: Micros,
    /// For a request that names a hidden stream: the same request for an absent one.
    pub absent: Option<Box<Observation>>,
}

/// What one replica used during the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    pub server: ServerNumber,
    pub replica: usize,
    pub cpu: Micros,
    pub peak_rss_bytes: u64,
    pub disk_bytes: u64,
}

/// The width of the buckets in which deliveries are counted.
pub const BUCKET: Micros = 100_000;

/// The record of a run, or of one machine's or thread's share of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// How far clocks may have disagreed. Zero on one machine.
    pub skew: Micros,
    /// Why the lab could not do what the scenario says, if it could not.
    pub void: Option<String>,
    /// Some clients' part was lost, so what it lacks proves nothing.
    pub is_partial: bool,
    pub writes: Vec<Write>,
    pub visits: Vec<Visit>,
    pub snapshots: Vec<Snapshot>,
    pub runs: Vec<Run>,
    pub pagers: Vec<Pager>,
    pub sightings: Vec<Sighting>,
    pub complaints: Vec<Complaint>,
    pub deliveries: Vec<Delivery>,
    pub deliveries_by_bucket: Vec<u64>,
    pub observations: Vec<Observation>,
    pub handoffs: Vec<Handoff>,
    pub faults: Vec<Fault>,
    pub usage: Vec<Usage>,
    pub final_streams: Vec<FinalStream>,
    pub final_groups: Vec<FinalGroup>,
    /// How each replica ended that the lab did not kill.
    pub crashes: Vec<String>,
    /// What a reader of the report should know, such as an event that never found a member.
    pub notes: Vec<String>,
}

impl Record {
    /// Adds another share of the same run.
    pub fn merge(&mut self, mut other: Self) {
        macro_rules! append {
            ($($list:ident),*) => { $(self.$list.append(&mut other.$list);)* };
        }
        append!(writes, visits, snapshots, runs, pagers, sightings, complaints, deliveries);
        append!(observations, handoffs, faults, usage, final_streams, final_groups, crashes, notes);
        self.skew = self.skew.max(other.skew);
        self.is_partial |= other.is_partial;
        self.void = self.void.take().or(other.void);
        for (bucket, count) in other.deliveries_by_bucket.into_iter().enumerate() {
            self.count_deliveries(bucket as Micros * BUCKET, count);
        }
    }

    pub fn count_deliveries(&mut self, at: Micros, count: u64) {
        let bucket = (at.max(0) / BUCKET) as usize;
        if self.deliveries_by_bucket.len() <= bucket {
            self.deliveries_by_bucket.resize(bucket + 1, 0);
        }
        self.deliveries_by_bucket[bucket] += count;
    }
}
