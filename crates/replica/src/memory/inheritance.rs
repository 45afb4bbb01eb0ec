//! What the groups held when the server first had shares of memory. They keep room to grow past it.
//!
//! The figure is taken once, and never rises, or each restart would give a greedy group more. It is
//! the name of an empty file. A replica that has lost its files takes its fellows' figure.

use std::io;
use std::path::Path;

use futures::future::join_all;
use guildhall_flow::SWEEP_PERIOD;
use guildhall_host::Disk;
use tokio::time::sleep;

use super::Memory;
use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::shard::Shard;

const PREFIX: &str = "inherited-";

fn figures(disk: &dyn Disk, directory: &Path) -> io::Result<Vec<u64>> {
    let names = disk.list(directory)?;
    Ok(names.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok()).collect())
}

/// Durably makes `bytes` the only figure in `directory`. Blocks.
fn put(disk: &dyn Disk, directory: &Path, bytes: u64) -> io::Result<()> {
    let path = |bytes| directory.join(format!("{PREFIX}{bytes}"));
    let figures = figures(disk, directory)?;
    if figures.is_empty() {
        disk.create(&path(bytes))?;
    }
    for other in figures.into_iter().filter(|other| *other != bytes) {
        disk.rename(&path(other), &path(bytes))?;
    }
    disk.sync_dir(directory)
}

impl Memory {
    /// The figure, unless this replica has none yet.
    pub(crate) fn inherited_bytes(&self) -> Option<u64> {
        *self.inherited_bytes.lock()
    }

    fn inherit_at_most(&self, bytes: u64) -> u64 {
        let inherited = &mut *self.inherited_bytes.lock();
        *inherited.insert(inherited.unwrap_or(bytes).min(bytes))
    }

    /// Reads the figure that an earlier start has left.
    pub(crate) async fn recall_inheritance(&self) {
        let (host, directory) = (&self.logs[0].host, self.logs[0].config.directory.clone());
        let disk = host.disk.clone();
        let figures = host.threads.blocking(move || figures(&*disk, &directory)).await;
        figures.into_iter().flatten().for_each(|bytes| _ = self.inherit_at_most(bytes));
    }

    /// Takes the figure, or lowers it to what the groups hold at this start.
    pub(crate) async fn settle_inheritance(&self, shards: &[Shard]) {
        let (host, config) = (&self.logs[0].host, &self.logs[0].config);
        join_all(shards.iter().map(Shard::until_confirmed)).await;
        let is_new = self.inherited_bytes().is_none();
        let own = self.inherit_at_most(self.held_bytes());
        let ask =
            async |peer| match ask_replica(host, config, peer, &ReplicaRequest::Inherited).await {
                Some(PeerFrame::Memory(bytes)) => Some(bytes),
                _ => None,
            };
        let theirs = join_all(config.peers().filter(|_| is_new && own > 0).map(ask)).await;
        let bytes = self.inherit_at_most(theirs.into_iter().flatten().max().unwrap_or(own));
        loop {
            let (disk, directory) = (host.disk.clone(), config.directory.clone());
            match host.threads.blocking(move || put(&*disk, &directory, bytes)).await {
                Ok(()) => return,
                Err(error) => tracing::warn!(%error, "cannot note how much the groups hold"),
            }
            sleep(SWEEP_PERIOD).await;
        }
    }
}
