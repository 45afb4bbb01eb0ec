//! False state, floors, seals and descent.

use std::sync::Arc;

use super::*;
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    shapes(cases);
    values(cases);
    heads_from_pages(cases);
    floors(cases);
    seal_entries(cases);
    seals(cases);
    descent(cases);
}

fn shapes(cases: &mut Cases) {
    let base = early().open(None);
    cases.relay("Shape", "snapshot: a part left out", &base, |it| it.parts().truncate(1));
    cases.relay("Head", "snapshot: parts swapped", &base, |it| it.parts().reverse());
    cases.authority("Shape", "snapshot: a circle first", &base, |it| {
        it.parts().reverse();
        it.statement().heads.reverse();
    });
    cases.authority("Shape", "snapshot: a stream twice", &base, |it| {
        it.parts()[1] = it.part().clone();
        it.statement().heads[1] = it.head().header.head();
    });
    cases.authority("Shape", "snapshot: a verdict with no join", &base, |it| {
        it.statement().verdicts.push(Verdict::Joined)
    });
}

fn values(cases: &mut Cases) {
    let group = early();
    let base = group.newest(0);
    let mut settings = |name, change: fn(&mut Settings)| {
        cases.relay("Settings", name, &base, |it| change(Arc::make_mut(&mut it.part().settings)))
    };
    settings("settings: an altered value", |settings| settings.name = "Mall".into());
    settings("settings: an omitted key", |settings| drop(settings.keys.remove("icon")));
    settings("settings: an added key", |settings| {
        settings.keys.insert("motd".into(), "hi".into());
    });
    cases.relay("Link.Roots", "roots: made to fit false settings", &base, |it| {
        Arc::make_mut(&mut it.part().settings).keys_open = true;
        it.head().roots.settings = it.part().settings.digest();
    });
    cases.relay("Link.Roots", "roots: another count", &base, |it| it.head().roots.members += 1);
    cases.relay("Head", "header: made to fit false roots", &base, |it| {
        let head = it.head();
        head.roots.members += 1;
        head.header.state = head.roots.digest();
    });
    cases.relay("Link.Peaks", "peaks: altered", &base, |it| it.head().peaks[0] = JUNK);
    cases.relay("Link.Peaks", "peaks: one too many", &base, |it| it.head().peaks.push(JUNK));
    cases.authority("Link.Peaks", "header: at the last position there is", &base, |it| {
        it.head().header.position = u64::MAX;
        it.head().peaks = vec![JUNK; 64];
        it.statement().heads[0] = it.head().header.head();
    });
}

fn heads_from_pages(cases: &mut Cases) {
    let screen = |group: &Authority| {
        let wants = vec![Want { stream: group.main(), known: None, window: Window::newest(2) }];
        group.exchange("ada", Operation::Open(Open { wants, ..Open::default() }))
    };
    let group = early();
    let mut lie = |lie, name: &str, change: &dyn Fn(&mut Exchange)| {
        cases.relay(lie, &format!("head from the page: {name}"), &screen(&group), change)
    };
    lie("Head", "no page", &|it| it.part().page = None);
    lie("Head", "a page that ends early", &|it| *it.page() = group.wide().page(12..14));
    lie("Head", "a closing", &|it| it.page().span.closing.push(JUNK));
    lie("Head", "altered peaks", &|it| it.page().span.opening.peaks[0] = JUNK);
    lie("Head", "another count", &|it| it.page().span.opening.roots.members += 1);
    lie("Settings", "other settings", &|it| Arc::make_mut(&mut it.part().settings).keys.clear());
    let mut unsealed = early();
    unsealed.release("olga");
    cases.signed("Tenure", "head from the page: from before the seal", screen(&unsealed));
}

fn floors(cases: &mut Cases) {
    let group = early();
    let (base, roster) = (group.newest(0), &group.wide().state().roster);
    let mut row = |name, change: fn(&mut Member)| {
        let mut roster = roster.clone();
        roster.update(&id("ada"), change);
        cases
            .relay("Membership", name, &base, |it| it.part().membership = roster.prove(&id("ada")));
    };
    row("row: a raised floor", |ada| (ada.floor, ada.joined) = (9, 9));
    row("row: another role", |ada| ada.role = Role::Moderator);
    cases.relay("Membership", "row: someone else's", &base, |it| {
        it.part().membership = roster.prove(&id("cy"))
    });
    cases.relay("Membership", "row: pruned away", &base, |it| {
        it.part().membership = MapProof(vec![Token::Pruned(roster.root())])
    });

    let mut committed = |name, stream, change: fn(&mut Member)| {
        let mut group = group.clone();
        let entry = group.entry(&key("ben"), stream, Content::Set(Setting::KeysOpen(false)));
        group.force(stream, entry, |state| state.roster.update(&id("ada"), change));
        cases.signed("Membership", name, group.read(stream, 0, 0));
    };
    committed("row: a floor above the join", group.main(), |ada| ada.floor = 9);
    committed("row: a join beyond the head", group.main(), |ada| ada.joined = 99);
    committed("row: a floor raised under full history", group.circle(), |ada| ada.floor = 3);
    let want = Want { stream: group.main(), known: None, window: Window::NONE };
    cases.signed("Membership", "row: none", group.exchange("mallory", Operation::Read(want)));
}

