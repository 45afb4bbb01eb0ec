//! Who stops beside a rival branch, and whom a settlement moves: every pair of short branches, and vectors.

use guildhall_protocol::*;
use serde_json::{Value, json};

use crate::authority::{id, key};
use crate::continuity::{PEOPLE, Step, every_chain, founded, then};

const WEAK: Step = Step::Loss("a", 0, None);
const RESCUE: Step = Step::Loss("a", 0, Some("olga"));
const HANDOFF: Step = Step::Handoff("b");

fn branch(steps: &[Step]) -> Chain {
    then(&founded(STANDING_CHARTER_VERSION), steps)
}

/// `kept`, and then its settlement of `rivals` after `change`. By default the key that it names signs.
fn settling(
    (kept, rivals): (&Chain, &[Chain]),
    signer: Option<&str>,
    change: impl Fn(&mut Settlement),
) -> Vec<Record> {
    let mut order = kept.settling_order(id("a"), rivals);
    change(order.settles.as_mut().unwrap());
    let signer = signer.or(PEOPLE.into_iter().find(|it| id(it) == order.giver(kept).1));
    let order = Some(key(signer.unwrap()).sign(order));
    let loss = kept.loss((id("a"), id("tenure")), kept.current().loss + 1, 60, order);
    [kept.records(), &[Record::Loss(key("a").sign(loss))]].concat()
}

fn settled(kept: &Chain, rival: &Chain) -> Chain {
    let records = settling((kept, std::slice::from_ref(rival)), None, |_| {});
    Chain::verify(kept.group(), &records).unwrap()
}

fn starts(chain: &Chain) -> impl Iterator<Item = Chain> {
    (1..=chain.records().len())
        .map(|n| Chain::restore(chain.group(), &chain.records()[..n]).unwrap())
}

fn short_chains(depth: usize) -> Vec<(Vec<Step>, Chain)> {
    let by_ada = Step::Loss("a", 0, Some("ada"));
    every_chain(&[HANDOFF, Step::PassToAda, Step::RecoveryKey, WEAK, RESCUE, by_ada], depth)
}

#[test]
fn of_two_branches_one_yields_and_only_one_if_they_have_one_owner_key() {
    let all = short_chains(3);
    for (at, (steps, one)) in all.iter().enumerate() {
        for (others, other) in &all[..at] {
            let yielding = [one.yields_to(other), other.yields_to(one)];
            assert_ne!(yielding, [false; 2], "{steps:?} {others:?}");
            if one.provisions().owner_key == other.provisions().owner_key {
                assert_ne!(yielding, [true; 2], "{steps:?} {others:?}");
            }
        }
    }
}

#[test]
fn a_settlement_is_served_and_moves_every_reader_of_a_branch_that_its_signer_owns() {
    let all = short_chains(2);
    for ((steps, kept), (others, rival)) in
        all.iter().flat_map(|it| all.iter().map(move |to| (it, to)))
    {
        if kept.contest(rival) == Contest::Undecided {
            let (winner, case) = (settled(kept, rival), (steps, others));
            assert!(
                starts(rival).all(|it| it.yields_to(&winner) && !winner.yields_to(&it)),
                "{case:?}"
            );
            assert!(!winner.is_in_dispute_with(rival), "{case:?}");
            if winner.provisions().owner_key == rival.provisions().owner_key {
                assert!(starts(rival).all(|it| it.contest(&winner).is_better()), "{case:?}");
            }
        }
    }
}

#[test]
fn whoever_was_given_the_group_on_one_side_of_a_race_settles_either_side() {
    let races: [[&[Step]; 2]; 2] =
        [[&[Step::PassToAda], &[RESCUE]], [&[RESCUE, Step::PassToAda], &[HANDOFF]]];
    for [adas, olgas] in races.map(|race| race.map(branch)) {
        assert!(olgas.yields_to(&adas) && !adas.yields_to(&olgas));
        for (kept, left) in [(&adas, &olgas), (&olgas, &adas)] {
            let winner = settled(kept, left);
            assert_eq!((winner.owner(), left.contest(&winner)), (id("ada"), Contest::Wins));
        }
    }
}

#[test]
fn a_former_owner_stops_the_group_once_and_moves_nobody() {
    let (truth, forged) = (branch(&[Step::PassToAda]), branch(&[HANDOFF]));
    assert!(truth.yields_to(&forged));
    assert_eq!(truth.contest(&settled(&forged, &truth)), Contest::Undecided);
    let truth = settled(&truth, &forged);
    for again in [settled(&forged, &truth), then(&forged, &[RESCUE, Step::PassToAda])] {
        assert!(!truth.yields_to(&again));
    }
}

/// The record by which `b` has accepted Olga's order under another key, and nothing after it.
fn dead_release() -> Chain {
    let start = branch(&[]);
    let order = key("olga").sign(start.order(id("b")));
    let succession = key("b").sign(Succession { order, key: id("dead") });
    start.appended(&[Record::Handoff(Handoff::release(succession, &key("tenure")))]).unwrap()
}

