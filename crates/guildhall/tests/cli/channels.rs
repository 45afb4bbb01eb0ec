//! Channels on the command line.

use guildhall::failure::Kind;
use serde_json::json;

use crate::fixture::World;

#[test]
fn channels_are_made_followed_moderated_and_archived() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    ada.ok("channel create Guild news --history full");
    ada.ok("channel create Guild help --history since-join");
    ada.ok("send Guild/news welcome");
    ada.ok("send Guild/help early");
    let [bob, eve] = ["bob", "eve"].map(|name| world.member(name, &link));
    assert_eq!(bob.column("channel list Guild", "name"), [json!("news"), json!("help")]);
    bob.fails("channel create Guild mine", Kind::Refused, "your role");
    bob.fails("kick Guild/news eve", Kind::Usage, "the group's members");
    bob.fails("send Guild/nope hi", Kind::Usage, "channel list");

    ada.ok("settings Guild/news --posting moderators");
    assert_eq!(bob.column("settings Guild/news", "name"), [json!("news")]);
    eve.fails("send Guild/news spam", Kind::Refused, "only moderators can post");
    bob.ok("channel follow Guild/help");
    eve.ok("send Guild/help spam");
    ada.ok("send Guild/news unfollowed");
    let shown = bob.ok("tail Guild --resume --no-follow");
    assert!(shown.contains("\"help\"") && shown.contains("spam"), "{shown}");
    assert!(!shown.contains("unfollowed") && !shown.contains("early"), "{shown}");
    assert!(bob.ok("tail Guild/news --no-follow").contains("welcome"));
    bob.ok("channel unfollow Guild/help");
    assert_eq!(bob.column("channel list Guild", "followed"), [json!(true), json!(false)]);

    ada.ok("ban Guild eve");
    ada.ok("purge Guild --author eve");
    assert!(!bob.ok("history Guild/help").contains("spam"));
    bob.ok("send Guild/help regret");
    bob.ok("retract Guild --all");
    assert!(!ada.ok("history Guild/help").contains("regret"));
    ada.ok("channel rename Guild/help attic");
    ada.ok("channel archive Guild/attic");
    bob.fails("send Guild/attic hi", Kind::Refused, "archived");
    ada.ok("audit Guild/attic");
    let listing = format!("admin group list --config {}", server.config_file().display());
    assert_eq!(ada.column(&listing, "circles"), [json!(0)]);
}

#[test]
fn a_clean_up_that_cannot_see_all_of_a_channel_says_so_and_fails() {
    let world = World::new();
    let server = world.server("ember", 3);
    let ada = world.user("ada");
    ada.ok(&format!("group create Guild --server {} --as ada --history full", server.hint));
    ada.ok("channel create Guild chat --history since-join");
    let (own, leaked) = (ada.invite("Guild"), ada.invite("Guild"));
    let [spammer, _] = [("spammer", &own), ("raider", &leaked)].map(|(name, link)| {
        let user = world.member(name, link);
        user.ok("send Guild/chat spam");
        format!("--author {}", user.key())
    });
    let moe = world.member("moe", &own);
    ada.ok("role Guild moe moderator");
    world.member("later", &own).ok("send Guild/chat spam");

    let raid = format!("clear-raid Guild {leaked} --since 1h");
    moe.fails("purge Guild --author spammer", Kind::PartlyDone, &spammer);
    for command in [&format!("purge Guild/chat {spammer}"), &raid] {
        moe.fails(command, Kind::PartlyDone, "below your floor");
    }
    moe.ok("purge Guild/chat --author later");
    moe.ok("purge Guild --author later");
    assert_eq!(ada.messages("Guild/chat").len(), 2);
    ada.ok(&format!("purge Guild {spammer}"));
    ada.ok(&raid);
    assert!(ada.messages("Guild/chat").is_empty());
}
