//! A run on many machines, which here are loopback addresses.

use std::path::Path;
use std::process::{Command, Output, Stdio};

use serde_json::Value;

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/smoke.toml");
/// Three for each of the two servers that the scenario names, and three for all else.
const MACHINES: usize = 9;

fn lab(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_guildhall-lab"));
    command.current_dir(directory).args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn share(directory: &Path, scenario: &str, index: usize) -> Command {
    let (index, record) = (index.to_string(), format!("{index}.record"));
    let mut command = lab(directory, &["share", scenario, "--hosts", "hosts", "--dir", "run"]);
    command.args(["--index", &index, "--record", &record]);
    command
}

fn text(output: &Output) -> String {
    (String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr)).into()
}

#[test]
fn smoke_passes_every_gate_on_nine_machines() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    let [low, high, ..] = std::process::id().to_le_bytes();
    let host = |index| format!("127.{}.{low}.{} 1\n", 250 + high % 5, index + 1);
    std::fs::write(directory.join("hosts"), String::from_iter((0..MACHINES).map(host))).unwrap();
    let shares = (0..MACHINES).map(|index| share(directory, SMOKE, index).spawn().unwrap());
    for share in Vec::from_iter(shares) {
        let output = share.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", text(&output));
    }
    assert!(std::fs::read_dir(directory.join("run")).unwrap().next().is_none());

    let records = Vec::from_iter((0..MACHINES).map(|index| format!("{index}.record")));
    let merge = |records: &[String]| {
        lab(directory, &["merge", SMOKE, "--report", "report"]).args(records).output().unwrap()
    };
    let summary = text(&merge(&records));
    let report = std::fs::read(directory.join("report")).expect(&summary);
    let report: Value = serde_json::from_slice(&report).unwrap();
    for (gate, tally) in report["gates"].as_object().unwrap() {
        assert!(tally["violations"] == 0 && tally["checked"] != 0, "{gate}:\n{summary}");
    }
    assert!(report["void"].as_str().is_none_or(|why| why.contains("behind schedule")), "{summary}");
    let joins = |label: &str| report["joins"][label]["count"].as_u64().unwrap();
    assert_eq!((joins("rush"), joins("rush/cold")), (495, 5));
    assert!(report["figures"]["handoff_done_s"].is_number(), "{summary}");
    // Only a replica that was struck and came back gives this figure here.
    assert!(report["figures"]["recover_s"].is_number(), "{summary}");

    let incomplete = merge(&records[..MACHINES - 1]);
    assert_eq!(incomplete.status.code(), Some(2));
    assert!(text(&incomplete).contains("0 records of machine 8"));
}

#[test]
fn a_bad_list_or_a_scenario_for_one_machine_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let twins = SMOKE.replace("smoke", "twins");
    for (scenario, hosts, named) in [
        (SMOKE, "127.0.0.1 1\n127.0.0.2 1\n", "too few hosts"),
        (SMOKE, "127.0.0.1 1\n127.0.0.1 2\n", "line 2: 127.0.0.1 is listed twice"),
        (SMOKE, "127.0.0.1 none\n", "not a number of cores"),
        (SMOKE, "# nobody\n", "no host has index 0"),
        (&twins, "127.0.0.1 1\n", "[twin] is supported on one machine only"),
    ] {
        std::fs::write(directory.path().join("hosts"), hosts).unwrap();
        let output = share(directory.path(), scenario, 0).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(text(&output).contains(named), "{}", text(&output));
    }
}
