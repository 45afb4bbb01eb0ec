//! A phrase, a stolen phone and a new device, as the manual gives them.

use guildhall::failure::Kind;
use rustix::process::Signal;

use crate::administration::admin;
use crate::backups::{config, destroy};
use crate::fixture::*;

impl User {
    /// Runs a command that reads `phrase`, and returns its standard error.
    #[track_caller]
    pub fn with(&self, phrase: &str, line: &str, code: i32) -> String {
        let (found, output, errors) = self.run(line, phrase.as_bytes());
        assert_eq!(found, code, "{}: {line}\n{output}{errors}", self.name);
        errors
    }

    pub fn save_phrase(&self) -> String {
        let phrase = self.ok("key phrase");
        self.with(&phrase, "key saved", 0);
        phrase
    }

    pub fn copied(&self, world: &World, name: &str) -> Self {
        let copy = world.user(name);
        copy_tree(&self.profile, &copy.profile);
        copy
    }
}

const USAGE: i32 = Kind::Usage as i32;
const REFUSED: i32 = Kind::Refused as i32;

#[test]
fn an_owner_whose_phone_is_stolen_shuts_it_out_from_a_new_device() {
    let world = World::new();
    let (ember, frost) = (world.server("ember", 3), world.server("frost", 3));
    let (mut hearth, den) = (world.server("hearth", 1), world.server("den", 1));
    let (ada, link) = world.guild(&ember);
    assert!(ada.with("", &format!("register {} ada", hearth.hint), 0).contains("key phrase"));
    let phrase = ada.save_phrase();
    let has_phrase = |bytes: &Vec<u8>| String::from_utf8_lossy(bytes).contains(phrase.trim());
    assert!(!files(&ada.profile).values().any(has_phrase));
    let bob = world.member("bob", &link);
    bob.ok(&format!("group create Band --server {}", frost.hint));
    let band = bob.invite("Band");
    ada.ok(&format!("join {band}"));
    ada.ok("circle create Guild Inner");

    let thief = ada.copied(&world, "thief");
    for order in ["owner Guild bob", "handoff Guild --renew", "group standing-order Guild withdraw"]
    {
        thief.fails(order, Kind::Usage, "--phrase");
    }
    thief.fails("unregister", Kind::Usage, "--phrase");
    thief.fails(&format!("home change {}", den.hint), Kind::Usage, "recovery phrase");
    thief.ok("leave Band");
    let (theirs, tail) = (thief.invite("Guild"), thief.spawn("tail Guild"));
    bob.ok("send Guild before");
    tail.until(|line| line["text"] == "before");

    stop_all(&mut hearth, Signal::TERM);
    start(&mut hearth);
    let laptop = world.user("laptop");
    let listed = (1..).zip(phrase.split(' ')).map(|(place, word)| format!("{place}. {word}\r\n"));
    let typed = String::from_iter(listed).to_uppercase();
    laptop.with(&typed, &format!("key restore {}", hearth.hint), 0);
    assert_eq!((laptop.key(), laptop.ok("home show")), (ada.key(), ada.ok("home show")));
    assert_eq!(laptop.column("group list", "name"), ["Guild"]);
    laptop.with(&phrase, "key replace", 0);

    assert_eq!(tail.wait().code(), Some(REFUSED));
    for line in ["send Guild mine", "history Guild/Inner", &format!("join {band}")] {
        thief.fails(line, Kind::Refused, "has been replaced");
    }
    world.user("puppet").fails(&format!("join {theirs}"), Kind::InviteNotValid, "not valid");
    assert_eq!(laptop.with("", "send Guild/Inner safe", 0), "");
    ada.fails("send Guild old", Kind::Refused, "key restore");
    ada.with(&phrase, "key restore", 0);
    ada.ok(&format!("join {band}"));
    ada.with(&phrase, &format!("--phrase handoff Guild {}", frost.hint), 0);
    thief.fails("send Guild mine", Kind::Refused, "has been replaced");
    assert_eq!(ada.messages("Guild/Inner"), ["safe"]);
    ada.ok("audit Guild/Inner");
    laptop.with(&phrase, "--phrase owner Guild bob", 0);
    laptop.ok(&format!("group create Later --server {}", ember.hint));
    laptop.fails("handoff Later --renew", Kind::Usage, "--phrase");
    bob.ok("audit Guild");
    assert!(bob.ok("history Guild --text").contains("has replaced their key"));
}

