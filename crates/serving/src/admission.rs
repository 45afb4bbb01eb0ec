//! Limits on work in progress. A request over one is refused before anything is done for it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use guildhall_host::{NetError, Shortage};
pub use guildhall_machine::content_bytes;
use guildhall_protocol::limits::READS_MAX;
use guildhall_protocol::{Addressed, GroupId, Problem, PublicKey, StreamId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::answer::{Answer, Reply};

/// Pieces of one copy. More than twice what a source sends, since those that it has given up on
/// may still be here.
pub const COPY_PIECES_MAX: usize = 64;
/// A snapshot of this size or more is large, and counts once for each such part that it begins.
pub const SNAPSHOT_PART_BYTES: usize = 256 << 10;
/// A group leaves one part of a shared room free for each such number that it holds. So one group
/// stops at 7/8 of the room, and keeps no other waiting.
const PARTS_PER_FREE: usize = 7;
/// A page counts once for each whole such part of it, so a short one never does.
pub const PAGE_PART_BYTES: usize = 64 << 10;
/// A request counts once for each whole such part of it, so a small one never does.
const REQUEST_PART_BYTES: usize = 8 << 10;
/// So does an answer that is arriving from an authority.
const ANSWER_PART_BYTES: usize = 16 << 10;
/// A user's first parts of those need no shared room, so that others cannot keep out a first screen.
const MODEST_ANSWER_PARTS: usize = 16;
/// A tail counts once for each such number of streams that it begins, against its reader's limit.
const TAIL_PART_STREAMS: usize = 64;
/// Tails and opens count once for each whole such number of streams, against the memory. Fewer lie
/// within what is set aside for their call, so those who read many keep no ordinary reader out.
const STREAMS_IN_PART: usize = 32;
/// What so many streams take in a tail.
const STREAM_PART_BYTES: usize = 20 << 10;
/// The memory that there must be for each tail, with its connection.
const TAIL_BYTES: usize = 64 << 10;
/// In a severe shortage, one entry that adds is let in so often. So a group that is just large goes on.
const TRICKLE_PAUSE: Duration = Duration::from_millis(10);
/// An open takes so many times that while its snapshot is made, or checked and passed on.
const OPEN_WEIGHT: usize = 4;

/// A user, and the home that passed their request on. A home can repeat a request at will, so what
/// it passes on has a share of its own, and never uses up the one that the user has going direct.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reader {
    pub user: PublicKey,
    pub relay: Option<PublicKey>,
}

/// What a limit counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Load {
    /// Joins and snapshots that wait for their turn at one group. Their queue counts them.
    Opens,
    /// The same, of writes.
    Checks,
    /// Requests that wait at a home for credit on their trunk. Their queue counts them too.
    Trunk,

    /// Entries for one stream. No stream's limit counts another's entries.
    Entries(StreamId),
    /// One reader's pages.
    Pages(Reader),
    /// Pages that one home has passed on.
    HomePages(PublicKey),
    /// Parts of one reader's open tails.
    Tails(PublicKey),
    /// All open tails. Their connections have a limit, so this one binds only in a shortage.
    AllTails,
    /// Parts of their streams.
    TailStreams,
    /// Those of one group.
    GroupTailStreams(GroupId),
    /// Parts of the streams of all opens under way.
    OpenStreams,
    /// Those of one group.
    GroupOpenStreams(GroupId),
    /// Entries that add, while the shortage of memory is severe.
    Additions,
    /// Writes that wait for a checkpoint. Their log counts them.
    Unsaved,
    /// One user's lookups that make their home call out.
    Lookups(PublicKey),
    /// Parts of requests that have no answer yet.
    Requests,
    /// Those that users have sent for one group.
    GroupRequests(GroupId),
    /// Those of one user's writes that their home is passing on.
    CarriedWrites(PublicKey),
    /// Those of one group's writes that have been checked, and wait for its log, but for its circles'.
    GroupWrites(GroupId),
    /// Those of its circles. They have room of their own, so that a refusal elsewhere shows nothing of them.
    CircleWrites(GroupId),
    /// Pages whose signature is not checked yet, or that wait for a history thread.
    History,
    /// The same, of all homes. One that is refused comes again, so there is room for a crowd's,
    /// and users who come direct cannot take it.
    HomesHistory,
    /// Everything else that has a signature to check.
    Errands,
    /// All entries and opens. It guards memory, far above what any one stream may hold.
    Replica,
    /// Pieces of one group's incoming copy, by its group-wide stream.
    Copy(StreamId),
    /// Pieces of all the copies that one server is sending.
    Copies(PublicKey),
    /// Bytes of the pieces of all copies. The replica's `memory` counts them.
    CopyBytes,
    /// Parts of one reader's large snapshots that have not been sent yet.
    ReaderSnapshots(Reader),
    /// The same, of one group's readers.
    GroupSnapshots(GroupId),
    /// The same, of all readers.
    Snapshots,

    /// Parts of all pages and listings that have not been sent yet.
    UnsentPages,
    /// Those that a home is passing on to one user. They have no limit while all have room.
    UnsentPagesOf(PublicKey),
    /// Parts of the answers that an authority has begun to send a home for one user.
    ReaderAnswers(PublicKey),
    /// The same, for all users.
    Answers,
    /// What groups keep. The replica's `memory` counts this and the next two, and refuses with `Full`.
    GroupMemory,
    /// The chains in the directory.
    ChainMemory,
    /// Registered users.
    AccountMemory,
    /// One group's history, which the replica's `space` counts and refuses likewise.
    GroupDisk,
    /// What one member has written lately. Like the next two, it is a quota, and refuses with `OverQuota`.
    MemberBytes,
    /// The circles that one member owns.
    MemberCircles,
    /// Registrations from one address.
    AddressRegistrations,
}

