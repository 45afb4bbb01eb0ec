//! What servers say to each other, and replicas to their fellows.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use guildhall_copy::{Found, Part, Stretch, Wanted};
use guildhall_flow::CALL_LIMIT;
use guildhall_host::{Call, Frames, Host, Lane, NetError, Reply, Route};
pub use guildhall_log::FOREIGN_LEAD_S_MAX;
pub use guildhall_log::Lent;
use guildhall_log::Report;
use guildhall_machine::{Ancestry, Foretold, Misdated, NextStep, Refused, Run, Span, TenureId};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{
    Amendment, Card, ChainPart, ClockFault, DecodeError, Frame, GroupId, Hash, Head, Hint, Order,
    PublicKey, Record, Signature, Signed, StreamId, Succession, Time, Vouch, decode_message,
    decode_versioned, encode_versioned,
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::Config;
use crate::cuts::Cut;
use crate::disk::Reading;
pub use crate::fragment::{Assembly, Fragment};

/// The first byte of a [`PeerFrame`], which no client frame starts with.
const PEER_TAG: u8 = 0x7f;

/// From one side of a handoff to the other, which knows the caller's key from TLS.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub enum PeerRequest {
    /// By a handoff's source, as often as it likes: take the group.
    Offer { attempt: u64, records: Vec<Record>, order: Signed<Order>, source: Hint },
    /// By a handoff's source: more history, entries that must stay refused, and perhaps the next step.
    Copy { tenure: TenureId, attempt: u64, runs: Vec<Part>, refusals: Vec<Refused>, then: NextStep },
    /// By a handoff's source: is the tenure active on all three replicas?
    Settled { tenure: TenureId },
    /// By a handoff's target: what became of the attempt to begin this tenure?
    Fate { tenure: TenureId, attempt: u64 },
    /// By the same: which of these tenures may lack that?
    Cards { tenures: Vec<TenureId>, card: Signed<Card> },
    /// By a handoff's source, once the target has accepted: is there room for this much more, on
    /// disk and in memory?
    Fits { tenure: TenureId, attempt: u64, bytes: u64, footprint: u64 },
    /// By a home: where it can be called, in case the roster names it.
    Card { tenure: TenureId, card: Signed<Card> },
    /// By a handoff's source, once the target has accepted: a part of any request above.
    Fragment { tenure: TenureId, attempt: u64, fragment: Fragment },
    /// By a handoff's source, to time the link: does this replica lead the copy's log?
    Ping { tenure: TenureId, attempt: u64 },
    /// By a handoff's source, before the freeze: the commits that are younger than their dates say, and
    /// what it knows of the group's earlier copies.
    Misdated { tenure: TenureId, attempt: u64, misdated: Vec<Misdated>, ancestry: Ancestry },
    /// By the server of the tenure `earlier`, which has stopped: does the history go on from this
    /// group-wide head and this run?
    Continues { tenure: TenureId, earlier: u32, head: Head, run: Option<Span> },
    /// By the group's authority, to the server of `tenure`: this is the chain. Is the copy erased?
    News { tenure: TenureId, chain: ChainPart },
    /// By a server that holds no copy, and is to be retired: who still needs it?
    Dependents { tenure: TenureId },
    /// By a handoff's source, during a long pass: purges that the copy has not come to.
    Foretold { tenure: TenureId, attempt: u64, rows: Vec<Foretold> },
    /// By the authority: will you be the standby that this amendment names?
    Consent { records: Vec<Record>, amendment: Signed<Amendment> },
    /// By the authority, to the standby, as often as it likes: follow this chain's last tenure.
    Follow { group: GroupId, records: Vec<Record>, source: Signed<Card> },
    /// By a source: circles of a standby's copy that it has erased.
    Erased { tenure: TenureId, attempt: u64, circles: Vec<StreamId> },
    /// By a source, before it erases these circles: has the standby seen them all spent?
    Spent { tenure: TenureId, attempt: u64, circles: Vec<StreamId> },
    /// By a source, before it takes a cut: what is the standby's time?
    Time { tenure: TenureId, attempt: u64 },
    /// By a server that the answerer may have to call, as an authority or a standby: where it is.
    Addresses { card: Signed<Card> },
    /// By a server, to its named witness: store this, and show all that you keep of my runs.
    Runs { tick: Option<Signed<guildhall_protocol::Tick>> },
    /// By a source, to a standby that has no room: commits that purge, each as a run of its own.
    Purges { tenure: TenureId, attempt: u64, runs: Vec<Run> },
    /// By a standby or a handoff's target, to its source, or by a stopped server to its standby: a block that it has lost.
    Block { group: GroupId, stream: StreamId, index: u64 },
    /// By a handoff's source: who must still wait in slow mode.
    Waits { tenure: TenureId, attempt: u64, waits: Vec<guildhall_machine::Wait> },
    /// By the same: where the group's busy seconds can be cut for its standby.
    Waypoints { tenure: TenureId, attempt: u64, rows: Vec<guildhall_machine::Waypoint> },
    /// By the group's server, which has stopped: what must its copy have, to lack nothing of the standby's
    /// that `owner` may know of? It names her streams, each with the slots whose texts it may lack.
    HasMore {
        group: GroupId,
        owner: PublicKey,
        streams: Vec<(StreamId, Vec<guildhall_protocol::Positions>)>,
    },
    /// By a server with a stopped copy: what up to these heads has been purged in this time?
    /// It shows its `branch`, if the group has left that.
    PurgedIn {
        tenure: TenureId,
        heads: Vec<Head>,
        period: RangeInclusive<Time>,
        branch: Option<ChainPart>,
        /// Of a handoff's target: the order by which it got its copy.
        order: Option<Box<Signed<Order>>>,
    },
    /// By a handoff's source, to a home: bring this to the server that `chain` ends with.
    Carry { group: GroupId, chain: ChainPart, parcel: guildhall_protocol::Parcel },
    /// By an authority, to a home: whose key or home has changed since this? The asker has acted on the rest.
    KeyChanges(KeyCursor),
    /// By the same: what is the head of this user's key log?
    KeyHead(PublicKey),
    /// By the same: your users have entered these groups, by these entries.
    Joined(Vec<(GroupId, guildhall_protocol::Entry)>),
    /// By a user's home, to a former one: this is their head. What is yours?
    Moved(PublicKey, Box<guildhall_protocol::KeyHead>),
    /// By a server, to its named witness: keep these replacements.
    KeepKeys(Vec<(PublicKey, guildhall_protocol::Certificate)>),
    /// By the same: which have I left with you, from this user on?
    KeptKeys(PublicKey),
    /// By a handoff's source, before it releases a group with many streams: some seals' signatures.
    Deposit { tenure: TenureId, attempt: u64, number: u32, deposit: guildhall_protocol::Parcel },
    /// By the target of this order, to a home: what is the newest group-wide head that you have relayed?
    Relayed { order: Signed<Order> },
    /// By a standby's source, beside a cut: keep these newest heads of it.
    Heads { tenure: TenureId, attempt: u64, statement: Signed<guildhall_protocol::Statement> },
    /// By the same, after a start: which were the last?
    LastHeads { tenure: TenureId },
    /// By an authority or a standby, to the other or to a witness: what has changed of all their leases.
    Leases(crate::lease_round::Round),
    /// By a stopped server, to its named witness: can a standby rescue by an appointment after these `records`?
    OtherLease { group: GroupId, records: u32 },
    /// By the asker of a vouch that came without its leaves. It has the tree `held`, and the first `from` of `root`.
    Leaves { servers: Vec<PublicKey>, root: Hash, held: Hash, from: u32 },
    /// By a handoff's source, after each offer: the group's lease, if it has one.
    Inherit { tenure: TenureId, attempt: u64, row: Option<guildhall_machine::HolderRow> },
    /// By an authority, to a standby, for all the groups of one log.
    Beat(crate::beat::Beat),
    /// By the server of a tenure that began with `record` and has stopped, to its standby: what follows these heads?
    /// Some streams have more `waiting`, up to that size.
    Shortfall { tenure: TenureId, record: Hash, heads: Vec<Head>, waiting: Vec<(StreamId, u64)> },
    /// By a source that has released a group with many streams: make the seals of the deposit that begins with `first`.
    Redeem {
        tenure: TenureId,
        attempt: u64,
        number: u32,
        first: StreamId,
        release: guildhall_machine::Release,
    },
    /// By a server, to its witness: is this the digest of the replacements that I have left with you?
    HasKeys(Hash),
    /// By an authority, to the witness of a lease: keep these replacements for my standby.
    KeepKeysFor { standby: PublicKey, keys: Vec<(PublicKey, guildhall_protocol::Certificate)> },
    /// By that standby: which has this authority left for me, from this user on?
    KeptKeysOf { authority: PublicKey, first: PublicKey },
    /// By a server, to the witness that it used to name.
    NoMoreRuns,
}

