//! History that has crossed a home's trunk, in pages or in batches, kept so that the authority
//! need not send it again. Members who come back ask for what the home followed meanwhile.
//!
//! The authority still decides every answer, after a quorum round. The home says which positions
//! it holds, and the authority leaves out those that this reader may see and no purge has touched.
//! So a cached page obeys floors, removals and purges by the authority's own check. The answer has
//! a digest of what it leaves out, so pieces outlast a handoff and no tenure need trust another's.

use std::sync::Arc;
use std::time::Duration;

use guildhall_machine::history::{BLOCK_SLOTS, block_positions, blocks_of};
use guildhall_protocol::tree::SIZE_MAX;
use guildhall_protocol::verify::{AuthorCheck, Verifier};
use guildhall_protocol::{
    Ask, Chain, Claim, GroupId, Positions, Signed, Slots, Span, Statement, StreamId,
    StreamSnapshot, Want,
};
use guildhall_tail::Feed;
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache as Lru;
use tokio::time::Instant;

/// The cache is in memory only, so purged text never reaches a home's disk.
const CACHE_BYTES: u64 = 128 << 20;
/// Slots go when the authority has not vouched for them for this long, and any purged text with them.
pub const VOUCHED_AGE_MAX: Duration = Duration::from_secs(40);

/// One whole block.
struct Piece {
    slots: Slots,
    vouched: Instant,
    /// If it came in batches.
    lease: Option<Lease>,
}

/// When a stream was last followed on, with no gap and no purge since some pieces came.
#[derive(Clone)]
pub struct Lease(Arc<Mutex<Instant>>);

impl Lease {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    pub fn renew(&self) {
        *self.0.lock() = Instant::now();
    }
}

#[derive(Clone)]
struct BySize;

impl<K> Weighter<K, Arc<Piece>> for BySize {
    fn weight(&self, _: &K, piece: &Arc<Piece>) -> u64 {
        piece.slots.0.len() as u64 + 256
    }
}

/// A commit id covers its author's signature, which each reader checks.
struct LinksOnly;

impl AuthorCheck for LinksOnly {
    fn check(&self, _: &[Claim]) -> bool {
        true
    }
}

/// The whole blocks in `span`, each with its first position.
fn whole_blocks(span: &Span) -> impl Iterator<Item = (u64, Slots)> {
    let first = span.opening.position;
    let start = first.min(SIZE_MAX).next_multiple_of(BLOCK_SLOTS);
    let mut rest = span.slots.slice(start.saturating_sub(first), u64::MAX);
    (start..).step_by(BLOCK_SLOTS as usize).map_while(move |start| {
        let block = rest.slice(0, BLOCK_SLOTS);
        rest = Slots(rest.0.slice(block.0.len()..));
        (block.count() == BLOCK_SLOTS).then_some((start, block))
    })
}

/// None for a window of messages, which its stream's screen serves.
pub fn blocks_wanted(want: &Want) -> Positions {
    if want.window.skips() { 0..0 } else { blocks_of(&want.window.within(0..SIZE_MAX)) }
}

/// By the stream and the block.
pub struct Cache(Lru<(GroupId, StreamId, u64), Arc<Piece>, BySize>);

impl Cache {
    /// `sized` gives its size from the full one.
    pub fn new(sized: impl Fn(u64) -> u64) -> Self {
        Self(Lru::with_weighter(1024, sized(CACHE_BYTES), BySize))
    }

    pub fn block(&self, group: GroupId, stream: StreamId, index: u64) -> Option<Slots> {
        self.0.get(&(group, stream, index)).map(|piece| piece.slots.clone())
    }

    /// The slots before `end` that the answer to `want` may need, ascending.
    pub fn runs_for(&self, group: GroupId, want: &Want, end: u64) -> Vec<(Positions, Slots)> {
        let run = |index: u64| {
            let positions = index * BLOCK_SLOTS..end.min((index + 1) * BLOCK_SLOTS);
            let count = positions.end.checked_sub(positions.start).filter(|count| *count > 0)?;
            let slots = self.block(group, want.stream, index)?;
            Some((positions, if count < BLOCK_SLOTS { slots.slice(0, count) } else { slots }))
        };
        blocks_wanted(want).filter_map(run).collect()
    }

    /// Drops what [`Self::runs_for`] would give.
    pub fn forget(&self, group: GroupId, want: &Want) {
        blocks_wanted(want).for_each(|index| drop(self.0.remove(&(group, want.stream, index))));
    }

