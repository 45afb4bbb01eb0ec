//! Who may do what, clearing a raid, and leaving.

use futures::{StreamExt, TryStreamExt, stream};
use guildhall::failure::Kind;
use guildhall_client::{Client, Environment, Error, Options, View};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{Content, InviteLink, Policy, SecretKey, Tag, hash};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::fixture::{World, eventually, start, stop_all};

#[test]
fn rules_refuse_in_clear_words_and_outlast_a_crash_and_a_handoff() {
    let world = World::new();
    let (mut ember, frost) = (world.server("ember", 3), world.server("frost", 3));
    let (ada, link) = world.guild(&ember);
    let [moe, bob] = ["moe", "bob"].map(|name| world.member(name, &link));
    ada.ok("role Guild moe moderator");
    bob.fails("settings Guild --slow 1h", Kind::Refused, "your role");
    assert!(moe.run("settings Guild --slow 2d", b"").2.contains("at most a day"));
    moe.ok("settings Guild --posting moderators --circles moderators");
    bob.fails("send Guild scam", Kind::Refused, "only moderators can post");
    moe.ok("settings Guild --posting members --slow 1h");
    for user in [&bob, &moe, &moe] {
        user.ok("send Guild hello");
    }
    let slow = moe.invite("Guild --rate 1");
    world.member("cyd", &slow);
    let dee = world.user("dee");
    dee.fails(&format!("join {slow}"), Kind::Refused, "all that it may in a minute");
    moe.ok(&format!("invite pause Guild {link}"));
    assert!(moe.ok("invite list Guild").contains("paused"));

    let all_hold = || {
        bob.fails("send Guild again", Kind::Refused, "slow mode is on");
        bob.fails("circle create Guild Mine", Kind::Refused, "only moderators can make circles");
        dee.fails(&format!("join {link}"), Kind::Refused, "the invite is paused");
        moe.fails("settings Guild --retention 1s", Kind::Refused, "only the owner");
        moe.fails("settings Guild --guarded false", Kind::Refused, "your role");
    };
    all_hold();
    bob.ok("name Guild bobby");
    bob.fails("name Guild bob", Kind::Refused, "slow mode is on");
    bob.ok(&format!("home change {} --handle bob", frost.hint));
    bob.ok("home clear");
    stop_all(&mut ember, Signal::KILL);
    start(&mut ember);
    all_hold();
    ada.ok(&format!("handoff Guild {}", frost.hint));
    all_hold();

    ada.ok("settings Guild --guarded false");
    moe.ok("settings Guild --retention 30d --slow off");
    moe.ok(&format!("invite resume Guild {link}"));
    dee.ok(&format!("join {link}"));
    bob.ok("send Guild again");
    bob.ok("audit Guild");
}

#[test]
fn a_named_heir_comes_before_the_earliest_member_unless_they_have_left() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let [eve, bob] = ["eve", "bob"].map(|name| world.member(name, &link));
    for circle in ["Kept", "Lapsed"] {
        eve.ok(&format!("circle create Guild {circle} --history full"));
        let join = format!("join {}", eve.invite(&format!("Guild/{circle}")));
        bob.ok(&join);
        ada.ok(&join);
        eve.ok(&format!("settings Guild/{circle} --heir ada"));
        if circle == "Lapsed" {
            ada.ok("leave Guild/Lapsed");
            ada.ok(&join);
        }
    }
    ada.ok("ban Guild eve");
    assert_eq!(bob.column("roster Guild/Kept", "role"), ["member", "owner"]);
    assert_eq!(bob.column("roster Guild/Lapsed", "role"), ["owner", "member"]);
    bob.ok("audit Guild/Kept");
}

/// Each joins, makes a circle, and posts ten times in each of the link's streams. One in three leaves.
async fn raid(link: &str, raiders: usize) -> Result<(), Error> {
    let (link, host): (InviteLink, _) = (link.parse().unwrap(), system_host(NetOptions::user()));
    let raider = async |number: usize| {
        let key = SecretKey::from_seed(hash(Tag::Server, &number).0);
        let options = Options { name: format!("RAIDER{number}"), ..Options::default() };
        let group = Client::new(key, Environment::from(&host), options).invited(&link);
        group.join(&link, &View { first_screen: 0, streams: None, tail: None }).await?;
        group.create_circle("den", Policy::Full).await?;
        for (stream, _) in link.invites.iter().flat_map(|invite| [invite; 10]) {
            group.send_text(*stream, "RAIDER spam").await?;
        }
        let last = [Content::Leave, Content::SetName("RAIDER".into()), Content::SetHome(None)];
        group.write(group.id().stream(), last[number % 3].clone()).await.map(drop)
    };
    stream::iter(0..raiders).map(raider).buffer_unordered(64).try_collect().await
}

