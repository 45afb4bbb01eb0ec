//! Previews, passes, lasting invites and timeouts, among all the usual faults, handoffs and lies.

use guildhall_sim::{Coverage, sweep};

#[test]
fn the_front_door_keeps_every_rule() {
    let mut coverage = Coverage::new();
    sweep(0..16, Some("Door"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    for what in [
        "door: a preview",
        "door: a pass is refused",
        "door: a timeout refuses a write",
        "history: passes",
        "history: kept invites",
        "handoff: done, to a new server",
    ] {
        assert!(coverage.contains_key(what), "{what}: {coverage:?}");
    }
}
