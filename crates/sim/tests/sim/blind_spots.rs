//! Expected failures, for what the simulation should try and does not.

use guildhall_sim::run_focused;

/// Whether `wanted` happens in any of the first four runs that have its `occasion`.
fn happens(wanted: &str, focus: &str, occasion: &str) -> bool {
    let runs = (0..200).map(|seed| run_focused(seed, focus).coverage);
    let runs = Vec::from_iter(runs.filter(|run| run.contains_key(occasion)).take(4));
    assert_eq!(runs.len(), 4, "too rare: {occasion}");
    runs.iter().any(|run| run.contains_key(wanted))
}

/// Only keepers make and own streams.
#[test]
#[should_panic(expected = "K71: no keeper left a stream")]
fn owners_leave_too() {
    let has_left = happens("action: Leave, by a keeper", "Leave", "action: Leave");
    assert!(has_left, "K71: no keeper left a stream");
}

#[test]
#[should_panic(expected = "K71: forks went only to a user who never writes")]
fn forks_go_to_a_user_who_writes() {
    let has_written = happens("dupe: wrote a message", "SignFork", "dupe: accepted a false head");
    assert!(has_written, "K71: forks went only to a user who never writes");
}
