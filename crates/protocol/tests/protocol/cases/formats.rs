//! Streams in format 1 and on their way to format 2, and offers.

use super::*;
use crate::formats::*;
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    upgrades(cases);
    offers(cases);
}

fn upgrades(cases: &mut Cases) {
    let (before, after) = (old(), upgraded());
    let (main, circle) = (before.main(), before.circle());
    cases.honest("format 1: a page", before.read(circle, 0, 9));
    cases.honest("format 1: invites", before.list(MapName::Invites, Hash::ZERO, 9));
    cases.honest("upgrade: rows of both formats", after.list(MapName::Roster, Hash::ZERO, 9));
    cases.honest("upgrade: invites", after.list(MapName::Invites, Hash::ZERO, 9));
    cases.honest("upgrade: a circle's page", after.read(circle, 0, 9));
    for mode in [TailMode::Full, TailMode::Messages] {
        let tail = before.open(Some(mode)).then(after.tail(main, before.wide().size(), mode));
        cases.honest(&format!("upgrade: in a tail of {mode:?}"), tail);
    }
    let mut forced = |lie, name, format, author, content| {
        let mut group = Authority { format, ..before.clone() };
        group.force(circle, group.entry(&key(author), circle, content), |_| {});
        cases.signed(lie, name, group.read(circle, 2, 1));
    };
    forced("Entry", "format 2: an add", 2, "cy", Content::Add { user: id("ben") });
    forced("Entry", "format 1: an offer", 1, "cy", Content::Offer { user: id("ben") });
    let long = message(&"x".repeat(limits::FORMAT_1_MESSAGE_BYTES_MAX + 1));
    forced("Entry", "format 1: a message that only format 2 takes", 1, "cy", long);
    forced("Author", "upgrade: by a member", 2, "cy", Content::Upgrade);
}

fn offers(cases: &mut Cases) {
    let group = upgraded();
    let after = |after| group.exchange("olga", Operation::Offers { after });
    let base = after(StreamId::ZERO);
    fn listed(it: &mut Exchange) -> &mut Vec<Offer> {
        let Verdict::Offers(offers) = &mut it.statement().verdicts[0] else { unreachable!() };
        offers
    }
    cases.honest("offers: one", base.clone());
    cases.honest("offers: none left", after(group.circle()));
    cases.relay("Signature", "offers: one left out", &base, |it| listed(it).clear());
    let offer = listed(&mut base.clone())[0].clone();
    cases.authority("Shape", "offers: one twice", &base, |it| listed(it).push(offer.clone()));
    cases.authority("Shape", "offers: of the page before", &after(group.circle()), |it| {
        listed(it).push(offer.clone())
    });
    cases.authority("Shape", "offers: a name too long", &base, |it| {
        listed(it)[0].name = "n".repeat(limits::NAME_BYTES_MAX + 1)
    });
}
