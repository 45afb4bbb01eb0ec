//! Events that few seeds have, and that a focus must bring about.

use guildhall_sim::run_focused;

fn happens(wanted: &str, focus: &str) -> bool {
    (0..200).any(|seed| {
        let report = run_focused(seed, focus);
        assert_eq!(report.violations, [], "seed {seed}");
        report.coverage.contains_key(wanted)
    })
}

#[test]
fn owners_leave_too() {
    let has_left = happens("action: Leave, by a keeper", "Leave");
    assert!(has_left, "no keeper left a stream");
}

#[test]
fn forks_go_to_a_user_who_writes() {
    let has_written = happens("dupe: wrote a message", "SignFork");
    assert!(has_written, "forks went only to a user who never writes");
}
