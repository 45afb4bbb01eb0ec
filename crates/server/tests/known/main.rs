//! Expected failures: tests of the right behaviour, for the README's known issues.
//!
//! The message of the assertion that a bug breaks begins with the bug's id, and says what was seen.
//! `should_panic` expects that id and those words, so a test fails if its set-up does, if the bug
//! shows differently, or if it is gone. With the fix, take the attribute out.

#[allow(dead_code, unused_imports)]
#[path = "../server/harness/mod.rs"]
mod harness;

mod crowds;
mod far_replicas;
mod greedy_users;
mod healed_splits;
mod leaps;
mod leaving;
mod leftovers;
mod silent_hints;
mod slow_phones;
#[allow(dead_code)]
mod stage;
mod swamped_servers;
mod two_histories;
