//! Entries under later keys, and certificates that an authority has made up.

use super::*;
use crate::keys::{certify, eve, replaced, thief};
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    let group = replaced();
    cases.honest("keys: a join, a certificate and a message under it", group.newest(3));
    cases.honest("keys: in a listed row", group.list(MapName::Roster, Hash::ZERO, 9));

    let own = eve(1).credential().unwrap();
    let others = Keyring::from(key("ben")).with_recovery([3; 16]).unwrap().replacement(0).unwrap();
    let (keys, unappointed) = (thief(1), thief(1).credential().unwrap());
    let forgeries = [
        ("for another key", Certificate { key: keys.signing().public(), ..*own }, &keys),
        ("of another user", *others.credential().unwrap(), &others),
        ("not appointed", Certificate { appointment: own.appointment, ..*unappointed }, &keys),
    ];
    let forced = |entry| {
        let mut group = group.clone();
        group.force(group.main(), entry, |_| {});
        group.newest(1)
    };
    let with = |signer, keys: &Keyring| {
        let mut entry = group.entry_under(&eve(1), message("forged"));
        entry.annex.signer = signer;
        forced(entry.signed(keys.signing(), group.group(), group.main()))
    };
    for (name, certificate, keys) in forgeries {
        let (user, certificate) = (id("eve"), Box::new(certificate));
        let carried = with(Signer::Certified(certificate.clone()), keys);
        cases.signed("Author", &format!("keys: carried, {name}"), carried);
        let entry =
            group.entry(&tenure_key(0), group.main(), Content::Certify { user, certificate });
        cases.signed("Author", &format!("keys: committed, {name}"), forced(entry));
    }
    cases.signed("Author", "keys: a later one with no certificate", with(Signer::First, &eve(1)));
    cases.signed(
        "Entry",
        "keys: appointed by a message",
        with(Signer::Appointing(RecoveryId::ZERO), &eve(0)),
    );
    let first = Signer::Certified(eve(0).certificate().unwrap().clone().into());
    cases.signed("Entry", "keys: the first with its certificate", with(first, &eve(0)));
    let entry = group.entry_under(&key("eve").into(), certify(&eve(2)));
    cases.signed("Author", "keys: committed by their user", forced(entry));
}
