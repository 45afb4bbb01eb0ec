//! `tail --resume` shows each message once, whatever the user has entered or left meanwhile.

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::fixture::*;

/// The texts and the comings and goings that a command prints.
fn shown(user: &User, line: &str) -> Vec<String> {
    let word = |line: &Value| line["text"].as_str().or(line["event"].as_str()).map(String::from);
    let words = user.json(line).iter().filter_map(word).collect::<Vec<_>>();
    words.into_iter().filter(|word| !["caught_up", "offers"].contains(&&**word)).collect()
}

/// With `-n 1`, so that two messages are more than a run without a cursor would show.
fn resume(user: &User, place: &str) -> Vec<String> {
    shown(user, &format!("tail {place} --resume --no-follow -n 1"))
}

fn send(user: &User, place: &str, numbers: Range<u32>) -> Vec<String> {
    let texts = Vec::from_iter(numbers.map(|number| number.to_string()));
    texts.iter().for_each(|text| drop(user.ok(&format!("send {place} {text}"))));
    texts
}

#[test]
fn a_tail_of_a_circle_goes_on_after_a_return() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, _) = world.guild(&server);
    ada.ok("circle create Guild Plans");
    let bob = world.member("bob", &ada.invite("Guild --with Plans"));
    let come_back = || drop((ada.ok("add Guild/Plans bob"), bob.ok("accept Guild/Plans")));
    bob.ok("leave Guild/Plans");
    come_back();
    send(&ada, "Guild/Plans", 0..2);
    assert_eq!(resume(&bob, "Guild/Plans"), ["removed", "added", "0", "1"]);

    let tail = bob.spawn("tail Guild/Plans --resume");
    tail.until(|line| line["event"] == "caught_up");
    ada.ok("kick Guild/Plans bob");
    assert!(tail.wait().success());
    come_back();
    send(&ada, "Guild/Plans", 2..4);
    assert_eq!(resume(&bob, "Guild/Plans"), ["added", "2", "3"]);
    assert!(resume(&bob, "Guild").is_empty());
}

#[test]
fn a_circle_that_was_entered_or_left_between_two_runs_is_told_once() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    ada.ok("circle create Guild Plans");
    ada.ok("add Guild/Plans bob");
    bob.ok("accept Guild/Plans");
    send(&ada, "Guild/Plans", 0..3);
    assert_eq!(resume(&bob, "Guild"), ["added", "0", "1", "2"]);
    ada.ok("kick Guild/Plans bob");
    assert_eq!(resume(&bob, "Guild"), ["removed"]);
    assert!(resume(&bob, "Guild").is_empty());
}

#[test]
fn a_return_to_the_group_on_another_machine_skips_nothing() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let (bob, laptop) = (world.member("bob", &link), world.user("laptop"));
    copy_tree(&bob.profile, &laptop.profile);
    let tail = bob.spawn("tail Guild --resume");
    tail.until(|line| line["event"] == "caught_up");
    ada.ok("kick Guild bob");
    assert!(tail.wait().success());
    laptop.ok(&format!("join {link}"));
    send(&ada, "Guild", 0..3);
    assert_eq!(resume(&bob, "Guild"), ["added", "0", "1", "2"]);
}

#[test]
fn a_tail_that_is_hung_up_on_keeps_its_place_and_under_nohup_goes_on() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    for (action, text) in [("--default-signal=HUP", "first"), ("--ignore-signal=HUP", "second")] {
        let plain = bob.command("tail Guild --resume");
        let mut command = Command::new("env");
        command.arg(action).arg(plain.get_program()).args(plain.get_args());
        command.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let mut tail = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut hear = |text: &str| {
            ada.ok(&format!("send Guild {text}"));
            assert!(lines.any(|line| line.ends_with(text)));
        };
        hear("early");
        hear(text);
        kill_process(Pid::from_child(&tail), Signal::HUP).unwrap();
        if text == "second" {
            hear("later");
            kill_process(Pid::from_child(&tail), Signal::TERM).unwrap();
        }
        assert!(tail.wait().unwrap().success());
        assert!(resume(&bob, "Guild").is_empty());
    }
}

#[test]
fn joining_a_circle_leaves_the_other_streams_unread() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    ada.ok("circle create Guild Plans --history full");
    let (unread, earlier) = (send(&ada, "Guild", 0..52), send(&ada, "Guild/Plans", 60..62));
    assert_eq!(shown(&bob, &format!("join {}", ada.invite("Guild/Plans")))[1..], earlier);
    assert_eq!(resume(&bob, "Guild"), unread);
}

/// Bob is in the circle for some messages, and leaves and returns, all without a `tail`.
fn stay_unseen(ada: &User, bob: &User, numbers: Range<u32>) {
    let enter = || drop((ada.ok("add Guild/Plans bob"), bob.ok("accept Guild/Plans")));
    enter();
    send(ada, "Guild/Plans", numbers);
    bob.ok("leave Guild/Plans");
    enter();
}

#[test]
fn a_stay_between_two_runs_is_shown_once() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    ada.ok("circle create Guild Plans --history full");
    stay_unseen(&ada, &bob, 0..1);
    assert_eq!(shown(&bob, "tail Guild --resume --no-follow"), ["added", "0"]);
    send(&ada, "Guild/Plans", 1..2);
    ada.ok("kick Guild/Plans bob");
    assert_eq!(resume(&bob, "Guild"), ["removed"]);
    stay_unseen(&ada, &bob, 2..4);
    assert_eq!(resume(&bob, "Guild"), ["added", "1", "2", "3"]);
}

#[test]
fn a_first_stay_is_shown_although_it_ended_before_the_screen() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    ada.ok("circle create Guild Plans --history full");
    stay_unseen(&ada, &bob, 0..1);
    assert_eq!(shown(&bob, "tail Guild --resume --no-follow -n 1"), ["added", "0"]);
}

#[test]
fn a_first_stay_is_shown_although_a_run_came_between_it_and_the_return() {
    let world = World::new();
    let server = world.server("ember", 3);
    let (ada, link) = world.guild(&server);
    let bob = world.member("bob", &link);
    ada.ok("circle create Guild Plans --history full");
    stay_unseen(&ada, &bob, 0..1);
    bob.ok("leave Guild/Plans");
    let time_of = |place| ada.column(&format!("history {place}"), "time").pop().unwrap();
    eventually("the authority's time moves on", || {
        ada.ok("send Guild later");
        time_of("Guild") != time_of("Guild/Plans")
    });
    resume(&bob, "Guild");
    drop((ada.ok("add Guild/Plans bob"), bob.ok("accept Guild/Plans")));
    let lines = bob.json("tail Guild --resume --no-follow -n 1");
    assert!(lines.iter().any(|line| line["text"] == "0"), "{lines:?}");
}
