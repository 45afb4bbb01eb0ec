//! A replacement leaves no stolen device working, and does not lose the user's home.

use std::fs::File;

use guildhall::failure::Kind;
use guildhall::local::LocalServer;
use rustix::process::Signal;

use crate::administration::admin;
use crate::backups::{config, destroy};
use crate::fixture::*;
use crate::silent_servers::signal;

/// A user who has registered at a home, and has saved their phrase.
struct Bob {
    laptop: User,
    phrase: String,
    ada: User,
    link: String,
    home: LocalServer,
    server: LocalServer,
    world: World,
}

impl Bob {
    fn new() -> Self {
        let world = World::new();
        let (server, home) = (world.server("ember", 3), world.server("hearth", 1));
        let ((ada, link), laptop) = (world.guild(&server), world.user("laptop"));
        laptop.ok(&format!("register {} bob", home.hint));
        Self { phrase: laptop.save_phrase(), laptop, ada, link, home, server, world }
    }

    /// Whether `device` says that the key is replaced, while `thief` can still write.
    fn is_misled(&self, device: &User, thief: &User) -> bool {
        device.run("key replace", self.phrase.as_bytes()).0 == 0
            && thief.run("--direct send Guild still here", b"").0 == 0
    }

    fn home_in_roster(&self) -> serde_json::Value {
        let mut rows = self.ada.json("roster Guild").into_iter();
        rows.find(|row| row["name"] == "bob").unwrap()["home"].clone()
    }
}

fn is_shut_out(device: &User) -> bool {
    device.run("--direct roster Guild", b"").2.contains("has been replaced")
}

#[test]
fn a_replacement_reaches_a_group_that_only_the_former_home_lists() {
    let bob = Bob::new();
    let (phone, next) = (bob.laptop.copied(&bob.world, "phone"), bob.world.server("den", 1));
    bob.laptop.with(&bob.phrase, &format!("home change {}", next.hint), 0);
    phone.ok(&format!("join {}", bob.link));
    assert!(!bob.is_misled(&bob.laptop, &phone), "K754: the stolen phone still writes");
    assert!(is_shut_out(&phone));
    phone.with(&bob.phrase, "key restore", 0);
    phone.ok("send Guild mine again");
}

#[test]
fn a_device_that_is_still_at_the_former_home_reaches_what_the_new_one_lists() {
    let bob = Bob::new();
    let (phone, next) = (bob.laptop.copied(&bob.world, "phone"), bob.world.server("den", 1));
    bob.laptop.with(&bob.phrase, &format!("home change {}", next.hint), 0);
    bob.laptop.ok(&format!("join {}", bob.link));
    phone.with(&bob.phrase, "key replace", 0);
    assert!(is_shut_out(&bob.laptop));
}

#[test]
fn a_former_home_that_is_gone_holds_up_success_only_if_it_was_never_told() {
    for is_told in [true, false] {
        let mut bob = Bob::new();
        bob.laptop.ok(&format!("join {}", bob.link));
        let (thief, next) = (bob.laptop.copied(&bob.world, "thief"), bob.world.server("den", 1));
        let change = format!("home change {} --anyway", next.hint);
        if is_told {
            bob.laptop.with(&bob.phrase, &change, 0);
        }
        stop_all(&mut bob.home, Signal::TERM);
        if !is_told {
            bob.laptop.with(&bob.phrase, &change, 0);
            let errors = bob.laptop.with(&bob.phrase, "key replace", Kind::Unreachable as i32);
            assert!(errors.contains("--all-listed"), "{errors}");
            bob.laptop.fails("key sync", Kind::PartlyDone, "key replace");
            bob.laptop.with(&bob.phrase, "key replace --all-listed", 0);
            bob.laptop.ok("key sync");
        }
        bob.laptop.with(&bob.phrase, "key replace", 0);
        assert!(is_shut_out(&thief));
    }
}

