//! Named random sequences, and the draws that scenarios use.

use aws_lc_rs::digest::{SHA256, digest};
use rand::{Rng, SeedableRng};
use rand_distr::{LogNormal, Zipf};

use crate::scenario::{MessageBytes, Span};

/// A generator whose output is the same on every machine.
pub type Sequence = rand_pcg::Pcg64;

/// The standard normal distribution's 99th percentile.
const NORMAL_P99: f64 = 2.326_348;

/// 32 bytes that depend only on the arguments.
pub fn derive(seed: u64, purpose: &str, index: u64) -> [u8; 32] {
    let input = [&seed.to_le_bytes(), &index.to_le_bytes(), purpose.as_bytes()].concat();
    digest(&SHA256, &input).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

/// A sequence of its own for each purpose and index, so that adding a block moves no other.
pub fn sequence(seed: u64, purpose: &str, index: u64) -> Sequence {
    Sequence::from_seed(derive(seed, purpose, index))
}

/// One index for two numbers.
pub fn pair(outer: impl Into<u64>, inner: u32) -> u64 {
    outer.into() << 32 | u64::from(inner)
}

/// The weight of the item at `index`, whose rank is one more.
pub fn zipf_weight(index: usize, zipf: f64) -> f64 {
    ((index + 1) as f64).powf(-zipf)
}

/// An index below `count`, which must not be 0.
pub fn zipf_index(random: &mut Sequence, count: usize, zipf: f64) -> usize {
    let ranks = Zipf::new(count as f64, zipf).expect("the count and the exponent were checked");
    (random.sample(ranks) as usize).clamp(1, count) - 1
}

/// A uniform draw.
pub fn uniform(random: &mut Sequence, span: Span) -> f64 {
    span.min + random.random::<f64>() * (span.max - span.min)
}

/// Rounds up or down at random, so that many small amounts keep their sum.
pub fn round_fairly(random: &mut Sequence, amount: f64) -> usize {
    (amount + random.random::<f64>()) as usize
}

/// The size of one message.
pub fn message_size(random: &mut Sequence, bytes: MessageBytes) -> usize {
    let median = f64::from(bytes.median);
    let sizes = LogNormal::new(median.ln(), (f64::from(bytes.p99) / median).ln() / NORMAL_P99);
    let size: f64 = random.sample(sizes.expect("the median is at most the p99"));
    (size.round() as usize).clamp(1, bytes.max as usize)
}

/// Draws indexes in proportion to their weights.
#[derive(Clone, Debug)]
pub struct Weights {
    running_totals: Vec<f64>,
}

impl Weights {
    pub fn new(weights: impl IntoIterator<Item = f64>) -> Self {
        let add = |total: &mut f64, weight| {
            *total += weight;
            Some(*total)
        };
        Self { running_totals: weights.into_iter().scan(0.0, add).collect() }
    }

    fn total(&self) -> f64 {
        self.running_totals.last().copied().unwrap_or(0.0)
    }

    /// Gives 0 if nothing has weight.
    pub fn draw(&self, random: &mut Sequence) -> usize {
        let point = random.random::<f64>() * self.total();
        let index = self.running_totals.partition_point(|total| *total <= point);
        if index < self.running_totals.len() { index } else { 0 }
    }

    /// Whole shares that add up to exactly `amount`.
    pub fn split(&self, amount: u64) -> Vec<u64> {
        let total = self.total().max(f64::MIN_POSITIVE);
        let mut given = 0;
        let share = |running: &f64| {
            let until = (running / total * amount as f64).round() as u64;
            until - std::mem::replace(&mut given, until)
        };
        self.running_totals.iter().map(share).collect()
    }
}
