//! The protocol's tests, and the generator of the files in `vectors/`.

mod authority;
mod bounds;
mod cases;
mod continuity;
mod disputes;
mod evidence;
mod fold;
mod formats;
mod keys;
mod links;
mod messages;
mod model;
mod mutations;
mod ordered;
mod proofs;
mod reader;
mod rules;
mod signatures;
mod story;
mod targets;
mod vectors;

use proptest::test_runner::{Config, RngSeed};

/// The same cases on every run.
fn seeded(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}
