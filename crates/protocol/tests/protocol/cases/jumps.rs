//! Streams whose positions have jumped.

use std::sync::Arc;

use guildhall_protocol::limits::{JUMP_POSITIONS, JUMPS_MAX};

use super::tails::following;
use super::*;
use crate::story::*;

/// What the first jump of [`jumped`] adds, and half of what both do.
const FAR: u64 = JUMP_POSITIONS.start;

/// [`early`], after two unclean stops.
fn jumped() -> Authority {
    let mut group = early();
    group.post("tenure 0", Content::Jump { position: FAR + 15 });
    group.post("ada", message("purged by 20")); // 16
    group.post("olga", Content::Set(Setting::Topic("purged singly by 22".into()))); // 17
    group.post("tenure 0", Content::Jump { position: 2 * FAR + 18 });
    group.post("ada", message("retracted by 21")); // 19
    group.post("olga", Content::Purge { ranges: vec![14..15, FAR + 15..FAR + 17] }); // 20
    let Content::Retract { salt_hash, .. } = group.retraction(19) else { unreachable!() };
    group.post("ada", Content::Retract { position: 2 * FAR + 19, salt_hash }); // 21
    group.post("olga", purge(FAR + 17..FAR + 18)); // 22
    group
}

/// [`early`] and then `content`, whatever the fold says, with these `jumps` in the settings.
fn forced(author: &str, content: Content, jumps: &[(u64, u64)]) -> Authority {
    let mut group = early();
    let jumps = jumps.iter().map(|&(index, position)| Jump { index, position }).collect();
    let entry = group.entry(&key(author), group.main(), content);
    group.force(group.main(), entry, |state| Arc::make_mut(&mut state.settings).jumps = jumps);
    group
}

pub(super) fn add(cases: &mut Cases) {
    let group = jumped();
    cases.honest("jump: a page across two", group.newest(50));
    cases.honest("jump: a page before its purge", group.read(group.main(), 14, 3));
    cases.honest("jump: a head from before", group.resume(early().wide().header().head()));
    for mode in [TailMode::Full, TailMode::Messages, TailMode::Heads] {
        cases.honest(&format!("jump: in a tail in mode {mode:?}"), following(&group, mode));
    }
    let mut old = founded_in(FORMAT_1, Policy::Full);
    old.join("ada");
    old.format = FORMAT_4;
    old.post("tenure 0", Content::Jump { position: FAR + 3 });
    cases.honest("jump: in a stream of format 1", old.newest(50));

    let receipt = |offsets: Vec<u64>| {
        let mut exchange = jumped().submit(vec![message("again")]);
        exchange.statement().verdicts.push(Verdict::Offsets(offsets));
        exchange.sign(&tenure_key(0));
        exchange
    };
    cases.honest("jump: a receipt", receipt(vec![2 * FAR]));
    cases.signed("Shape", "jump: more offsets than receipts", receipt(vec![2 * FAR; 2]));
    cases.signed("Receipt", "jump: an offset past the loss number", receipt(vec![1 << 40]));

    let jump = |by| Content::Jump { position: EARLY + by };
    let mut lying = |lies: [&'static str; 2], name: &str, group: Authority| {
        cases.signed(lies[0], &format!("jump: {name}"), group.newest(2));
        cases.signed(
            lies[1],
            &format!("jump: {name}, in a tail"),
            following(&group, TailMode::Full),
        );
    };
    let listed = |by| [(EARLY, EARLY + by)];
    lying(["Settings", "Entry"], "too short", forced("tenure 0", jump(FAR - 1), &listed(FAR - 1)));
    lying(["Settings", "Entry"], "too long", forced("tenure 0", jump(3 * FAR), &listed(3 * FAR)));
    lying(["Author"; 2], "by a member", forced("olga", jump(FAR), &listed(FAR)));
    lying(["Seal", "Settings"], "that is not listed", forced("tenure 0", jump(FAR), &[]));
    lying(["Settings"; 2], "listed elsewhere", forced("tenure 0", jump(FAR), &listed(2 * FAR)));
    lying(["Settings"; 2], "with no slot", forced("olga", set_key("icon", "none"), &listed(FAR)));
}

#[test]
fn an_entry_that_names_a_position_which_a_jump_has_passed_over_is_refused() {
    let mut group = jumped();
    let main = group.main();
    assert_eq!(group.wide().state().settings.topic, "");
    let stale = group.entry(&key("ada"), main, group.retraction(16));
    assert_eq!(group.commit(main, stale), Err(Refusal::NoSuchTarget));
    for passed in [15..16, 14..16, 14..FAR + 16, FAR + 14..FAR + 16, FAR + 17..FAR + 19] {
        let entry = group.entry(&key("olga"), main, purge(passed));
        assert_eq!(group.commit(main, entry), Err(Refusal::NoSuchTarget));
    }
}

#[test]
fn a_stream_takes_its_most_jumps_within_one_loss_number_and_no_more() {
    let mut group = founded(Policy::Full);
    let mut ledger =
        Ledger::restore(group.wide().tip().clone(), group.wide().state().clone()).unwrap();
    let mut jump = |by: u64| {
        let position = ledger.next_position(&group.chain).unwrap() + by;
        group.time += 1;
        let entry = group.entry(&tenure_key(0), group.main(), Content::Jump { position });
        let hashes = entry.hashes(group.group(), group.main());
        ledger.commit(&group.chain, entry, &hashes, group.time, None).map(|_| position)
    };
    assert_eq!([FAR - 1, 3 * FAR].map(&mut jump), [Err(Refusal::Misplaced); 2]);
    let last = (0..JUMPS_MAX).map(|_| jump(3 * FAR - 1).unwrap()).last().unwrap();
    assert_eq!((loss_of(last + (1 << 37)), jump(FAR)), (0, Err(Refusal::Misplaced)));
}
