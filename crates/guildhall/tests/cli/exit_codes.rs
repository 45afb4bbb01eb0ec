//! An exit code says what became of a command's writes, whatever became of its output.

use std::fs::{self, File};
use std::process::Stdio;

use guildhall::failure::Kind;
use rustix::process::Signal;
use serde_json::json;

use crate::fixture::*;

/// A pipe whose reader has left.
fn closed() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

fn full_disk() -> Stdio {
    File::create("/dev/full").unwrap().into()
}

/// The exit code and standard error.
fn run_into(user: &User, line: &str, output: Stdio) -> (i32, String) {
    let ended = user.command(line).stdout(output).output().unwrap();
    (ended.status.code().unwrap(), String::from_utf8(ended.stderr).unwrap())
}

#[test]
fn a_closed_pipe_drops_no_write_and_hides_no_failure() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    ada.ok("circle create Guild Plans");
    let settings = "settings Guild --topic Lanterns --key colour=red";
    assert_eq!(run_into(&ada, settings, closed()), (0, String::new()));
    assert_eq!(ada.column("settings Guild", "keys"), [json!({ "colour": { "text": "red" } })]);

    let link = ada.invite("Guild --with Plans");
    assert_eq!(run_into(&ada, &format!("invite revoke Guild {link}"), closed()).0, 0);
    assert!(ada.json("invite list Guild/Plans").is_empty());
    assert_eq!(run_into(&ada, "tail Guild", closed()).0, 0);

    stop_all(&mut server, Signal::KILL);
    let status = format!("status --config {}", server.config_file().display());
    for line in [status, format!("invite diagnose {link}")] {
        assert_eq!(run_into(&ada, &line, closed()).0, Kind::Unreachable as i32, "{line}");
    }
}

#[test]
fn a_saved_write_is_done_although_its_receipt_cannot_be_printed() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    for (line, done) in [
        ("send Guild once", "Sent: saved at position 2"),
        ("settings Guild --topic Lanterns --keys-open true", "Set: saved at position 4"),
        ("circle create Guild Plans", "Created \"Plans\""),
    ] {
        let (code, errors) = run_into(&ada, line, full_disk());
        assert!(code == 0 && errors.contains(done), "{line}: {code}: {errors}");
    }
    let (code, errors) = run_into(&ada, "invite create Guild", full_disk());
    assert!(code == Kind::Local as i32 && errors.contains("link is lost"), "{code}: {errors}");
    assert!(!errors.contains("guildhall:"), "{errors}");
    assert_eq!(run_into(&ada, "history Guild", full_disk()).0, Kind::Local as i32);
}

#[test]
fn a_new_key_and_a_join_are_done_although_they_cannot_be_printed() {
    let world = World::new();
    let server = world.server("ember", 3);
    let ((ada, link), bo) = (world.guild(&server), world.user("bo"));
    ada.ok("send Guild welcome");
    drop(fs::remove_file(bo.profile.join("user.key")));
    for (line, said) in [("key new", "cannot write"), (&format!("join {link} --as bo"), "Joined")] {
        let (code, errors) = run_into(&bo, line, full_disk());
        assert!(code == 0 && errors.contains(said), "{code}: {errors}");
    }
    let lines = bo.json("tail Guild --resume --no-follow -n 0");
    assert!(lines.iter().any(|line| line["text"] == "welcome"), "{lines:?}");
}

#[test]
fn a_profile_that_cannot_be_written_holds_back_no_warning() {
    let world = World::new();
    let (authority, mut home) = (world.server("first", 3), world.server("home", 1));
    let ((_, link), bo) = (world.guild(&authority), world.user("bo"));
    bo.ok(&format!("register {} bo", home.hint));
    bo.ok(&format!("join {link} --as bo"));
    stop_all(&mut home, Signal::TERM);
    fs::remove_dir_all(home.config_file().with_file_name("data")).unwrap();
    start_on_word(&mut home, "begin");
    fs::remove_file(bo.profile.join("lock")).unwrap();
    fs::create_dir(bo.profile.join("lock")).unwrap();
    let (code, _, errors) = bo.run("send Guild hello", b"");
    assert!(code == 0 && errors.contains("is not saved"), "{code}: {errors}");
    assert!(errors.contains("register again"), "{errors}");
}

#[test]
fn a_tail_catches_up_although_its_profile_cannot_be_written() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    ada.ok("send Guild hello");
    fs::remove_file(ada.profile.join("lock")).unwrap();
    fs::create_dir(ada.profile.join("lock")).unwrap();
    // Its first save races its first event.
    for _ in 0..10 {
        let (code, output, errors) = ada.run("tail Guild --no-follow", b"");
        assert!(code == 0 && errors.contains("is not saved"), "{code}: {errors}");
        assert!(output.contains("hello"), "{output}");
    }
}

#[test]
fn a_command_of_several_writes_is_refused_only_if_nothing_changed() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    ada.ok("circle create Guild Plans");
    let link = ada.invite("Guild --with Plans");
    let bob = world.member("bob", &link);
    ada.ok("role Guild bob moderator");
    let streams = || ada.column("group show Guild", "streams");
    let before = streams();
    let too_large = format!("settings Guild --retention 1h --key k={}", "x".repeat(9000));
    ada.fails(&too_large, Kind::Refused, "refused");
    bob.fails("invite create Guild --with Plans", Kind::Refused, "your role");
    assert_eq!(streams(), before);

    // Each of these fits, and all of them do not.
    let keys = String::from_iter((0..9).map(|key| format!(" --key {key}={}", "x".repeat(1000))));
    ada.fails(&format!("settings Guild{keys}"), Kind::PartlyDone, "only a part");
    bob.fails(&format!("invite revoke Guild {link}"), Kind::PartlyDone, "your role");
    ada.ok(&format!("invite revoke Guild {link}"));
    assert!(ada.json("invite list Guild/Plans").is_empty());
    ada.fails(&format!("invite revoke Guild {link}"), Kind::Refused, "no member, ban or invite");
}

#[test]
fn a_link_that_admits_to_one_of_its_circles_is_not_refused() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    for name in ["One", "Two"] {
        ada.ok(&format!("circle create Guild {name}"));
    }
    let made = ada.json("invite create Guild/One --with Two").remove(0);
    let first = made["invites"][0]["stream"].as_str().unwrap();
    ada.ok(&format!("ban Guild/{first} bob"));
    let (code, _, errors) = bob.run(&format!("join {}", made["link"].as_str().unwrap()), b"");
    assert!(code == Kind::PartlyDone as i32 && errors.contains("is not valid"), "{code}: {errors}");
    assert_eq!(bob.json("circle list Guild").len(), 1);
}
