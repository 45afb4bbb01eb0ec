use guildhall_protocol::{
    CommitId, Content, Entry, GroupId, Head, MapProof, Page, SecretKey, Tagged, Tip, encode,
};

use super::*;

const STREAM: StreamId = StreamId::ZERO;

fn messages(count: u64) -> Vec<Slot> {
    let message = |position: u64| {
        let body = format!("message {position}").into();
        let content = Content::Message { content_type: "text/plain".into(), body };
        let key = SecretKey::from_seed([1; 32]);
        let entry = Entry::sign(&key, GroupId::ZERO, STREAM, [0; 16], 0, content);
        Slot::Full { time: 0, entry, changes: Vec::new() }
    };
    (0..count).map(message).collect()
}

fn span(slots: &[Slot], positions: Positions) -> Span {
    let position = positions.start;
    let opening = Opening { position, ..Tip::start(GroupId::ZERO, STREAM, 0).opening() };
    let slots = Slots::from_iter(&slots[position as usize..positions.end as usize]);
    Span { opening, slots, closing: vec![Hash([3; 32])] }
}

/// An answer whose page is `slots` from position 10 on, and whose seal is at 5.
fn answer(slots: &[Slot]) -> (Signed<Statement>, Vec<StreamSnapshot>) {
    let head = Head { stream: STREAM, position: slots.len() as u64 - 1, id: CommitId::ZERO };
    let part = StreamSnapshot {
        warrants: Vec::new(),
        head: None,
        settings: Arc::new(Settings { topic: "the topic".into(), ..Settings::default() }),
        membership: MapProof(Vec::new()),
        seal: Some(span(slots, 5..6)),
        known: None,
        below_floor: None,
        page: Some(Page {
            span: span(slots, 10..slots.len() as u64),
            skips: <_>::default(),
            purges: Vec::new(),
        }),
    };
    let statement = Statement::of_tail(GroupId::ZERO, 0, 0, head);
    (SecretKey::from_seed([2; 32]).sign(statement), vec![part])
}

fn kept(slots: &[Slot], runs: &[Positions]) -> Kept {
    let (settings, seal) = (answer(slots).1[0].settings.clone(), span(slots, 5..6));
    Kept {
        runs: runs.iter().map(|run| (run.clone(), span(slots, run.clone()).slots)).collect(),
        settings: Some((settings.digest(), settings)),
        seal: Some((seal.opening, seal.slots)),
        ..Kept::default()
    }
}

fn thin(slots: &[Slot], kept: &Kept) -> Thin {
    let (statement, parts) = answer(slots);
    let settings = [parts[0].settings.digest()];
    Thin::new(
        statement,
        (parts, &settings),
        &Held { streams: [(STREAM, kept.held(false))].into(), ..Held::default() },
    )
}

#[test]
fn a_thin_answer_is_filled_to_what_the_authority_has_and_never_with_purged_text() {
    let mut slots = messages(300);
    let runs = [0..64, 64..128, 192..256];
    let (all, fewer) = (kept(&slots, &runs), kept(&slots, &runs[..2]));
    slots[70] = Slot::Withheld {
        time: 0,
        author: Hash::ZERO,
        entry: Hash::ZERO,
        changes: vec![],
        purge: 400,
    };

    let thin = thin(&slots, &all);
    assert_eq!(thin.gaps().next().unwrap().1, [10..64, 64..70, 71..128, 192..256]);
    let sent = String::from_utf8_lossy(&encode(&thin)).into_owned();
    let is_sent =
        ["message 128", "message 127", "message 5", "the topic"].map(|it| sent.contains(it));
    assert_eq!(is_sent, [true, false, false, false]);
    assert_eq!(thin.clone().fill([(STREAM, fewer)].into()), None);
    assert_eq!(thin.fill([(STREAM, all)].into()), Some(answer(&slots)));
}

#[test]
fn a_home_that_kept_anything_else_finds_that_out() {
    let (slots, mut false_slots) = (messages(40), messages(40));
    for position in [5, 20] {
        false_slots[position] = slots[0].clone();
        let kept = kept(&false_slots, &[0..10, 10..30]);
        assert_eq!(thin(&slots, &kept).fill([(STREAM, kept)].into()), None);
        false_slots[position] = slots[position].clone();
    }
}

#[test]
fn what_is_on_its_way_counts_only_if_it_follows_what_is_held_and_the_trunk_has_no_backlog() {
    let other = StreamId([1; 32]);
    let awaited = |is_flowing, sent: Positions, sent_of_other: Positions| {
        let held = HeldStream { runs: vec![0..10, 10..50], is_flowing, ..HeldStream::default() };
        let mut held = Held {
            wants_short: false,
            trunk: None,
            staples: None,
            streams: [(STREAM, held.clone()), (other, held)].into(),
        };
        held.add_sent(|it| Some(if it == STREAM { sent.clone() } else { sent_of_other.clone() }));
        held.streams[&STREAM].runs.get(2).cloned()
    };
    let most = 50 + AWAITED_SLOTS_MAX;
    assert_eq!(awaited(true, 30..90, 50..most), Some(50..90));
    assert_eq!(awaited(true, 30..90, 50..most + 1), None);
    assert_eq!(awaited(true, 51..90, 0..0), None);
    assert_eq!(awaited(true, 30..40, 0..0), None);
    assert_eq!(awaited(false, 30..90, 0..0), None);
}

#[test]
fn no_run_may_be_blank_if_a_home_names_them_out_of_order() {
    let inverted = Positions { start: 1000, end: 0 };
    let whole = |runs: &[Positions]| {
        HeldStream { runs: runs.to_vec(), ..HeldStream::default() }.whole_runs().len()
    };
    assert_eq!(whole(&[0..64, 64..128, 200..210]), 3);
    assert_eq!(whole(&[64..128, 0..64]), 0);
    assert_eq!(whole(&[0..100, 64..128]), 0);
    assert_eq!(whole(&[500..1000, inverted, 64..128]), 0);
}
