//! Outboxes among crashes, handoffs, restores and rescues.

use guildhall_sim::{Coverage, sweep};

#[test]
fn each_item_lands_once_and_in_order_whatever_happens_to_its_processes_and_its_group() {
    let mut coverage = Coverage::new();
    sweep(0..6, Some("Outboxes"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    for name in ["landed", "after a loss", "a process is killed"] {
        assert!(coverage.contains_key(&format!("outbox: {name}")), "{name}");
    }
}
