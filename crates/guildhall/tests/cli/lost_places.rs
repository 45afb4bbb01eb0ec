//! What the command line shows of members after a declared loss.

use guildhall::failure::Kind;
use guildhall::local::LocalServer;

use crate::backups::{config, destroy};
use crate::fixture::*;

fn restore(server: &mut LocalServer, operator: &User) {
    destroy(server);
    operator.ok(&format!("restore kept {} --replica 0", config(server)));
    start(server);
    operator.ok(&format!("server reopen {} --anyway", config(server)));
}

#[test]
fn a_tail_tells_what_was_lost_with_the_users_join() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    ada.ok(&format!("backup kept {}", config(&server)));
    let said = ada.column("send Guild taken", "position")[0].as_u64();
    let bob = world.member("bob", &link);
    restore(&mut server, &ada);
    for count in [1, 0] {
        let (code, shown, _) = bob.run("--json tail Guild --resume", b"");
        let rows = shown.lines().map(|it| serde_json::from_str::<serde_json::Value>(it).unwrap());
        let told = rows.filter(|it| (it["from"].as_u64()..it["before"].as_u64()).contains(&said));
        assert_eq!((code, told.count()), (Kind::Refused as i32, count), "{shown}");
    }
}

#[test]
fn listings_give_the_positions_of_the_receipts() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    ada.ok(&format!("backup kept {}", config(&server)));
    restore(&mut server, &ada);
    world.member("eve", &link);
    let joined = ada.column("history Guild", "position").pop().unwrap();
    assert_eq!(ada.column("roster Guild", "joined"), [0.into(), joined]);
    assert_eq!(ada.column("ban Guild eve", "position"), ada.column("bans Guild", "position"));
    ada.ok("circle create Guild Late");
    let (code, _, warnings) = ada.run("purge Guild/Late --author ada --since 1h", b"");
    assert!(code == 0 && !warnings.contains("your history starts"), "{warnings}");
}