#[doc(hidden)]
impl PeerRequest {
    pub fn to_bytes(&self) -> Bytes {
        encode_versioned(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_versioned(bytes)
    }
}

/// By period: the digest of the state just before the period's first command.
pub type Digests = BTreeMap<u32, Hash>;

/// From one replica to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub enum ReplicaRequest {
    /// Part of a stream, for a replica that is catching up. A backup names the `cut` to read it from.
    Read { tenure: TenureId, stream: StreamId, wanted: Wanted, cut: Option<u64> },
    /// The same for many short streams of one log.
    FirstParts(Vec<Stretch>),
    /// A current copy of a block, for a replica whose own is damaged.
    Block { tenure: TenureId, stream: StreamId, index: u64 },
    /// Has this replica activated the tenure?
    Holds { tenure: TenureId },
    /// Where does this replica stand in that log? `No` unless that is whole and its own, as are all in which it votes.
    Standing { log: u8 },
    /// The latest digests of the state of one log.
    Digests { log: u8 },
    /// Tell the homes that follow the tenure which server is about to take the group.
    Announce { tenure: TenureId, successor: Signed<Card> },
    /// The room that replica `from` has, and a question about the answerer's.
    Space { from: usize, reading: Reading },
    /// The same, of memory.
    Memory { from: usize, bytes: u64 },
    /// Send these streams to a handoff's target, each from its start.
    Share { tenure: TenureId, attempt: u64, starts: BTreeMap<StreamId, u64> },
    /// Commit this import, whose runs this replica has checked, in its turn.
    Checked { tenure: TenureId, attempt: u64, extent: Extent, lent: Lent },
    /// Has this replica, since its start, asked whether the groups of one log have gone on elsewhere?
    HasInquired { log: u8 },
    /// Is this replica's start recorded with the server's witness?
    HasStarted,
    /// Do all this replica's logs and disks work? The asker's oldest call to a disk is so old.
    Fit { waited_periods: u32 },
    /// Does this replica keep up with its logs, and has none of their recent writes taken longer?
    WritesWithin(Duration),
    /// Does this log serve at this replica?
    Serves { log: u8 },
    /// Does the target of this attempt answer this replica?
    Reaches { tenure: TenureId, attempt: u64 },
    /// Take the attempt's steps in the leader's place.
    StandIn { tenure: TenureId, attempt: u64 },
    /// By the leader, which gets no answer from this standby: feed it that log's groups while the call is open.
    Feed { log: u8, standby: Hint },
    /// Answer once the authorities that follow this replica have acted on its key changes.
    SpreadKeys,
    /// How much did the groups hold when the server first had shares of memory?
    Inherited,
    /// A fragment that `source` has sent to the asker, for this replica to put with the others.
    Fragment { source: PublicKey, tenure: TenureId, attempt: u64, fragment: Fragment },
    /// By a backup: a cut of one of so many logs, as a difference from an earlier one.
    Cut { log: u8, logs: u8, since: Option<u64>, seen: guildhall_machine::Seen },
    /// Keep this vouch. `No` says that the replica lacks its leaves.
    Vouch { vouch: (guildhall_protocol::Hint, Signed<Vouch>), leaves: Option<Leaves>, asked: Time },
    /// Ask `server` this, since the asker gets no reply from it.
    Leases { server: Hint, round: crate::lease_round::Round },
    /// By a process with no log: where are the server's replicas?
    Replicas,
    /// The asker has applied commands, up to this time, that its leader lacks: surely, or if this log's lineage shows
    /// it. `Yes` once the groups are held, or need not be.
    WentBack { shown: Time, lineage: Option<(u8, guildhall_machine::Lineage)> },
    /// Which servers have told this replica that it is their witness, or no longer is?
    Namings,
}

