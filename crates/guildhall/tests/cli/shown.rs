//! What commands print is whole and current, whatever the group's size or the reader's pace.

use std::io::{BufRead, BufReader, Read};

use guildhall_client::{Client, Environment, Options, Writer};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::limits::LISTING_ROWS_MAX;
use guildhall_protocol::{
    Addressed, Content, Entry, InviteLink, Profile, SecretKey, StreamId, Tag, hash,
};
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::*;
use crate::released::servers::read_key;

/// Fills the group past one page of its roster. The member whose row comes last is called "last",
/// enters the link's circle, and writes there.
async fn crowd(link: &InviteLink) {
    let mut keys = Vec::from_iter((0..LISTING_ROWS_MAX + 8).map(|number| {
        SecretKey::from_seed(std::array::from_fn(|at| number.to_le_bytes()[at % 4]))
    }));
    keys.sort_by_cached_key(|key| hash(Tag::MapPath, &key.public()));
    let environment = Environment::from(&system_host(NetOptions::user()));
    let last = keys.pop().unwrap();
    let options = Options { name: "last".into(), ..Options::default() };
    let session =
        Client::new(last, environment, options).join(link, &<_>::default()).await.unwrap();
    let group = session.group().clone();
    drop(session);
    let [(all, invite), (circle, _)]: &[(StreamId, SecretKey); 2] =
        link.invites[..].try_into().unwrap();
    group.send_text(*circle, "hello").await.unwrap();
    let writer = Writer::new(group.clone());
    for some in keys.chunks(512) {
        let deadline = group.time().await.unwrap() + 120;
        let joins = some.iter().map(|key| {
            let join = Content::join(link.group, *all, invite, key.public(), Profile::default());
            let entry = Entry::sign(key, link.group, *all, [0; 16], deadline, join);
            writer.commit(Addressed { stream: *all, entry })
        });
        futures::future::try_join_all(joins).await.unwrap();
    }
}

#[test]
fn a_circle_has_its_members_names_in_a_group_of_any_size() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    ada.ok("circle create Guild Plans");
    let link = ada.invite("Guild --with Plans").parse().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(crowd(&link));
    assert_eq!(ada.column("roster Guild/Plans", "name"), ["ada", "last"]);
    for line in ["history Guild/Plans --text", "tail Guild/Plans --no-follow"] {
        assert!(ada.ok(line).contains("\"last\": hello"), "{line}");
    }
}

#[test]
fn a_line_has_no_mark_of_direction() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    bob.ok("send Guild a\u{200e}b\u{200f}c\u{61c}d");
    let shown = ada.ok("history Guild --text");
    let line = shown.lines().last().unwrap();
    assert!(line.ends_with(": a\\u200eb\\u200fc\\u061cd"), "{line}");
}

#[test]
fn a_light_tail_that_does_not_follow_skips_comings_and_goings() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    world.member("carol", &link);
    ada.ok("send Guild hello");
    assert_eq!(bob.column("tail Guild --resume --no-follow --light", "kind"), ["message"]);
    assert_eq!(bob.column("tail Guild --resume --no-follow", "kind"), ["join"]);
}

#[test]
fn first_joins_at_once_share_one_key() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    for name in ["bob", "carol", "dan"] {
        let start = |_| world.user(name).command(&format!("join {link}")).spawn().unwrap();
        for join in Vec::from_iter((0..4).map(start)) {
            let output = join.wait_with_output().unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        }
    }
    assert_eq!(ada.json("roster Guild").len(), 4);
}

#[test]
fn a_tail_whose_reader_has_paused_ends_on_a_signal_and_loses_nothing() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    for _ in 0..4 {
        assert_eq!(ada.run("send Guild", &[b'x'; 60_000]).0, 0);
    }
    let mut tail = bob.command("tail Guild --resume").spawn().unwrap();
    // It has begun to print more than a pipe holds.
    tail.stdout.as_mut().unwrap().read_exact(&mut [0; 1000]).unwrap();
    kill_process(Pid::from_child(&tail), Signal::TERM).unwrap();
    eventually("the tail ends", || tail.try_wait().unwrap().is_some());
    assert!(tail.wait().unwrap().success());
    assert!(bob.column("tail Guild --resume --no-follow", "text").len() >= 3);
}

