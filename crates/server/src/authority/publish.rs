//! Turns what the log commits into signed batches for open tails.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use guildhall_protocol::limits::{HEARTBEAT_S, PAGE_SLOTS_MAX};
use guildhall_protocol::{ChainPart, Entry, Head, PublicKey, Slot, Slots, StreamId, Tip};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Cut, Seat};
use crate::history::{Archive, Reach, ReadError, Reader, Stream, stored_slot};
use crate::machine::{Changes, Phase, TenureId, View};
use crate::tail::{BACKFILL_SLOTS_MAX, BATCH_BYTES_MAX, Batch, Close, Feed, Hub, Hubs, Source};

/// A busy stream publishes at multiples of this on the wall clock, so that the batches of all busy
/// streams reach a reader in one write.
const TICK_MS: u64 = 50;
/// Each tick costs a packet to every replica of every home, so it doubles up to this while the log
/// lags by half a tick. Otherwise a full link would starve the log's own calls.
const TICK_MS_MAX: u64 = 400;
/// The first commit after a lull this long does not wait for a tick, unless the log lags.
const LULL: Duration = Duration::from_secs(1);
pub const HEARTBEAT: Duration = Duration::from_secs(HEARTBEAT_S);
/// Streams beat at one of so many moments, so that many beats reach a home in one write. All groups
/// share those moments, or a beat's delay would count the hidden circles of its own.
const BEAT_PHASES: u64 = 6;
/// By a wall clock that stands still, the next beat could always be just about due.
const BEAT_GAP_MIN: Duration = Duration::from_secs(1);

/// Tells the hubs of a log what a new view changed.
pub fn wake_tails(hubs: &Hubs<TenureId>, view: &View, changes: &Changes) {
    if changes.reset {
        hubs.renew_all();
    }
    let mut last: Option<(TenureId, Option<Arc<Hub>>)> = None;
    for (id, stream) in &changes.streams {
        last = last.filter(|(last, _)| last == id).or_else(|| Some((*id, hubs.get(id))));
        last.iter().flat_map(|(_, hub)| hub).for_each(|hub| hub.stir(stream));
    }
    for (id, notice) in &changes.notices {
        if let (Some(hub), Some(group)) = (hubs.get(id), view.groups.get(id)) {
            hub.notify(*notice, group.member(&notice.user).and_then(|member| member.profile.home));
        }
    }
    let ended = |id: &&TenureId| !view.groups.get(*id).is_some_and(|group| group.charge.governs());
    changes
        .phases
        .iter()
        .filter(ended)
        .filter_map(|id| hubs.get(id))
        .for_each(|hub| hub.stir_all());
}

/// The batch that starts at `from`, which is before the head. `None` if it would hold a withheld
/// slot without its purge: only a page can carry that proof. A `tip` at `from` saves finding it.
fn build(
    cut: &Cut,
    stream: &Stream,
    (from, tip): (u64, Option<Tip>),
    archive: &Archive,
    reach: Reach,
) -> Result<Option<Arc<Batch>>, ReadError> {
    let reader = Reader::new(stream, archive, reach);
    let slots =
        reader.slots(from..stream.size().min(from + u64::from(PAGE_SLOTS_MAX)), BATCH_BYTES_MAX)?;
    let (mut end, mut removed, mut purge, mut time) = (from, None, None, 0);
    for slot in slots.encoded() {
        (end, purge) = (end + 1, purge.max(Slot::purge_of(slot)));
        time = Slot::plain_time(slot).unwrap_or_else(|| {
            let slot = stored_slot(slot);
            removed = slot.entry().and_then(Entry::removes);
            slot.time()
        });
        if removed.is_some() {
            break;
        }
    }
    if purge >= Some(end) {
        return Ok(None);
    }
    let tip = match tip.filter(|tip| tip.size() == from) {
        None => Tip::open(stream.tip().group(), stream.tip().stream(), &reader.opening(from)?).ok(),
        tip => tip,
    };
    let head = Head { stream: stream.tip().stream(), position: end - 1, id: reader.id(end - 1)? };
    // The time is the commit's own: no quorum has said that this head is the latest.
    let statement = Cut { time, group: cut.group.clone() }.sign(None, vec![head], Vec::new());
    Ok(Some(Batch::new(from, slots.slice(0, end - from), statement, removed, tip)))
}

impl Seat {
    pub fn hub(&self) -> Arc<Hub> {
        self.shard().holdings.hubs.get_or_make(self.id, &self.server.wakes, || self.clone()).0
    }

    /// See [`build`]. Also `None` if `from` is not before the head, or is too far behind it.
    pub async fn batch(&self, cut: &Cut, stream: Arc<Stream>, from: u64) -> Option<Arc<Batch>> {
        self.batch_after(cut, stream, (from, None)).await
    }

