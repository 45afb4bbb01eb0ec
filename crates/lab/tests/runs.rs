//! Whole runs of the `guildhall-lab` command, against real `guildhall` processes.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// Runs take turns, so that two cores are enough for each.
static MACHINE: Mutex<()> = Mutex::new(());

fn scenario(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(path)
}

fn lab(scenario: &Path, directory: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_guildhall-lab"));
    command.arg("run").arg(scenario).arg("--dir").arg(directory.join("run"));
    command
}

fn is_empty(directory: &Path) -> bool {
    std::fs::read_dir(directory).unwrap().next().is_none()
}

/// Expects every gate to hold. Being too slow to offer the load is the machine's fault, not the
/// product's, so that alone may void the run.
fn passes_every_gate(path: &str) -> Value {
    passes_every_gate_as(path, |command| command)
}

fn passes_every_gate_as(path: &str, wrap: impl FnOnce(Command) -> Command) -> Value {
    let _turn = MACHINE.lock();
    let directory = tempfile::tempdir().unwrap();
    let (report, plot) = (directory.path().join("report.json"), directory.path().join("plot.svg"));
    let mut command = wrap(lab(&scenario(path), directory.path()));
    let output = command.arg("--report").arg(&report).arg("--plot").arg(&plot).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    let report: Value = serde_json::from_slice(&std::fs::read(report).unwrap()).expect(&text);
    let gates = report["gates"].as_object().unwrap();
    assert_eq!(gates.len(), 12);
    for (gate, tally) in gates {
        assert!(tally["violations"] == 0 && tally["checked"] != 0, "{gate}:\n{text}");
    }
    let was_late = report["void"].as_str().is_some_and(|why| why.contains("behind schedule"));
    let slow_setup = report["budgets"]["setup_s"]["met"] == false;
    let expected = if was_late {
        4
    } else if slow_setup {
        3
    } else {
        0
    };
    assert_eq!(output.status.code(), Some(expected), "{text}");
    assert!(std::fs::read_to_string(plot).unwrap().contains("<polyline"));
    assert!(is_empty(&directory.path().join("run")));
    report
}

#[test]
fn channels_pass_every_gate() {
    let report = passes_every_gate("tests/scenarios/channels.toml");
    assert!(report["joins"]["rush"]["count"].as_u64() > Some(100));
}

#[test]
fn smoke_passes_every_gate() {
    let report = passes_every_gate("../../scenarios/smoke.toml");
    let joins = |label: &str| report["joins"][label]["count"].as_u64().unwrap();
    assert_eq!((joins("rush"), joins("rush/cold")), (495, 5));
    for key in ["handoff_done_s", "authority_connections", "amplification"] {
        assert!(report["figures"][key].is_number(), "{key}");
    }
    assert!(report["network"]["paths"][0]["congestion_control"].is_string());
    assert!(report["network"]["replicas"][0]["mean_sent_bytes_per_s"].as_u64() > Some(0));
    assert!(report["figures"].get("pager_slowdown").is_none());
}

#[test]
fn users_who_call_only_fronts_pass_every_gate_through_a_handoff_and_a_fronts_death() {
    let report = passes_every_gate("tests/scenarios/fronts.toml");
    assert!(report["figures"]["fronts_cpu_s"].as_f64() > Some(0.0), "{report:#}");
}

#[test]
fn light_tails_pass_every_gate_through_a_jump() {
    passes_every_gate("tests/scenarios/jump.toml");
}

fn with_few_files(command: Command) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", "ulimit -n 1024 && exec \"$@\"", "sh"]);
    shell.arg(command.get_program()).args(command.get_args());
    shell
}

#[test]
fn an_audience_too_large_for_one_process_is_played_and_judged_as_several() {
    let report = passes_every_gate_as("tests/scenarios/audience.toml", with_few_files);
    let figure = |key: &str| report["figures"][key].as_f64().expect(key);
    assert!(figure("client_processes") > 1.0 && figure("open_tails") > 1_000.0, "{report:#}");
    assert!(report["gates"]["no_gaps"]["checked"].as_u64() > Some(2_000));
    for key in ["reader_bytes_per_s", "authorities_cpu_s", "homes_cpu_s", "clients_cpu_s"] {
        assert!(figure(key) > 0.0, "{key}");
    }
    assert!(figure("requests_per_join") >= 1.0 && figure("connections_per_join") >= 1.0);

    let directory = tempfile::tempdir().unwrap();
    let mut alone =
        with_few_files(lab(&scenario("tests/scenarios/audience.toml"), directory.path()));
    let output = alone.args(["--processes", "1"]).output().unwrap();
    assert_eq!(output.status.code(), Some(4));
    assert!(String::from_utf8_lossy(&output.stdout).contains("1000 members stay online"));
}