    pub fn forget_group(&self, group: GroupId) {
        self.0.retain(|(of, ..), _| *of != group);
    }

    /// Keeps the blocks that lie within `positions` of `feed`, for as long as `lease` is renewed.
    pub fn keep_followed(&self, group: GroupId, feed: &Feed, positions: Positions, lease: &Lease) {
        for index in positions.start.div_ceil(BLOCK_SLOTS)..positions.end / BLOCK_SLOTS {
            if let Some(slots) = feed.slots(block_positions(index)) {
                let piece = Piece { slots, vouched: Instant::now(), lease: Some(lease.clone()) };
                self.0.insert((group, feed.stream, index), Arc::new(piece));
            }
        }
    }

    /// Keeps the whole blocks of the page that answers `ask`, a read of `stream`. The answer is
    /// verified unless they are all here already.
    pub fn keep(
        &self,
        chain: &Chain,
        (ask, stream): (&Ask, StreamId),
        statement: &Signed<Statement>,
        parts: &[StreamSnapshot],
    ) {
        let Some(page) = parts.first().and_then(|part| part.page.as_ref()) else { return };
        let key = |start: u64| (chain.group(), stream, start / BLOCK_SLOTS);
        let with_held = |(start, block): (u64, Slots)| {
            (start, self.0.peek(&key(start)).filter(|held| held.slots == block), block)
        };
        let blocks = Vec::from_iter(whole_blocks(&page.span).map(with_held));
        let verifier = Verifier { chain, authors: &LinksOnly };
        if blocks.iter().any(|(_, held, _)| held.is_none())
            && verifier.snapshot(ask, &[], statement.clone(), parts).is_err()
        {
            return;
        }
        for (start, held, block) in blocks {
            let lease = held.as_ref().and_then(|held| held.lease.clone());
            // A copy, so that the rest of the answer is not kept alive with it.
            let slots = held.map_or_else(|| Slots(block.0.to_vec().into()), |it| it.slots.clone());
            self.0.insert(key(start), Arc::new(Piece { slots, vouched: Instant::now(), lease }));
        }
    }

    pub fn sweep(&self) {
        self.0.retain(|_, piece| {
            let renewed = piece.lease.as_ref().map_or(piece.vouched, |lease| *lease.0.lock());
            piece.vouched.max(renewed).elapsed() < VOUCHED_AGE_MAX
        });
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{Content, Entry, Slot, Tip};

    use super::*;

    #[test]
    fn a_page_that_does_not_verify_is_not_kept() {
        use guildhall_machine::fixture::{OWNER, TENURE, chain, key};
        use guildhall_protocol::{MapProof, Operation, Page, Tagged, Window};

        let (chain, cache) = (chain(), Cache::new(|full| full));
        let (group, stream) = (chain.group(), chain.group().stream());
        let want = Want { stream, known: None, window: Window::From { start: 0, count: 64 } };
        let (user, operation) = (key(OWNER).public(), Operation::Read(want));
        let ask = Ask {
            group,
            tenure: 0,
            record: None,
            user,
            via: None,
            nonce: [0; 16],
            expires: 0,
            operation,
            certificate: None,
            extensions: <_>::default(),
        };
        let (request, heads, verdicts) = (Some(ask.digest()), Vec::new(), Vec::new());
        let statement = Statement {
            group,
            tenure: 0,
            time: 0,
            request,
            heads,
            verdicts,
            extensions: <_>::default(),
        };
        let entry = Entry::sign(&key(OWNER), group, stream, [0; 16], 0, Content::Leave);
        let slots = Slots::from_iter(&vec![Slot::Full { time: 0, entry, changes: Vec::new() }; 64]);
        let opening = Tip::start(group, stream, 0).opening();
        let span = Span { opening, slots, closing: Vec::new() };
        assert_eq!(whole_blocks(&span).count(), 1);
        let part = StreamSnapshot {
            warrants: Vec::new(),
            head: None,
            settings: Arc::default(),
            membership: MapProof(Vec::new()),
            seal: None,
            known: None,
            below_floor: None,
            page: Some(Page { span, skips: <_>::default(), purges: Vec::new() }),
        };
        cache.keep(&chain, (&ask, stream), &key(TENURE).sign(statement), &[part]);
        assert!(cache.runs_for(group, &want, u64::MAX).is_empty());
    }
}
