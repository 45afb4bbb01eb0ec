//! The newest slots and messages, the settings and the seal of streams that users have lately opened, kept so
//! that the authority need not send them with every join.
//!
//! A screen begins with an answer and grows with its stream's batches. It goes when the stream is
//! no longer followed, and a purge takes from it what it covers. The authority still decides
//! every answer: see [`guildhall_trunk::Thin`].

use std::sync::Arc;

use guildhall_machine::history::BLOCK_SLOTS;
use guildhall_protocol::{
    GroupId, Head, Jumps, Page, Positions, Slot, Slots, StreamId, StreamSnapshot, Tagged, Want,
    decode, encode,
};
use guildhall_tail::{Batch, Feed};
use guildhall_trunk::{Kept, Messages};
use quick_cache::Weighter;
use quick_cache::sync::Cache as Lru;
use tokio::time::Instant;

use super::cache::{Cache, Lease, VOUCHED_AGE_MAX};

/// All screens, and the slots of one.
const SCREENS_BYTES: u64 = 64 << 20;
const SCREEN_SLOTS: u64 = 128;
const SCREEN_BYTES: usize = 128 << 10;
/// More than any that are within the protocol's limits.
const SETTINGS_BYTES_MAX: usize = 10 << 10;
const SEAL_BYTES_MAX: usize = 3 << 10;

/// Consecutive slots, none of which a commit up to the last has purged.
#[derive(Clone)]
struct Run {
    start: u64,
    end: u64,
    slots: Slots,
}

impl Run {
    fn new(start: u64, slots: Slots) -> Self {
        Self { start, end: start.saturating_add(slots.count()), slots }
    }

    /// The slots after a batch's last skip. It may hold a message and its purge.
    fn of_batch<'a>(
        runs: impl IntoIterator<Item = (u64, &'a Slots)>,
        end: u64,
        jumps: &Jumps,
    ) -> Self {
        let runs = runs.into_iter().map(|(start, slots)| Self::new(start, slots.clone()));
        let [first, last] = [0, end].map(|at| Self::new(at, Slots::default()));
        runs.chain([last]).fold(first, |all, run| all.merged(run, jumps))
    }

    /// The newest slots of both.
    fn merged(self, other: Self, jumps: &Jumps) -> Self {
        let (old, new) = if self.start <= other.start { (self, other) } else { (other, self) };
        if new.end <= old.end {
            return old;
        }
        let added = new.slots.slice(old.end.saturating_sub(new.start), u64::MAX);
        let first = purged_end(&added, jumps).min(new.end);
        // What lies between two runs may have purged the older.
        let first = first.max(if new.start > old.end { new.start } else { old.start });
        let first = first.max(new.end.saturating_sub(SCREEN_SLOTS));
        let kept = old.slots.slice(first - old.start, u64::MAX);
        let added = added.slice(first.saturating_sub(old.end.max(new.start)), u64::MAX);
        // A copy, so that nothing that is dropped is kept alive.
        Self { start: first, end: new.end, slots: Slots([kept.0, added.0].concat().into()) }
    }
}

/// The position after the last that any of `slots` purges, or 0. A jump that `jumps` lack only raises it.
fn purged_end(slots: &Slots, jumps: &Jumps) -> u64 {
    let end = |slot: &[u8]| {
        let slot = Slot::plain_time(slot).is_none().then(|| decode::<Slot>(slot).ok())??;
        Some(slot.entry()?.content.purged(jumps).last()?.end)
    };
    slots.encoded().filter_map(end).max().unwrap_or(0)
}

#[derive(Clone)]
struct Screen {
    run: Run,
    /// Empty until a reader has asked for messages.
    messages: Messages,
    /// As the last answer had them.
    jumps: Arc<Jumps>,
    /// With no runs.
    state: Arc<Kept>,
    /// What has come in batches with no gap, and none of it purged. The cache keeps that.
    followed: Option<(Positions, Lease)>,
    /// When the authority last showed that none of it is purged.
    vouched: Instant,
}

