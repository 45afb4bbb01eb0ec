//! A member keeps their groups through a change of home and a retirement, in either order.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::fixture::{World, edit_config, eventually, start, stop_all};

#[test]
fn a_change_of_home_before_or_after_a_retirement_loses_no_group() {
    let world = World::new();
    let (mut ember, frost) = (world.server("ember", 3), world.server("frost", 3));
    let [old, other, new] = ["old", "other", "new"].map(|name| world.server(name, 1));
    let (ada, link) = world.guild(&ember);
    let [early, late] = [("early", &old), ("late", &old)].map(|(name, home)| {
        let user = world.user(name);
        user.ok(&format!("register {} {name}", home.hint));
        user.ok(&format!("join {link}"));
        user
    });
    early.ok(&format!("home change {}", new.hint));
    // As a release left it that did not store the home with each group.
    for file in fs::read_dir(late.profile.join("groups")).unwrap() {
        let path = file.unwrap().path();
        let mut saved: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        saved["contents"]["state"]["hints"] = Value::Array(Vec::new());
        fs::write(path, saved.to_string()).unwrap();
    }

    ada.ok(&format!("handoff Guild {}", frost.hint));
    eventually("both homes are told", || {
        let link: guildhall_protocol::InviteLink = ada.invite("Guild").parse().unwrap();
        link.hints.contains(&old.hint) && link.hints.contains(&new.hint)
    });
    stop_all(&mut ember, Signal::KILL);
    early.ok("send Guild back");
    late.ok(&format!("home change {}", other.hint));
    late.ok("send Guild back");
}

#[test]
fn new_addresses_that_one_group_has_learned_are_saved_for_the_others_at_its_server() {
    let world = World::new();
    let mut ember = world.server("ember", 3);
    let (ada, _) = world.guild(&ember);
    let other = ada.column(&format!("group create Other --server {}", ember.hint), "group");
    stop_all(&mut ember, Signal::TERM);
    let named = format!("{:?}", ember.hint.addresses).replace("127.0.0.1", "localhost");
    edit_config(&ember, "# public_addresses", &format!("public_addresses = {named} #"));
    // A card's serial is in seconds.
    std::thread::sleep(std::time::Duration::from_secs(1));
    start(&mut ember);
    ada.ok("send Guild hello");
    let file = ada.profile.join(format!("groups/{}.json", other[0].as_str().unwrap()));
    assert!(fs::read_to_string(file).unwrap().contains("localhost"));
}
