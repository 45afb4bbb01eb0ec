//! A stream's newest messages as a home keeps them, with the skips between, and what that spares a
//! page of messages.

use bytes::Bytes;
use guildhall_protocol::{Hash, Page, Positions, Skips, Slot, Slots, Tag, decode, hash};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// So many slots are kept for first screens, and more once a reader has asked for older ones.
const SLOTS_MIN: usize = 128;
const BYTES_MAX: usize = 768 << 10;
/// What a map takes for each slot or skip.
const ITEM_BYTES: usize = 96;

/// What a home has of one stream's [`Messages`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldMessages {
    /// Every slot in here that is neither skippable nor purged.
    slots: Positions,
    /// Every skip in here that lies between two slots which are not skippable.
    skips: Positions,
}

/// What is left out of a page of messages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LeftOut {
    /// Ascending. Each stands for all of the page's slots within it.
    slots: Vec<Positions>,
    skips: Positions,
}

/// See the module. Cloning is cheap, and the clone never changes.
#[derive(Clone, Debug, Default)]
pub struct Messages {
    held: HeldMessages,
    /// Encoded, by position.
    slots: OrdMap<u64, Bytes>,
    /// Packed, with their ends, by their starts.
    skips: OrdMap<u64, (u64, Bytes)>,
    bytes: usize,
    slots_wanted: usize,
    /// An answer from before this may hold text that has been purged.
    last_purge: u64,
}

/// The part of `page` from its first slot that is not skippable to its last.
fn inner(page: &Page) -> Positions {
    let mut slots = page.slots().peekable();
    slots.next_if(|(_, first)| Slot::is_skippable(first));
    let Some(&(start, _)) = slots.peek() else { return 0..0 };
    let end = |(position, _): (u64, _)| position.saturating_add(1);
    let (before, last) = slots.fold((None, None), |(_, last), slot| (last, Some(slot)));
    start..last.filter(|(_, slot)| !Slot::is_skippable(slot)).or(before).map_or(start, end)
}

/// Stands for the slots and the skips of `page` between servers.
pub(super) fn digest(page: &Page) -> Hash {
    hash(Tag::Server, &(&page.span.slots, &page.skips))
}

fn pack(packed: &mut Vec<u8>, slot: &[u8]) {
    packed.extend((slot.len() as u16).to_le_bytes());
    packed.extend_from_slice(slot);
}

impl HeldMessages {
    /// Takes out of `page` what the home holds, unless it is withheld now.
    pub(super) fn cut(&self, page: &mut Page) -> LeftOut {
        let (inner, mut sent) = (inner(page), Vec::new());
        let (mut gaps, mut is_in_gap) = (Vec::<Positions>::new(), false);
        for (position, slot) in page.slots() {
            let is_held = inner.contains(&position)
                && self.slots.contains(&position)
                && Slot::purge_of(slot).is_none();
            match gaps.last_mut() {
                _ if !is_held => pack(&mut sent, slot),
                Some(gap) if is_in_gap => gap.end = position + 1,
                _ => gaps.push(position..position + 1),
            }
            is_in_gap = is_held;
        }
        let skips = inner.start.max(self.skips.start)..inner.end.min(self.skips.end);
        let unheld = page.skips.packed().filter(|(positions, _)| !skips.contains(&positions.start));
        page.skips = Skips(Vec::from_iter(unheld.map(|(_, skip)| skip)).concat().into());
        page.span.slots = Slots(sent.into());
        LeftOut { slots: gaps, skips }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }
}

impl Messages {
    pub(super) fn held(&self) -> &HeldMessages {
        &self.held
    }

    /// How far the stream has been followed, if anything is kept.
    pub fn end(&self) -> Option<u64> {
        Some(self.held.slots.end).filter(|end| *end > 0)
    }

    /// About the memory that it takes.
    pub fn size_bytes(&self) -> usize {
        self.bytes
    }

    /// Undoes [`HeldMessages::cut`]. `None` if a slot is missing.
    pub(super) fn splice(&self, page: &mut Page, left_out: &LeftOut) -> Option<()> {
        let (sent, sent_skips) = (page.span.slots.clone(), page.skips.clone());
        let (mut sent, mut sent_skips) = (sent.encoded(), sent_skips.packed().peekable());
        let [mut slots, mut skips] = [(); 2].map(|()| Vec::with_capacity(self.bytes.min(16 << 10)));
        let (mut gaps, mut position) =
            (left_out.slots.iter().peekable(), page.span.opening.position);
        loop {
            gaps.next_if(|gap| gap.end <= position);
            let slot = match gaps.peek().is_some_and(|gap| gap.start <= position) {
                true => Some(&self.slots.get(&position)?[..]),
                false => sent.next(),
            };
            let Some(slot) = slot else { break };
            pack(&mut slots, slot);
            position = position.checked_add(1)?;
            let held = || self.skips.get(&position).filter(|_| left_out.skips.contains(&position));
            let skip = sent_skips.next_if(|it| it.0.start == position).map(|it| (it.0.end, it.1));
            if let Some((end, skip)) = skip.or_else(|| held().map(|it| (it.0, &it.1[..]))) {
                skips.extend_from_slice(skip);
                position = position.max(end);
            }
        }
        (page.span.slots, page.skips) = (Slots(slots.into()), Skips(skips.into()));
        Some(())
    }

