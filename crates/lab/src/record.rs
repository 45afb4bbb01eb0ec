//! The record of a run: what clients sent and saw, in the format that the simulation shares, and
//! beside it what the lab did to the servers and how long things took.

use std::ops::Range;

pub use guildhall_judge::record::*;
use serde::{Deserialize, Serialize};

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
    /// The client reopened a tail by itself. `quiet_since` is when that last delivered in good time,
    /// unless the client only moved on to a new stream or a new tenure.
    Resume {
        quiet_since: Option<Micros>,
    },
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
    /// Every call and every dial that its client made meanwhile, of any server.
    pub requests: u32,
    pub connections: u32,
    pub bytes: u64,
    pub steps: Steps,
}

/// How far into a [`Visit`] its client got somewhere. 0 if it never did.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Steps {
    /// A dial was first accepted.
    pub connected: Micros,
    /// A server's first bytes came, which are those of its handshake.
    pub greeted: Micros,
    /// The last answer to a request for a tail began. A home begins before it has heard the authority.
    pub answered: Micros,
    /// The client held a verified session. A return still has to catch up.
    pub opened: Micros,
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
        let (requests, connections, steps) = Default::default();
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
            requests,
            connections,
            bytes,
            steps,
        }
    }
}

/// The time for which one client was online: from first catching up until it left.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Presence {
    pub mode: Mode,
    pub from: Micros,
    pub until: Micros,
}

/// The time for which one client's tail was direct, though the client would rather use its home.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Detour {
    pub from: Micros,
    pub until: Micros,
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

/// One of a sample of tail deliveries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub reader: UserNumber,
    pub stream: StreamNumber,
    pub position: u64,
    pub at: Micros,
}

/// A tail that owes a commit for this long has stalled.
pub const STALL: Micros = 500_000;

/// A spell in which one stream of a session may have stalled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delay {
    pub reader: UserNumber,
    pub stream: StreamNumber,
    /// When the session had last delivered a commit in good time.
    pub quiet_since: Micros,
    /// Where the first batch that seemed late began, and when it came.
    pub first: (u64, Micros),
    /// The same for the last. `None` if the reader left at the time of `first`, without it.
    pub last: Option<(u64, Micros)>,
}

/// One response to an observer in a twin run, with hashes, signatures, nonces and times masked.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Observation {
    /// Names the request alike in both runs.
    pub request: String,
    /// Each frame but the statuses, with its size.
    pub frames: Vec<String>,
    /// Kept apart, because a tail's first status is due just as the observer stops watching.
    pub statuses: Vec<String>,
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

/// What some sockets carried.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    /// In and out.
    pub segments: u64,
    /// Sent, those that were sent again included.
    pub data_segments: u64,
    pub retransmitted: u64,
    /// As far as they were acknowledged.
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

impl Traffic {
    /// Joins each count with the same one of `other`.
    pub fn zip(self, other: Self, join: fn(u64, u64) -> u64) -> Self {
        Self {
            segments: join(self.segments, other.segments),
            data_segments: join(self.data_segments, other.data_segments),
            retransmitted: join(self.retransmitted, other.retransmitted),
            sent_bytes: join(self.sent_bytes, other.sent_bytes),
            received_bytes: join(self.received_bytes, other.received_bytes),
        }
    }
}

impl std::ops::AddAssign for Traffic {
    fn add_assign(&mut self, more: Self) {
        *self = self.zip(more, u64::saturating_add);
    }
}

/// A kind of connection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Path {
    /// Its shortest round trip was 20 ms or more.
    pub is_far: bool,
    pub packet_bytes: u32,
    pub congestion_control: String,
}

/// The sockets of one replica of a named server or a large home.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SocketSample {
    pub server: ServerNumber,
    pub replica: usize,
    pub at: Micros,
    /// Since the sample before.
    pub traffic: Traffic,
    pub connections: u32,
}

/// The requests that reached one replica of an authority since it was last asked.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Requests {
    pub server: ServerNumber,
    pub at: Micros,
    pub count: u64,
}

