//! Groups with channels, among all the usual faults, handoffs and lies.

use guildhall_sim::{Coverage, sweep};

#[test]
fn a_channel_uses_no_position_twice_and_loses_nothing_unsaid() {
    let mut coverage = Coverage::new();
    sweep(0..9, Some("ChannelLosses"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    for what in ["repeated", "retracted", "told of a lost cursor"] {
        assert!(coverage.contains_key(what), "{coverage:?}");
    }
}

#[test]
fn channels_keep_every_rule() {
    let mut coverage = Coverage::new();
    sweep(0..16, Some("Channels"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    for what in [
        "history: channels",
        "action: Channel",
        "session: told of channels",
        "handoff: done, to a new server",
    ] {
        assert!(coverage.contains_key(what), "{coverage:?}");
    }
}
