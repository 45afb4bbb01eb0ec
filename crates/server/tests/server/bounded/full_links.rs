//! An authority whose links carry less than its homes ask for keeps its logs, and goes on serving.

use crate::harness::*;

/// K2184. The links carry about 100 joins a second. Some seeds pass by luck where nothing gives way.
#[test]
fn a_rush_through_many_homes_that_fills_the_links_is_served_and_ends_with_its_load() {
    for seed in 1..=3 {
        let seen = run(NarrowRush { homes: 40, joins_per_s: 150, packets_per_s: 700 }.play(seed));
        let is_well = seen.down < seconds(12) && seen.dials < 400 && seen.next_join < seconds(1);
        assert!(is_well, "seed {seed}: {seen:?}");
    }
}
