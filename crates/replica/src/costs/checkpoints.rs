use std::iter::repeat_n;

use guildhall_log::Machine as _;
use guildhall_machine::{Command, Manifest};
use guildhall_protocol::{Content, encode};
use guildhall_testhost::SeededRandom;

use super::rig::*;
use super::{KIB, MIB};

#[test]
fn a_retraction_in_a_large_group_does_not_rewrite_the_roster() {
    const MEMBERS: u32 = 30_000;
    let mut rig = Rig::new();
    let stream = rig.group_wide();
    rig.admit(1..MEMBERS);
    let round = |rig: &mut Rig, number: u32| {
        rig.admit((0..20).map(|index| MEMBERS + 20 * number + index));
        rig.write(stream, [(user(1), message(100))]);
        rig.retract(stream, rig.stream(stream).size() - 1);
        rig.checkpoint();
    };
    // The first erasure parts the stream's header from the file that holds its roster.
    (0..2).for_each(|number| round(&mut rig, number));
    let cost = rig.measure("8 rounds", |rig| (2..10).for_each(|number| round(rig, number)));
    assert!(cost.written < 512 * KIB && cost.peak < 2 * MIB);
    rig.restart();
    assert_eq!(rig.stream(stream).state().roster.len(), u64::from(MEMBERS) + 200);
}

/// Whether little is written for a name that is set and retracted among 30,000 members.
fn is_a_retracted_name_cheap(is_stored: bool) -> bool {
    let mut rig = Rig::new();
    let stream = rig.group_wide();
    rig.admit(1..30_000);
    rig.write(stream, (10..30_000).map(|it| (user(it), Content::SetName(it.to_string()))));
    let round = |rig: &mut Rig, number: u32| {
        rig.write(stream, [(user(number), Content::SetName("name".into()))]);
        if is_stored {
            rig.checkpoint();
        }
        rig.retract(stream, rig.stream(stream).size() - 1);
        rig.checkpoint();
    };
    (1..3).for_each(|number| round(&mut rig, number));
    rig.measure("a round", |rig| round(rig, 3)).written < 128 * KIB
}

#[test]
fn a_name_that_is_retracted_before_it_is_stored_does_not_rewrite_the_roster() {
    assert!(is_a_retracted_name_cheap(false));
}

#[test]
fn a_retracted_name_in_a_large_group_does_not_rewrite_the_roster() {
    assert!(is_a_retracted_name_cheap(true));
}

#[test]
fn a_new_group_circle_or_account_costs_the_same_however_many_there_are() {
    const MANY: u32 = 3000;
    let mut rig = Rig::new();
    let first = rig.id;
    let add = |rig: &mut Rig, number: u32| {
        rig.found();
        rig.apply(&Command::Register { user: user(number), handle: number.to_string() });
        rig.id = first;
        rig.admit(number..number + 1);
        rig.circle(user(number));
    };
    let mut costs = Vec::new();
    for numbers in [1..20, 100..MANY] {
        numbers.clone().for_each(|number| add(&mut rig, number));
        rig.checkpoint();
        costs.push(rig.measure("one more of each", |rig| {
            add(rig, numbers.end);
            rig.checkpoint();
        }));
    }
    assert!(costs[1].written < 34 * KIB && costs[1].work < costs[0].work + 2 * MIB);
}

