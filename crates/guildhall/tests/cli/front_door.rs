//! Previews, passes, lasting links and timeouts on the command line.

use guildhall::failure::Kind;
use serde_json::json;

use crate::fixture::World;

#[test]
fn a_stranger_looks_and_enters_once_by_a_pass() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let (bob, eve) = (world.user("bob"), world.user("eve"));
    bob.fails(&format!("preview {link}"), Kind::Refused, "shows nothing");
    ada.ok("settings Guild --preview true --topic chess");
    let shown = &bob.json(&format!("preview {link}"))[0];
    assert_eq!(
        json!([shown["name"], shown["topic"], shown["members"]]),
        json!(["Guild", "chess", 1])
    );

    let pass = ada.ok(&format!("invite pass {} {link}", bob.key()));
    let join = format!("join {} --as bob", pass.trim());
    eve.fails(&join, Kind::InviteNotValid, "another key");
    for command in ["invite revoke Guild", "invite pause Guild", "clear-raid --since 1m Guild"] {
        ada.fails(&format!("{command} {}", pass.trim()), Kind::Usage, "guildhall ban");
    }
    bob.ok(&join);
    ada.ok("kick Guild bob");
    bob.fails(&join, Kind::InviteNotValid, "is used");
    ada.fails(&format!("invite pass {} {}", eve.key(), pass.trim()), Kind::Usage, "itself a pass");
}

#[test]
fn a_lasting_link_outlasts_its_maker_and_a_timeout_a_rejoin() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, plain) = world.guild(&server);
    let lasting = ada.invite("Guild --lasting");
    assert!(ada.column("invite list Guild", "expires").contains(&json!(u32::MAX)));
    assert!(ada.ok("invite list Guild").contains("does not expire"));
    let heir = world.member("heir", &plain);
    ada.ok("owner Guild heir");
    heir.ok("kick Guild ada");
    world.user("late").fails(&format!("join {plain} --as late"), Kind::InviteNotValid, "invite");
    let bob = world.member("bob", &lasting);
    assert_eq!(
        heir.column("invite list Guild", "lasting").iter().filter(|it| **it == true).count(),
        1
    );

    let said = bob.json("send Guild spam")[0]["position"].clone();
    heir.ok("timeout Guild bob 1h");
    assert_eq!(heir.column("timeouts Guild", "user"), [json!(bob.key())]);
    bob.ok(&format!("retract Guild {said}"));
    bob.ok("leave Guild");
    bob.ok(&format!("join {lasting} --as bob"));
    bob.fails("send Guild again", Kind::Refused, "timed you out until");
    heir.ok("timeout Guild bob off");
    bob.ok("send Guild sorry");
}
