//! The home that a profile has is the one that its groups name, at the address that the user gave.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::time::Duration;

use guildhall::failure::Kind;
use guildhall::local::{LocalServer, Port};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::fixture::*;

pub fn home_of_bob(owner: &User) -> Value {
    owner.json("roster Guild").iter().find(|row| row["name"] == "bob").unwrap()["home"].clone()
}

#[test]
fn a_change_of_home_reaches_a_group_whose_join_got_no_answer() {
    let world = World::new();
    let mut ember = world.server("ember", 3);
    let [mut old, new] = ["old", "new"].map(|name| world.server(name, 1));
    let ((ada, link), bob, twin) = (world.guild(&ember), world.user("bob"), world.user("twin"));
    bob.ok(&format!("register {} bob", old.hint));
    [&mut ember, &mut old].into_iter().for_each(|server| stop_all(server, Signal::TERM));
    bob.fails(&format!("--timeout 2s join {link}"), Kind::Unreachable, "");
    [&mut ember, &mut old].into_iter().for_each(start);
    // As if it had arrived after all.
    copy_tree(&bob.profile, &twin.profile);
    twin.ok(&format!("join {link}"));

    let (code, _, errors) = bob.run(&format!("home change {}", new.hint), b"");
    assert_eq!((code, &*errors), (0, ""));
    assert_eq!(home_of_bob(&ada), new.hint.server.to_string());
    // A device that missed the change is told, and does not undo it.
    let (code, _, errors) = twin.run(&format!("join {link}"), b"");
    assert!(code == 0 && errors.contains("another device has changed your home"), "{errors}");
    assert_eq!(home_of_bob(&ada), new.hint.server.to_string());
}

#[test]
fn a_change_of_home_is_not_done_while_a_rejoin_can_arrive() {
    let world = World::new();
    let mut ember = world.server("ember", 3);
    let [mut old, new] = ["old", "new"].map(|name| world.server(name, 1));
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} bob", old.hint));
    bob.ok(&format!("join {link}"));
    ada.ok("kick Guild bob");
    [&mut ember, &mut old].into_iter().for_each(|server| stop_all(server, Signal::TERM));
    bob.fails(&format!("--timeout 2s join {link}"), Kind::Unreachable, "");
    start(&mut ember);
    let change = format!("home change {}", new.hint);
    let (code, _, errors) = bob.run(&change, b"");
    assert!(code == 7 && errors.contains("can still arrive"), "{code} {errors}");

    let id = bob.column("group list", "group").remove(0);
    bob.ok(&format!("group forget {}", id.as_str().unwrap()));
    assert!(bob.json("group list").is_empty());
    bob.ok(&change);
}

#[test]
fn a_link_does_not_undo_a_change_of_home_that_a_device_has_missed() {
    let world = World::new();
    let (ember, old) = (world.server("ember", 3), world.server("old", 1));
    let ((ada, link), bob, twin) = (world.guild(&ember), world.user("bob"), world.user("twin"));
    bob.ok(&format!("register {} bob", old.hint));
    copy_tree(&bob.profile, &twin.profile);
    bob.ok(&format!("join {link}"));
    bob.ok(&format!("home change {}", ember.hint));
    let (code, _, errors) = twin.run(&format!("join {link}"), b"");
    assert_eq!(home_of_bob(&ada), ember.hint.server.to_string());
    assert!(code == 0 && errors.contains("another device has changed your home"), "{errors}");
}

#[test]
fn a_home_that_was_given_by_one_name_outlives_that_replica() {
    let world = World::new();
    let mut ember = world.server("ember", 3);
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    let (_, port) = ember.hint.addresses[0].rsplit_once(':').unwrap();
    let register = format!("register {}@localhost:{port} bob", ember.hint.server);
    // The second time, the group's card is no news.
    for command in [&format!("join {link}"), "send Guild hello"] {
        bob.ok(&register);
        bob.ok(command);
        let home = bob.ok("home show");
        assert!(home.contains("localhost") && home.contains(&ember.hint.addresses[2]), "{home}");
    }
    ember.stop(0, Signal::TERM).unwrap();
    ada.ok("send Guild served");
    bob.ok("group create Other");
}

