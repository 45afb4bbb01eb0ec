//! Brings the streams in a store up to an outline's heads. The source is trusted not to lie, so no
//! signature is checked, but each slot is linked and refolded, and each stream must end at its head.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use futures::future::join;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use guildhall_host::Threads;
use guildhall_machine::history::{Archive, BlockWriter, Reach, Stream};
use guildhall_machine::{Checked, Folded, Hashed, Outline, TenureId, TenureState, View};
use guildhall_protocol::{Head, Positions, StreamId, Time};
use guildhall_store::{Key, Space, StoreError};

use crate::{Found, Part, Stretch, Wanted};

/// Streams that lack no more slots than this between them are asked for together.
const BATCH_SLOTS: u64 = 1024;
const PARTS_AHEAD: usize = 2;
const BLOCKS_AHEAD: usize = 8;
/// A stream's blocks are stored once it has this much in memory, or less at its end.
const FLUSH_BYTES: usize = 8 << 20;
const FLUSH_BYTES_LAST: usize = 128 << 10;

#[derive(Debug, thiserror::Error)]
pub enum CopyError {
    #[error("the other replica did not send the history")]
    Unsent,
    #[error("a stream has been erased or handed on since the copy began")]
    Gone,
    #[error("the copy would not fit")]
    NoRoom,
    /// What was sent does not continue what the sink has.
    #[error("{0}")]
    Differs(String),
    /// The sink's store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Where a copy comes from. What it sends may show purges that lie beyond the outline.
pub trait Source: Send + Sync + 'static {
    /// How many streams, or batches of short ones, are fetched side by side.
    const STREAMS_AT_ONCE: usize;

    fn read(
        &self,
        tenure: TenureId,
        stream: StreamId,
        wanted: Wanted,
    ) -> impl Future<Output = Result<Found, CopyError>> + Send;

    /// [`crate::first_parts`], in one round trip. Any that it leaves out can still be [read](Self::read).
    fn first_parts(
        &self,
        _stretches: Vec<Stretch>,
    ) -> impl Future<Output = Result<Vec<Option<Part>>, CopyError>> + Send {
        async { Ok(Vec::new()) }
    }
}

/// Where it goes. The copier stores blocks, and leaves the rest to the checkpoint that must follow.
pub trait Sink: Send + Sync + 'static {
    fn archive(&self) -> &Archive;

    /// The longest start of the stream that the sink has, with the retries that are live at `now`.
    fn base(&self, tenure: &TenureState, head: &Head, now: Time) -> Option<Stream>;

    /// The right to store `bytes` more of blocks. Blocks.
    fn writer(&self, bytes: usize) -> Result<BlockWriter<'_>, CopyError>;

    /// All of `stream` is stored, so a later try at the time `now` or after can take it for its base.
    fn stored(&self, stream: &Stream, now: Time);

    /// `stream` has reached its head. It holds what is not stored of it, so it can be a base too.
    fn finished(&self, _stream: &Stream, _now: Time) {}
}

/// The stream as `view` has it, however long. Its tenure may have been renewed since.
pub fn own_start<'a>(view: &'a View, tenure: &TenureState, id: StreamId) -> Option<&'a Stream> {
    let (space, own) = (tenure.space(id), TenureId { number: 0, ..tenure.id }..=tenure.id);
    let own = view.groups.range(own).filter_map(|(_, group)| group.streams.get(&id));
    own.map(|own| &**own).filter(|own| own.space == space).max_by_key(|own| own.size())
}

/// `base`, ready to follow `tenure`. If that has gone on by a loss since, the purges that `base` awaits
/// never come: the loss lists their texts as missing instead.
fn past_losses(mut base: Stream, tenure: &TenureState) -> Stream {
    let reached = tenure.chain.tenure(base.tip().tenure());
    if !tenure.is_copy() && reached.is_some_and(|it| it.loss != tenure.chain.current().loss) {
        base.cease_to_owe();
    }
    base
}

/// One stream to bring up to its head.
struct Job {
    /// Its place in the outline.
    place: usize,
    tenure: Arc<TenureState>,
    head: Head,
    /// How much of it the sink had when the copy began.
    start: u64,
    folded: Option<Box<Folded>>,
}

impl Job {
    fn lacking(&self) -> u64 {
        (self.head.position + 1).saturating_sub(self.start)
    }

    fn stretch(&self) -> Stretch {
        (self.tenure.id, self.head.stream, self.start..self.head.position + 1)
    }
}

/// The longest first, so that it is not left to finish alone, and enough batches to fill all `lanes`.
fn batches(mut jobs: Vec<Job>, lanes: usize) -> Vec<VecDeque<Job>> {
    jobs.sort_by_key(|job| Reverse(job.lacking()));
    let slots_max = jobs.iter().map(Job::lacking).sum::<u64>().div_ceil(lanes as u64);
    let (mut batches, mut slots) = (Vec::<VecDeque<Job>>::new(), 0);
    for job in jobs {
        slots += job.lacking();
        match batches.last_mut().filter(|_| slots <= slots_max.min(BATCH_SLOTS)) {
            Some(batch) => batch.push_back(job),
            None => {
                slots = job.lacking();
                batches.push([job].into());
            }
        }
    }
    batches
}

