use std::iter::repeat_n;

use guildhall_machine::Command;
use guildhall_machine::history::{Reach, Reader};
use guildhall_protocol::limits::{
    CIRCLES_MAX, DEADLINE_S_MAX, ENTRIES_MAX, MESSAGE_BYTES_MAX, PURGE_RANGES_MAX,
};
use guildhall_protocol::{Content, InviteTerms, ROWS_WALKED, Role, Setting, Signature, Time};

use super::rig::*;
use super::{KIB, MIB};

#[test]
fn the_largest_messages_are_written_and_read_in_bounded_memory() {
    let mut rig = Rig::new();
    let stream = rig.group_wide();
    let cost = rig.measure("120 MiB in requests of 1 MiB", |rig| {
        (0..128)
            .for_each(|_| rig.write(stream, repeat_n((owner(), message(MESSAGE_BYTES_MAX)), 16)));
        rig.checkpoint();
    });
    assert!(cost.peak < 128 * MIB && cost.kept < MIB as i64);

    let cost = rig.measure("a page of them", |rig| {
        let held = rig.stream(stream);
        let reader = Reader::new(&held, &rig.state.archive, Reach::Bulk);
        assert_eq!(reader.slots(64..2000, MIB as usize).unwrap().count(), 17);
    });
    assert!(cost.peak < 12 * MIB);
}

#[test]
fn the_receipt_for_a_retry_costs_its_own_slot_and_not_its_block() {
    let mut rig = Rig::new();
    let stream = rig.group_wide();
    rig.write(stream, repeat_n((owner(), message(MESSAGE_BYTES_MAX)), 50));
    rig.write(stream, [(owner(), message(1))]);
    let held = rig.stream(stream);
    let cost = rig.measure("256 retries behind 3 MiB", |rig| {
        let reader = Reader::new(&held, &rig.state.archive, Reach::Bulk);
        (0..ENTRIES_MAX)
            .for_each(|_| assert_eq!(reader.header(held.size() - 1).unwrap(), *held.head()));
    });
    assert!(cost.work < 16 * MIB);
}

#[test]
fn a_request_full_of_the_largest_purges_is_one_bounded_step() {
    const RANGES: u64 = (ENTRIES_MAX * PURGE_RANGES_MAX) as u64;
    let mut rig = Rig::new();
    let stream = rig.group_wide();
    rig.write(stream, repeat_n((owner(), message(1)), 4 * PURGE_RANGES_MAX));
    let ranges = (0..RANGES).map(|number| number % 256 * 4 + number / 256 % 3);
    let ranges = Vec::from_iter(ranges.map(|start| start..start + 1));
    let purges = ranges.chunks(PURGE_RANGES_MAX).map(|it| Content::Purge { ranges: it.to_vec() });
    let cost = rig.measure("256 purges", |rig| rig.write(stream, purges.map(|it| (owner(), it))));
    assert!(cost.peak < 8 * MIB && cost.work < 32 * MIB);
}

#[test]
fn a_kick_from_the_most_circles_is_one_bounded_step() {
    let mut rig = Rig::new();
    rig.admit(1..2);
    (0..CIRCLES_MAX).for_each(|_| _ = rig.circle(user(1)));
    rig.checkpoint();
    let kick = (owner(), Content::Kick { user: user(1) });
    let cost = rig.measure("the kick", |rig| rig.write(rig.group_wide(), [kick]));
    assert!(cost.peak < 8 * KIB * CIRCLES_MAX as u64 && cost.work < 24 * MIB);
}