#[test]
fn an_account_that_was_lost_and_opened_again_is_not_taken_for_whole() {
    let bob = Bob::new();
    let phone = bob.laptop.copied(&bob.world, "phone");
    phone.ok(&format!("join {}", bob.link));
    phone.with(&bob.phrase, "--phrase unregister", 0);
    bob.laptop.ok(&format!("register {} bob", bob.home.hint));
    assert!(!bob.is_misled(&bob.laptop, &phone));
}

#[test]
fn a_new_device_with_no_home_does_not_take_the_stolen_key_for_a_new_one() {
    let bob = Bob::new();
    bob.laptop.ok(&format!("join {}", bob.link));
    bob.laptop.with(&bob.phrase, "key replace", 0);
    let device = bob.world.user("new");
    device.with(&bob.phrase, "key restore", 0);
    assert!(!bob.is_misled(&device, &bob.laptop), "K756: the stolen laptop still writes");
    device.with(&bob.phrase, "key replace --all-listed", Kind::Refused as i32);
    (0..2).for_each(|_| drop(bob.laptop.with(&bob.phrase, "key replace", 0)));
    let id = bob.ada.column("group list", "group")[0].as_str().unwrap().to_owned();
    device.fails(
        &format!("group show {id} --server {}", bob.server.hint),
        Kind::Refused,
        "replaced",
    );
    device.with(&bob.phrase, "key replace --all-listed", 0);
    assert!(is_shut_out(&bob.laptop));
}

#[test]
fn a_replacement_reaches_a_group_that_a_restored_home_has_forgotten() {
    let mut bob = Bob::new();
    let (phone, config) = (bob.laptop.copied(&bob.world, "phone"), config(&bob.home));
    bob.ada.ok(&format!("backup kept {config}"));
    phone.ok(&format!("join {}", bob.link));
    destroy(&mut bob.home);
    bob.ada.ok(&format!("restore kept {config}"));
    start(&mut bob.home);
    assert!(!bob.is_misled(&bob.laptop, &phone), "K757: the stolen phone still writes");
    // Whoever brings the group back to the home, the new key follows.
    bob.ada.ok(&format!("register {} ada", bob.home.hint));
    eventually("the home brings the key", || is_shut_out(&phone));
    bob.laptop.with(&bob.phrase, "key replace --all-listed", 0);
    bob.laptop.with(&bob.phrase, "key replace", 0);
}

#[test]
fn a_ninth_replacement_holds_in_a_group_that_the_user_has_left() {
    let bob = Bob::new();
    let join = format!("--direct join {}", bob.link);
    drop((bob.laptop.ok(&join), bob.laptop.ok("leave Guild")));
    (0..8).for_each(|_| drop(bob.laptop.with(&bob.phrase, "key replace", 0)));
    let thief = bob.laptop.copied(&bob.world, "thief");
    bob.laptop.run("key replace", bob.phrase.as_bytes());
    assert!(thief.run(&join, b"").0 != 0, "K758: the stolen key has rejoined");
}

#[test]
fn key_sync_on_another_device_undoes_no_change_of_home() {
    let bob = Bob::new();
    bob.laptop.ok(&format!("join {}", bob.link));
    bob.laptop.with(&bob.phrase, "key replace", 0);
    let (phone, next) = (bob.laptop.copied(&bob.world, "phone"), bob.world.server("den", 1));
    bob.laptop.with(&bob.phrase, &format!("home change {}", next.hint), 0);
    let named = bob.home_in_roster();
    phone.run("key sync", b"");
    assert!(bob.home_in_roster() == named, "K904: the group names the former home again");
    bob.laptop.with(&bob.phrase, "home clear", 0);
    phone.run("key sync", b"");
    assert!(bob.home_in_roster().is_null());
}

#[test]
fn a_key_that_the_home_brings_later_leaves_that_home_in_the_roster() {
    let mut bob = Bob::new();
    bob.laptop.ok(&format!("join {}", bob.link));
    let thief = bob.laptop.copied(&bob.world, "thief");
    stop_all(&mut bob.server, Signal::TERM);
    bob.laptop.run("--timeout 5s key replace", bob.phrase.as_bytes());
    start(&mut bob.server);
    eventually("the home brings the key", || is_shut_out(&thief));
    assert!(!bob.home_in_roster().is_null(), "K905: the roster has lost the home");
}

