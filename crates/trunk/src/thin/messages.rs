//! A stream's newest messages as a home keeps them, with the skips between, and what that spares a
//! page of messages.

use bytes::Bytes;
use guildhall_protocol::{
    Hash, Jumps, Last, Page, Positions, Skip, Skips, Slot, Slots, Tag, decode, hash,
};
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
    /// Every slot in here that is neither skippable nor purged, but for the purges before `purges_from`.
    slots: Positions,
    purges_from: u64,
    /// Every skip in here that a page in the request's direction has, away from its ends.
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
    /// See [`HeldMessages::slots`].
    held: Positions,
    purges_from: u64,
    /// Encoded, by position.
    slots: OrdMap<u64, Bytes>,
    /// Those of pages that go backwards, which pass purges too, and forwards.
    skips: [KeptSkips; 2],
    is_forwards: bool,
    /// What the slots take.
    bytes: usize,
    slots_wanted: usize,
    /// An answer from before this may hold text that has been purged.
    last_purge: u64,
}

#[derive(Clone, Debug, Default)]
struct KeptSkips {
    /// See [`HeldMessages::skips`].
    held: Positions,
    /// Packed, with their ends, by their starts.
    packed: OrdMap<u64, (u64, Bytes)>,
    bytes: usize,
}

impl KeptSkips {
    fn take(&mut self, page: &Page) {
        let inner = inner(page);
        if inner.is_empty() || inner.end <= self.held.start {
            return;
        } else if inner.start >= self.held.end {
            self.drop_before(inner.start);
        }
        let old = self.held.clone();
        for (Positions { start, end }, skip) in page.skips.packed() {
            if inner.contains(&start) && !old.contains(&start) && !self.packed.contains_key(&start)
            {
                self.bytes += skip.len() + ITEM_BYTES;
                self.packed.insert(start, (end, Bytes::copy_from_slice(skip)));
            }
        }
        self.held = old.start.min(inner.start)..old.end.max(inner.end);
    }

    fn drop_before(&mut self, start: u64) {
        while let Some(&(oldest, _)) = self.packed.get_min().filter(|it| it.0 < start) {
            self.bytes -= self.packed.remove(&oldest).map_or(0, |it| it.1.len() + ITEM_BYTES);
        }
        self.held = self.held.start.max(start)..self.held.end.max(start);
    }
}

/// `page` without a first or last slot that it may have only for being that.
fn inner(page: &Page) -> Positions {
    let is_outer = |slot| Slot::is_skippable(slot) || Slot::is_purge(slot);
    let mut slots = page.slots().peekable();
    slots.next_if(|(_, first)| is_outer(first));
    let Some(&(start, _)) = slots.peek() else { return 0..0 };
    let end = |(position, _): (u64, _)| position.saturating_add(1);
    let (before, last) = slots.fold((None, None), |(_, last), slot| (last, Some(slot)));
    start..last.filter(|(_, slot)| !is_outer(slot)).or(before).map_or(start, end)
}

