//! Groups with channels, among all the usual faults, handoffs and lies.

use guildhall_sim::{Coverage, sweep};

#[test]
fn channels_keep_every_rule() {
    let mut coverage = Coverage::new();
    sweep(0..16, Some("Channels"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    for what in ["history: channels", "action: Channel", "handoff: done, to a new server"] {
        assert!(coverage.contains_key(what), "{coverage:?}");
    }
}
