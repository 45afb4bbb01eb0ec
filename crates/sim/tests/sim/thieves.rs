//! Stolen keys that are replaced.

use guildhall_sim::{Coverage, sweep};

#[test]
fn no_thief_reads_or_writes_once_the_key_is_replaced() {
    let mut coverage = Coverage::new();
    sweep(0..8, Some("Thieves"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    assert!(coverage.contains_key("key replaced among faults"));
    for trick in ["Rejoin", "MoveHome", "Race"] {
        for outcome in ["in time", "refused"] {
            assert!(coverage.contains_key(&format!("thief: {trick}, {outcome}")), "{coverage:?}");
        }
    }
}
