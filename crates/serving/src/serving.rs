//! The parts that all of one process's requests share.

use std::sync::Arc;

use guildhall_host::{Host, Shortage};
use guildhall_tail::Fanout;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::admission::Admission;
use crate::signatures::Signatures;
use crate::versions::Versions;

/// Feeds keep recent commits in this part of the memory. Their frames take about twice as much again.
const RECENT_DIVISOR: u64 = 64;
/// What one stream may keep.
const RECENT_BYTES_MIN: u64 = 16 << 20;

/// See the module.
pub struct Serving {
    pub host: Host,
    pub admission: Admission,
    pub signatures: Signatures,
    pub versions: Versions,
    pub fanout: Arc<Fanout>,
    pub egress: Arc<crate::Egress>,
    /// Shared tasks run here even when a history thread starts them.
    live: Handle,
    stop: CancellationToken,
}

impl Serving {
    /// On the current runtime. Nothing runs until [`Self::start_tasks`].
    pub fn new(host: Host) -> Arc<Self> {
        Admission::announce_counters();
        let (live, shortage) = (Handle::current(), host.shortage.clone());
        let full = (host.memory_bytes / RECENT_DIVISOR).max(RECENT_BYTES_MIN) as usize;
        let recent_bytes = move || if shortage.is_on() { full / Shortage::DIVISOR } else { full };
        Arc::new(Self {
            admission: Admission::new(host.memory_bytes, host.shortage.clone()),
            signatures: Signatures::default(),
            versions: Versions::new(),
            fanout: Arc::new(Fanout::new(live.metrics().num_workers()).within(recent_bytes)),
            egress: Arc::default(),
            host,
            live,
            stop: CancellationToken::new(),
        })
    }

    /// Starts those that check signatures, wake tails and share the link.
    pub fn start_tasks(&self) {
        for _ in 0..self.live.metrics().num_workers() {
            self.spawn(self.signatures.worker());
        }
        self.spawn(self.fanout.clone().run());
        self.spawn(self.egress.clone().run());
    }

    /// Runs `task` on the live threads until it ends, or [`Self::end_tasks`].
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.live.spawn(self.stop.clone().run_until_cancelled_owned(task));
    }

    pub fn end_tasks(&self) {
        self.stop.cancel();
    }
}