/// Passes on only the connections from 127.0.0.2.
async fn admit_homes(listener: TcpListener, replica: String) {
    loop {
        let (mut near, from) = listener.accept().await.unwrap();
        if from.ip().to_string() == "127.0.0.2"
            && let Ok(mut far) = TcpStream::connect(&replica).await
        {
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    }
}

/// An authority whose public address admits only homes, and two of those.
fn gated(world: &World, runtime: &Runtime) -> [LocalServer; 3] {
    let mut ember = world.stopped_server("ember", 3);
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let public = format!("public_addresses = [\"{}\"] #", listener.local_addr().unwrap());
    runtime.spawn(admit_homes(listener, ember.hint.addresses[0].clone()));
    edit_config(&ember, "# public_addresses", &public);
    start(&mut ember);
    let [old, new] = ["old", "new"].map(|name| {
        let mut home = world.stopped_server(name, 1);
        edit_config(&home, "\noperator =", "\nsource_ip = \"127.0.0.2\"\noperator =");
        start(&mut home);
        home
    });
    [ember, old, new]
}

#[test]
fn a_member_who_reaches_the_authority_only_through_homes_changes_home() {
    let (world, runtime) = (World::new(), Runtime::new().unwrap());
    let [ember, mut old, new] = gated(&world, &runtime);
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} handle", old.hint));
    bob.ok(&format!("join {link} --as bob"));
    stop_all(&mut old, Signal::KILL);
    bob.ok(&format!("home change {}", new.hint));
    assert_eq!(home_of_bob(&ada), new.hint.server.to_string());
    bob.ok("send Guild moved");
}

#[test]
fn a_home_keeps_an_address_that_its_config_does_not_have() {
    let world = World::new();
    let (mut ember, ada) = (world.stopped_server("ember", 3), world.user("ada"));
    let dead = [(); 2].map(|()| Port::reserve().unwrap());
    let [first, second] = [0, 1].map(|index| dead[index].address.to_string());
    edit_config(&ember, "# public_addresses", &format!("public_addresses = [\"{first}\"] #"));
    start(&mut ember);
    ada.ok(&format!("register {} ada", ember.hint));
    ada.ok("group create Guild");
    ada.ok("send Guild hello");
    assert_eq!(
        ada.column("home show", "home"),
        [format!("{},{first},{first},{first}", ember.hint)]
    );

    stop_all(&mut ember, Signal::TERM);
    edit_config(&ember, &first, &second);
    // A card's serial is in seconds.
    std::thread::sleep(Duration::from_secs(1));
    start(&mut ember);
    ada.ok("send Guild moved");
    let home = ada.ok("home show");
    assert!(home.contains(&ember.hint.to_string()) && home.contains(&second), "{home}");
    assert!(!home.contains(&first), "{home}");
    ada.ok("group create Other");
}

#[test]
fn a_join_that_is_killed_while_it_prints_has_saved_its_group() {
    let world = World::new();
    let ember = world.server("ember", 3);
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    // More than a pipe holds.
    (0..4).for_each(|_| assert_eq!(ada.run("send Guild", &[b'x'; 50_000]).0, 0));
    let mut join = bob.command(&format!("--json join {link} --as bob")).spawn().unwrap();
    join.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    join.kill().unwrap();
    join.wait().unwrap();
    bob.ok("send Guild hello");
}

#[test]
fn a_change_of_home_reaches_a_group_whose_join_ended_just_after_its_verdict() {
    let world = World::new();
    let (ember, old) = (world.server("ember", 3), world.server("old", 1));
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} bob", old.hint));
    let id = bob.column(&format!("join {link}"), "group").remove(0);
    // All that such a join leaves.
    std::fs::remove_dir_all(bob.profile.join("groups")).unwrap();
    for (list, item) in [("hints", json!(ember.hint)), ("homes", json!(old.hint.server))] {
        let path = bob.profile.join(format!("unanswered/{list}-{}.json", id.as_str().unwrap()));
        std::fs::write(path, json!({ "version": 1, "contents": [item] }).to_string()).unwrap();
    }
    bob.ok("home clear");
    assert_eq!(home_of_bob(&ada), Value::Null);
}