fn clear_a_raid_of(raiders: usize) {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, quiet) = world.guild(&server);
    ada.ok("circle create Guild Lobby --history full");
    let leaked = ada.invite("Guild --with Lobby");
    let [moe, bob] = ["moe", "bob"].map(|name| world.member(name, &leaked));
    ada.ok("role Guild moe moderator");
    ada.ok("role Guild/Lobby moe moderator");
    // An honest member talks all through it, which scatters the spam.
    let mut honest = 0;
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let environment = Environment::from(&system_host(NetOptions::user()));
        let client = Client::new(SecretKey::from_seed([7; 32]), environment, Options::default());
        let session = client
            .join(&quiet.parse().unwrap(), &View { tail: None, ..<_>::default() })
            .await
            .unwrap();
        let (group, is_over) = (session.group(), std::cell::Cell::new(false));
        let talk = async {
            while !is_over.get() {
                group.send_text(group.id().stream(), "honest").await.unwrap();
                honest += 1;
            }
        };
        tokio::join!(talk, async {
            is_over.set(raid(&leaked, raiders).await.map(|()| true).unwrap())
        });
    });

    let clear = format!("clear-raid Guild {leaked} --since 1h --except bob");
    bob.fails(&clear, Kind::Refused, "your role");
    assert_eq!(moe.json(&format!("{clear} --dry-run")).len(), raiders);
    let counts = |row: &Value| json!([row["banned"], row["purged"]]);
    let began = std::time::Instant::now();
    assert_eq!(counts(&moe.json(&clear)[0]), json!([raiders, 21 * raiders + (raiders + 1) / 3]));
    println!("cleared {raiders} raiders among {honest} honest messages in {:?}", began.elapsed());
    assert_eq!(counts(&moe.json(&clear)[0]), json!([0, 0]));
    assert!(moe.run(&clear, b"").2.contains("give --since 20"));
    assert_eq!(moe.column("invite list Guild/Lobby", "paused"), [true]);
    // Only the owner's bans erase the raiders' circles at once.
    assert_eq!(counts(&ada.json(&clear)[0]), json!([raiders, 0]));
    assert_eq!(counts(&ada.json(&clear)[0]), json!([0, 0]));

    assert_eq!(bob.messages("Guild"), vec!["honest"; honest]);
    assert!(!(bob.ok("history Guild") + &bob.ok("history Guild/Lobby")).contains("RAIDER"));
    assert_eq!((bob.json("roster Guild").len(), bob.json("bans Guild").len()), (4, raiders));
    world.user("late").fails(&format!("join {leaked}"), Kind::Refused, "paused");
    bob.ok("audit Guild");
}

#[test]
fn one_command_clears_a_raid() {
    clear_a_raid_of(150);
}

#[test]
#[ignore = "a measurement"]
fn one_command_clears_five_thousand_raiders() {
    clear_a_raid_of(5000);
}

#[test]
fn a_raid_that_is_named_by_an_id_closes_the_links_circles_too() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, quiet) = world.guild(&server);
    ada.ok("circle create Guild Council");
    let other = ada.invite("Guild/Council --expires 1d");
    let leaked = &ada.json("invite create Guild --with Council")[0];
    let [link, id] =
        [&leaked["link"], &leaked["invites"][0]["invite"]].map(|it| it.as_str().unwrap());
    ada.ok(&format!("clear-raid Guild {id} --since 1h"));
    let bob = world.member("bob", &quiet);
    bob.fails(&format!("join {link}"), Kind::InviteNotValid, "has not put you in circle");
    bob.ok(&format!("join {other}"));
}

#[test]
fn those_who_have_left_are_found_and_earlier_joiners_are_spared() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    bob.ok("send Guild early");
    let last_time = || ada.column("history Guild", "time").pop().unwrap().as_u64().unwrap();
    let before = last_time();
    eventually("the next second", || {
        !ada.ok("settings Guild --topic x").is_empty() && last_time() > before
    });
    let [eve, twin, _] =
        [("eve", "eve"), ("twin", "bob"), ("mal", "mal")].map(|(profile, name)| {
            let user = world.user(profile);
            user.ok(&format!("join {link} --as {name}"));
            user.ok(&format!("send Guild from {profile}"));
            user.ok("leave Guild");
            user
        });
    ada.ok("ban Guild eve");
    eve.fails(&format!("join {link}"), Kind::Refused, "banned");
    ada.fails("purge Guild --author bob", Kind::Usage, "fits 2 users");
    bob.fails("purge Guild --author eve", Kind::Refused, "your role");
    let purge = format!("purge Guild --author eve --author {}", &twin.key()[..8]);
    assert_eq!(ada.column(&purge, "purged"), [4]);
    assert_eq!(bob.messages("Guild"), ["early", "from mal"]);

    ada.ok(&format!("invite revoke Guild {link}"));
    let since = std::time::UNIX_EPOCH + std::time::Duration::from_secs(before + 1);
    let clear = format!("clear-raid Guild {link} --since {}", humantime::format_rfc3339(since));
    assert_eq!(ada.column(&clear, "banned"), [2]);
    assert_eq!(bob.messages("Guild"), ["early"]);
}

