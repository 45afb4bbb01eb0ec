//! openraft's storage, on top of the write-ahead log and the applier.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::type_config::alias::{
    EntryOf, LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf, VoteOf,
};
use openraft::{LogState, RaftLogReader, RaftSnapshotBuilder};

use super::{SnapshotData, Types, snapshot, stored};
use crate::entry::{Entry, Mark, count_through};
use crate::orders::Order;
use crate::replica::{Commits, Replica};

/// A request is closed once its entries weigh this much, so that heartbeats wait little behind it.
const REQUEST_WEIGHT: usize = 2 << 20;

#[derive(Clone)]
pub struct Entries(pub Arc<Replica>);

/// Only replication reads content, through `limited_get_log_entries`. The other readers look for
/// terms and memberships, or feed [`Commits`], and would load any amount into memory. So they get
/// no commands.
impl RaftLogReader<Types> for Entries {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<EntryOf<Types>>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.0.wal.outlines(indexes(range)).into_iter().map(Into::into).collect())
    }

    async fn limited_get_log_entries(
        &mut self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<EntryOf<Types>>> {
        let entries = self.0.wal.read(start..end, REQUEST_WEIGHT).await?;
        Ok(entries.into_iter().map(Into::into).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<VoteOf<Types>>> {
        Ok(Some(self.0.wal.ballot().into()))
    }
}

impl RaftLogStorage<Types> for Entries {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let held = self.0.wal.progress();
        let (trimmed, last) = (held.trimmed.map(Into::into), held.last.map(Into::into));
        Ok(LogState { last_purged_log_id: trimmed, last_log_id: last })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &VoteOf<Types>) -> io::Result<()> {
        self.0.save_ballot((*vote).into()).await;
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = EntryOf<Types>> + Send,
        I::IntoIter: Send,
    {
        #[cfg(feature = "planted")]
        if crate::planted::has(crate::planted::Fault::FailStorage) {
            return Err(io::Error::other("a planted failure"));
        }
        let entries = Vec::from_iter(entries.into_iter().map(Entry::from));
        let batches = entries.iter().filter_map(Entry::stamped);
        self.0.writes.count(batches.map(|it| it.batch.commands.len()).sum());
        crate::time_saver::save_doubts(&self.0);
        self.0.wal.append(entries, move || callback.io_completed(Ok(())));
        #[cfg(feature = "planted")]
        if crate::planted::has(crate::planted::Fault::AcknowledgeBeforeQuorum)
            && self.0.wal.ballot().leader() == Some(self.0.config.replica)
        {
            self.0.commit(count_through(self.0.wal.progress().last));
        }
        Ok(())
    }

    // Neither of these waits for the disk, which would hold up heartbeats. They reach it in order,
    // so before any later entry is acknowledged.
    async fn truncate_after(&mut self, last: Option<LogIdOf<Types>>) -> io::Result<()> {
        self.0.wal.truncate(count_through(last.map(Into::into)));
        Ok(())
    }

    async fn purge(&mut self, through: LogIdOf<Types>) -> io::Result<()> {
        self.0.wal.trim(through.into());
        Ok(())
    }
}

impl Commits {
    pub fn new(replica: Arc<Replica>, applied: Mark) -> Self {
        let membership = applied.membership.unwrap_or_else(|| replica.wal.founding());
        Self {
            trimming: replica.wal.progress().trimmed,
            replica,
            last: applied.position,
            membership,
        }
    }
}

impl RaftStateMachine<Types> for Commits {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        Ok((self.last.map(Into::into), stored(&self.membership)))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.last = Some(entry.log_id.into());
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        self.replica.commit(count_through(self.last));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        let due = self.replica.state.lock().trim_through;
        self.trimming = self.trimming.max(due.min(self.last));
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        data: SnapshotData,
    ) -> io::Result<()> {
        let (mark, staged) = data.ok_or_else(|| io::Error::other("nothing was fetched"))?;
        let installed = self.replica.order(|done| Order::Install(mark.clone(), staged, done)).await;
        installed.ok_or_else(|| io::Error::other("the log has stopped"))?;
        (self.last, self.trimming) = (mark.position, mark.position);
        self.replica.wal.install(&mark);
        self.replica.commit(count_through(self.last));
        Ok(())
    }

    async fn get_current_snapshot(
        &mut self,
    ) -> io::Result<Option<SnapshotOf<Types, SnapshotData>>> {
        Ok(self.trimming.map(|position| snapshot(Some(position), None)))
    }
}

impl RaftSnapshotBuilder<Types> for Commits {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, SnapshotData>> {
        Ok(snapshot(self.trimming, None))
    }
}

fn indexes(range: impl RangeBounds<u64>) -> Range<u64> {
    let start = match range.start_bound() {
        Bound::Included(index) => *index,
        Bound::Excluded(index) => index + 1,
        Bound::Unbounded => 0,
    };
    let end = match range.end_bound() {
        Bound::Included(index) => index + 1,
        Bound::Excluded(index) => *index,
        Bound::Unbounded => u64::MAX,
    };
    start..end
}