#[test]
fn a_key_that_a_blocked_group_takes_leaves_the_home_in_the_roster() {
    let bob = Bob::new();
    bob.laptop.ok(&format!("join {}", bob.link));
    admin(&bob.world, &bob.server, "group block Guild");
    bob.laptop.with(&bob.phrase, "key replace", 0);
    assert!(!bob.home_in_roster().is_null(), "K905: the roster has lost the home");
}

#[test]
fn a_replaced_key_joins_and_founds_nothing_at_a_server_that_has_heard_of_it() {
    let bob = Bob::new();
    bob.laptop.ok(&format!("join {}", bob.link));
    let thief = bob.laptop.copied(&bob.world, "thief");
    bob.laptop.with(&bob.phrase, "key replace", 0);
    let create = |name| format!("group create {name} --server {}", bob.server.hint);
    bob.ada.ok(&create("Other"));
    for line in [format!("join {}", bob.ada.invite("Other")), create("Own")] {
        let (code, _, errors) = thief.run(&line, b"");
        let is_refused = code == Kind::Refused as i32 && errors.contains("has been replaced");
        assert!(is_refused, "K430: {line}: {errors}");
        bob.laptop.ok(&line);
    }
}

#[test]
fn a_change_of_home_with_the_phrase_reaches_a_group_that_only_another_device_has() {
    let bob = Bob::new();
    let (phone, next) = (bob.laptop.copied(&bob.world, "phone"), bob.world.server("den", 1));
    phone.ok(&format!("join {}", bob.link));
    let former = bob.home_in_roster();
    for (line, name) in [&format!("home change {}", next.hint), "home clear", "unregister"]
        .into_iter()
        .zip(["a", "b", "c"])
    {
        phone.with(&bob.phrase, &format!("home change {}", bob.home.hint), 0);
        bob.laptop.copied(&bob.world, name).with(&bob.phrase, &format!("--phrase {line}"), 0);
        assert!(bob.home_in_roster() != former, "K1010: {line}");
    }
}

#[test]
fn a_change_of_home_reaches_a_group_that_only_another_device_has() {
    let bob = Bob::new();
    let (phone, next) = (bob.laptop.copied(&bob.world, "phone"), bob.world.server("den", 1));
    phone.ok(&format!("join {}", bob.link));
    let former = bob.home_in_roster();
    let (code, ..) = bob.laptop.run(&format!("home change {}", next.hint), bob.phrase.as_bytes());
    assert!(
        code != 0 || bob.home_in_roster() != former,
        "K1010: the group still names the former home"
    );
}

#[test]
fn key_sync_finishes_no_replacement_whose_key_a_silent_group_may_have_had() {
    let mut bob = Bob::new();
    bob.laptop.ok(&format!("join {}", bob.link));
    let phone = bob.laptop.copied(&bob.world, "phone");
    stop_all(&mut bob.home, Signal::TERM);
    phone.run("--direct --timeout 5s key replace", bob.phrase.as_bytes());
    start(&mut bob.home);
    stop_all(&mut bob.server, Signal::TERM);
    bob.laptop.run("--timeout 5s key replace", bob.phrase.as_bytes());
    start(&mut bob.server);
    assert!(bob.laptop.run("key sync", b"").0 != 0, "K1121: the stolen key passes for a new one");
    bob.laptop.with(&bob.phrase, "key replace", 0);
    assert!(is_shut_out(&phone));
}

