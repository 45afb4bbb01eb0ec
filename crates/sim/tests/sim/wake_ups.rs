//! Devices that sleep while their homes are upgraded.

use guildhall_sim::{Coverage, sweep};

#[test]
fn no_news_leaves_a_device_asleep_among_upgrades_faults_and_handoffs() {
    let mut coverage = Coverage::new();
    sweep(0..4, Some("WakeUps"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    for what in ["refused before the switch", "among faults"] {
        assert!(coverage.contains_key(&format!("wake-up: {what}")), "{coverage:?}");
    }
}
