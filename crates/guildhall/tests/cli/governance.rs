//! Homes, owners and handoffs, and the three ways in which a join can fail.

use std::fs;

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::Signal;

use crate::fixture::{
    World, assert_consecutive, copy_tree, edit_config, eventually, start, start_on_copies, stop_all,
};

#[test]
fn a_stale_invite_leads_through_a_handoff() {
    let world = World::new();
    let (mut ember, frost) = (world.server("ember", 3), world.server("frost", 3));
    let hearth = world.server("hearth", 1);
    let (ada, link) = world.guild(&ember);
    let bob = world.user("bob");
    bob.ok(&format!("register {} bob", hearth.hint));
    bob.ok(&format!("join {link}"));
    let tail = bob.spawn("tail Guild");
    let mut lines = tail.until(|line| line["event"] == "caught_up");

    let handoff = format!("handoff Guild {}", frost.hint);
    bob.fails(&handoff, Kind::Refused, "refused");
    ada.fails("leave Guild", Kind::Refused, "guildhall owner");
    ada.ok("owner Guild bob");
    // A repeat finds it done, and begins no other.
    for _ in 0..2 {
        assert_eq!(bob.column(&handoff, "tenure"), [1]);
    }
    ada.ok("send Guild after");
    lines.extend(tail.until(|line| line["text"] == "after"));
    assert_consecutive(&lines);
    assert!(lines.iter().any(|line| line["event"] == "handoff"));
    assert_eq!(world.member("cyd", &link).messages("Guild"), ["after"]);

    // With the first server gone, only a home that knows the group leads to it.
    stop_all(&mut ember, Signal::KILL);
    let dee = world.user("dee");
    dee.fails(&format!("join {link}"), Kind::Unreachable, "invite diagnose");
    dee.fails(&format!("invite diagnose {link}"), Kind::Unreachable, "cannot connect");
    dee.ok(&format!("register {} dee", hearth.hint));
    let sources = dee.json(&format!("invite diagnose {link}"));
    assert!(sources[0]["source"] == "home" && sources[0]["tenure"] == 1, "{sources:?}");
    assert!(sources[1]["source"] == "hint" && sources[1]["fault"].is_string(), "{sources:?}");
    assert_eq!(sources[2]["authority"], frost.hint.server.to_string());
    dee.ok(&format!("join {link}"));
}

#[test]
fn a_handoff_to_the_present_server_says_only_that_there_is_nothing_to_do() {
    let world = World::new();
    let ember = world.server("ember", 3);
    let (ada, _) = world.guild(&ember);
    let (code, out, notes) = ada.run(&format!("handoff Guild {}", ember.hint), b"");
    assert!(code == 0 && out.starts_with("Nothing to hand off"), "{out}");
    assert_eq!(notes, "");
}

#[test]
fn an_owner_can_hand_on_a_group_that_has_lost_commits() {
    let world = World::new();
    let (mut ember, frost) = (world.server("ember", 3), world.server("frost", 3));
    let (ada, link) = world.guild(&ember);
    let bob = world.member("bob", &link);
    ada.ok("send Guild kept");
    let (data, old) =
        (ember.config.directory(0).parent().unwrap().to_owned(), world.path().join("old"));
    stop_all(&mut ember, Signal::TERM);
    copy_tree(&data, &old);
    start(&mut ember);
    ada.ok("send Guild lost");
    stop_all(&mut ember, Signal::TERM);
    fs::remove_dir_all(&data).unwrap();
    copy_tree(&old, &data);
    start_on_copies(&mut ember);

    assert_eq!(ada.column(&format!("handoff Guild {} --accept-loss", frost.hint), "tenure"), [1]);
    assert_eq!(bob.messages("Guild"), ["kept"]);
    // She may be told of the fork once.
    ada.run("history Guild", b"");
    assert_eq!(ada.messages("Guild"), ["kept"]);
}

#[test]
fn a_member_moves_to_another_home() {
    let world = World::new();
    let (ember, hearth) = (world.server("ember", 3), world.server("hearth", 1));
    let (ada, link) = world.guild(&ember);
    let bob = world.member("bob", &link);
    let home_of_bob = || ada.column("roster Guild", "home").remove(1);
    bob.ok(&format!("register {} robert", hearth.hint));
    assert_eq!(home_of_bob(), hearth.hint.server.to_string());
    ada.fails(&format!("register {} robert", hearth.hint), Kind::Refused, "handle is taken");
    bob.ok(&format!("home change {}", ember.hint));
    assert_eq!(home_of_bob(), ember.hint.server.to_string());
    bob.ok("send Guild moved");
    bob.ok("home clear");
    assert!(home_of_bob().is_null());
    assert_eq!(ada.column("roster Guild", "name"), ["ada", "bob"]);
}