#[test]
fn a_replacement_that_nobody_answers_leaves_the_device_no_new_key() {
    let mut bob = Bob::new();
    let phone = bob.laptop.copied(&bob.world, "phone");
    stop_all(&mut bob.home, Signal::TERM);
    phone.with(&bob.phrase, "--timeout 2s key replace", Kind::Unreachable as i32);
    start(&mut bob.home);
    bob.laptop.ok(&format!("join {}", bob.link));
    bob.laptop.with(&bob.phrase, "key replace", 0);
    let (_, _, errors) = phone.run(&format!("--direct join {}", bob.link), b"");
    assert!(errors.contains("has been replaced"), "K1112: the phone has the new key: {errors}");
}

#[test]
fn a_group_that_is_gone_holds_up_success_until_the_user_forgets_it() {
    let mut bob = Bob::new();
    bob.laptop.copied(&bob.world, "phone").ok(&format!("join {}", bob.link));
    let id = bob.ada.column("group list", "group")[0].as_str().unwrap().to_owned();
    stop_all(&mut bob.server, Signal::TERM);
    let replace = "--timeout 5s key replace --all-listed";
    bob.laptop.with(&bob.phrase, replace, Kind::Unreachable as i32);
    bob.laptop.ok(&format!("group forget {id:.8}"));
    let warning = bob.laptop.with(&bob.phrase, replace, 0);
    assert!(warning.contains(&format!("forgotten group {id:.8}")), "{warning}");
}

#[test]
fn a_former_home_that_has_blocked_the_user_holds_up_no_replacement_of_all() {
    let bob = Bob::new();
    let (phone, next) = (bob.laptop.copied(&bob.world, "phone"), bob.world.server("den", 1));
    phone.ok(&format!("join {}", bob.link));
    admin(&bob.world, &bob.home, "account block bob");
    bob.laptop.with(&bob.phrase, &format!("home change {}", next.hint), 0);
    (0..2).for_each(|_| drop(bob.laptop.with(&bob.phrase, "key replace --all-listed", 0)));
    assert!(is_shut_out(&phone));
}

#[test]
fn an_account_that_one_device_closed_and_opened_again_is_not_taken_for_whole() {
    let bob = Bob::new();
    let phone = bob.laptop.copied(&bob.world, "phone");
    phone.ok(&format!("join {}", bob.link));
    bob.laptop.with(&bob.phrase, "--phrase unregister", 0);
    bob.laptop.with(&bob.phrase, &format!("register {} robert", bob.home.hint), 0);
    assert!(!bob.is_misled(&bob.laptop, &phone), "K1111: the stolen phone still writes");
}

#[test]
fn a_move_that_the_home_cannot_be_told_of_changes_nothing() {
    let mut bob = Bob::new();
    let (phone, next) = (bob.laptop.copied(&bob.world, "phone"), bob.world.server("den", 1));
    stop_all(&mut bob.home, Signal::TERM);
    let change = format!("--timeout 5s home change {}", next.hint);
    assert!(phone.with(&bob.phrase, &change, Kind::Unreachable as i32).contains("--anyway"));
    assert_eq!(phone.ok("home show"), bob.laptop.ok("home show"));
    phone.ok(&format!("join {}", bob.link));
    start(&mut bob.home);
    // A home that is back may hear of the join before it has the group's chain, and then says to repeat.
    eventually("the key is replaced", || {
        let (code, _, errors) = bob.laptop.run("key replace", bob.phrase.as_bytes());
        assert!(code == 0 || errors.contains("does not know the group"), "{code}: {errors}");
        code == 0
    });
    assert!(is_shut_out(&phone), "K1113: the stolen phone still reads");
}

#[test]
fn a_move_that_nobody_was_told_of_hides_no_group() {
    let mut bob = Bob::new();
    let (phone, next) = (bob.laptop.copied(&bob.world, "phone"), bob.world.server("den", 1));
    stop_all(&mut bob.home, Signal::TERM);
    phone.with(&bob.phrase, &format!("--timeout 5s home change {} --anyway", next.hint), 0);
    phone.ok(&format!("join {}", bob.link));
    start(&mut bob.home);
    assert!(!bob.is_misled(&bob.laptop, &phone), "K1113: the stolen phone still writes");
}