#[test]
fn an_owner_who_saved_her_phrase_after_the_backup_keeps_the_reopened_group() {
    let world = World::new();
    let mut ember = world.server("ember", 3);
    let ((ada, link), config) = (world.guild(&ember), config(&ember));
    let [bob, cyd] = ["bob", "cyd"].map(|name| world.member(name, &link));
    ada.ok(&format!("backup kept {config}"));
    let phrase = ada.save_phrase();
    bob.ok("group show Guild");
    destroy(&mut ember);
    ada.ok(&format!("restore kept {config} --replica 0"));
    start(&mut ember);
    ada.ok(&format!("server reopen {config} --anyway"));
    cyd.ok("send Guild meanwhile");
    // With no witness, her order waits for the operator.
    let order = format!("--phrase --timeout 5s group reopen Guild --server {}", ember.hint);
    ada.with(&phrase, &order, Kind::PartlyDone as i32);
    ada.ok(&format!("server reopen {config} --anyway"));
    for user in [&ada, &bob, &cyd] {
        assert_eq!(user.messages("Guild"), ["meanwhile"]);
    }
    ada.fails("handoff Guild --renew", Kind::Usage, "--phrase");
}

#[test]
fn a_group_pulls_the_certificate_again_after_a_loss() {
    let world = World::new();
    let (mut ember, hearth) = (world.server("ember", 3), world.server("hearth", 1));
    let ((operator, link), bob, config) = (world.guild(&ember), world.user("bob"), config(&ember));
    bob.ok(&format!("register {} bob", hearth.hint));
    bob.ok(&format!("join {link}"));
    let (phrase, thief) = (bob.save_phrase(), bob.copied(&world, "thief"));
    operator.ok(&format!("backup kept {config}"));
    bob.with(&phrase, "key replace", 0);
    destroy(&mut ember);
    operator.ok(&format!("restore kept {config} --replica 0"));
    start(&mut ember);
    operator.ok(&format!("server reopen {config}"));
    let is_back = || operator.column("history Guild", "kind").contains(&"certify".into());
    eventually("the certificate is back", is_back);
    thief.fails("send Guild mine", Kind::Refused, "has been replaced");
    bob.ok("send Guild mine");
}

#[test]
fn an_earlier_user_is_prompted_and_their_vault_outlasts_its_home_s_disk() {
    let world = World::new();
    let (ember, mut hearth) = (world.server("ember", 3), world.server("hearth", 1));
    let ((operator, link), bob, config) = (world.guild(&ember), world.user("bob"), config(&hearth));
    let bob = bob.with_plain_key();
    bob.ok(&format!("register {} bob", hearth.hint));
    assert!(bob.with("", &format!("join {link}"), 0).contains("a thief can lock you out"));
    operator.ok(&format!("backup kept {config}"));
    let tablet = bob.copied(&world, "tablet");
    let phrase = bob.save_phrase();
    tablet.fails("key phrase", Kind::Refused, "key restore");

    operator.ok(&format!("backup kept {config}"));
    destroy(&mut hearth);
    operator.ok(&format!("restore kept {config}"));
    start(&mut hearth);
    let (laptop, restore) = (world.user("laptop"), format!("key restore {}", hearth.hint));
    assert!(laptop.with("two words", &restore, USAGE).contains("this has 2"));
    assert!(laptop.with(&phrase, "key restore", USAGE).contains("name your home"));
    assert!(laptop.with(&operator.ok("key phrase"), &restore, REFUSED).contains("no account"));
    assert!(!laptop.profile.exists());
    assert!(operator.with(&phrase, &restore, Kind::Local as i32).contains("another user's"));
    assert!(operator.with(&phrase, "key saved", USAGE).contains("not this user's"));
    laptop.with(&phrase, &restore, 0);
    assert!(laptop.with(&phrase, "key replace", 8).contains("may not be whole"));
    tablet.fails("send Guild old", Kind::Refused, "has been replaced");
    laptop.with(&phrase, "key replace --all-listed", 0);
    tablet.with(&phrase, "key restore", 0);
    tablet.ok("send Guild new");
}

#[test]
fn a_new_device_gets_past_a_home_that_has_lost_a_replacement() {
    let world = World::new();
    let (ember, mut hearth) = (world.server("ember", 3), world.server("hearth", 1));
    let ((operator, link), bob, config) = (world.guild(&ember), world.user("bob"), config(&hearth));
    bob.ok(&format!("register {} bob", hearth.hint));
    bob.ok(&format!("join {link}"));
    let (phrase, laptop) = (bob.save_phrase(), world.user("laptop"));
    operator.ok(&format!("backup kept {config}"));
    bob.with(&phrase, "key replace", 0);
    destroy(&mut hearth);
    operator.ok(&format!("restore kept {config}"));
    start(&mut hearth);
    let refusal = laptop.with(&phrase, &format!("key restore {}", hearth.hint), 8);
    assert!(refusal.contains("key replace"), "{refusal}");
    laptop.with(&phrase, "key replace", 0);
    bob.fails("send Guild old", Kind::Refused, "has been replaced");
    laptop.ok("send Guild mine");
    let before = operator.column("history Guild", "kind");
    laptop.ok("key sync");
    assert_eq!(operator.column("history Guild", "kind"), before);
}

