//! Vouches as they are stapled to answers, true and false.

use guildhall_protocol::*;
use serde_json::{Value, json};

use super::encoded;
use crate::authority::*;
use crate::story::*;

pub fn all() -> Value {
    let (chain, witness) = (twice_handed_off().chain, key("home"));
    let (earlier, foreign) = (chain.tenures()[0].record, Hash([9; 32]));
    let staple = |record: Hash, others: u8| {
        let records = (0..others).map(|byte| Hash([byte; 32])).chain([record]);
        let tree = VouchTree::new(records.map(VouchTree::leaf).collect());
        let vouch = Vouch { witness: witness.public(), time: 1_800_000_000, root: tree.root() };
        tree.staple(&witness.sign(vouch), record).unwrap()
    };
    let (true_one, of_other) = (staple(chain.last(), 6), staple(foreign, 6));
    let changed = |change: fn(&mut Staple)| {
        let mut staple = true_one.clone();
        change(&mut staple);
        staple
    };
    let cases = [
        ("the only group that they share", staple(chain.last(), 0), true),
        ("one of seven", true_one.clone(), true),
        ("an earlier record", staple(earlier, 6), true),
        ("a record that the chain lacks", of_other.clone(), false),
        ("that one under the name of ours", Staple { record: chain.last(), ..of_other }, false),
        ("a later time", changed(|it| it.time += 1), false),
        ("another witness", changed(|it| it.witness = id("ada")), false),
        ("a short path", changed(|it| _ = it.path.pop()), false),
    ];
    let staples = cases.map(|(name, staple, valid)| {
        assert_eq!(staple.claim(&chain).is_some_and(|claim| claim.holds()), valid, "{name}");
        json!({ "name": name, "staple": encoded(&staple), "valid": valid })
    });
    let wanted = [None, Some((3, 1_800_000_000_000))].map(|held| {
        let wanted = Wanted { witnesses: vec![witness.public()], held };
        json!({ "hex": encoded(&wanted), "value": wanted })
    });
    let records = encoded(&chain.records());
    json!({ "group": chain.group(), "records": records, "staples": staples, "wanted": wanted })
}