fn seals(cases: &mut Cases) {
    let group = handed_off();
    let (base, main) = (group.open(None), group.main());
    cases.relay("Seal", "seal: left out", &base, |it| it.part().seal = None);
    let known = early().streams[&group.circle()].header().head();
    let wants =
        vec![Want { stream: known.stream, known: Some(known.position), window: Window::NONE }];
    let resume = group.exchange("ada", Operation::Open(Open { wants, ..Open::default() }));
    let resume = Exchange { known: vec![known], ..resume };
    cases.honest("resume: a circle's seal", resume.clone());
    cases.relay("Seal", "seal: left out of a circle", &resume, |it| it.parts()[1].seal = None);
    cases.relay("Seal", "seal: another commit", &base, |it| {
        it.part().seal = Some(group.wide().span(16..17))
    });
    cases.relay("Shape", "seal: two slots", &base, |it| {
        it.part().seal = Some(group.wide().span(15..17))
    });
    let twice = twice_handed_off();
    cases.relay("Seal", "seal: an earlier one", &twice.open(None), |it| {
        it.part().seal = Some(twice.wide().span(15..16))
    });

    let mut unsealed = early();
    unsealed.release("olga");
    cases.signed("Tenure", "seal: a head from before it", unsealed.open(None));
    let mut restarted = Authority { streams: Default::default(), ..group.clone() };
    for slot in &group.wide().slots[..=FLOOR as usize] {
        restarted.time = slot.time();
        restarted.commit(main, slot.entry().unwrap().clone()).unwrap();
    }
    cases.signed("Seal", "seal: history begun again without it", restarted.open(None));

    let mut forced = |lie, name, signer: &str, change: fn(&mut u64, &mut PublicKey)| {
        let mut group = early();
        let mut seal = group.seal(main);
        let Content::Seal { position, server, .. } = &mut seal else { unreachable!() };
        change(position, server);
        group.force(main, group.entry(&key(signer), main, seal), |state| {
            Arc::make_mut(&mut state.settings).seal = Some(EARLY)
        });
        group.streams.retain(|&stream, _| stream == main);
        group.release("olga");
        cases.signed(lie, name, group.open(None));
    };
    forced("Author", "seal: made by the new tenure", "tenure 1", |_, _| {});
    forced("Seal", "seal: made for another position", "tenure 0", |position, _| *position += 1);
    forced("Seal", "seal: made for another server", "tenure 0", |_, server| *server = id("home"));
}

fn seal_entries(cases: &mut Cases) {
    let group = handed_off();
    let of =
        |stream, tenure| group.exchange("olga", Operation::Seal { stream, tenure, shown: None });
    let base = of(group.main(), 0);
    cases.honest("seal entry: of an ended tenure", base.clone());
    cases.honest("seal entry: none yet", of(group.main(), 1));
    let seal = base.clone().statement().verdicts.clone();
    for (name, asked) in [("tenure", of(group.main(), 1)), ("stream", of(group.circle(), 0))] {
        cases.authority("Seal", &format!("seal entry: of another {name}"), &asked, |it| {
            it.statement().verdicts = seal.clone()
        });
    }
    let creation = group.streams[&group.circle()].slots[0].entry().cloned().map(Box::new);
    cases.authority("Seal", "seal entry: another stream's creation", &base, |it| {
        it.statement().verdicts = vec![guildhall_protocol::Verdict::Seal(creation.clone())]
    });
}

fn descent(cases: &mut Cases) {
    let (group, busy) = (early(), busy());
    let seen = busy.wide().headers[EARLY as usize].head();
    cases.signed("Rollback", "resume: an earlier head", group.resume(seen));
    let mut fork = group.clone();
    fork.post("olga", message("another fifteenth"));
    cases.signed("Fork", "resume: another id at the same head", fork.resume(seen));
    fork.post("olga", message("and on"));
    cases.signed("Fork", "resume: a longer fork", fork.resume(seen));
    cases.signed("Fork", "resume: the new tenure dropped a commit", handed_off().resume(seen));
    let (mut grafted, held) = (group.clone(), group.wide().header().head());
    grafted.streams.get_mut(&busy.main()).unwrap().swap_leaf(6);
    grafted.post("olga", message("on a tree with another past"));
    cases.signed("Fork", "resume: the held id on another past", grafted.resume(held));

    let base = busy.resume(busy.wide().headers[8].head());
    cases.relay("Fork", "resume: no proof", &base, |it| it.part().known = None);
    cases.relay("Fork", "resume: the proof of another position", &base, |it| {
        it.part().known = Some(busy.wide().inclusion(4))
    });
}