#[test]
fn an_offer_that_a_ban_has_ended_is_listed_as_dead() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    world.member("bob", &link);
    ada.ok("circle create Guild Plans");
    ada.ok("add Guild/Plans bob");
    assert_eq!(ada.column("invite list Guild/Plans", "live"), [true]);
    ada.ok("ban Guild bob");
    assert_eq!(ada.column("invite list Guild/Plans", "live"), [false]);
}

#[test]
fn a_light_tail_follows_a_change_of_name() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    bob.ok("send Guild before");
    let mut tail = ada.command("tail Guild --light").spawn().unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.ends_with("\"bob\": before")));
    bob.ok("name Guild robert");
    bob.ok("send Guild after");
    let line = lines.find(|line| line.ends_with(": after"));
    drop((tail.kill(), tail.wait()));
    let line = line.unwrap();
    assert!(!line.contains("\"bob\""), "the light tail shows the former name: {line}");
    assert!(line.contains("\"robert\""), "{line}");
}

#[test]
fn a_tail_of_one_circle_follows_a_change_of_name() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    ada.ok("circle create Guild Plans");
    let bob = world.member("bob", &ada.invite("Guild --with Plans"));
    bob.ok("send Guild/Plans before");
    let mut tail = ada.command("tail Guild/Plans").spawn().unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.ends_with("\"bob\": before")));
    bob.ok("name Guild robert");
    // The streams of one tail come in no order, so the name may be a message late.
    bob.ok("send Guild/Plans between");
    assert!(lines.any(|line| line.ends_with(": between")));
    bob.ok("send Guild/Plans after");
    let line = lines.find(|line| line.ends_with(": after"));
    drop((tail.kill(), tail.wait()));
    assert!(line.as_ref().is_some_and(|line| line.contains("\"robert\"")), "{line:?}");
}

/// `guest` is offered a place, kicked, and back in. All three come in one request.
async fn offer_kick_and_return(owner: &User, guest: &User, link: &InviteLink) {
    let key = read_key(&guest.profile.join("user.key"));
    let [owner, guest] = [owner, guest].map(|user| {
        let environment = Environment::from(&system_host(NetOptions::user()));
        Client::new(read_key(&user.profile.join("user.key")), environment, Options::default())
            .invited(link)
    });
    let ([(all, invite), (circle, _)], user) = (&link.invites[..], guest.client().user()) else {
        panic!("the link names a circle")
    };
    let join = || Content::join(link.group, *all, invite, user, Profile::default());
    guest.write(*all, join()).await.unwrap();
    let mut again = Entry::unsigned(&key, [0; 16], owner.time().await.unwrap() + 60, join());
    again.annex.turn = Some(2);
    let entries = vec![
        owner.sign(*circle, Content::Offer { user }).await.unwrap(),
        owner.sign(*all, Content::Kick { user }).await.unwrap(),
        Addressed { stream: *all, entry: again.signed(&key, link.group, *all) },
    ];
    assert!(owner.submit(entries).await.unwrap().results().iter().all(|result| result.is_ok()));
}

#[test]
fn an_offer_that_ended_within_its_first_second_is_listed_as_dead() {
    let world = World::new();
    let server = world.server("ember", 3);
    let ((ada, _), bob) = (world.guild(&server), world.user("bob").with_plain_key());
    ada.ok("circle create Guild Plans");
    let link = ada.invite("Guild --with Plans").parse().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(offer_kick_and_return(&ada, &bob, &link));
    bob.ok(&format!("group show {} --server {}", link.group, server.hint));
    assert!(bob.json("offers Guild").is_empty());
    let rows = ada.json("invite list Guild/Plans");
    let offer = rows.iter().find(|row| row["offer"] == true).unwrap();
    assert!(offer["live"] == false, "an offer that admits nobody is listed as live: {offer}");
}