impl Load {
    /// What one part of a large snapshot of `group` for `reader` counts against.
    pub fn of_snapshots(group: GroupId, reader: Reader) -> [Self; 3] {
        [Self::ReaderSnapshots(reader), Self::GroupSnapshots(group), Self::Snapshots]
    }

    /// What a tail of so many `streams` of `group` counts against in the memory.
    fn of_tail(group: GroupId, streams: usize) -> Vec<Self> {
        let parts = [Self::GroupTailStreams(group), Self::TailStreams];
        [&parts.repeat(streams / STREAMS_IN_PART)[..], &[Self::AllTails]].concat()
    }

    /// The room that this is one group's share of.
    fn shares(self) -> Option<Self> {
        match self {
            Self::GroupSnapshots(_) => Some(Self::Snapshots),
            Self::GroupRequests(_) => Some(Self::Requests),
            Self::GroupTailStreams(_) => Some(Self::TailStreams),
            Self::GroupOpenStreams(_) => Some(Self::OpenStreams),
            _ => None,
        }
    }

    fn refusals(self) -> metrics::Counter {
        metrics::counter!("guildhall_limit_refusals_total", "limit" => self.limit().0)
    }

    /// The name that an operator sees, the limit, and how long a refused caller should wait.
    fn limit(self) -> (&'static str, usize, u32) {
        match self {
            Self::Opens => ("opens_per_group", usize::MAX, 2000),
            Self::Checks => ("writes_per_group", usize::MAX, 1000),

            Self::Trunk => ("trunk_queue", usize::MAX, 5000),
            Self::Entries(_) => ("entries_per_stream", 4096, 200),
            Self::Pages(_) => ("pages_per_reader", READS_MAX, 20),
            // A window from each of its replicas.
            Self::HomePages(_) => ("pages_per_home", 384, 100),
            Self::Tails(_) => ("tails_per_reader", 4096, 5000),
            Self::TailStreams | Self::GroupTailStreams(_) => ("tail_bytes", usize::MAX, 5000),
            Self::OpenStreams | Self::GroupOpenStreams(_) => ("open_bytes", usize::MAX, 500),
            Self::AllTails => ("tails_in_shortage", usize::MAX, 5000),
            Self::Additions => ("writes_in_shortage", usize::MAX, 1000),
            Self::Unsaved => ("unsaved_bytes", usize::MAX, 200),
            Self::Lookups(_) => ("lookups_per_user", 64, 500),
            Self::Requests | Self::GroupRequests(_) => {
                ("request_bytes", (256 << 20) / REQUEST_PART_BYTES, 1000)
            }
            Self::CarriedWrites(_) => {
                ("write_bytes_per_user", (32 << 20) / REQUEST_PART_BYTES, 1000)
            }
            Self::GroupWrites(_) | Self::CircleWrites(_) => {
                ("write_bytes_per_group", (64 << 20) / REQUEST_PART_BYTES, 1000)
            }
            Self::History => ("history_queue", 1024, 100),
            Self::HomesHistory => ("homes_history_queue", 1 << 14, 100),
            Self::Errands => ("errands", 4096, 500),
            Self::Replica => ("replica_in_flight", 1 << 16, 1000),
            Self::Copy(_) => ("pieces_per_copy", COPY_PIECES_MAX, 100),
            Self::Copies(_) => ("pieces_per_source", 1024, 100),
            Self::CopyBytes => ("copy_bytes", usize::MAX, 100),
            Self::ReaderSnapshots(_) => {
                ("snapshot_bytes_per_reader", (24 << 20) / SNAPSHOT_PART_BYTES, 500)
            }
            Self::GroupSnapshots(_) | Self::Snapshots => {
                ("snapshot_bytes", (256 << 20) / SNAPSHOT_PART_BYTES, 500)
            }

            Self::UnsentPages => ("page_bytes", (128 << 20) / PAGE_PART_BYTES, 500),
            Self::UnsentPagesOf(_) => ("page_bytes", usize::MAX, 500),
            // All the snapshots and pages that an authority lets one user have under way.
            Self::ReaderAnswers(_) => {
                ("answer_bytes_per_reader", (96 << 20) / ANSWER_PART_BYTES, 500)
            }
            Self::Answers => ("answer_bytes", (512 << 20) / ANSWER_PART_BYTES, 500),
            Self::GroupMemory => ("group_memory", usize::MAX, 0),
            Self::ChainMemory => ("chain_memory", usize::MAX, 0),
            Self::AccountMemory => ("account_memory", usize::MAX, 0),
            Self::GroupDisk => ("group_disk", usize::MAX, 0),
            Self::MemberBytes => ("member_bytes", usize::MAX, 0),
            Self::MemberCircles => ("member_circles", usize::MAX, 0),
            Self::AddressRegistrations => ("address_registrations", usize::MAX, 0),
        }
    }
}

