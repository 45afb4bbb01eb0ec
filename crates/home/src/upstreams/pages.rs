//! Passes a read up its trunk, so that a block crosses once however many users want it at once.
//!
//! A read names as held both what the home has and what earlier reads are bringing. It waits for
//! those only once its own answer has left them out. So it takes one round trip, and a reader who
//! is refused learns nothing of what others are reading.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use guildhall_link::decode_frame;
use guildhall_machine::TenureId;
use guildhall_machine::history::{BLOCK_SLOTS, block_positions, blocks_of};
use guildhall_protocol::tree::SIZE_MAX;
use guildhall_protocol::{Frame, Positions, Problem, Want};
use guildhall_trunk::{Down, Held, HeldStream, Kept, Thin};
use metrics::counter;

use super::Upstreams;
use super::answers::{Passing, Snapshot};
use super::cache::blocks_wanted;
use super::coming::{Claim, Origin};

enum Outcome {
    Whole(Bytes),
    /// Another read has not brought what this one counted on, among these positions. A page may
    /// stop far short of its window, so they are all that the second try waits for, or claims.
    Short(Positions),
    /// What the home held is not what the authority has.
    Misfit,
}

/// The blocks that `want` touches, and that `kept` has nothing of.
fn lacking(want: &Want, kept: &Kept) -> Vec<u64> {
    let is_lacking = |block: &u64| {
        let Positions { start, end } = block_positions(*block);
        kept.runs.iter().all(|(run, _)| run.end <= start || end <= run.start)
    };
    blocks_wanted(want).filter(is_lacking).collect()
}

/// The blocks that lie wholly within `positions`. No others are kept.
fn whole_blocks(Positions { start, end }: Positions) -> Positions {
    start.div_ceil(BLOCK_SLOTS)..end / BLOCK_SLOTS
}

/// Whether each block of `want` that can be kept is `held`, up to the end of the stream's screen.
pub(super) fn has_all(want: &Want, held: &HeldStream) -> bool {
    let screen = held.runs.last().filter(|_| held.settings.is_some());
    let mut blocks = whole_blocks(want.window.within(0..screen.map_or(SIZE_MAX, |it| it.end)));
    blocks.all(|block| held.runs.iter().any(|run| run.contains(&(block * BLOCK_SLOTS))))
}

impl Passing<'_> {
    fn origin(&self, want: &Want) -> Origin {
        let tenure = TenureId { group: self.ask.group, number: self.tenure };
        (self.upstream.authority(), tenure, want.stream)
    }
}

impl Upstreams {
    /// `None` if the answer could not be made whole.
    pub(super) async fn read(
        self: &Arc<Self>,
        passing: &Passing<'_>,
        want: Want,
    ) -> Result<Option<Bytes>, Problem> {
        let mut needed = None;
        loop {
            let missed = match self.ask_for_page(passing, want, needed).await? {
                Outcome::Whole(answer) => return Ok(Some(answer)),
                Outcome::Misfit => return Ok(None),
                Outcome::Short(missed) => missed,
            };
            counter!("guildhall_trunk_asks_repeated_total").increment(1);
            self.let_others_bring(passing, want, &missed).await;
            needed = Some(missed);
        }
    }

    /// Waits for as long as other reads keep bringing blocks of `want` that are `needed`.
    async fn let_others_bring(&self, passing: &Passing<'_>, want: Want, needed: &Positions) {
        let mut lacked = usize::MAX;
        loop {
            let mut blocks = lacking(&want, &self.kept_for(passing, &want));
            blocks.retain(|block| blocks_of(needed).contains(block));
            if blocks.len() >= std::mem::replace(&mut lacked, blocks.len()) {
                return;
            }
            join_all(self.coming.arrivals(passing.origin(&want), &blocks)).await;
        }
    }