#[test]
fn commands_that_overlap_a_change_of_home_undo_nothing() {
    let world = World::new();
    let ember = world.server("ember", 3);
    let homes = ["old", "new"].map(|name| world.server(name, 1));
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} bob", homes[1].hint));
    bob.ok(&format!("join {link}"));
    for round in 0..24 {
        let (home, name) = (&homes[round % 2].hint, format!("name{round}"));
        let (command, group) = match round % 3 {
            0 => (format!("name Guild {name}"), "Guild"),
            1 => {
                ada.ok(&format!("kick Guild {}", bob.key()));
                (format!("join {link} --as {name}"), "Guild")
            }
            _ => (format!("group create {name} --as {name} --server {}", ember.hint), &*name),
        };
        std::thread::scope(|scope| {
            scope.spawn(|| bob.ok(&format!("home change {home}")));
            std::thread::sleep(Duration::from_millis(round as u64));
            bob.ok(&command);
        });
        let roster = bob.json(&format!("--direct roster {group}"));
        let is_right = |row: &Value| row["name"] == name && row["home"] == home.server.to_string();
        assert!(roster.iter().any(is_right), "{command}: {roster:?}");
    }
}

#[test]
fn a_change_from_a_dead_home_does_not_bring_back_a_name_that_another_device_has_changed() {
    let (world, runtime) = (World::new(), Runtime::new().unwrap());
    let [ember, mut old, new] = gated(&world, &runtime);
    let ((ada, link), bob, twin) = (world.guild(&ember), world.user("bob"), world.user("twin"));
    bob.ok(&format!("register {} handle", old.hint));
    bob.ok(&format!("join {link}"));
    copy_tree(&bob.profile, &twin.profile);
    twin.ok("name Guild bob");
    stop_all(&mut old, Signal::KILL);
    bob.ok(&format!("home change {} --as given", new.hint));
    assert_eq!(home_of_bob(&ada), new.hint.server.to_string());
}

#[test]
fn a_join_that_waits_for_its_home_does_not_put_a_later_reading_back() {
    let world = World::new();
    let (ember, mut home) = (world.server("ember", 3), world.server("home", 1));
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} bob", home.hint));
    ada.ok("send Guild earlier");
    stop_all(&mut home, Signal::KILL);
    let mut join = bob.command(&format!("join {link}")).spawn().unwrap();
    let mut lines = BufReader::new(join.stdout.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("earlier")));
    ada.ok("send Guild later");
    assert!(bob.ok("tail Guild --resume --no-follow").contains("later"));
    assert!(join.wait().unwrap().success());
    assert!(!bob.ok("tail Guild --resume --no-follow").contains("later"));
}

#[test]
fn a_change_of_home_takes_no_name_from_a_join_that_got_no_answer() {
    let (world, runtime) = (World::new(), Runtime::new().unwrap());
    let [mut ember, mut old, new] = gated(&world, &runtime);
    let ((ada, link), bob, twin) = (world.guild(&ember), world.user("bob"), world.user("twin"));
    bob.ok(&format!("register {} handle", old.hint));
    copy_tree(&bob.profile, &twin.profile);
    bob.ok(&format!("join {link} --as bob"));
    [&mut ember, &mut old].into_iter().for_each(|server| stop_all(server, Signal::TERM));
    twin.fails(&format!("--timeout 2s join {link}"), Kind::Unreachable, "");
    start(&mut ember);
    crate::released::servers::confirm_silence(crate::fixture::PROGRAM.as_ref(), &ember);
    twin.ok(&format!("home change {}", new.hint));
    assert_eq!(home_of_bob(&ada), new.hint.server.to_string());
}