/// The answer to a [`PeerRequest`] or a [`ReplicaRequest`], unless that is a redirect or a problem.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub enum PeerFrame {
    Yes,
    No,
    /// The target's key, its addresses, and how much of each stream it has.
    Accepted {
        succession: Signed<Succession>,
        card: Signed<Card>,
        sizes: Vec<(StreamId, u64)>,
        /// It folds only whole cuts: it has promised, or is the standby.
        is_whole: bool,
    },
    /// The new tenure's signature over the digest of the final heads, which are safe on a quorum.
    Ready {
        heads: Hash,
        signature: Signature,
    },
    Found(Found),
    Parts(Vec<Option<Part>>),
    Digests(Digests),
    Space(Reading),
    Memory(u64),
    /// A fragment has come, or a share is still being sent. The answer may follow.
    Received,
    /// The copy is whole and will be kept. Its remainder is taken however full the target gets,
    /// if no commit in it is later than this.
    Promised {
        time_limit: Time,
    },
    /// The target will not take the group at its present time.
    Clocks(ClockFault),
    /// If the history has the head, the time of the seal of the asker's tenure. And whether it has the run.
    Continued {
        sealed: Option<Time>,
        has_run: bool,
    },
    Dependents(Dependents),
    /// For each purge that was foretold, the size of its stream up to which the text is withheld.
    Sizes(Vec<u64>),
    Cut(Cut),
    /// The next bytes of a cut's update.
    Update(Bytes),
    Standing(Report),
    Consent(Signature),
    /// The attempt that names a standby's copy, and how much of each stream it has.
    Following {
        attempt: u64,
        sizes: Vec<(StreamId, u64)>,
        is_whole: bool,
    },
    Time(Time),
    /// The group's time, and for each head that the history has, the purged ranges up to it.
    Purged {
        time: Time,
        ranges: Vec<Option<Vec<guildhall_protocol::Positions>>>,
        /// The slots in those that have lost a name or a topic.
        names: Vec<(StreamId, u64)>,
        /// Where the history may lack texts that nobody has purged.
        lacking: Vec<(StreamId, Vec<guildhall_protocol::Positions>)>,
    },
    Parcel(guildhall_protocol::Parcel),
    /// The next part of a home's list, up to `after` in the numbering `run`. With no changes, that was all.
    KeyChanges {
        run: u64,
        after: u64,
        /// The asker is to drop what it had.
        is_from_start: bool,
        changes: Vec<guildhall_protocol::KeyChange>,
    },
    KeyHead(Box<guildhall_protocol::KeyHead>),
    Certificates(Vec<(PublicKey, guildhall_protocol::Certificate)>),
    /// A standby has more than any copy that lacks one of these commits.
    MoreUnless(Vec<Head>),
    Runs(Vec<Signed<guildhall_protocol::Tick>>),
    /// A standby has seen the circles spent.
    Roll(guildhall_machine::Roll),
    /// The statement of a tail's frame, or of a standby's last cut.
    Relayed(Signed<guildhall_protocol::Statement>),
    Leases(guildhall_tenure::lease::Reply),
    Leaves(Leaves),
    /// The answer to a beat, with the copies that do not bear their stamps.
    Beaten {
        receipt: crate::beat::Receipt,
        behind: Vec<TenureId>,
    },
    /// With these runs the asker has a whole cut, if `is_whole`.
    Shortfall {
        runs: Vec<Part>,
        is_whole: bool,
    },
    /// The places in a list of `Cards` of those that need a `Card`, and of those to be asked about later.
    Cards {
        owed: Vec<u16>,
        later: Vec<u16>,
    },
    Replicas(crate::Addresses),
    Namings(Vec<Naming>),
}

