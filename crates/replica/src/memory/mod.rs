//! Keeps what a server stores from taking more memory than the smallest of its replicas has.
//!
//! As with the disk, room is judged before a command is proposed and never in the machine. So all
//! replicas apply the same commands alike, whatever their memory, and so does a later start.

mod directory;
mod edges;
mod groups;
mod inheritance;
mod lapsed;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use guildhall_flow::UPKEEP_PERIOD;
use guildhall_log::REPLICAS_MAX;
use guildhall_machine::{TenureId, footprint};
use guildhall_protocol::Problem;
use parking_lot::Mutex;
use tokio::time::sleep;

use self::edges::Edges;
use self::groups::Claim;
use crate::bookings::{Booking, Bookings};
use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::shard_state::ShardState;
use crate::{Admission, Load};

/// Twice what a busy replica needs for its caches, logs and unsaved blocks, however little it holds.
const WORKING_BYTES: u64 = 512 << 20;
/// The requests that carry copies may take this part, and each is held in about three forms.
const REQUESTS_DIVISOR: u64 = 32;

pub struct Memory {
    logs: Vec<Arc<ShardState>>,
    /// Each replica's memory. One that has not said yet is taken to have as much as this one.
    replica_bytes: Vec<AtomicU64>,
    admission: Admission,
    copies: Bookings,
    groups: Bookings,
    authored: Bookings,
    edges: Edges<Claim>,
    inherited_bytes: Mutex<Option<u64>>,
    /// By their length.
    chains: [Bookings; 3],
    requests: Arc<Mutex<Requests>>,
}

/// The bytes of the requests that carry copies: of all, and of each that has any.
#[derive(Default)]
struct Requests {
    bytes: u64,
    by_copy: BTreeMap<TenureId, u64>,
}

/// Counts a request's bytes until it is dropped.
pub struct HeldRequest(Arc<Mutex<Requests>>, TenureId, u64);

impl Drop for HeldRequest {
    fn drop(&mut self) {
        let (requests, Self(_, copy, bytes)) = (&mut *self.0.lock(), &*self);
        requests.bytes -= bytes;
        let left = requests.by_copy.remove(copy).unwrap_or(0) - bytes;
        requests.by_copy.extend((left > 0).then_some((*copy, left)));
    }
}

impl Memory {
    pub(crate) fn new(logs: Vec<Arc<ShardState>>, admission: Admission) -> Self {
        let own = logs[0].host.memory_bytes;
        let replica_bytes = (0..REPLICAS_MAX).map(|_| AtomicU64::new(own)).collect();
        let (copies, groups, authored, edges, inherited_bytes, chains, requests) =
            Default::default();
        Self {
            logs,
            replica_bytes,
            admission,
            copies,
            groups,
            authored,
            edges,
            inherited_bytes,
            chains,
            requests,
        }
    }

    fn refuse(&self, load: Load) -> Problem {
        self.admission.note_refusal(load);
        Problem::Full
    }

    pub(crate) fn least_bytes(&self) -> u64 {
        self.replica_bytes.iter().map(|bytes| bytes.load(Ordering::Relaxed)).min().unwrap_or(0)
    }

    /// The footprint of all groups at which copies are refused. Where there is room to work, it is as
    /// much as one group [can grow to](groups), so a group fits any server as large as its own.
    pub fn limit_bytes(&self) -> u64 {
        let memory = self.least_bytes();
        (memory.saturating_sub(WORKING_BYTES) / 2).clamp(memory / 4, memory / 4 + memory / 8)
    }

    /// The footprint of all groups, copies included.
    pub fn held_bytes(&self) -> u64 {
        self.logs.iter().map(|log| log.footprint().of_groups()).sum()
    }

    fn room(&self) -> Option<u64> {
        self.limit_bytes().checked_sub(self.held_bytes())
    }

    pub fn has_room(&self) -> bool {
        self.room().is_some()
    }

    /// Whether a copy with this footprint would fit. The room is rounded down to sixteenths of the
    /// limit, or a source could follow this server's growth by asking about one size after another.
    pub fn fits(&self, bytes: u64) -> bool {
        let step = (self.limit_bytes() / 16).max(1);
        self.room().is_some_and(|room| bytes <= room - room % step)
    }

    /// Lets in a command that adds at most `bytes` to a copy. A refusal does not depend on their number.
    pub async fn book(&self, bytes: u64) -> Result<Booking<'_>, Problem> {
        // All replicas let commands in at once.
        let replicas = self.logs[0].config.lineup().members().len().max(3) as u64;
        self.copies.book(bytes, async || Ok(self.room().ok_or(Problem::Full)? / replicas)).await
    }

    /// Waits for the turn of a command that has the authority commit so many `bytes` in circles. No
    /// checkpoint comes within an entry of the log, so one must not gather many such commands.
    pub async fn book_authored(&self, bytes: u64) -> Result<Booking<'_>, Problem> {
        self.authored.book(bytes, async || Ok(self.logs[0].authored_bytes_max())).await
    }

    /// Counts a request that carries a part of `copy`, unless too many bytes of those are here.
    pub fn hold_request(&self, copy: TenureId, bytes: usize) -> Option<HeldRequest> {
        let (requests, bytes) = (&mut *self.requests.lock(), bytes.max(1) as u64);
        let own = requests.by_copy.get(&copy).copied().unwrap_or(0);
        if own >= footprint::REQUEST_BYTES
            && requests.bytes >= self.least_bytes() / REQUESTS_DIVISOR
        {
            return None;
        }
        requests.bytes += bytes;
        requests.by_copy.insert(copy, own + bytes);
        Some(HeldRequest(self.requests.clone(), copy, bytes))
    }

    /// Takes a fellow replica's word for its memory.
    pub(crate) fn note(&self, replica: usize, bytes: u64) {
        self.replica_bytes.get(replica).inspect(|known| known.store(bytes, Ordering::Relaxed));
    }

    /// Forgets the memory of replicas that have left.
    fn forget_former(&self) {
        let (host, lineup) = (&self.logs[0].host, self.logs[0].config.lineup());
        let former = (0..REPLICAS_MAX).filter(|it| !lineup.members().contains_key(it));
        former.for_each(|replica| self.note(replica, host.memory_bytes));
    }

    /// Tells `peer` of this replica's memory and learns of its, which holds until either starts again.
    pub(crate) async fn introduce(&self, peer: usize) {
        let (host, config) = (&self.logs[0].host, &self.logs[0].config);
        let request = ReplicaRequest::Memory { from: config.replica, bytes: host.memory_bytes };
        self.forget_former();
        loop {
            if let Some(PeerFrame::Memory(bytes)) = ask_replica(host, config, peer, &request).await
            {
                return self.note(peer, bytes);
            }
            sleep(UPKEEP_PERIOD).await;
        }
    }
}
