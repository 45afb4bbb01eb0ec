//! Whatever reads a replica's standard error may stop, as a stuck journal or `less` does.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::Command;

use rustix::fs::OFlags;

use crate::fixture::{World, start};

/// A pipe at `path`, which stays open and is never read.
fn pipe(path: &Path) -> File {
    assert!(Command::new("mkfifo").arg(path).status().unwrap().success());
    let flags = OFlags::NONBLOCK.bits() as i32;
    File::options().read(true).write(true).custom_flags(flags).open(path).unwrap()
}

/// All three pipes are full, so that it does not matter which replica leads. On a busy machine one
/// command may hear of the release from another replica, so there are several.
#[test]
fn handoffs_end_although_nobody_reads_the_sources_log() {
    let world = World::new();
    let (mut source, target) = (world.stopped_server("ember", 3), world.server("frost", 3));
    let mut pipes = [0, 1, 2].map(|replica| pipe(&source.log_file(replica)));
    start(&mut source);
    let (ada, groups) = (world.user("ada"), ["Ash", "Birch", "Cedar", "Elm", "Fir", "Oak"]);
    for group in groups {
        ada.ok(&format!("group create {group} --as ada --server {}", source.hint));
    }
    for pipe in &mut pipes {
        while pipe.write(b"\n").is_ok() {}
    }

    for group in groups {
        assert!(ada.spawn(&format!("handoff {group} {}", target.hint)).wait().success());
    }
}
