//! Refills a replica from another. Slots are linked and refolded as in a handoff's copy.
//!
//! The others may have freed much that this replica still holds. So a refill that reaches the disk's
//! reserve first frees the same here, and only then goes on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use futures::future::join;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use guildhall_machine::history::{BLOCK_SLOTS, BlockWriter, Reach, Stream};
use guildhall_machine::{Checked, Folded, Hashed, Manifest, Outline, TenureId, TenureState, View};
use guildhall_protocol::{Head, Positions, StreamId, Time, decode};
use guildhall_store::{Key, Space};

use crate::peer::{Part, PeerFrame, ReplicaRequest, ask_replica};
use crate::shard_state::ShardState;

const STREAMS_AT_ONCE: usize = 8;
const PARTS_AHEAD: usize = 2;
const BLOCKS_AHEAD: usize = 8;
/// A stream's blocks are stored once it has this much in memory, or less at its end.
const FLUSH_BYTES: usize = 8 << 20;
const FLUSH_BYTES_LAST: usize = 128 << 10;

struct CatchUp {
    state: Arc<ShardState>,
    local: View,
    from: usize,
    /// The machine's count of changes when this began.
    applied: u64,
    hold: Arc<()>,
    /// What the others have freed has been freed here too.
    may_use_reserve: AtomicBool,
}

/// The view that `manifest` describes, built on `local`.
pub fn catch_up(
    state: Arc<ShardState>,
    local: View,
    manifest: Bytes,
    from: usize,
) -> impl Future<Output = io::Result<(View, Arc<()>)>> {
    let applied = state.checkpoints.refill.applied.load(Ordering::SeqCst);
    let hold = state.checkpoints.refill.catching_up.clone();
    let may_use_reserve = AtomicBool::new(false);
    let catch_up = Arc::new(CatchUp { state, local, from, applied, hold, may_use_reserve });
    async move {
        let threads = &catch_up.state.host.threads;
        let decoded = threads.bulk(move || decode(&manifest)).await;
        let Manifest { outline, accounts, owed, folded } = decoded.map_err(io::Error::other)?;
        let mut streams = match catch_up.streams(&outline, &folded).await {
            Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                catch_up.free_room(&outline).await?;
                catch_up.may_use_reserve.store(true, Ordering::SeqCst);
                catch_up.streams(&outline, &folded).await?
            }
            streams => streams?,
        };
        streams.iter_mut().zip(owed).for_each(|(stream, owed)| stream.owed = owed);
        let view = threads.bulk(move || outline.filled(accounts, streams)).await;
        Ok((view, catch_up.hold.clone()))
    }
}

impl CatchUp {
    /// Each of the outline's streams, in order.
    async fn streams(
        self: &Arc<Self>,
        outline: &Outline,
        folded: &BTreeMap<Space, Folded>,
    ) -> io::Result<Vec<Stream>> {
        let mut wanted = Vec::from_iter(outline.streams().enumerate());
        // The longest first, so that it is not left to finish alone.
        wanted.sort_by_key(|(_, (_, head))| Reverse(head.position));
        let fetches = Vec::from_iter(wanted.into_iter().map(|(index, (tenure, head))| {
            let folded = folded.get(&tenure.space(head.stream)).cloned().map(Box::new);
            let fetch = self.clone().stream(tenure.clone(), *head, outline.time);
            let (catch_up, tenure, id, now) =
                (self.clone(), tenure.clone(), head.stream, outline.time);
            let fetch = fetch.or_else(async move |error| match folded {
                Some(folded) if error.kind() != io::ErrorKind::StorageFull => {
                    catch_up.take_folded(tenure, id, *folded, now).boxed().await
                }
                _ => Err(error),
            });
            fetch.map_ok(move |stream| (index, stream))
        }));
        let mut streams: Vec<(usize, Stream)> =
            stream::iter(fetches).buffer_unordered(STREAMS_AT_ONCE).try_collect().await?;
        streams.sort_by_key(|(index, _)| *index);
        // The checkpoint that follows stores the rest.
        let unsaved = streams.iter().map(|(_, stream)| stream.unsaved_bytes()).sum();
        let catch_up = self.clone();
        self.state.host.threads.bulk(move || catch_up.check_room(unsaved)).await?;
        Ok(streams.into_iter().map(|(_, stream)| stream).collect())
    }