    async fn batch_after(
        &self,
        cut: &Cut,
        stream: Arc<Stream>,
        (from, tip): (u64, Option<Tip>),
    ) -> Option<Arc<Batch>> {
        if !(1..=BACKFILL_SLOTS_MAX).contains(&stream.size().saturating_sub(from)) {
            return None;
        }
        let cut = cut.clone();
        self.shard()
            .holdings
            .read(move |archive, reach| build(&cut, &stream, (from, tip.clone()), archive, reach))
            .await
            .ok()?
    }

    fn tick_ms(&self) -> u64 {
        let ticks = (2 * self.shard().log.lag().as_millis() as u64).div_ceil(TICK_MS);
        (TICK_MS * ticks.next_power_of_two()).min(TICK_MS_MAX)
    }

    fn next_beat(&self, stream: StreamId) -> Instant {
        let period_ms = HEARTBEAT.as_millis() as u64;
        let phase_ms = u64::from(stream.0[0]) % BEAT_PHASES * period_ms / BEAT_PHASES;
        Instant::now() + Duration::from_millis(self.ms_to_next(period_ms, phase_ms))
    }

    /// The wait until the wall clock, put forward by `phase_ms`, next shows a multiple of the period.
    fn ms_to_next(&self, period_ms: u64, phase_ms: u64) -> u64 {
        period_ms - (self.server.host.clock.wall().as_millis() as u64 + phase_ms) % period_ms
    }

    /// The wait for the last tick within `pace`, or else for the next.
    fn until_tick(&self, pace: Duration) -> Duration {
        let tick_ms = self.tick_ms();
        let next_ms = self.ms_to_next(tick_ms, 0);
        let more_ms = (pace.as_millis() as u64).saturating_sub(next_ms) / tick_ms * tick_ms;
        Duration::from_millis(next_ms + more_ms)
    }

    /// Fills `feed` until nobody reads it, or returns how it ends.
    async fn publish(&self, hub: &Hub, feed: &Feed) -> Option<Close> {
        let (mut beat_due, mut busy_until) = (self.next_beat(feed.stream), Instant::now());
        let mut tip = None;
        while !hub.retire(feed) {
            let beating = Instant::now() >= beat_due;
            if beating && self.shard().log.confirm().await.is_err() {
                return Some(Close::Renew);
            }
            let ended = || {
                Some(
                    self.server
                        .redirect(self.id)
                        .map_or_else(|early| Close::Sealed(early.0), |()| Close::Renew),
                )
            };
            let Some(cut) = self.glance() else { return ended() };
            let Some(stream) = cut.group.streams.get(&feed.stream) else { return ended() };
            let is_behind = feed.end() < stream.size();
            while feed.end() < stream.size() {
                match self.batch_after(&cut, stream.clone(), (feed.end(), tip.take())).await {
                    Some(batch) => feed.push(batch),
                    None => feed.skip_to(stream.size()),
                }
            }
            tip = Some(stream.tip().clone());
            if !cut.group.charge.governs() {
                let is_sealed = matches!(cut.group.charge.phase, Phase::Released { .. });
                return if is_sealed { ended() } else { Some(Close::Renew) };
            }
            if beating {
                beat_due = self.next_beat(feed.stream).max(Instant::now() + BEAT_GAP_MIN);
                let statement = cut.sign(None, vec![stream.head().head()], Vec::new());
                feed.push(Batch::new(stream.size(), Slots::default(), statement, None, None));
            }
            drop(cut);
            if beating || is_behind {
                feed.wake();
            }
            if is_behind {
                busy_until = Instant::now() + LULL;
            }
            let is_stirred = timeout_at(beat_due, feed.stirred.notified()).await.is_ok();
            if is_stirred
                && (Instant::now() < busy_until || self.tick_ms() > TICK_MS)
                && self.glance().is_some_and(|cut| cut.group.charge.governs())
            {
                sleep(self.until_tick(feed.pace())).await;
            }
        }
        None
    }
}

impl Source for Seat {
    fn fill(&self, hub: Arc<Hub>, feed: Arc<Feed>) {
        let seat = self.clone();
        self.server.spawn(async move {
            if let Some(close) = seat.publish(&hub, &feed).await {
                hub.close(&feed, close);
            }
        });
    }

    fn backfill(
        &self,
        stream: StreamId,
        user: PublicKey,
        from: u64,
    ) -> BoxFuture<'static, Option<Arc<Batch>>> {
        let seat = self.clone();
        Box::pin(async move {
            let cut = seat.glance()?;
            seat.batch(&cut, cut.grant(user, stream)?.starting_at(from)?, from).await
        })
    }

    fn chain_after(&self, _: u32) -> Option<ChainPart> {
        None
    }
}
