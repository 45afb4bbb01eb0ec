//! A member keeps their groups through a change of home and a retirement, in either order.

use std::fs;

use guildhall::failure::Kind;
use rustix::process::Signal;
use serde_json::Value;

use crate::backups::config;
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

#[test]
fn a_server_is_retired_once_a_home_that_was_down_at_the_join_has_been_told() {
    let world = World::new();
    let (mut ember, frost) = (world.server("ember", 3), world.server("frost", 3));
    let (mut home, (ada, link)) = (world.server("home", 1), world.guild(&ember));
    let (bob, operator) = (world.user("bob"), world.user("op"));
    bob.ok(&format!("register {} bob", home.hint));
    stop_all(&mut home, Signal::KILL);
    bob.ok(&format!("join {link}"));
    let retire = format!("server retire {}", config(&ember));
    operator.fails(&format!("{retire} --anyway"), Kind::Refused, "still has groups");
    let group = operator.run(&retire, b"").1.trim().rsplit(' ').next().unwrap().to_owned();
    let drop = format!("server drop {group} {}", config(&ember));
    operator.fails(&drop, Kind::Refused, "no stopped copy");

    ada.ok(&format!("handoff Guild {}", frost.hint));
    eventually("the copy is erased", || operator.run(&retire, b"").1.starts_with("owed"));
    operator.fails(&retire, Kind::Refused, "may still need this server");
    let listed = operator.ok(&format!("{retire} --anyway"));
    assert!(listed.starts_with("STRANDED") && listed.contains(&home.hint.addresses[0]), "{listed}");

    start(&mut home);
    eventually("it is safe", || operator.run(&retire, b"").0 == 0);
    stop_all(&mut ember, Signal::KILL);
    bob.ok("send Guild back");
}

#[test]
fn a_member_with_no_home_is_not_promised_a_way_past_a_retirement() {
    let world = World::new();
    let (mut ember, frost) = (world.server("ember", 3), world.server("frost", 3));
    let (ada, link) = world.guild(&ember);
    let (bob, operator) = (world.member("bob", &link), world.user("op"));
    ada.ok(&format!("handoff Guild {}", frost.hint));
    let retire = format!("server retire {}", config(&ember));
    eventually("the copy is erased", || operator.run(&retire, b"").1.starts_with("owed"));
    operator.fails(&retire, Kind::Refused, "may still need this server");
    assert!(operator.ok(&format!("{retire} --anyway")).contains("may know no other server"));
    stop_all(&mut ember, Signal::KILL);
    bob.fails("--timeout 2s send Guild lost", Kind::Unreachable, "");
    bob.ok(&format!("group show Guild --server {}", frost.hint));
    bob.ok("send Guild back");
}