    /// Blocks.
    fn check_room(&self, bytes: usize) -> io::Result<()> {
        match self.may_use_reserve.load(Ordering::SeqCst) || self.state.archive.has_room(bytes) {
            true => Ok(()),
            false => Err(io::ErrorKind::StorageFull.into()),
        }
    }

    /// Withholds every stored message that is purged or erased by `outline`. The blocks themselves
    /// stay, since the last checkpoint must still open, and the log may yet be applied to it. No
    /// reader sees them: a view that is confirmed is at least as far on as the outline.
    async fn free_room(self: &Arc<Self>, outline: &Outline) -> io::Result<()> {
        let kept = BTreeSet::from_iter(outline.streams().map(|(it, head)| it.space(head.stream)));
        let local = self.local.groups.values().flat_map(|group| group.streams.values());
        let mut erased = Vec::from_iter(
            local.filter(|it| !kept.contains(&it.space)).map(|it| Stream::clone(it)),
        );
        erased.iter_mut().for_each(Stream::foresee_erasure);
        self.shrink(erased).await?;
        for (tenure, head) in outline.streams() {
            let stored =
                self.base(tenure, head, outline.time).filter(|it| it.size() >= BLOCK_SLOTS);
            let Some(mut stream) = stored else { continue };
            let mut rest = stream.size()..head.position + 1;
            while let Some(((run, _), next)) =
                self.fetch(tenure.id, head.stream, rest.clone()).await?
            {
                let foresee = move || {
                    stream.foresee_purges(run.start, &run.slots);
                    stream
                };
                (stream, rest.start) = (self.state.host.threads.bulk(foresee).await, next);
            }
            if stream.has_purges() {
                self.shrink(vec![stream]).await?;
            }
        }
        Ok(())
    }

    async fn shrink(self: &Arc<Self>, streams: Vec<Stream>) -> io::Result<()> {
        let catch_up = self.clone();
        let shrink = move || {
            let (archive, mut writer) = (&catch_up.state.archive, catch_up.writer()?);
            let shrunk = streams.iter().try_for_each(|stream| archive.shrink(stream, &mut writer));
            shrunk.and_then(|()| writer.commit()).map_err(io::Error::other)
        };
        self.state.host.threads.bulk(shrink).await
    }

