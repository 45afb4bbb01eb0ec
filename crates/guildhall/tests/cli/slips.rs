//! An operator's slips with directories and the config, which cost nothing once they are undone.

use std::fs;
use std::path::PathBuf;

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::Signal;

use crate::fixture::{
    User, World, copy_tree, edit_config, eventually, files, start, start_on_copies, start_on_word,
    stop_all,
};

fn data(server: &LocalServer) -> PathBuf {
    server.config.directory(0).parent().unwrap().to_owned()
}

fn until_status_says(user: &User, server: &LocalServer, words: &[&str]) {
    let status = format!("status --config {}", server.config_file().display());
    eventually(words[0], || {
        let shown = user.fails(&status, Kind::Unreachable, "not every replica");
        words.iter().all(|words| shown.contains(words))
    });
}

/// A server with a message, which has lost power and come up with its volume not mounted. Its
/// operator has then mistaken it for a new one.
fn unmounted(world: &World) -> (LocalServer, User, PathBuf) {
    let mut server = world.server("ember", 3);
    let ((ada, _), volume) = (world.guild(&server), world.path().join("volume"));
    ada.ok("send Guild kept");
    stop_all(&mut server, Signal::KILL);
    fs::rename(data(&server), &volume).unwrap();
    start_on_word(&mut server, "begin");
    (server, ada, volume)
}

#[test]
fn a_group_is_not_handed_to_a_server_that_has_started_without_its_volumes() {
    for (count, advice) in
        [(3, "guildhall server confirm new"), (2, "guildhall server confirm loss")]
    {
        let world = World::new();
        let (source, mut target) = (world.server("ember", 3), world.server("frost", 3));
        let (ada, _) = world.guild(&source);
        eventually("the word is spent", || !target.config.first_start_file().exists());
        stop_all(&mut target, Signal::KILL);
        let volume = |replica| world.path().join(format!("volume-{replica}"));
        (0..count).for_each(|it| fs::rename(target.config.directory(it), volume(it)).unwrap());
        target.start_all().unwrap();
        until_status_says(&ada, &target, &[advice]);
        assert_ne!(ada.run(&format!("--timeout 2s handoff Guild {}", target.hint), b"").0, 0);
        let found = format!("--timeout 2s group create Lost --as ada --server {}", target.hint);
        assert_ne!(ada.run(&found, b"").0, 0);

        stop_all(&mut target, Signal::TERM);
        for replica in 0..count {
            fs::remove_dir_all(target.config.directory(replica)).unwrap();
            fs::rename(volume(replica), target.config.directory(replica)).unwrap();
        }
        start(&mut target);
        ada.ok("send Guild served");
    }
}

#[test]
fn a_config_that_was_copied_to_its_hosts_begins_on_the_operators_word() {
    for replicas in [1, 3] {
        let world = World::new();
        let (mut server, ada) = (world.stopped_server("ember", replicas), world.user("ada"));
        fs::remove_file(server.config.first_start_file()).unwrap();
        server.start_all().unwrap();
        until_status_says(&ada, &server, &["EVERY DISK IS EMPTY"]);
        let config = server.config_file().display().to_string();
        ada.fails(&format!("server confirm loss --config {config}"), Kind::Refused, "not waiting");
        start_on_word(&mut server, "begin");
        ada.fails(&format!("server confirm new --config {config}"), Kind::Refused, "not waiting");
    }
}

#[test]
fn volumes_that_are_mounted_one_by_one_after_an_empty_start_bring_everything_back() {
    let world = World::new();
    let (mut server, ada, volume) = unmounted(&world);
    for replica in 0..3 {
        let directory = server.config.directory(replica);
        server.stop(replica, Signal::TERM).unwrap();
        fs::remove_dir_all(&directory).unwrap();
        fs::rename(volume.join(format!("replica-{replica}")), &directory).unwrap();
        server.start(replica).unwrap();
        if replica < 2 {
            until_status_says(&ada, &server, &["DIFFERS", "every volume is mounted"]);
        }
    }
    start(&mut server);
    assert_eq!(ada.messages("Guild"), ["kept"]);
}

#[test]
fn replicas_whose_volume_is_mounted_under_them_end_and_write_nothing_to_it() {
    let world = World::new();
    let (mut server, ada, volume) = unmounted(&world);
    let before = Vec::from_iter(files(&volume).into_values());
    fs::rename(data(&server), world.path().join("covered")).unwrap();
    fs::rename(volume, data(&server)).unwrap();
    // One is stopped at once, and so saves its logs' ends. The others notice by themselves.
    server.stop(0, Signal::TERM).unwrap();
    for replica in [1, 2] {
        let log = || fs::read_to_string(server.log_file(replica)).unwrap();
        eventually("it notices", || log().contains("mounted over"));
        server.stop(replica, Signal::KILL).unwrap();
    }
    assert!(files(&data(&server)).into_values().eq(before), "the real files have changed");
    start(&mut server);
    assert_eq!(ada.messages("Guild"), ["kept"]);
}

#[test]
fn a_replacement_with_another_number_of_logs_serves_only_once_that_is_put_right() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    server.stop(0, Signal::KILL).unwrap();
    fs::remove_dir_all(server.config.directory(0)).unwrap();
    edit_config(&server, "# logs = 3", "logs = 2");
    server.start(0).unwrap();
    until_status_says(&ada, &server, &["replica 0 has 2 logs, and this one 3", "Set `logs`"]);
    server.stop(0, Signal::TERM).unwrap();
    edit_config(&server, "logs = 2", "");
    start(&mut server);
    ada.ok("send Guild served");
}

#[test]
fn three_copies_are_served_only_on_the_operators_word() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let ((ada, _), originals) = (world.guild(&server), world.path().join("originals"));
    ada.ok("send Guild kept");
    let confirm = format!("server confirm copies --config {}", server.config_file().display());
    ada.fails(&confirm, Kind::Refused, "not waiting for that");
    stop_all(&mut server, Signal::TERM);
    fs::rename(data(&server), &originals).unwrap();
    copy_tree(&originals, &data(&server));
    server.start_all().unwrap();
    until_status_says(&ada, &server, &["replicas 0, 1, 2 lack", "confirm copies"]);

    let key = fs::read(server.config.key_file()).unwrap();
    fs::write(server.config.key_file(), "07".repeat(32)).unwrap();
    ada.fails(&confirm, Kind::Refused, "not signed with this server's key");
    fs::write(server.config.key_file(), key).unwrap();
    start_on_copies(&mut server);
    stop_all(&mut server, Signal::KILL);
    start(&mut server);
    assert_eq!(ada.messages("Guild"), ["kept"]);
}