pub struct Copier<From, To> {
    pub source: From,
    pub sink: To,
    pub threads: Arc<dyn Threads>,
}

impl<From: Source, To: Sink> Copier<From, To> {
    /// Each of the outline's streams, in order. Those in `folded` have lost a block at the source.
    pub async fn streams(
        self: &Arc<Self>,
        outline: &Outline,
        folded: &BTreeMap<Space, Folded>,
    ) -> Result<Vec<Stream>, CopyError> {
        let job = |(place, (tenure, head)): (usize, (&Arc<TenureState>, &Head))| Job {
            place,
            tenure: tenure.clone(),
            head: *head,
            start: self.sink.base(tenure, head, outline.time).map_or(0, |it| it.size()),
            folded: folded.get(&tenure.space(head.stream)).cloned().map(Box::new),
        };
        let jobs = outline.streams().enumerate().map(job).collect();
        let (copier, now) = (self.clone(), outline.time);
        let batches = stream::iter(batches(jobs, From::STREAMS_AT_ONCE));
        let batches = batches.map(move |batch| copier.clone().batch(batch, now)).boxed();
        let mut streams = batches.buffer_unordered(From::STREAMS_AT_ONCE).try_concat().await?;
        if streams.len() < outline.streams().count() {
            return Err(CopyError::Gone);
        }
        streams.sort_by_key(|(index, _)| *index);
        Ok(streams.into_iter().map(|(_, stream)| stream).collect())
    }

    /// The first part of `positions`, if there are any, and where the next begins.
    pub async fn fetch(
        &self,
        tenure: TenureId,
        stream: StreamId,
        positions: Positions,
    ) -> Result<Option<(Part, u64)>, CopyError> {
        if positions.is_empty() {
            return Ok(None);
        }
        let start = positions.start;
        match self.source.read(tenure, stream, Wanted::Slots(positions)).await? {
            Found::Slots((run, opening)) if run.start == start => {
                let next = start + run.slots.count();
                Ok(Some(((run, opening), next)))
            }
            _ => Err(CopyError::Unsent),
        }
    }

    /// The streams of `jobs`, each with its place. One that has gone is left out, and the others go
    /// on, so that the next try has little left to do.
    async fn batch(
        self: Arc<Self>,
        mut jobs: VecDeque<Job>,
        now: Time,
    ) -> Result<Vec<(usize, Stream)>, CopyError> {
        let (mut streams, mut firsts) = (Vec::new(), VecDeque::new());
        while let Some(job) = jobs.pop_front() {
            if firsts.is_empty() && jobs.front().is_some_and(|next| next.lacking() > 0) {
                let lacking = [&job].into_iter().chain(&jobs).take_while(|it| it.lacking() > 0);
                let stretches = Vec::from_iter(lacking.map(Job::stretch));
                firsts = self.source.first_parts(stretches).await?.into();
            }
            let place = job.place;
            let stream = match firsts.pop_front() {
                Some(None) => Err(CopyError::Gone),
                first => self.stream(job, first.flatten(), now).await,
            };
            if !matches!(stream, Err(CopyError::Gone)) {
                streams.push((place, stream?));
            }
        }
        Ok(streams)
    }

    async fn stream(
        self: &Arc<Self>,
        Job { tenure, head, folded, .. }: Job,
        first: Option<Part>,
        now: Time,
    ) -> Result<Stream, CopyError> {
        let mut refolded = self.refold(&tenure, (head, first), now).await;
        // Each turn mends a block, which may not be the last that the slots cite.
        while matches!(refolded, Err(CopyError::Store(_)))
            && self.mend(&tenure, head.stream).boxed().await?
        {
            refolded = self.refold(&tenure, (head, None), now).await;
        }
        match (refolded, folded) {
            (Err(error), Some(folded)) if !matches!(error, CopyError::NoRoom) => {
                self.clone().take_folded(tenure, head.stream, *folded, now).boxed().await
            }
            (refolded, _) => refolded,
        }
    }

    /// Fetches those blocks of a stream that the sink has found damaged. Returns whether it mended any.
    async fn mend(self: &Arc<Self>, tenure: &TenureState, id: StreamId) -> Result<bool, CopyError> {
        let (space, names, mut has_mended) = (tenure.space(id), (tenure.id.group, id), false);
        let mut damaged = self.sink.archive().damaged();
        damaged.retain(|key| key.space == space);
        for key in damaged {
            let found = self.source.read(tenure.id, id, Wanted::Block(key.index)).await?;
            let (Found::Block(block), copier) = (found, self.clone()) else { continue };
            let store = move || {
                let archive = copier.sink.archive();
                let mut writer = copier.sink.writer(block.slots.0.len())?;
                writer.take(key, names, Some(block))?;
                writer.commit()?;
                Ok::<_, CopyError>(archive.load(key).inspect(|_| archive.mended(key)).is_ok())
            };
            has_mended |= self.threads.bulk(store).await?;
        }
        Ok(has_mended)
    }

