//! Purges, expiries and floors, with and without the entries that gave the right to them.

use std::sync::Arc;

use super::tails::following;
use super::*;
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    purges(cases);
    expiries(cases);
    floors(cases);
    circles(cases);
    heirs(cases);
}

fn role(user: &str, role: Role) -> Content {
    Content::SetRole { user: id(user), role }
}

fn force(group: &mut Authority, author: &str, content: Content) {
    group.force(group.main(), group.entry(&key(author), group.main(), content), |_| {});
}

impl Exchange {
    fn warrants(&mut self) -> &mut Vec<Entry> {
        match self.last() {
            Frame::Tail(tail) => &mut tail.warrants,
            Frame::Snapshot { streams, .. } => &mut streams[0].warrants,
            _ => panic!("it has no warrants"),
        }
    }
}

fn purges(cases: &mut Cases) {
    let mut group = early();
    force(&mut group, "mallory", purge(14..15));
    let (screen, old) = (group.newest(2), group.read(group.main(), 14, 1));
    cases.signed("Warrant", "warrant: none for a puppet's purge", screen.clone());
    cases.signed("Warrant", "warrant: none for a puppet's purge past the page", old);
    let tail = following(&group, TailMode::Messages);
    cases.signed("Warrant", "warrant: none for a puppet's purge in a tail", tail);
    let promotion = |by| group.entry(&key(by), group.main(), role("mallory", Role::Moderator));
    let heir = Content::PassOwnership { user: id("mallory"), record: None };
    let (profile, history) = (Profile::default(), Policy::Full);
    let creation = Content::Create { name: String::new(), history, profile };
    let mut shown = |lie, name: &str, entry| {
        cases.relay(lie, &format!("warrant: {name}"), &screen, |it| it.warrants().push(entry));
    };
    shown("Warrant", "a puppet who promotes themself", promotion("mallory"));
    shown("Warrant", "a promotion by the tenure", promotion("tenure 0"));
    shown("Warrant", "an heir of the group", group.entry(&key("tenure 0"), group.main(), heir));
    shown("Warrant", "a puppet's creation", group.entry(&key("mallory"), group.main(), creation));
    shown("Author", "a forged promotion", Entry { author: id("olga"), ..promotion("mallory") });
    let elsewhere = group.entry(&key("olga"), group.circle(), role("mallory", Role::Moderator));
    shown("Author", "a promotion in another stream", elsewhere);

    // Ada's chain lacks the record that makes Ben the owner.
    let mut group = early();
    let record = Some(key("olga").sign(group.chain.owner_change(id("ben"))));
    group.post("olga", Content::PassOwnership { user: id("ben"), record });
    group.post("ben", role("cy", Role::Moderator));
    group.post("cy", purge(14..15));
    let honest = group.read(group.main(), 14, 1);
    assert_eq!(honest.clone().warrants().len(), 2);
    cases.honest("warrant: of a new owner's moderator", honest.clone());
    cases.honest("warrant: in a tail", following(&group, TailMode::Messages));
    cases.relay("Warrant", "warrant: with a link left out", &honest, |it| {
        it.warrants().remove(0);
    });
    cases.relay("Warrant", "warrant: out of order", &honest, |it| it.warrants().reverse());
    cases.relay("Warrant", "warrant: with a message in it", &honest, |it| {
        it.warrants().extend(group.wide().slots[2].entry().cloned());
    });

    let mut group = early();
    group.post("olga", role("cy", Role::Moderator));
    group.post("olga", role("cy", Role::Member));
    force(&mut group, "cy", purge(14..15));
    cases.signed("Entry", "warrant: that the page shows to be taken back", group.newest(2));
    cases.honest("warrant: that was taken back before the page", group.newest(1));
}

fn expiries(cases: &mut Cases) {
    let expired = |setter: &str| {
        let mut group = early();
        let set =
            group.entry(&key(setter), group.main(), Content::Set(Setting::RetentionS(Some(9))));
        group.force(group.main(), set, |it| Arc::make_mut(&mut it.settings).retention_s = Some(9));
        force(&mut group, "tenure 0", Content::Expire { before: 9, retention_s: 9 });
        group
    };
    let (honest, puppets) = (expired("olga"), expired("mallory"));
    let old = |group: &Authority| group.read(group.main(), 8, 1);
    cases.honest("warrant: of an expiry", old(&honest));
    cases
        .relay("Warrant", "warrant: none for an expiry", &old(&honest), |it| it.warrants().clear());
    cases.relay("Warrant", "warrant: for another retention", &old(&honest), |it| {
        let other = Content::Set(Setting::RetentionS(Some(10)));
        *it.warrants() = vec![honest.entry(&key("olga"), honest.main(), other)];
    });
    cases.signed("Warrant", "warrant: a puppet's retention", old(&puppets));
    cases.signed(
        "Warrant",
        "warrant: a puppet's retention in a tail",
        following(&puppets, TailMode::Full),
    );
}

