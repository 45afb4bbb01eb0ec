//! Backups that an earlier release took, and a server that it restored.

use std::fs::File;
use std::process::Command;
use std::time::SystemTime;

use guildhall::local::LocalServer;
use rustix::process::Signal;

use super::servers;
use crate::backups::{config, destroy};
use crate::fixture::{PROGRAM, World, eventually, files, start, start_on_copies, stop_all};

/// The data is long past.
fn confirm_time(world: &World, server: &LocalServer) {
    let now = humantime::format_rfc3339_seconds(SystemTime::now());
    world.user("op").ok(&format!("server confirm-time {now} {}", config(server)));
}

/// These servers of `format-4-restored.tar.gz`, upgraded and serving.
fn upgraded<const N: usize>(world: &World, names: [&str; N]) -> [LocalServer; N] {
    servers::unpack("4-restored", world.path());
    names.map(|name| {
        let mut server = servers::adopt(PROGRAM.as_ref(), world.path(), name);
        match server.config.replicas.len() {
            1 => start(&mut server),
            _ => start_on_copies(&mut server),
        }
        confirm_time(world, &server);
        server
    })
}

fn restore_and_reopen(world: &World, server: &mut LocalServer, backup: &str) {
    destroy(server);
    restore_on_empty_disks(world, server, backup);
}

fn restore_on_empty_disks(world: &World, server: &mut LocalServer, backup: &str) {
    let (operator, config) = (world.user("op"), config(server));
    operator.ok(&format!("restore {backup} {config} --replica 1"));
    start(server);
    confirm_time(world, server);
    operator.ok(&format!("server reopen {config} --anyway"));
}

/// K1221
#[test]
fn a_restore_under_the_release_does_not_pass_for_a_rollback() {
    let world = World::new();
    let [mut ember, hearth] = upgraded(&world, ["ember", "hearth"]);
    let (ada, cyd) = (world.user("ada"), world.user("cyd"));
    ada.ok(&format!("group show Guild --server {}", ember.hint));
    cyd.ok(&format!("register {} cyd", hearth.hint));
    cyd.ok(&format!("join {}", ada.invite("Guild")));
    // After a start it asks the home, which has ticks from before the restore.
    stop_all(&mut ember, Signal::TERM);
    start(&mut ember);
    ada.ok("send Guild served");
}

/// Whether the message in `backup`, which is dated 2025, outlasts a retention of a week.
fn keeps_message(world: &World, server: &mut LocalServer, backup: &str) -> bool {
    restore_on_empty_disks(world, server, backup);
    let ada = world.user("ada");
    ada.ok(&format!("group show Guild --server {}", server.hint));
    ada.ok("settings Guild --retention 7d");
    ada.ok("circle create Guild Pacer");
    ada.ok("settings Guild/Pacer --retention 1s");
    ada.ok("send Guild/Pacer due later");
    eventually("retention has had its turn", || ada.messages("Guild/Pacer").is_empty());
    ada.messages("Guild") == ["in the backup"]
}

/// K735. Had the release taken it just now, with its time in doubt, only the files' times would differ.
#[test]
fn messages_in_a_backup_of_the_release_age_by_their_dates_unless_its_time_was_in_doubt() {
    for was_in_doubt in [false, true] {
        let world = World::new();
        let [mut ember] = upgraded(&world, ["ember"]);
        for path in files(&world.path().join("backups")).keys().filter(|_| was_in_doubt) {
            File::open(path).unwrap().set_modified(SystemTime::now()).unwrap();
        }
        let now = humantime::format_rfc3339_seconds(SystemTime::now());
        destroy(&mut ember);
        let word = if was_in_doubt { format!(" --taken {now}") } else { String::new() };
        assert_eq!(
            keeps_message(&world, &mut ember, &format!("backups/ember{word}")),
            was_in_doubt
        );
    }
}

#[test]
fn messages_in_a_backup_of_the_release_that_was_copied_without_its_times_expire_on_time() {
    let world = World::new();
    let [mut ember] = upgraded(&world, ["ember"]);
    let mut copy = Command::new("cp");
    assert!(
        copy.args(["-R", "backups", "copies"])
            .current_dir(world.path())
            .status()
            .unwrap()
            .success()
    );
    destroy(&mut ember);
    let restore = format!("restore copies/ember {} --replica 1", config(&ember));
    let (code, _, asked) = world.user("op").run(&restore, b"");
    assert_eq!(code, guildhall::failure::Kind::Usage as i32, "{asked}");
    let (_, word) = asked.split_once("--taken ").unwrap();
    let backup = format!("copies/ember --taken {}", word.split(';').next().unwrap());
    assert!(!keeps_message(&world, &mut ember, &backup));
}

#[test]
#[should_panic(expected = "K1222: the former server gave a receipt")]
fn a_former_server_that_erased_its_copy_under_the_release_revives_no_group() {
    let world = World::new();
    let [mut ember, frost] = upgraded(&world, ["ember", "frost"]);
    let (ada, absent) = (world.user("ada"), world.user("dee"));
    ada.ok(&format!("group show Gone --server {}", frost.hint));
    restore_and_reopen(&world, &mut ember, "backups/ember");
    absent.ok(&format!("group show Gone --server {}", ember.hint));
    let has_receipt = absent.run("send Gone late", b"").0 == 0;
    let is_saved = ada.messages("Gone") == ["late"];
    assert!(is_saved || !has_receipt, "K1222: the former server gave a receipt");
}

#[test]
fn backups_that_are_mistaken_for_the_latest_files_use_no_position_twice() {
    let [real, mistaken] = ["saved", "another"].map(|text| {
        let world = World::new();
        servers::unpack("2b", world.path());
        let mut ember = servers::adopt(PROGRAM.as_ref(), world.path(), "ember");
        for output in servers::upgrade(PROGRAM.as_ref(), &ember, &["--latest"]) {
            assert!(output.status.success(), "{output:?}");
        }
        start(&mut ember);
        let ada = world.user("ada");
        ada.ok(&format!("group show Stays --server {}", ember.hint));
        ada.column(&format!("send Stays {text}"), "position").remove(0)
    });
    assert!(real != mistaken, "one position has two receipts");
}
