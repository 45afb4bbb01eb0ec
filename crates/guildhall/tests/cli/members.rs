//! What members and moderators do.

use guildhall::failure::{Kind, Outcome};
use guildhall_client::{Client, Environment, Options, View};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{Content, SecretKey};
use rustix::process::Signal;
use serde_json::json;

use crate::fixture::{World, assert_consecutive, eventually};

#[test]
fn members_join_write_and_read_from_their_floor() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    ada.ok("send Guild while history is full");
    let bob = world.user("bob");
    let pasted = format!("\u{feff}Join us: <{}\r\n  {}> see you\r\n", &link[..60], &link[60..]);
    let (code, screen, errors) = bob.run("join --as bob", pasted.as_bytes());
    assert!(code == 0 && screen.contains("\"ada\": while history is full"), "{screen}{errors}");

    ada.ok("settings guild --history since-join --topic Lanterns --key colour=red");
    let cyd = world.member("cyd", &link);
    let receipt = cyd.json("send Guild later").remove(0);
    assert_eq!(bob.messages("Guild"), ["while history is full", "later"]);
    assert_eq!(cyd.messages("Guild --from 0"), ["later"]);
    let position = &receipt["position"];
    assert_eq!(
        bob.column(&format!("history Guild --from {position} --to {position}"), "id"),
        [receipt["id"].clone()]
    );
    assert_eq!(cyd.column("settings Guild", "keys"), [json!({ "colour": { "text": "red" } })]);
    cyd.fails("audit Guild", Kind::Refused, "your history starts at");

    cyd.ok("name Guild प्रिया");
    assert!(ada.ok("roster Guild").contains("\"प्रिया\""));
    let id = ada.column("group list", "group").remove(0);
    let by_prefix = format!("roster {}", &id.as_str().unwrap()[..6]);
    assert_eq!(ada.column(&by_prefix, "name"), ["ada", "bob", "प्रिया"]);
    ada.fails("roster Guil", Kind::Usage, "no group in `guildhall group list` has the name");
    cyd.ok("leave Guild");
    cyd.fails("history Guild", Kind::Refused, "not a member");
}

#[test]
fn other_peoples_text_stays_text() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let hostile = "\x1b]0;title\x07\u{9b}2J\u{202e}\rx";
    let eve = world.user("eve");
    assert!(
        eve.command(&format!("join {link} --as")).arg(hostile).output().unwrap().status.success()
    );
    let message = format!("{hostile}\n     9 forged line");
    assert_eq!(eve.run("send Guild", message.as_bytes()).0, 0);
    assert_eq!(eve.run("send Guild --type image/png", &[0xff, 0x1b]).0, 0);

    for line in ["tail Guild --no-follow", "history Guild", "history Guild --text", "roster Guild"]
    {
        let output = ada.ok(line);
        assert!(!output.contains(['\x1b', '\x07', '\u{9b}', '\u{202e}', '\r']), "{output:?}");
        assert!(output.contains("]0;title") && !output.contains("\n     9"), "{output}");
    }
    assert_eq!(ada.messages("Guild"), [message]);
    assert_eq!(ada.column("history Guild", "base64"), ["/xs="]);
}

#[test]
fn circles_are_seen_by_their_members_alone() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    ada.ok("circle create Guild Plans --history full");
    ada.ok("send Guild/Plans first");
    let bob = world.member("bob", &link);
    assert!(bob.json("circle list Guild").is_empty());
    bob.fails(
        "send Guild/Plans hello",
        Kind::Usage,
        "no circle in `guildhall circle list GROUP` has",
    );

    ada.ok("add Guild/Plans bob");
    bob.ok("accept Guild/Plans");
    let cyd = world.member("cyd", &ada.invite("Guild --with Plans"));
    assert_eq!(cyd.messages("Guild/plans"), ["first"]);
    assert_eq!(bob.column("roster Guild/Plans", "name"), ["ada", "bob", "cyd"]);

    let tail = bob.spawn("tail Guild/Plans");
    tail.until(|line| line["event"] == "caught_up");
    ada.ok("kick Guild/Plans bob");
    tail.until(|line| line["event"] == "removed");
    assert!(tail.wait().success());
    bob.ok(&format!("join {}", ada.invite("Guild/Plans")));
    assert_eq!(bob.column("circle list Guild", "name"), ["Plans"]);

    ada.ok("circle create Guild plans");
    ada.fails("send Guild/Plans hello", Kind::Usage, "fits 2 circles");
}

