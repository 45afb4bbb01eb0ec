//! `guildhall upgrade` on what the earlier releases wrote, and on disks that did not last run together.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::Signal;

use crate::fixture::{
    PROGRAM, Running, User, World, copy_tree, eventually, files, start, stop_all,
};
use crate::released::servers;

/// The authority of `Guild`, as `tar` unpacks what a release wrote.
fn unpacked(world: &World, format: &str) -> LocalServer {
    servers::unpack(format, world.path());
    servers::adopt(PROGRAM.as_ref(), world.path(), "frost")
}

fn data(server: &LocalServer) -> PathBuf {
    server.config.directory(0).parent().unwrap().to_owned()
}

#[track_caller]
fn upgrade(server: &LocalServer, options: &[&str]) {
    for output in servers::upgrade(PROGRAM.as_ref(), server, options) {
        assert!(output.status.success(), "{output:?}");
    }
}

/// Checks that every replica's upgrade says `words`, and changes nothing.
#[track_caller]
fn assert_refused(server: &LocalServer, words: &str) {
    let contents =
        || Vec::from_iter(files(&data(server)).into_iter().filter(|it| !it.1.is_empty()));
    let before = contents();
    for Output { status, stderr, .. } in servers::upgrade(PROGRAM.as_ref(), server, &["--latest"]) {
        let said = String::from_utf8(stderr).unwrap();
        assert!(status.code() == Some(Kind::Refused as i32) && said.contains(words), "{said}");
    }
    assert!(contents() == before, "files have changed");
}

/// Starts the server, and checks that it has every commit of `Guild` that the release printed.
fn assert_whole(world: &World, server: &mut LocalServer) -> User {
    start(server);
    servers::confirm_silence(PROGRAM.as_ref(), server);
    let ada = world.user("ada");
    ada.ok(&format!("--direct group show Guild --server {}", server.hint));
    let recorded = fs::read_to_string(world.path().join("recorded/answers.jsonl")).unwrap();
    let rows =
        recorded.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let row = rows.into_iter().find(|row| row["command"] == "history Guild").unwrap();
    let ids = Vec::from_iter(row["lines"].as_array().unwrap().iter().map(|it| it["id"].clone()));
    let reader = world.user(row["user"].as_str().unwrap());
    reader.ok(&format!("--direct group show Guild --server {}", server.hint));
    assert!(reader.column("--direct history Guild", "id").starts_with(&ids));
    ada.ok("--direct send Guild onwards");
    ada
}

/// The last segment of `Guild`'s log in format 1, whose frames stand alone.
struct Segment {
    path: PathBuf,
    /// The term and index of each entry.
    positions: Vec<(u64, u64)>,
}

impl Segment {
    fn of(server: &LocalServer, replica: usize) -> Self {
        let path = server.config.directory(replica).join("log-0-of-3");
        let (path, bytes) =
            files(&path).into_iter().rfind(|it| it.0.extension().unwrap() == "wal").unwrap();
        let (mut rest, mut positions) = (&bytes[16..], Vec::new());
        while let Some(length) = rest.first_chunk().map(|it| u32::from_le_bytes(*it) as usize) {
            let number = |at: usize| u64::from_le_bytes(*rest[at..].first_chunk().unwrap());
            positions.extend((rest[8] == 1).then(|| (number(9), number(17))));
            rest = &rest[length + 13..];
        }
        Self { path, positions }
    }

    fn append(&self, body: &[u8]) {
        let (length, sum) =
            ((body.len() as u32).to_le_bytes(), |it: &[u8]| crc32fast::hash(it).to_le_bytes());
        let before = fs::read(&self.path).unwrap();
        fs::write(
            &self.path,
            [&before[..], &length, &sum(&length), body, &sum(body), &[0xA5]].concat(),
        )
        .unwrap();
    }

    /// Voids the last `count` entries, as if the disk were from before them.
    fn go_back(&mut self, count: usize) {
        let first = self.positions.drain(self.positions.len() - count..).next().unwrap();
        self.append(&[&[2][..], &first.1.to_le_bytes()].concat());
    }

    /// Adds the first entry of a later leader.
    fn elect(&self) {
        let (term, index) = *self.positions.last().unwrap();
        let [term, index] = [term + 1, index + 1].map(u64::to_le_bytes);
        self.append(&[&[0][..], &term, &[0, 1]].concat());
        self.append(&[&[1][..], &term, &index, &[0]].concat());
    }
}