#[test]
fn key_sync_tells_a_former_home_of_a_move_that_it_missed() {
    let mut bob = Bob::new();
    let (phone, next) = (bob.laptop.copied(&bob.world, "phone"), bob.world.server("den", 1));
    stop_all(&mut bob.home, Signal::TERM);
    let change = format!("--timeout 5s home change {} --anyway", next.hint);
    assert!(phone.with(&bob.phrase, &change, 0).contains("was not told"));
    start(&mut bob.home);
    phone.ok(&format!("join {}", bob.link));
    phone.with(&bob.phrase, "--phrase key sync", 0);
    bob.laptop.with(&bob.phrase, "key replace", 0);
    assert!(is_shut_out(&phone), "K1113: the stolen phone still reads");
}

#[test]
fn a_device_that_was_restored_with_no_home_joins_nothing_until_it_knows_it() {
    let bob = Bob::new();
    let (phone, join) = (bob.world.user("phone"), format!("join {} --as bob", bob.link));
    phone.with(&bob.phrase, "key restore", 0);
    phone.fails(&join, Kind::Usage, "key restore SERVER");
    phone.with(&bob.phrase, &format!("key restore {}", bob.home.hint), 0);
    phone.ok(&join);
    bob.laptop.with(&bob.phrase, "key replace", 0);
    assert!(is_shut_out(&phone));
}

#[test]
fn a_group_that_was_forgotten_before_the_first_home_holds_up_success() {
    let bob = Bob::new();
    let (phone, laptop) = (bob.world.member("cyd", &bob.link), bob.world.user("cyds-laptop"));
    let phrase = phone.save_phrase();
    phone.ok("group forget Guild");
    phone.ok(&format!("register {} cyd", bob.home.hint));
    let restored = laptop.with(&phrase, &format!("key restore {}", bob.home.hint), 0);
    assert!(restored.contains("may be missing"), "{restored}");
    laptop.with(&phrase, "key replace", Kind::PartlyDone as i32);
}

/// Whether a replaced key writes again, once the server that is its user's home and their group's is restored.
fn is_back_after_a_restore(world: &World, mut ember: LocalServer) -> bool {
    let ((ada, link), bob, config) = (world.guild(&ember), world.user("bob"), config(&ember));
    bob.ok(&format!("register {} bob", ember.hint));
    bob.ok(&format!("join {link}"));
    let (phrase, thief) = (bob.save_phrase(), bob.copied(world, "thief"));
    ada.ok(&format!("backup kept {config}"));
    bob.with(&phrase, "key replace", 0);
    destroy(&mut ember);
    ada.ok(&format!("restore kept {config} --replica 0"));
    start(&mut ember);
    ada.ok(&format!("server reopen {config} --anyway"));
    ada.ok("send Guild served");
    thief.run("send Guild mine", b"").0 == 0
}

/// A stated limit.
#[test]
#[should_panic(expected = "K1115: the old key is back")]
fn a_loss_at_a_home_that_is_the_authority_brings_no_key_back() {
    let world = World::new();
    assert!(
        !is_back_after_a_restore(&world, world.server("ember", 3)),
        "K1115: the old key is back"
    );
}

#[test]
fn a_restored_server_takes_its_replaced_keys_back_from_its_witness() {
    let world = World::new();
    let (witness, mut ember) = (world.server("hearth", 1), world.server("ember", 3));
    stop_all(&mut ember, Signal::TERM);
    let path = config(&ember).replace("--config ", "");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, format!("witness = \"{}\"\n{text}", witness.hint)).unwrap();
    start(&mut ember);
    assert!(!is_back_after_a_restore(&world, ember), "K1115: the old key is back");
}

#[test]
fn a_key_that_came_by_a_join_keeps_the_old_one_out_of_that_server() {
    let bob = Bob::new();
    let thief = bob.laptop.copied(&bob.world, "thief");
    bob.laptop.with(&bob.phrase, "key replace", 0);
    bob.laptop.ok(&format!("join {}", bob.link));
    bob.ada.ok(&format!("group create Other --server {}", bob.server.hint));
    let (code, ..) = thief.run(&format!("join {}", bob.ada.invite("Other")), b"");
    assert!(code != 0, "K1116: the old key has joined");
}

