//! An operator's slips with directories and the config, which cost nothing once they are undone.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::Signal;

use crate::fixture::{
    User, World, copy_tree, edit_config, eventually, start, start_on_copies, stop_all,
};

fn data(server: &LocalServer) -> PathBuf {
    server.config.directory(0).parent().unwrap().to_owned()
}

fn files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    fs::read_dir(directory).unwrap().flat_map(|entry| read(entry.unwrap().path())).collect()
}

fn until_status_says(user: &User, server: &LocalServer, words: &[&str]) {
    let status = format!("status --config {}", server.config_file().display());
    eventually(words[0], || {
        let shown = user.fails(&status, Kind::Unreachable, "not every replica");
        words.iter().all(|words| shown.contains(words))
    });
}

/// A server with a message, which has lost power and come up with its volume not mounted.
fn unmounted(world: &World) -> (LocalServer, User, PathBuf) {
    let mut server = world.server("ember", 3);
    let ((ada, _), volume) = (world.guild(&server), world.path().join("volume"));
    ada.ok("send Guild kept");
    stop_all(&mut server, Signal::KILL);
    fs::rename(data(&server), &volume).unwrap();
    start(&mut server);
    (server, ada, volume)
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
    let confirm = format!("server confirm-copies --config {}", server.config_file().display());
    ada.fails(&confirm, Kind::Refused, "not waiting for that");
    stop_all(&mut server, Signal::TERM);
    fs::rename(data(&server), &originals).unwrap();
    copy_tree(&originals, &data(&server));
    server.start_all().unwrap();
    until_status_says(&ada, &server, &["replicas 0, 1, 2 lack", "confirm-copies"]);

    let key = fs::read(server.config.key_file()).unwrap();
    fs::write(server.config.key_file(), "07".repeat(32)).unwrap();
    ada.fails(&confirm, Kind::Refused, "not signed with this server's key");
    fs::write(server.config.key_file(), key).unwrap();
    start_on_copies(&mut server);
    stop_all(&mut server, Signal::KILL);
    start(&mut server);
    assert_eq!(ada.messages("Guild"), ["kept"]);
}
