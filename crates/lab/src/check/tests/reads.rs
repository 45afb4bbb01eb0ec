//! Wrong answers that take more than one stream, or more than a run's last slot, to see.

use super::history::{CIRCLE, GROUPWIDE, History, INVITE, JOINER, TAIL, at, id, join};
use super::{Gate::*, plant};
use crate::record::*;

/// The circle takes a message at 7 s, and only then removes the member who was banned at 6 s.
fn remove_late(history: &mut History) {
    history.record.answers.final_streams[CIRCLE as usize].slots.pop();
    history.write(CIRCLE, 7.0, Motive::Traffic, Fact::Message);
    history.append(CIRCLE, Fact::Removal(history.banned));
}

#[test]
fn a_circle_that_outlasts_a_ban_from_the_group_is_caught_and_so_is_each_read() {
    let examples = plant(&[Allowed], remove_late);
    assert!(matches!(&examples[..], [one] if one.contains("stayed in stream 1")), "{examples:?}");
    let examples = plant(&[Allowed], |history| {
        remove_late(history);
        history.read((history.banned, CIRCLE), TAIL, 0.0, &[10, 11, 12], &[]);
    });
    assert!(examples[1].contains("reached someone out of its group"), "{examples:?}");
}

#[test]
fn a_ban_from_the_group_ends_reads_of_a_circle_whose_removal_nobody_has_seen() {
    let page = |began_s| {
        move |history: &mut History| {
            history.read((history.banned, CIRCLE), ReadKind::Page, began_s, &[10], &[])
        }
    };
    plant(&[], page(5.0));
    plant(&[Allowed], page(7.0));
    plant(&[], |history| history.read((history.banned, CIRCLE), TAIL, 0.0, &[10, 11], &[]));
}

#[test]
fn a_tail_or_a_screen_asked_for_after_a_ban_is_caught() {
    plant(&[Allowed], |history| history.run(history.banned, TAIL, 7.0, 12..15, &[]));
    plant(&[Allowed], |history| {
        history.run(history.banned, ReadKind::Screen(Mode::Full, 2), 7.0, 12..14, &[])
    });
}

#[test]
fn a_snapshot_whose_circle_holds_someone_out_of_the_group_is_not_one_cut() {
    let cut = |circle_head| {
        move |history: &mut History| {
            history.snapshot(history.owner, 5.9, 6.1, &[(GROUPWIDE, 14), (CIRCLE, circle_head)])
        }
    };
    plant(&[], cut(11));
    plant(&[Atomic], cut(10));
    plant(&[Atomic], |history| {
        history.append(CIRCLE, join(JOINER));
        history.snapshot(history.owner, 0.5, 20.0, &[(GROUPWIDE, 9), (CIRCLE, 12)]);
    });
}

#[test]
fn a_snapshot_with_a_commit_has_all_that_was_saved_before_it_was_sent() {
    plant(&[Atomic], |history| {
        history.record.answers.writes[1].motive = Motive::Traffic;
        history.snapshot(history.owner, 1.5, 3.5, &[(GROUPWIDE, 12), (CIRCLE, 9)]);
    });
}

#[test]
fn fold_compares_every_root_and_the_whole_row() {
    fn view(history: &mut History) -> &mut View {
        &mut history.record.answers.snapshots[2].views[0]
    }
    plant(&[Fold], |history| view(history).values.roster ^= 1);
    plant(&[Fold], |history| view(history).values.bans ^= 1);
    plant(&[Fold], |history| view(history).values.invites ^= 1);
    plant(&[Fold], |history| view(history).row ^= 1);
}

#[test]
fn a_false_or_old_roster_is_caught() {
    let list = |began_s, flip| {
        move |history: &mut History| {
            let View { head, head_id, values, .. } = history.view(JOINER, GROUPWIDE, 12);
            let (began, received, roster) = (at(began_s), at(began_s + 0.1), values.roster ^ flip);
            let (reader, stream) = (JOINER, GROUPWIDE);
            let listing = Listing { reader, stream, began, received, head, head_id, roster };
            history.record.answers.listings.push(listing);
        }
    };
    plant(&[], list(3.5, 0));
    plant(&[Fold], list(3.5, 1));
    plant(&[Atomic], list(5.0, 0));
}

