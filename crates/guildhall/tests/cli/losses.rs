//! `server reopen`, `group reopen` and `lost`, as the manual gives them.

use guildhall::failure::Kind;
use guildhall_client::{Client, Environment, Options, View};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{Policy, SecretKey};
use rustix::process::Signal;

use crate::backups::{config, destroy};
use crate::fixture::*;
use crate::released::servers;

/// The least position after a loss.
const ONE: u64 = 1 << 40;

#[test]
fn a_restored_group_is_reopened_and_its_owner_repeats_a_ban_that_was_lost() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let ((ada, link), operator, config) = (world.guild(&server), world.user("op"), config(&server));
    let (bob, eve) = (world.member("bob", &link), world.member("eve", &link));
    operator.ok(&format!("backup kept {config}"));
    let said = ada.column("send Guild taken", "position")[0].as_u64().unwrap();
    ada.ok("ban Guild eve");
    assert_eq!(bob.messages("Guild"), ["taken"]);
    destroy(&mut server);
    operator.ok(&format!("restore kept {config} --replica 0"));
    start(&mut server);

    operator.fails(&format!("server reopen {config}"), Kind::Refused, "still held: 1");
    let loss =
        operator.column(&format!("server reopen {config} --anyway"), "loss")[0].as_u64().unwrap();
    operator.ok(&format!("status {config}"));
    let back = eve.column("send Guild back", "position")[0].as_u64().unwrap();
    assert!(back / ONE == loss && back % ONE > said);
    assert!(ada.run("group show Guild", b"").2.contains("guildhall lost"));
    let is_told = || bob.run("group show Guild", b"").2.contains("has gone on from a copy");
    assert_eq!([is_told(), is_told()], [true, false]);
    assert_eq!(ada.column("lost", "kind"), ["message", "ban"]);
    ada.fails("send Guild early", Kind::Refused, "undone a ban");
    ada.fails("lost Guild --repeat --only 99", Kind::Usage, "at position 99");
    ada.ok("lost Guild --repeat");
    assert!(ada.json("lost Guild").is_empty());
    assert_eq!(eve.run("send Guild again", b"").0, Kind::Refused as i32);
    assert_eq!(bob.messages("Guild"), ["back", "taken"]);
    // What lies beyond the range is saved.
    let shown = bob.run("tail Guild --resume --no-follow", b"").1;
    assert!(
        shown.contains(&format!("from position {said} to before {},", loss * ONE + said)),
        "{shown}"
    );
    bob.ok("audit Guild");
}

#[test]
fn an_owner_who_reopens_a_group_is_not_told_that_commits_in_the_backup_are_lost() {
    let world = World::new();
    let (mut server, home) = (world.server("ember", 3), world.server("hearth", 1));
    let ((ada, link), bob, config) = (world.guild(&server), world.user("bob"), config(&server));
    bob.ok(&format!("register {} bob", home.hint));
    bob.ok(&format!("join {link}"));
    ada.ok("send Guild kept");
    ada.ok(&format!("backup kept {config}"));
    destroy(&mut server);
    ada.ok(&format!("restore kept {config} --replica 0"));
    start(&mut server);
    let (code, _, said) = ada.run("group reopen Guild", b"");
    assert!(code == 0 && !said.contains("has taken"), "{said}");
}

#[test]
fn a_group_of_an_earlier_release_is_reopened_by_its_owner_who_can_then_give_the_standing_order() {
    let world = World::new();
    let [_ember, mut frost, _hearth] = servers::start(PROGRAM.as_ref(), "2b", world.path());
    let (bob, operator, config) = (world.user("bob"), world.user("op"), config(&frost));
    bob.ok(&format!("--direct group show Guild --server {}", frost.hint));
    let lose_two_disks = |frost: &mut guildhall::local::LocalServer| {
        stop_all(frost, Signal::TERM);
        (1..3)
            .for_each(|replica| std::fs::remove_dir_all(frost.config.directory(replica)).unwrap());
        frost.start_all().unwrap();
        let confirm = format!("server confirm-loss {config}");
        eventually("the loss is confirmed", || operator.run(&confirm, b"").0 == 0);
        start(frost);
    };
    let reopen = format!("server reopen {config} --anyway");

    lose_two_disks(&mut frost);
    operator.fails(&reopen, Kind::Refused, "group reopen");
    // The fixture's other servers have new addresses, so the order waits for the operator.
    bob.fails("--direct group reopen Guild", Kind::PartlyDone, "keeps your order");
    operator.run(&reopen, b"");
    assert!(bob.column("--direct send Guild onwards", "position")[0].as_u64() > Some(ONE));

    bob.ok("--direct group standing-order Guild give");
    lose_two_disks(&mut frost);
    operator.run(&reopen, b"");
    assert!(bob.column("--direct send Guild again", "position")[0].as_u64() > Some(2 * ONE));
    bob.ok("--direct audit Guild");
}

