//! `standby` and `rescue`, as the manual gives them.

use guildhall::failure::Kind;
use rustix::process::Signal;

use crate::backups::config;
use crate::fixture::*;

#[test]
fn an_owner_names_a_standby_and_rescues_the_group_when_its_server_is_destroyed() {
    let world = World::new();
    let (mut ember, frost) = (world.server("ember", 3), world.server("frost", 3));
    let (home, (ada, link), bob) =
        (world.server("hearth", 1), world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} bob", home.hint));
    bob.ok(&format!("join {link}"));
    let advises = |user: &User| user.run("group show Guild", b"").2.contains("no standby");
    assert!(advises(&ada) && !advises(&bob));
    ada.fails("rescue Guild", Kind::Refused, "no such standby");
    ada.fails(&format!("standby name Guild {}", home.hint), Kind::Refused, "has not agreed");
    ada.fails(&format!("standby name Guild {}", ember.hint), Kind::Usage, "governs");

    let name = format!("standby name Guild {}", frost.hint);
    assert_eq!(bob.run(&name, b"").0, Kind::Refused as i32);
    for line in [&name, "standby dismiss Guild", "send Guild kept", &name] {
        ada.ok(line);
    }
    assert!(!advises(&ada) && bob.ok("group show Guild").contains("reads every circle"));
    // The first appointment's copy may still be there, so this waits for the second's notice.
    let commits = ada.json("history Guild").len();
    let status = format!("status --config {}", frost.config_file().display());
    eventually("it has caught up", || {
        ada.ok(&status).contains(&format!("; {commits} commits here,"))
    });
    assert!(ada.column("standby show Guild", "lag_s")[0].is_u64());

    eventually("bob's home is the witness", || {
        ada.column("standby show Guild", "witness")[0].is_string()
    });

    ember.destroy().unwrap();
    assert!(ada.ok("rescue Guild").starts_with("Rescued at"));
    assert!(ada.ok("rescue Guild").contains("serves it already"));
    assert!(bob.column("send Guild after", "position")[0].as_u64() > Some(1 << 40));
    assert_eq!(ada.messages("Guild"), ["kept", "after"]);
    ada.ok("audit Guild");
}

#[test]
fn the_standbys_operator_rescues_a_group_whose_owner_has_signed_that_ahead() {
    let world = World::new();
    let (mut ember, frost, witness) =
        (world.server("ember", 3), world.server("frost", 3), world.server("tower", 1));
    let settings = std::fs::read_to_string(ember.config_file()).unwrap();
    std::fs::write(ember.config_file(), format!("witness = \"{}\"\n{settings}", witness.hint))
        .unwrap();
    let (ada, _) = world.guild(&ember);
    ada.fails("standby sign-rescue Guild", Kind::Refused, "no standby");
    ada.ok(&format!("standby name Guild {}", frost.hint));
    eventually("it is whole, and has a witness", || {
        let shown = ada.json("standby show Guild").remove(0);
        shown["lag_s"].is_u64() && shown["witness"] == witness.hint.server.to_string()
    });
    let rescue = format!("server reopen --from {} {}", ember.hint, config(&frost));
    ada.fails(&rescue, Kind::Refused, "guildhall rescue GROUP");
    ada.ok("standby sign-rescue Guild");
    ada.ok("group standing-order Guild withdraw");
    assert_eq!(ada.column("standby show Guild", "is_signed_ahead"), [true]);

    ember.destroy().unwrap();
    assert_eq!(ada.column(&rescue, "outcome"), ["reopened"]);
    assert!(ada.column("send Guild after", "position")[0].as_u64() > Some(1 << 40));
}

