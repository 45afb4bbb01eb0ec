//! What an authority keeps in memory, beside its replica's logs.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use guildhall_flow::{Room, Scheduler};
use guildhall_machine::TenureId;
use guildhall_protocol::{GroupId, Hint, Overload, PublicKey, Signed, Statement, VouchTree};
use guildhall_replica::Replica;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::time::Instant;

use crate::assemblies::Assemblies;
use crate::concurrency::{Concurrency, PLACES_MAX};
use crate::lease_journal::Answering;
use crate::lease_lines::Lines;
use crate::moment::Moment;
use crate::openings::Openings;
use crate::promises::Promises;
use crate::proposed::Proposed;
use crate::recent::Recent;
use crate::relayed_heads::RelayedHeads;
use crate::under_way::UnderWay;
use crate::vouches::Vouches;

/// Bytes of the writes that one replica has in one log at once. A group may have half.
const LOG_PLACES: usize = 4 << 20;

/// Longer than from one failed poll to the next.
const SILENCE_KEPT: Duration = Duration::from_secs(60);

/// When it was asked for, and the answer.
type OwnVouch = (Moment, Arc<OnceCell<Option<Arc<VouchTree>>>>);

/// One replica, as the authority of the groups that its server governs.
pub struct Authority {
    pub(crate) replica: Arc<Replica>,
    pub(crate) queues: Queues,
    pub(crate) openings: Openings,
    pub(crate) assemblies: Assemblies,
    pub(crate) proposed: Proposed,
    pub(crate) under_way: UnderWay,
    pub(crate) lines: Lines,
    pub(crate) answering: Mutex<Answering>,
    pub(crate) vouches: Vouches,
    pub(crate) vouch_trees: Mutex<crate::vouch_trees::VouchTrees>,
    /// What this replica has lately asked for by itself.
    pub(crate) own_vouches: Mutex<BTreeMap<Hint, OwnVouch>>,
    /// The witnesses that this replica has asked for a vouch in vain.
    pub(crate) silences: Recent,
    /// Those that have answered only that they speak another wire version.
    pub(crate) mismatches: Recent,
    /// Since when other servers' polls can be answered.
    pub(crate) listens_since: OnceLock<Instant>,
    pub(crate) promises: Promises,
    pub(crate) start: Start,
    pub(crate) key_logs: crate::key_lists::KeyLogs,
    pub(crate) namings: crate::namings::Namings,
    pub(crate) relayed_heads: RelayedHeads,
    /// As a standby: what this replica was last sent for each copy, and by whom.
    pub(crate) last_heads: Mutex<BTreeMap<TenureId, (PublicKey, Signed<Statement>)>>,
    /// Released tenures. See [`Self::is_target_silent`].
    pub(crate) silent_targets: Mutex<std::collections::BTreeSet<TenureId>>,
    /// One for each log.
    pub(crate) inquiries: Vec<Inquiry>,
    /// The same.
    pub(crate) log_turns: Vec<Scheduler<GroupId>>,
}

impl Authority {
    /// It does nothing of its own accord until [`Self::start`].
    pub fn new(replica: Arc<Replica>) -> Arc<Self> {
        let (queues, openings, assemblies, proposed) = Default::default();
        let logs = replica.shards.len();
        Arc::new(Self {
            inquiries: replica.shards.iter().map(|_| Inquiry::default()).collect(),
            log_turns: replica
                .shards
                .iter()
                .map(|_| Scheduler::with_quota(LOG_PLACES, LOG_PLACES / 2))
                .collect(),
            lines: Lines::new(logs),
            answering: Answering::new(logs, replica.host.random.below(u64::MAX)).into(),
            replica,
            queues,
            openings,
            assemblies,
            proposed,
            under_way: UnderWay::default(),
            vouches: Vouches::default(),
            vouch_trees: Mutex::default(),
            own_vouches: Mutex::default(),
            silences: Recent::new(SILENCE_KEPT),
            mismatches: Recent::new(SILENCE_KEPT),
            listens_since: OnceLock::new(),
            promises: Promises::default(),
            start: <_>::default(),
            key_logs: <_>::default(),
            namings: <_>::default(),
            relayed_heads: RelayedHeads::default(),
            last_heads: Mutex::default(),
            silent_targets: Mutex::default(),
        })
    }
}

/// Whose turn a request takes. Keys cost nothing, so only a home with members has turns of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Home(PublicKey),
    Joiners,
    Others,
}

/// Joins, snapshots and spot checks hold a place until they are answered.
const OPENS: Room = Room { places: PLACES_MAX, waiting_max: 1 << 15, waiting_per_key_max: 1 << 14 };
/// Entries hold one each only while their signatures are checked. If they kept it until they were
/// committed, a circle's writers would hold up those who must not know of it.
const CHECKS: Room = Room { places: 2048, ..OPENS };

/// Of all groups at once. One may have a quarter.
const DISK_READS: usize = 64;

/// Groups share no places for opens and checks, since one that is frozen or held would keep them.
pub struct Queues {
    pub opens: Scheduler<GroupId, Source>,
    pub concurrency: Mutex<Concurrency>,
    pub checks: Scheduler<GroupId, Source>,
    /// Screens that are being read from the disk.
    pub disk: Scheduler<GroupId>,
    /// The last that was signed.
    pub word: Mutex<Option<(GroupId, Overload, Instant)>>,
}

impl Default for Queues {
    fn default() -> Self {
        let [opens, checks] = [OPENS, CHECKS].map(|room| Scheduler::new(usize::MAX, room));
        let disk = Scheduler::with_quota(DISK_READS, DISK_READS / 4);
        let (concurrency, word) = Default::default();
        Self { opens, concurrency, checks, disk, word }
    }
}

/// How far this replica has got with asking whether one log's groups have gone on elsewhere.
#[derive(Default)]
pub struct Inquiry {
    pub has_ended: watch::Sender<bool>,
    /// Each tenure's one round of questions.
    pub asked: Mutex<BTreeMap<TenureId, Arc<OnceCell<()>>>>,
}

impl Inquiry {
    pub fn has_ended(&self) -> bool {
        *self.has_ended.borrow()
    }
}

/// Names each log's last restart.
pub type Restarts = Vec<Option<guildhall_protocol::Salt>>;

/// How far this replica has got with recording its start with the server's witness.
#[derive(Default)]
pub struct Start {
    /// The last that the witness has recorded a run after.
    pub recorded: watch::Sender<Option<Restarts>>,
    /// A request waits for later ones.
    pub is_awaited: tokio::sync::Notify,
    /// The witnesses whose last answer was awaited in vain.
    pub silent: Mutex<std::collections::BTreeSet<PublicKey>>,
    pub first_request: OnceLock<Instant>,
}
