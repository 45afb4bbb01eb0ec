//! Voters that are stopped, lost and put back, beside learners and fellows that run on.

use guildhall_sim::{Coverage, sweep};

#[test]
fn every_receipt_is_in_two_zones_and_no_rollback_that_anyone_knows_of_is_served() {
    let mut coverage = Coverage::new();
    sweep(0..16, Some("Lineups"), 4, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    for name in ["StaggeredStop", "PauseDuringRefill", "Rollback", "a fellow runs on"] {
        assert!(coverage.contains_key(&format!("lineups: {name}")), "{name}");
    }
}