#[test]
fn a_bad_call_or_file_exits_with_2_and_names_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let (bad, smoke) = (directory.path().join("bad.toml"), scenario("../../scenarios/smoke.toml"));
    std::fs::write(&bad, std::fs::read_to_string(&smoke).unwrap() + "colour = 1\n").unwrap();
    for (scenario, arguments, named) in [
        (&bad, &[][..], "colour"),
        (&directory.path().join("absent.toml"), &[], "absent.toml"),
        (&smoke, &["--seed", "many"], "many"),
        (&scenario("../../scenarios/twins.toml"), &["--processes", "2"], "[twin]"),
        (&smoke, &["--guildhall", "absent-binary"], "absent-binary"),
    ] {
        let output = lab(scenario, directory.path()).args(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains(named), "{output:?}");
    }
}

/// The processes that were started with a path under `directory`.
fn processes_in(directory: &Path) -> Vec<Pid> {
    let mark = format!("{}/", directory.display());
    let marked = |process: std::fs::DirEntry| {
        let line = std::fs::read(process.path().join("cmdline")).ok()?;
        let id = Pid::from_raw(process.file_name().to_str()?.parse().ok()?)?;
        String::from_utf8_lossy(&line).contains(&mark).then_some(id)
    };
    std::fs::read_dir("/proc").unwrap().flatten().filter_map(marked).collect()
}

fn wait_until(what: &str, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(1_800), "never saw that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_killed_lab_leaves_no_process_and_no_file() {
    let _turn = MACHINE.lock();
    let directory = tempfile::tempdir().unwrap();
    let run = directory.path().join("run");
    let mut command = lab(&scenario("../../scenarios/smoke.toml"), directory.path());
    command.args(["--processes", "2"]);
    let mut lab = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let lab_ended = Mutex::new(|| lab.try_wait().unwrap().is_some());
    wait_until("servers run", || processes_in(&run).len() > 4 || lab_ended.lock().unwrap()());
    assert!(lab.try_wait().unwrap().is_none(), "the lab ended by itself");
    lab.kill().unwrap();
    lab.wait().unwrap();
    wait_until("all is gone", || processes_in(&run).is_empty() && is_empty(&run));
}

#[test]
fn the_rest_of_the_vocabulary_passes_every_gate() {
    let report = passes_every_gate("tests/scenarios/vocabulary.toml");
    assert!(report["notes"].to_string().contains("power loss took"), "{report:#}");
    assert!(report["figures"]["reconnect_p99_ms"].is_number());
    // A join is at least four round trips to the home, of 4 ms each.
    assert!(report["joins"]["guests"]["p50_ms"].as_f64().unwrap() > 16.0);
}

#[test]
fn twin_runs_look_alike_to_outsiders() {
    let report = passes_every_gate("tests/scenarios/small-twins.toml");
    assert!(report["figures"]["twin_hidden_answer_p50_ms"].is_number());
}

#[test]
fn an_overload_lands_through_homes_and_a_silent_authority_is_read_from_its_disks() {
    let _turn = MACHINE.lock();
    let directory = tempfile::tempdir().unwrap();
    let report = directory.path().join("report.json");
    let mut command = lab(&scenario("tests/scenarios/silent-end.toml"), directory.path());
    command.arg("--report").arg(&report).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut lab = command.spawn().unwrap();
    let mut progress = BufReader::new(lab.stderr.take().unwrap()).lines().map_while(Result::ok);
    assert!(progress.any(|line| line.contains("at 5 s")));
    let run = std::fs::read_dir(directory.path().join("run")).unwrap().next().unwrap().unwrap();
    for replica in processes_in(&run.path().join("server-4")) {
        kill_process(replica, Signal::KILL).unwrap();
    }
    assert_eq!(lab.wait().unwrap().code(), Some(1));
    let report: Value = serde_json::from_slice(&std::fs::read(report).unwrap()).unwrap();
    // One check of each of the three streams fails, and those of the 200 commits hold.
    let saved = &report["gates"]["saved"];
    let counts = ["checked", "violations", "unread"].map(|key| saved[key].as_u64());
    assert_eq!(counts, [203, 3, 3].map(Some), "{report:#}");
}

#[test]
fn members_return_with_heads_to_a_group_whose_old_server_is_gone() {
    let _turn = MACHINE.lock();
    let directory = tempfile::tempdir().unwrap();
    let cache = directory.path().join("cache");
    let mut command = lab(&scenario("tests/scenarios/retired.toml"), directory.path());
    let output = command.arg("--cache").arg(&cache).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("reconnect_p99_ms"), "{text}");

    // The authority began with its homes' cards, which is all that would have a home's name.
    let starting = std::fs::read_dir(cache).unwrap().next().unwrap().unwrap().path();
    let authority = starting.join("server-12");
    let holds_card = |(file, _): &(PathBuf, _)| {
        String::from_utf8_lossy(&std::fs::read(authority.join(file)).unwrap()).contains("server-3")
    };
    assert!(guildhall_lab::cluster::disk::files(&authority).iter().any(holds_card));
}

#[test]
fn a_handoff_to_a_standby_and_a_rescue_pass_every_gate() {
    let report = passes_every_gate("../../scenarios/extra/standby-small.toml");
    assert!(report["figures"]["rescue_lost_ms"].is_number());
}
