//! Replicas that are put back to old files serve none of them unasked.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use guildhall::local::LocalServer;
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{User, World, eventually, start, stop_all};

fn data(server: &LocalServer) -> PathBuf {
    server.config.directory(0).parent().unwrap().to_owned()
}

/// Starts the server. Whether `status` then says `words`, rather than that all serve.
fn is_shut(server: &mut LocalServer, user: &User, words: &str) -> bool {
    server.start_all().unwrap();
    let status = format!("status --config {}", server.config_file().display());
    let says = || user.run(&status, b"").1.contains(words);
    eventually("it serves, or says why not", || server.is_ready().unwrap() || says());
    !server.is_ready().unwrap()
}

fn waits_for_a_word(server: &mut LocalServer, user: &User) -> bool {
    is_shut(server, user, "COPIES NOT CONFIRMED")
}

fn copy(options: &str, from: &Path, to: &Path) {
    assert!(
        Command::new("cp").arg(options).arg(from.join(".")).arg(to).status().unwrap().success()
    );
}

fn indexes(directory: &Path) -> Vec<PathBuf> {
    let find = |path: PathBuf| match path.is_dir() {
        true => indexes(&path),
        false => Vec::from_iter(path.ends_with("wal.index").then_some(path)),
    };
    fs::read_dir(directory).unwrap().flat_map(|entry| find(entry.unwrap().path())).collect()
}

/// Returns once no replica's thread is in the middle of a call.
fn pause_all(server: &LocalServer) {
    signal_all(server, Signal::STOP);
    for id in server.process_ids() {
        let options = rustix::process::WaitOptions::UNTRACED;
        rustix::process::waitpid(Pid::from_raw(id as i32), options).unwrap();
    }
}

fn signal_all(server: &LocalServer, signal: Signal) {
    let ids = server.process_ids().into_iter().filter_map(|id| Pid::from_raw(id as i32));
    ids.for_each(|id| kill_process(id, signal).unwrap());
}

#[test]
fn hard_links_cost_the_latest_files_nothing_and_do_not_pass_for_them() {
    let world = World::new();
    let (mut server, old) = (world.server("ember", 3), world.path().join("old"));
    let (ada, _) = world.guild(&server);
    stop_all(&mut server, Signal::TERM);
    copy("-al", &data(&server), &old);
    start(&mut server);
    // A purge brings a checkpoint, after which the log goes on in files that have no second name.
    let position = &ada.column("send Guild REGRETTED", "position")[0];
    ada.ok(&format!("purge Guild {position}"));
    let mut search = Command::new("grep");
    search.args(["-rqsaF", "REGRETTED"]).arg(data(&server));
    eventually("the text is erased", || search.status().unwrap().code() == Some(1));
    ada.ok("send Guild saved");

    // They are put back into the very directories.
    stop_all(&mut server, Signal::TERM);
    let mut empty = Command::new("find");
    assert!(empty.arg(data(&server)).args(["-type", "f", "-delete"]).status().unwrap().success());
    copy("-al", &old, &data(&server));
    assert!(waits_for_a_word(&mut server, &ada));
}

#[test]
fn three_replicas_that_are_overwritten_with_a_snapshot_serve_no_old_history() {
    for options in ["-a", "-R"] {
        let world = World::new();
        let (mut server, old) = (world.server("ember", 3), world.path().join("old"));
        let (ada, _) = world.guild(&server);
        let read = |directory: &Path| {
            let mut all = Vec::from_iter(indexes(directory).iter().map(|it| fs::read(it).unwrap()));
            all.sort();
            all
        };
        // An index that is written anew meanwhile, as it is soon after a start, gives the copy away.
        eventually("a commit is made while no index changes", || {
            pause_all(&server);
            drop(fs::remove_dir_all(&old));
            copy("-a", &data(&server), &old);
            signal_all(&server, Signal::CONT);
            ada.ok("send Guild saved");
            pause_all(&server);
            let is_unchanged = read(&old) == read(&data(&server));
            if !is_unchanged {
                signal_all(&server, Signal::CONT);
            }
            is_unchanged
        });

        stop_all(&mut server, Signal::KILL);
        copy(options, &old, &data(&server));
        assert!(waits_for_a_word(&mut server, &ada));
    }
}

/// Replica 2 sees both of the others refilled, and is down only for the last commit.
#[test]
fn two_volumes_that_come_back_after_their_replicas_were_refilled_serve_no_old_history() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    let aside = |name, replica| world.path().join(format!("{name}-{replica}"));
    for replica in [0, 1] {
        server.stop(replica, Signal::TERM).unwrap();
        fs::rename(server.config.directory(replica), aside("volume", replica)).unwrap();
        start(&mut server);
    }
    server.stop(2, Signal::TERM).unwrap();
    ada.ok("send Guild saved");

    for replica in [0, 1] {
        server.stop(replica, Signal::KILL).unwrap();
    }
    for replica in [0, 1] {
        fs::rename(server.config.directory(replica), aside("latest", replica)).unwrap();
        fs::rename(aside("volume", replica), server.config.directory(replica)).unwrap();
    }
    assert!(waits_for_a_word(&mut server, &ada));

    server.stop(0, Signal::TERM).unwrap();
    fs::remove_dir_all(server.config.directory(0)).unwrap();
    fs::rename(aside("latest", 0), server.config.directory(0)).unwrap();
    start(&mut server);
    assert_eq!(ada.messages("Guild"), ["saved"]);
}
