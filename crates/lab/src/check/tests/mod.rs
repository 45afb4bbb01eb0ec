//! Plants one fault at a time in a sound history, and expects exactly the right gates to fail.

mod excuses;
mod figures;
mod history;
mod light;
mod progress;
mod reads;
mod tails;

use history::{CIRCLE, GROUPWIDE, History, JOINER, TAIL, at, join};

use super::Gate::{self, *};
use super::Gates;
use crate::record::{Answer, Attestation, Fact, Mode, Outcome, ReadKind, Receipt};

#[track_caller]
fn plant(expected: &[Gate], fault: impl FnOnce(&mut History)) -> Vec<String> {
    let mut history = History::sound();
    fault(&mut history);
    let gates = history.gates();
    assert_eq!(gates.failed(), expected, "{gates:#?}");
    expected.iter().flat_map(|gate| gates.tally(*gate).examples.clone()).collect()
}

fn attestation(history: &mut History) -> &mut Attestation {
    history.record.answers.snapshots[0].attestation.as_mut().unwrap()
}

/// The last commit is acknowledged, and then lost with the only replica that had it.
fn lose_last_commit(history: &mut History) {
    history.record.answers.final_streams[0].slots.pop();
    history.record.answers.runs.retain(|run| run.positions.end < 16);
}

#[test]
fn a_sound_history_exercises_and_passes_every_gate() {
    let gates = History::sound().gates();
    for (gate, key) in Gate::ALL {
        let tally = gates.tally(gate);
        assert!(tally.checked > 0 && tally.violations == 0, "{key}: {tally:#?}");
    }
}

#[test]
fn saved_catches_an_acknowledgement_before_a_quorum_and_names_the_fault() {
    let examples = plant(&[Saved], lose_last_commit);
    assert!(examples[0].contains("following fault 1 (kill on server:1"), "{examples:?}");
}

#[test]
fn saved_fails_for_an_unread_stream_too_and_counts_it_apart_from_a_loss() {
    let counts = |fault: fn(&mut History)| {
        let mut history = History::sound();
        fault(&mut history);
        let tally = history.gates().tally(Saved).clone();
        (tally.violations, tally.unread)
    };
    assert_eq!(counts(lose_last_commit), (1, 0));
    // The stream, and the one commit in it that has a receipt.
    assert_eq!(counts(|history| drop(history.record.answers.final_streams.pop())), (2, 2));
    assert_eq!(counts(|history| history.record.read_again.push(CIRCLE)), (1, 1));
}

#[test]
fn saved_lets_an_unanswered_commit_be_absent() {
    plant(&[], |history| {
        lose_last_commit(history);
        history.record.answers.writes.last_mut().unwrap().answer = Answer::Unknown;
    });
}

#[test]
fn no_fork_catches_a_replica_that_started_without_the_rule_and_overwrote_a_slot() {
    plant(&[Saved, NoFork], |history| history.record.answers.final_streams[0].slots[5].id ^= 1);
}

#[test]
fn no_fork_catches_a_reader_who_was_shown_another_history() {
    plant(&[NoFork], |history| history.record.answers.runs[1].mark = Some((15, 0xbad)));
    plant(&[NoFork], |history| history.record.answers.snapshots[0].views[0].head_id ^= 1);
    plant(&[NoFork], |history| history.record.answers.runs[3].mark = Some((0, 0xbad)));
}

#[test]
fn a_released_server_that_keeps_serving_is_caught() {
    plant(&[EveryoneIn], |history| history.record.answers.final_groups[0].signers.push(0xa0));
    plant(&[Saved, NoFork], |history| {
        let mut late = history.record.answers.writes.last().unwrap().clone();
        late.answer = Answer::Saved(Receipt { position: 15, id: 0xbad, tenure: 0 });
        history.record.answers.writes.push(late);
    });
}

#[test]
fn authority_catches_a_false_signer_a_replay_a_step_back_and_two_winners() {
    plant(&[Authority], |history| attestation(history).signer = 0xbad);
    plant(&[Authority], |history| attestation(history).is_own = false);
    plant(&[Authority], |history| attestation(history).tenure_known = 1);
    plant(&[Authority], |history| {
        let rival = crate::record::Handoff { to: 2, ..history.record.handoffs[0].clone() };
        history.record.handoffs.push(rival);
    });
}

#[test]
fn fold_catches_a_stale_value_a_wrong_count_a_raised_floor_and_an_invented_message() {
    plant(&[Fold], |history| history.record.answers.snapshots[2].views[0].values.settings = 0);
    plant(&[Fold], |history| history.record.answers.snapshots[2].views[0].values.members = 3);
    plant(&[Fold], |history| history.record.answers.snapshots[2].views[0].floor = 11);
    plant(&[Fold], |history| _ = history.append(CIRCLE, Fact::Message));
}

#[test]
fn atomic_catches_heads_read_stream_by_stream() {
    let examples = plant(&[Atomic], |history| {
        let early = &mut history.record.answers.snapshots[1].views[0];
        (early.head, early.head_id) = (10, history::id(GROUPWIDE, 10));
    });
    assert!(examples[0].contains("but not its cause"), "{examples:?}");
}

#[test]
fn atomic_catches_an_old_view_and_a_missing_stream() {
    plant(&[Atomic], |history| history.record.answers.snapshots[0].began = at(2.5));
    plant(&[Atomic], |history| history.record.answers.snapshots[1].views.truncate(1));
}

