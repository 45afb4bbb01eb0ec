//! A seed makes the same calls at the same times, whatever else its process does.

use std::process::Command;

fn traces(seeds: &str, threads: &str) -> Vec<String> {
    let mut sweep = Command::new(env!("CARGO_BIN_EXE_guildhall-sim"));
    let output = sweep.args(["--traces", "--seeds", seeds, "--threads", threads]).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let mut lines: Vec<_> =
        text.lines().filter(|line| line.contains("trace")).map(String::from).collect();
    lines.sort();
    lines
}

#[test]
fn a_seed_repeats_in_another_process() {
    let here = |seed| format!("seed {seed}: trace {:016x}", guildhall_sim::run(seed).trace);
    let there = traces("0..4", "2");
    assert_eq!(there[1..], [here(1), here(2), here(3)]);
    let hashes: std::collections::BTreeSet<_> =
        there.iter().map(|line| line.rsplit(' ').next()).collect();
    assert_eq!(hashes.len(), 4, "different seeds must give different traces");
}