/// The settings and the seal to keep after `part`, unless its settings are too large.
fn state_after(old: Option<&Arc<Kept>>, part: &StreamSnapshot) -> Option<Arc<Kept>> {
    let seal = part.seal.as_ref().map(|it| (it.opening.clone(), it.slots.clone()));
    // Most answers were filled in from here, and need not be weighed and hashed again.
    let is_same = |old: &&Arc<Kept>| {
        old.settings.as_ref().is_some_and(|(_, settings)| Arc::ptr_eq(settings, &part.settings))
            && (seal.is_none() || seal == old.seal)
    };
    if let Some(same) = old.filter(is_same) {
        return Some(same.clone());
    }
    let seal = seal.filter(|it| encode(it).len() <= SEAL_BYTES_MAX).or_else(|| old?.seal.clone());
    (encode(&part.settings).len() <= SETTINGS_BYTES_MAX).then(|| {
        let settings = Some((part.settings.digest(), part.settings.clone()));
        Arc::new(Kept { settings, seal, ..Kept::default() })
    })
}

#[derive(Clone)]
struct BySize;

impl<K> Weighter<K, Screen> for BySize {
    fn weight(&self, _: &K, screen: &Screen) -> u64 {
        let slots = screen.run.slots.0.len() + screen.messages.size_bytes();
        (slots + SETTINGS_BYTES_MAX + SEAL_BYTES_MAX) as u64
    }
}

/// See the module. A screen changes only while its feed's tip is locked, so it misses no batch.
pub(crate) struct Screens(Lru<(GroupId, StreamId), Screen, BySize>);

impl Screens {
    /// `sized` gives its size from the full one.
    pub fn new(sized: impl Fn(u64) -> u64) -> Self {
        Self(Lru::with_weighter(1024, sized(SCREENS_BYTES), BySize))
    }

    pub fn get(&self, group: GroupId, want: &Want) -> Option<Kept> {
        let Screen { run, messages, state, .. } = self.0.get(&(group, want.stream))?;
        Some(match want.window.skips() {
            true => {
                Kept { messages: messages.facing(want.window.is_forwards()), ..(*state).clone() }
            }
            false => Kept { runs: vec![(run.start..run.end, run.slots)], ..(*state).clone() },
        })
    }

    /// Keeps a page of messages that came under `head`, if the stream of `feed` has a screen.
    pub fn take_messages(
        &self,
        group: GroupId,
        feed: &Feed,
        head: &Head,
        (want, page): (&Want, &Page),
    ) {
        let (_no_batch, key) = (feed.tip.lock(), (group, feed.stream));
        let Some(mut screen) = self.0.peek(&key) else { return };
        screen.messages.take_page(page, want.window.is_forwards(), head.position, &screen.jumps);
        if let Some(end) = screen.messages.end().filter(|end| *end < feed.end()) {
            let Some(since) = feed.runs(end..feed.end()) else { return };
            let slots = since.iter().flat_map(|(run, slots)| run.clone().zip(slots.encoded()));
            screen.messages.follow(end..feed.end(), slots, &screen.jumps);
        }
        self.put(key, screen);
    }

    /// Keeps what an answer shows of the stream of `feed`, whose head it gives as `head`.
    pub fn take_part(&self, group: GroupId, feed: &Feed, head: &Head, part: &StreamSnapshot) {
        let (_no_batch, key) = (feed.tip.lock(), (group, feed.stream));
        let (old, end) = (self.0.peek(&key), head.position.saturating_add(1));
        let page = part.page.as_ref().filter(|page| page.skips.0.is_empty());
        let page = page.map(|it| Run::new(it.span.opening.position, it.span.slots.clone()));
        let page = page.filter(|page| page.end == end && page.slots.0.len() <= SCREEN_BYTES);
        let mut run = page.unwrap_or_else(|| Run::new(end, Slots::default()));
        let same =
            old.as_ref().map(|old| old.jumps.clone()).filter(|it| **it == part.settings.jumps);
        let jumps = same.unwrap_or_else(|| Arc::new(part.settings.jumps.clone()));
        if let Some(old) = &old {
            run = old.run.clone().merged(run, &jumps);
        }
        if run.end < feed.end() {
            let since = feed.slots(run.end..feed.end()).map(|since| Run::new(run.end, since));
            run =
                run.merged(since.unwrap_or_else(|| Run::new(feed.end(), Slots::default())), &jumps);
        }
        if let Some(state) = state_after(old.as_ref().map(|old| &old.state), part) {
            let (followed, messages) =
                old.map(|old| (old.followed, old.messages)).unwrap_or_default();
            self.put(
                key,
                Screen { run, messages, jumps, state, followed, vouched: Instant::now() },
            );
        }
    }

