//! Each exception to a rule reaches only as far as its reason.

use super::history::{CIRCLE, GROUPWIDE, History, JOINER, TAIL, at, visit};
use super::{Gate::*, plant};
use crate::check::rescues;
use crate::record::*;

fn last_slot(history: &mut History, stream: StreamNumber) -> &mut Slot {
    history.record.answers.final_streams[stream as usize].slots.last_mut().unwrap()
}

/// Leaves one member in the circle, who is not the group's owner.
fn last_member(history: &mut History) -> UserNumber {
    history.append(CIRCLE, Fact::Remove(history.owner));
    history.plan.members(0)[1]
}

/// `author` removes the circle's last member from the group, and the circle keeps their row.
fn close(history: &mut History, is_guarded: bool, author: UserNumber) -> UserNumber {
    let user = last_member(history);
    history.append(GROUPWIDE, Fact::SetRole(JOINER, Role::Moderator));
    history.write(GROUPWIDE, 8.5, Motive::Control, Fact::Set(Setting::Guarded(is_guarded)));
    history.record.answers.runs[1].kind = TAIL;
    history.append(GROUPWIDE, Fact::Remove(user));
    last_slot(history, GROUPWIDE).author = Some(author);
    history.append(CIRCLE, Fact::Close(user));
    user
}

#[test]
fn only_a_moderators_removal_under_the_guard_leaves_a_circle_dormant() {
    plant(&[], |history| _ = close(history, true, JOINER));
    plant(&[Allowed], |history| _ = close(history, false, JOINER));
    plant(&[Allowed], |history| _ = close(history, true, history.owner));
    plant(&[Allowed], |history| _ = close(history, true, history.plan.members(0)[1]));
    plant(&[Allowed], |history| {
        let user = close(history, true, JOINER);
        history.append(GROUPWIDE, Fact::Ban(user));
        last_slot(history, GROUPWIDE).author = Some(history.owner);
    });
    plant(&[Allowed], |history| {
        close(history, true, JOINER);
        // The owner stays in the circle after all.
        history.record.answers.final_streams[1].slots[2].fact = Fact::Notice;
    });
}

#[test]
fn the_member_of_a_dormant_circle_is_a_stranger_to_it() {
    let write = |sent_s| {
        move |history: &mut History| {
            let user = close(history, true, JOINER);
            history.write(GROUPWIDE, 13.0, Motive::Traffic, Fact::Message);
            history.write(CIRCLE, sent_s, Motive::Traffic, Fact::Message);
            let write = history.record.answers.writes.last_mut().unwrap();
            (write.author, write.answered) = (user, at(15.0));
        }
    };
    plant(&[], write(12.9));
    plant(&[Allowed], write(14.0));
}

#[test]
fn an_empty_circle_keeps_its_messages_for_five_minutes() {
    let expire = |after_s| {
        move |history: &mut History| {
            let user = last_member(history);
            history.append(CIRCLE, Fact::Remove(user));
            let before = history.append(CIRCLE, Fact::Close(user));
            history.append(CIRCLE, Fact::Expire { before });
            last_slot(history, CIRCLE).time = after_s;
        }
    };
    plant(&[], expire(301));
    plant(&[Withheld], expire(299));
}

/// Makes the handoff at 12 s a rescue, which loses the slots from 16 on.
fn rescue(history: &mut History) {
    history.plan.scenario.handoffs[0].rescue = true;
    history.append(GROUPWIDE, Fact::Loss { tenure: 1, first_lost: 16 });
    rescues::apply(&history.plan, &history.starting, &mut history.record);
}

#[test]
fn a_rescue_excuses_no_receipt_that_the_old_server_gives_after_it() {
    let lost_at = |at_s| {
        move |history: &mut History| {
            history.write(GROUPWIDE, at_s, Motive::Control, Fact::Remove(JOINER));
            history.record.answers.final_streams[0].slots.pop();
            let crate::record::Answer::Saved(receipt) =
                &mut history.record.answers.writes.last_mut().unwrap().answer
            else {
                panic!()
            };
            receipt.tenure = 0;
            rescue(history);
        }
    };
    plant(&[], lost_at(11.0));
    plant(&[Authority], lost_at(15.0));
}

#[test]
fn a_lost_ban_excuses_refusals_while_it_stood_and_a_return_after_the_rescue() {
    let comes = |fact: fn(_) -> Fact, purpose, scheduled_s, outcome| {
        move |history: &mut History| {
            history.write(GROUPWIDE, 11.0, Motive::Control, fact(JOINER));
            history.record.answers.final_streams[0].slots.pop();
            history.record.visits.push(visit(JOINER, purpose, scheduled_s, outcome));
            rescue(history);
        }
    };
    let refused = |at_s| comes(Fact::Ban, Purpose::Reconnect, at_s, Outcome::Refused);
    plant(&[], refused(11.5));
    plant(&[EveryoneIn, Paging], refused(5.0));
    plant(&[EveryoneIn, Paging], refused(16.0));
    let returns = |fact, at_s| comes(fact, Purpose::BannedRejoin, at_s, Outcome::Finished);
    plant(&[], returns(Fact::Ban, 13.0));
    plant(&[Allowed], returns(Fact::Ban, 11.5));
    plant(&[Allowed], returns(Fact::Remove, 13.0));
}

#[test]
fn a_lost_join_excuses_refusals_from_the_rescue_until_the_next_join() {
    let refused = |scheduled_s| {
        move |history: &mut History| {
            let user = JOINER + 2;
            history.append(GROUPWIDE, super::join(user));
            history.snapshot(user, 10.0, 10.02, &[(GROUPWIDE, 16)]);
            history.record.answers.final_streams[0].slots.pop();
            history.record.visits.extend([
                visit(user, Purpose::SecondDevice, 10.0, Outcome::Finished),
                Visit { tenure: 1, ..visit(user, Purpose::Rejoin, 15.0, Outcome::Finished) },
                visit(user, Purpose::Reconnect, scheduled_s, Outcome::Refused),
            ]);
            rescue(history);
        }
    };
    plant(&[], refused(14.0));
    plant(&[EveryoneIn, Paging], refused(11.0));
    plant(&[EveryoneIn, Paging], refused(16.0));
}

#[test]
fn a_lack_of_sockets_excuses_a_tail_that_stands_still_and_no_gap() {
    let status = |kind, positions: &[u64]| {
        let mut history = History::sound();
        history.record.sockets_lacked = 1;
        history.read((JOINER, GROUPWIDE), kind, 1.0, positions, &[]);
        history.report().exit_status()
    };
    assert_eq!(status(ReadKind::LastingTail(Mode::Full, at(20.0)), &[11, 12]), 4);
    assert_eq!(status(TAIL, &[11, 12, 14]), 1);
}
