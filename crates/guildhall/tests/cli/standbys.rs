//! `standby` and `rescue`, as the manual gives them.

use guildhall::failure::Kind;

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

    ember.destroy().unwrap();
    assert!(ada.ok("rescue Guild").starts_with("Rescued at"));
    assert!(ada.ok("rescue Guild").contains("serves it already"));
    assert!(bob.column("send Guild after", "position")[0].as_u64() > Some(1 << 40));
    assert_eq!(ada.messages("Guild"), ["kept", "after"]);
    ada.ok("audit Guild");
}