/// How often `entries` count against a limit on the bytes of writes. A small request never does.
pub fn parts_of_text<'a>(entries: impl Iterator<Item = &'a Addressed>) -> usize {
    entries.map(|it| content_bytes(&it.entry.content)).sum::<usize>() / REQUEST_PART_BYTES
}

#[derive(Default)]
struct Counts {
    in_flight: HashMap<Load, usize>,
    fired: BTreeMap<&'static str, u64>,
    /// See [`TRICKLE_PAUSE`].
    next_addition: Option<Instant>,
}

impl Counts {
    /// What counts against the limit of `load`, if it has anything in flight.
    fn used(&self, load: Load) -> Option<usize> {
        let own = *self.in_flight.get(&load)?;
        load.shares().map_or(Some(own), |room| Some(self.used(room)? + own / PARTS_PER_FREE))
    }
}

#[derive(Clone)]
pub struct Admission {
    counts: Arc<Mutex<Counts>>,
    memory_bytes: usize,
    shortage: Shortage,
}

/// Counts against some limits until it is dropped.
pub struct Ticket {
    counts: Arc<Mutex<Counts>>,
    loads: Vec<Load>,
}

impl Admission {
    pub fn new(memory_bytes: u64, shortage: Shortage) -> Self {
        let memory_bytes = usize::try_from(memory_bytes).unwrap_or(usize::MAX);
        Self { counts: Arc::default(), memory_bytes, shortage }
    }

    /// In a shortage, whatever is counted in bytes has only a part of its room.
    fn limit_in_shortage(&self, load: Load) -> usize {
        let room = load.shares().unwrap_or(load);
        match room {
            Load::AllTails => self.memory_bytes / TAIL_BYTES / Shortage::DIVISOR,
            Load::TailStreams
            | Load::OpenStreams
            | Load::Requests
            | Load::GroupWrites(_)
            | Load::CircleWrites(_)
            | Load::Snapshots
            | Load::UnsentPages
            | Load::Answers
            | Load::Replica => self.limit(load) / Shortage::DIVISOR,
            _ => self.limit(load),
        }
    }

    /// The transport closes connections once a quarter of the memory is unsent. What is admitted
    /// stays below that, or readers would lose their answers and ask for them again without end.
    fn limit(&self, load: Load) -> usize {
        let (most, memory) = (load.limit().1, self.memory_bytes);
        most.min(match load {
            Load::TailStreams | Load::GroupTailStreams(_) => memory / 4 / STREAM_PART_BYTES,
            Load::OpenStreams | Load::GroupOpenStreams(_) => {
                memory / 16 / STREAM_PART_BYTES / OPEN_WEIGHT
            }
            Load::Tails(_)
            | Load::Requests
            | Load::GroupRequests(_)
            | Load::CarriedWrites(_)
            | Load::GroupWrites(_)
            | Load::CircleWrites(_)
            | Load::Answers => guildhall_host::buffer_bytes(memory as u64, most as u64) as usize,
            Load::GroupSnapshots(_) | Load::Snapshots => memory / 8 / SNAPSHOT_PART_BYTES,
            Load::UnsentPages => memory / 16 / PAGE_PART_BYTES,
            _ => usize::MAX,
        })
    }

