//! A profile opens whatever the program has written, and one bad file stops no other group.

use std::fs;
use std::path::PathBuf;

use guildhall::failure::Kind;

use crate::fixture::*;

/// The id and the file of the user's only group.
fn only_group(user: &User) -> (String, PathBuf) {
    let id = user.column("group list", "group")[0].as_str().unwrap().to_owned();
    let file = user.profile.join(format!("groups/{id}.json"));
    (id, file)
}

#[test]
fn a_groups_file_opens_at_any_size() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    let (_, file) = only_group(&ada);
    fs::write(&file, fs::read_to_string(&file).unwrap() + &" ".repeat(17 << 20)).unwrap();
    ada.ok("send Guild hello");
    assert!(fs::metadata(&file).unwrap().len() < 1 << 20);
}

#[test]
fn a_command_that_learns_nothing_leaves_an_earlier_releases_files_as_they_are() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    let files = [only_group(&ada).1, ada.profile.join("keys.json")];
    let read = || files.each_ref().map(|file| fs::read_to_string(file).unwrap());
    for (file, text) in files.iter().zip(read()) {
        assert!(text.starts_with(r#"{"version":2,"#), "0.6.0 would misread it");
        fs::write(file, text.replacen(":2,", ":1,", 1)).unwrap();
    }
    let before = read();
    stop_all(&mut server, rustix::process::Signal::TERM);
    ada.fails("--timeout 1s send Guild hello", Kind::Unreachable, "");
    assert_eq!(read(), before);
}

#[test]
fn a_damaged_file_stops_its_own_group_alone_and_can_be_forgotten() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    let (id, file) = only_group(&ada);
    ada.ok(&format!("group create Other --server {}", server.hint));
    fs::write(&file, "{").unwrap();
    let (code, _, errors) = ada.run("send Other hello", b"");
    assert!(code == 0 && errors.contains(&id), "{code}: {errors}");
    assert_eq!(ada.json("group list").len(), 2);
    ada.fails(&format!("send {id} hello"), Kind::Local, "cannot read");
    ada.ok(&format!("group forget {}", &id[..8]));
    assert_eq!(ada.column("group list", "name"), ["Other"]);
}

#[test]
fn a_running_tail_does_not_put_a_groups_old_name_back() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    let tail = ada.spawn("tail Guild");
    tail.until(|line| line["event"] == "caught_up");
    ada.ok("settings Guild --name Archive");
    ada.ok("send Archive renamed");
    tail.until(|line| line["text"] == "renamed");
    assert!(tail.signal(rustix::process::Signal::TERM).success());
    assert_eq!(ada.column("group list", "name"), ["Archive"]);
}

#[test]
fn a_name_that_a_group_has_lost_on_another_device_no_longer_means_it() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    ada.ok("send Guild kept");
    let lines = [
        "purge Guild 1-2".into(),
        "name Guild other".into(),
        "circle create Guild Inner".into(),
        "accept Guild/Inner".into(),
        "group show Guild".into(),
        "handoff Guild --renew".into(),
        format!("handoff Guild {} --accept-loss", server.hint),
    ];
    let devices = Vec::from_iter((0..lines.len()).map(|index| world.user(&index.to_string())));
    devices.iter().for_each(|device| copy_tree(&ada.profile, &device.profile));
    ada.ok("settings Guild --name Archive");
    for (device, line) in devices.iter().zip(lines) {
        device.fails(&line, Kind::Usage, "no longer named");
    }
    assert_eq!(devices[0].messages("Archive"), ["kept"]);
}

#[test]
#[should_panic(expected = "K151: a name that two groups have has chosen one")]
fn a_name_that_a_second_group_has_taken_on_another_device_is_ambiguous() {
    let world = World::new();
    let server = world.server("ember", 3);
    let ((ada, _), device) = (world.guild(&server), world.user("device"));
    ada.ok(&format!("group create Draft --server {}", server.hint));
    copy_tree(&ada.profile, &device.profile);
    ada.ok("settings Draft --name Guild");
    let is_sent = device.run("send Guild which", b"").0 == 0;
    assert!(!is_sent, "K151: a name that two groups have has chosen one");
}
