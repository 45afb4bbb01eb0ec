//! The fold's rules for keys, against a thief who has Eve's first key.

use guildhall_protocol::*;

use crate::authority::*;
use crate::story::*;

/// Eve's keys with that number.
pub fn eve(number: u32) -> Keyring {
    keyring(1, number)
}

/// The same, by a recovery key of the thief's.
pub fn thief(number: u32) -> Keyring {
    keyring(2, number)
}

fn keyring(phrase: u8, number: u32) -> Keyring {
    let first = bare().with_recovery([phrase; 16]).unwrap();
    number.checked_sub(1).map_or(first.clone(), |highest| first.replacement(highest).unwrap())
}

fn bare() -> Keyring {
    key("eve").into()
}

pub fn certify(keys: &Keyring) -> Content {
    Content::Certify { user: keys.user(), certificate: keys.certificate().unwrap().clone().into() }
}

impl Authority {
    pub fn entry_under(&self, keys: &Keyring, content: Content) -> Entry {
        keys.sign_entry(self.entry(keys.first(), self.main(), content), self.group(), self.main())
    }

    pub fn under(&mut self, keys: &Keyring, content: Content) -> Result<(), Refusal> {
        self.commit(self.main(), self.entry_under(keys, content)).map(drop)
    }

    fn certify(&mut self, keys: &Keyring) -> Result<(), Refusal> {
        self.under(&tenure_key(0).into(), certify(keys))
    }
}

/// [`early`], and then Eve joins at 15, has her key replaced at 16, and writes at 17.
pub fn replaced() -> Authority {
    let mut group = joined(&eve(0));
    group.certify(&eve(1)).unwrap();
    group.under(&eve(1), message("under a later key")).unwrap();
    group
}

fn joined(keys: &Keyring) -> Authority {
    let mut group = early();
    group.under(keys, group.joining("eve")).unwrap();
    group
}

#[test]
fn a_recovery_key_costs_a_join_sixteen_bytes_and_no_signature() {
    let group = early();
    let [without, with] = [bare(), eve(0)].map(|keys| {
        let join = group.entry_under(&keys, group.joining("eve"));
        let hashes = join.hashes(group.group(), group.main());
        (encode(&join).len(), join.claims(group.group(), group.main(), &hashes).count())
    });
    assert_eq!((with, eve(0).credential()), ((without.0 + 16, 2), None));
}

#[test]
fn a_later_key_ends_earlier_ones_with_their_invites_and_the_home() {
    let mut group = joined(&eve(0));
    group.post("olga", Content::SetRole { user: id("eve"), role: Role::Moderator });
    let terms = InviteTerms { expires: Time::MAX, uses: None };
    group.under(&eve(0), Content::Invite { key: id("before"), terms }).unwrap();
    group.certify(&eve(2)).unwrap();
    group.under(&eve(2), Content::Invite { key: id("after"), terms }).unwrap();
    for old in [bare(), eve(0), eve(1), thief(2), thief(9)] {
        assert_eq!(group.under(&old, message("mine")), Err(Refusal::WrongKey(2)));
    }
    for stale in [eve(0), eve(1), eve(2), thief(0), thief(9)] {
        assert_eq!(group.certify(&stale), Err(Refusal::Misplaced));
    }
    let state = group.wide().state();
    let is_live = |name| state.live_invite(&id(name), group.time).is_some();
    assert_eq!(["before", "after"].map(is_live), [false, true]);
    let row = state.roster.get(&id("eve")).unwrap();
    assert_eq!((row.role, row.profile.home, row.keys), (Role::Moderator, None, eve(2).keys()));
}

#[test]
fn a_thief_gains_nothing_by_a_leave_a_kick_or_a_ban() {
    let user = id("eve");
    let ways: [&[(&str, Content)]; _] = [
        &[("eve", Content::Leave)],
        &[("olga", Content::Kick { user })],
        &[("olga", Content::Ban { user }), ("olga", Content::Unban { user })],
    ];
    for way in ways {
        let mut group = joined(&eve(0));
        way.iter().for_each(|(author, content)| _ = group.post(author, content.clone()));
        for stolen in [thief(0), thief(5)] {
            assert_eq!(group.under(&stolen, group.joining("eve")), Err(Refusal::WrongKey(0)));
        }
        for content in [group.joining("eve"), Content::SetName("eve".into()), Content::Leave] {
            group.under(&bare(), content).unwrap();
            assert_eq!(group.certify(&thief(5)), Err(Refusal::Misplaced));
        }
        group.certify(&eve(1)).unwrap();
        assert_eq!(group.under(&eve(0), group.joining("eve")), Err(Refusal::WrongKey(1)));
        group.under(&eve(3), group.joining("eve")).unwrap();
        assert_eq!(group.under(&eve(1), message("late")), Err(Refusal::WrongKey(3)));
    }
}

#[test]
fn the_first_recovery_key_that_is_added_stays_and_changes_nothing_else() {
    let mut group = joined(&bare());
    let row = |group: &Authority| group.wide().state().roster.get(&id("eve")).unwrap().clone();
    let before = row(&group);
    group.certify(&eve(0)).unwrap();
    assert_eq!(row(&group), Member { keys: eve(0).keys(), ..before });
    assert_eq!(group.certify(&thief(1)), Err(Refusal::Misplaced));
    group.under(&bare(), message("from a device that has not heard")).unwrap();
}

#[test]
fn strangers_have_no_certificates_and_former_members_all_theirs() {
    assert_eq!(early().certify(&eve(1)), Err(Refusal::Misplaced));
    let mut group = joined(&eve(0));
    group.post("olga", Content::Ban { user: id("eve") });
    let taken = (1..99).take_while(|number| group.certify(&eve(*number)).is_ok()).count();
    assert_eq!(taken, 98);
}

#[test]
fn an_audit_and_an_import_find_a_message_under_a_replaced_key() {
    for (keys, is_true) in [(eve(1), true), (eve(0), false), (thief(2), false)] {
        let mut group = replaced();
        let before = group.wide().clone();
        let ledger = || Ledger::restore(before.tip().clone(), before.state().clone()).unwrap();
        group.force(group.main(), group.entry_under(&keys, message("forced")), |_| {});
        let slot = group.wide().slots.last().unwrap();
        assert_eq!(ledger().replay(&group.chain, slot, None).is_ok(), is_true);
        for is_long in [false, true] {
            let mut ledger = ledger();
            if is_long {
                ledger.unsettle(|one, other| (one(), other()).0, Counter::Copy);
            }
            let mut refold = ledger.refold(&group.chain);
            let taken = match Slot::bare_message_author(&encode(slot)) {
                Some(author) => refold.message(author),
                None => refold.slot(slot, None),
            };
            let taken = taken.and_then(|()| refold.finish(group.wide().tip().clone()));
            assert_eq!(taken.and_then(|()| ledger.settle()).is_ok(), is_true);
        }
    }
}
