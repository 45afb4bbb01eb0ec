//! The procedures of docs/operating.md.

use std::fmt::Display;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::SystemTime;

use guildhall::failure::Kind;
use guildhall::fetch;
use guildhall::local::{LocalServer, Port};
use rustix::process::Signal;

use crate::fixture::{
    User, World, assert_consecutive, copy_tree, edit_config, eventually, start, stop_all,
};

fn status(server: &LocalServer) -> String {
    format!("status --config {}", server.config_file().display())
}

fn restart(server: &mut LocalServer, replica: usize) {
    assert!(server.stop(replica, Signal::TERM).unwrap().success());
    start(server);
}

#[test]
fn a_rolling_restart_fails_no_join() {
    /// Ends the joiners also when the restarts panic.
    struct Finish<'a>(&'a AtomicBool);
    impl Drop for Finish<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::SeqCst);
        }
    }
    let world = World::new();
    let mut server = world.stopped_server("ember", 3);
    edit_config(
        &server,
        "# sealed_directory = \"/srv/guildhall-history\"",
        "sealed_directory = \"old\"",
    );
    start(&mut server);
    let (ada, link) = world.guild(&server);
    let tail = ada.spawn("tail Guild");
    let mut lines = tail.until(|line| line["event"] == "caught_up");
    let (done, joins) = (AtomicBool::new(false), AtomicUsize::new(0));
    std::thread::scope(|scope| {
        let _finish = Finish(&done);
        for _ in 0..3 {
            scope.spawn(|| {
                while !done.load(Ordering::SeqCst) {
                    world
                        .member(&format!("joiner-{}", joins.fetch_add(1, Ordering::SeqCst)), &link);
                }
            });
        }
        for replica in 0..3 {
            let before = joins.load(Ordering::SeqCst);
            eventually("people are joining", || joins.load(Ordering::SeqCst) > before + 3);
            restart(&mut server, replica);
        }
    });
    assert!(world.path().join("ember/old/replica-2/store-0").exists());
    assert_eq!(ada.json("roster Guild").len(), 1 + joins.into_inner());
    ada.ok("send Guild done");
    lines.extend(tail.until(|line| line["text"] == "done"));
    assert_consecutive(&lines);
}

#[test]
fn a_replica_is_replaced_by_an_empty_one_or_an_old_backup() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    server.stop(2, Signal::TERM).unwrap();
    copy_tree(&server.config.directory(2), &world.path().join("backup"));
    ada.ok("send Guild after the backup");
    start(&mut server);

    // One at a time, every disk that held the message is lost.
    for replica in 0..3 {
        server.stop(replica, Signal::KILL).unwrap();
        fs::remove_dir_all(server.config.directory(replica)).unwrap();
        if replica == 2 {
            copy_tree(&world.path().join("backup"), &server.config.directory(replica));
        }
        start(&mut server);
    }
    assert_eq!(ada.messages("Guild"), ["after the backup"]);
    ada.ok("audit Guild");
}

#[test]
fn a_restarted_replica_waits_for_the_other_voter_and_not_for_a_lost_one() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    ada.ok("send Guild kept");
    server.stop(2, Signal::KILL).unwrap();
    fs::remove_dir_all(server.config.directory(2)).unwrap();
    server.stop(0, Signal::TERM).unwrap();
    server.stop(1, Signal::KILL).unwrap();
    server.start(0).unwrap();
    eventually("status names the cause", || {
        ada.fails(&status(&server), Kind::Unreachable, "not every replica")
            .contains("waiting for replica 1")
    });
    server.start(1).unwrap();
    eventually("two serve", || server.is_ready().unwrap());
    assert!(ada.fails(&status(&server), Kind::Unreachable, "not every").contains("2 (VOTED OUT"));
    server.start(2).unwrap();
    ada.ok(&format!("{} --wait 2m", status(&server)));
    assert_eq!(ada.messages("Guild"), ["kept"]);
}

