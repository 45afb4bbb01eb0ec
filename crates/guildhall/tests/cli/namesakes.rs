//! A name stands for the right person.

use guildhall::failure::Kind;

use crate::fixture::*;

#[test]
fn a_member_is_not_taken_for_a_namesake_who_has_left() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let (bob, spammer) = (world.member("bob", &link), world.user("spammer"));
    spammer.ok(&format!("join {link} --as bob"));
    spammer.ok("leave Guild");
    for line in ["ban Guild bob", &format!("clear-raid Guild {link} --since 1h --except bob")] {
        assert!(ada.fails(line, Kind::Usage, &spammer.key()[..8]).contains(&bob.key()[..8]));
    }
    assert!(ada.json("bans Guild").is_empty());
}

#[test]
fn a_light_reader_shows_the_founder_under_her_present_name() {
    let world = World::new();
    let server = world.server("ember", 3);
    let ((ada, link), bob) = (world.guild(&server), world.user("bob"));
    ada.ok("name Guild Lovelace");
    ada.ok("send Guild hello");
    let join = format!("join {link} --as bob");
    for line in [&join, "history Guild --light --text", "tail Guild --light --no-follow"] {
        let shown = bob.ok(line);
        assert!(shown.contains("\"Lovelace\": hello"), "{line}\n{shown}");
    }
}