#[test]
fn a_user_with_no_home_keeps_two_devices_across_replacements() {
    let world = World::new();
    let ember = world.server("ember", 3);
    let (ada, _) = world.guild(&ember);
    let (phrase, tablet) = (ada.save_phrase(), ada.copied(&world, "tablet"));
    for _ in 0..2 {
        ada.with(&phrase, "key replace", 0);
        tablet.fails("send Guild old", Kind::Refused, "key restore");
        tablet.with(&phrase, "key restore", 0);
        tablet.ok("send Guild new");
        ada.ok("send Guild still");
    }
}

#[test]
fn a_closed_account_frees_its_handle_and_leaves_nothing_to_restore() {
    let world = World::new();
    let (ember, hearth) = (world.server("ember", 3), world.server("hearth", 1));
    let ((ada, _), register) = (world.guild(&ember), format!("register {} ada", hearth.hint));
    ada.ok(&register);
    let (phrase, backup) = (ada.save_phrase(), format!("backup kept {}", config(&hearth)));
    assert_eq!(ada.column(&backup, "accounts"), [1]);
    ada.with(&phrase, "--phrase unregister", 0);
    assert_eq!(ada.column(&backup, "accounts"), [0]);
    assert_eq!(ada.with("", "send Guild homeless", 0), "");
    world.user("laptop").with(&phrase, &format!("key restore {}", hearth.hint), REFUSED);
    world.user("other").ok(&register);
}

#[test]
fn a_deleted_group_holds_up_no_new_home_or_key_and_its_rescue_lets_no_thief_back() {
    let world = World::new();
    let (ember, frost) = (world.server("ember", 3), world.server("frost", 3));
    let (hearth, (ada, link), bob) =
        (world.server("hearth", 1), world.guild(&ember), world.user("bob"));
    ada.ok(&format!("register {} ada", hearth.hint));
    bob.ok(&format!("register {} bob", ember.hint));
    let phrase = bob.save_phrase();
    bob.ok(&format!("join {link}"));
    bob.ok("send Guild before");
    ada.ok(&format!("standby name Guild {}", frost.hint));
    eventually("the copy is whole", || ada.ok("standby show Guild").contains("whole, and"));
    let (thief, laptop) = (bob.copied(&world, "thief"), world.user("laptop"));
    admin(&world, &ember, "group block Guild");
    admin(&world, &ember, "group delete Guild");

    bob.with(&phrase, &format!("home change {}", hearth.hint), 0);
    let restored = laptop.with(&phrase, &format!("key restore {}", hearth.hint), 0);
    assert!(restored.contains("has deleted this group"), "{restored}");
    laptop.with(&phrase, "key replace", 0);

    ada.ok("rescue Guild");
    bob.with(&phrase, "key restore", 0);
    let refused = thief.with("", "send Guild stolen", REFUSED);
    assert!(refused.contains("may have taken") && refused.contains("been replaced"), "{refused}");
    bob.ok("send Guild after");
    assert_eq!(bob.messages("Guild"), ["before", "after"]);
}

#[test]
fn a_thief_who_has_used_up_the_quota_is_shut_out_all_the_same() {
    let world = World::new();
    let (mut ember, hearth) = (world.stopped_server("ember", 3), world.server("hearth", 1));
    edit_config(&ember, "# [quotas]", "[quotas]\nmember_mib_per_hour = 2");
    start(&mut ember);
    let (ada, _) = world.guild(&ember);
    ada.ok(&format!("register {} ada", hearth.hint));
    let (phrase, thief) = (ada.save_phrase(), ada.copied(&world, "thief"));
    (0..20).for_each(|_| _ = thief.ok(&format!("send Guild {}", "x".repeat(60_000))));
    stop_all(&mut ember, Signal::KILL);
    edit_config(&ember, "member_mib_per_hour = 2", "member_mib_per_hour = 1");
    start(&mut ember);
    thief.fails("send Guild more", Kind::Refused, "all that you may");
    ada.with(&phrase, "key replace", 0);
    thief.fails("history Guild", Kind::Refused, "has been replaced");
}

#[test]
fn key_sync_on_a_replaced_device_says_to_restore() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    let (phrase, phone) = (ada.save_phrase(), ada.copied(&world, "phone"));
    ada.with(&phrase, "key replace", 0);
    let errors = phone.with("", "key sync", REFUSED);
    assert!(errors.contains("key restore") && !errors.contains("may still work"), "{errors}");
}