/// What another server has last told a witness's replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Naming {
    pub server: PublicKey,
    pub age: Duration,
    pub names_this: bool,
}

/// How a vouch's leaves differ from those that the receiver holds. With no `removed`, all of them or a page.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Leaves {
    pub added: Vec<Hash>,
    pub removed: Option<Vec<Hash>>,
}

/// How much of a home's key changes one process has.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct KeyCursor {
    /// Tells it from its server's others.
    pub reader: u64,
    pub run: u64,
    pub after: u64,
    /// The sum of the changes' digests.
    pub digest: u64,
}

/// Where an import goes in a copy, and the room that it needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub runs: Vec<(StreamId, guildhall_protocol::Positions)>,
    pub bytes: usize,
    /// Of the copy's footprint, at most.
    pub growth: u64,
}

/// Who in one group would lose the way to it, if a server that does not govern it were gone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Dependents {
    /// Members whose home it is.
    pub members: u64,
    /// Homes that had members while it governed, and have not filed the present chain.
    pub untold_homes: u64,
    /// Some of those. One that an earlier release left unknown has no addresses.
    pub named: Vec<Hint>,
    /// Whether a member with no home, other than the owner, had joined by the end of its last tenure.
    pub has_homeless: bool,
}

#[doc(hidden)]
impl PeerFrame {
    pub fn to_bytes(&self) -> Bytes {
        let slots = match self {
            Self::Found(Found::Slots((Run { slots, .. }, _))) => slots.0.len(),
            _ => 0,
        };
        Frame::prefixed(&(PEER_TAG, self), slots + 256)
    }
}

impl From<PeerFrame> for crate::Reply {
    fn from(frame: PeerFrame) -> Self {
        Self(frame.to_bytes())
    }
}

/// A frame from another server.
#[doc(hidden)]
pub enum Heard {
    Peer(PeerFrame),
    Client(Frame),
}