#[test]
fn a_forbidden_or_false_preview_is_caught() {
    let look = |extra| {
        move |history: &mut History| {
            let View { head, head_id, values, .. } = history.view(JOINER, GROUPWIDE, 12);
            let (began, received, members) = (at(3.5), at(3.6), values.members + extra);
            let (reader, stream) = (JOINER + 2, GROUPWIDE);
            let preview = guildhall_judge::record::Preview {
                reader,
                stream,
                began,
                received,
                head,
                head_id,
                members,
            };
            history.record.answers.previews.push(preview);
        }
    };
    plant(&[Allowed], look(0));
    plant(&[Fold, Allowed], look(1));
}

#[test]
fn a_false_id_in_the_middle_of_a_run_is_caught() {
    plant(&[NoFork], |history| history.record.answers.runs[1].id_sum ^= 1);
}

#[test]
fn a_page_obeys_the_purge_under_its_own_head() {
    let page = |head| {
        move |history: &mut History| {
            history.run(history.owner, ReadKind::Window { head, asked: 2 }, 3.9, 5..7, &[])
        }
    };
    plant(&[], page(12));
    plant(&[Withheld], page(13));
}

#[test]
fn a_join_by_a_revoked_expired_or_unknown_invite_is_caught() {
    plant(&[], |history| _ = history.append(GROUPWIDE, join(JOINER + 2)));
    plant(&[Allowed], |history| {
        history.append(GROUPWIDE, Fact::Revoke(digest(&INVITE)));
        history.append(GROUPWIDE, join(JOINER + 2));
    });
    plant(&[Allowed], |history| {
        history.append(GROUPWIDE, join(JOINER + 2));
        history.record.answers.final_streams[0].slots.last_mut().unwrap().time = 101;
    });
}

#[test]
fn an_invite_dies_with_its_makers_right_and_a_circle_takes_consent() {
    plant(&[Allowed], |history| {
        history.append(GROUPWIDE, Fact::SetRole(history.owner, Role::Member));
        history.append(GROUPWIDE, Fact::SetRole(history.owner, Role::Moderator));
        history.append(GROUPWIDE, join(JOINER + 2));
    });
    let enter = |facts: Vec<Fact>| {
        move |history: &mut History| {
            facts.into_iter().for_each(|fact| _ = history.append(CIRCLE, fact))
        }
    };
    let maker = History::sound().plan.stream(CIRCLE).members[0];
    let (offer, accept) = (Fact::Offer { maker, user: JOINER }, Fact::Accept(JOINER));
    plant(&[], enter(vec![offer.clone(), accept.clone()]));
    plant(&[Allowed], enter(vec![offer, Fact::Decline(JOINER), accept]));
    plant(&[Allowed], enter(vec![Fact::Add(JOINER)]));
}

#[test]
fn an_entry_that_was_refused_and_saved_is_caught() {
    plant(&[Once], |history| history.record.answers.writes[3].answer = Answer::Refused);
}

#[test]
fn only_what_gave_a_right_and_holds_no_text_may_come_from_below_a_floor() {
    let send = |fact: Fact, has_text| {
        move |history: &mut History| {
            let position = history.append(CIRCLE, fact);
            let warrants = vec![(id(CIRCLE, position).into(), has_text)];
            let disclosure = Disclosure { users: vec![JOINER], warrants, ..Disclosure::default() };
            history.record.answers.disclosures.push(disclosure);
        }
    };
    let strict = || Fact::Set(Setting::FullHistory(false));
    plant(&[Fold], send(strict(), false));
    plant(&[Fold, Allowed], send(strict(), true));
    plant(&[Fold, Allowed], send(Fact::Set(Setting::Topic(1)), false));
}

#[test]
fn text_may_be_sent_only_for_someone_who_could_read_it() {
    let send = |users: Vec<UserNumber>| {
        move |history: &mut History| {
            let entries = vec![id(CIRCLE, 10).into()];
            let disclosure = Disclosure { users, entries, ..Disclosure::default() };
            history.record.answers.disclosures.push(disclosure);
        }
    };
    plant(&[], send(vec![JOINER, History::sound().owner]));
    plant(&[Allowed], send(vec![JOINER]));
}

#[test]
fn only_an_answer_to_offers_may_name_a_circle_and_only_to_whoever_has_had_one() {
    let maker = History::sound().plan.stream(CIRCLE).members[0];
    let name = |user, are_offers| {
        move |history: &mut History| {
            history.append(CIRCLE, Fact::Offer { maker, user });
            let sighting = &mut history.record.answers.sightings[0];
            (sighting.reader, sighting.at, sighting.are_offers) = (JOINER, at(100.0), are_offers);
        }
    };
    plant(&[], name(JOINER, true));
    plant(&[Hidden], name(JOINER, false));
    plant(&[Hidden], name(JOINER + 1, true));
}
