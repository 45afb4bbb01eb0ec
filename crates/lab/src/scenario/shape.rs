//! Arrival rates over time, and open-loop arrivals drawn from them.

use std::f64::consts::TAU;

use rand::Rng;
use rand_distr::Exp1;
use serde::Deserialize;

/// Segments whose rates add.
#[derive(Clone, Debug, Deserialize)]
#[serde(transparent)]
pub struct Shape(pub Vec<Segment>);

/// One stretch of a [`Shape`].
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Segment {
    Flat { from_s: f64, to_s: f64, per_s: f64 },
    Ramp { from_s: f64, to_s: f64, per_s: f64, end_per_s: f64 },
    Decay { from_s: f64, to_s: f64, per_s: f64, half_life_s: f64 },
    Wave { from_s: f64, to_s: f64, per_s: f64, swing_per_s: f64, period_s: f64 },
    Bursts { from_s: f64, to_s: f64, per_s: f64, on_s: f64, off_s: f64 },
    Spike { from_s: f64, to_s: f64, count: u32 },
}

impl Segment {
    /// When it starts and ends, in seconds.
    pub fn span_s(&self) -> (f64, f64) {
        let (Self::Flat { from_s, to_s, .. }
        | Self::Ramp { from_s, to_s, .. }
        | Self::Decay { from_s, to_s, .. }
        | Self::Wave { from_s, to_s, .. }
        | Self::Bursts { from_s, to_s, .. }
        | Self::Spike { from_s, to_s, .. }) = *self;
        (from_s, to_s)
    }

    /// An upper bound on the expected number of arrivals.
    pub fn arrivals_max(&self) -> f64 {
        let (from_s, to_s) = self.span_s();
        match *self {
            Self::Spike { count, .. } => count.into(),
            _ => self.peak_per_s() * (to_s - from_s),
        }
    }

    /// The highest rate that it reaches, or 0 for a spike.
    pub fn peak_per_s(&self) -> f64 {
        match *self {
            Self::Flat { per_s, .. } | Self::Decay { per_s, .. } | Self::Bursts { per_s, .. } => {
                per_s
            }
            Self::Ramp { per_s, end_per_s, .. } => per_s.max(end_per_s),
            Self::Wave { per_s, swing_per_s, .. } => per_s + swing_per_s,
            Self::Spike { .. } => 0.0,
        }
    }

    fn per_s_after(&self, elapsed_s: f64) -> f64 {
        match *self {
            Self::Ramp { from_s, to_s, per_s, end_per_s } => {
                per_s + (end_per_s - per_s) * elapsed_s / (to_s - from_s)
            }
            Self::Decay { per_s, half_life_s, .. } => per_s * (-elapsed_s / half_life_s).exp2(),
            Self::Wave { per_s, swing_per_s, period_s, .. } => {
                per_s + swing_per_s * (TAU * elapsed_s / period_s).sin()
            }
            Self::Bursts { on_s, off_s, .. } if elapsed_s % (on_s + off_s) >= on_s => 0.0,
            _ => self.peak_per_s(),
        }
    }

    /// Draws at the peak rate and keeps each arrival in proportion to the rate at its time,
    /// which gives an exact Poisson process of varying rate.
    fn draw(&self, random: &mut impl Rng, times_s: &mut Vec<f64>) {
        let (from_s, to_s) = self.span_s();
        if let Self::Spike { count, .. } = *self {
            times_s.extend((0..count).map(|_| from_s + random.random::<f64>() * (to_s - from_s)));
            return;
        }
        let peak_per_s = self.peak_per_s();
        let mut at_s = from_s;
        loop {
            at_s += random.sample::<f64, _>(Exp1) / peak_per_s;
            if at_s >= to_s || at_s.is_nan() {
                return;
            }
            if random.random::<f64>() * peak_per_s < self.per_s_after(at_s - from_s) {
                times_s.push(at_s);
            }
        }
    }
}

impl Shape {
    /// Arrival times in seconds, in order.
    pub fn arrivals_s(&self, random: &mut impl Rng) -> Vec<f64> {
        let mut times_s = Vec::new();
        self.0.iter().for_each(|segment| segment.draw(random, &mut times_s));
        times_s.sort_by(f64::total_cmp);
        times_s
    }

    /// The segments, the earliest start and the latest end.
    pub(super) fn timing(&self) -> (&[Segment], f64, f64) {
        let spans = || self.0.iter().map(Segment::span_s);
        let from_s = spans().map(|span| span.0).reduce(f64::min).unwrap_or(0.0);
        (&self.0, from_s, spans().map(|span| span.1).fold(0.0, f64::max))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::sequence;

    fn count(segment: Segment, from_s: f64, to_s: f64) -> f64 {
        let times_s = Shape(vec![segment]).arrivals_s(&mut sequence(1, "shape", 0));
        times_s.iter().filter(|at_s| (from_s..to_s).contains(at_s)).count() as f64
    }

    #[test]
    fn each_kind_gives_the_integral_of_its_rate() {
        let (from_s, to_s, per_s) = (2.0, 12.0, 10_000.0);
        let wave = Segment::Wave { from_s, to_s, per_s, swing_per_s: 5_000.0, period_s: 10.0 };
        for (segment, until_s, expected) in [
            (Segment::Flat { from_s, to_s, per_s }, 99.0, 100_000.0),
            (Segment::Ramp { from_s, to_s, per_s, end_per_s: 0.0 }, 7.0, 37_500.0),
            (Segment::Decay { from_s, to_s, per_s, half_life_s: 2.0 }, 4.0, 14_427.0),
            (wave, 7.0, 65_915.0),
            (Segment::Bursts { from_s, to_s, per_s, on_s: 1.0, off_s: 3.0 }, 99.0, 30_000.0),
        ] {
            let drawn = count(segment, 0.0, until_s);
            assert!((drawn / expected - 1.0).abs() < 0.03, "{segment:?} gave {drawn}");
        }
    }

    #[test]
    fn a_spike_is_exact_and_a_zero_rate_is_silent() {
        assert_eq!(count(Segment::Spike { from_s: 3.0, to_s: 3.0, count: 77 }, 3.0, 3.1), 77.0);
        assert_eq!(count(Segment::Flat { from_s: 0.0, to_s: 9.0, per_s: 0.0 }, 0.0, 9.0), 0.0);
    }
}
