//! The config changes under a running server.

use guildhall::failure::Kind;

use crate::fixture::{World, edit_config, eventually};

#[test]
fn allow_lists_change_with_no_restart_and_a_bad_file_changes_nothing() {
    let world = World::new();
    let (server, other) = (world.server("ember", 3), world.server("hearth", 3));
    let ((ada, _), bob) = (world.guild(&other), world.user("bob"));
    let status = format!("status --config {}", world.path().join("ember/asked.toml").display());
    std::fs::copy(server.config_file(), world.path().join("ember/asked.toml")).unwrap();
    let all_say =
        |words, times| eventually(words, || ada.ok(&status).matches(words).count() == times);
    let [register, found, hand_off] =
        ["register {} ada", "group create G --server {}", "handoff Guild {}"]
            .map(|line| line.replace("{}", &server.hint.to_string()));

    edit_config(&server, "= \"anyone\"", "= \"nobody\"");
    edit_config(&server, "\"ember\"", "\"renamed\"");
    all_say("NOT RELOADED: the config has a change that needs a restart", 3);
    for line in [&register, &found, &hand_off] {
        ada.fails(line, Kind::Refused, "[allow]");
    }

    edit_config(&server, "[allow]", "[alow]");
    edit_config(&server, "= \"nobody\"", &format!("= [\"{}\"]", ada.key()));
    edit_config(&server, "\"renamed\"", "\"ember\"");
    all_say("unknown field `alow`", 3);
    ada.fails(&found, Kind::Refused, "[allow]");

    edit_config(&server, "[alow]", "[allow]");
    all_say("NOT RELOADED", 0);
    bob.fails(&found, Kind::Refused, "[allow]");
    for line in [&register, &found, &hand_off] {
        ada.ok(line);
    }
}
