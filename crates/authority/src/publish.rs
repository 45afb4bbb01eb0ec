//! Turns what the log commits into signed batches for tails and trunks.

use std::sync::Arc;

use futures::future::BoxFuture;
use guildhall_machine::Phase;
use guildhall_machine::history::{PAGE_BYTES_MAX, ReadError, Reader, Stream, stored_slot};
use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::{CommitId, Due, Head, PublicKey, Slot, Statement, StreamId, Tip};
use guildhall_tail::{
    Access, BACKFILL_SLOTS_MAX, BATCH_BYTES_MAX, Backfill, Batch, Feed, Hub, Publisher, Wakes,
};
use guildhall_trunk::{End, Ending};

use crate::{Cut, LocalTenure};

/// What a feed is given in one turn, since all of a replica's feeds wait for it. Turns come every
/// 10 ms, so this is more than any stream commits.
const FILL_BYTES: usize = 2 << 20;

/// The batch that starts at `tip`, of at most about `bytes_max`.
///
/// A withheld slot's proof is its purge, so the batch ends only where no purge is owed: at the
/// first removal there, or else as late as it can. `None` if there is no such place. If it `is_live`,
/// it ends at its last slot that light tails get, so that their frames need no skip after that.
fn build(
    cut: &Cut,
    (stream, reader): (&Stream, &Reader<'_>),
    (tip, is_live): (&Tip, bool),
    bytes_max: usize,
) -> Result<Option<Arc<Batch>>, ReadError> {
    let from = tip.size();
    let slots =
        reader.slots(from..stream.size().min(from + u64::from(PAGE_SLOTS_MAX)), bytes_max)?;
    let (mut owed, mut last, mut last_light) = (None, None, None);
    for (position, slot) in (from..).zip(slots.encoded()) {
        owed = owed.max(Slot::purge_of(slot)).filter(|purge| *purge > position);
        if owed.is_none() {
            last = Some((position, slot));
            if is_live && !Slot::is_skippable(slot) {
                last_light = last;
            }
            if Batch::removed_by(slot).is_some() {
                break;
            }
        }
    }
    let Some((position, slot)) = last_light.or(last) else { return Ok(None) };
    let ids = reader.ids(from..position + 1)?;
    let head = Head { stream: tip.stream(), position, id: CommitId(ids[ids.len() - 1].0) };
    let (id, time) = (cut.group.id(), stored_slot(slot).time());
    let statement = cut.group.tenure.key.sign(Statement::of_tail(id.group, id.number, time, head));
    let slots = slots.slice(0, position + 1 - from);
    let wide = cut.group.group_wide().map_or(stream, Arc::as_ref);
    let warrants =
        reader.warrants((Due::in_tail(id.group, head.stream), wide), [&slots], position)?;
    Ok(Some(Batch::new(tip.clone(), (slots, ids, warrants), statement)))
}

impl LocalTenure {
    pub fn hub(&self) -> Arc<Hub> {
        let state = &self.shard().state;
        state.hubs.get_or_make(self.id, || Hub::publishing(self.clone(), state.fanout.clone()))
    }

    /// One batch from `from`, if `user` may have it.
    pub(crate) async fn batch_for(
        &self,
        cut: &Cut,
        (stream, user): (StreamId, PublicKey),
        from: u64,
    ) -> Option<Arc<Batch>> {
        self.check_blocks(user).ok()?;
        let grant = cut.grant(user, stream)?;
        let batch = self.batch(cut, grant.starting_at(from)?, from, None).await?;
        grant.hidden_before().is_none_or(|it| batch.first_citing(from, it) == from).then_some(batch)
    }

    /// See [`build`]. Also `None` if `from` is not before the head, or is too far behind it.
    /// A feed gives `live`, with a tip that saves finding the one at `from` if it is there.
    async fn batch(
        &self,
        cut: &Cut,
        stream: Arc<Stream>,
        from: u64,
        live: Option<Option<Tip>>,
    ) -> Option<Arc<Batch>> {
        if !(1..=BACKFILL_SLOTS_MAX).contains(&stream.size().saturating_sub(from)) {
            return None;
        }
        let (cut, is_live) = (cut.clone(), live.is_some());
        let tip = live.flatten().filter(|tip| tip.size() == from);
        let read = move |archive: &_, reach| {
            let (reader, end) = (Reader::new(&stream, archive, reach), stream.tip());
            let tip = match &tip {
                Some(tip) => tip,
                None => &Tip::open(end.group(), end.stream(), &reader.opening(from)?)
                    .or(Err(ReadError::Unreadable))?,
            };
            match build(&cut, (&stream, &reader), (tip, is_live), BATCH_BYTES_MAX)? {
                None => build(&cut, (&stream, &reader), (tip, is_live), PAGE_BYTES_MAX),
                batch => Ok(batch),
            }
        };
        self.shard().state.read(read).await.ok()?
    }

    /// The local view, while its tenure may sign what it holds: until it is erased, unless it stopped.
    fn signing(&self) -> Option<Cut> {
        self.glance().filter(|cut| {
            let tenure = &cut.group.tenure;
            tenure.governs() || matches!(tenure.phase, Phase::Released { .. })
        })
    }
}

impl Publisher for LocalTenure {
    fn backfill(&self, stream: StreamId, user: PublicKey, from: u64) -> Backfill {
        let local = self.clone();
        Box::pin(async move { local.batch_for(&local.signing()?, (stream, user), from).await })
    }

    fn size(&self, stream: StreamId) -> u64 {
        self.glance().and_then(|cut| Some(cut.group.streams.get(&stream)?.size())).unwrap_or(0)
    }

    fn fill<'a>(&'a self, feed: &'a Arc<Feed>, wakes: &'a mut Wakes) -> BoxFuture<'a, bool> {
        Box::pin(async move {
            let Some(cut) = self.signing() else { return false };
            let Some(stream) = cut.group.streams.get(&feed.stream) else { return false };
            let mut tip = feed.tip.lock().replace(stream.tip().clone());
            let mut bytes = 0;
            while feed.end() < stream.size() && bytes < FILL_BYTES {
                match self.batch(&cut, stream.clone(), feed.end(), Some(tip.take())).await {
                    Some(batch) => {
                        bytes += batch.runs().map(|(_, slots)| slots.0.len()).sum::<usize>();
                        feed.push(batch, wakes);
                    }
                    None => feed.skip_to(stream.size(), wakes),
                }
            }
            feed.end() < stream.size()
        })
    }

    fn lacks_only_joins(&self, feed: &Feed) -> bool {
        let view = self.shard().view();
        let head = view.groups.get(&self.id).and_then(|group| group.streams.get(&feed.stream));
        // No commit adds more than one member.
        let others = |tip: &Tip| tip.size().wrapping_sub(tip.roots().members);
        head.zip(feed.tip.lock().as_ref()).is_some_and(|(head, filled)| {
            filled.size() == feed.end() && others(head.tip()) == others(filled)
        })
    }

    fn ending(&self) -> Option<Ending> {
        let end = || self.replica().chain_after(self.id).map_or(End::Renew, End::Moved);
        (!self.shard().view().publishes(self.id)).then(|| Ending::Group(end()))
    }

    fn access(&self, user: PublicKey, home: Option<PublicKey>) -> Option<Access> {
        let cut = self.signing()?;
        let may_read = cut.check_relay(user, home).is_ok() && self.check_blocks(user).is_ok();
        let grants = if may_read { cut.terms(user) } else { Vec::new() };
        let offers = if grants.is_empty() { None } else { cut.offers_digest(user) };
        Some(Access { tenure: self.id.number, grants, offers })
    }

    fn may_read(&self, user: PublicKey, home: PublicKey, stream: StreamId, from: u64) -> bool {
        let cut = self.signing().filter(|cut| cut.check_relay(user, Some(home)).is_ok());
        let cut = cut.filter(|_| self.check_blocks(user).is_ok());
        // Whoever was removed and has come back since has a later join.
        cut.and_then(|cut| cut.grant(user, stream)).is_some_and(|it| it.terms().joined < from)
    }
}
