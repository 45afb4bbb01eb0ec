//! History that a home has passed on, kept so that the authority need not send it again.
//!
//! The authority still decides every answer, after a quorum round. The home says which positions
//! it holds, and the authority leaves out those that this reader may see and no purge has touched.
//! So a cached page obeys floors, removals and purges by the authority's own check.
//! It holds only slots that link to a head of the tenure in their key.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::SWEEP_PERIOD;
use guildhall_machine::TenureId;
use guildhall_machine::history::BLOCK_SLOTS;
use guildhall_protocol::tree::SIZE_MAX;
use guildhall_protocol::verify::{AuthorCheck, Verifier};
use guildhall_protocol::{
    Ask, Chain, Claim, Positions, Signed, Slots, Span, Statement, StreamId, StreamSnapshot, Want,
};
use quick_cache::Weighter;
use quick_cache::sync::Cache as Lru;
use tokio::time::Instant;

/// The cache is in memory only, so purged text never reaches a home's disk.
const CACHE_BYTES: u64 = 128 << 20;
/// A piece goes when the authority has not vouched for it for this long, and any purged text with it.
const PIECE_AGE: Duration = Duration::from_secs(40);

/// One whole block.
pub struct Piece {
    start: u64,
    slots: Slots,
    vouched: Instant,
}

impl Piece {
    pub fn positions(&self) -> Positions {
        self.start..self.start + BLOCK_SLOTS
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

pub struct Cache(Lru<(TenureId, StreamId, u64), Arc<Piece>, BySize>);

impl Default for Cache {
    fn default() -> Self {
        Self(Lru::with_weighter(1024, CACHE_BYTES, BySize))
    }
}

impl Cache {
    /// The pieces that the answer to `want` may need, ascending.
    pub fn pieces_for(&self, tenure: TenureId, want: &Want) -> Vec<Arc<Piece>> {
        let positions = want.window.within(0..SIZE_MAX);
        let blocks = positions.start / BLOCK_SLOTS..positions.end.div_ceil(BLOCK_SLOTS);
        blocks.filter_map(|index| self.0.get(&(tenure, want.stream, index))).collect()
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
        let tenure = TenureId::current(chain);
        let key = |start: u64| (tenure, stream, start / BLOCK_SLOTS);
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
            // A copy, so that the rest of the answer is not kept alive with it.
            let slots = held.map_or_else(|| Slots(block.0.to_vec().into()), |it| it.slots.clone());
            self.0.insert(key(start), Arc::new(Piece { start, slots, vouched: Instant::now() }));
        }
    }

    pub async fn sweep(&self) {
        loop {
            tokio::time::sleep(SWEEP_PERIOD).await;
            self.0.retain(|_, piece| piece.vouched.elapsed() < PIECE_AGE);
        }
    }
}

/// Undoes [`guildhall_trunk::thin`]. `None` if a gap is not one of `pieces`' to fill.
pub fn fill(span: &mut Span, gaps: &[Positions], pieces: &[Arc<Piece>]) -> Option<()> {
    let (mut parts, mut position, mut sent) =
        (Vec::new(), span.opening.position, span.slots.clone());
    for gap in gaps {
        let covers =
            |piece: &&Arc<Piece>| piece.start <= gap.start && gap.end <= piece.positions().end;
        let piece = pieces.iter().find(covers)?;
        let before = sent.slice(0, gap.start.checked_sub(position)?);
        let held = piece.slots.slice(gap.start - piece.start, gap.end.checked_sub(gap.start)?);
        sent = Slots(sent.0.slice(before.0.len()..));
        parts.extend([before.0, held.0]);
        position = gap.end;
    }
    if !parts.is_empty() {
        parts.push(sent.0);
        span.slots = Slots(parts.concat().into());
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{Content, Entry, GroupId, Hash, Opening, SecretKey, Slot, Tip};
    use guildhall_trunk::thin;

    use super::*;

    #[test]
    fn a_thinned_page_is_filled_to_what_the_authority_has_and_never_with_purged_text() {
        let (group, key) = (GroupId::ZERO, SecretKey::from_seed([1; 32]));
        let message = |position: u64| {
            let body = position.to_string().into();
            let content = Content::Message { content_type: "text/plain".into(), body };
            let entry = Entry::sign(&key, group, group.stream(), [0; 16], 0, content);
            Slot::Full { time: 0, entry, changes: Vec::new() }
        };
        let mut slots = Vec::from_iter((0..300).map(message));
        let pieces = [0, 64, 192].map(|start| {
            let slots = Slots::from_iter(&slots).slice(start, BLOCK_SLOTS);
            Arc::new(Piece { start, slots, vouched: Instant::now() })
        });
        slots[70] = Slot::Withheld { time: 0, author: Hash::ZERO, entry: Hash::ZERO, purge: 400 };
        let opening = Opening { position: 10, ..Tip::start(group, group.stream(), 0).opening() };
        let whole = Span { opening, slots: Slots::from_iter(&slots[10..]), closing: Vec::new() };

        let mut span = whole.clone();
        let gaps = thin(&mut span, &pieces.each_ref().map(|piece| piece.positions()));
        assert_eq!(gaps, [10..64, 64..70, 71..128, 192..256]);
        assert_eq!(fill(&mut span.clone(), &gaps, &pieces[..2]), None);
        assert_eq!((fill(&mut span, &gaps, &pieces), span), (Some(()), whole));
    }

    #[test]
    fn a_page_that_does_not_verify_is_not_kept() {
        use guildhall_machine::fixture::{OWNER, TENURE, chain, key};
        use guildhall_protocol::{MapProof, Operation, Page, Tagged, Window};

        let (chain, cache) = (chain(), Cache::default());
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
        };
        let (request, heads, verdicts) = (Some(ask.digest()), Vec::new(), Vec::new());
        let statement = Statement { group, tenure: 0, time: 0, request, heads, verdicts };
        let entry = Entry::sign(&key(OWNER), group, stream, [0; 16], 0, Content::Leave);
        let slots = Slots::from_iter(&vec![Slot::Full { time: 0, entry, changes: Vec::new() }; 64]);
        let opening = Tip::start(group, stream, 0).opening();
        let span = Span { opening, slots, closing: Vec::new() };
        assert_eq!(whole_blocks(&span).count(), 1);
        let part = StreamSnapshot {
            head: None,
            settings: Arc::default(),
            membership: MapProof(Vec::new()),
            seal: None,
            known: None,
            page: Some(Page { span, purges: Vec::new() }),
        };
        cache.keep(&chain, (&ask, stream), &key(TENURE).sign(statement), &[part]);
        assert!(cache.pieces_for(TenureId::current(&chain), &want).is_empty());
    }
}