#[test]
fn a_running_tail_follows_a_change_of_home() {
    let (world, runtime) = (World::new(), Runtime::new().unwrap());
    let [ember, old, new] = gated(&world, &runtime);
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} bob", old.hint));
    bob.ok(&format!("join {link}"));
    let errors = world.path().join("errors");
    let tail = Running::spawn_to(bob.command("--json tail Guild"), File::create(&errors).unwrap());
    ada.ok("send Guild before");
    tail.until(|line| line["text"] == "before");
    bob.ok(&format!("home change {}", new.hint));
    ada.ok("send Guild after");
    assert_eq!(bob.messages("Guild"), ["before", "after"]);
    let lines = tail.until(|line| line["text"] == "after");
    assert!(lines.iter().all(|line| line["text"] != "before"));
    assert!(!std::fs::read_to_string(&errors).unwrap().contains("it is not your home"));
}

/// Has `tail` sleep through `story`.
fn paused((user, tail): (&User, &Running), story: impl FnOnce()) {
    let pid = Pid::from_raw(tail.id() as i32).unwrap();
    // One that stopped in the middle of a save would hold up every other command.
    let lock = File::open(user.profile.join("lock")).unwrap();
    lock.lock().unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
    drop(lock);
    story();
    kill_process(pid, Signal::CONT).unwrap();
}

#[test]
fn a_tail_that_follows_a_change_of_home_skips_nothing_that_another_has_shown() {
    let (world, runtime) = (World::new(), Runtime::new().unwrap());
    let [ember, old, new] = gated(&world, &runtime);
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} bob", old.hint));
    bob.ok(&format!("join {link}"));
    let tail = bob.spawn("--timeout 5s tail Guild");
    tail.until(|line| line["event"] == "caught_up");
    paused((&bob, &tail), || {
        bob.ok(&format!("home change {}", new.hint));
        ada.ok("send Guild during");
        assert_eq!(bob.column("tail Guild --resume --no-follow", "text"), ["during"]);
    });
    ada.ok("send Guild after");
    let lines = tail.until(|line| line["text"] == "after");
    assert!(lines.iter().any(|line| line["text"] == "during"), "{lines:?}");
    assert_consecutive(&lines);
}

#[test]
fn a_tail_that_went_direct_moves_to_the_new_home_with_no_warning() {
    let world = World::new();
    let ember = world.server("ember", 3);
    let [old, new] = ["old", "new"].map(|name| world.server(name, 1));
    let ((ada, link), bob) = (world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} bob", old.hint));
    bob.ok(&format!("join {link}"));
    let errors = world.path().join("errors");
    let tail = Running::spawn_to(bob.command("--json tail Guild"), File::create(&errors).unwrap());
    let catch_up = || tail.until(|line| line["event"] == "caught_up");
    catch_up();
    bob.ok(&format!("home change {}", new.hint));
    let mut lines = [catch_up(), catch_up()].concat();
    ada.ok("send Guild after");
    lines.extend(tail.until(|line| line["text"] == "after"));
    assert_consecutive(&lines);
    assert!(tail.signal(Signal::TERM).success());
    assert_eq!(std::fs::read_to_string(&errors).unwrap(), "");
}

#[test]
fn a_signal_ends_a_tail_that_waits_for_its_new_home() {
    let world = World::new();
    let mut ember = world.server("ember", 3);
    let [mut old, mut new] = ["old", "new"].map(|name| world.server(name, 1));
    let ((_ada, link), bob) = (world.guild(&ember), world.user("bob"));
    bob.ok(&format!("register {} bob", old.hint));
    bob.ok(&format!("join {link}"));
    let tail = bob.spawn("--timeout 2s tail Guild");
    tail.until(|line| line["event"] == "caught_up");
    paused((&bob, &tail), || {
        bob.ok(&format!("home change {}", new.hint));
        [&mut ember, &mut old, &mut new].into_iter().for_each(|it| stop_all(it, Signal::KILL));
    });
    let listener = std::net::TcpListener::bind(&new.hint.addresses[0]).unwrap();
    listener.set_nonblocking(true).unwrap();
    eventually("it calls the new home", || listener.accept().is_ok());
    assert!(tail.signal(Signal::TERM).success());
}
