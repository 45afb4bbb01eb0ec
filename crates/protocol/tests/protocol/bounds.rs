//! Each limit, at it and just past it.

use std::sync::Arc;

use guildhall_protocol::limits::*;
use guildhall_protocol::verify::Lie;
use guildhall_protocol::*;

use crate::authority::*;
use crate::reader::Reader;
use crate::story::*;

fn limit(most: usize, accepts: impl Fn(usize) -> bool) {
    assert!(accepts(most), "{most} was refused");
    assert!(!accepts(most + 1), "{most} is not the limit");
}

#[test]
fn lists_of_small_items_are_limited_as_they_decode() {
    let group = early();
    let decodes = |frame: Frame| decode::<Frame>(&encode(&frame)).is_ok();
    let statement = |heads, verdicts| {
        let head = group.wide().header().head();
        group.statement(None, vec![head; heads], vec![Verdict::Joined; verdicts])
    };
    limit(ENTRIES_MAX + 2, |count| decodes(Frame::Verdicts(statement(0, count))));
    limit(SNAPSHOT_STREAMS_MAX, |count| decodes(Frame::Verdicts(statement(count, 0))));
    limit(TAIL_STEPS_MAX, |count| {
        let steps = vec![Step::Slots(Slots::default()); count];
        decodes(Frame::Tail(TailFrame { statement: statement(1, 0), steps, warrants: vec![] }))
    });
    let part = group.wide().part(&group, &id("ada"), None, false);
    let snapshot = |streams| decodes(Frame::Snapshot { statement: statement(1, 0), streams });
    limit(SNAPSHOT_STREAMS_MAX, |count| snapshot(vec![part.clone(); count]));
    limit(PROOF_TOKENS_MAX, |count| {
        let membership = MapProof(vec![Token::Empty; count]);
        snapshot(vec![StreamSnapshot { membership, ..part.clone() }])
    });
    limit(KEYS_MAX, |count| {
        let keys = (0..count).map(|index| (index.to_string(), Default::default())).collect();
        let settings = Arc::new(Settings { keys, ..Settings::default() });
        snapshot(vec![StreamSnapshot { settings, ..part.clone() }])
    });
    limit(PROOF_TOKENS_MAX, |count| {
        decode::<Listing>(&encode(&Listing::Bans(MapProof(vec![Token::Empty; count])))).is_ok()
    });
}

#[test]
fn all_the_lists_of_a_message_together_are_limited_as_they_decode() {
    let group = early();
    let decodes = |frame: Frame| decode_message::<Frame>(&encode(&frame)).is_ok();
    let statement = group.statement(None, Vec::new(), vec![Verdict::Joined; ENTRIES_MAX + 1]);
    let part = group.wide().part(&group, &id("ada"), None, false);
    let snapshot = |tokens| {
        let part =
            StreamSnapshot { membership: MapProof(vec![Token::Empty; tokens]), ..part.clone() };
        let streams = vec![part; SNAPSHOT_STREAMS_MAX];
        decodes(Frame::Snapshot { statement: statement.clone(), streams })
    };
    // Keys whose paths share 100 bits take 201 tokens, and nobody can find those.
    assert!(snapshot(201) && !snapshot(2 * 256 + 1));
    let rows = Listing::Roster(MapProof(vec![Token::Empty; PROOF_TOKENS_MAX]));
    assert!(decode_message::<Listing>(&encode(&rows)).is_ok());

    let chain = |addresses| {
        let hint = Hint { addresses: vec![String::new(); addresses], ..hint() };
        let card = key("ada").sign(Card {
            hint,
            serial: 0,
            name: String::new(),
            web: None,
            extensions: <_>::default(),
        });
        group.chain.part(0, Some(card))
    };
    assert!(!decodes(Frame::Chain(chain(4 << 20))));
    let weight = |chain| {
        let witness =
            Request::Witness { group: group.group(), chain, statement: Some(statement.clone()) };
        Request::weighed(&witness.to_bytes()).map(|(_, weight, _)| weight).ok()
    };
    assert!(weight(chain(1)) > Some(ENTRIES_MAX * size_of::<Verdict>()));
    assert_eq!(weight(chain(100_000)), None);
}

#[test]
fn requests_are_limited() {
    let group = early();
    let (stream, taken) =
        (group.main(), |request: Request| Request::from_bytes(&request.to_bytes()).is_ok());
    let join = Addressed { stream, entry: group.entry(&key("ada"), stream, group.joining("ada")) };
    let open = |user, joins, wants| {
        taken(Request::Ask(
            group.ask(user, Operation::Open(Open { joins, wants, ..Open::default() })),
        ))
    };
    let want = |index: usize| Want {
        stream: StreamId(hash(Tag::Circle, &index).0),
        known: None,
        window: Window::NONE,
    };
    limit(ENTRIES_MAX, |count| open("ada", vec![join.clone(); count], vec![]));
    limit(SNAPSHOT_STREAMS_MAX, |count| open("ada", vec![], (0..count).map(want).collect()));
    limit(1, |count| open("ada", vec![], vec![want(0); count]));
    limit(0, |count| open("ben", vec![join.clone(); count], vec![]));
    let (group, user) = (group.group(), id("ada"));
    limit(ENTRIES_MAX, |count| {
        let entries = vec![join.clone(); count];
        taken(Request::Submit(Submit {
            proof: None,
            sealed: None,
            group,
            tenure: 0,
            record: None,
            nonce: [0; 16],
            entries,
            home: None,
            extensions: <_>::default(),
        }))
    });
    let lookup = |hints| {
        let lookup = Lookup {
            user,
            home: user,
            group,
            known: 0,
            tenure: 0,
            last: None,
            hints,
            certificate: None,
        };
        taken(Request::Lookup(key("ada").sign(lookup)))
    };
    limit(HINTS_MAX, |count| lookup(vec![hint(); count]));
    limit(ADDRESSES_MAX, |count| {
        lookup(vec![Hint { addresses: vec!["a:1".into(); count], ..hint() }])
    });
    limit(LABEL_BYTES_MAX, |size| {
        let registration = Registration {
            place: 0,
            user,
            home: user,
            handle: "h".repeat(size),
            certificate: None,
        };
        taken(Request::Register(key("ada").sign(registration)))
    });
}