#[test]
fn a_group_that_no_home_lists_takes_the_key_from_its_server() {
    let bob = Bob::new();
    let phone = bob.world.user("phone");
    phone.with(&bob.phrase, "key restore", 0);
    phone.with(&bob.phrase, &format!("--phrase join {} --as bob", bob.link), 0);
    bob.laptop.ok(&format!("group create Own --server {}", bob.server.hint));
    bob.laptop.with(&bob.phrase, "key replace", 0);
    assert!(is_shut_out(&phone), "K1116: the server keeps the key from its other group");
}

#[test]
fn a_replacement_that_nobody_can_take_leaves_the_device_no_new_key() {
    let bob = Bob::new();
    let phone = bob.world.user("phone");
    phone.with(&bob.phrase, "key restore", 0);
    phone.run("key replace", bob.phrase.as_bytes());
    bob.laptop.ok(&format!("join {}", bob.link));
    bob.laptop.with(&bob.phrase, "key replace", 0);
    let (_, _, errors) =
        phone.run(&format!("--phrase join {} --as bob", bob.link), bob.phrase.as_bytes());
    assert!(errors.contains("has been replaced"), "K1112: the phone has the new key: {errors}");
}

#[test]
fn a_thief_cannot_change_the_home_or_do_without_it() {
    let bob = Bob::new();
    bob.laptop.ok(&format!("join {}", bob.link));
    let (named, den) = (bob.home_in_roster(), bob.world.server("den", 1).hint.clone());
    for line in [&format!("home change {den}"), "home clear", &format!("register {den} bob")] {
        bob.laptop.fails(line, Kind::Usage, "recovery phrase");
    }
    assert_eq!(bob.home_in_roster(), named);
}

#[test]
fn a_replacement_on_another_device_goes_by_the_home_that_the_user_has_moved_to() {
    let bob = Bob::new();
    bob.laptop.ok(&format!("join {}", bob.link));
    let (phone, next) = (bob.laptop.copied(&bob.world, "phone"), bob.world.server("den", 1));
    bob.laptop.with(&bob.phrase, &format!("home change {}", next.hint), 0);
    let named = bob.home_in_roster();
    assert!(phone.with(&bob.phrase, "key replace", 0).contains("has changed your home"));
    assert_eq!(bob.home_in_roster(), named, "K904: the group names another home");
    assert_eq!(phone.ok("home show"), bob.laptop.ok("home show"));
    assert_eq!(phone.with("", "send Guild mine", 0), "");
}

#[test]
fn a_new_account_brings_the_key_back_after_a_loss() {
    let mut bob = Bob::new();
    bob.laptop.ok(&format!("join {}", bob.link));
    let (thief, config) = (bob.laptop.copied(&bob.world, "thief"), config(&bob.server));
    bob.ada.ok(&format!("backup kept {config}"));
    bob.laptop.with(&bob.phrase, "key replace", 0);
    bob.laptop.with(&bob.phrase, "--phrase unregister", 0);
    bob.laptop.with(&bob.phrase, &format!("register {} robert", bob.home.hint), 0);
    destroy(&mut bob.server);
    bob.ada.ok(&format!("restore kept {config} --replica 0"));
    start(&mut bob.server);
    bob.ada.ok(&format!("server reopen {config} --anyway"));
    assert!(is_shut_out(&thief), "K1115: the old key is back");
}

