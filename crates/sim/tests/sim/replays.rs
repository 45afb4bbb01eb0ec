//! Outboxes, replaced keys and settings that are undone, under every kind of replay.

use guildhall_sim::sweep;

#[test]
fn all_that_is_committed_is_taken_by_every_replay_and_expires() {
    sweep(0..6, Some("Replays"), 2, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}")
    });
}