    /// Keeps a page of messages that came under `head`, if it adjoins the rest or ends the stream.
    pub fn take_page(&mut self, page: &Page, head: u64) {
        let positions = page.positions();
        if positions.start > self.held.slots.end && positions.end > head {
            self.follow(positions.end..positions.end, []);
        }
        let Positions { start, end } = self.held.slots;
        if positions.end < start || end < positions.start {
            return;
        }
        if positions.start < start && self.last_purge <= head {
            let older = page.slots().take_while(|(position, _)| *position < start);
            older.for_each(|(position, slot)| self.insert(position, slot));
            (self.held.slots.start, self.slots_wanted) = (positions.start, self.slots.len());
            // Any of those may be one.
            self.last_purge = self.last_purge.max(start - 1);
        }
        self.take_skips(page);
        self.follow(positions, page.slots());
    }

    fn take_skips(&mut self, page: &Page) {
        let inner = inner(page);
        if inner.is_empty() || inner.end <= self.held.skips.start {
            return;
        } else if inner.start >= self.held.skips.end {
            self.drop_skips_before(inner.start);
        }
        let old = self.held.skips.clone();
        for (Positions { start, end }, skip) in page.skips.packed() {
            if inner.contains(&start) && !old.contains(&start) && !self.skips.contains_key(&start) {
                self.bytes += skip.len() + ITEM_BYTES;
                self.skips.insert(start, (end, Bytes::copy_from_slice(skip)));
            }
        }
        self.held.skips = old.start.min(inner.start)..old.end.max(inner.end);
    }

    /// Goes on over `positions`, given at least those of their slots that are not skippable. What
    /// lies before a gap is dropped, since it may have been purged there.
    pub fn follow<'a>(
        &mut self,
        Positions { start, end }: Positions,
        slots: impl IntoIterator<Item = (u64, &'a [u8])>,
    ) {
        if start > self.held.slots.end {
            *self = Self::default();
            self.held.slots = start..start;
        }
        let new = self.held.slots.end..end;
        self.held.slots.end = end.max(new.start);
        for (position, slot) in slots {
            if new.contains(&position) {
                self.insert(position, slot);
                self.apply_purge(position, slot);
            }
        }
        while self.slots.len() > self.slots_wanted.max(SLOTS_MIN) || self.bytes > BYTES_MAX {
            match self.slots.get_min() {
                Some(&(oldest, _)) => self.drop_before(oldest + 1),
                None => *self = Self::default(),
            }
        }
    }

    fn insert(&mut self, position: u64, slot: &[u8]) {
        if !slot.is_empty() && Slot::purge_of(slot).is_none() && !Slot::is_skippable(slot) {
            self.bytes += slot.len() + ITEM_BYTES;
            self.slots.insert(position, Bytes::copy_from_slice(slot));
        }
    }

    fn apply_purge(&mut self, position: u64, encoded: &[u8]) -> Option<()> {
        let slot = Slot::plain_time(encoded).is_none().then(|| decode::<Slot>(encoded).ok())??;
        for range in slot.entry()?.content.purged().iter().filter(|range| !range.is_empty()) {
            self.last_purge = position;
            for (&position, slot) in self.slots.clone().range(range.clone()) {
                if Slot::message_time(slot).is_some() {
                    self.remove(position);
                } else if decode::<Slot>(slot).is_ok_and(|slot| slot.stripped(0).is_some()) {
                    // Only the fold knows whether this name or topic goes.
                    self.drop_before(position + 1);
                }
            }
        }
        Some(())
    }

    fn remove(&mut self, position: u64) {
        self.bytes -= self.slots.remove(&position).map_or(0, |slot| slot.len() + ITEM_BYTES);
    }

    fn drop_before(&mut self, start: u64) {
        while let Some(&(oldest, _)) = self.slots.get_min().filter(|it| it.0 < start) {
            self.remove(oldest);
        }
        self.held.slots.start = start;
        self.drop_skips_before(start);
    }

