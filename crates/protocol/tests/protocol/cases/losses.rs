//! Streams that have gone on from a copy.

use super::*;
use crate::story::*;

/// The position of index 0 after the loss of [`reopened`].
const BASE: u64 = 2 << 40;

/// `copy` under the chain of [`twice_handed_off`] and a loss at its first server, with no loss slot yet.
fn declared(copy: Authority) -> Authority {
    let (chain, server) = (twice_handed_off().chain, id("server 0"));
    let order = Some(key("ben").sign(chain.loss_order(server)));
    let loss = chain.loss((server, tenure_key(3).public()), 2, copy.time, order);
    let chain = chain.appended(&[Record::Loss(key("server 0").sign(loss))]).unwrap();
    Authority { chain, format: copy.format.max(FORMAT_3), ..copy }
}

fn loss_slot(group: &Authority, stream: StreamId) -> Content {
    let held = &group.streams[&stream];
    let owner = held.state().new_owner(held.tip(), group.chain.current());
    Content::Loss { tenure: 3, first_lost: held.size(), owner }
}

fn reopen(copy: Authority) -> Authority {
    let mut group = declared(copy);
    for stream in Vec::from_iter(group.streams.keys().copied()) {
        group.write("tenure 3", stream, loss_slot(&group, stream));
    }
    group
}

/// [`early`], gone on from after two handoffs and a change of owner.
pub fn reopened() -> Authority {
    let mut group = reopen(early()); // 15
    group.post("ada", message("purged by 18")); // 16
    group.post("ada", message("retracted by 19")); // 17
    group.post("ben", Content::Purge { ranges: vec![14..15, BASE + 15..BASE + 17] }); // 18
    let Content::Retract { salt_hash, .. } = group.retraction(17) else { unreachable!() };
    group.post("ada", Content::Retract { position: BASE + 17, salt_hash }); // 19
    group
}

/// Ben has become the owner on a rival branch, which he leaves for this one. No record here passes it to him.
fn overruled() -> Authority {
    let (mut group, server) = (early(), id("server 0"));
    let standing = key("olga").sign(group.chain.amendment(Provision::StandingOrder(true)));
    let shared =
        group.chain.appended(&[Record::amendment(standing, None, &tenure_key(0))]).unwrap();
    let loss = shared.loss((server, tenure_key(1).public()), 1, group.time, None);
    group.chain = shared.clone().appended(&[Record::Loss(key("server 0").sign(loss))]).unwrap();
    let change = key("olga").sign(shared.owner_change(id("ben")));
    let rival = shared.appended(&[Record::owner(change, &tenure_key(0))]).unwrap();
    let order = Some(key("ben").sign(rival.loss_order_for(server, &group.chain)));
    let loss = group.chain.loss((server, tenure_key(2).public()), 2, group.time, order);
    group.chain = group.chain.appended(&[Record::Loss(key("server 0").sign(loss))]).unwrap();
    let Content::Loss { first_lost, owner, .. } = loss_slot(&group, group.main()) else {
        unreachable!()
    };
    group.post("tenure 2", Content::Loss { tenure: 2, first_lost, owner });
    group
}