#[test]
fn no_gaps_catches_a_dropped_slot_a_repeated_slot_and_a_tail_that_stops() {
    plant(&[NoGaps], |history| history.read((JOINER, GROUPWIDE), TAIL, 1.0, &[11, 12, 14], &[]));
    plant(&[NoGaps], |history| history.read((JOINER, GROUPWIDE), TAIL, 1.0, &[11, 12, 12], &[]));
    plant(&[NoGaps], |history| {
        history.run(JOINER, ReadKind::LastingTail(Mode::Full, at(20.0)), 1.0, 11..15, &[])
    });
}

#[test]
fn withheld_catches_expired_content_and_censorship() {
    let page = |began_s, withheld: &'static [u64]| {
        move |history: &mut History| {
            history.run(history.owner, ReadKind::Page, began_s, 0..10, withheld)
        }
    };
    plant(&[Withheld], page(1.0, &[]));
    plant(&[Withheld], page(5.0, &[4, 5, 8]));
    plant(&[Withheld], page(1.0, &[4, 5]));
    plant(&[Withheld], page(5.0, &[4, 5, 6, 7, 8]));
    // While the purge is on its way, either answer is right.
    plant(&[], page(4.001, &[4]));
    plant(&[], page(4.001, &[4, 5, 6, 8]));
}

#[test]
fn allowed_catches_reads_below_a_floor_and_after_a_ban() {
    plant(&[Allowed], |history| history.run(JOINER, ReadKind::Page, 2.0, 9..11, &[]));
    plant(&[Allowed], |history| history.run(history.banned, TAIL, 0.0, 10..16, &[]));
    plant(&[Allowed], |history| history.run(history.banned, ReadKind::Page, 7.0, 10..12, &[]));
}

#[test]
fn allowed_catches_a_bad_invite_and_a_banned_user_getting_in() {
    plant(&[Allowed], |history| history.record.visits[1].outcome = Outcome::Finished);
    plant(&[Allowed], |history| _ = history.append(GROUPWIDE, join(history.banned)));
    plant(&[Allowed], |history| drop(history.record.answers.final_streams[1].slots.pop()));
}

#[test]
fn allowed_catches_content_from_an_absence() {
    let rejoin = |first| {
        move |history: &mut History| {
            history.write(GROUPWIDE, 13.0, crate::record::Motive::Control, Fact::Remove(JOINER));
            history.write(GROUPWIDE, 14.0, crate::record::Motive::Traffic, Fact::Message);
            history.append(GROUPWIDE, join(JOINER));
            history.record.answers.runs[1].kind = TAIL;
            history.run(JOINER, ReadKind::Screen(Mode::Full, 50), 15.0, first..19, &[]);
        }
    };
    plant(&[], rejoin(18));
    plant(&[Allowed], rejoin(17));
}

#[test]
fn hidden_catches_a_circle_named_to_an_outsider() {
    plant(&[Hidden], |history| history.record.answers.sightings[0].reader = JOINER);
}

#[test]
fn hidden_catches_a_shared_counter_a_telling_refusal_and_extra_statuses() {
    use crate::record::Observation;
    let seen = |frame: &str, statuses| Observation {
        frames: vec![frame.into()],
        statuses: vec!["idle".into(); statuses],
        ..Observation::default()
    };
    let compare = |a: &[Observation], b: &[Observation]| {
        let mut gates = Gates::default();
        gates.add(super::compare_twins(a, b));
        gates.failed()
    };
    let failed = |a, b| compare(&[a], &[b]);
    assert_eq!(failed(seen("index: 7", 0), seen("index: 7", 1)), []);
    assert_eq!(failed(seen("index: 7", 0), seen("index: 9", 0)), [Hidden]);
    assert_eq!(failed(seen("index: 7", 0), seen("index: 7", 2)), [Hidden]);
    let telling = Observation { absent: Some(Box::new(seen("absent", 0))), ..seen("private", 0) };
    assert_eq!(failed(seen("private", 0), telling), [Hidden]);
    assert_eq!(compare(&[seen("index: 7", 0)], &[]), [Hidden]);
}

#[test]
fn everyone_in_catches_a_failed_handoff_and_a_group_that_takes_no_commits() {
    plant(&[EveryoneIn], |history| history.record.handoffs[0].done = false);
    plant(&[EveryoneIn], |history| history.record.answers.final_groups[0].accepts_commits = false);
}

#[test]
fn a_late_join_fails_unless_a_server_that_it_needs_was_down() {
    plant(&[EveryoneIn, Paging], |history| history.record.visits[0].ended = at(3.1));
    plant(&[EveryoneIn, Paging], |history| history.record.visits[0].outcome = Outcome::Refused);
    let during_fault = |whole_server, ended_s| {
        move |history: &mut History| {
            history.record.faults[0].whole_server = whole_server;
            (history.record.visits[0].scheduled, history.record.visits[0].ended) =
                (at(9.0), at(ended_s));
        }
    };
    plant(&[], during_fault(true, 11.9));
    plant(&[EveryoneIn, Paging], during_fault(true, 12.1));
    plant(&[EveryoneIn, Paging], during_fault(false, 11.9));
}

#[test]
fn paging_catches_a_pager_that_does_not_advance() {
    plant(&[Paging], |history| history.record.pagers[0].slots = 0);
    plant(&[Paging], |history| history.record.pagers[0].longest_wait.1 = at(4.0));
}

#[test]
fn once_catches_a_resend_and_a_second_device_taking_effect() {
    plant(&[Once], |history| {
        let slots = &mut history.record.answers.final_streams[0].slots;
        slots.push(slots[5].clone());
    });
    plant(&[Once], |history| _ = history.append(GROUPWIDE, join(JOINER)));
}

#[test]
fn a_fault_beyond_the_brief_excuses_no_loss() {
    plant(&[Saved], |history| {
        history.plan.scenario.faults[0].beyond_brief = true;
        lose_last_commit(history);
    });
}
