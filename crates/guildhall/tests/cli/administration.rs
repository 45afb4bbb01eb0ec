//! `guildhall admin`, as the manual gives it.

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::backups::{config, destroy};
use crate::fixture::*;
use crate::fronts::add_front;

/// Runs `guildhall admin` with `--json`.
#[track_caller]
pub fn admin(world: &World, server: &LocalServer, line: &str) -> Vec<Value> {
    world.user("operator").json(&format!("admin {line} {}", config(server)))
}

#[test]
fn an_operator_finds_who_fills_the_disk_and_shuts_them_out() {
    let world = World::new();
    let server = world.server("ember", 3);
    let ((ada, link), admin) = (world.guild(&server), |line: &str| admin(&world, &server, line));
    ada.ok(&format!("register {} ada", server.hint));
    ada.ok(&format!("group create Quiet --server {}", server.hint));
    let pest = world.member("pest", &link);
    let tail = pest.spawn("tail Guild");
    pest.ok("circle create Guild Den");
    (0..3).for_each(|_| _ = pest.ok(&format!("send Guild/Den {}", "x".repeat(50_000))));

    let first = admin("group list --limit 1");
    let shown = ["name", "owner_handle", "members", "circles"].map(|it| &first[0][it]);
    assert_eq!(json!(shown), json!(["Guild", "ada", 2, 1]));
    let second =
        admin(&format!("group list --limit 1 --after {}", first[1]["next"].as_str().unwrap()));
    assert!(second.len() == 1 && second[0]["name"] == "Quiet");
    let both = [&first, &second].map(|it| it[0]["bytes"].as_u64().unwrap());
    assert_eq!(admin("account list")[0]["owned_bytes"], both[0] + both[1]);
    for top in [&admin("writers")[0], &admin("writers --recent")[0], &admin("group show Guild")[1]]
    {
        assert!(top["user"] == pest.key() && top["name"] == "pest", "{top}");
        assert!((145_000..165_000).contains(&top["bytes"].as_u64().unwrap()), "{top}");
    }

    admin(&format!("account block {} --reason flooding", pest.key()));
    assert_eq!(tail.wait().code(), Some(Kind::Refused as i32));
    let founding = format!("group create Own --server {}", server.hint);
    for line in
        ["send Guild more", "history Guild", &founding, &format!("join {}", ada.invite("Quiet"))]
    {
        pest.fails(line, Kind::Refused, "has blocked your key, and says \"flooding\"");
    }
    ada.ok("send Guild unharmed");
    assert_eq!(admin("account list --marked")[0]["reason"], "flooding");
    assert_eq!(admin(&format!("account show {}", pest.key()))[1]["name"], "Guild");
    admin(&format!("account unblock {}", pest.key()));
    assert_eq!(pest.messages("Guild"), ["unharmed"]);

    let stranger = world.stopped_server("other", 3);
    std::fs::copy(server.config_file(), stranger.config_file()).unwrap();
    pest.fails(
        &format!("admin group list {}", config(&stranger)),
        Kind::Refused,
        "not signed with this server's key",
    );
}

#[test]
fn a_blocked_groups_members_are_told_and_its_owner_can_hand_it_away() {
    let world = World::new();
    let (mut server, other) = (world.server("ember", 3), world.server("frost", 3));
    let ((ada, link), bob) = (world.guild(&server), world.user("bob"));
    bob.ok(&format!("register {} bob", other.hint));
    bob.ok(&format!("join {link}"));
    let tails = [&ada, &bob].map(|user| user.spawn("tail Guild"));
    ada.ok("send Guild before");
    tails.iter().for_each(|tail| _ = tail.until(|line| line["text"] == "before"));

    admin(&world, &server, "group block Guild --reason unlawful");
    assert_eq!(tails.map(|tail| tail.wait().code()), [Some(Kind::Refused as i32); 2]);
    let told = "has blocked this group, and says \"unlawful\"";
    let all_are_told = || {
        bob.fails("history Guild", Kind::Refused, told);
        bob.fails("send Guild refused", Kind::Refused, told);
        world.user("eve").fails(&format!("join {link} --as eve"), Kind::Refused, told);
        ada.is_turned_away("send Guild refused", told);
    };
    all_are_told();
    stop_all(&mut server, Signal::KILL);
    start(&mut server);
    server.stop(0, Signal::KILL).unwrap();
    all_are_told();
    assert_eq!(admin(&world, &server, "group list")[0]["reason"], "unlawful");
    start(&mut server);

    ada.ok(&format!("handoff Guild {}", other.hint));
    bob.ok("send Guild after");
    assert_eq!(bob.messages("Guild"), ["before", "after"]);
    ada.fails(&format!("handoff Guild {}", server.hint), Kind::Refused, "declined");
    let id = admin(&world, &server, "group list")[0]["group"].as_str().unwrap().to_owned();
    admin(&world, &server, &format!("group unblock {id:.8}"));
    ada.ok(&format!("handoff Guild {}", server.hint));
    bob.ok("send Guild back");
}

