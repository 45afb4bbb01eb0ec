//! False tail frames.

use std::sync::Arc;

use super::*;
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    full(cases);
    kept(cases);
    light(cases);
    tenures(cases);
}

/// Ada follows from [`early`], and gets the rest of `later`.
pub(super) fn following(later: &Authority, mode: TailMode) -> Exchange {
    early().open(Some(mode)).then(later.tail(later.main(), EARLY, mode))
}

fn full(cases: &mut Cases) {
    let (busy, mode) = (busy(), TailMode::Full);
    let (base, main) = (following(&busy, mode), busy.main());
    let mut relay = |lie, name, change: &dyn Fn(&mut Vec<Slot>)| {
        cases.relay(lie, name, &base, |it| it.slots(change))
    };
    relay("Head", "tail: a dropped slot", &|slots| drop(slots.remove(2)));
    relay("Head", "tail: the last slot dropped", &|slots| drop(slots.pop()));
    relay("Head", "tail: a repeated slot", &|slots| slots.insert(2, slots[2].clone()));
    relay("Head", "tail: an altered message", &|slots| {
        entry_of(&mut slots[2]).content = message("worst")
    });
    relay("Settings", "tail: an altered setting", &|slots| {
        entry_of(&mut slots[1]).content = Content::Set(Setting::Topic("other".into()))
    });
    relay("Withheld", "tail: withheld with no purge", &|slots| {
        slots[2] = busy.wide().withheld(17, 99).unwrap()
    });
    relay("Withheld", "tail: withheld under another's purge", &|slots| {
        slots[2] = busy.wide().withheld(17, 20).unwrap()
    });
    relay("Range", "tail: a step with no slots", &|slots| slots.clear());
    cases.relay("Head", "tail: a gap", &base, |it| *it.last() = busy.tail(main, 21, mode));
    cases.relay("Head", "tail: a head with no steps", &base, |it| it.steps().clear());
    cases.relay("Signature", "tail: another signer", &base, |it| it.sign(&key("home")));
    cases.relay("OtherRequest", "tail: a snapshot's statement", &base, |it| {
        let statement = crate::targets::statement_of(busy.newest(0).last()).unwrap().clone();
        *crate::targets::statement_of(it.last()).unwrap() = statement;
    });
    cases.relay("Skipped", "tail: a skip in a full tail", &base, |it| {
        *it.steps() = busy.wide().steps(EARLY, TailMode::Messages)
    });
    let replayed = base.clone().then(busy.tail(main, EARLY, mode));
    cases.relay("Link.Time", "tail: a frame repeated", &replayed, |_| {});
    let stale = base.clone().then(early().tail(main, EARLY, mode));
    cases.relay("Head", "tail: an old empty frame", &stale, |_| {});

    let mut forced = |lie, name, author, content, effect: fn(&mut State)| {
        let mut group = early();
        let entry = Entry { author: id(author), ..group.entry(&key("olga"), main, content) };
        group.force(main, entry, effect);
        cases.signed(lie, name, following(&group, mode));
    };
    forced("Author", "tail: a forged entry", "ben", message("forged"), |_| {});
    forced("Settings", "tail: a setting with no effect", "olga", set_key("a", "b"), |_| {});
    forced("Settings", "tail: a setting with no entry", "olga", Content::Leave, |state| {
        Arc::make_mut(&mut state.settings).keys_open = true
    });
}

/// What a relay can do with a message that it kept, short of a lie.
fn kept(cases: &mut Cases) {
    let busy = busy();
    let mut restored = following(&busy, TailMode::Full);
    restored.slots(|slots| slots[3] = busy.wide().slots[18].clone());
    cases.honest("tail: a message and its purge in one frame", restored);
    let mut unpurged = following(&busy, TailMode::Heads);
    let message = Step::Slots(Slots::from_iter([&busy.wide().slots[18]]));
    unpurged.steps().splice(2.., [busy.wide().skip(17..18), message, busy.wide().skip(19..22)]);
    cases.honest("heads: a message whose purge is skipped", unpurged);
}

#[test]
fn a_tail_delivers_no_text_that_is_purged_under_its_head() {
    let update = |name| CASES.iter().find(|case| case.name == name).unwrap().read().0[1].clone();
    assert_eq!(update("tail: a message and its purge in one frame"), update("tail: Full"));
    assert_eq!(update("heads: a message whose purge is skipped"), update("tail: Heads"));
}

