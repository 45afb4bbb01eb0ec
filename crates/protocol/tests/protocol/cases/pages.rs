//! False slots, false entries and false reasons for withholding.

use super::*;
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    slots(cases);
    ranges(cases);
    withheld(cases);
    put_back(cases);
    entries(cases);
}

fn slots(cases: &mut Cases) {
    let group = early();
    // A key, a withheld message, a message.
    let base = group.read(group.main(), 6, 3);
    let mut relay = |lie, name, change: &dyn Fn(&mut Vec<Slot>)| {
        cases.relay(lie, name, &base, |it| it.slots(change))
    };
    relay("Head", "page: a dropped slot", &|slots| drop(slots.remove(1)));
    relay("Head", "page: a repeated slot", &|slots| slots.insert(1, slots[1].clone()));
    relay("Link.Time", "page: slots swapped", &|slots| slots.swap(1, 2));
    relay("Head", "page: an altered message", &|slots| {
        entry_of(&mut slots[2]).content = message("jello")
    });
    relay("Head", "page: another author", &|slots| {
        let entry = entry_of(&mut slots[2]);
        let Entry { salt, deadline, content, .. } = entry.clone();
        *entry = Entry::sign(&key("cy"), group.group(), group.main(), salt, deadline, content);
    });
    relay("Head", "page: an altered withheld slot", &|slots| {
        let Slot::Withheld { entry, .. } = &mut slots[1] else { unreachable!() };
        *entry = JUNK;
    });
    relay("Head", "page: a setting passed off as withheld", &|slots| {
        let hashes = entry_of(&mut slots[0]).hashes(group.group(), group.main());
        let EntryHashes { author, entry, .. } = hashes;
        slots[0] =
            Slot::Withheld { time: slots[0].time(), author, entry, changes: vec![], purge: 11 };
    });
    let change = |slot: &mut Slot| {
        let Slot::Full { changes, .. } = slot else { unreachable!() };
        changes.insert(0, RootChange::Bans(JUNK));
    };
    relay("Link.Roots", "page: a message that changes state", &|slots| change(&mut slots[2]));
    relay("Link.Roots", "page: changes out of order", &|slots| change(&mut slots[0]));
    relay("Range", "page: no slots", &|slots| slots.clear());
    cases.relay("Malformed", "page: a slot cut short", &base, |it| {
        let slots = &mut it.page().span.slots.0;
        slots.truncate(slots.len() - 1);
    });
    cases.relay("Head", "page: another closing", &base, |it| it.page().span.closing[0] = JUNK);
    cases.relay("Head", "page: another count of messages", &base, |it| {
        it.page().span.opening.messages += 1
    });
    cases.relay("Link.Peaks", "page: an opening with no peaks", &base, |it| {
        it.page().span.opening.peaks.clear()
    });
    cases.relay("Tenure", "page: a tenure beyond the chain", &base, |it| {
        it.page().span.opening.tenure = 1
    });
    cases.relay("Head", "page: beyond the head", &group.newest(1), |it| {
        *it.page() = busy().wide().page(EARLY - 1..EARLY + 1)
    });
}

fn ranges(cases: &mut Cases) {
    let group = early();
    let (forwards, backwards) = (group.read(group.main(), 0, 2), group.newest(2));
    let mut relay = |name, base, positions: Option<Positions>| {
        let page = positions.map(|positions| group.wide().page(positions));
        cases.relay("Range", name, base, |it| it.part().page = page)
    };
    relay("window: the first slot left out", &forwards, Some(FLOOR + 1..FLOOR + 2));
    relay("window: below the floor", &forwards, Some(FLOOR - 1..FLOOR + 1));
    relay("window: too many forwards", &forwards, Some(FLOOR..FLOOR + 3));
    relay("window: the newest slot left out", &backwards, Some(EARLY - 2..EARLY - 1));
    relay("window: too many backwards", &backwards, Some(EARLY - 3..EARLY));
    relay("window: no page", &backwards, None);
    let nothing = group.newest(0);
    relay("window: a page that was not asked for", &nothing, Some(EARLY - 1..EARLY));
}

