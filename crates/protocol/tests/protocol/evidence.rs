//! Evidence convicts an authority that forked, and never one that did not.

use guildhall_protocol::*;
use proptest::prelude::*;

use crate::authority::*;
use crate::story::*;

fn heads(group: &Authority, heads: Vec<Head>) -> Signed<Statement> {
    group.statement(None, heads, vec![])
}

fn current(group: &Authority) -> Signed<Statement> {
    heads(group, group.streams.values().map(|stream| stream.header().head()).collect())
}

/// Pieces of evidence, each with the position that it proves or the reason why it proves nothing.
pub fn exhibits() -> Vec<(&'static str, Evidence, Result<u64, EvidenceError>)> {
    use EvidenceError::*;
    let (moved, mut left, mut right) = (handed_off(), early(), early());
    let receipt = Verdict::Committed(left.post("ada", message("left")));
    let receipt = left.statement(Some(Hash::ZERO), vec![], vec![receipt]);
    right.post("ada", message("right"));
    let fork =
        |first, second| Evidence::Fork { chain: moved.chain.clone(), statements: [first, second] };
    let seal = moved.wide().slots[EARLY as usize].entry().unwrap().clone();
    let beyond = |statement, entry| {
        let seal = Addressed { stream: moved.main(), entry };
        Evidence::BeyondSeal { chain: moved.chain.clone(), statement, seal }
    };
    let framed = key("mallory").sign(current(&right).value);
    let at_seal = heads(&moved, vec![sealed().wide().header().head()]);
    let early_seal = Entry { content: founded(Policy::Full).seal(moved.main()), ..seal.clone() };
    let notice =
        moved.entry(&tenure_key(0), moved.main(), Content::HandoffAborted { server: id("home") });
    let release = |name, outgoing: &SecretKey| {
        let order = key("olga").sign(early().chain.order(id("server 1")));
        let succession = key("server 1").sign(Succession { order, key: id(name) });
        Record::Handoff(Handoff::release(succession, outgoing))
    };
    let [one, other] = ["live", "dead"].map(|name| release(name, &tenure_key(0)));
    let branches =
        |other| Evidence::Branches { chain: early().chain, records: [one.clone(), other] };
    let mut longer = right.clone();
    (0..3).for_each(|_| _ = longer.post("ada", message("on top")));
    let shown = |known, window| {
        let want = Want { stream: longer.main(), known, window };
        let part = longer.wide().part(&longer, &id("ada"), Some(&want), true);
        Past::shown_in(longer.group(), longer.main(), &part).pop().unwrap()
    };
    let descent = shown(Some(EARLY), Window::NONE);
    let page = shown(None, Window::From { start: EARLY - 1, count: 3 });
    let newest = shown(None, Window::newest(5));
    let other_past = |first: &Authority, second: &Authority, past: &Past| Evidence::OtherPast {
        chain: moved.chain.clone(),
        statements: [current(first), current(second)],
        past: past.clone(),
    };
    let invented = Past { ids: vec![CommitId::ZERO], ..descent.clone() };
    let moved_back = Past { start: EARLY - 2, ..descent.clone() };
    let of_left = Past { header: left.wide().header(), ..descent.clone() };
    let both = |side: &Authority| {
        heads(side, side.streams.values().map(|it| it.header().head()).collect())
    };
    let cut = |side: &Authority| both(side).excerpts()(&side.wide().header().head()).unwrap();
    let flat = |side: &Authority| {
        let value = both(side).value;
        Signed { signature: tenure_key(0).sign_digest(&value.flat_digest()), value }
    };
    let mut swapped = cut(&left);
    swapped.value.heads = vec![right.wide().header().head()];
    let after =
        |side: &Authority| Precedents { salt: [7; 16], signatures: vec![current(side).signature] };
    let asked = |side: &Authority| Ask {
        nonce: Ask::nonce_of(&after(side).secret()),
        ..side.ask("ada", Operation::Heads).value
    };
    // `second` answers an ask that was made after `known`, and the evidence shows that made after `shown`.
    let rollback = |[first, second]: [&Authority; 2], [known, shown, named]: [&Authority; 3]| {
        let answer =
            second.statement(Some(asked(known).digest()), current(second).value.heads, vec![]);
        let (chain, statements) = (moved.chain.clone(), [current(first), answer]);
        Evidence::Rollback { chain, statements, ask: asked(shown).into(), precedents: after(named) }
    };
    let short = early();
    vec![
        ("a shorter history", rollback([&left, &short], [&left; 3]), Ok(EARLY)),
        ("as long a history", rollback([&left, &left], [&left; 3]), Err(NoConflict)),
        ("an earlier answer", rollback([&left, &short], [&short; 3]), Err(NoConflict)),
        ("another nonce", rollback([&left, &short], [&short, &short, &left]), Err(NoConflict)),
        ("another ask", rollback([&left, &short], [&short, &left, &left]), Err(NoConflict)),
        ("a former tenure's answer", rollback([&moved, &short], [&moved; 3]), Err(NoConflict)),
        ("two snapshots", fork(both(&left), both(&right)), Ok(EARLY)),
        ("an excerpt and a snapshot", fork(cut(&left), both(&right)), Ok(EARLY)),
        ("an excerpt with another head", fork(cut(&left), swapped), Err(Signature)),
        ("snapshots of release 0.4.0", fork(flat(&left), flat(&right)), Ok(EARLY)),
        ("another past", other_past(&left, &longer, &descent), Ok(EARLY)),
        ("another past in a page", other_past(&left, &longer, &page), Ok(EARLY)),
        ("another past up to the head", other_past(&left, &longer, &newest), Ok(EARLY)),
        ("the same past", other_past(&right, &longer, &page), Err(NoConflict)),
        ("an invented past", other_past(&right, &longer, &invented), Err(NoConflict)),
        ("a past moved earlier", other_past(&early(), &longer, &moved_back), Err(NoConflict)),
        ("the past of an unsigned head", other_past(&left, &left, &descent), Err(NoConflict)),
        ("a past under another header", other_past(&left, &left, &of_left), Err(NoConflict)),
        ("two releases", branches(other), Ok(1)),
        ("one release", branches(one.clone()), Err(NoConflict)),
        ("a forged release", branches(release("dead", &key("mallory"))), Err(Signature)),
        ("two heads", fork(current(&left), current(&right)), Ok(EARLY)),
        ("a receipt and a head", fork(receipt, current(&right)), Ok(EARLY)),
        ("two tenures", fork(current(&left), at_seal), Ok(EARLY)),
        ("one history", fork(current(&early()), current(&left)), Err(NoConflict)),
        ("a forged rival", fork(current(&left), framed), Err(Signature)),
        ("beyond the seal", beyond(current(&busy()), seal.clone()), Ok(21)),
        ("at the seal", beyond(current(&sealed()), seal.clone()), Err(NoConflict)),
        ("beyond the seal in the next tenure", beyond(current(&moved), seal), Err(Signature)),
        ("a seal moved earlier", beyond(current(&early()), early_seal), Err(Signature)),
        ("a notice as the seal", beyond(current(&busy()), notice), Err(NoConflict)),
    ]
}

