//! Answers that must verify.

use super::*;
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    snapshots(cases);
    reads(cases);
    verdicts(cases);
    for mode in [TailMode::Full, TailMode::Messages, TailMode::Heads] {
        tails(cases, mode);
    }
}

fn snapshots(cases: &mut Cases) {
    let group = early();
    let (main, circle) = (group.main(), group.circle());
    let screen = |stream| Want { stream, known: None, window: Window::newest(50) };
    let entry = group.wide().slots[FLOOR as usize].entry().unwrap().clone();
    let joins = vec![Addressed { stream: main, entry }];
    let join = Operation::Open(Open {
        joins,
        wants: vec![screen(main), screen(circle)],
        ..Open::default()
    });
    cases.honest("join: with first screens", group.exchange("ada", join.clone()));
    cases.honest("join: after a handoff", handed_off().exchange("ada", join));
    cases.honest("open: at the seal of a second handoff", twice_handed_off().open(None));

    let mut younger = handed_off();
    younger.create_circle("ada", Policy::SinceJoin);
    cases.honest("open: a circle younger than the handoff", younger.open(None));

    let entry = group.entry(&key("mallory"), main, group.joining("mallory"));
    let open = Open { joins: vec![Addressed { stream: main, entry }], ..Open::default() };
    let mut banned = group.exchange("mallory", Operation::Open(open));
    banned.statement().verdicts[0] = Verdict::Refused(Refusal::Banned);
    banned.sign(&tenure_key(0));
    cases.honest("join: refused", banned);

    let head = group.wide().header().head();
    cases.honest("resume: nothing new", group.resume(head));
    cases.honest("resume: across a seal", handed_off().resume(head));
    let mut rejoined = group.clone();
    rejoined.post("ada", Content::Leave);
    rejoined.join("ada");
    cases.honest("resume: the known head is below a new floor", rejoined.resume(head));
}

fn reads(cases: &mut Cases) {
    let group = early();
    let main = group.main();
    cases.honest("read: from below the floor", group.read(main, 0, 2));
    cases.honest("read: purges outside the page", group.read(main, 7, 3));
    cases.honest("read: an expired slot", group.read(group.circle(), 0, 2));
    cases.honest("read: past the head", group.read(main, u64::MAX, u32::MAX));
    cases.honest("read: across a seal", handed_off().newest(4));
    let before = |end| {
        let window = Window::Before { end, count: 5 };
        group.exchange("ada", Operation::Read(Want { stream: main, known: None, window }))
    };
    cases.honest("read: back to the floor", before(FLOOR + 2));
    cases.honest("read: nothing before the floor", before(FLOOR));
    let mut short = group.newest(5);
    *short.page() = group.wide().page(EARLY - 1..EARLY);
    short.sign_pages();
    cases.honest("read: a short page", short);
    let mut reversed = group.read(main, 7, 3);
    reversed.page().purges.reverse();
    cases.honest("read: purges in any order", reversed);

    let mut first = group.list(MapName::Roster, Hash::ZERO, 2);
    let &mut Frame::Listing { through: mut next, .. } = first.last() else { unreachable!() };
    next.0[31] += 1;
    cases.honest("list: roster, first page", first);
    cases.honest("list: roster, last page", group.list(MapName::Roster, next, 100));
    cases.honest("list: bans", group.list(MapName::Bans, Hash::ZERO, 100));
    cases.honest("list: invites", group.list(MapName::Invites, Hash::ZERO, 100));
    let empty =
        Operation::List { stream: group.circle(), map: MapName::Bans, from: Hash::ZERO, rows: 9 };
    cases.honest("list: an empty map", group.exchange("ada", empty));
}

fn verdicts(cases: &mut Cases) {
    let mut group = early();
    let contents = vec![message("one"), Content::Kick { user: id("ben") }, message("two")];
    cases.honest("submit: receipts and a refusal", group.submit(contents));
    let order = key("olga").sign(group.chain.order(hint().server));
    let hand_off = Operation::HandOff { order, target: hint(), attempt: Some(1) };
    cases.honest("hand off: declined", group.exchange("olga", hand_off));

    let check = group.exchange("olga", Operation::Heads);
    cases.honest("spot check: every head", check.clone());
    cases.relay("Signature", "spot check: a stream left out", &check, |it| {
        it.statement().heads.clear()
    });
    cases.authority("OtherRequest", "spot check: heads signed for everyone", &check, |it| {
        it.statement().request = None
    });

    let mut refused = group.newest(1);
    let (request, verdict) = (refused.statement().request, Verdict::Refused(Refusal::NoAccess));
    refused.frames = vec![Frame::Verdicts(group.statement(request, vec![], vec![verdict]))];
    cases.honest("read: refused", refused);

    let mut redirected = group.open(None);
    redirected.frames = vec![Frame::Chain(twice_handed_off().chain.part(1, None))];
    cases.honest("open: redirected", redirected);
}

fn tails(cases: &mut Cases, mode: TailMode) {
    let (group, busy, moved) = (early(), busy(), handed_off());
    let (main, open) = (group.main(), group.open(Some(mode)));
    let empty = busy.tail(main, busy.wide().size(), mode);
    let tail = open.clone().then(busy.tail(main, EARLY, mode)).then(empty);
    cases.honest(&format!("tail: {mode:?}"), tail);

    let news = Frame::Chain(moved.chain.part(1, None));
    let across = (open.clone().then(sealed().tail(main, EARLY, mode)))
        .then(news.clone())
        .then(moved.tail(main, EARLY + 1, mode));
    cases.honest(&format!("tail: {mode:?}, the seal and then the record"), across);
    let across = open.then(news).then(moved.tail(main, EARLY, mode));
    cases.honest(&format!("tail: {mode:?}, the seal inside the new tenure's frame"), across);
}

#[test]
fn a_join_yields_what_was_written() {
    let case = CASES.iter().find(|case| case.name == "join: with first screens").unwrap();
    let [main, circle] = [0, 1].map(|index| case.read().0[0]["streams"][index].clone());
    let positions = |stream: &Value, withheld: bool| -> Vec<u64> {
        let commits = stream["page"].as_array().unwrap().iter();
        let chosen = commits.filter(|commit| commit["content"].is_null() == withheld);
        chosen.map(|commit| commit["position"].as_u64().unwrap()).collect()
    };
    assert_eq!(positions(&main, false), [4, 5, 6, 8, 10, 11, 12, 13, 14]);
    assert_eq!(positions(&main, true), [7, 9]);
    assert_eq!(positions(&circle, false), [0, 2, 3, 4, 5, 6]);
    assert_eq!(main["page"][4]["content"]["Message"]["body"], hex::encode("hello"));
    assert_eq!(main["settings"]["keys"]["banner"], hex::encode("blue"));
    assert_eq!(main["member"]["floor"], FLOOR);
    assert_eq!(main["members"], 4);
}
