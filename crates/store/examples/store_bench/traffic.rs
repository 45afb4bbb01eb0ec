//! Skewed checkpoints that every process of a run can derive alike.

use std::collections::BTreeSet;

use bytes::Bytes;
use guildhall_store::{Batch, Key, Life};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

pub const COMMITS_PER_BLOCK: u64 = 64;
pub const PAGE_BLOCKS: u64 = 16;
const STREAMS: usize = 20_000;
const BLOCKS_PER_BATCH: u64 = 2_000;
/// Streams whose state changes in a batch, drawn with repeats.
const STATE_DRAWS: usize = 10_000;
const BUSIEST_STATE_BYTES: usize = 4 << 20;
const NOISE_BYTES: usize = 1 << 20;

/// Holds the number of batches committed.
pub const PROGRESS: Key = Key { space: [0xff; 16], index: 0 };

/// Which blocks a purge touches. Until then, each starts with the purge's marker.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Purge {
    /// A single block.
    One,
    /// Retention: the oldest tenth of the 20 busiest streams.
    Runs,
    /// About 100 blocks, anywhere.
    Scattered,
    /// Like `Scattered`, but its first erase is killed.
    Interrupted,
}

impl Purge {
    pub const ALL: [Self; 4] = [Self::One, Self::Runs, Self::Scattered, Self::Interrupted];

    pub fn marker(self) -> String {
        format!("purged-text-{self:?}")
    }
}

/// A stream, and a block's index in it.
pub type Block = (usize, u64);

pub struct Traffic {
    /// Each batch's new blocks.
    pub batches: Vec<Vec<Block>>,
    /// How many blocks each stream has in the end.
    lengths: Vec<u64>,
    noise: Bytes,
}

/// Close to Zipf's law: the busiest stream gets 7%, and the busiest 140 get half.
fn draw_stream(random: &mut SmallRng) -> usize {
    (STREAMS as f64).powf(random.random()) as usize - 1
}

fn stream_key(stream: usize, kind: u8, index: u64) -> Key {
    let mut space = [kind; 16];
    SmallRng::seed_from_u64(stream as u64).fill_bytes(&mut space[..15]);
    Key { space, index }
}

pub fn key((stream, index): Block) -> Key {
    stream_key(stream, 0, index)
}

fn block_random((stream, index): Block) -> SmallRng {
    SmallRng::seed_from_u64((stream as u64) << 32 | index)
}

impl Traffic {
    pub fn new(commits: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(1);
        let mut lengths = vec![0; STREAMS];
        let mut next_block = |_| {
            let stream = draw_stream(&mut random);
            lengths[stream] += 1;
            (stream, lengths[stream] - 1)
        };
        let batches = (0..commits.div_ceil(COMMITS_PER_BLOCK * BLOCKS_PER_BATCH))
            .map(|_| (0..BLOCKS_PER_BATCH).map(&mut next_block).collect())
            .collect();
        let mut noise = vec![0; NOISE_BYTES + BUSIEST_STATE_BYTES];
        random.fill_bytes(&mut noise);
        Self { batches, lengths, noise: noise.into() }
    }

    pub fn blocks(&self) -> impl Iterator<Item = Block> {
        self.batches.iter().flatten().copied()
    }

    pub fn purge_of(&self, block @ (stream, index): Block) -> Option<Purge> {
        let blocks = self.batches.len() as u64 * BLOCKS_PER_BATCH;
        match block_random(block).random_range(0..blocks) {
            _ if block == (0, self.lengths[0] / 2) => Some(Purge::One),
            _ if stream < 20 && index < self.lengths[stream] / 10 => Some(Purge::Runs),
            0..100 => Some(Purge::Scattered),
            100..200 => Some(Purge::Interrupted),
            _ => None,
        }
    }

    /// 10 to 20 KB that do not compress, or a third of that once purged.
    pub fn value(&self, block: Block, purged: bool) -> Bytes {
        let mut random = block_random(block);
        let length = random.random_range(10_000..20_000);
        let noise = self.noise.slice(random.random_range(0..NOISE_BYTES)..).slice(..length);
        match self.purge_of(block) {
            None => noise,
            Some(_) if purged => noise.slice(..length / 3),
            Some(purge) => [purge.marker().as_bytes(), &noise].concat().into(),
        }
    }

    fn state(&self, stream: usize) -> (Key, Life, Bytes) {
        let length = 300.max(BUSIEST_STATE_BYTES / (stream + 1).pow(2));
        (stream_key(stream, 1, 0), Life::Changing, self.noise.slice(..length))
    }

    /// New states for some of the streams, the busy ones above all.
    pub fn states(&self, seed: u64, draws: usize) -> Batch {
        let mut random = SmallRng::seed_from_u64(seed);
        let streams: BTreeSet<_> = (0..draws).map(|_| draw_stream(&mut random)).collect();
        Batch {
            puts: streams.into_iter().map(|stream| self.state(stream)).collect(),
            ..Batch::default()
        }
    }

    pub fn batch(&self, number: usize) -> Batch {
        let mut batch = self.states(number as u64, STATE_DRAWS);
        let blocks = self.batches[number].iter();
        batch
            .puts
            .extend(blocks.map(|&block| (key(block), Life::Sealed, self.value(block, false))));
        batch.puts.push((PROGRESS, Life::Changing, (number + 1).to_string().into()));
        batch
    }

    pub fn purge_batch(&self, purge: Purge) -> Batch {
        let blocks = self.blocks().filter(|block| self.purge_of(*block) == Some(purge));
        let puts = blocks.map(|block| (key(block), Life::Sealed, self.value(block, true)));
        Batch { puts: puts.collect(), ..Batch::default() }
    }

    /// The size of all blocks, and of a state for every stream.
    pub fn live_bytes(&self, purged: bool) -> usize {
        let states = (0..STREAMS).map(|stream| self.state(stream).2.len());
        self.blocks().map(|block| self.value(block, purged).len()).chain(states).sum()
    }

    /// The first blocks of pages, evenly spread over all history.
    pub fn pages(&self, count: usize) -> Vec<Block> {
        let mut random = SmallRng::seed_from_u64(2);
        let any_block = || {
            let batch = &self.batches[random.random_range(0..self.batches.len())];
            batch[random.random_range(0..batch.len())]
        };
        let whole = |(stream, index): &Block| index + PAGE_BLOCKS <= self.lengths[*stream];
        std::iter::repeat_with(any_block).filter(whole).take(count).collect()
    }
}