#[test]
fn a_rescue_that_races_a_change_of_owner_stops_until_the_new_owner_settles_it() {
    let world = World::new();
    let (mut ember, mut frost) = (world.server("ember", 3), world.server("frost", 3));
    let (ada, link) = world.guild(&ember);
    let (bob, configs) = (world.member("bob", &link), [&ember, &frost].map(config));
    ada.ok(&format!("standby name Guild {}", frost.hint));
    eventually("it is whole", || ada.column("standby show Guild", "lag_s")[0].is_u64());
    assert_eq!(ada.column("group settle Guild", "settled"), [false]);
    let copy = std::process::Command::new("cp")
        .args(["-r", "users/ada", "users/phone"])
        .current_dir(world.path())
        .status();
    assert!(copy.unwrap().success());

    stop_all(&mut frost, Signal::KILL);
    world.user("phone").ok("owner Guild bob");
    stop_all(&mut ember, Signal::KILL);
    start(&mut frost);
    ada.fails("rescue Guild", Kind::PartlyDone, "--risk-fork");
    ada.ok("rescue Guild --risk-fork");
    ada.ok("send Guild rescued");
    ember.start_all().unwrap();
    for config in &configs {
        eventually("status names the step", || {
            ada.run(&format!("status {config}"), b"").2.contains("group settle")
        });
    }
    ada.fails("group settle Guild", Kind::Usage, &format!("going on at {}", ember.hint));
    ada.fails(
        &format!("group settle Guild --server {}", frost.hint),
        Kind::Refused,
        "newest owner",
    );
    assert!(
        bob.ok(&format!("group settle Guild --server {}", ember.hint)).starts_with("Settled at")
    );

    assert_eq!(ada.column("lost Guild", "kind"), ["message"]);
    ada.ok("lost Guild --repeat");
    assert_eq!(bob.messages("Guild"), ["rescued"]);
    let group = bob.column("group settle Guild", "group").remove(0);
    ada.ok(&format!("server drop {} {}", group.as_str().unwrap(), configs[1]));
    configs.iter().for_each(|config| _ = ada.ok(&format!("status --wait 20s {config}")));
}

#[test]
fn status_fails_and_says_why_while_a_standby_is_not_fed() {
    let world = World::new();
    let (ember, mut frost) = (world.server("ember", 3), world.server("frost", 3));
    let (ada, _) = world.guild(&ember);
    let status = format!("status --config {}", ember.config_file().display());
    ada.ok(&format!("standby name Guild {}", frost.hint));
    frost.destroy().unwrap();
    ada.ok("send Guild unfed");
    eventually("status fails", || ada.run(&status, b"").0 != 0);
    let (_, lines, verdict) = ada.run(&status, b"");
    assert!(
        lines.contains("KEEPS FAILING") && lines.contains("cannot feed the standby"),
        "{lines}"
    );
    assert!(verdict.contains("keeps failing"), "{verdict}");
    ada.ok("standby dismiss Guild");
    eventually("status passes", || ada.run(&status, b"").0 == 0);
}

/// K1024: the command first took a snapshot, which such a group does not give.
#[test]
fn a_dead_standby_can_be_dismissed_once_the_lease_is_over() {
    let world = World::new();
    let (ember, mut frost) = (world.server("ember", 3), world.server("frost", 3));
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    ada.ok(&format!("standby name Guild {}", frost.hint));
    let mut home = world.server("hearth", 1);
    bob.ok(&format!("register {} bob", home.hint));
    bob.ok(&format!("join {link}"));
    eventually("it is whole", || ada.column("standby show Guild", "lag_s")[0].is_u64());
    eventually("the home is the witness", || {
        ada.column("standby show Guild", "witness")[0].is_string()
    });
    assert!(ada.ok("standby show Guild").contains("\nWitness "));
    frost.destroy().unwrap();
    home.destroy().unwrap();
    eventually("the lease is over", || ada.run("--timeout 2s send Guild early", b"").0 != 0);
    ada.ok("standby dismiss Guild");
    assert_ne!(ada.run("--timeout 2s send Guild still-early", b"").0, 0);
    ada.ok("standby dismiss Guild --risk-fork");
    ada.ok("send Guild served");
}