    fn drop_skips_before(&mut self, start: u64) {
        while let Some(&(oldest, _)) = self.skips.get_min().filter(|it| it.0 < start) {
            self.bytes -= self.skips.remove(&oldest).map_or(0, |it| it.1.len() + ITEM_BYTES);
        }
        self.held.skips = self.held.skips.start.max(start)..self.held.skips.end.max(start);
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{
        CommitId, Content, Entry, GroupId, Last, Opening, SecretKey, Skip, Span, StreamId, Tip,
        encode,
    };
    use proptest::prelude::*;

    use super::*;

    /// 0 and 1 are messages, 2 purges the slots just before it, and any other is skippable.
    fn slot(kind: u8, position: u64) -> Slot {
        let content = match kind {
            0 | 1 => Content::Message { content_type: position.to_string(), body: Bytes::new() },
            2 => Content::Purge {
                ranges: Vec::from_iter(Some(position.saturating_sub(3)..position)),
            },
            _ => Content::Leave,
        };
        static KEY: std::sync::LazyLock<SecretKey> =
            std::sync::LazyLock::new(|| SecretKey::from_seed([1; 32]));
        Slot::Full { time: 0, entry: Entry::unsigned(&KEY, [0; 16], 0, content), changes: vec![] }
    }

    /// The slot at `position`, as it is served under the last of `slots`.
    fn served(slots: &[Slot], position: u64) -> Slot {
        let purge = slots.iter().position(|it| it.entry().unwrap().content.purges(position));
        let slot = &slots[position as usize];
        let withheld = purge.and_then(|it| slot.withheld(GroupId::ZERO, StreamId::ZERO, it as u64));
        withheld.unwrap_or_else(|| slot.clone())
    }

    fn page(slots: &[Slot], Positions { start, end }: Positions) -> Page {
        let is_sent = |at: &u64| {
            [start, end - 1].contains(at) || !Slot::is_skippable(&encode(&slots[*at as usize]))
        };
        let sent = Vec::from_iter((start..end).filter(is_sent));
        let between = sent.windows(2).map(|pair| pair[0] + 1..pair[1]).filter(|it| !it.is_empty());
        let last = || Last::Id(CommitId::ZERO);
        let skip = |positions| Skip { positions, subtrees: vec![], last: last(), changes: vec![] };
        let opening = Tip::start(GroupId::ZERO, StreamId::ZERO, 0).opening();
        let slots = Slots::from_iter(&Vec::from_iter(sent.iter().map(|at| served(slots, *at))));
        Page {
            span: Span { opening: Opening { position: start, ..opening }, slots, closing: vec![] },
            skips: Skips::from_iter(&Vec::from_iter(between.map(skip))),
            purges: Vec::new(),
        }
    }

    #[test]
    fn a_second_screen_brings_only_what_is_new() {
        let kinds = (0..1000).map(|position| if position % 10 == 5 { 0 } else { 3 });
        let slots = Vec::from_iter(kinds.zip(0..).map(|(kind, position)| slot(kind, position)));
        let mut kept = Messages::default();
        kept.take_page(&page(&slots[..990], 505..990), 989);
        let mut thin = page(&slots, 515..1000);
        kept.held.cut(&mut thin);
        let skips = Vec::from_iter(thin.skips.packed().map(|(positions, _)| positions));
        assert_eq!((thin.span.slots.count(), skips), (2, vec![986..995, 996..999]));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..<_>::default() })]

        /// Answers and batches overtake each other, and batches go missing.
        #[test]
        fn each_page_is_filled_to_what_was_cut_and_no_purged_text_stays(
            kinds in prop::collection::vec(0..7_u8, 400),
            steps in prop::collection::vec((0..20_u64, 0..40_u64, 0..3_u64, 1..300_u64), 0..30),
        ) {
            let slots = Vec::from_iter(kinds.into_iter().zip(0..).map(|(kind, at)| slot(kind, at)));
            let encoded = Vec::from_iter(slots.iter().map(encode));
            let (mut kept, mut fed) = (Messages::default(), 21_u64);
            for (batch, lead, short, length) in steps {
                let size = (fed + lead - 20).min(400);
                let end = size.saturating_sub(short / 2 * lead).max(1);
                let whole = page(&slots[..size as usize], end.saturating_sub(length)..end);
                let mut thin = whole.clone();
                let left_out = kept.held.cut(&mut thin);
                let is_filled = kept.splice(&mut thin, &left_out).is_some() && thin == whole;
                // A request names what was held before it left, so its answer is never older.
                prop_assert!(is_filled || size < kept.held.slots.end);
                kept.take_page(&whole, size - 1);

                let from = kept.end().filter(|_| batch > 0).unwrap_or(fed).min(fed);
                fed = (fed + batch).min(400);
                kept.follow(from..fed, (from..fed).map(|at| (at, &encoded[at as usize][..])));
                let seen = &slots[..kept.held.slots.end as usize];
                prop_assert!(kept.slots.keys().all(|at| served(seen, *at).entry().is_some()));
            }
        }
    }
}
