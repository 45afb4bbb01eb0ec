//! What a later release has written. `Later` is no lie, and no relay can bring it about.

use std::sync::Arc;

use super::tails::following;
use super::*;
use crate::story::*;

/// A tag that may be passed over, and one that must be understood.
pub const MAY: u8 = 0x7e;
pub const MUST: u8 = 0xfe;

pub fn kind(tag: u8) -> Extension {
    Extension::new(tag, &"of a later release")
}

pub fn short<const MAX: usize>(tag: u8) -> ShortExtension<MAX> {
    ShortExtension::new(tag, &[1, 2, 3]).unwrap()
}

pub fn fields(tag: u8) -> Extensions {
    Extensions::NONE.with(tag, &7_u32)
}

pub(super) fn add(cases: &mut Cases) {
    entries(cases);
    rows(cases);
    statements(cases);
    chains(cases);
}

impl Cases {
    /// The same exchange with each kind of tag.
    fn later(&mut self, name: &str, exchange: impl Fn(u8) -> Exchange) {
        self.honest(&format!("later: {name}"), exchange(MAY));
        self.add(By::Authority, Some("Later"), &format!("later, critical: {name}"), exchange(MUST));
    }
}

/// `group` after an entry, which is a plain member's unless it is a setting.
fn after(mut group: Authority, content: Content, extensions: Extensions) -> Authority {
    let (main, position) = (group.main(), group.wide().size());
    let author = key(if matches!(content, Content::Set(_)) { "olga" } else { "ada" });
    let mut entry = group.entry(&author, main, content);
    entry.annex.extensions = extensions;
    let entry = entry.signed(&author, group.group(), main);
    assert_eq!(group.clone().commit(main, entry.clone()), Err(Refusal::Misplaced));
    let settings = group.wide().state().settings.after(&entry, position);
    group.force(main, entry, |it| it.settings = settings.map_or(it.settings.clone(), Arc::new));
    let (stream, at) = (group.wide(), position as usize);
    let copied = stream.tips[at].clone().link(&stream.slots[at], &encode(&stream.slots[at]));
    assert!(copied.is_err(), "a standby or a handoff's target would take it");
    group.post("olga", message("after it"));
    group
}

fn entries(cases: &mut Cases) {
    let mut open = founded(Policy::Full);
    open.join("ada");
    type Write = fn(u8) -> (Content, Extensions);
    let written: [(&str, Write); _] = [
        ("content", |tag| (Content::Later(kind(tag)), Extensions::NONE)),
        ("a setting", |tag| (Content::Set(Setting::Later(kind(tag))), Extensions::NONE)),
        ("a message's field", |tag| (message("hello"), fields(tag))),
    ];
    for (name, write) in written {
        let after = |group, tag| after(group, write(tag).0, write(tag).1);
        cases.later(&format!("{name} in a tail"), |tag| {
            following(&after(early(), tag), TailMode::Full)
        });
        cases.later(&format!("{name} in a whole stream"), |tag| after(open.clone(), tag).newest(9));
        cases.later(&format!("{name} on a first screen"), |tag| {
            let group = after(early(), tag);
            let wants = vec![Want { stream: group.main(), known: None, window: Window::newest(3) }];
            group.exchange("ada", Operation::Open(Open { wants, ..Open::default() }))
        });
    }
    cases.later("a setting that is not on the page", |tag| {
        after(early(), Content::Set(Setting::Later(kind(tag))), Extensions::NONE).newest(0)
    });

    let mut group = early();
    let entry = group.entry(&key("ada"), group.main(), Content::Later(kind(MUST)));
    group.force(group.main(), entry, |it| Arc::make_mut(&mut it.settings).keys_open = true);
    cases.signed(
        "Later",
        "later, critical: with an effect of its own",
        following(&group, TailMode::Full),
    );

    let planted =
        |slots: &mut Vec<Slot>| entry_of(&mut slots[0]).content = Content::Later(kind(MUST));
    let tail = following(&busy(), TailMode::Full);
    cases.relay("Head", "later: put in a tail by a relay", &tail, |it| it.slots(planted));
    cases.relay("Head", "later: put in a page by a relay", &busy().newest(1), |it| {
        it.slots(planted)
    });
    cases.relay("Settings", "later: put in the settings by a relay", &early().newest(0), |it| {
        Arc::make_mut(&mut it.part().settings).extensions = fields(MUST)
    });
    let mut old = founded_in(FORMAT_3, Policy::Full);
    old.join("ada");
    cases.signed(
        "Entry",
        "later: in format 3",
        after(old, message("hello"), fields(MAY)).newest(2),
    );
}