#[test]
fn an_outbox_whose_write_is_the_first_to_meet_a_loss_keeps_its_order() {
    let world = World::new();
    let (mut server, home) = (world.server("ember", 3), world.server("hearth", 1));
    let ((ada, link), config) = (world.guild(&server), config(&server));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let group = runtime.block_on(async {
        let environment = Environment::from(&system_host(NetOptions::user()));
        let options = Options {
            home: Some(home.hint.clone()),
            asks_before_repeating: false,
            ..Options::default()
        };
        let client = Client::new(SecretKey::from_seed([1; 32]), environment, options);
        client.register("bot").await.unwrap();
        client.join(&link.parse().unwrap(), &View::default()).await.unwrap().group().clone()
    });
    let say = |text| {
        runtime.block_on(async {
            group.outbox().add_text(text, group.id().stream(), text).await.unwrap();
            group.outbox().landed(text).await.unwrap();
        })
    };
    say("kept");
    ada.ok(&format!("backup kept {config}"));
    say("taken");
    destroy(&mut server);
    ada.ok(&format!("restore kept {config} --replica 0"));
    start(&mut server);
    ada.ok(&format!("server reopen {config} --anyway"));
    say("later");
    assert_eq!(ada.messages("Guild"), ["kept", "taken", "later"]);
}

#[test]
#[ignore = "a measurement, which takes minutes"]
fn ten_thousand_groups_are_reopened_in_about_a_minute() {
    let world = World::new();
    let (mut server, home) = (world.server("ember", 3), world.server("home", 1));
    let found_some = async |user: u8| {
        let environment = Environment::from(&system_host(NetOptions::user()));
        let options = Options { home: Some(home.hint.clone()), ..Options::default() };
        let client = Client::new(SecretKey::from_seed([user; 32]), environment, options);
        client.register(&format!("user{user}")).await.unwrap();
        for number in 0..100 {
            client.found(&server.hint, &format!("{number}"), Policy::Full).await.unwrap();
        }
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(futures::future::join_all((0..100).map(found_some)));
    let (operator, config) = (world.user("op"), config(&server));
    operator.ok(&format!("backup kept {config}"));
    destroy(&mut server);
    let began = std::time::Instant::now();
    operator.ok(&format!("restore kept {config} --replica 0"));
    start(&mut server);
    println!("restored and started after {:.1?}", began.elapsed());
    assert_eq!(
        operator.column(&format!("server reopen {config}"), "outcome"),
        ["reopened"; 10_000]
    );
    println!("reopened after {:.1?}", began.elapsed());
}

#[test]
fn a_position_that_two_streams_have_lost_picks_neither() {
    let world = World::new();
    let mut server = world.server("ember", 3);
    let ((ada, _), operator, config) =
        (world.guild(&server), world.user("operator"), config(&server));
    let create = |name| ada.column(&format!("channel create Guild {name}"), "channel").remove(0);
    let channels = ["one", "two"].map(create);
    operator.ok(&format!("backup kept {config}"));
    let send = |name| ada.column(&format!("send Guild/{name} taken"), "position").remove(0);
    let [position, _] = ["one", "two"].map(send);
    destroy(&mut server);
    operator.ok(&format!("restore kept {config} --replica 0"));
    start(&mut server);
    operator.ok(&format!("server reopen {config} --risk-fork"));

    ada.fails(&format!("lost Guild --dismiss --only {position}"), Kind::Usage, "several streams");
    ada.ok(&format!("lost Guild --dismiss --only {:.8}:{position}", channels[0].as_str().unwrap()));
    assert_eq!(ada.column("lost Guild", "stream"), channels[1..]);
}
