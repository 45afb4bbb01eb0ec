//! Names and topics that have been purged, and those that are only said to be.

use std::sync::Arc;

use super::tails::following;
use super::*;
use crate::story::*;

/// Cy's join in [`early`].
const JOINED: u64 = 12;

pub(super) fn add(cases: &mut Cases) {
    slots(cases);
    state(cases);
}

fn topic(text: &str) -> Content {
    Content::Set(Setting::Topic(text.into()))
}

fn slots(cases: &mut Cases) {
    let mut group = early();
    let whole = group.read(group.main(), JOINED, 2);
    cases.relay("Link.Text", "name: stripped with no purge named", &whole, |it| {
        it.slots(|slots| *entry_of(&mut slots[0]) = slots[0].entry().unwrap().stripped().unwrap());
    });
    cases.authority("Withheld", "name: stripped by a purge of something else", &whole, |it| {
        it.slots(|slots| slots[0] = slots[0].stripped(13).unwrap());
        it.sign_pages();
    });
    cases.relay("Head", "name: changed", &whole, |it| {
        it.slots(|slots| {
            let Content::Join { profile, .. } = &mut entry_of(&mut slots[0]).content else {
                panic!()
            };
            profile.name = "other".into();
        });
    });

    let mut retracted = group.clone();
    retracted.post("cy", retracted.retraction(JOINED));
    cases.honest("name: retracted", retracted.read(group.main(), JOINED, 2));
    group.post("cy", Content::Leave);
    group.post("olga", purge(JOINED..EARLY));
    let purged = group.read(group.main(), JOINED, 2);
    cases.honest("name: purged in a range once its member has left", purged.clone());
    cases.relay("Pages", "name: put back", &purged, |it| {
        it.slots(|slots| slots[0] = group.wide().slots[JOINED as usize].clone());
    });
    cases.relay("Entry", "name: invented beside its hash", &purged, |it| {
        it.slots(|slots| {
            let Slot::Stripped { entry, .. } = &mut slots[0] else { panic!("not stripped") };
            let Content::Join { profile, .. } = &mut entry.content else { panic!("no join") };
            profile.name = "other".into();
        });
    });

    let mut old = founded_in(FORMAT_2, Policy::Full);
    old.join("ada");
    old.post("olga", purge(2..3));
    assert_eq!(old.wide().served(2), old.wide().slots[2]);
    cases.honest("name: of format 2, which no purge takes", old.newest(2));

    let mut group = early();
    group.post("olga", topic("purged by 16"));
    group.post("olga", purge(EARLY..EARLY + 1));
    for mode in [TailMode::Full, TailMode::Heads] {
        cases.honest(
            &format!("name: a topic and its purge in a tail: {mode:?}"),
            following(&group, mode),
        );
    }
    group.post("olga", topic("spared by 18"));
    group.post("olga", purge(0..EARLY + 3));
    cases.honest("name: in use, and spared by a range", group.newest(9));
}

fn state(cases: &mut Cases) {
    let group = early();
    let strip = |tokens: &mut MapProof<Member>| {
        for token in &mut tokens.0 {
            if let Token::Leaf(_, row) = token {
                row.strip();
            }
        }
    };
    cases.relay("Membership", "name: missing from the reader's row", &group.open(None), |it| {
        strip(&mut it.part().membership);
    });
    let listing = group.list(MapName::Roster, Hash::ZERO, 9);
    cases.relay("Rows", "name: missing from a listed row", &listing, |it| {
        let Frame::Listing { rows: Listing::Roster(rows), .. } = it.last() else { panic!() };
        strip(rows);
    });
    cases.relay("Settings", "name: missing from the settings", &group.open(None), |it| {
        let settings = Arc::make_mut(&mut it.part().settings);
        let creation = group.wide().slots[0].entry().unwrap().stripped().unwrap();
        settings.name.clear();
        settings.namings[0] = creation.annex.covers[0].map(|cover| Naming { position: 0, cover });
    });
}
