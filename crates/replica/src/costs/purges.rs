use std::iter::repeat_n;

use guildhall_log::Machine as _;
use guildhall_machine::{Command, Write};
use guildhall_protocol::limits::PURGE_RANGES_MAX;
use guildhall_protocol::{Addressed, Content, Slot, StreamId};

use super::rig::*;
use super::{KIB, MIB};

/// A plain member's own circle, with its history in the store.
fn circle_of(rig: &mut Rig, messages: u64) -> StreamId {
    rig.admit(1..2);
    let circle = rig.circle(user(1));
    rig.write(circle, repeat_n((user(1), message(1)), messages as usize));
    rig.checkpoint();
    circle
}

fn purge_named(rig: &Rig, circle: StreamId, position: u64) -> Option<u64> {
    match rig.slot(circle, position) {
        Slot::Withheld { purge, .. } | Slot::Stripped { purge, .. } => Some(purge),
        Slot::Full { .. } => None,
    }
}

#[test]
fn purging_everything_again_and_again_costs_only_the_purges_themselves() {
    const MESSAGES: u64 = 500_000;
    let mut rig = Rig::new();
    let circle = circle_of(&mut rig, MESSAGES);
    let again = (user(1), purge(0..MESSAGES + 1));
    let cost = rig.measure("50,000 purges and their checkpoint", |rig| {
        rig.write(circle, repeat_n(again.clone(), 50_000));
        assert_eq!(purge_named(rig, circle, 77), Some(MESSAGES + 1));
        rig.checkpoint();
    });
    assert!(cost.peak < 96 * MIB);

    for restarts in [false, true] {
        if restarts {
            rig.now += 3600;
            rig.restart();
        }
        let cost = rig.measure("another purge and its checkpoint", |rig| {
            rig.write(circle, [again.clone()]);
            rig.checkpoint();
        });
        assert!(cost.work < 4 * MIB && cost.written < 32 * KIB);
        assert_eq!(purge_named(&rig, circle, MESSAGES), Some(MESSAGES + 1));
    }
}

#[test]
fn a_read_does_not_grow_with_the_purges_that_wait_for_a_checkpoint() {
    let mut rig = Rig::new();
    let circle = circle_of(&mut rig, 200);
    rig.write(circle, (0..20_000).map(|more| (user(1), purge(0..201 + more))));
    let cost = rig.measure("a read", |rig| assert_eq!(purge_named(rig, circle, 1), Some(201)));
    assert!(cost.work < 128 * KIB);
}

#[test]
fn scattered_purges_are_stored_before_one_step_can_meet_very_many() {
    const RANGES: u64 = 70_000;
    let mut rig = Rig::new();
    let circle = circle_of(&mut rig, 2 * RANGES);
    let ranges = Vec::from_iter((0..RANGES).map(|number| 2 * number + 1..2 * number + 2));
    let cost = rig.measure("70,000 ranges", |rig| {
        for ranges in ranges.chunks(PURGE_RANGES_MAX) {
            rig.write(circle, [(user(1), Content::Purge { ranges: ranges.to_vec() })]);
            assert!(rig.stream(circle).covered().len() <= 1 << 16);
        }
    });
    assert!(cost.peak < 64 * MIB);
    let last = rig.stream(circle).size();
    rig.write(circle, [(user(1), purge(0..last))]);
    assert_eq!(rig.stream(circle).covered().len(), 1);
    let named = [1, 2, 2 * RANGES - 1].map(|position| purge_named(&rig, circle, position));
    assert_eq!(named, [2 * RANGES + 1, last, last - 1].map(Some));
}

#[test]
fn a_retry_of_purged_text_is_erased_from_the_log_after_a_restart_too() {
    let mut rig = Rig::new();
    let stream = circle_of(&mut rig, 1);
    let entry = rig.slot(stream, 1).entry().unwrap().clone();
    rig.retract(stream, 1);
    rig.checkpoint();
    rig.restart();
    assert!(!rig.machine.awaits_erasure());
    let hashes = entry.hashes(rig.id.group, stream);
    let writes = vec![Write { addressed: Addressed { stream, entry }, hashes, cited: None }];
    rig.apply(&Command::Write { tenure: rig.id, writes, salt: [0; 16] });
    assert!(rig.machine.awaits_erasure());
}