fn assert_held(ada: &User, server: &LocalServer) {
    for command in ["history Guild", "send Guild a fork"] {
        let (code, output, errors) = ada.run(command, b"");
        assert!(
            code != 0 && output.is_empty() && errors.contains("restored from a backup"),
            "{errors}"
        );
    }
    let shown = ada.fails(&status(server), Kind::Unreachable, "groups are held");
    assert_eq!(shown.matches("held: fewer than two replicas").count(), 3);
    let (code, _, warning) = ada.run(&format!("{} --wait 1m", status(server)), b"");
    assert!(code == 0 && warning.contains("groups are held"), "a restart goes on: {warning}");
    for replica in &server.config.replicas {
        let ask = |path| fetch(replica.operator.as_ref().unwrap().0, path);
        assert!(matches!(ask("/health"), Err(ureq::Error::StatusCode(503))));
        assert!(ask("/health?replica").is_ok());
        assert!(ask("/metrics").unwrap().contains("guildhall_held_groups 1"));
    }
}

#[test]
fn a_server_that_is_restored_from_a_backup_holds_its_groups() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    let position = ada.column("send Guild regretted", "position").remove(0);
    // A follower may not have the newest commit yet when it stops. One that has restarted does.
    restart(&mut server, 2);
    let backup = world.path().join("guildhall-backup.tar");
    let tar = |mode: &str, directory: &Path| {
        let mut tar = Command::new("tar");
        assert!(
            tar.arg("-C")
                .arg(directory)
                .arg(mode)
                .arg(&backup)
                .arg(".")
                .status()
                .unwrap()
                .success()
        );
    };
    server.stop(2, Signal::TERM).unwrap();
    tar("-cf", &server.config.directory(2));
    start(&mut server);
    ada.ok(&format!("purge Guild {position}"));
    ada.ok("ban Guild bob");

    for unpacked in [0..3, 0..1] {
        stop_all(&mut server, Signal::KILL);
        for replica in 0..3 {
            let directory = server.config.directory(replica);
            fs::remove_dir_all(&directory).and_then(|()| fs::create_dir(&directory)).unwrap();
            if unpacked.contains(&replica) {
                tar("-xf", &directory);
            }
        }
        start(&mut server);
        assert_held(&bob, &server);
    }
    ada.ok(&format!("group create Another --as ada --server {}", server.hint));
}

#[test]
fn a_server_with_one_remaining_disk_holds_its_groups() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    restart(&mut server, 1);
    stop_all(&mut server, Signal::KILL);
    for lost in [0, 2] {
        fs::remove_dir_all(server.config.directory(lost)).unwrap();
    }
    crate::fixture::start_on_word(&mut server, "confirm-loss");
    assert_held(&ada, &server);
}

/// Changes every file of a replica's whose name ends in `ending`.
fn edit_files(server: &LocalServer, replica: usize, ending: &str, edit: impl Fn(&mut Vec<u8>)) {
    let list = |path: &Path| fs::read_dir(path).into_iter().flatten().map(|it| it.unwrap().path());
    for path in list(&server.config.directory(replica)).flat_map(|directory| list(&directory)) {
        if path.to_string_lossy().ends_with(ending) {
            let mut bytes = fs::read(&path).unwrap();
            edit(&mut bytes);
            fs::write(path, bytes).unwrap();
        }
    }
}

#[test]
fn holes_past_the_end_of_every_log_cost_nothing_and_two_damaged_replicas_stay_shut() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    let said: Vec<_> = (0..20).map(|number| format!("message-{number}")).collect();
    said.iter().for_each(|text| drop(ada.ok(&format!("send Guild {text}"))));
    stop_all(&mut server, Signal::KILL);
    for replica in 0..3 {
        edit_files(&server, replica, ".wal", |bytes| {
            bytes.resize(bytes.len().next_multiple_of(4096), 0);
            bytes.extend([0x5A; 1000]);
        });
    }
    start(&mut server);
    assert_eq!(ada.messages("Guild"), said);

    stop_all(&mut server, Signal::KILL);
    let flip = |bytes: &mut Vec<u8>| bytes[20] ^= 1;
    edit_files(&server, 0, ".wal", flip);
    edit_files(&server, 1, "manifest", flip);
    server.start_all().unwrap();
    eventually("status names both", || {
        let shown = ada.fails(&status(&server), Kind::Unreachable, "not every replica");
        shown.contains("damaged (0000") && shown.contains("the store is damaged")
    });
    let unopened = server.config.replicas[1].operator.as_ref().unwrap().0;
    assert!(guildhall::fetch(unopened, "/metrics").unwrap().contains("guildhall_serving 0"));
    server.stop(0, Signal::TERM).unwrap();
    edit_files(&server, 0, ".wal", flip);
    start(&mut server);
    assert_eq!(ada.messages("Guild"), said);
}

