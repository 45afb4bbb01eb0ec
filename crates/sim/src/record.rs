//! What clients sent and were told, in the order in which it happened.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash as _, Hasher};
use std::sync::Arc;
use std::time::Duration;

use guildhall_client::Group;
use guildhall_protocol::verify::{Commit, VerifiedStream};
use guildhall_protocol::{
    Addressed, Chain, GroupId, Hash, Head, Header, Member, PublicKey, Refusal, StreamId, TailMode,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::marker::Marker;
use crate::{Report, Rule, Violation};

/// Orders what happens within one instant too: the number of observations made so far.
pub type Tick = usize;

pub struct Observation {
    pub user: PublicKey,
    pub group: GroupId,
    /// When the request was made. It ended at the observation's own index.
    pub began: Tick,
    pub at: Duration,
    pub seen: Seen,
}

pub enum Seen {
    Receipt(Header),
    Refusal {
        entry: Hash,
        refusal: Refusal,
    },
    /// All the user's streams, or none if they are not a member.
    Snapshot(Vec<VerifiedStream>),
    Page {
        stream: VerifiedStream,
        window: guildhall_protocol::Window,
        commits: Vec<Commit>,
    },
    NoAccess(StreamId),
    Roster {
        head: Head,
        members: BTreeMap<PublicKey, Member>,
    },
    /// A session's next commits. `from` follows what it delivered before, if anything.
    Delivery {
        mode: TailMode,
        from: Option<u64>,
        head: Head,
        commits: Vec<Commit>,
    },
    Chain(Arc<Chain>),
}

impl Seen {
    /// The commits that it shows to exist, or the latest of them.
    pub fn heads(&self) -> Vec<Head> {
        match self {
            Self::Receipt(header) => vec![header.head()],
            Self::Snapshot(streams) => streams.iter().map(VerifiedStream::head).collect(),
            Self::Page { stream, .. } => vec![stream.head()],
            Self::Roster { head, .. } | Self::Delivery { head, .. } => vec![*head],
            Self::Refusal { .. } | Self::NoAccess(_) | Self::Chain(_) => Vec::new(),
        }
    }

    fn summary(&self) -> String {
        let kind = match self {
            Self::Receipt(_) => "a receipt",
            Self::Refusal { .. } | Self::NoAccess(_) => "a refusal",
            Self::Snapshot(_) => "a snapshot",
            Self::Page { .. } => "a page",
            Self::Roster { .. } => "a roster",
            Self::Delivery { .. } => "commits",
            Self::Chain(_) => "a chain",
        };
        let heads = self.heads().into_iter();
        heads.fold(kind.into(), |text, it| format!("{text} {:.6}@{}", it.stream, it.position))
    }
}

#[derive(Default)]
pub struct Notes {
    pub observations: Vec<Observation>,
    /// The marker in each message that was signed, by the entry's hash.
    pub markers: BTreeMap<Hash, Marker>,
    /// When each entry was first sent.
    pub sent: BTreeMap<Hash, Tick>,
    /// The first entry of each submission.
    pub entries: Vec<(GroupId, Addressed)>,
    /// The markers in all that each address was sent in replies.
    pub received: BTreeMap<String, BTreeSet<Marker>>,
    /// Every draw of a key's size, so that tenure keys can be looked for on the disks.
    pub secrets: Vec<[u8; 32]>,
    report: Report,
    trace: DefaultHasher,
}

pub struct Record {
    began: Instant,
    notes: Mutex<Notes>,
}

impl Record {
    pub fn new() -> Self {
        Self { began: Instant::now(), notes: Mutex::default() }
    }

    pub fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock()
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn tick(&self) -> Tick {
        self.notes().observations.len()
    }

    pub fn see(&self, group: &Group, began: Tick, seen: Seen) {
        let (user, at) = (group.client().user(), self.elapsed());
        tracing::debug!("user {user:.6} sees {}", seen.summary());
        self.notes().observations.push(Observation { user, group: group.id(), began, at, seen });
    }

    pub fn trace(&self, address: &str, bytes: &[u8]) {
        (self.elapsed(), address, bytes).hash(&mut self.notes().trace);
    }

    pub fn count(&self, what: &str) {
        self.add(what, 1);
    }

    pub fn add(&self, what: &str, count: u64) {
        *self.notes().report.coverage.entry(what.into()).or_default() += count;
    }

    pub fn violate(&self, rule: Rule, detail: String) {
        tracing::error!("{rule:?}: {detail}");
        self.notes().report.violations.push(Violation { rule, detail });
    }

    pub fn report(&self) -> Report {
        let notes = self.notes();
        Report { trace: notes.trace.finish(), ..notes.report.clone() }
    }
}