fn empty(server: &LocalServer, replica: usize) {
    fs::remove_dir_all(server.config.directory(replica)).unwrap();
}

#[test]
fn serve_names_the_command_and_changes_nothing() {
    for format in ["1", "2", "2b"] {
        let world = World::new();
        let frost = unpacked(&world, format);
        let (before, config) = (files(&data(&frost)), frost.config_file());
        let serve = format!("serve --replica 0 --config {}", config.display());
        let (code, _, said) = world.user("ada").run(&serve, b"");
        assert!(code != 0 && said.contains("`guildhall upgrade`"), "{said}");
        assert!(files(&data(&frost)) == before, "files have changed");
    }
}

#[test]
fn three_backups_from_before_the_upgrade_are_served_only_on_the_operators_word() {
    for format in ["1", "2", "2b"] {
        let world = World::new();
        let frost = unpacked(&world, format);
        let before = files(&data(&frost));
        for Output { status, stderr, .. } in servers::upgrade(PROGRAM.as_ref(), &frost, &[]) {
            let said = String::from_utf8(stderr).unwrap();
            assert!(
                status.code() == Some(Kind::Usage as i32) && said.contains("--backup"),
                "{said}"
            );
        }
        assert!(files(&data(&frost)) == before, "files have changed");
    }
}

#[test]
fn two_volumes_that_are_not_mounted_at_the_first_start_after_an_upgrade_hold_no_group() {
    let world = World::new();
    let mut frost = unpacked(&world, "2b");
    upgrade(&frost, &["--latest"]);
    let volume = |replica| world.path().join(format!("volume-{replica}"));
    (1..3).for_each(|it| fs::rename(frost.config.directory(it), volume(it)).unwrap());
    frost.start_all().unwrap();
    let status = format!("status --config {}", frost.config_file().display());
    eventually("it waits", || {
        world.user("ada").run(&status, b"").1.contains("TWO DISKS ARE EMPTY")
    });
    stop_all(&mut frost, Signal::TERM);
    for replica in 1..3 {
        empty(&frost, replica);
        fs::rename(volume(replica), frost.config.directory(replica)).unwrap();
    }
    assert_whole(&world, &mut frost);
}

#[test]
fn an_upgrade_that_is_stopped_while_it_waits_leaves_nothing_behind() {
    let world = World::new();
    let frost = unpacked(&world, "2");
    let (before, config) = (files(&data(&frost)), frost.config_file());
    let command = world
        .user("ada")
        .command(&format!("upgrade --latest --replica 0 --config {}", config.display()));
    let log = world.path().join("said");
    let waiting = Running::spawn_to(command, fs::File::create(&log).unwrap());
    eventually("it waits", || fs::read_to_string(&log).unwrap().contains("upgrade --replica 2"));
    assert!(!waiting.signal(Signal::INT).success());
    assert!(files(&data(&frost)) == before, "files have changed");
}

#[test]
fn a_replacement_that_the_first_release_never_filled_is_no_second_original() {
    let world = World::new();
    let frost = unpacked(&world, "1");
    empty(&frost, 0);
    let log = frost.config.directory(1).join("log-1-of-3/0000000000000000.wal");
    Segment { path: log, positions: vec![(0, 0)] }.go_back(1);
    assert_refused(&frost, "in log 1, too few replicas");
}

#[test]
fn files_that_the_first_release_has_served_on_since_a_move_need_no_word() {
    let world = World::new();
    let (mut frost, moved) = (unpacked(&world, "1"), world.path().join("moved"));
    copy_tree(&data(&frost), &moved);
    fs::remove_dir_all(data(&frost)).and_then(|()| fs::rename(moved, data(&frost))).unwrap();
    upgrade(&frost, &["--latest"]);
    assert_whole(&world, &mut frost);
}

#[test]
fn a_stranger_with_a_later_leader_overwrites_nothing() {
    for stranger in 0..3 {
        let world = World::new();
        let mut frost = unpacked(&world, "1");
        let mut segment = Segment::of(&frost, stranger);
        segment.go_back(3);
        segment.elect();
        assert_refused(&frost, &format!("replica {stranger} has the latest log, but lacks"));
        empty(&frost, stranger);
        upgrade(&frost, &["--latest"]);
        assert_whole(&world, &mut frost);
    }
}