#[test]
fn each_exhibit_proves_what_it_should_after_a_round_trip() {
    for (name, evidence, expected) in exhibits() {
        let sent: Evidence = decode(&encode(&evidence)).unwrap();
        assert_eq!(sent.check().map(|finding| finding.position), expected, "{name}");
    }
}

#[test]
fn evidence_under_a_forged_chain_does_not_decode() {
    let group = early();
    let unordered = group.handoff("mallory", "server 1", &tenure_key(0));
    let statements = [current(&group), current(&group)];
    let fork = |records: &[Record]| {
        decode::<Evidence>(&encode(&(0u8, group.group(), records, &statements)))
    };
    assert!(fork(group.chain.records()).is_ok());
    assert!(fork(&[group.chain.records(), &[unordered]].concat()).is_err());
}

proptest! {
    #![proptest_config(crate::seeded(100))]

    #[test]
    fn statements_conflict_exactly_at_shared_positions_past_the_fork(
        shared in 0u64..5,
        picks in [prop::collection::vec(0u64..10, 0..4), prop::collection::vec(0u64..10, 0..4)],
    ) {
        let mut sides = ["left", "right"].into_iter().zip(&picks).map(|(side, picks)| {
            let mut group = founded(Policy::Full);
            for index in 0..8 {
                group.post("olga", message(if index < shared { "same" } else { side }));
            }
            heads(&group, picks.iter().map(|&at| group.wide().headers[at as usize].head()).collect())
        });
        let statements = [(); 2].map(|()| sides.next().unwrap());
        let found = Evidence::Fork { chain: Authority::found("olga").chain, statements }.check();
        let conflict = picks[0].iter().copied().find(|at| *at >= 2 + shared && picks[1].contains(at));
        prop_assert_eq!(found.ok().map(|finding| finding.position), conflict);
    }
}
