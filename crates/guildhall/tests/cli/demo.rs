//! The demo verifies, and leaves nothing behind however it ends.

use std::path::{Path, PathBuf};
use std::process::Command;

use guildhall::failure::Kind;
use rustix::process::Signal;
use serde_json::Value;

use crate::fixture::{Running, World, eventually};

/// A demo whose servers have started, and the directory that holds its files.
fn start(world: &World, arguments: &str) -> (Running, PathBuf) {
    let files = world.path().join("temporary files");
    std::fs::create_dir(&files).unwrap();
    let mut command = world.user("nobody").command(&format!("--json demo {arguments}"));
    command.env("TMPDIR", &files);
    let running = Running::spawn(command);
    running.until(|line| line["step"] == 1);
    (running, files)
}

/// Whether any process was started with a path under `files`.
fn any_runs(files: &Path) -> bool {
    let listed = Command::new("ps").args(["-A", "-ww", "-o", "args"]).output().unwrap();
    String::from_utf8_lossy(&listed.stdout).contains(files.to_str().unwrap())
}

fn assert_nothing_left(files: &Path) {
    assert!(!any_runs(files));
    assert_eq!(std::fs::read_dir(files).unwrap().count(), 0);
}

#[test]
fn the_demo_verifies_and_cleans_up() {
    let world = World::new();
    let (running, files) = start(&world, "");
    running.until(|line| line["verified"] == true);
    assert!(running.wait().success());
    assert_nothing_left(&files);
}

#[test]
fn an_interrupted_demo_fails_and_cleans_up() {
    let world = World::new();
    let (running, files) = start(&world, "");
    assert_eq!(running.signal(Signal::INT).code(), Some(Kind::Interrupted as i32));
    assert_nothing_left(&files);
}

#[test]
fn the_servers_end_when_the_demo_is_killed() {
    let world = World::new();
    let (running, files) = start(&world, "--keep");
    assert!(any_runs(&files));
    running.signal(Signal::KILL);
    eventually("the servers end", || !any_runs(&files));
}

#[test]
fn the_commands_that_a_kept_demo_prints_work() {
    let world = World::new();
    let (running, files) = start(&world, "--keep");
    let offer = running.until(|line| line["invite"].is_string()).pop().unwrap();
    let commands: Vec<_> =
        offer["commands"].as_array().unwrap().iter().filter_map(Value::as_str).collect();
    let script = commands.join("\n") + " --no-follow";
    let output = Command::new("sh").args(["-ec", &script]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(text.contains("Hello from the terminal") && text.contains("Tenure 3"), "{text}");
    assert!(running.signal(Signal::INT).success());
    assert_nothing_left(&files);
}
