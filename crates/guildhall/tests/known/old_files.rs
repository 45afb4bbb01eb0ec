//! Replicas that are put back to old files, which they cannot tell from their latest.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use guildhall::local::LocalServer;
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{PROGRAM, User, World, eventually, start, stop_all};
use crate::servers;

fn data(server: &LocalServer) -> PathBuf {
    server.config.directory(0).parent().unwrap().to_owned()
}

/// Starts the server. Whether it then serves `reader` a history that lacks `text`.
fn hides(server: &mut LocalServer, reader: &User, text: &str) -> bool {
    server.start_all().unwrap();
    let status = format!("status --config {}", server.config_file().display());
    let is_shut = || reader.run(&status, b"").1.contains("COPIES NOT CONFIRMED");
    eventually("it serves, or says why not", || server.is_ready().unwrap() || is_shut());
    !is_shut() && !reader.column("--direct history Guild", "text").contains(&text.into())
}

fn copy(options: &str, from: &Path, to: &Path) -> bool {
    Command::new("cp").arg(options).arg(from.join(".")).arg(to).status().unwrap().success()
}

fn indexes(directory: &Path) -> BTreeSet<Vec<u8>> {
    let read = |path: PathBuf| match path.is_dir() {
        true => indexes(&path),
        false => path.ends_with("wal.index").then(|| fs::read(path).unwrap()).into_iter().collect(),
    };
    fs::read_dir(directory).unwrap().flat_map(|entry| read(entry.unwrap().path())).collect()
}

fn signal_all(server: &LocalServer, signal: Signal) {
    let ids = server.process_ids().into_iter().filter_map(|id| Pid::from_raw(id as i32));
    ids.for_each(|id| kill_process(id, signal).unwrap());
}

/// A server, the owner of its group, and a member.
fn guild(world: &World) -> (LocalServer, User, User) {
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    (server, ada, world.member("bob", &link))
}

#[test]
#[should_panic(expected = "K6: hard links are served without a later commit")]
fn three_replicas_that_are_put_back_to_hard_links_serve_no_old_history() {
    let world = World::new();
    let ((mut server, ada, bob), old) = (guild(&world), world.path().join("old"));
    stop_all(&mut server, Signal::TERM);
    assert!(copy("-al", &data(&server), &old));
    start(&mut server);
    // A purge brings a checkpoint, after which the log goes on in files that have no second name.
    let position = &ada.column("send Guild REGRETTED", "position")[0];
    ada.ok(&format!("purge Guild {position}"));
    let mut search = Command::new("grep");
    search.args(["-rqsaF", "REGRETTED"]).arg(data(&server));
    eventually("the text is erased", || search.status().unwrap().code() == Some(1));
    ada.ok("send Guild saved");

    stop_all(&mut server, Signal::TERM);
    fs::remove_dir_all(data(&server)).unwrap();
    fs::rename(old, data(&server)).unwrap();
    assert!(!hides(&mut server, &bob, "saved"), "K6: hard links are served without a later commit");
}

#[test]
#[should_panic(expected = "K6: overwritten files are served without a later commit")]
fn three_replicas_that_are_overwritten_with_a_snapshot_serve_no_old_history() {
    let world = World::new();
    let ((mut server, ada, bob), old) = (guild(&world), world.path().join("old"));
    // An index that is written anew meanwhile, as it is soon after a start, gives the copy away.
    let mut saved = 0;
    eventually("a commit is made while no index changes", || {
        signal_all(&server, Signal::STOP);
        drop(fs::remove_dir_all(&old));
        let is_copied = copy("-a", &data(&server), &old);
        signal_all(&server, Signal::CONT);
        saved += 1;
        ada.ok(&format!("send Guild {saved}"));
        signal_all(&server, Signal::STOP);
        is_copied && indexes(&old) == indexes(&data(&server))
    });

    stop_all(&mut server, Signal::KILL);
    assert!(copy("-a", &old, &data(&server)));
    assert!(
        !hides(&mut server, &bob, &saved.to_string()),
        "K6: overwritten files are served without a later commit"
    );
}

/// Replica 2 sees both of the others refilled, and is down only for the last commit.
#[test]
#[should_panic(expected = "K6: two volumes that came back are served without a later commit")]
fn two_volumes_that_come_back_after_their_replicas_were_refilled_serve_no_old_history() {
    let world = World::new();
    let (mut server, ada, bob) = guild(&world);
    let volume = |replica| world.path().join(format!("volume-{replica}"));
    for replica in [0, 1] {
        server.stop(replica, Signal::TERM).unwrap();
        fs::rename(server.config.directory(replica), volume(replica)).unwrap();
        start(&mut server);
    }
    server.stop(2, Signal::TERM).unwrap();
    ada.ok("send Guild saved");

    for replica in [0, 1] {
        server.stop(replica, Signal::KILL).unwrap();
    }
    for replica in [0, 1] {
        fs::remove_dir_all(server.config.directory(replica)).unwrap();
        fs::rename(volume(replica), server.config.directory(replica)).unwrap();
    }
    assert!(
        !hides(&mut server, &bob, "saved"),
        "K6: two volumes that came back are served without a later commit"
    );
}

/// They do not say which files they were.
#[test]
#[should_panic(expected = "K6: three backups of 0.3.0 are served without a later commit")]
fn three_backups_from_before_the_upgrade_are_not_served_as_the_latest() {
    let (world, backups) = (World::new(), World::new());
    let [_ember, mut frost, _hearth] = servers::start(PROGRAM.as_ref(), "2b", world.path());
    let (ada, dee) = (world.user("ada"), world.user("dee"));
    for user in [&ada, &dee] {
        user.ok(&format!("--direct group show Guild --server {}", frost.hint));
    }
    ada.ok("--direct send Guild saved");

    stop_all(&mut frost, Signal::TERM);
    servers::unpack("2b", backups.path());
    fs::remove_dir_all(data(&frost)).unwrap();
    fs::rename(backups.path().join("servers/frost/data"), data(&frost)).unwrap();
    assert!(
        !hides(&mut frost, &dee, "saved"),
        "K6: three backups of 0.3.0 are served without a later commit"
    );
}

/// Both histories have the name that earlier releases' data gets.
#[test]
#[should_panic(expected = "K1: a disk from a trial of the same data is let in")]
fn a_disk_from_a_trial_of_data_from_before_the_upgrade_is_kept_out() {
    let worlds = [World::new(), World::new()];
    let [mut real, mut trial] = worlds.each_ref().map(|world| {
        let [_, frost, _] = servers::start(PROGRAM.as_ref(), "2b", world.path());
        world.user("ada").ok(&format!("--direct group show Guild --server {}", frost.hint));
        world.user("ada").ok(&format!("--direct send Guild {}", frost.hint));
        frost
    });
    stop_all(&mut trial, Signal::TERM);
    real.stop(2, Signal::TERM).unwrap();
    fs::remove_dir_all(real.config.directory(2)).unwrap();
    fs::rename(trial.config.directory(2), real.config.directory(2)).unwrap();
    real.start(2).unwrap();
    let status = format!("status --config {}", real.config_file().display());
    let differs = || worlds[0].user("ada").run(&status, b"").1.contains("DIFFERS");
    // Two histories in one log may also end a replica.
    eventually("it is let in, or says why not", || real.is_ready().unwrap_or(true) || differs());
    assert!(differs(), "K1: a disk from a trial of the same data is let in");
}
