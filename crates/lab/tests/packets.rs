//! A run over real packets, where this machine allows network namespaces.

use std::fs::File;
use std::io::Write;
use std::process::Command;

use serde_json::Value;

const LAB: &str = env!("CARGO_BIN_EXE_guildhall-lab");
const SCENARIOS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/scenarios");

/// A user namespace lets anyone make network namespaces.
fn as_root() -> Command {
    let mut command = Command::new("unshare");
    command.arg("--map-root-user");
    command
}

/// What this machine lacks for it, if anything.
fn lack() -> Option<&'static str> {
    let probe = as_root().args(["--net", "ip", "link", "set", "lo", "up"]).output();
    if !probe.is_ok_and(|probe| probe.status.success()) {
        return Some("`unshare --map-root-user --net ip link` does not work here");
    }
    let device = File::options().read(true).write(true).open("/dev/net/tun");
    device.is_err().then_some("/dev/net/tun cannot be opened")
}

#[test]
fn every_gate_holds_over_a_long_narrow_lossy_link() {
    if let Some(why) = lack() {
        // The test harness would hide what `eprintln!` says in a test that passes.
        return writeln!(std::io::stderr(), "SKIPPED the run over real packets: {why}").unwrap();
    }
    let out = tempfile::tempdir().unwrap();
    let mut lab = as_root();
    lab.args([LAB, "packets", &format!("{SCENARIOS}/two-sites.toml"), "--out"]).arg(out.path());
    let output = lab.output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    let report = std::fs::read(out.path().join("report.json")).expect(&text);
    let report: Value = serde_json::from_slice(&report).unwrap();
    let was_late = report["void"].as_str().is_some_and(|why| why.contains("behind schedule"));
    assert_eq!(output.status.code(), Some(if was_late { 4 } else { 0 }), "{text}");
    assert!(report["joins"]["far"]["p50_ms"].as_f64() > Some(120.0), "{text}");

    let paths = report["network"]["paths"].as_array().unwrap();
    assert!(paths.iter().all(|path| path["congestion_control"] == "cubic"), "{text}");
    let is_far = |path: &&Value| path["is_far"] == true && path["packet_bytes"] == 1_500;
    let far = paths.iter().find(is_far).expect(&text);
    assert!(far["retransmitted_percent"].as_f64() > Some(0.0), "{text}");
}

#[test]
fn a_scenario_without_sites_or_a_number_out_of_range_is_refused() {
    let out = tempfile::tempdir().unwrap();
    for (scenario, option, named) in [
        ("silent-end", "--hosts=3", "from 2 to 16 sites"),
        ("two-sites", "--loss-percent=101", "from 0 to 100"),
        ("two-sites", "--mbit-s=NaN", "expected a number"),
    ] {
        let mut lab = Command::new(LAB);
        lab.args(["packets", &format!("{SCENARIOS}/{scenario}.toml"), option, "--out"]);
        let output = lab.arg(out.path()).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains(named), "{output:?}");
    }
}