#[test]
fn no_entry_walks_a_map_whether_it_is_committed_or_refused() {
    const MEMBERS: u32 = 300;
    let mut rig = Rig::new();
    rig.admit(1..MEMBERS);
    let (wide, circle) = (rig.group_wide(), rig.circle(user(1)));
    let terms = InviteTerms { expires: Time::MAX, uses: None };
    let invite = |key| Content::Invite { key, terms };
    let join = Content::Join { invite: user(0), proof: Signature::ZERO, profile: <_>::default() };
    rig.write(circle, [(user(1), invite(user(0)))]);
    rig.write(circle, (2..MEMBERS).map(|number| (user(number), join.clone())));
    let (other, role) = (user(9), Role::Moderator);
    let refused = [
        join.clone(),
        Content::Accept,
        Content::Decline,
        invite(other),
        Content::Revoke { key: user(0) },
        Content::Offer { user: other },
        Content::Kick { user: other },
        Content::Ban { user: other },
        Content::Unban { user: other },
        Content::SetRole { user: other, role },
        Content::Set(Setting::Name("mine".into())),
        Content::Purge { ranges: Vec::from_iter(Some(0..1)) },
        Content::PassOwnership { user: other, record: None },
    ];
    let before = ROWS_WALKED.get();
    for (stream, content) in
        [wide, circle].iter().flat_map(|it| refused.iter().map(move |c| (*it, c)))
    {
        assert!(rig.refusal(stream, user(5), content.clone()).is_some(), "{content:?}");
    }
    rig.write(circle, [(user(1), Content::SetRole { user: other, role }), (user(5), message(1))]);
    // Each of these has the circle pass on: to its moderator, and then to its earliest members.
    rig.write(circle, [(user(1), Content::Leave), (other, Content::Leave)]);
    rig.write(wide, [(owner(), Content::Ban { user: user(2) }), (user(3), Content::Leave)]);
    assert_eq!(ROWS_WALKED.get() - before, 0);
    let roster = rig.stream(circle).state().roster.clone();
    let owners = roster.iter().filter(|(_, it)| it.role == Role::Owner).map(|(user, _)| user);
    assert_eq!(Vec::from_iter(owners), [user(4)]);
    assert_eq!(ROWS_WALKED.get() - before, roster.len());
}

#[test]
fn circles_that_are_left_just_short_of_a_full_block_hold_little_memory() {
    let mut rig = Rig::new();
    let circles = Vec::from_iter((0..16).map(|_| rig.circle(owner())));
    let cost = rig.measure("16 circles of 3.6 MiB", |rig| {
        for circle in &circles {
            rig.write(*circle, repeat_n((owner(), message(MESSAGE_BYTES_MAX)), 60));
        }
        rig.checkpoint();
    });
    assert!(cost.kept < 512 * KIB as i64);
    let cost = rig.measure("a small message in each", |rig| {
        circles.iter().for_each(|circle| rig.write(*circle, [(owner(), message(1))]));
        rig.checkpoint();
    });
    assert!(cost.written < 64 * KIB);
}

#[test]
fn an_idle_stream_does_not_keep_its_retry_index() {
    let mut rig = Rig::new();
    let (busy, other) = (rig.circle(owner()), rig.group_wide());
    let cost = rig.measure("50,000 messages, a quarter of an hour later", |rig| {
        rig.write(busy, repeat_n((owner(), message(1)), 50_000));
        rig.checkpoint();
        rig.now += 900;
        rig.write(other, [(owner(), message(1))]);
        rig.checkpoint();
    });
    assert!(cost.kept < 256 * KIB as i64);
}

#[test]
fn circles_that_were_made_and_left_leave_nothing_in_memory_or_in_the_store() {
    let mut rig = Rig::new();
    let round = |rig: &mut Rig| {
        for _ in 0..CIRCLES_MAX {
            let circle = rig.circle(owner());
            rig.write(circle, [(owner(), Content::Leave)]);
        }
        rig.checkpoint();
        rig.now += DEADLINE_S_MAX + 1;
        for circles in
            rig.view().groups[&rig.id].spent_circles(&guildhall_machine::LogTime::certain(rig.now))
        {
            rig.apply(&Command::Sweep { tenure: rig.id, circles });
        }
        rig.checkpoint();
    };
    (0..2).for_each(|_| round(&mut rig));
    let cost = rig.measure("8,192 more circles", |rig| (0..8).for_each(|_| round(rig)));
    assert!(cost.peak < 16 * MIB && cost.kept < 64 * KIB as i64);
    // The root, the log's beginning, the tenure and the group-wide stream, each stored twice.
    assert_eq!(rig.state.archive.store.spaces().len(), 2 * 4);
    rig.restart();
    assert_eq!(rig.view().groups[&rig.id].streams.len(), 1);
}