    /// Adds `batch`, which `feed` has just taken, to its screen and to `cache`, if it has a screen.
    pub fn take_batch(&self, group: GroupId, feed: &Feed, batch: &Batch, cache: &Cache) {
        let key = (group, feed.stream);
        let Some(Screen { run, mut messages, jumps, state, followed, .. }) = self.0.peek(&key)
        else {
            return;
        };
        if messages.end().is_some() {
            messages.follow(
                batch.start..batch.end,
                batch.runs().flat_map(|(positions, slots)| positions.zip(slots.encoded())),
                &jumps,
            );
        }
        let followed = followed.filter(|(positions, _)| batch.start <= positions.end);
        let (old, lease) = followed.unwrap_or_else(|| (batch.start..batch.start, Lease::new()));
        let end = old.end.max(batch.end);
        let purged_end =
            batch.runs().map(|(_, slots)| purged_end(slots, &jumps)).max().unwrap_or(0);
        // A lease that is not renewed runs out, and takes any purged text with it.
        let followed = (purged_end <= old.start).then(|| {
            lease.renew();
            let unkept = old.start.max(old.end - old.end % BLOCK_SLOTS);
            cache.keep_followed(group, feed, unkept..end, &lease);
            (old.start..end, lease)
        });
        // A purge may have taken a name or a topic that the settings held when they were last seen.
        let state = match purged_end {
            0 => state,
            _ => Arc::new(Kept { settings: None, ..(*state).clone() }),
        };
        let runs = batch.runs().map(|(positions, slots)| (positions.start, slots));
        let run = run.merged(Run::of_batch(runs, batch.end, &jumps), &jumps);
        self.put(key, Screen { run, messages, jumps, state, followed, vouched: Instant::now() });
    }

    fn put(&self, key: (GroupId, StreamId), screen: Screen) {
        match screen.run.slots.0.len() <= SCREEN_BYTES {
            true => self.0.insert(key, screen),
            false => drop(self.0.remove(&key)),
        }
    }

    pub fn forget_group(&self, group: GroupId) {
        self.0.retain(|(of, _), _| *of != group);
    }

    pub fn forget(&self, group: GroupId, stream: StreamId) {
        self.0.remove(&(group, stream));
    }

    /// Drops those that may have been purged unseen, as while their authority is out of reach.
    pub fn sweep(&self) {
        self.0.retain(|_, screen| screen.vouched.elapsed() < VOUCHED_AGE_MAX);
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{Content, Entry, SecretKey};

    use super::*;

    /// Each slot is a message that holds its position, but for a purge of `purged` at `purge`.
    fn run(positions: Positions, purge: Option<(u64, Positions)>) -> Run {
        let slot = |position: u64| {
            let content = match purge.clone().filter(|(at, _)| *at == position) {
                Some((_, range)) => Content::Purge { ranges: vec![range] },
                None => Content::Message {
                    content_type: String::new(),
                    body: position.to_string().into(),
                },
            };
            let key = SecretKey::from_seed([1; 32]);
            let entry = Entry::sign(&key, GroupId::ZERO, StreamId::ZERO, [0; 16], 0, content);
            Slot::Full { time: 0, entry, changes: Vec::new() }
        };
        Run::new(positions.start, Slots::from_iter(&Vec::from_iter(positions.map(slot))))
    }

    #[test]
    fn runs_merge_to_the_newest_slots_that_no_purge_or_gap_has_touched() {
        let purge = Some((25, 3..8));
        for (one, other, purge, expected) in [
            (0..20, 10..30, None, 0..30),
            (0..20, 20..30, None, 0..30),
            (0..20, 5..10, None, 0..20),
            (0..20, 21..30, None, 21..30),
            (0..20, 21..21, None, 21..21),
            (0..100, 90..200, None, 200 - SCREEN_SLOTS..200),
            (0..20, 10..30, purge, 8..30),
            (0..20, 20..30, Some((25, 22..24)), 24..30),
        ] {
            let [one, other, expected] = [one, other, expected].map(|it| run(it, purge.clone()));
            for merged in
                [one.clone().merged(other.clone(), Jumps::NONE), other.merged(one, Jumps::NONE)]
            {
                assert_eq!((merged.start, merged.end), (expected.start, expected.end));
                assert_eq!(merged.slots, expected.slots);
            }
        }
    }

    #[test]
    fn a_batch_that_comes_again_does_not_bring_back_what_it_purges() {
        let batch = Run::of_batch([(20, &run(20..26, Some((25, 22..24))).slots)], 26, Jumps::NONE);
        let screen = run(10..20, None).merged(batch.clone(), Jumps::NONE);
        assert_eq!(screen.start, 24);
        let again = screen.merged(batch, Jumps::NONE);
        assert_eq!((again.start, again.end), (24, 26));
    }
}
