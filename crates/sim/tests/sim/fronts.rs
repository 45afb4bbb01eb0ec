//! Runs in which users call their homes only at fronts.

use guildhall_sim::{Coverage, sweep};

#[test]
fn every_promise_holds_through_fronts_that_die_drain_pause_and_are_cut_off() {
    let mut coverage = Coverage::new();
    sweep(0..16, Some("Fronts"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    for fault in ["Kill", "Drain", "Pause", "CutFromOne", "CutFromAll"] {
        assert!(coverage.contains_key(&format!("front: {fault}")), "{fault}");
    }
}
