//! A command that got no answer is finished by its repeat.

use std::fs;

use guildhall::failure::Kind;
use rustix::process::Signal;

use crate::fixture::{World, copy_tree, start, start_on_word, stop_all};

#[test]
fn a_repeat_of_an_unanswered_founding_gives_the_same_group() {
    let world = World::new();
    let (mut ember, ada, twin) = (world.server("ember", 3), world.user("ada"), world.user("twin"));
    let create = format!("group create Guild --server {}", ember.hint);
    stop_all(&mut ember, Signal::TERM);
    ada.fails(&format!("--timeout 1s {create}"), Kind::Unreachable, "finishes the same group");
    start(&mut ember);
    // As if the first try had arrived after all.
    copy_tree(&ada.profile, &twin.profile);
    let founded = twin.column(&create, "group");
    assert_eq!(ada.column(&create, "group"), founded);
    ada.ok("send Guild founded");
    assert_eq!(fs::read_dir(ada.profile.join("unanswered")).unwrap().count(), 0);
    assert_ne!(ada.column(&create, "group"), founded);
}

#[test]
fn a_founding_never_gives_a_group_that_has_been_used_since_its_first_try() {
    let world = World::new();
    let (mut ember, ada, twin) = (world.server("ember", 3), world.user("ada"), world.user("twin"));
    let create = format!("group create Guild --server {}", ember.hint);
    stop_all(&mut ember, Signal::TERM);
    ada.fails(&format!("--timeout 1s {create}"), Kind::Unreachable, "finishes the same group");
    start(&mut ember);
    copy_tree(&ada.profile, &twin.profile);
    let used = twin.column(&create, "group");
    twin.invite("Guild");
    assert_ne!(ada.column(&create, "group"), used);
    assert_eq!(ada.json("group list").len(), 1);
    assert_eq!(fs::read_dir(ada.profile.join("unanswered")).unwrap().count(), 0);
}

/// A server of the same key with empty disks stands for one that has erased the empty group.
#[test]
fn a_repeat_forgets_the_id_of_a_founding_that_has_lapsed() {
    let world = World::new();
    let (mut ember, ada, twin) = (world.server("ember", 3), world.user("ada"), world.user("twin"));
    let create = format!("group create Guild --server {}", ember.hint);
    stop_all(&mut ember, Signal::TERM);
    ada.fails(&format!("--timeout 1s {create}"), Kind::Unreachable, "finishes the same group");
    start(&mut ember);
    copy_tree(&ada.profile, &twin.profile);
    let lapsed = twin.column(&create, "group");
    drop(fs::remove_dir_all(ada.profile.join("groups")));
    copy_tree(&twin.profile.join("groups"), &ada.profile.join("groups"));
    stop_all(&mut ember, Signal::TERM);
    (0..3).for_each(|replica| fs::remove_dir_all(ember.config.directory(replica)).unwrap());
    start_on_word(&mut ember, "begin");

    let founded = ada.column(&create, "group");
    assert_ne!(founded, lapsed);
    assert_eq!(ada.json("group list").len(), 1);
    ada.ok("send Guild founded");
}

#[test]
fn foundings_of_one_name_at_once_give_a_group_each() {
    let world = World::new();
    let (ember, ada) = (world.server("ember", 3), world.user("ada"));
    ada.ok("key new");
    let create = || ada.ok(&format!("group create Guild --server {}", ember.hint));
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(create))));
    assert_eq!(ada.json("group list").len(), 4);
}