/// The end of the last skip of `page` that ends after `position` and may pass a purge.
fn skipped_purges_end(page: &Page, position: u64) -> Option<u64> {
    let has_header =
        |skip: &[u8]| !matches!(decode(&skip[2..]), Ok(Skip { last: Last::Id(_), .. }));
    let skips =
        page.skips.packed().filter(|(skipped, skip)| skipped.end > position && has_header(skip));
    skips.last().map(|(skipped, _)| skipped.end)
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
                && Slot::purge_of(slot).is_none()
                && (self.purges_from <= position || !Slot::is_purge(slot));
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
    /// For a page in that direction.
    pub fn facing(self, is_forwards: bool) -> Self {
        Self { is_forwards, ..self }
    }

    fn skips(&self) -> &KeptSkips {
        &self.skips[usize::from(self.is_forwards)]
    }

    pub(super) fn held(&self) -> HeldMessages {
        HeldMessages {
            slots: self.held.clone(),
            purges_from: self.purges_from,
            skips: self.skips().held.clone(),
        }
    }

    /// How far the stream has been followed, if anything is kept.
    pub fn end(&self) -> Option<u64> {
        Some(self.held.end).filter(|end| *end > 0)
    }

    /// About the memory that it takes.
    pub fn size_bytes(&self) -> usize {
        self.bytes + self.skips.iter().map(|skips| skips.bytes).sum::<usize>()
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
            let held = || {
                self.skips().packed.get(&position).filter(|_| left_out.skips.contains(&position))
            };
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
    pub fn take_page(&mut self, page: &Page, is_forwards: bool, head: u64, jumps: &Jumps) {
        let positions = page.positions();
        if positions.start > self.held.end && positions.end > head {
            self.follow(positions.end..positions.end, [], jumps);
        }
        let Positions { start, end } = self.held;
        if positions.end < start || end < positions.start {
            return;
        }
        if positions.start < start && self.last_purge <= head {
            let older = page.slots().take_while(|(position, _)| *position < start);
            older.for_each(|(position, slot)| self.insert(position, slot));
            (self.held.start, self.slots_wanted) = (positions.start, self.slots.len());
            self.purges_from = self.purges_from.max(start);
            // Any of those may be one.
            self.last_purge = self.last_purge.max(start - 1);
        }
        let unheld = positions.start.max(self.held.start)..self.purges_from;
        if is_forwards && !unheld.is_empty() && unheld.end <= positions.end {
            let purges = page.slots().filter(|it| unheld.contains(&it.0) && Slot::is_purge(it.1));
            purges.for_each(|(position, slot)| self.insert(position, slot));
            self.purges_from = unheld.start;
        }
        self.skips[usize::from(is_forwards)].take(page);
        // A purge that the page has skipped may cover anything that was kept before.
        let purges_from = skipped_purges_end(page, self.held.end).filter(|_| !is_forwards);
        if let Some(purges_from) = purges_from {
            let (held, last_purge) = (positions.start..positions.start, purges_from - 1);
            let skips = std::mem::take(&mut self.skips);
            *self = Self { held, purges_from, last_purge, skips, ..Self::default() };
        }
        self.follow(positions, page.slots(), jumps);
    }

    /// Goes on over `positions`, given at least those of their slots that are not skippable. What
    /// lies before a gap is dropped, since it may have been purged there.
    pub fn follow<'a>(
        &mut self,
        Positions { start, end }: Positions,
        slots: impl IntoIterator<Item = (u64, &'a [u8])>,
        jumps: &Jumps,
    ) {
        if start > self.held.end {
            *self = Self::default();
            self.held = start..start;
        }
        let new = self.held.end..end;
        self.held.end = end.max(new.start);
        for (position, slot) in slots {
            if new.contains(&position) {
                self.insert(position, slot);
                self.apply_purge(position, slot, jumps);
            }
        }
        while self.slots.len() > self.slots_wanted.max(SLOTS_MIN) || self.size_bytes() > BYTES_MAX {
            match self.slots.get_min() {
                Some(&(oldest, _)) => self.drop_before(oldest + 1),
                None => *self = Self::default(),
            }
        }
    }

    fn insert(&mut self, position: u64, slot: &[u8]) {
        if !slot.is_empty() && Slot::purge_of(slot).is_none() && !Slot::is_skippable(slot) {
            self.remove(position);
            self.bytes += slot.len() + ITEM_BYTES;
            self.slots.insert(position, Bytes::copy_from_slice(slot));
        }
    }

    fn apply_purge(&mut self, position: u64, encoded: &[u8], jumps: &Jumps) -> Option<()> {
        let slot = Slot::plain_time(encoded).is_none().then(|| decode::<Slot>(encoded).ok())??;
        for range in slot.entry()?.content.purged(jumps).iter().filter(|range| !range.is_empty()) {
            self.last_purge = position;
            if range.end > position {
                // It follows a jump that `jumps` lack, and may cover anything.
                self.drop_before(position + 1);
            }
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
        self.held.start = start;
        self.skips.iter_mut().for_each(|skips| skips.drop_before(start));
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{
        CommitId, Content, Entry, GroupId, Opening, SecretKey, Span, StreamId, Tip, encode,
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

    fn page(slots: &[Slot], Positions { start, end }: Positions, is_forwards: bool) -> Page {
        let is_purge = |at: u64| Slot::is_purge(&encode(&slots[at as usize]));
        let is_sent = |at: &u64| {
            [start, end - 1].contains(at)
                || !Slot::is_skippable(&encode(&slots[*at as usize]))
                    && (is_forwards || !is_purge(*at))
        };
        let sent = Vec::from_iter((start..end).filter(is_sent));
        let between = sent.windows(2).map(|pair| pair[0] + 1..pair[1]).filter(|it| !it.is_empty());
        let mut tip = Tip::start(GroupId::ZERO, StreamId::ZERO, 0);
        let (opening, header) = (tip.opening(), tip.append(&slots[0]).unwrap().0);
        let last = |mut skipped: Positions| match skipped.any(is_purge) {
            true => Last::Header(header.into()),
            false => Last::Id(CommitId::ZERO),
        };
        let skip = |it: Positions| Skip {
            last: last(it.clone()),
            positions: it,
            subtrees: vec![],
            changes: vec![],
        };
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
        kept.take_page(&page(&slots[..990], 505..990, false), false, 989, Jumps::NONE);
        let mut thin = page(&slots, 515..1000, false);
        kept.held().cut(&mut thin);
        let skips = Vec::from_iter(thin.skips.packed().map(|(positions, _)| positions));
        assert_eq!((thin.span.slots.count(), skips), (2, vec![986..995, 996..999]));
    }

    #[test]
    fn a_purge_after_a_jump_takes_its_text_whether_or_not_the_jump_is_known() {
        const FAR: u64 = 1 << 29;
        let mut slots = Vec::from_iter((0..10).map(|at| slot(0, at)));
        slots.push(slot(2, FAR + 8));
        let encoded = Vec::from_iter(slots.iter().map(encode));
        let known = Jumps::from_iter([guildhall_protocol::Jump { index: 2, position: FAR + 2 }]);
        for (jumps, left) in [(&known, vec![0, 1, 2, 3, 4, 8, 9, 10]), (Jumps::NONE, vec![])] {
            let mut kept = Messages::default();
            kept.follow(0..11, (0..).zip(encoded.iter().map(|it| &it[..])), jumps);
            assert_eq!(Vec::from_iter(kept.slots.keys().copied()), left);
        }
    }

    proptest! {
            #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..<_>::default() })]

            /// Answers and batches overtake each other, and batches go missing.
            #[test]
            fn each_page_is_filled_to_what_was_cut_and_no_purged_text_stays(
                kinds in prop::collection::vec(0..7_u8, 400),
                steps in prop::collection::vec((0..20_u64, 0..40_u64, 0..3_u64, 1..300_u64, any::<bool>()), 0..30),
            ) {
                let slots = Vec::from_iter(kinds.into_iter().zip(0..).map(|(kind, at)| slot(kind, at)));
                let encoded = Vec::from_iter(slots.iter().map(encode));
                let (mut kept, mut fed) = (Messages::default(), 21_u64);
                for (batch, lead, short, length, is_forwards) in steps {
                    let size = (fed + lead - 20).min(400);
                    let end = size.saturating_sub(short / 2 * lead).max(1);
                    let whole = page(&slots[..size as usize], end.saturating_sub(length)..end, is_forwards);
    kept = kept.facing(is_forwards);
                    let mut thin = whole.clone();
                    let left_out = kept.held().cut(&mut thin);
                    let is_filled = kept.splice(&mut thin, &left_out).is_some() && thin == whole;
                    // A request names what was held before it left, so its answer is never older.
                    prop_assert!(is_filled || size < kept.held.end);
                    kept.take_page(&whole, is_forwards, size - 1, Jumps::NONE);

                    let from = kept.end().filter(|_| batch > 0).unwrap_or(fed).min(fed);
                    fed = (fed + batch).min(400);
                    kept.follow(from..fed, (from..fed).map(|at| (at, &encoded[at as usize][..])), Jumps::NONE);
                    let seen = &slots[..kept.held.end as usize];
                    prop_assert!(kept.slots.keys().all(|at| served(seen, *at).entry().is_some()));
                }
            }
        }
}