fn light(cases: &mut Cases) {
    let busy = busy();
    let (stream, base) = (busy.wide(), following(&busy, TailMode::Messages));
    fn skip(it: &mut Exchange, step: usize) -> &mut Skip {
        let Step::Skip(skip) = &mut it.steps()[step] else { unreachable!() };
        skip
    }
    fn header(it: &mut Exchange, step: usize) -> &mut Header {
        let Last::Header(header) = &mut skip(it, step).last else { unreachable!() };
        header
    }
    cases.relay("Skipped", "light tail: a skipped message", &base, |it| {
        it.steps().truncate(3);
        it.steps().extend([Step::Slots(stream.span(20..21).slots), stream.skip(21..22)]);
    });
    cases.relay("Head", "light tail: skipped messages, left uncounted", &base, |it| {
        it.steps().splice(2.., [stream.skip(19..20), stream.skip(20..22)]);
        header(it, 3).messages -= 2 + (1 << 40);
    });
    cases.relay("Skipped", "light tail: a skipped purge", &base, |it| {
        it.steps().truncate(2);
        it.steps().extend([stream.skip(19..21), Step::Slots(stream.span(21..22).slots)]);
    });
    cases.relay("Skipped", "light tail: messages skipped up to the head's bare id", &base, |it| {
        it.steps().splice(2.., [Step::Skip(stream.pass(19..22, false))]);
    });
    cases.relay("Skipped", "light tail: a skipped change of settings", &base, |it| {
        it.steps().splice(..2, [stream.skip(EARLY..17), Step::Slots(stream.span(17..19).slots)]);
    });
    cases.relay("Link.Roots", "light tail: another count", &base, |it| {
        skip(it, 0).changes = vec![RootChange::Roster { root: JUNK, members: 1 }]
    });
    cases.relay("Head", "light tail: another stream's header", &base, |it| {
        header(it, 0).stream = busy.circle()
    });
    let (mut all_maps, Roots { roster: root, members, bans, invites, .. }) =
        (base.clone(), *stream.tips[20].roots());
    skip(&mut all_maps, 2).changes = vec![
        RootChange::Roster { root, members },
        RootChange::Bans(bans),
        RootChange::Invites(invites),
    ];
    cases.honest("light tail: a skip that lists roots which it did not change", all_maps);

    let base = following(&busy, TailMode::Heads);
    cases.relay("Link.Peaks", "heads: another subtree", &base, |it| skip(it, 2).subtrees[0] = JUNK);
    let mut signed = |lie, name, change: fn(&mut Header)| {
        cases.authority(lie, name, &base, |it| {
            change(header(it, 2));
            it.statement().heads[0] = header(it, 2).head();
        })
    };
    signed("Link.Peaks", "heads: going back", |header| header.position = EARLY - 1);
    signed("Link.Time", "heads: time falls", |header| header.time = 0);
    signed("Skipped", "heads: the count of messages falls", |header| header.messages = 0);
    let mut fork = founded(Policy::SinceJoin);
    (2..40).for_each(|_| _ = fork.post("olga", message("another history")));
    cases.signed("Link.Peaks", "heads: a fork", following(&fork, TailMode::Heads));
}

fn tenures(cases: &mut Cases) {
    let (moved, main) = (handed_off(), early().main());
    let news = Frame::Chain(moved.chain.part(1, None));
    let past_seal = |mode| following(&sealed(), mode).then(news.clone());
    let (full, heads) = (TailMode::Full, TailMode::Heads);
    let beyond = |mode| past_seal(mode).then(moved.tail(main, EARLY + 1, mode));
    cases.former("Tenure", "tail: commits beyond the seal", beyond(full));
    cases.former("Tenure", "heads: a skip beyond the seal", beyond(heads));
    let empty = past_seal(full).then(sealed().tail(main, EARLY + 1, full));
    cases.former("Tenure", "tail: an empty frame at the seal", empty);
    let mut unsealed = early();
    (0..2).for_each(|_| _ = unsealed.post("olga", message("as if never sealed")));
    let carried_on = past_seal(heads).then(unsealed.tail(main, EARLY + 1, heads));
    cases.former("Link.Peaks", "heads: a skip as if there were no seal", carried_on);
    let (mut back, mut skip) = (beyond(heads), moved.wide().pass(EARLY + 1..EARLY + 2, true));
    let header = Header { tenure: 0, ..moved.wide().headers[EARLY as usize + 1] };
    skip.last = Last::Header(header.into());
    (*back.steps(), back.statement().heads[0]) = (vec![Step::Skip(skip)], header.head());
    cases.former("Tenure", "heads: a skip back into the old tenure", back);
    cases.signed("Tenure", "tail: a tenure beyond the chain", following(&moved, full));

    let mut forged = sealed();
    forged.release("olga");
    forged.force(main, forged.entry(&key("olga"), main, Content::Leave), |state| {
        let settings = Arc::make_mut(&mut state.settings);
        (settings.seal, settings.name) = (Some(EARLY + 1), "Taken".into());
    });
    let mut posing = past_seal(heads).then(forged.tail(main, EARLY + 1, heads));
    *posing.steps() = vec![forged.wide().skip(EARLY + 1..EARLY + 2)];
    cases.former("Skipped", "heads: a skip whose settings pose as a seal", posing);
}