/// A replica that ended though the lab did not kill it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crash {
    pub server: ServerNumber,
    pub text: String,
}

/// The width of [`Buckets`].
pub const BUCKET: Micros = 100_000;

/// A count for each [`BUCKET`] from time zero on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Buckets(pub Vec<u64>);

impl FromIterator<Micros> for Buckets {
    fn from_iter<T: IntoIterator<Item = Micros>>(events: T) -> Self {
        let mut buckets = Self::default();
        events.into_iter().for_each(|at| buckets.count(at, 1));
        buckets
    }
}

impl Buckets {
    /// What happened during setup is left out.
    pub fn count(&mut self, at: Micros, count: u64) {
        let Ok(bucket) = usize::try_from(at.div_euclid(BUCKET)) else { return };
        if self.0.len() <= bucket {
            self.0.resize(bucket + 1, 0);
        }
        self.0[bucket] += count;
    }

    /// The sum from one multiple of [`BUCKET`] until another.
    pub fn during(&self, time: Range<Micros>) -> u64 {
        self.0.iter().take((time.end / BUCKET) as usize).skip((time.start / BUCKET) as usize).sum()
    }

    fn merge(&mut self, other: Self) {
        (0..).zip(other.0).for_each(|(bucket, count)| self.count(bucket * BUCKET, count));
    }
}

/// The record of a run, or of one machine's or thread's share of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// What the promises are judged by.
    pub answers: guildhall_judge::record::Record,
    /// Why the lab could not do what the scenario says, if it could not.
    pub void: Option<String>,
    /// How often the lab had no socket for a client or a relay.
    pub sockets_lacked: u64,
    pub visits: Vec<Visit>,
    pub presences: Vec<Presence>,
    pub detours: Vec<Detour>,
    pub pagers: Vec<Pager>,
    pub deliveries: Vec<Delivery>,
    pub delays: Vec<Delay>,
    /// The same sample, of the positions that tails of heads passed.
    pub covered: Vec<Delivery>,
    pub delivered: Buckets,
    /// What the sockets of clients with a tail of messages received while those were online.
    pub reader_bytes: Buckets,
    /// First screens before a light tail that began above the floor, with too few messages.
    pub short_screens: u64,
    pub observations: Vec<Observation>,
    pub handoffs: Vec<Handoff>,
    pub faults: Vec<Fault>,
    pub usage: Vec<Usage>,
    pub sockets: Vec<SocketSample>,
    /// The same traffic, by kind of connection.
    pub paths: Vec<(Path, Traffic)>,
    /// The delay and loss that the lab itself made, in words.
    pub added_above_tcp: Option<String>,
    pub requests: Vec<Requests>,
    /// The answers to joins and resumes that crossed the largest home's trunks, and their bytes.
    /// Then the same for the joins alone.
    pub trunk_opens: [u64; 4],
    pub crashes: Vec<Crash>,
    /// The streams that the final reading did not get at first.
    pub read_again: Vec<StreamNumber>,
    /// What a reader of the report should know, such as an event that never found a member.
    pub notes: Vec<String>,
    /// For each write that got no verdict, why.
    pub unanswered: Vec<String>,
}

impl Record {
    /// Adds another share of the same run.
    pub fn merge(&mut self, mut other: Self) {
        macro_rules! append {
            ($($list:ident),*) => { $(self.$list.append(&mut other.$list);)* };
        }
        append!(visits, presences, detours, pagers, deliveries, covered, delays, observations);
        append!(handoffs, faults, usage, sockets, paths, requests, crashes, read_again, notes);
        append!(unanswered);
        self.answers.merge(other.answers);
        self.added_above_tcp = self.added_above_tcp.take().or(other.added_above_tcp);
        self.count_trunk_opens(other.trunk_opens);
        self.void = self.void.take().or(other.void);
        self.delivered.merge(other.delivered);
        self.reader_bytes.merge(other.reader_bytes);
        self.sockets_lacked += other.sockets_lacked;
        self.short_screens += other.short_screens;
    }

    pub fn count_trunk_opens(&mut self, more: [u64; 4]) {
        self.trunk_opens.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
    }
}
