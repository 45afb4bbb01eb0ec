//! False statements, receipts and listings.

use super::*;
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    statements(cases);
    receipts(cases);
    listings(cases);
}

fn statements(cases: &mut Cases) {
    let group = early();
    let base = group.newest(0);
    cases.relay("Signature", "statement: another signer", &base, |it| it.sign(&key("home")));
    cases.relay("Signature", "statement: signed by the server's key", &base, |it| {
        it.sign(&key("server 0"))
    });
    cases.relay("Signature", "statement: a later time", &base, |it| it.statement().time += 1);
    cases.relay("Signature", "statement: a stream left out", &group.open(None), |it| {
        it.statement().heads.pop();
        it.parts().pop();
    });
    cases.authority("Signature", "statement: another group", &base, |it| {
        it.statement().group = GroupId(JUNK.0)
    });
    let Request::Ask(ask) = &base.request else { unreachable!() };
    cases.relay("OtherRequest", "statement: another nonce", &base, |it| {
        *it.last() = group.answer(&Ask { nonce: [9; 16], ..ask.value.clone() })
    });
    cases.relay("OtherRequest", "statement: another user", &base, |it| {
        *it.last() = group.answer(&Ask { user: id("ben"), ..ask.value.clone() })
    });
    cases.authority("OtherRequest", "statement: no request", &base, |it| {
        it.statement().request = None
    });
    cases.authority("Tenure", "statement: a tenure beyond the chain", &base, |it| {
        it.statement().tenure = 1
    });
    cases.former("Tenure", "statement: an ended tenure", handed_off().newest(0));
    cases.relay("Shape", "frame: a listing for a read", &base, |it| {
        it.frames = group.list(MapName::Bans, Hash::ZERO, 1).frames
    });
    cases.relay("Shape", "frame: a snapshot's statement as a verdict", &base, |it| {
        let statement = crate::targets::statement_of(it.last()).unwrap().clone();
        *it.last() = Frame::Verdicts(statement);
    });
    let mut malformed = |name, change: fn(&mut Vec<u8>)| {
        cases.relay("Malformed", name, &base, |_| {});
        change(&mut cases.0.last_mut().unwrap().frames[0]);
    };
    malformed("frame: a trailing byte", |bytes| bytes.push(0));
    malformed("frame: cut short", |bytes| bytes.truncate(bytes.len() - 1));
}

fn receipts(cases: &mut Cases) {
    let mut group = early();
    let base = group.submit(vec![message("one"), message("two")]);
    fn header(it: &mut Exchange) -> &mut Header {
        let Verdict::Committed(header) = &mut it.statement().verdicts[0] else { unreachable!() };
        header
    }
    cases.relay("Signature", "receipt: invented", &base, |it| {
        header(it).position += 1;
        it.sign(&key("home"));
    });
    cases.relay("Signature", "receipt: turned into a refusal", &base, |it| {
        it.statement().verdicts[0] = Verdict::Refused(Refusal::NotAllowed)
    });
    cases.relay("OtherRequest", "receipt: from another submit", &base, |it| {
        it.frames = group.submit(vec![message("one"), message("two")]).frames
    });
    cases.authority("Receipt", "receipt: for another entry", &base, |it| header(it).entry = JUNK);
    cases.authority("Receipt", "receipt: in another stream", &base, |it| {
        header(it).stream = group.circle()
    });
    cases.authority("Receipt", "receipt: of another class", &base, |it| {
        header(it).class = Class::State
    });
    cases.authority("Receipt", "receipt: by another author", &base, |it| header(it).author = JUNK);
    cases.authority("Receipt", "receipt: swapped", &base, |it| it.statement().verdicts.reverse());
    cases.authority("Shape", "receipt: one missing", &base, |it| {
        it.statement().verdicts.truncate(1)
    });
    cases.authority("Shape", "receipt: a join's verdict", &base, |it| {
        it.statement().verdicts[0] = Verdict::Joined
    });
}

fn listings(cases: &mut Cases) {
    let group = early();
    let roster = &group.wide().state().roster;
    let base = group.list(MapName::Roster, Hash::ZERO, 100);
    let mut relay =
        |lie, name, change: &dyn Fn(&mut Header, &mut Roots, &mut Hash, &mut Listing)| {
            cases.relay(lie, name, &base, |it| {
                let Frame::Listing { header, roots, through, rows, .. } = it.last() else { return };
                change(header, roots, through, rows)
            })
        };
    let changed = |change: &dyn Fn(&mut MerkleMap<Member>)| {
        let mut roster = roster.clone();
        change(&mut roster);
        Listing::Roster(roster.prove_from(Hash::ZERO, 100).0)
    };
    relay("Rows", "list: an altered row", &|_, _, _, rows| {
        *rows = changed(&|roster| roster.update(&id("cy"), |cy| cy.role = Role::Owner))
    });
    relay("Rows", "list: an omitted row", &|_, _, _, rows| {
        *rows = changed(&|roster| roster.remove(&id("cy")))
    });
    relay("Rows", "list: rows pruned away", &|_, _, _, rows| {
        *rows = Listing::Roster(roster.prove_from(Hash::ZERO, 1).0)
    });
    relay("Range", "list: a page with no rows", &|_, _, through, _| *through = Hash::ZERO);
    relay("Shape", "list: another map", &|_, _, _, rows| {
        *rows = Listing::Bans(group.wide().state().bans.prove_from(Hash::ZERO, 9).0)
    });
    relay("Link.Roots", "list: another count", &|_, roots, _, _| roots.members += 1);
    relay("Head", "list: an older header", &|header, _, _, _| *header = group.wide().headers[13]);
    cases.authority("Head", "list: another stream", &base, |it| {
        let request = it.statement().request;
        let (stream, map) = (group.circle(), MapName::Roster);
        let list = Operation::List { stream, map, from: Hash::ZERO, rows: 9 };
        it.frames = group.exchange("ada", list).frames;
        it.statement().request = request;
    });
}