    /// Blocks.
    fn writer(&self) -> io::Result<BlockWriter<'_>> {
        let (writer, refill) = (self.state.archive.writer(), &self.state.checkpoints.refill);
        // A machine that has moved on may have purged a block that is about to be written.
        if refill.applied.load(Ordering::SeqCst) != self.applied {
            return Err(io::Error::other("the replica has applied commands since the copy began"));
        }
        refill.strays.store(true, Ordering::SeqCst);
        Ok(writer)
    }

    /// The longest start of the stream that this replica has: its own, or an earlier try's.
    fn base(&self, tenure: &TenureState, head: &Head, now: Time) -> Option<Stream> {
        let space = tenure.space(head.stream);
        // It may have been renewed since.
        let own = self.local.groups.range(TenureId { number: 0, ..tenure.id }..=tenure.id);
        let own = own.filter_map(|(_, group)| group.streams.get(&head.stream));
        let (applied, fetched) = &mut *self.state.checkpoints.refill.fetched.lock();
        if std::mem::replace(applied, self.applied) != self.applied {
            fetched.clear();
        }
        // A try that was made for a later time has forgotten retries that are still live.
        let tried = fetched.get(&space).filter(|(time, _)| *time <= now).map(|(_, tried)| tried);
        let bases = own.map(|own| &**own).chain(tried);
        let bases = bases.filter(|base| base.space == space && base.size() <= head.position + 1);
        bases.max_by_key(|base| base.size()).cloned()
    }

    /// The stream up to `head`, as of the log's time `now`. Later parts are fetched and hashed
    /// while an earlier one is folded.
    async fn stream(
        self: Arc<Self>,
        tenure: Arc<TenureState>,
        head: Head,
        now: Time,
    ) -> io::Result<Stream> {
        let (threads, end) = (&self.state.host.threads, head.position + 1);
        let mut stream = self.base(&tenure, &head, now);
        let start = stream.as_ref().map_or(0, Stream::size);
        let group = tenure.id.group;
        let link = |(run, opening)| threads.bulk(move || Ok(Hashed::trusted(group, run, opening)));
        let parts =
            stream::try_unfold(start, |start| self.fetch(tenure.id, head.stream, start..end));
        let mut parts = parts.map_ok(link).try_buffered(PARTS_AHEAD).boxed();
        let mut next = parts.try_next().await?;
        while let Some(hashed) = next {
            let born = hashed.run().born;
            let base = stream.unwrap_or_else(|| {
                Stream::new(tenure.space(head.stream), group, head.stream, born)
            });
            let (catch_up, tenure) = (self.clone(), tenure.clone());
            let import = move || catch_up.import(&tenure, base, hashed, end, now);
            let (imported, fetched) = join(threads.bulk(import), parts.try_next()).await;
            (stream, next) = (Some(imported?), fetched?);
        }
        let whole = stream.filter(|whole| whole.tip().previous() == head.id);
        whole.ok_or_else(|| io::Error::other("the copy ends at another head"))
    }

    /// Takes a stream's state on the fellow's word, with every block that the fellow has of it.
    async fn take_folded(
        self: Arc<Self>,
        tenure: Arc<TenureState>,
        id: StreamId,
        folded: Folded,
        now: Time,
    ) -> io::Result<Stream> {
        let (ShardState { host, config, .. }, space) = (&*self.state, tenure.space(id));
        let (count, from, tenure_id) = (folded.blocks(), self.from, tenure.id);
        let fetch = |index| async move {
            let request = ReplicaRequest::BlockOrHole { tenure: tenure_id, stream: id, index };
            match ask_replica(host, config, from, &request).await {
                Some(PeerFrame::Block(block)) => Ok((Key { space, index }, Some(block))),
                Some(PeerFrame::Yes) => Ok((Key { space, index }, None)),
                _ => Err(io::Error::other("the other replica did not send the history")),
            }
        };
        let mut blocks = stream::iter(0..count).map(fetch).buffered(BLOCKS_AHEAD).boxed();
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while let Some((key, block)) = blocks.try_next().await? {
            bytes += block.as_ref().map_or(0, |block| block.slots.0.len());
            batch.push((key, block));
            if bytes >= FLUSH_BYTES || key.index + 1 == count {
                let (batch, bytes) = (std::mem::take(&mut batch), std::mem::take(&mut bytes));
                let catch_up = self.clone();
                let store = move || {
                    catch_up.check_room(bytes)?;
                    let mut writer = catch_up.writer()?;
                    let taken = batch.into_iter().try_for_each(|(key, it)| writer.take(key, it));
                    taken.and_then(|()| writer.commit()).map_err(io::Error::other)
                };
                host.threads.bulk(store).await?;
            }
        }
        let state = self.state.clone();
        let restore = move || {
            let restored = folded.restore(&state.archive, &tenure, now);
            restored.inspect(|stream| state.archive.report_holes(stream))
        };
        host.threads.bulk(restore).await.map_err(io::Error::other)
    }

    /// The first part of `positions`, if there are any, and where the next begins.
    async fn fetch(
        &self,
        tenure: TenureId,
        stream: StreamId,
        Positions { start, end }: Positions,
    ) -> io::Result<Option<(Part, u64)>> {
        if start >= end {
            return Ok(None);
        }
        let ShardState { host, config, usage, .. } = &*self.state;
        if usage.sits_out() {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "the copy would not fit"));
        }
        let request = ReplicaRequest::Slots { tenure, stream, start, end };
        match ask_replica(host, config, self.from, &request).await {
            Some(PeerFrame::Part((run, opening))) if run.start == start => {
                let next = start + run.slots.count();
                Ok(Some(((run, opening), next)))
            }
            _ => Err(io::Error::other("the other replica did not send the history")),
        }
    }

    fn import(
        &self,
        tenure: &TenureState,
        mut stream: Stream,
        hashed: Hashed,
        end: u64,
        now: Time,
    ) -> io::Result<Stream> {
        let archive = &self.state.archive;
        let checked = hashed.beyond(Some(&stream), archive, Reach::Bulk);
        let Checked { run, links, cited } = checked.map_err(io::Error::other)?;
        let imported = stream.import(&tenure.chain, (&run.slots, &links), &cited, now, |_| {});
        imported.map_err(io::Error::other)?;
        if stream.unsaved_bytes()
            >= if stream.size() == end { FLUSH_BYTES_LAST } else { FLUSH_BYTES }
        {
            self.check_room(stream.unsaved_bytes())?;
            archive.flush(&mut stream, self.writer()?).map_err(io::Error::other)?;
            let (applied, fetched) = &mut *self.state.checkpoints.refill.fetched.lock();
            if *applied == self.applied {
                fetched.insert(stream.space, (now, stream.clone()));
            }
        }
        Ok(stream)
    }
}