#[test]
fn a_second_record_of_an_order_that_was_carried_out_stops_nothing() {
    for truth in starts(&branch(&[HANDOFF, Step::PassToAda, Step::Handoff("c")])).skip(1) {
        assert!(!truth.yields_to(&dead_release()));
    }
}

#[test]
fn a_long_rival_leaves_room_for_later_settlements() {
    let long = branch(&[HANDOFF; 300]);
    let winner = settled(&branch(&[RESCUE]), &long);
    assert_eq!(long.contest(&winner), Contest::Wins);
    assert_eq!(winner.records()[2].settlement().unwrap().left.len(), limits::LEFT_ORDERS_MAX / 4);
}

#[test]
fn a_loss_number_is_drawn_from_hundreds_and_is_never_a_rivals() {
    let chain = branch(&[]);
    let draws = |above, taken: &[u32]| {
        std::collections::BTreeSet::from_iter(
            (0..1000).map(|it| chain.draw_loss_number(above, taken, it)),
        )
    };
    assert!(draws(0, &[]).into_iter().eq(1..=897));
    assert_eq!(draws(40, &[41]).first(), Some(&42));
    assert_eq!(draws(u32::MAX, &[1]).first(), Some(&2));
    let full = branch(&[Step::Loss("a", LOSS_LEAD_MAX, None)]);
    assert_eq!(full.draw_loss_number(0, &[LOSS_LEAD_MAX + 2], 7), LOSS_LEAD_MAX + 2);
}

/// Chains by name, each with its failure.
pub fn chains() -> Vec<(&'static str, Vec<Record>, Option<&'static str>)> {
    let [rescued, moved] = [RESCUE, HANDOFF].map(|step| branch(&[step]));
    let passed = [branch(&[Step::PassToAda])];
    let long = [branch(&[&[HANDOFF; 60][..], &[Step::PassToAda]].concat())];
    let (plain, heirs) = ((&rescued, std::slice::from_ref(&moved)), (&rescued, &passed[..]));
    let gift = *rescued.settling_order(id("a"), &passed).settles.unwrap();
    let (link, signature) = (Some("Chain.Link"), Some("Chain.Signature"));
    let leaving = |count| settling(plain, None, move |it| it.left.resize(count, Hash::ZERO));
    vec![
        ("a settlement", settling(plain, None, |_| {}), None),
        ("a stranger's settlement", settling(plain, Some("ada"), |_| {}), signature),
        ("one that names another owner", settling(plain, None, |it| it.owner = id("ada")), link),
        ("one that leaves the most orders", leaving(limits::LEFT_ORDERS_MAX), None),
        ("one that leaves too many", leaving(limits::LEFT_ORDERS_MAX + 1), link),
        ("a new owner's settlement", settling(heirs, None, |_| {}), None),
        ("the same by her predecessor", settling(heirs, Some("olga"), |_| {}), signature),
        ("the same without her branch", settling(heirs, None, |it| it.carried.clear()), link),
        ("the same from another fork", settling(heirs, None, |it| it.carried[0].shared = 0), link),
        ("the same for another owner", settling(heirs, None, |it| it.owner = id("olga")), link),
        (
            "the same with a key too many",
            settling(heirs, None, |it| it.owner_keys.insert(0, id("b"))),
            link,
        ),
        (
            "the same where no loss raced",
            settling((&moved, &passed), None, |it| *it = gift.clone()),
            link,
        ),
        ("one that carries too long a branch", settling((&rescued, &long), None, |_| {}), link),
    ]
}

/// Branches, and for each pair the contest, who yields, and the hash of the order that would settle it.
pub fn vectors() -> Value {
    let (pass, withdrawn) = (Step::PassToAda, Step::StandingOrder(false));
    let steps: [&[Step]; _] = [
        &[HANDOFF],
        &[RESCUE],
        &[pass],
        &[Step::RecoveryKey, pass],
        &[Step::RecoveryKey],
        &[WEAK],
        &[withdrawn],
        &[withdrawn, HANDOFF],
        &[HANDOFF, pass],
        &[RESCUE, pass],
        &[RESCUE, Step::RecoveryKey],
        &[Step::Loss("a", 9, Some("olga"))],
    ];
    let mut all = Vec::from_iter(steps.map(branch).into_iter().chain([dead_release()]));
    for (kept, left) in [(0, 1), (1, 0), (1, 2), (2, 0), (0, 2), (2, 3), (11, 13)] {
        all.push(settled(&all[kept], &all[left]));
    }
    let row = |ours: &Chain| {
        let pair = |other: &Chain| {
            let order = ours.settling_order(id("a"), std::slice::from_ref(other)).digest();
            let order = hex::encode(&order.0[..4]);
            json!([
                ours.contest(other),
                ours.yields_to(other),
                ours.is_in_dispute_with(other),
                order
            ])
        };
        json!({
            "group": ours.group(),
            "records": hex::encode(encode(ours.records())),
            "others": all.iter().map(pair).collect::<Value>(),
            "order_against_all": ours.settling_order(id("a"), &all).digest(),
        })
    };
    all.iter().map(row).collect()
}
