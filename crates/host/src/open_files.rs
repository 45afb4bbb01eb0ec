//! One budget for the descriptors of the whole process.

use rustix::process::{Resource, getrlimit};

/// Standard streams, locks, listeners, pollers, the operator's connections, those to fellow
/// replicas, and the files that history, bulk and background threads have in hand.
const FIXED_FILES: usize = 80;
/// One log's segments and index, and what its store is writing.
const FILES_PER_LOG: usize = 24;

/// A limit on open files, divided so that no use can take another's share. Callers get what is left
/// after the logs, which therefore can always open their files.
#[derive(Clone, Copy, Debug)]
pub struct OpenFiles(pub usize);

impl OpenFiles {
    /// The limit in force.
    pub fn of_process() -> Self {
        let limit = getrlimit(Resource::Nofile).current;
        Self(limit.and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX))
    }

    /// Files that all stores together keep open between reads.
    pub fn cached(self) -> usize {
        (self.0 / 8).min(2048)
    }

    /// Threads that read the store for requests. Each may hold one file.
    pub fn readers(self) -> usize {
        (self.0 / 32).clamp(2, 128)
    }

    /// Names being resolved. Each may hold two sockets.
    pub fn lookups(self) -> usize {
        (self.0 / 32).clamp(2, 128)
    }

    /// Sockets to other servers.
    pub fn outgoing(self) -> usize {
        (self.0 / 8).min(10_000)
    }

    /// Connections to the public and the web listener together, for a replica with so many logs.
    pub fn incoming(self, logs: usize) -> usize {
        let shares = self.cached() + self.readers() + 2 * self.lookups() + self.outgoing();
        self.0.saturating_sub(FIXED_FILES + logs * FILES_PER_LOG + shares).min(200_000)
    }
}