    /// Shows each limit's counter at zero, so that a monitor sees its first rise.
    pub(crate) fn announce_counters() {
        let (stream, user) = (StreamId::ZERO, PublicKey::ZERO);
        let by_stream = [Load::Entries, Load::Copy].map(|load| load(stream));
        let by_key = [
            Load::HomePages,
            Load::Tails,
            Load::Lookups,
            Load::Copies,
            Load::ReaderAnswers,
            Load::CarriedWrites,
        ]
        .map(|load| load(user));
        let by_reader =
            [Load::Pages, Load::ReaderSnapshots].map(|load| load(Reader { user, relay: None }));
        let queues = [
            Load::Opens,
            Load::Checks,
            Load::Trunk,
            Load::CopyBytes,
            Load::GroupWrites(GroupId::ZERO),
        ];
        let shared = [
            Load::AllTails,
            Load::TailStreams,
            Load::OpenStreams,
            Load::Additions,
            Load::Unsaved,
            Load::Requests,
            Load::History,
            Load::HomesHistory,
            Load::Errands,
            Load::Replica,
            Load::Snapshots,
            Load::UnsentPages,
            Load::Answers,
            Load::GroupMemory,
            Load::ChainMemory,
            Load::AccountMemory,
            Load::GroupDisk,
            Load::MemberBytes,
            Load::MemberCircles,
            Load::AddressRegistrations,
        ];
        for load in by_stream.into_iter().chain(by_key).chain(by_reader).chain(queues).chain(shared)
        {
            load.refusals().increment(0);
        }
    }

    /// Admits one unit of each of `loads`, unless any is at its limit.
    pub fn admit(&self, loads: Vec<Load>) -> Answer<Ticket> {
        self.check(&loads)?;
        Ok(self.force(loads))
    }

    /// Refuses if any of `loads` is at its limit.
    pub fn check(&self, loads: &[Load]) -> Answer<()> {
        self.full(loads).first().map_or(Ok(()), |&index| Err(self.refuse(loads[index])))
    }

    /// Counts a request of `bytes`, which may have to wait.
    pub fn hold_request(&self, bytes: usize) -> Answer<Ticket> {
        self.admit(vec![Load::Requests; bytes / REQUEST_PART_BYTES])
    }

    /// The same for a user's, which counts against its group's share if it waits for one.
    pub fn hold_users_request(&self, group: Option<GroupId>, bytes: usize) -> Answer<Ticket> {
        let Some(group) = group else { return self.hold_request(bytes) };
        self.admit([Load::GroupRequests(group), Load::Requests].repeat(bytes / REQUEST_PART_BYTES))
    }

    /// Lets in `count` entries that add. Each makes a new version of its stream, and the views that
    /// checkpoints and comparisons keep hold the old ones, which no other limit counts in full.
    pub fn admit_additions(&self, count: usize) -> Answer<()> {
        if count == 0 || !self.shortage.is_severe() {
            return Ok(());
        }
        let (now, mut counts) = (Instant::now(), self.counts.lock());
        if counts.next_addition > Some(now) || self.shortage.is_spent() {
            drop(counts);
            return Err(self.refuse(Load::Additions));
        }
        counts.next_addition = Some(now + TRICKLE_PAUSE * count as u32);
        Ok(())
    }

    /// Counts an open of so many `streams` until it is answered.
    pub fn admit_open(&self, group: GroupId, streams: usize) -> Answer<Ticket> {
        let loads = [Load::GroupOpenStreams(group), Load::OpenStreams];
        self.admit(loads.repeat(streams / STREAMS_IN_PART))
    }

    /// Refuses if the memory has no room for a tail of so many `streams`.
    pub fn check_tail(&self, group: GroupId, streams: usize) -> Answer<()> {
        self.check(&Load::of_tail(group, streams.min(STREAMS_IN_PART)))
    }

    /// Counts a tail of so many `streams`.
    pub fn admit_tail(&self, group: GroupId, reader: PublicKey, streams: usize) -> Answer<Ticket> {
        let own = vec![Load::Tails(reader); streams.div_ceil(TAIL_PART_STREAMS)];
        self.admit([own, Load::of_tail(group, streams)].concat())
    }

    /// Counts a large snapshot against its limits until the transport has let go of it.
    pub fn hold_snapshot(&self, group: GroupId, reader: Reader, frame: Bytes) -> Answer<Bytes> {
        if frame.len() < SNAPSHOT_PART_BYTES {
            return Ok(frame);
        }
        let parts = frame.len().div_ceil(SNAPSHOT_PART_BYTES);
        Ok(self.admit(Load::of_snapshots(group, reader).repeat(parts))?.attach(frame))
    }