pub(super) fn add(cases: &mut Cases) {
    let mut group = overruled();
    group.post("ben", purge(14..15));
    cases.honest("loss: a purge by an owner from another branch", group.newest(1));

    let (group, main) = (reopened(), early().main());
    cases.honest("loss: a page across it", group.newest(50));
    cases.honest("loss: an open", group.open(None));
    cases.honest("loss: a head that survived", group.resume(early().wide().header().head()));
    cases.honest("loss: after a seal", reopen(sealed()).newest(3));
    cases.honest("loss: a receipt", group.clone().submit(vec![message("again")]));
    let mut younger = group.clone();
    let circle = younger.create_circle("ada", Policy::Full);
    cases.honest("loss: a circle that is younger", younger.read(circle, 0, 1));
    let unjoined = reopen(founded(Policy::SinceJoin));
    let read = Operation::Read(Want { stream: main, known: None, window: Window::newest(1) });
    cases.honest("loss: an owner whom the copy lacks", unjoined.exchange("ben", read));

    let mut left = early();
    left.post("ben", Content::Leave);
    let mut returned = reopen(left);
    returned.post("ben", purge(14..15));
    cases.honest("loss: a purge by an owner who had left the copy", returned.newest(3));

    let forced = |mut group: Authority, author, content: Content| {
        let (entry, index) = (group.entry(&key(author), main, content), group.wide().size());
        let settings = group.wide().state().settings.after(&entry, index);
        group.force(main, entry, |state| {
            settings.into_iter().for_each(|settings| state.settings = settings.into());
        });
        group
    };
    let slot = |tenure, first_lost, owner| Content::Loss { tenure, first_lost, owner };
    let mut lying = |lie, name, author, content| {
        cases.signed(lie, name, forced(declared(early()), author, content).newest(2));
    };
    lying("Tenure", "loss: that names another place", "tenure 3", slot(3, EARLY - 1, None));
    lying("Author", "loss: by the tenure before", "tenure 0", slot(3, EARLY, None));
    let seized = Some(NewOwner { user: id("cy"), is_admitted: false });
    lying("Entry", "loss: with another owner than the chain's", "tenure 3", slot(3, EARLY, seized));
    cases.signed("Tenure", "loss: with no loss slot", declared(early()).newest(2));
    let undeclared = Authority { chain: handed_off().chain, ..early() };
    let undeclared = forced(undeclared, "tenure 1", slot(1, EARLY, None));
    cases.signed("Settings", "loss: in place of a seal", undeclared.newest(2));

    let mut renumbered = |lie, name, mut group: Authority, losses: Vec<u64>| {
        let entry = group.entry(&key("ada"), main, set_key("icon", "none"));
        group.force(main, entry, |state| {
            std::sync::Arc::make_mut(&mut state.settings).losses = losses
        });
        cases.signed(lie, name, group.newest(50));
    };
    renumbered("Settings", "loss: that the chain lacks", early(), vec![9]);
    renumbered("Seal", "loss: earlier than its slot", reopened(), vec![9]);

    let mut stale = reopen(early());
    stale.post("ada", message("in the place of a lost message"));
    let stale = forced(stale, "ben", purge(16..17));
    let mut page = stale.newest(2);
    page.slots(|slots| slots[0] = stale.wide().withheld(16, 17).unwrap());
    page.sign_pages();
    cases.signed("Withheld", "loss: a purge of a lost position withholds the new one", page);

    let mut lacking = reopen(early());
    lacking.post("tenure 3", missing(14..15));
    cases.honest("loss: with a text that the copy lacks", lacking.newest(5));
    let mut long = early();
    (0..2040).for_each(|_| _ = long.post("ada", message("filler")));
    let mut long = reopen(long);
    long.post("tenure 3", missing(14..15));
    let early_list = forced(long.clone(), "tenure 3", missing(2047..2048)).newest(1);
    cases.signed("Entry", "loss: a second list where the first cannot be full", early_list);
    long.post("tenure 3", missing(2048..2049));
    cases.honest("loss: with two lists of texts that the copy lacks", long.newest(3));
    for (lie, name, group, author, range) in misplaced_lists() {
        cases.signed(lie, name, forced(group, author, missing(range)).newest(1));
    }
}

fn missing(range: Positions) -> Content {
    Content::Missing { ranges: Vec::from([range]) }
}

fn misplaced_lists() -> [(&'static str, &'static str, Authority, &'static str, Positions); 5] {
    let after = || reopen(early());
    [
        ("Entry", "loss: missing texts with no loss", early(), "tenure 0", 14..15),
        ("Entry", "loss: missing texts that are listed late", reopened(), "tenure 3", 13..14),
        ("Entry", "loss: missing texts from after it", after(), "tenure 3", BASE + 15..BASE + 16),
        ("Entry", "loss: missing texts in an empty range", after(), "tenure 3", 14..14),
        ("Author", "loss: missing texts that a member lists", after(), "ben", 14..15),
    ]
}

#[test]
fn only_the_commit_after_a_loss_slot_lists_missing_texts() {
    for (_, name, mut group, author, range) in misplaced_lists() {
        let entry = group.entry(&key(author), group.main(), missing(range));
        assert!(group.commit(group.main(), entry).is_err(), "{name}");
    }
}

#[test]
fn an_entry_that_names_a_lost_position_is_refused() {
    let mut group = reopen(early());
    let main = group.main();
    group.post("ada", message("at index 16"));
    let mut write = |author, content| group.commit(main, group.entry(&key(author), main, content));
    for lost in [16..17, 14..16, 14..BASE + 17, BASE + 14..BASE + 17, BASE + 16..BASE + 18] {
        assert_eq!(write("ben", purge(lost)), Err(Refusal::NoSuchTarget));
    }
    assert!(write("ben", purge(14..15)).is_ok());
    let stale = group.entry(&key("ada"), main, group.retraction(16));
    assert_eq!(group.commit(main, stale), Err(Refusal::NoSuchTarget));
}

#[test]
fn a_loss_slot_makes_the_chains_owner_the_rosters_and_upgrades_any_format() {
    for format in FORMAT_1..=FORMAT_VERSION {
        let mut copy = founded_in(format, Policy::Full);
        copy.post("olga", Content::Ban { user: id("ben") });
        let mut group = reopen(copy);
        let state = group.wide().state();
        let role = |name| state.roster.get(&id(name)).map(|member| member.role);
        assert_eq!([role("olga"), role("ben")], [Some(Role::Moderator), Some(Role::Owner)]);
        assert!(state.bans.is_empty() && state.settings.format == format.max(FORMAT_3));
        assert!(state.invites.get(&id("invite")).unwrap().origin.is_some());
        let header = group.join("ada");
        assert_eq!(
            (group.chain.tenure(header.tenure).unwrap().first_position(), header.position),
            (BASE, 4)
        );
    }
}

#[test]
fn heads_on_both_sides_of_a_loss_are_no_fork() {
    let signed =
        |group: &Authority| group.statement(None, vec![group.wide().headers[15].head()], vec![]);
    let (chain, statements) = (reopened().chain, [signed(&busy()), signed(&reopened())]);
    assert_eq!(Evidence::Fork { chain, statements }.check(), Err(EvidenceError::NoConflict));
}
