//! The benchmark of calls still runs, and finds every answer right.

use std::process::Command;

#[test]
fn every_call_is_answered_rightly_in_a_small_group() {
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/extra/calls-small.toml");
    let mut lab = Command::new(env!("CARGO_BIN_EXE_guildhall-lab"));
    lab.args(["calls", scenario, "--seed", "1", "--only", "start,join,library,cli,handoff"]);
    let ended = lab.output().unwrap();
    assert!(ended.status.success(), "{}", String::from_utf8_lossy(&ended.stderr));
    assert!(String::from_utf8_lossy(&ended.stdout).contains("\ncli handoff "));
}
