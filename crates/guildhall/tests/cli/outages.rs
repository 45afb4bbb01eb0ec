//! What the command line says when a home or the authority behind it fails.

use std::time::{Duration, Instant};

use guildhall::local::LocalServer;
use rustix::process::Signal;

use crate::fixture::*;

#[test]
fn a_tail_in_json_says_when_the_authority_goes_and_comes_back() {
    let world = World::new();
    let (mut authority, home) = (world.server("first", 3), world.server("home", 1));
    let ((_, link), bo) = (world.guild(&authority), world.user("bo"));
    bo.ok(&format!("register {} bo", home.hint));
    bo.ok(&format!("join {link} --as bo"));
    let tail = bo.spawn("tail Guild");
    tail.until(|line| line["event"] == "caught_up");
    stop_all(&mut authority, Signal::KILL);
    tail.until(|line| line["event"] == "reachable" && line["reachable"] == false);
    start(&mut authority);
    tail.until(|line| line["event"] == "reachable" && line["reachable"] == true);
}

#[test]
fn a_user_whose_home_has_lost_their_account_is_told_to_register_again() {
    let world = World::new();
    let (authority, mut home) = (world.server("first", 3), world.server("home", 1));
    let ((_, link), bo) = (world.guild(&authority), world.user("bo"));
    bo.ok(&format!("register {} bo", home.hint));
    bo.ok(&format!("join {link} --as bo"));
    stop_all(&mut home, Signal::TERM);
    std::fs::remove_dir_all(home.config_file().with_file_name("data")).unwrap();
    start_on_word(&mut home, "begin");
    let (code, _, errors) = bo.run("send Guild hello", b"");
    assert!(code == 0 && errors.contains("register again"), "{code}: {errors}");
}

#[test]
fn a_user_whose_home_has_a_new_key_is_told_so() {
    let world = World::new();
    let (authority, mut home) = (world.server("first", 3), world.server("home", 1));
    let ((_, link), bo) = (world.guild(&authority), world.user("bo"));
    bo.ok(&format!("register {} bo", home.hint));
    bo.ok(&format!("join {link} --as bo"));
    stop_all(&mut home, Signal::TERM);
    let beside = |server: &LocalServer, name| server.config_file().with_file_name(name);
    std::fs::remove_dir_all(beside(&home, "data")).unwrap();
    let fresh = world.stopped_server("fresh", 1);
    std::fs::copy(beside(&fresh, "server.key"), beside(&home, "server.key")).unwrap();
    start_on_word(&mut home, "begin");
    let (code, _, errors) = bo.run("send Guild hello", b"");
    assert!(code == 0 && errors.contains("another key answers"), "{code}: {errors}");
}

#[test]
fn status_waits_for_as_long_as_a_start_holds_requests() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    stop_all(&mut server, Signal::TERM);
    let began = Instant::now();
    start(&mut server);
    let status = format!("status --wait 2m --config {}", server.config_file().display());
    let listening = ada.column(&status, "is_listening");
    assert!(began.elapsed() >= Duration::from_secs(5), "it passed while the server listened");
    assert_eq!(listening, [false; 3]);
}