    /// The stream up to `head`, as of the log's time `now`. Later parts are fetched and hashed
    /// while an earlier one is folded.
    async fn refold(
        self: &Arc<Self>,
        tenure: &Arc<TenureState>,
        (head, first): (Head, Option<Part>),
        now: Time,
    ) -> Result<Stream, CopyError> {
        let (threads, end) = (&self.threads, head.position + 1);
        let mut stream = self.sink.base(tenure, &head, now).map(|it| past_losses(it, tenure));
        let start = stream.as_ref().map_or(0, Stream::size);
        let group = tenure.id.group;
        let link = |(run, opening)| threads.bulk(move || Ok(Hashed::trusted(group, run, opening)));
        let first = first.filter(|(run, _)| run.start == start);
        let next = start + first.as_ref().map_or(0, |(run, _)| run.slots.count());
        let rest = stream::try_unfold(next, |next| self.fetch(tenure.id, head.stream, next..end));
        let parts = stream::iter(first.map(Ok)).chain(rest);
        let mut parts = parts.map_ok(link).try_buffered(PARTS_AHEAD).boxed();
        let mut next = parts.try_next().await?;
        while let Some(hashed) = next {
            let born = hashed.run().born;
            let base = stream.unwrap_or_else(|| {
                Stream::new(tenure.space(head.stream), group, head.stream, born)
            });
            let (copier, tenure) = (self.clone(), tenure.clone());
            let import = move || copier.import(&tenure, base, hashed, end, now);
            let (imported, fetched) = join(threads.bulk(import), parts.try_next()).await;
            (stream, next) = (Some(imported?), fetched?);
        }
        let whole = stream.filter(|whole| whole.tip().previous() == head.id);
        let whole =
            whole.ok_or_else(|| CopyError::Differs("the copy ends at another head".into()))?;
        if start < end {
            self.sink.finished(&whole, now);
        }
        Ok(whole)
    }

    /// Blocks.
    fn import(
        &self,
        tenure: &TenureState,
        mut stream: Stream,
        hashed: Hashed,
        end: u64,
        now: Time,
    ) -> Result<Stream, CopyError> {
        let archive = self.sink.archive();
        let checked = hashed.beyond(Some(&stream), archive, Reach::Bulk);
        let Checked { run, links, cited } =
            checked.map_err(|error| StoreError::Damaged(error.to_string()))?;
        let live_at = tenure.retries_time(now);
        let imported = stream.import(&tenure.chain, (&run.slots, &links), &cited, live_at, |_| {});
        imported.map_err(|error| CopyError::Differs(error.to_string()))?;
        let bytes = stream.unsaved_bytes();
        if bytes >= if stream.size() == end { FLUSH_BYTES_LAST } else { FLUSH_BYTES } {
            archive.flush(&mut stream, self.sink.writer(bytes)?)?;
            self.sink.stored(&stream, now);
        }
        Ok(stream)
    }

    /// Takes a stream's state on the source's word, with every block that the source has of it.
    async fn take_folded(
        self: Arc<Self>,
        tenure: Arc<TenureState>,
        id: StreamId,
        folded: Folded,
        now: Time,
    ) -> Result<Stream, CopyError> {
        let (source, space) = (&self.source, tenure.space(id));
        let (count, tenure_id) = (folded.blocks(), tenure.id);
        let fetch = |index| async move {
            match source.read(tenure_id, id, Wanted::Block(index)).await? {
                Found::Block(block) => Ok((Key { space, index }, Some(block))),
                Found::Hole => Ok((Key { space, index }, None)),
                Found::Slots(_) => Err(CopyError::Unsent),
            }
        };
        let mut blocks = stream::iter(0..count).map(fetch).buffered(BLOCKS_AHEAD).boxed();
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while let Some((key, block)) = blocks.try_next().await? {
            bytes += block.as_ref().map_or(0, |block| block.slots.0.len());
            batch.push((key, block));
            if bytes >= FLUSH_BYTES || key.index + 1 == count {
                let (batch, bytes) = (std::mem::take(&mut batch), std::mem::take(&mut bytes));
                let copier = self.clone();
                let store = move || {
                    let mut writer = copier.sink.writer(bytes)?;
                    batch
                        .into_iter()
                        .try_for_each(|(key, it)| writer.take(key, (tenure_id.group, id), it))?;
                    Ok::<_, CopyError>(writer.commit()?)
                };
                self.threads.bulk(store).await?;
            }
        }
        let copier = self.clone();
        let restore = move || {
            let archive = copier.sink.archive();
            folded.restore(archive, &tenure, now).inspect(|stream| archive.report_holes(stream))
        };
        Ok(self.threads.bulk(restore).await?)
    }
}