#[test]
fn entries_are_limited_and_the_largest_verify() {
    let fits = |contents: Vec<Content>| {
        let mut group = founded(Policy::Full);
        let stream = group.main();
        for content in contents {
            if let Err(refusal) = group.commit(stream, group.entry(&key("olga"), stream, content)) {
                assert_eq!(refusal, Refusal::TooLarge);
                return false;
            }
        }
        let want = Want { stream, known: None, window: Window::newest(u32::MAX) };
        let exchange = group.exchange("olga", Operation::Read(want));
        Reader::new(exchange.chain, exchange.request, vec![])
            .read(&encode(&exchange.frames[0]))
            .is_ok()
    };
    let text = |size| "x".repeat(size);
    limit(MESSAGE_BYTES_MAX, |size| fits(vec![message(&text(size))]));
    limit(LABEL_BYTES_MAX, |size| fits(vec![Content::SetProfile(profile(&text(size)))]));
    limit(NAME_BYTES_MAX, |size| fits(vec![Content::Set(Setting::Name(text(size)))]));
    limit(VALUE_BYTES_MAX, |size| fits(vec![Content::Set(Setting::Topic(text(size)))]));
    limit(VALUE_BYTES_MAX, |size| fits(vec![set_key("k", &text(size))]));
    limit(KEYS_MAX, |count| fits((0..count).map(|at| set_key(&at.to_string(), "")).collect()));
    limit(KEYS_BYTES_MAX, |total| {
        let sizes = [1000; 8].into_iter().chain([total - 8000]).enumerate();
        fits(sizes.map(|(at, size)| set_key(&at.to_string(), &text(size - 1))).collect())
    });
    limit(PURGE_RANGES_MAX, |count| {
        let ranges = (0..count as u64).map(|at| at..at + 1).collect();
        fits([vec![message(""); count], vec![Content::Purge { ranges }]].concat())
    });
}

#[test]
fn a_chain_is_limited() {
    let mut group = Authority::found("olga");
    (1..CHAIN_RECORDS_MAX).for_each(|_| group.release("olga"));
    let next = group.handoff("olga", &group.next_server(), &tenure_key(group.tenure()));
    assert_eq!(Chain::verify(group.group(), group.chain.records()).as_ref(), Ok(&group.chain));
    assert_eq!(group.chain.appended(&[next]), Err(ChainError::TooLong));
}

#[test]
fn a_relay_cannot_make_a_tail_do_unbounded_work() {
    let group = early();
    let (stream, time) = (group.main(), group.time);
    let read = |contents: Vec<Content>| {
        let open = Open { tail: Some(TailMode::Full), ..Open::default() };
        let exchange = group.exchange("ada", Operation::Open(open));
        let mut reader = Reader::new(exchange.chain, exchange.request, vec![]);
        reader.read(&encode(&exchange.frames[0])).unwrap();
        let entry = group.entry(&key("mallory"), stream, message(""));
        let mut settings = (*group.wide().state().settings).clone();
        let slot = |content| {
            let entry = Entry { content, ..entry.clone() };
            let after = settings.after(&entry, 0);
            let changes = after.iter().map(|after| RootChange::Settings(after.digest())).collect();
            settings = after.unwrap_or(settings.clone());
            Slot::Full { time, entry, changes }
        };
        let slots: Vec<_> = contents.into_iter().map(slot).collect();
        let Frame::Tail(mut frame) = group.tail(stream, EARLY, TailMode::Full) else {
            unreachable!()
        };
        frame.steps = slots.chunks(1000).map(|slots| Step::Slots(slots.iter().collect())).collect();
        reader.read(&encode(&Frame::Tail(frame))).unwrap_err()
    };
    // Within a limit, the invented slots are followed to their end and miss the head.
    limit(PAGE_SLOTS_MAX as usize, |count| read(vec![message(""); count]) == Lie::Head);
    let keys = |count| (0..count).map(|at: usize| set_key(&at.to_string(), "")).collect();
    limit(KEYS_MAX - 2, |count| read(keys(count)) == Lie::Head);
}

#[test]
fn a_snapshot_that_is_full_says_that_it_may_omit_circles() {
    let mut group = early();
    let open = |group: &Authority| {
        let ask = group.ask("ada", Operation::Open(Open::default())).value;
        let Frame::Snapshot { statement, streams } = group.answer(&ask) else { panic!("refused") };
        let verifier = verify::Verifier { chain: &group.chain, authors: &verify::CheckAll };
        verifier.snapshot(&ask, &[], statement, &streams).unwrap()
    };
    for _ in open(&group).streams().len()..SNAPSHOT_STREAMS_MAX - 1 {
        group.create_circle("ada", Policy::Full);
    }
    assert!(!open(&group).may_omit_circles());
    group.create_circle("ada", Policy::Full);
    assert!(open(&group).may_omit_circles());
}