#[doc(hidden)]
impl Heard {
    pub fn from_prefixed(frame: &[u8]) -> Option<Self> {
        match frame.get(4..)? {
            [PEER_TAG, rest @ ..] => decode_message(rest).ok().map(Self::Peer),
            whole => decode_message(whole).ok().map(Self::Client),
        }
    }
}

/// Asks a fellow replica. `None` if it fell silent. An answer that keeps coming may take any time.
pub async fn ask_replica(
    host: &Host,
    config: &Config,
    replica: usize,
    request: &ReplicaRequest,
) -> Option<PeerFrame> {
    ask_at(host, config, &config.address_of(replica)?, request).await
}

/// The same, of whichever is at `address`.
pub(crate) async fn ask_at(
    host: &Host,
    config: &Config,
    address: &str,
    request: &ReplicaRequest,
) -> Option<PeerFrame> {
    match hear_replica(host, config, (address, Lane::Copy), request).next().await?.ok()? {
        Heard::Peer(frame) => Some(frame),
        Heard::Client(_) => None,
    }
}

/// A replica's frames. It fails, in words, if one is awaited and no byte comes for the time of a call.
pub(crate) fn hear_replica(
    host: &Host,
    config: &Config,
    way: (&str, Lane),
    request: &ReplicaRequest,
) -> BoxStream<'static, Result<Heard, String>> {
    let silence = || NetError::Broken("no answer".into());
    let chunk = move |mut reply: Reply| async move {
        Some((timeout(CALL_LIMIT, reply.next()).await.unwrap_or(Some(Err(silence())))?, reply))
    };
    let frame = async |mut frames: Frames| {
        let Some(frame) = frames.next_prefixed().await? else { return Ok(None) };
        let malformed = || NetError::Broken("a malformed answer".into());
        Ok(Some((Heard::from_prefixed(&frame).ok_or_else(malformed)?, frames)))
    };
    let open = move |call| async move {
        let reply: Result<Reply, NetError> =
            timeout(CALL_LIMIT, call).await.map_err(|_| silence())?;
        let frames = Frames::new(stream::unfold(reply?, chunk).boxed(), FRAME_BYTES_MAX)
            .skipping(Frame::is_skipped);
        Ok::<_, NetError>(stream::try_unfold(frames, frame))
    };
    let frames = stream::iter([begin_call_on(host, config, way, request)]).then(open).try_flatten();
    frames.map_err(|error: NetError| error.to_string()).boxed()
}

/// A fellow replica's answers, up to the first failure.
pub fn call_replica(
    host: &Host,
    config: &Config,
    replica: usize,
    request: &ReplicaRequest,
) -> BoxStream<'static, PeerFrame> {
    let call = begin_call(host, config, replica, request);
    stream::iter(call).filter_map(|call| async { call.await.ok() }).flat_map(answers).boxed()
}

/// Calls a fellow replica, if there is such a one.
pub fn begin_call(
    host: &Host,
    config: &Config,
    replica: usize,
    request: &ReplicaRequest,
) -> Option<BoxFuture<'static, Result<Reply, NetError>>> {
    Some(begin_call_on(host, config, (&config.address_of(replica)?, Lane::Copy), request))
}

fn begin_call_on(
    host: &Host,
    config: &Config,
    (address, lane): (&str, Lane),
    request: &ReplicaRequest,
) -> BoxFuture<'static, Result<Reply, NetError>> {
    let (server, body) = (config.key.public().0, encode_versioned(request));
    host.net.call(Call { server, address: address.into(), lane, route: Route::Replica, body })
}

fn answers(reply: Reply) -> BoxStream<'static, PeerFrame> {
    let next = async |mut frames: Frames| match Heard::from_prefixed(
        &frames.next_prefixed().await.ok()??,
    )? {
        Heard::Peer(frame) => Some((frame, frames)),
        Heard::Client(_) => None,
    };
    stream::unfold(Frames::new(reply, FRAME_BYTES_MAX).skipping(Frame::is_skipped), next).boxed()
}

/// Whether every other replica that votes, or is meant to, answers `request` with a yes.
pub async fn all_voters_say(host: &Host, config: &Config, request: &ReplicaRequest) -> bool {
    let lineup = config.lineup();
    let voters = config.peers().filter(|peer| !lineup.is_learner(*peer));
    let answers = voters.map(|peer| ask_replica(host, config, peer, request));
    let answers = futures::future::join_all(answers).await;
    answers.iter().all(|answer| matches!(answer, Some(PeerFrame::Yes)))
}
