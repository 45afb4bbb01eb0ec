//! No error denies what is so, or gives advice that cannot help.

use guildhall::failure::Kind;
use guildhall_client::{Client, Environment, Options, View};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::SecretKey;
use guildhall_protocol::limits::PURGE_RANGES_MAX;

use crate::fixture::*;

#[test]
fn a_retraction_that_fails_says_what_is_at_that_position() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    ada.ok("settings Guild --history since-join");
    let link = ada.invite("Guild");
    let bob = world.member("bob", &link);
    let position = |line: &str| bob.json(line)[0]["position"].as_u64().unwrap();
    bob.ok("leave Guild");
    bob.ok(&format!("join {link}"));
    let later = position("send Guild oops");
    bob.ok(&format!("retract Guild {later}"));
    let setting = ada.json("settings Guild --history full")[0]["position"].as_u64().unwrap();
    for (position, cause) in [
        (1, "before you last joined"),
        (setting, "is no message"),
        (later, "withheld already"),
        (900, "past the stream's head"),
    ] {
        bob.fails(&format!("retract Guild {position}"), Kind::Refused, cause);
    }
}

#[test]
fn what_exists_out_of_the_users_sight_is_not_denied() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    ada.ok("circle create Guild Plans");
    bob.fails("send Guild/Plans hello", Kind::Usage, "no circle in `guildhall circle list");
    let join = format!("join {}", ada.invite("Guild/Plans"));
    world.user("cyd").fails(&join, Kind::Refused, "not a member of this group");
    ada.ok("ban Guild/Plans bob");
    bob.fails(&join, Kind::InviteNotValid, "has banned you");
    bob.ok("leave Guild");
    ada.fails("kick Guild bob", Kind::Usage, "whole key");
    ada.ok(&format!("ban Guild {}", bob.key()));
}

#[test]
fn a_purge_of_more_ranges_than_an_entry_holds_is_made_in_parts() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let sent = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let environment = Environment::from(&system_host(NetOptions::user()));
        let bob = Client::new(SecretKey::from_seed([2; 32]), environment, Options::default());
        let view = View { tail: None, ..View::default() };
        let group = bob.join(&link.parse().unwrap(), &view).await.unwrap().group().clone();
        let texts = ["spam", "honest"].repeat(PURGE_RANGES_MAX + 1);
        let sends = texts.iter().map(|text| group.send_text(group.id().stream(), text));
        futures::future::try_join_all(sends).await.unwrap()
    });
    let spam = Vec::from_iter(sent.iter().step_by(2).map(|it| it.position().to_string())).join(",");
    ada.fails(&format!("purge Guild {spam},9000"), Kind::Refused, "nothing was purged");
    assert_eq!(ada.messages("Guild").len(), sent.len());
    assert_eq!(ada.json(&format!("purge Guild {spam}")).len(), 2);
    assert_eq!(ada.messages("Guild"), ["honest"].repeat(PURGE_RANGES_MAX + 1));
}

#[test]
fn a_join_that_is_refused_a_circle_does_not_exit_0() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let (bob, cyd) = (world.member("bob", &link), world.user("cyd"));
    ada.ok("circle create Guild Finals");
    let both = ada.invite("Guild --with Finals");
    cyd.ok("key new");
    ada.ok(&format!("ban Guild/Finals {}", cyd.key()));
    assert!(
        cyd.fails(&format!("join {both}"), Kind::PartlyDone, "not put you in").contains("Joined")
    );
    ada.ok(&format!("invite pause Guild {both}"));
    assert!(
        !bob.fails(&format!("join {both}"), Kind::InviteNotValid, "not put you in")
            .contains("Joined")
    );
}

#[test]
fn what_a_block_refuses_at_once_is_not_said_to_be_in_doubt() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    crate::administration::admin(&world, &server, "group block Guild --reason unpaid");
    ada.fails("handoff Guild --renew", Kind::Refused, "unpaid");
}