#[test]
fn moderators_invite_remove_and_purge() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let (bob, cyd) =
        (world.member("bob", &link), world.member("cyd", &ada.invite("Guild --uses 1")));
    bob.fails("ban Guild cyd", Kind::Refused, "your role does not allow");
    ada.ok("role Guild bob moderator");

    let sent = ["one", "two", "three"]
        .map(|text| cyd.json(&format!("send Guild {text}"))[0]["position"].clone());
    bob.fails(&format!("retract Guild {}", sent[0]), Kind::Refused, "someone else's message");
    cyd.ok(&format!("retract Guild {}", sent[0]));
    let past = bob.fails("purge Guild 1,7-900", Kind::Refused, "position 900 is past the");
    assert!(past.contains("name positions up to "), "{past}");
    let purge = bob.json(&format!("purge Guild {}", sent[1]))[0]["position"].clone();
    assert_eq!(ada.messages("Guild"), ["three"]);
    assert_eq!(ada.column("history Guild", "purge")[1], purge);

    bob.ok("ban Guild cyd");
    assert_eq!(ada.column("bans Guild", "user"), [cyd.key()]);
    cyd.fails(&format!("join {link}"), Kind::Refused, "banned");
    bob.ok(&format!("unban Guild {}", &cyd.key()[..8]));
    cyd.ok(&format!("join {link}"));

    assert_eq!(ada.json("invite list Guild").len(), 1, "the used-up invite is gone");
    bob.ok(&format!("invite revoke Guild {link}"));
    world.user("dee").fails(&format!("join {link}"), Kind::InviteNotValid, "invite is not valid");
    assert!(world.user("dee").json("group list").is_empty());

    ada.ok("settings Guild --retention 1s");
    eventually("the last message expires", || ada.messages("Guild").is_empty());
    assert_eq!(ada.column("audit Guild", "withheld"), [3]);
}

#[test]
fn lookalikes_are_ambiguous_and_a_moderator_is_told_whom_they_hit() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let [mark, twin, _] =
        ["Mark", "M\u{430}rk", "Ma\u{200b}rk"].map(|name| world.member(name, &link));
    let error = ada.fails("ban Guild Mark", Kind::Usage, "fits 3 users");
    assert!(error.contains(&mark.key()) && error.contains(&twin.key()), "{error}");
    assert!(ada.json("bans Guild").is_empty());

    let banned = ada.ok(&format!("ban Guild {}", &twin.key()[..8]));
    assert!(
        banned.starts_with(&format!("Banned {} \"M\u{430}rk\": saved", twin.key())),
        "{banned}"
    );
    let prefix = &mark.key()[..8];
    for command in [format!("role Guild {prefix} moderator"), format!("owner Guild {prefix}")] {
        let done = ada.json(&command).remove(0);
        assert!(done["user"] == mark.key() && done["name"] == "Mark", "{done}");
    }

    for name in ["Plans", "PIans"] {
        ada.ok(&format!("circle create Guild {name}"));
    }
    ada.fails("send Guild/Plans hello", Kind::Usage, "fits 2 circles");
    ada.ok(&format!("group create Gui1d --server {}", server.hint));
    ada.fails("send Guild hello", Kind::Usage, "fits 2 groups");
}

#[test]
fn what_a_light_tail_skipped_is_shown_by_the_next_full_one() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let light = ada.spawn("tail Guild --light");
    light.until(|line| line["event"] == "caught_up");
    world.member("bob", &link).ok("send Guild hello");
    light.until(|line| line["text"] == "hello");
    assert!(light.signal(Signal::TERM).success());
    let resume = || ada.column("tail Guild --resume --no-follow", "kind");
    assert_eq!(resume(), ["join"]);
    assert!(resume().is_empty());
}

#[test]
fn a_long_export_is_whole_and_in_order() {
    const COUNT: u64 = 5000;
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let fill = async {
        let environment = Environment::from(&system_host(NetOptions::user()));
        let client = Client::new(SecretKey::from_seed([7; 32]), environment, Options::default());
        let group = client.join(&link.parse()?, &View::default()).await?.group().clone();
        for first in (0..COUNT).step_by(100) {
            let mut entries = Vec::new();
            for number in first..first + 100 {
                let body = number.to_string().into();
                let message = Content::Message { content_type: "text/plain".into(), body };
                entries.push(group.sign(group.id().stream(), message).await?);
            }
            group.submit(entries).await?;
        }
        Outcome::Ok(())
    };
    tokio::runtime::Runtime::new().unwrap().block_on(fill).unwrap();

    let numbers: Vec<_> = (0..COUNT).map(|number| number.to_string()).collect();
    assert_eq!(ada.messages("Guild"), numbers);
    let part = ada.column("history Guild --from 1000 --to 3100", "position");
    assert_eq!(part, (1000..=3100).collect::<Vec<_>>());
    assert_eq!(ada.column("audit Guild", "commits"), [COUNT + 3]);

    // A reader that stops early, as `head` does, is no error.
    let mut export = ada.command("history Guild").spawn().unwrap();
    drop(export.stdout.take());
    assert!(export.wait().unwrap().success());
}