#[test]
fn a_home_of_one_on_a_copy_of_its_files_takes_no_list_for_whole() {
    let mut bob = Bob::new();
    let phone = bob.laptop.copied(&bob.world, "phone");
    let (files, copy) = (bob.home.config.directory(0), bob.world.path().join("copy"));
    stop_all(&mut bob.home, Signal::TERM);
    copy_tree(&files, &copy);
    start(&mut bob.home);
    phone.ok(&format!("join {}", bob.link));
    stop_all(&mut bob.home, Signal::TERM);
    std::fs::remove_dir_all(&files).unwrap();
    std::fs::rename(copy, files).unwrap();
    start(&mut bob.home);
    assert!(!bob.is_misled(&bob.laptop, &phone), "K1212: the stolen phone still writes");
    bob.laptop.with(&bob.phrase, "key replace --all-listed", 0);
    stop_all(&mut bob.home, Signal::KILL);
    start(&mut bob.home);
    bob.laptop.with(&bob.phrase, "key replace", 0);
}

#[test]
fn a_replacement_and_a_change_of_home_that_it_overtakes_both_succeed() {
    let bob = Bob::new();
    bob.laptop.ok(&format!("join {}", bob.link));
    let (thief, next) = (bob.laptop.copied(&bob.world, "thief"), bob.world.server("den", 1));
    let at_server = |it| bob.server.process_ids().into_iter().for_each(|id| signal(id, it));
    at_server(Signal::STOP);
    let change = format!("--timeout 10m home change {} --handle robert", next.hint);
    let changing = bob.laptop.spawn_with(&change, &bob.phrase);
    eventually("the profile has moved", || bob.laptop.column("home show", "handle") == ["robert"]);
    // It must be stopped with no lock to itself.
    let locks = ["home.lock", "lock"].map(|it| File::open(bob.laptop.profile.join(it)).unwrap());
    locks.iter().for_each(|lock| lock.lock_shared().unwrap());
    signal(changing.id(), Signal::STOP);
    drop(locks);
    at_server(Signal::CONT);
    let (code, _, errors) = bob.laptop.run("key replace", bob.phrase.as_bytes());
    signal(changing.id(), Signal::CONT);
    assert_eq!(code, 0, "K1290: {errors}");
    assert!(changing.wait().success(), "K1290: the change has failed");
    assert!(is_shut_out(&thief));
}

/// Whether the laptop is misled once the phone has joined while the home was down, and run `line`.
fn is_misled_by_an_unlisted_join(line: &str) -> bool {
    let mut bob = Bob::new();
    let phone = bob.laptop.copied(&bob.world, "phone");
    stop_all(&mut bob.home, Signal::TERM);
    phone.ok(&format!("join {}", bob.link));
    start(&mut bob.home);
    phone.ok(line);
    bob.is_misled(&bob.laptop, &phone)
}

#[test]
fn a_group_that_the_home_missed_is_listed_once_it_answers() {
    assert!(!is_misled_by_an_unlisted_join("send Guild hi"), "K1291: the phone still writes");
}

#[test]
fn a_group_that_the_home_missed_gets_the_key_although_its_device_never_called_again() {
    assert!(!is_misled_by_an_unlisted_join("group list"), "K1291: the phone still writes");
}

#[test]
fn a_join_whose_output_nobody_reads_lists_its_group() {
    let bob = Bob::new();
    let (phone, (_, closed)) = (bob.laptop.copied(&bob.world, "phone"), std::io::pipe().unwrap());
    assert!(
        phone.command(&format!("join {}", bob.link)).stdout(closed).status().unwrap().success()
    );
    assert!(!bob.is_misled(&bob.laptop, &phone), "K1294: the phone still writes");
}

#[test]
fn a_change_of_home_with_the_phrase_fails_until_it_has_read_the_former() {
    let mut bob = Bob::new();
    let (phone, next) = (bob.laptop.copied(&bob.world, "phone"), bob.world.server("den", 1));
    phone.ok(&format!("join {}", bob.link));
    let (former, change) = (bob.home_in_roster(), format!("--phrase home change {}", next.hint));
    stop_all(&mut bob.home, Signal::TERM);
    for _ in 0..2 {
        let (code, ..) = bob.laptop.run(&format!("--timeout 3s {change}"), bob.phrase.as_bytes());
        assert_eq!(code, Kind::Unreachable as i32, "K1292");
    }
    start(&mut bob.home);
    bob.laptop.with(&bob.phrase, &change, 0);
    assert!(bob.home_in_roster() != former);
}