#[test]
fn a_server_takes_only_what_its_operator_allows() {
    let world = World::new();
    let (ada, bob) = (world.user("ada"), world.user("bob"));
    let mut closed = world.stopped_server("closed", 3);
    edit_config(&closed, "= \"anyone\"", "= \"nobody\"");
    edit_config(
        &closed,
        "groups = \"nobody\"",
        &format!("groups = [{:?}]", ada.ok("key new").trim()),
    );
    start(&mut closed);
    let hint = &closed.hint;
    ada.fails(&format!("register {hint} ada"), Kind::Refused, "does not allow");
    bob.fails(&format!("group create Mine --server {hint}"), Kind::Refused, "[allow]");
    ada.ok(&format!("group create Hers --server {hint}"));

    let open = world.server("open", 3);
    bob.ok(&format!("group create Mine --server {}", open.hint));
    for count in 1..=5 {
        bob.fails(&format!("handoff Mine {hint}"), Kind::Refused, "declined");
        eventually("the source logs each abort", || {
            let logs = (0..3).map(|replica| fs::read_to_string(open.log_file(replica)).unwrap());
            logs.collect::<String>().matches("aborted a handoff").count() == count
        });
    }
    assert_eq!(bob.column("send Mine still here", "tenure"), [0]);
}

/// An honest server's positions would jump at its next start.
fn forbid_jump(server: &LocalServer) {
    for (replica, log) in (0..3).flat_map(|it| (0..3).map(move |log| (it, log))) {
        fs::write(server.config.directory(replica).join(guildhall_server::seeded_mark(log)), "")
            .unwrap();
    }
}

#[test]
fn a_receipt_in_the_profile_is_checked_after_others_write_past_it() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    let data = server.config.directory(0).parent().unwrap().to_owned();
    stop_all(&mut server, Signal::TERM);
    forbid_jump(&server);
    copy_tree(&data, &world.path().join("earlier"));
    start(&mut server);
    ada.ok("send Guild saved");

    stop_all(&mut server, Signal::TERM);
    fs::remove_dir_all(&data).unwrap();
    copy_tree(&world.path().join("earlier"), &data);
    start_on_copies(&mut server);
    bob.ok("send Guild another history");
    bob.ok("send Guild and more");
    ada.fails("tail Guild --resume --no-follow", Kind::ServerLied, "");
}

#[test]
fn a_forking_server_is_caught_with_evidence() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    let data = server.config.directory(0).parent().unwrap().to_owned();
    stop_all(&mut server, Signal::TERM);
    forbid_jump(&server);
    copy_tree(&data, &world.path().join("earlier"));
    start(&mut server);
    ada.ok("send Guild one history");
    ada.ok("history Guild");

    // The operator winds all three replicas back, and the same position is signed again.
    stop_all(&mut server, Signal::TERM);
    fs::remove_dir_all(&data).unwrap();
    copy_tree(&world.path().join("earlier"), &data);
    start_on_copies(&mut server);
    bob.ok("send Guild another history");
    stop_all(&mut server, Signal::TERM);
    copy_tree(&data, &world.path().join("forked"));
    start(&mut server);
    fs::write(ada.profile.join("evidence"), "in the way").unwrap();
    let errors = ada.fails("history Guild", Kind::ServerLied, "two histories");
    assert!(errors.contains("the evidence is not saved"), "{errors}");
    fs::remove_file(ada.profile.join("evidence")).unwrap();

    // She has shown the server its signature, and that has stopped the group. The operator undoes it.
    stop_all(&mut server, Signal::TERM);
    fs::remove_dir_all(&data).unwrap();
    copy_tree(&world.path().join("forked"), &data);
    start_on_copies(&mut server);
    let errors = ada.fails("history Guild", Kind::ServerLied, "two histories");
    stop_all(&mut server, Signal::KILL);

    let file = errors.split_whitespace().last().unwrap();
    let stranger = world.user("stranger");
    assert_eq!(stranger.column(&format!("evidence check {file}"), "position"), [3]);
    let text = fs::read_to_string(file).unwrap();
    fs::write(file, text.replacen("\"position\":3", "\"position\":4", 1)).unwrap();
    stranger.fails(&format!("evidence check {file}"), Kind::Local, "proves nothing");
}

#[test]
fn a_handoff_names_a_circle_that_has_gone_and_goes_on_at_the_owners_word() {
    let world = World::new();
    let [ember, frost] = ["ember", "frost"].map(|name| world.server(name, 3));
    let (ada, _) = world.guild(&ember);
    let circle = ada.json("circle create Guild Plans")[0]["circle"].as_str().unwrap().to_owned();
    ada.copied(&world, "phone").ok("leave Guild/Plans");
    let handoff = format!("handoff Guild {}", frost.hint);
    ada.fails(&handoff, Kind::Refused, &format!("--without {circle}"));
    ada.ok(&format!("{handoff} --without {circle}"));
}
