//! A run on many machines, which here are loopback addresses.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use serde_json::Value;

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/smoke.toml");
const OPENING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/scenarios/opening.toml");
/// Three for each of the two servers that the scenario names, and three for all else.
const MACHINES: usize = 9;
/// It has a replica of the first authority, which the scenario's own fault spares.
const BY_HAND: usize = 2;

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

/// A replica that is run by hand, until this is dropped.
struct ByHand(Child);

impl ByHand {
    fn start(printed: &str) -> Self {
        let line = format!("exec {}", printed.trim_end().trim_end_matches('&'));
        Self(Command::new("sh").args(["-c", &line]).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for ByHand {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Plays every share, and stops the replica that is run by hand for a second on the way.
fn play(directory: &Path) {
    let attended = (0..MACHINES).filter(|index| *index != BY_HAND);
    let mut shares =
        Vec::from_iter(attended.map(|at| share(directory, SMOKE, at).spawn().unwrap()));
    let installed = share(directory, SMOKE, BY_HAND).arg("--sealed-dir=sealed").output().unwrap();
    assert!(installed.status.success(), "{}", text(&installed));
    let printed = String::from_utf8(installed.stdout).unwrap();
    let replica = ByHand::start(&printed);
    let progress = BufReader::new(shares[0].stderr.as_mut().unwrap()).lines();
    let lead_s = progress.map_while(Result::ok).find_map(|line| {
        line.split_once("running in ")?.1.trim_end_matches(" s").parse::<f64>().ok()
    });
    std::thread::sleep(Duration::from_secs_f64(lead_s.expect("the run did not start") + 1.0));
    drop(replica);
    std::thread::sleep(Duration::from_secs(1));
    let _replica = ByHand::start(&printed);
    for share in shares {
        let output = share.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", text(&output));
    }
}

#[test]
fn smoke_passes_every_gate_on_nine_machines() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    let [low, high, ..] = std::process::id().to_le_bytes();
    let host = |index| {
        let marks = if index == BY_HAND { "by-hand" } else { "" };
        format!("127.{}.{low}.{} 1 {marks}\n", 250 + high % 5, index + 1)
    };
    std::fs::write(directory.join("hosts"), String::from_iter((0..MACHINES).map(host))).unwrap();
    play(directory);
    assert_eq!(std::fs::read_dir(directory.join("run")).unwrap().count(), 1);
    assert!(!guildhall_lab::cluster::disk::files(&directory.join("sealed")).is_empty());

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
    for key in ["handoff_done_s", "authority_connections", "amplification"] {
        assert!(report["figures"][key].is_number(), "{key}:\n{summary}");
    }
    // Only a replica that was struck and came back gives this figure here.
    assert!(report["figures"]["recover_s"].is_number(), "{summary}");
    assert!(summary.contains("replica 2 of server:1, run by hand, did not serve"), "{summary}");
    assert_eq!(report["machines"].as_array().unwrap().len(), MACHINES - 1);

    let incomplete = merge(&records[..MACHINES - 1]);
    assert_eq!(incomplete.status.code(), Some(2));
    assert!(text(&incomplete).contains("0 records of machine 8"));

    let early = |(index, name): (usize, &String)| {
        if index == BY_HAND { name.clone() } else { format!("{name}.early") }
    };
    let cut_short = merge(&Vec::from_iter(records.iter().enumerate().map(early)));
    let summary = text(&cut_short);
    assert_eq!(cut_short.status.code(), Some(4), "{summary}");
    assert!(summary.contains("before the final reading") && summary.contains("rush"), "{summary}");

    // Machine 1 only runs a replica, which no fault strikes. Machine 8 also plays clients.
    for (lost, is_void) in [(1, false), (8, true)] {
        let mut arguments = records.clone();
        arguments[lost] = format!("--lost={lost}");
        let summary = text(&merge(&arguments));
        assert!(summary.contains(&format!("lost or left behind: machine {lost}")), "{summary}");
        assert_eq!(summary.contains("void: the clients of machine"), is_void, "{summary}");
        assert!(!summary.contains("A gate was violated"), "{summary}");
    }
}

/// Those that `layout` says to start early.
fn early_machines(directory: &Path, scenario: &str) -> Vec<usize> {
    let layout = text(&lab(directory, &["layout", scenario, "--hosts", "hosts"]).output().unwrap());
    let early = layout.lines().filter(|line| line.contains("early"));
    early.map(|line| line.split_whitespace().next().unwrap().parse().unwrap()).collect()
}

#[test]
fn a_standby_is_whole_before_most_machines_start_and_a_site_goes_dark() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = temporary.path();
    let [low, high, ..] = std::process::id().to_le_bytes();
    let sites = [["east"; 6].as_slice(), &["west"; 3], &["provider"; 3]].concat();
    let host = |(index, site)| {
        format!("127.{}.{low}.{} 1 site={site} processes=2\n", 250 + high % 5, 101 + index)
    };
    let hosts = String::from_iter(sites.iter().enumerate().map(host));
    std::fs::write(directory.join("hosts"), hosts).unwrap();
    let early = early_machines(directory, OPENING);
    assert_eq!(early, [0, 1, 2, 3, 4, 6, 7, 9, 10]);

    let start = |index: &usize| share(directory, OPENING, *index).spawn().unwrap();
    let mut shares = Vec::from_iter(early.iter().map(start));
    let mut progress = BufReader::new(shares[0].stderr.as_mut().unwrap()).lines();
    assert!(progress.any(|line| line.unwrap().contains("the standbys are whole")));
    shares.extend((0..sites.len()).filter(|it| !early.contains(it)).map(|it| start(&it)));
    for share in shares {
        let output = share.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", text(&output));
    }

    let further = [5, 8, 11].map(|machine| format!("{machine}.1.record"));
    let records = (0..sites.len()).map(|machine| format!("{machine}.record")).chain(further);
    let records = Vec::from_iter(records);
    let merge = |records: &[String]| {
        let mut merge = lab(directory, &["merge", OPENING, "--report", "report"]);
        text(&merge.args(records).output().unwrap())
    };
    let summary = merge(&records);
    let report = std::fs::read(directory.join("report")).expect(&summary);
    let report: Value = serde_json::from_slice(&report).unwrap();
    for (gate, tally) in report["gates"].as_object().unwrap() {
        assert!(tally["violations"] == 0 && tally["checked"] != 0, "{gate}:\n{summary}");
    }
    assert!(report["void"].as_str().is_none_or(|why| why.contains("behind schedule")), "{summary}");
    let figures = ["client_processes", "machines"].map(|key| report["figures"][key].as_f64());
    assert_eq!(figures, [Some(6.0), Some(12.0)], "{summary}");
    let incomplete = merge(&records[..records.len() - 1]);
    assert!(incomplete.contains("0 records of a further process of machine 11"), "{incomplete}");
}

#[test]
fn a_bad_list_or_a_scenario_for_one_machine_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let twins = SMOKE.replace("smoke", "twins");
    for (scenario, hosts, named) in [
        (SMOKE, "127.0.0.1 1\n127.0.0.2 1\n", "too few hosts"),
        (SMOKE, "127.0.0.1 1\n127.0.0.1 2\n", "line 2: 127.0.0.1 is listed twice"),
        (SMOKE, "127.0.0.1 none\n", "not a number of cores"),
        (SMOKE, "127.0.0.1 1 processes=0\n", "processes must be from 1"),
        (SMOKE, "# nobody\n", "no host has index 0"),
        (&twins, "127.0.0.1 1\n", "[twin] is supported on one machine only"),
    ] {
        std::fs::write(directory.path().join("hosts"), hosts).unwrap();
        let output = share(directory.path(), scenario, 0).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(text(&output).contains(named), "{}", text(&output));
    }
}