#[test]
fn an_upgrade_with_one_replica_behind_and_one_put_back_goes_on_from_the_third() {
    let world = World::new();
    let mut frost = unpacked(&world, "1");
    Segment::of(&frost, 0).go_back(2);
    Segment::of(&frost, 1).elect();
    Segment::of(&frost, 2).go_back(4);
    upgrade(&frost, &["--latest"]);
    assert_whole(&world, &mut frost);
}

#[test]
fn an_entry_that_was_never_committed_is_left_out() {
    let world = World::new();
    let mut frost = unpacked(&world, "1");
    let mut former = Segment::of(&frost, 0);
    let (term, index) = former.positions.pop().unwrap();
    let [term, index] = [term, index + 1].map(u64::to_le_bytes);
    // One command at time 0, which registers a handle.
    let register = [&[5][..], &[7; 32], b"\x05ghost"].concat();
    let batch = [&[1][..], &[0; 4], &[9; 16], &[1, register.len() as u8], &register].concat();
    former.append(&[&[1][..], &term, &index, &batch].concat());
    [1, 2].into_iter().for_each(|replica| Segment::of(&frost, replica).elect());
    upgrade(&frost, &["--latest"]);
    let has_ghost = |directory: &Path| {
        files(directory).values().any(|it| it.windows(5).any(|it| it == b"ghost"))
    };
    assert!(!has_ghost(&frost.config.directory(0).join("store-0")));
    assert_whole(&world, &mut frost);
}

#[test]
fn a_damaged_disk_is_refilled_and_a_second_stops_the_upgrade() {
    let world = World::new();
    let mut frost = unpacked(&world, "2b");
    let [index, manifest] = [(0, "log-0-of-3/wal.index"), (1, "store-0/manifest")]
        .map(|(replica, path)| frost.config.directory(replica).join(path));
    let sound = fs::read(&index).unwrap();
    [&index, &manifest].into_iter().for_each(|path| fs::write(path, "rot").unwrap());
    assert_refused(&frost, "too few replicas");
    fs::write(index, sound).unwrap();
    upgrade(&frost, &["--latest"]);
    assert_whole(&world, &mut frost);
}

#[test]
fn backups_are_upgraded_to_a_server_that_holds_its_groups() {
    for (format, lost) in [("1", 0), ("2b", 2)] {
        let world = World::new();
        let (mut frost, ada) = (unpacked(&world, format), world.user("ada"));
        (0..lost).for_each(|replica| empty(&frost, replica));
        if lost > 0 {
            assert_refused(&frost, "--backup");
        }
        upgrade(&frost, &["--backup"]);
        start(&mut frost);
        let status = format!("status --config {}", frost.config_file().display());
        eventually("it holds", || ada.run(&status, b"").1.contains("held"));
        assert_ne!(
            ada.run(&format!("--direct group show Guild --server {}", frost.hint), b"").0,
            0
        );
    }
}

#[test]
fn an_upgrade_that_only_one_replica_finished_is_repeated() {
    let world = World::new();
    let (mut frost, old) = (unpacked(&world, "2b"), world.path().join("old"));
    copy_tree(&data(&frost), &old);
    upgrade(&frost, &["--latest"]);
    for replica in [0, 2] {
        empty(&frost, replica);
        fs::rename(old.join(format!("replica-{replica}")), frost.config.directory(replica))
            .unwrap();
    }
    upgrade(&frost, &["--latest"]);
    assert_whole(&world, &mut frost);
}

#[test]
fn a_disk_from_a_trial_of_the_same_upgrade_is_kept_out_before_and_after_it() {
    let worlds = [World::new(), World::new()];
    let [mut real, mut trial] = worlds.each_ref().map(|world| unpacked(world, "2b"));
    upgrade(&trial, &["--latest"]);
    assert_whole(&worlds[1], &mut trial);
    stop_all(&mut trial, Signal::TERM);
    let put_in = |real: &LocalServer, replica| {
        empty(real, 2);
        fs::rename(trial.config.directory(replica), real.config.directory(2)).unwrap();
    };
    put_in(&real, 1);
    assert_refused(&real, "replica 2 has run without the other two");
    empty(&real, 2);
    upgrade(&real, &["--latest"]);
    let ada = assert_whole(&worlds[0], &mut real);

    real.stop(2, Signal::TERM).unwrap();
    put_in(&real, 2);
    real.start(2).unwrap();
    let status = format!("status --config {}", real.config_file().display());
    eventually("it differs", || ada.run(&status, b"").1.contains("DIFFERS"));
    ada.ok("--direct send Guild again");
}