#[test]
fn a_deleted_group_leaves_the_disks_and_the_backup_and_blocks_are_restored() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let ((ada, _), operator, config) = (world.guild(&server), world.user("op"), config(&server));
    ada.ok(&format!("register {} ada", server.hint));
    ada.ok("send Guild CONTRABAND");
    operator.ok(&format!("backup kept {config}"));
    operator.fails(&format!("admin group delete Guild {config}"), Kind::Refused, "not blocked");
    operator.fails(&format!("admin group block Gild {config}"), Kind::Refused, "no group here");
    for line in
        ["group block Guild", "group delete Guild", "account block ada", "account delete ada"]
    {
        admin(&world, &server, line);
    }
    ada.fails("history Guild", Kind::Refused, "has deleted this group");
    operator.ok(&format!("server retire {config}"));
    assert_eq!(operator.column(&format!("backup kept {config}"), "groups"), [0]);
    let mut search = std::process::Command::new("grep");
    search.args(["-rq", "CONTRABAND", "ember", "kept"]).current_dir(world.path());
    eventually("the text is gone", || search.status().unwrap().code() == Some(1));

    destroy(&mut server);
    operator.ok(&format!("restore kept {config} --replica 0"));
    start(&mut server);
    server.stop(0, Signal::KILL).unwrap();
    assert_eq!(admin(&world, &server, "group list")[0]["state"], "deleted");
    ada.fails("history Guild", Kind::Refused, "has deleted this group");
    ada.fails(&format!("register {} ada", server.hint), Kind::Refused, "has blocked your key");
    world.user("eve").ok(&format!("register {} ada", server.hint));
}

#[test]
fn tokens_and_blocks_hold_through_a_front_and_a_restart() {
    let world = World::new();
    let (mut home, operator) = (world.stopped_server("home", 1), world.user("op"));
    edit_config(&home, "registrations = \"anyone\"", "registrations = \"nobody\"");
    start(&mut home);
    let (front, config) = (format!("{}@{}", home.hint.server, add_front(&home).0), config(&home));
    let _front = operator.spawn(&format!("serve {config} --front 0"));
    operator.ok(&format!("status {config} --wait 30s"));
    let [twice, revoked] = ["--uses 2", "--note lost"].map(|terms| {
        operator.ok(&format!("admin token create {terms} {config}")).trim().to_owned()
    });
    let [ada, bob, eve] = ["ada", "bob", "eve"].map(|name| world.user(name));
    let register = |handle: &str, token: &str| format!("register {front} {handle} --token {token}");
    ada.fails(&format!("register {front} ada"), Kind::Refused, "--token");
    (0..2).for_each(|_| _ = ada.ok(&register("ada", &twice)));
    bob.fails(&register("ada", &twice), Kind::Refused, "handle is taken");
    admin(&world, &home, &format!("token revoke {revoked}"));
    stop_all(&mut home, Signal::KILL);
    start(&mut home);
    operator.ok(&format!("status {config} --wait 30s"));
    bob.ok(&register("bob", &twice.to_uppercase()));
    for dead in [&twice, &revoked, "guess"] {
        eve.fails(&register("eve", dead), Kind::Refused, "the token is not valid");
    }
    let listed = admin(&world, &home, "token list");
    assert!(listed.len() == 1 && listed[0]["used"] == 2 && listed[0]["live"] == false);

    let server = world.server("ember", 3);
    let link = world.user("olga");
    link.ok(&format!("group create Guild --as olga --server {}", server.hint));
    bob.ok(&format!("join {}", link.invite("Guild")));
    let is_turned_away = || bob.run("history Guild", b"").2.contains("register");
    assert!(!is_turned_away());
    admin(&world, &home, "account block bob");
    eventually("the front turns him away", is_turned_away);
    bob.fails(&format!("register {front} bob"), Kind::Refused, "has blocked your key");
    admin(&world, &home, "account unblock bob");
    assert!(!is_turned_away());
}
