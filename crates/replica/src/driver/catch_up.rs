//! Refills a replica from another.
//!
//! The others may have freed much that this replica still holds. So a refill that reaches the disk's
//! reserve first frees the same here, and only then goes on.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use guildhall_copy::{Copier, CopyError, Found, Part, Sink, Source, Stretch, Wanted, own_start};
use guildhall_machine::history::{Archive, BLOCK_SLOTS, BlockWriter, Stream};
use guildhall_machine::{Folded, Manifest, Outline, TenureId, TenureState, View, spaces_of_stream};
use guildhall_protocol::{Head, StreamId, Time, decode};
use guildhall_store::Space;

use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::shard_state::ShardState;

type CatchUp = Arc<Copier<Fellow, OwnStore>>;

struct Fellow {
    state: Arc<ShardState>,
    replica: usize,
}

struct OwnStore {
    state: Arc<ShardState>,
    local: View,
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
    let copier = Arc::new(Copier {
        threads: state.host.threads.clone(),
        source: Fellow { state: state.clone(), replica: from },
        sink: OwnStore { state, local, applied, hold, may_use_reserve: AtomicBool::new(false) },
    });
    async move {
        let decoded = copier.threads.bulk(move || decode(&manifest)).await;
        let Manifest { outline, accounts, owed, awaited_names, meters, folded } =
            decoded.map_err(io::Error::other)?;
        // The log cannot compare entries that its leader has trimmed.
        if outline.lineage.has_lost_any_of(&copier.sink.local.lineage) {
            copier.sink.state.comparison.is_ahead.notify_one();
            return Err(io::Error::other("the peer lacks commands that were applied here"));
        }
        let streams = match streams(&copier, &outline, &folded).await {
            Err(CopyError::NoRoom) => {
                free_room(&copier, &outline).await.map_err(io::Error::other)?;
                copier.sink.may_use_reserve.store(true, Ordering::SeqCst);
                streams(&copier, &outline, &folded).await
            }
            streams => streams,
        };
        if let Err(CopyError::Differs(_)) = streams {
            // An earlier try may have fetched commits that have been lost since.
            copier.sink.state.checkpoints.refill.fetched.lock().1.clear();
        }
        let mut streams = streams.map_err(io::Error::other)?;
        for (stream, (owed, names)) in streams.iter_mut().zip(owed.into_iter().zip(awaited_names)) {
            stream.follow_owed(&owed, &names);
            stream.owed = owed;
            stream.set_awaited_names(names);
        }
        streams.iter_mut().zip(meters).for_each(|(stream, meters)| stream.set_meters(meters));
        let view = copier.threads.bulk(move || outline.filled(accounts, streams)).await;
        Ok((view, copier.sink.hold.clone()))
    }
}

/// The outline's streams, if there is room for what the checkpoint that follows must store of them.
async fn streams(
    copier: &CatchUp,
    outline: &Outline,
    folded: &BTreeMap<Space, Folded>,
) -> Result<Vec<Stream>, CopyError> {
    let streams = copier.streams(outline, folded).await?;
    let (unsaved, shared) = (streams.iter().map(Stream::unsaved_bytes).sum(), copier.clone());
    copier.threads.bulk(move || shared.sink.check_room(unsaved)).await.map(|()| streams)
}

/// Withholds every stored message that is purged or erased by `outline`. The rest of the
/// erased streams goes only [if both peers are whole](crate::discards). No
/// reader sees them: a view that is confirmed is at least as far on as the outline.
async fn free_room(copier: &CatchUp, outline: &Outline) -> Result<(), CopyError> {
    let shrink = |streams: Vec<Stream>| {
        let shared = copier.clone();
        copier.threads.bulk(move || shared.sink.shrink(&streams))
    };
    let kept = BTreeSet::from_iter(outline.streams().map(|(it, head)| it.space(head.stream)));
    let local = copier.sink.local.groups.values().flat_map(|group| group.streams.values());
    let mut erased =
        Vec::from_iter(local.filter(|it| !kept.contains(&it.space)).map(|it| Stream::clone(it)));
    let refill = &copier.sink.state.checkpoints.refill;
    *refill.erased_elsewhere.lock() =
        erased.iter().flat_map(|it| spaces_of_stream(it.space)).collect();
    refill.lacks_room.notify_one();
    erased.iter_mut().for_each(Stream::foresee_erasure);
    shrink(erased).await?;
    for (tenure, head) in outline.streams() {
        let base = copier.sink.base(tenure, head, outline.time);
        let Some(mut stream) = base.filter(|it| it.size() >= BLOCK_SLOTS) else { continue };
        let (mut rest, mut jumps) = (stream.size()..head.position + 1, stream.jumps().clone());
        while let Some(((run, _), next)) =
            copier.fetch(tenure.id, head.stream, rest.clone()).await?
        {
            let foresee = move || {
                stream.foresee_purges(run.start, &run.slots, &mut jumps);
                (stream, jumps)
            };
            ((stream, jumps), rest.start) = (copier.threads.bulk(foresee).await, next);
        }
        if stream.has_purges() {
            shrink(vec![stream]).await?;
        }
    }
    Ok(())
}