    async fn ask_for_page(
        self: &Arc<Self>,
        passing: &Passing<'_>,
        want: Want,
        needed: Option<Positions>,
    ) -> Result<Outcome, Problem> {
        // What the home holds is looked at last, since the reads ahead of this one add to it.
        let turn = passing.upstream.turn(passing.class, Some(passing.ask.group)).await?;
        let mut kept = self.kept_for(passing, &want);
        let counts_on_others = needed.is_none() && !passing.is_repeated;
        let whole = whole_blocks(needed.unwrap_or(want.window.within(0..SIZE_MAX)));
        let (claim, mut awaited) =
            self.coming.claim(passing.origin(&want), lacking(&want, &kept), whole);
        if !counts_on_others || self.is_past(passing) {
            awaited.clear();
        }
        let mut held = kept.held(false);
        held.runs.extend(awaited.keys().copied().map(block_positions));
        held.runs.sort_by_key(|run| run.start);
        let held =
            Held { trunk: None, streams: BTreeMap::from([(want.stream, held)]), ..Held::default() };
        let answer = passing.send(turn, held).await?;
        let Some((Down::Thin(thin), additions)) = Down::with_additions(&answer) else {
            // A sibling has made it whole, or it is no page.
            let (keep, whole) = (self.keeper(passing, want, claim), answer.clone());
            let take = async move {
                if let Ok(Frame::Snapshot { statement, streams }) = decode_frame(&whole) {
                    keep(&(statement, streams));
                }
            };
            self.base.serving.host.threads.history(take).await;
            return Ok(Outcome::Whole(answer));
        };
        let gaps = Vec::from_iter(thin.gaps().flat_map(|(_, gaps)| gaps.to_vec()));
        let gaps_end = gaps.last().map_or(0, |gap| gap.end);
        for gap in gaps {
            let block = gap.start / BLOCK_SLOTS;
            let Some(arrival) = awaited.remove(&block) else { continue };
            let _ = arrival.await;
            let slots = self.cache.block(passing.ask.group, want.stream, block);
            match slots.filter(|_| !self.is_past(passing)) {
                Some(slots) => kept.runs.push((block_positions(block), slots)),
                None => return Ok(Outcome::Short(gap.start..gaps_end)),
            }
        }
        let whole = self.fill_page(passing, (want, kept), *thin, claim).await;
        Ok(whole.map_or(Outcome::Misfit, |it| Outcome::Whole(additions.added_to(it))))
    }

    /// What keeps a whole page's blocks, and then gives up the `claim` on them.
    fn keeper(
        self: &Arc<Self>,
        passing: &Passing,
        want: Want,
        claim: Claim,
    ) -> impl FnOnce(&Snapshot) + use<> {
        let (this, ask, is_past) = (self.clone(), passing.ask.clone(), self.is_past(passing));
        move |(statement, streams)| {
            if want.window.skips() {
                let feed = this.hubs.get(&ask.group).and_then(|hub| hub.feed(want.stream));
                if let Some(feed) = feed.filter(|_| !is_past)
                    && let Some((head, part)) = statement.value.heads.first().zip(streams.first())
                    && let Some(page) = &part.page
                {
                    this.screens.take_messages(ask.group, &feed, head, (&want, page));
                }
            } else if let Some(known) = this.base.directory.known(ask.group) {
                this.cache.keep(&known.chain, (&ask, want.stream), statement, streams);
            }
            drop(claim);
        }
    }

    /// Makes the answer whole, and keeps it.
    async fn fill_page(
        self: &Arc<Self>,
        passing: &Passing<'_>,
        (want, kept): (Want, Kept),
        thin: Thin,
        claim: Claim,
    ) -> Option<Bytes> {
        let keep = self.keeper(passing, want, claim);
        let fill = async move {
            let gaps = thin.gaps().flat_map(|(_, gaps)| gaps);
            let hits = gaps.fold(0, |sum: u64, it| sum.wrapping_add(it.end.wrapping_sub(it.start)));
            let whole = thin.fill([(want.stream, kept)].into())?;
            counter!("guildhall_cached_slots_served_total").increment(hits);
            keep(&whole);
            let (statement, streams) = whole;
            Some(Frame::Snapshot { statement, streams }.to_bytes())
        };
        self.base.serving.host.threads.history(fill).await
    }
}
