//! Operators who block members, and take a group down.

use guildhall_sim::{Coverage, sweep};

#[test]
fn blocks_and_deletions_hold_among_faults_and_handoffs() {
    let mut coverage = Coverage::new();
    sweep(0..8, Some("Takedowns"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    assert!(coverage.contains_key("order given among faults"));
    for what in ["User", "Group", "DeletedGroup"] {
        assert!(coverage.contains_key(&format!("told of a block: {what}")), "{coverage:?}");
    }
}
