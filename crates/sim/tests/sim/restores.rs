//! Restores with declared losses.

use guildhall_sim::{Coverage, sweep};

fn assert_struck_in<const N: usize>(coverage: &Coverage, steps: [&str; N]) {
    for step in steps {
        assert!(coverage.contains_key(&format!("a fault in the middle of {step}")), "{step}");
    }
}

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

#[test]
fn a_group_goes_from_standby_to_standby_with_no_position_used_twice() {
    let mut coverage = Coverage::new();
    sweep(0..12, Some("Standbys"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    let ends = ["RescueWhileTheOldAuthorityRuns", "RescueAndTwoRestores", "RescueInAHandoff"];
    let lies = ["its source calls circles erased", "its source forces a second copy"];
    for name in ends.into_iter().chain(lies).chain([
        "dishonest",
        "a former owner orders a rescue",
        "a rescue risks a fork",
        "the witness is restored",
        "the old server is asked after a rescue",
    ]) {
        assert!(coverage.contains_key(&format!("standby: {name}")), "{name}");
    }
    assert_struck_in(&coverage, ["an appointment", "a rescue"]);
}

#[test]
fn one_server_governs_after_a_partition_in_which_the_owner_has_acted_on_both_sides() {
    let mut coverage = Coverage::new();
    sweep(0..4, Some("Partitions"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    for name in ["partition: branches: 2", "partition: the stopped branch is kept", "repeated"] {
        assert!(coverage.contains_key(name), "{name}");
    }
    assert_struck_in(&coverage, ["an order", "a rescue", "a settlement"]);
}

#[test]
fn a_named_witness_shows_disks_from_before_a_start_before_any_position_is_used_twice() {
    let mut coverage = Coverage::new();
    sweep(0..4, Some("Rollbacks"), 1, |seed, report| {
        assert_eq!(report.violations, [], "seed {seed}");
        coverage.extend(report.coverage);
    });
    for name in ["rollback: held", "rollback: a power cut within the start"] {
        assert!(coverage.contains_key(name), "{name}");
    }
}