    /// Whether a snapshot is to have short pages, so that it needs no room. That is so while others'
    /// unsent snapshots fill the room, and for a join whoever has filled it.
    pub fn is_crowded(&self, group: GroupId, reader: Reader, is_join: bool) -> bool {
        (is_join || self.in_flight(Load::ReaderSnapshots(reader)) == 0)
            && !self.full(&Load::of_snapshots(group, reader)).is_empty()
    }

    /// Counts a page or a listing until the transport has let go of it.
    pub fn count_page(&self, frame: Bytes) -> Bytes {
        match frame.len() / PAGE_PART_BYTES {
            0 => frame,
            parts => self.force(vec![Load::UnsentPages; parts]).attach(frame),
        }
    }

    /// The same at a home, which cannot shorten a signed page. With no room, each user has one at a
    /// time: to refuse them all would let a few who do not read keep the rest from history.
    pub fn hold_page(&self, user: PublicKey, frame: Bytes) -> Answer<Bytes> {
        let own = Load::UnsentPagesOf(user);
        if frame.len() < PAGE_PART_BYTES {
            return Ok(frame);
        } else if self.in_flight(own) > 0 {
            self.check(&[Load::UnsentPages])?;
        }
        Ok(self.force(vec![own]).attach(self.count_page(frame)))
    }

    /// The same reply, which counts as it arrives for `user`, until it is dropped. It fails where
    /// there is no room for more.
    pub fn hold_answer(
        &self,
        user: PublicKey,
        reply: guildhall_host::Reply,
    ) -> guildhall_host::Reply {
        let (admission, mut bytes, mut tickets) = (self.clone(), 0, Vec::new());
        let count = move |chunk: Result<Bytes, NetError>| {
            let before = bytes / ANSWER_PART_BYTES;
            bytes += chunk.as_ref().map_or(0, Bytes::len);
            if let parts @ 1.. = bytes / ANSWER_PART_BYTES - before {
                let loads = [Load::ReaderAnswers(user), Load::Answers];
                let is_modest = admission.in_flight(loads[0]) + parts <= MODEST_ANSWER_PARTS;
                if !is_modest && admission.check(&loads).is_err() {
                    return Err(NetError::Oversized(bytes));
                }
                tickets.push(admission.force(loads.repeat(parts)));
            }
            chunk
        };
        reply.map(count).boxed()
    }

    /// The indices of those of `loads` that are at their limits.
    pub fn full(&self, loads: &[Load]) -> Vec<usize> {
        let is_short = !loads.is_empty() && self.shortage.is_on();
        let limit = |load| if is_short { self.limit_in_shortage(load) } else { self.limit(load) };
        let counts = self.counts.lock();
        let is_full = |load: &Load| counts.used(*load).is_some_and(|used| used >= limit(*load));
        (0..loads.len()).filter(|&index| is_full(&loads[index])).collect()
    }

    pub fn in_flight(&self, load: Load) -> usize {
        self.counts.lock().in_flight.get(&load).copied().unwrap_or(0)
    }

    pub fn force(&self, loads: Vec<Load>) -> Ticket {
        let mut counts = self.counts.lock();
        loads.iter().for_each(|load| *counts.in_flight.entry(*load).or_default() += 1);
        Ticket { counts: self.counts.clone(), loads }
    }

    /// Tells the caller when to come back, and the operator which limit fired.
    pub fn refuse(&self, load: Load) -> Reply {
        self.note_refusal(load);
        Problem::Busy { retry_after_ms: load.limit().2 }.into()
    }

    pub fn note_refusal(&self, load: Load) {
        *self.counts.lock().fired.entry(load.limit().0).or_default() += 1;
        load.refusals().increment(1);
    }

    pub fn fired(&self) -> BTreeMap<String, u64> {
        self.counts.lock().fired.iter().map(|(limit, count)| (limit.to_string(), *count)).collect()
    }
}

impl Ticket {
    /// The same response, which keeps the ticket until it is dropped.
    pub fn keep_with(self, response: impl Stream<Item = Bytes>) -> impl Stream<Item = Bytes> {
        response.inspect(move |_| {
            let _held = &self;
        })
    }

    /// The same bytes, which keep the ticket until the transport has let go of the last of them.
    pub fn attach(self, bytes: Bytes) -> Bytes {
        struct Counted {
            bytes: Bytes,
            _ticket: Ticket,
        }
        impl AsRef<[u8]> for Counted {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        Bytes::from_owner(Counted { bytes, _ticket: self })
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        for load in &self.loads {
            match counts.in_flight.get_mut(load) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(counts.in_flight.remove(load)),
            }
        }
    }
}