fn rows(cases: &mut Cases) {
    let with_rows = |tag| {
        let mut group = early();
        let entry = group.entry(&key("olga"), group.main(), Content::Later(kind(MAY)));
        group.force(group.main(), entry, |state| {
            state.roster.update(&id("ada"), |it| it.extensions = fields(tag));
            state.invites.update(&id("invite"), |it| it.extensions = fields(tag));
        });
        group
    };
    cases.later("the reader's row", |tag| with_rows(tag).newest(0));
    for map in [MapName::Roster, MapName::Invites] {
        cases.later(&format!("a row of {map:?}"), |tag| with_rows(tag).list(map, Hash::ZERO, 9));
    }
}

fn statements(cases: &mut Cases) {
    let bases = [
        ("a snapshot of two streams", early().open(None)),
        ("a page", early().newest(2)),
        ("receipts", early().submit(vec![message("hello")])),
    ];
    type Change = fn(&mut Statement, u8);
    let changes: [(&str, Change); _] = [
        ("a field", |it, tag| it.extensions = fields(tag)),
        ("a verdict", |it, tag| it.verdicts.insert(0, Verdict::Later(kind(tag)))),
    ];
    for ((what, base), (name, change)) in bases.iter().flat_map(|it| changes.map(|by| (it, by))) {
        cases.later(&format!("{name} with {what}"), |tag| {
            let mut exchange = base.clone();
            change(exchange.statement(), tag);
            exchange.sign(&tenure_key(0));
            exchange
        });
        let name = format!("later: {name} put with {what} by a relay");
        cases.relay("Signature", &name, base, |it| change(it.statement(), MUST));
    }
}

fn chains(cases: &mut Cases) {
    let group = early();
    let provision = |tag, owner| {
        let amendment = key(owner).sign(group.chain.amendment(Provision::Later(short(tag))));
        Record::amendment(amendment, None, &tenure_key(0))
    };
    let offer = |records| Exchange {
        chain: group.chain.clone(),
        request: Request::Chain { group: group.group(), known: 1, last: None },
        known: vec![],
        frames: vec![Frame::Chain(ChainPart { skipped: 1, records, card: None })],
    };
    cases.later("a provision", |tag| offer(vec![provision(tag, "olga")]));
    let record = || Record::Later(kind(MAY));
    for (by, lie, name, records) in [
        (By::Authority, "Later", "after its provision", vec![provision(MUST, "olga"), record()]),
        (
            By::Authority,
            "Chain.Signature",
            "after a forged one",
            vec![provision(MUST, "cy"), record()],
        ),
        (By::Relay, "Chain.Link", "after none", vec![record()]),
    ] {
        cases.add(by, Some(lie), &format!("later: a record {name}"), offer(records));
    }
}

#[test]
fn a_frame_or_a_status_is_skipped_unless_it_must_be_understood() {
    for (tag, is_skipped) in [(MAY, true), (MUST, false)] {
        for frame in [Frame::Later(kind(tag)), Frame::Status(Status::Later(short(tag)))] {
            let bytes = frame.to_bytes();
            assert_eq!((Frame::is_skipped(&bytes), Frame::is_status(&bytes)), (is_skipped, false));
        }
    }
}

#[test]
fn a_request_of_an_unknown_kind_or_with_a_critical_addition_is_unsupported() {
    let known = Request::Attest([1; 16]).to_bytes();
    let added = |number: u8| Request::from_bytes(&[&known[..], &[number, 1, 0]].concat());
    assert_eq!((added(MAY).is_ok(), added(MUST)), (true, Err(DecodeError::Unsupported)));
    assert_eq!(Request::from_bytes(&[WIRE_VERSION, MAY, 1, 2]), Err(DecodeError::Unsupported));
    assert!(matches!(Request::from_bytes(&known[..5]), Err(DecodeError::Malformed(_))));
}