fn floors(cases: &mut Cases) {
    let tightened = |by: Option<&str>| {
        let mut group = founded_with(Authority::found_for("olga", Policy::Full), Policy::Full);
        let strict = Content::Set(Setting::History(Policy::SinceJoin));
        let entry = match by {
            Some(by) => group.entry(&key(by), group.main(), strict),
            None => group.entry(&key("olga"), group.main(), Content::Set(Setting::KeysOpen(false))),
        };
        group.force(group.main(), entry, |it| Arc::make_mut(&mut it.settings).full_since = None);
        group.join("ada");
        group.open(None)
    };
    cases.honest("warrant: of a floor", tightened(Some("olga")));
    cases.signed("Warrant", "warrant: none for a floor", tightened(None));
    cases.signed("Warrant", "warrant: a puppet's floor", tightened(Some("mallory")));

    // Ada joins under full history, and the authority gives her a floor once that has ended.
    let strict = || Content::Set(Setting::History(Policy::SinceJoin));
    let open = || founded_with(Authority::found_for("olga", Policy::Full), Policy::Full);
    let amend = |group: &mut Authority, change: &dyn Fn(&mut Member)| {
        let any = group.entry(&key("olga"), group.main(), Content::Set(Setting::KeysOpen(false)));
        group.force(group.main(), any, |it| it.roster.update(&id("ada"), change));
    };
    let mut group = open();
    group.join("ada");
    group.post("olga", strict());
    cases.honest("warrant: none for a floor of 0", group.open(None));
    amend(&mut group, &|row| row.floor = row.joined);
    cases.signed("Warrant", "warrant: of a floor, signed after the join", group.open(None));

    // Or it shows her a past in which that came first, although it was signed an hour later.
    let mut group = open();
    let late = Authority { time: group.time + 3600, ..group.clone() };
    let late = late.entry(&key("olga"), group.main(), strict());
    group.force(group.main(), late, |it| Arc::make_mut(&mut it.settings).full_since = None);
    group.join("ada");
    cases.signed("Warrant", "warrant: of a floor, moved before the join", group.open(None));
    amend(&mut group, &|row| row.joined_at += 3600);
    cases.signed("Membership", "warrant: of a floor, for a join that is misdated", group.newest(2));
}

fn circles(cases: &mut Cases) {
    let purged_by = |author: &str, before: &[(&str, Content)]| {
        let mut group = early();
        let circle = group.circle();
        before.iter().for_each(|(by, content)| _ = group.write(by, circle, content.clone()));
        group.force(circle, group.entry(&key(author), circle, purge(5..6)), |_| {});
        (group.read(circle, 5, 1), group)
    };
    cases.honest("warrant: of a circle's founder", purged_by("ben", &[]).0);
    let heir = ("tenure 0", Content::PassOwnership { user: id("ada"), record: None });
    cases.honest(
        "warrant: of a circle's heir",
        purged_by("ada", &[("ben", Content::Leave), heir]).0,
    );
    let mut old = founded_in(FORMAT_1, Policy::SinceJoin);
    old.join("ada");
    let circle = old.create_circle("olga", Policy::SinceJoin);
    old.write("olga", circle, Content::Add { user: id("ada") });
    old.force(circle, old.entry(&key("mallory"), circle, purge(0..2)), |_| {});
    cases.honest("warrant: none in an old circle", old.read(circle, 2, 1));
    let (page, mut group) = purged_by("olga", &[]);
    cases.signed("Warrant", "warrant: none for the group's owner in a circle", page.clone());
    let other = group.create_circle("olga", Policy::Full);
    cases.relay("Warrant", "warrant: another circle's creation", &page, |it| {
        *it.warrants() = Vec::from_iter(group.streams[&other].slots[0].entry().cloned());
    });
}

/// Ben owns the circle, and Ada is in it.
fn heirs(cases: &mut Cases) {
    let circle = early().circle();
    let purged_by_heir = |mut group: Authority, heir: &str| {
        let succession = Content::PassOwnership { user: id(heir), record: None };
        group.write("tenure 0", circle, Content::Removal { user: id("ben") });
        group.force(circle, group.entry(&key("tenure 0"), circle, succession), |_| {});
        group.force(circle, group.entry(&key(heir), circle, purge(5..6)), |_| {});
        group.read(circle, 5, 1)
    };
    cases.signed(
        "Warrant",
        "heir: while the owner is in the group",
        purged_by_heir(early(), "ada"),
    );
    cases.signed("Warrant", "heir: a puppet, with no grounds", purged_by_heir(early(), "mallory"));
    let mut group = early();
    force(&mut group, "mallory", Content::Kick { user: id("ben") });
    cases.signed(
        "Warrant",
        "heir: of an owner whom a puppet put out",
        purged_by_heir(group, "ada"),
    );

    let mut group = early();
    group.post("olga", role("cy", Role::Moderator));
    group.post("cy", Content::Ban { user: id("ben") });
    let honest = purged_by_heir(group.clone(), "ada");
    cases.honest("heir: of an owner whom a moderator put out", honest.clone());
    cases.relay("Warrant", "heir: with somebody else's going", &honest, |it| {
        it.warrants()[1] = group.entry(&key("cy"), group.main(), Content::Leave);
    });
    cases.relay("Author", "heir: with a forged going", &honest, |it| {
        let leave = group.entry(&key("mallory"), group.main(), Content::Leave);
        it.warrants()[1] = Entry { author: id("ben"), ..leave };
    });
    cases.signed("Warrant", "heir: whom nobody let in", purged_by_heir(group.clone(), "mallory"));

    let joined = |maker: &str, prover: &str| {
        let (mut group, invite) = (group.clone(), id("door"));
        let terms = InviteTerms { expires: group.time + 1000, uses: None };
        let mut join = Content::join(group.group(), circle, &key(prover), id("cy"), <_>::default());
        if let Content::Join { invite: named, .. } = &mut join {
            *named = invite;
        }
        for (author, content) in [(maker, Content::Invite { key: invite, terms }), ("cy", join)] {
            group.force(circle, group.entry(&key(author), circle, content), |_| {});
        }
        purged_by_heir(group, "cy")
    };
    cases.honest("heir: who joined by a link", joined("ben", "door"));
    cases.signed("Warrant", "heir: who joined by a puppet's link", joined("mallory", "door"));
    cases.signed("Author", "heir: who joined without the link", joined("ben", "mallory"));
}
