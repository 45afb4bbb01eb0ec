//! A home of one replica becomes a server of three.

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::Signal;

use crate::fixture::{World, copy_tree, eventually, start, stop_all};

/// Runs a server of three as a home of one. Returns the config of three.
fn start_alone(server: &mut LocalServer) -> String {
    let three = std::fs::read_to_string(server.config_file()).unwrap();
    let mut one: toml::Table = three.parse().unwrap();
    one["replica"].as_array_mut().unwrap().truncate(1);
    one["allow"].as_table_mut().unwrap().retain(|key, _| key == "registrations");
    std::fs::write(server.config_file(), one.to_string()).unwrap();
    server.start(0).unwrap();
    eventually("it serves alone", || server.is_ready().unwrap());
    three
}

#[test]
fn a_home_of_one_grows_with_its_accounts_and_vaults_and_then_outlives_its_first_disk() {
    let world = World::new();
    let (ember, mut home) = (world.server("ember", 3), world.stopped_server("hearth", 3));
    let ((ada, link), three) = (world.guild(&ember), start_alone(&mut home));
    let config = format!("--config {}", home.config_file().display());
    let (old_hint, bob) = (ada.ok(&format!("server show {config}")), world.user("bob"));
    bob.ok(&format!("register {old_hint} bob"));
    bob.ok(&format!("join {link}"));
    let (phrase, tail) = (bob.ok("key phrase"), bob.spawn("tail Guild"));
    home.stop(0, Signal::KILL).unwrap();
    let (first, alone) = (home.config.directory(0), world.path().join("alone"));
    copy_tree(&first, &alone);

    // The growth is cut short before the third has started.
    std::fs::write(home.config_file(), three).unwrap();
    (0..2).for_each(|replica| home.start(replica).unwrap());
    let shown = || ada.run(&format!("status {config}"), b"").1;
    eventually("it waits for the others", || shown().contains("starting, waiting for replica"));
    (0..2).for_each(|replica| _ = home.stop(replica, Signal::KILL).unwrap());
    start(&mut home);
    ada.ok("send Guild grown");
    tail.until(|line| line["text"] == "grown");
    assert_eq!(ada.column(&format!("status {config} --wait 30s"), "accounts"), [1, 1, 1]);
    eventually("all three have files of their own", || !shown().contains("counts as a copy"));
    bob.ok(&format!("group create Own --server {}", home.hint));
    bob.ok("send Own kept");

    // The disk from before does not serve by itself, and is brought up to date.
    stop_all(&mut home, Signal::TERM);
    std::fs::remove_dir_all(&first).unwrap();
    copy_tree(&alone, &first);
    home.start(0).unwrap();
    eventually("it waits", || shown().contains("waiting for replicas 1 and 2"));
    start(&mut home);
    assert_eq!(bob.messages("Own"), ["kept"]);
    world.user("eve").fails(&format!("register {} bob", home.hint), Kind::Refused, "handle");
    let laptop = world.user("laptop");
    assert_eq!(laptop.run(&format!("key restore {}", home.hint), phrase.as_bytes()).0, 0);
    assert_eq!(laptop.messages("Guild"), ["grown"]);

    home.stop(1, Signal::KILL).unwrap();
    std::fs::remove_dir_all(home.config.directory(1)).unwrap();
    copy_tree(&alone, &home.config.directory(1));
    start(&mut home);
    assert_eq!(bob.messages("Own"), ["kept"]);
}