#[test]
fn a_group_that_the_user_has_left_is_no_sign_of_another_devices_move() {
    let bob = Bob::new();
    let next = bob.world.server("den", 1);
    bob.laptop.ok(&format!("join {}", bob.link));
    bob.laptop.ok("leave Guild");
    bob.laptop.with(&bob.phrase, &format!("home change {}", next.hint), 0);
    for _ in 0..2 {
        let warning = bob.laptop.with(&bob.phrase, "key replace", 0);
        assert!(!warning.contains("another device"), "K1293: {warning}");
    }
}

#[test]
fn a_device_that_has_cleared_its_home_hides_no_group() {
    let bob = Bob::new();
    let phone = bob.laptop.copied(&bob.world, "phone");
    phone.with(&bob.phrase, "home clear", 0);
    phone.ok(&format!("join {} --as bob", bob.link));
    let errors = bob.laptop.with(&bob.phrase, "key replace", Kind::PartlyDone as i32);
    assert!(errors.contains("--all-listed"), "K1420: {errors}");
    let group = bob.ada.json("group list")[0]["group"].as_str().unwrap().to_owned();
    bob.laptop.ok(&format!("--direct group show {group} --server {}", bob.server.hint));
    bob.laptop.with(&bob.phrase, "key replace --all-listed", 0);
    assert!(is_shut_out(&phone), "K1420: the phone still reads");
}

#[test]
fn a_restore_lists_the_groups_that_its_device_had_before() {
    let bob = Bob::new();
    let phone = bob.world.user("phone");
    phone.with(&bob.phrase, "key restore", 0);
    phone.with(&bob.phrase, &format!("--phrase join {} --as bob", bob.link), 0);
    phone.with(&bob.phrase, &format!("key restore {}", bob.home.hint), 0);
    bob.laptop.with(&bob.phrase, "key replace", 0);
    assert!(is_shut_out(&phone), "K1421: the phone still reads");
}

#[test]
fn a_replacement_does_not_pass_over_a_group_whose_file_is_damaged() {
    let world = World::new();
    let (ember, den) = (world.server("ember", 3), world.server("den", 3));
    let ((ada, link), laptop) = (world.guild(&ember), world.user("laptop"));
    laptop.ok(&format!("join {link} --as bob"));
    laptop.ok(&format!("group create Own --server {}", den.hint));
    let (phrase, phone) = (laptop.save_phrase(), laptop.copied(&world, "phone"));
    let id = ada.column("group list", "group")[0].as_str().unwrap().to_owned();
    let file = format!("groups/{id}.json");
    std::fs::write(laptop.profile.join(&file), "{").unwrap();
    let (code, _, errors) = laptop.run("key replace", phrase.as_bytes());
    assert!(code != 0 && errors.contains(&format!("work in group {id:.8}")), "K1422: {errors}");
    std::fs::copy(phone.profile.join(&file), laptop.profile.join(&file)).unwrap();
    laptop.with(&phrase, "key replace", 0);
    assert!(is_shut_out(&phone));
}

#[test]
fn a_lost_channel_and_its_message_are_repeated_under_a_new_key() {
    let world = World::new();
    let mut ember = world.server("ember", 3);
    let ((ada, _), config) = (world.guild(&ember), config(&ember));
    let phrase = ada.save_phrase();
    ada.ok(&format!("backup kept {config}"));
    ada.ok("channel create Guild calm");
    ada.ok("send Guild/calm hello");
    ada.with(&phrase, "key replace", 0);
    destroy(&mut ember);
    ada.ok(&format!("restore kept {config} --replica 0"));
    start(&mut ember);
    ada.ok(&format!("server reopen {config} --anyway"));
    ada.run("lost Guild --repeat", b"");
    assert_eq!(ada.messages("Guild/calm"), ["hello"], "K1945: the message is refused for good");
}