#[test]
fn a_member_of_a_closed_group_takes_back_the_texts_of_all_their_stays() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    ada.ok("settings Guild --history since-join");
    ada.ok("circle create Guild Lobby");
    let link = ada.invite("Guild --with Lobby");
    let bob = world.member("SECRET", &link);
    let [first, _, _] = ["Guild", "Guild", "Guild/Lobby"]
        .map(|place| bob.column(&format!("send {place} SECRET"), "position").remove(0));
    let others = ada.column("send Guild stays", "position").remove(0);
    bob.ok("leave Guild");
    bob.ok(&format!("join {link} --as SECRET"));
    bob.ok(&format!("retract Guild {first}"));
    bob.fails(&format!("retract Guild {others}"), Kind::Refused, "no message or name of yours");
    bob.ok("send Guild SECRET");

    bob.fails("group close Guild", Kind::Refused, "your role");
    ada.ok("group close Guild");
    for line in ["send Guild hi", "send Guild/Lobby hi", "circle create Guild New"] {
        bob.fails(line, Kind::Refused, "owner has closed it");
    }
    world.user("late").fails(&format!("join {link}"), Kind::Refused, "owner has closed it");
    ada.fails("leave Guild --retract", Kind::Refused, "pass ownership");
    assert_eq!(bob.column("leave Guild --retract", "retracted"), [5]);
    assert_eq!(ada.messages("Guild"), ["stays"]);
    assert!(!(ada.ok("history Guild") + &ada.ok("history Guild/Lobby")).contains("SECRET"));
    ada.ok("group close Guild --undo");
    world.member("late", &link);
    ada.ok("audit Guild");
}

#[test]
fn a_purge_takes_what_it_names_or_says_what_stays() {
    let world = World::new();
    let ember = world.server("ember", 3);
    let (ada, link) = world.guild(&ember);
    let bob = world.member("bob", &link);
    let at = |command: &str| {
        let saved: Value = serde_json::from_str(&ada.ok(&format!("--json {command}"))).unwrap();
        saved["position"].as_u64().unwrap()
    };
    let [first, topic, last, key] = [
        "send Guild FIRST",
        "settings Guild --topic TOPIC",
        "send Guild LAST",
        "settings Guild --key note=INSULT",
    ]
    .map(at);
    ada.fails("purge Guild 0", Kind::Refused, "holds the group's name");
    ada.fails(&format!("purge Guild {first},{key}"), Kind::Refused, "an application key");
    assert!(bob.ok("history Guild").contains("FIRST"));
    ada.ok(&format!("purge Guild {first}-{last},{topic}"));
    let history = bob.ok("history Guild");
    assert!(!["FIRST", "TOPIC", "LAST"].iter().any(|it| history.contains(it)), "{history}");
    let warning = ada.run(&format!("purge Guild {first}-{key}"), b"").2;
    assert!(warning.contains(&format!("text stays, first at position {key}")), "{warning}");
}

#[test]
fn the_id_of_any_of_a_links_invites_stops_all_of_them_and_no_other() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, quiet) = world.guild(&server);
    ada.ok("circle create Guild Council");
    let leaked = &ada.json("invite create Guild --with Council")[0];
    // Most often it is made in the same second, and so has the same expiry.
    let other = ada.invite("Guild/Council");
    let [link, id] =
        [&leaked["link"], &leaked["invites"][1]["invite"]].map(|it| it.as_str().unwrap());
    ada.ok(&format!("invite revoke Guild/Council {id}"));
    world.user("eve").fails(&format!("join {link} --as eve"), Kind::InviteNotValid, "not valid");
    world.member("bob", &quiet).ok(&format!("join {other}"));
}

#[test]
fn a_lockdown_covers_the_circles_until_it_is_lifted() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let raider = world.member("raider", &link);
    raider.ok("circle create Guild Den");
    ada.ok("lockdown Guild");
    for place in ["Guild", "Guild/Den"] {
        raider.fails(&format!("send {place} spam"), Kind::Refused, "locked down");
    }
    raider.fails("lockdown Guild --undo", Kind::Refused, "role");
    ada.ok("send Guild hold on");
    ada.ok("lockdown Guild --undo");
    raider.ok("send Guild/Den sorry");
}