impl Source for Fellow {
    const STREAMS_AT_ONCE: usize = 8;

    async fn read(
        &self,
        tenure: TenureId,
        stream: StreamId,
        wanted: Wanted,
    ) -> Result<Found, CopyError> {
        match self.ask(ReplicaRequest::Read { tenure, stream, wanted, cut: None }).await? {
            PeerFrame::Found(found) => Ok(found),
            PeerFrame::No => Err(CopyError::Gone),
            _ => Err(CopyError::Unsent),
        }
    }

    async fn first_parts(&self, stretches: Vec<Stretch>) -> Result<Vec<Option<Part>>, CopyError> {
        match self.ask(ReplicaRequest::FirstParts(stretches)).await? {
            PeerFrame::Parts(parts) => Ok(parts),
            _ => Err(CopyError::Unsent),
        }
    }
}

impl Fellow {
    async fn ask(&self, request: ReplicaRequest) -> Result<PeerFrame, CopyError> {
        let ShardState { host, config, usage, .. } = &*self.state;
        if usage.sits_out() {
            return Err(CopyError::NoRoom);
        }
        ask_replica(host, config, self.replica, &request).await.ok_or(CopyError::Unsent)
    }
}

/// Every call blocks.
impl OwnStore {
    fn check_room(&self, bytes: usize) -> Result<(), CopyError> {
        let fits = self.may_use_reserve.load(Ordering::SeqCst) || self.archive().has_room(bytes);
        fits.then_some(()).ok_or(CopyError::NoRoom)
    }

    fn unchecked_writer(&self) -> Result<BlockWriter<'_>, CopyError> {
        let (writer, refill) = (self.archive().writer(), &self.state.checkpoints.refill);
        // A machine that has moved on may have purged a block that is about to be written.
        if refill.applied.load(Ordering::SeqCst) != self.applied {
            let moved = "the replica has applied commands since the copy began";
            return Err(CopyError::Differs(moved.into()));
        }
        refill.strays.store(true, Ordering::SeqCst);
        Ok(writer)
    }

    fn shrink(&self, streams: &[Stream]) -> Result<(), CopyError> {
        let mut writer = self.unchecked_writer()?;
        streams.iter().try_for_each(|stream| self.archive().shrink(stream, &mut writer))?;
        Ok(writer.commit()?)
    }
}

impl Sink for OwnStore {
    fn archive(&self) -> &Archive {
        &self.state.archive
    }

    /// This replica's own, or an earlier try's.
    fn base(&self, tenure: &TenureState, head: &Head, now: Time) -> Option<Stream> {
        let (applied, fetched) = &mut *self.state.checkpoints.refill.fetched.lock();
        if std::mem::replace(applied, self.applied) != self.applied {
            fetched.clear();
        }
        // A try that was made for a later time has forgotten retries that are still live.
        let tried = fetched.get(&tenure.space(head.stream)).filter(|(time, _)| *time <= now);
        let own = own_start(&self.local, tenure, head.stream);
        let bases = own.into_iter().chain(tried.map(|(_, tried)| tried));
        bases.filter(|base| base.size() <= head.position + 1).max_by_key(|it| it.size()).cloned()
    }

    fn writer(&self, bytes: usize) -> Result<BlockWriter<'_>, CopyError> {
        self.check_room(bytes)?;
        self.unchecked_writer()
    }

    fn stored(&self, stream: &Stream, now: Time) {
        let (applied, fetched) = &mut *self.state.checkpoints.refill.fetched.lock();
        if *applied == self.applied {
            fetched.insert(stream.space, (now, stream.clone()));
        }
    }

    fn finished(&self, stream: &Stream, now: Time) {
        self.stored(stream, now);
    }
}