#[test]
fn a_tail_resumes_where_it_stopped() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    let tail = bob.spawn("tail Guild -n 1");
    let mut lines = tail.until(|line| line["event"] == "caught_up");
    // Another command of the same profile runs, and saves, meanwhile.
    bob.ok("send Guild live");
    lines.extend(tail.until(|line| line["text"] == "live"));
    assert!(tail.signal(Signal::INT).success());

    (0..25).for_each(|number| drop(ada.ok(&format!("send Guild missed {number}"))));
    lines.extend(bob.json("tail Guild --resume --no-follow"));
    assert_consecutive(&lines);
    assert_eq!(lines[lines.len() - 2]["text"], "missed 24");
    assert!(bob.column("tail Guild --resume --no-follow", "position").is_empty());
}

#[test]
fn an_offer_is_listed_declined_withdrawn_and_accepted() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    ada.ok("circle create Guild Plans");
    ada.ok("add Guild/Plans bob");
    assert_eq!(bob.column("offers Guild", "maker"), [ada.key()]);
    assert!(bob.json("circle list Guild").is_empty());
    assert_eq!(ada.column("invite list Guild/Plans", "offer"), [true]);
    bob.ok("decline Guild/Plans");
    ada.ok("add Guild/Plans bob");
    ada.ok(&format!("invite revoke Guild/Plans {}", bob.key()));
    bob.fails("accept Guild/Plans", Kind::Usage, "no offer");
    bob.fails("accept Guild", Kind::Usage, "circle");
    ada.ok("add Guild/Plans bob");
    bob.ok("accept Guild/Plans");

    let largest = "x".repeat(60 << 10);
    assert_eq!(bob.run("send Guild/Plans", format!("{largest}x").as_bytes()).0, Kind::Usage as i32);
    assert_eq!(bob.run("send Guild/Plans", largest.as_bytes()).0, 0);
    assert_eq!(ada.messages("Guild/Plans"), [largest]);

    ada.ok("role Guild/Plans bob moderator");
    bob.invite("Guild/Plans");
    assert_eq!(ada.column("invite list Guild/Plans", "live"), [true]);
    ada.ok("role Guild/Plans bob member");
    assert_eq!(ada.column("invite list Guild/Plans", "live"), [false]);
}

#[test]
fn a_command_asks_a_second_source_for_the_chain_and_needs_no_answer() {
    use guildhall_protocol::{Hint, InviteLink, SecretKey};

    let world = World::new();
    let server = world.server("ember", 3);
    let mut link: InviteLink = world.guild(&server).1.parse().unwrap();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    silent.set_nonblocking(true).unwrap();
    let addresses = vec![silent.local_addr().unwrap().to_string()];
    link.hints.push(Hint { server: SecretKey::from_seed([7; 32]).public(), addresses });
    let bob = world.member("bob", &link.to_string());
    while silent.accept().is_ok() {}
    bob.ok("send Guild hello");
    assert!(silent.accept().is_ok());
}

#[test]
fn whoever_a_link_admits_to_any_of_its_streams_spends_one_of_its_uses() {
    let world = World::new();
    let (ember, frost) = (world.server("ember", 3), world.server("frost", 3));
    let (ada, open) = world.guild(&ember);
    ada.ok("circle create Guild Inner");
    let [ann, bob] = ["ann", "bob"].map(|name| world.member(name, &open));
    let join = format!("join {}", ada.invite("Guild --with Inner --uses 2"));
    // Only the first of these admits anyone.
    [&ann, &ann, &ada].iter().for_each(|user| drop(user.ok(&join)));
    ada.ok(&format!("handoff Guild {}", frost.hint));
    world.user("cyd").ok(&join);
    let eve = world.user("eve");
    eve.fails(&join, Kind::InviteNotValid, "invite");

    ada.ok(&format!("ban Guild/Inner {}", eve.key()));
    let join = format!("join {}", ada.invite("Guild --with Inner --uses 1"));
    for (user, kind) in [(eve, Kind::PartlyDone), (bob, Kind::InviteNotValid)] {
        user.fails(&join, kind, "not put you in");
        assert_eq!(user.json("circle list Guild").len(), 0);
    }
    ada.ok("audit Guild");
}
