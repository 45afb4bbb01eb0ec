//! False chains, offered to a reader who holds the genesis.

use super::*;
use crate::story::*;

pub(super) fn add(cases: &mut Cases) {
    let (first, second, last) = (early(), handed_off(), twice_handed_off());
    let true_record = |index: usize| last.chain.records()[index].clone();
    let mut offer = |by, lie, name: &str, holder: &Authority, skipped, records| {
        let request = Request::Chain { group: holder.group(), known: 1, last: None };
        let frames = vec![Frame::Chain(ChainPart { skipped, records, card: None })];
        let exchange = Exchange { chain: holder.chain.clone(), request, known: vec![], frames };
        cases.add(by, lie, &format!("chain: {name}"), exchange);
    };
    let picked = |indexes: &[usize]| indexes.iter().map(|&at| true_record(at)).collect::<Vec<_>>();
    offer(By::Honest, None, "overlapping", &second, 0, picked(&[0, 1, 2, 3]));
    offer(By::Honest, None, "shorter than the reader's", &last, 0, picked(&[0, 1]));

    let (link, signature) = (Some("Chain.Link"), Some("Chain.Signature"));
    offer(By::Relay, link, "a skipped handoff", &first, 1, picked(&[2, 3]));
    offer(By::Relay, link, "a skipped owner", &first, 1, picked(&[1, 3]));
    offer(By::Relay, link, "reordered", &first, 1, picked(&[3, 2, 1]));
    offer(By::Relay, link, "a repeated handoff", &first, 1, picked(&[1, 1]));
    offer(By::Relay, link, "a second genesis", &first, 1, picked(&[0]));
    offer(By::Relay, link, "a gap after the reader's", &first, 2, picked(&[2, 3]));
    let foreign = Authority::found("mallory").chain.records().to_vec();
    offer(By::Relay, Some("Chain.Conflict"), "another group's", &first, 0, foreign);

    let (tenure, rogue) = (tenure_key(0), key("mallory"));
    let unordered = first.handoff("mallory", "server 1", &tenure);
    offer(By::Authority, signature, "not ordered by the owner", &first, 1, vec![unordered]);
    let unaccepted = first.handoff("olga", "mallory", &tenure);
    offer(By::Authority, signature, "not accepted by the server", &first, 1, vec![unaccepted]);
    let unreleased = first.handoff("olga", "server 1", &rogue);
    offer(By::Relay, signature, "not released by the tenure", &first, 1, vec![unreleased]);
    let late = second.handoff("olga", "server 2", &tenure);
    offer(By::FormerAuthority, signature, "released by an old tenure", &second, 2, vec![late]);
    let stale = last.handoff("olga", "server 3", &tenure_key(2));
    offer(By::Authority, signature, "ordered by a former owner", &last, 4, vec![stale]);
    let Record::Handoff(mut swapped) = true_record(1) else { unreachable!() };
    swapped.succession.value.key = rogue.public();
    offer(By::Relay, signature, "another tenure key", &first, 1, vec![Record::Handoff(swapped)]);

    let change = first.chain.owner_change(id("mallory"));
    let seized = Record::owner(rogue.sign(change.clone()), &tenure);
    offer(By::Authority, signature, "ownership seized", &first, 1, vec![seized]);
    let unwitnessed = Record::owner(key("olga").sign(change), &rogue);
    offer(By::Relay, signature, "ownership passed with no witness", &first, 1, vec![unwitnessed]);

    let ordered = |order: Order| {
        let succession = Succession { order: key("olga").sign(order), key: rogue.public() };
        vec![Record::Handoff(Handoff::release(rogue.sign(succession), &tenure))]
    };
    let order = first.chain.order(rogue.public());
    let rival = ordered(order.clone());
    offer(By::FormerAuthority, Some("Chain.Conflict"), "a rival handoff", &second, 1, rival);
    let jumped = ordered(Order { tenure: 2, ..order.clone() });
    offer(By::Authority, link, "a skipped tenure number", &first, 1, jumped);
    let strayed = ordered(Order { group: GroupId(JUNK.0), ..order.clone() });
    offer(By::Authority, link, "an order for another group", &first, 1, strayed);
    let future = ordered(Order { version: 2, ..order });
    offer(By::Authority, Some("Chain.Version"), "a later version", &first, 1, future);
}