#[test]
fn the_time_is_confirmed_only_with_the_servers_key_and_if_the_clocks_agree() {
    let world = World::new();
    let (server, ada) = (world.server("ember", 3), world.user("ada"));
    let now = humantime::format_rfc3339_seconds(SystemTime::now());
    let confirm = |time: &dyn Display| {
        format!("server confirm-time {time} --config {}", server.config_file().display())
    };
    ada.ok(&confirm(&now));
    ada.fails(&confirm(&"2100-01-01T00:00:00Z"), Kind::Refused, "within an hour");
    assert_eq!(ada.run(&confirm(&"tomorrow"), b"").0, Kind::Usage as i32);
    fs::write(server.config.key_file(), "07".repeat(32)).unwrap();
    ada.fails(&confirm(&now), Kind::Refused, "not signed with this server's key");
}

#[test]
fn members_follow_a_server_as_it_changes_every_address() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, old_link) = world.guild(&server);
    let (hearth, resident) = (world.server("hearth", 1), world.user("cy"));
    resident.ok(&format!("register {} cy", hearth.hint));
    resident.ok(&format!("join {old_link}"));
    ada.ok(&format!("register {} ada", server.hint));
    let ports = [(); 3].map(|()| Port::reserve().unwrap());
    for (moved, port) in ports.iter().enumerate() {
        let old = format!("\"{}\"", server.hint.addresses[moved]);
        edit_config(&server, &old, &format!("\"{}\"", port.address));
        server.stop(moved, Signal::TERM).unwrap();
        server.start(moved).unwrap();
        for other in [(moved + 1) % 3, (moved + 2) % 3] {
            server.stop(other, Signal::TERM).unwrap();
            server.start(other).unwrap();
            ada.ok(&format!("{} --replica {other} --wait 2m", status(&server)));
        }
        start(&mut server);
        ada.ok(&format!("send Guild replica {moved} has moved"));
        // The home asks for the card in the background, and the member then hears of it.
        let has_moved = |_| resident.ok("group show Guild").contains(&port.address.to_string());
        assert!((0..600).any(has_moved));
        if moved < 2 {
            world.member(&format!("joiner-{moved}"), &old_link);
        }
    }
    assert_eq!(world.member("bob", &ada.invite("Guild")).messages("Guild").len(), 3);
    resident.ok("send Guild still here");
    ada.ok("group create Another");
}

#[test]
fn a_tenure_key_is_renewed_by_a_handoff_to_the_same_server() {
    let world = World::new();
    let mut server = world.stopped_server("ember", 3);
    edit_config(&server, "handoffs = \"anyone\"", "handoffs = \"nobody\"");
    // As on a private network: it may not call the addresses that it gives out.
    edit_config(&server, "# allow_private_addresses = true", "allow_private_addresses = false");
    start(&mut server);
    let (ada, link) = world.guild(&server);
    ada.ok(&format!("register {} ada", server.hint));
    ada.ok("send Guild before");
    ada.ok("handoff Guild --renew");
    let tenures = ada.column("group show Guild", "tenures").remove(0);
    assert_eq!(tenures[0]["server"], tenures[1]["server"]);
    assert_ne!(tenures[0]["key"], tenures[1]["key"]);
    let bob = world.member("bob", &link);
    assert_eq!(bob.column("send Guild after", "tenure"), [1]);
    assert_eq!(bob.messages("Guild"), ["before", "after"]);
    bob.ok("audit Guild");
}
