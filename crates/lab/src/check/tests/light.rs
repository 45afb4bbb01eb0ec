//! Tails that skip. From position 10 on, the group-wide stream holds a join, a message, a setting, a
//! purge, a ban and a message.

use std::ops::RangeInclusive;

use super::history::{GROUPWIDE, History, JOINER, at, id, join};
use super::{Gate::*, plant};
use crate::record::{Mode::*, *};
use crate::scenario::Tails;

/// A tail that passes `positions`, one frame for each, and is handed only `delivered`.
fn follow(
    history: &mut History,
    (reader, kind): (UserNumber, ReadKind),
    positions: RangeInclusive<u64>,
    delivered: &[u64],
) {
    let (expect, starting) = (Expect::StartsAt(*positions.start()), &history.starting[0]);
    let mut run = RunBuilder::new(reader, GROUPWIDE, kind, expect, 0);
    for position in positions {
        let (id, is_withheld) = (id(GROUPWIDE, position), starting.expired.contains(position));
        match delivered.contains(&position) {
            true => run.push(starting, position, id, is_withheld),
            false => run.reach(position, id),
        }
    }
    history.record.answers.runs.extend(run.finish(at(20.0)));
}

fn tail(mode: Mode, delivered: &[u64]) -> impl FnOnce(&mut History) {
    move |history| follow(history, (JOINER, ReadKind::Tail(mode)), 11..=15, delivered)
}

#[test]
fn a_dropped_message_or_purge_is_caught_and_named() {
    plant(&[], tail(Heads, &[]));
    plant(&[], tail(Messages, &[11, 13, 15]));
    for (delivered, dropped) in [([13, 15], 11), ([11, 15], 13), ([11, 13], 15)] {
        let examples = plant(&[NoGaps], tail(Messages, &delivered));
        assert!(examples[0].contains(&format!("left out slot Some({dropped})")), "{examples:?}");
    }
    plant(&[NoGaps], tail(Full, &[11, 13, 15]));
}

#[test]
fn a_catch_up_may_drop_no_message_of_the_starting_history() {
    let catch_up = |delivered| {
        move |history: &mut History| {
            follow(history, (history.owner, ReadKind::Tail(Messages)), 1..=10, delivered)
        }
    };
    plant(&[], catch_up(&[4, 5, 6, 7, 8, 9]));
    plant(&[NoGaps], catch_up(&[5, 6, 7, 8, 9]));
    plant(&[NoGaps], catch_up(&[4, 5, 6, 7, 8]));
    plant(&[NoGaps], |history| {
        history.starting[0].purges.insert(2);
        catch_up(&[4, 5, 6, 7, 8, 9])(history);
    });
}

#[test]
fn a_reader_is_owed_their_own_removal_and_nobody_elses() {
    for mode in [Messages, Heads] {
        let banned = |kind, last, delivered| {
            move |history: &mut History| {
                follow(history, (history.banned, kind), 10..=last, delivered)
            }
        };
        plant(&[], banned(ReadKind::Tail(mode), 14, &[11, 13, 14]));
        plant(&[NoGaps], banned(ReadKind::Tail(mode), 14, &[11, 13]));
        // The tail stays open to the end, and just never hears of it.
        plant(&[NoGaps], banned(ReadKind::LastingTail(mode, at(20.0)), 13, &[11, 13]));
    }
}

#[test]
fn every_tail_has_reached_its_head_after_the_drain_though_it_lacks_only_a_join() {
    for mode in [Messages, Heads] {
        let lasting = |last| {
            move |history: &mut History| {
                let head = history.append(GROUPWIDE, join(JOINER + 2));
                history.snapshot(JOINER + 2, 15.0, 15.1, &[(GROUPWIDE, head)]);
                history.record.answers.runs[1].kind = super::TAIL;
                let kind = ReadKind::LastingTail(mode, at(20.0));
                follow(history, (JOINER, kind), 11..=last, &[11, 13, 15]);
            }
        };
        plant(&[], lasting(16));
        plant(&[NoGaps], lasting(15));
    }
}

#[test]
fn frames_with_nothing_delivered_between_them_take_one_range() {
    let mut history = History::sound();
    tail(Heads, &[13])(&mut history);
    let run = history.record.answers.runs.last().unwrap();
    assert_eq!(
        (&run.skipped[..], Vec::from_iter(run.delivered())),
        (&[11..13, 14..16][..], vec![13])
    );
}

#[test]
fn heads_are_timed_apart_and_only_by_messages() {
    let mut history = History::sound();
    history.plan.scenario.clients.tails = Some(Tails { heads: 1.0, ..Tails::default() });
    let cover = |position| Delivery { reader: JOINER, stream: GROUPWIDE, position, at: at(3.51) };
    history.record.covered.extend([10, 11, 12].map(cover));
    let figures = history.report().figures;
    assert_eq!((figures["heads_lag_p99_ms"], figures.get("tail_lag_p99_ms")), (1_500.0, None));
    history.record.covered.retain(|one| one.position != 11);
    assert_eq!(history.report().figures.get("heads_lag_p99_ms"), None);
}

#[test]
fn a_light_tail_that_lacks_no_message_has_not_stalled() {
    let reconnect_ms = |tails, fact| {
        let mut history = History::sound();
        history.plan.scenario.clients.tails = tails;
        history.write(GROUPWIDE, 9.2, Motive::Control, fact);
        let (reader, stream, first) = (JOINER, GROUPWIDE, (16, at(15.0)));
        history.record.delays.push(Delay { reader, stream, quiet_since: 0, first, last: None });
        history.report().figures.get("reconnect_p99_ms").copied()
    };
    let light = Some(Tails { messages: 1.0, ..Tails::default() });
    assert_eq!(reconnect_ms(light, join(JOINER + 2)), None);
    assert_eq!(reconnect_ms(light, Fact::Message), Some(6_000.0));
    assert_eq!(reconnect_ms(None, join(JOINER + 2)), Some(6_000.0));
}

#[test]
fn a_readers_bytes_are_for_each_second_online_while_most_join() {
    let mut history = History::sound();
    let stays =
        [(Messages, -5.0, 20.0), (Messages, 5.0, 12.0), (Heads, 6.0, 7.0), (Full, 15.0, 16.0)];
    let presence =
        |(mode, from_s, until_s)| Presence { mode, from: at(from_s), until: at(until_s) };
    history.record.presences.extend(stays.map(presence));
    for (at_s, bytes) in [(-1.0, 9_000), (1.0, 1_000), (9.9, 500), (10.0, 9_000)] {
        history.record.reader_bytes.count(at(at_s), bytes);
    }
    let figures = history.report().figures;
    assert_eq!((figures["reader_bytes_per_s"], figures["open_tails"]), (100.0, 3.0));
}

#[test]
fn direct_tails_are_counted_from_the_set_up_on() {
    let mut history = History::sound();
    let presence = Presence { mode: Messages, from: at(-12.0), until: at(1000.0) };
    history.record.presences.extend([presence; 4]);
    let detours = [(-11.0, -2.0), (-7.0, 1000.0)];
    let detour = |(from_s, until_s)| Detour { from: at(from_s), until: at(until_s) };
    history.record.detours.extend(detours.map(detour));
    let report = history.report();
    let direct = Vec::from_iter(report.tails.0.iter().take(3).map(|it| (it.at_s, it.direct)));
    assert_eq!(direct, [(-10, 1), (-5, 2), (0, 1)]);
    let parts = ["direct_tails_percent", "direct_tails_at_end_percent"];
    assert_eq!(parts.map(|key| report.figures[key]), [50.0, 25.0]);
}