#[test]
fn a_restart_finds_the_state_that_many_small_checkpoints_add_up_to() {
    let (mut rig, random) = (Rig::new(), SeededRandom::new(1));
    let random: &dyn guildhall_host::Random = &random;
    let (stream, mut circles) = (rig.group_wide(), Vec::new());
    rig.admit(1..100);
    for round in 0..150 {
        for _ in 0..random.below(6) {
            let (number, held) = (1 + random.below(120) as u32, rig.stream(stream));
            let (user, state) = (user(number), held.state());
            let start = random.below(held.size());
            let purge = purge(start..held.size().min(start + 1 + random.below(100)));
            match (state.roster.get(&user), state.bans.get(&user), random.below(6)) {
                (None, None, _) => rig.admit(number..number + 1),
                (None, Some(_), _) => rig.write(stream, [(owner(), Content::Unban { user })]),
                (_, _, 0) => rig.write(stream, [(owner(), Content::Ban { user })]),
                (_, _, 1) => rig.write(stream, [(owner(), purge)]),
                (_, _, 2) => circles.push(rig.circle(user)),
                (_, _, 3) => rig.write(stream, repeat_n((user, message(9000)), 5)),
                _ => rig.write(stream, repeat_n((user, message(1)), 30)),
            }
            rig.apply(&Command::Register { user, handle: number.to_string() });
        }
        rig.checkpoint();
        if round % 7 == 0 {
            let whole = |rig: &Rig| {
                let held = rig.stream(stream);
                let slots =
                    Vec::from_iter((0..held.size()).step_by(9).map(|at| rig.slot(stream, at)));
                (encode(&Manifest::of(&rig.view())), held.covered().clone(), slots)
            };
            let before = whole(&rig);
            rig.restart();
            assert!(whole(&rig) == before, "round {round}");
        }
    }
    assert!(circles.len() > 10 && !rig.stream(stream).covered().is_empty());
}

#[test]
fn one_more_refusal_does_not_rewrite_the_others() {
    let (mut rig, ban) = (Rig::new(), Content::Ban { user: owner() });
    rig.admit(1..101);
    (1..100).for_each(|number| rig.refuse(user(number), &ban, 200));
    rig.checkpoint();
    let cost = rig.measure("a refusal", |rig| {
        rig.refuse(user(100), &ban, 1);
        rig.checkpoint();
    });
    assert!(cost.written < 4 * KIB);
    let before = encode(&rig.view().groups[&rig.id].tenure);
    rig.restart();
    assert!(encode(&rig.view().groups[&rig.id].tenure) == before);
}

#[test]
fn a_checkpoint_writes_only_the_new_messages_of_unfinished_blocks() {
    const BYTES: usize = 40_000;
    let mut rig = Rig::new();
    let circles = [(); 4].map(|()| rig.circle(owner()));
    let round = |rig: &mut Rig| {
        circles.iter().for_each(|circle| rig.write(*circle, [(owner(), message(BYTES))]));
        rig.checkpoint();
    };
    (0..40).for_each(|_| round(&mut rig));
    let before = rig.state.archive.store.size();
    let cost = rig.measure("a round", |rig| {
        circles.iter().for_each(|circle| rig.write(*circle, [(owner(), message(BYTES))]));
        rig.save();
    });
    let new = (circles.len() * BYTES) as u64;
    assert!(cost.written < new + new / 4 && cost.peak < 2 * MIB, "K2601");
    assert!(rig.state.archive.store.size() < before + 2 * new);
    let slots = |rig: &Rig| Vec::from_iter((0..42).map(|at| rig.slot(circles[0], at)));
    let unfinished = slots(&rig);
    rig.restart();
    (0..30).for_each(|_| round(&mut rig));
    assert!(slots(&rig) == unfinished);
}

#[test]
fn a_log_waits_for_a_checkpoint_that_its_writes_have_outrun() {
    let mut rig = Rig::with_memory(32 * MIB);
    let (wide, mut bytes) = (rig.group_wide(), 0);
    rig.is_saving_held = true;
    while !rig.machine.awaits_checkpoint() {
        rig.write(wide, [(owner(), message(4000))]);
        bytes += 4000;
        assert!(bytes < 6 * MIB, "K2601");
    }
    rig.checkpoint();
    assert!(bytes > 4 * MIB && !rig.machine.awaits_checkpoint());
}

#[test]
fn headers_that_are_stored_as_they_are_encoded_come_back_and_put_the_next_checkpoint_off() {
    let mut rig = Rig::new();
    rig.is_saving_held = true;
    let circles = Vec::from_iter((0..400).map(|_| rig.circle(owner())));
    circles.iter().for_each(|circle| rig.write(*circle, [(owner(), message(30_000))]));
    let slots = |rig: &Rig| Vec::from_iter(circles.iter().map(|circle| rig.slot(*circle, 1)));
    let before = slots(&rig);
    rig.checkpoint();
    let bytes = rig.state.checkpoints.state_bytes.load(std::sync::atomic::Ordering::Relaxed);
    assert!((24_000_000..27_000_000).contains(&bytes), "{bytes}");
    rig.restart();
    assert!(slots(&rig) == before);
}
