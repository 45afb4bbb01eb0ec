//! Replicas that are put back to old files, which they cannot tell from their latest.

use std::fs;
use std::process::Command;

use crate::fixture::{PROGRAM, World, eventually};
use crate::servers;

/// They do not say when they were written, and `cp` gives them the present time.
#[test]
#[should_panic(expected = "K6: plain copies of backups of 0.1.0 are served unasked")]
fn three_plain_copies_of_what_the_first_release_wrote_are_not_served_as_the_latest() {
    let world = World::new();
    servers::unpack("1", world.path());
    let mut frost = servers::adopt(PROGRAM.as_ref(), world.path(), "frost");
    let (data, backup) = (world.path().join("frost/data"), world.path().join("backup"));
    fs::rename(&data, &backup).unwrap();
    assert!(Command::new("cp").arg("-R").args([backup, data]).status().unwrap().success());
    frost.start_all().unwrap();
    let status = format!("status --config {}", frost.config_file().display());
    let is_shut = || world.user("ada").run(&status, b"").1.contains("COPIES NOT CONFIRMED");
    eventually("it serves, or says why not", || frost.is_ready().unwrap() || is_shut());
    assert!(is_shut(), "K6: plain copies of backups of 0.1.0 are served unasked");
}
