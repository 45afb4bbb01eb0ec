//! Restores with declared losses.

use guildhall_sim::{Coverage, sweep};

#[test]
fn no_position_is_used_twice_and_nothing_is_lost_unsaid() {
    let mut coverage = Coverage::new();
    sweep(0..8, Some("Restores"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    for name in ["repeated", "restore: refused", "restore: while the old authority runs"] {
        assert!(coverage.contains_key(name), "{name}");
    }
}