fn withheld(cases: &mut Cases) {
    let group = early();
    let (main, circle) = (group.main(), group.circle());
    // Withholds one true message in the name of the commit at `purge`.
    let censored = |group: &Authority, id, position, purge| {
        let (stream, mut exchange) = (&group.streams[&id], group.read(id, position, 1));
        exchange.slots(|slots| slots[0] = stream.withheld(position, purge).unwrap());
        let proof = (purge < stream.size()).then(|| stream.span(purge..purge + 1));
        exchange.page().purges = proof.into_iter().collect();
        exchange
    };
    let mut relay = |name, exchange| cases.relay("Withheld", name, &exchange, |_| {});
    relay("withheld: no such purge", censored(&group, main, 8, 99));
    relay("withheld: a purge of other slots", censored(&group, main, 8, 13));
    relay("withheld: another message's retraction", censored(&group, main, 8, 11));
    relay("withheld: a message as the purge", censored(&group, main, 8, 14));
    relay("withheld: newer than the expiry", censored(&group, circle, 5, 6));
    let base = group.read(main, 7, 1);
    cases.relay("Withheld", "withheld: the purge left out", &base, |it| it.page().purges.clear());
    cases.relay("Shape", "withheld: more purges than slots", &base, |it| {
        it.page().purges.push(group.wide().span(13..14))
    });
    cases.relay("Head", "withheld: an invented purge", &group.read(main, 8, 1), |it| {
        let mut fork = group.clone();
        fork.post("olga", purge(8..9));
        it.slots(|slots| slots[0] = fork.wide().served(8));
        it.page().purges = vec![fork.wide().span(EARLY..EARLY + 1)];
    });

    let mut forced = |lie, name, author: &str, content, position| {
        let mut group = group.clone();
        group.force(main, group.entry(&key(author), main, content), |_| {});
        group.post("ada", message("later"));
        cases.signed(lie, name, censored(&group, main, position, EARLY));
    };
    let expire = |retention_s| Content::Expire { before: 9, retention_s };
    forced("Withheld", "withheld: retracted by another member", "ben", group.retraction(8), 8);
    forced("Withheld", "withheld: expired while young", "tenure 0", expire(3600), 8);
    forced("Entry", "withheld: expired with no retention", "tenure 0", expire(9), 8);
    forced("Withheld", "withheld: purged in advance", "olga", purge(16..17), 16);
    forced("Author", "withheld: expired by a member", "ben", expire(1), 8);
    let ranges = vec![14..15, 8..9];
    forced("Entry", "withheld: ranges out of order", "olga", Content::Purge { ranges }, 8);
}

fn put_back(cases: &mut Cases) {
    let group = early();
    let (main, kept) = (group.main(), &group.wide().slots[7]);
    let restore = |it: &mut Exchange| it.slots(|slots| slots[0] = kept.clone());
    cases.relay("Pages", "put back: purged text", &group.read(main, 7, 1), restore);
    cases.relay("Pages", "put back: beside its purge", &group.read(main, 7, 5), restore);
    let wants = vec![Want { stream: main, known: None, window: Window::newest(8) }];
    let open = group.exchange("ada", Operation::Open(Open { wants, ..Open::default() }));
    cases.relay("Pages", "put back: in a first screen", &open, restore);

    let mut short = group.read(main, 6, 2);
    *short.page() = group.wide().page(6..7);
    short.sign_pages();
    cases.relay("Pages", "put back: past the end of a short page", &short, |it| {
        it.page().span = group.wide().span(6..8);
        it.slots(|slots| slots[1] = kept.clone());
    });
    cases.authority("Pages", "pages: not signed for", &short, |it| it.statement().verdicts.clear());
}

fn entries(cases: &mut Cases) {
    let group = early();
    let (main, circle) = (group.main(), group.circle());
    let mut forced = |lie, name, entry| {
        let mut group = group.clone();
        group.force(main, entry, |_| {});
        cases.signed(lie, name, group.newest(1));
    };
    let by_ben = |stream, content| group.entry(&key("ben"), stream, content);
    let forged = Entry { author: id("olga"), ..by_ben(main, message("forged")) };
    forced("Author", "entry: forged", forged);
    forced("Author", "entry: moved from a circle", by_ben(circle, message("private")));
    let (author, signature) = crate::signatures::signed_by_nobody();
    let weak = Entry { author, signature, ..by_ben(main, message("anyone")) };
    forced("Author", "entry: by a key of small order", weak);
    let old = |stream, at: usize| group.streams[&stream].slots[at].entry().unwrap().clone();
    forced("Entry", "entry: replayed after its deadline", old(main, 7));
    let too_far = group.time + limits::DEADLINE_S_MAX + 1;
    let far = Entry::sign(&key("ben"), group.group(), main, [0; 16], too_far, message("far"));
    forced("Entry", "entry: a deadline too far ahead", far);
    forced("Entry", "entry: too large", by_ben(main, set_key(&"k".repeat(65), "")));
    forced("Entry", "entry: a second creation", by_ben(main, old(main, 0).content));
    let future = Entry { version: FORMAT_VERSION + 1, ..by_ben(main, message("next")) };
    forced("Malformed", "entry: a later version", future);

    let (mut group, other) = (group.clone(), StreamId(JUNK.0));
    let state = group.streams[&circle].state().clone();
    group.force(other, old(circle, 0), |copy| {
        *copy = state;
        copy.roster.update(&id("ada"), |ada| ada.joined = 0);
    });
    cases.signed("Entry", "entry: another circle's creation", group.read(other, 0, 1));
}
