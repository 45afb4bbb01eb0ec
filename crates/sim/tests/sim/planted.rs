//! A checker that cannot fail proves nothing. Each fault planted here must be named.

use std::process::Command;

use guildhall_sim::{Rule, run};
use {guildhall_log as log, guildhall_server as server};

/// Runs seeds on this thread, where the fault is, until one breaks `rule`.
fn assert_breaks(rule: Rule) {
    let breaks = |seed: &u64| run(*seed).violations.iter().any(|found| found.rule == rule);
    let seed = (0..200).find(breaks).unwrap_or_else(|| panic!("no seed broke {rule:?}"));
    log::planted::set(None);
    server::planted::set(None);
    println!("seed {seed} breaks {rule:?}");
    assert_eq!(run(seed).violations, [], "seed {seed} fails without the fault too");
}

#[test]
fn acknowledging_before_a_quorum_loses_a_saved_commit() {
    log::planted::set(Some(log::planted::Fault::AcknowledgeBeforeQuorum));
    assert_breaks(Rule::Saved);
}

#[test]
fn starting_without_the_start_rule_loses_a_saved_commit() {
    log::planted::set(Some(log::planted::Fault::SkipStartRule));
    assert_breaks(Rule::Saved);
}

#[test]
fn heads_read_stream_by_stream_are_not_atomic() {
    server::planted::set(Some(server::planted::Fault::HeadsStreamByStream));
    assert_breaks(Rule::Atomic);
}

#[test]
fn a_released_server_that_keeps_serving_is_not_current() {
    server::planted::set(Some(server::planted::Fault::ServeAfterRelease));
    assert_breaks(Rule::Current);
}

/// Cargo unifies features across a build, but leaves out those that only tests ask for.
#[test]
fn no_program_is_built_with_planted_faults() {
    let mut tree = Command::new(env!("CARGO"));
    tree.args(["tree", "--offline", "--workspace", "--edges", "no-dev", "--format", "{p} [{f}]"]);
    let output = tree.output().unwrap();
    let packages = String::from_utf8_lossy(&output.stdout);
    assert!(packages.contains("guildhall-server v"), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(packages.lines().find(|line| line.contains("planted")), None);
}
