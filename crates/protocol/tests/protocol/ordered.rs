//! A relay can pass a sealed request on whole, or only its first entry.

use guildhall_protocol::*;
use serde_json::{Value, json};

use crate::authority::*;
use crate::story::*;

fn three_messages() -> Submit {
    let group = twice_handed_off();
    let stream = group.main();
    let write = |text| Addressed { stream, entry: group.entry(&key("ada"), stream, message(text)) };
    let (group, entries) = (group.group(), ["one", "two", "three"].map(write).into());
    Submit {
        group,
        tenure: 2,
        record: None,
        nonce: [2; 16],
        entries,
        home: None,
        proof: None,
        sealed: None,
        extensions: <_>::default(),
    }
}

fn sealed(submit: &Submit) -> Submit {
    submit.clone().sealed(id("tenure"), *key("new").seed())
}

pub fn vector() -> Value {
    let submit = three_messages();
    let [plain, sealed] = [&submit, &sealed(&submit)].map(|it| hex::encode(encode(it)));
    json!([{ "submit": plain, "to": id("tenure"), "from_seed": key("new"), "sealed": sealed }])
}

#[test]
fn a_relay_can_show_only_the_first_signature_and_the_tenure_gets_them_all() {
    let submit = three_messages();
    let relayed = sealed(&submit);
    let holds = relayed.entries.iter().map(|it| it.entry.is_authentic(submit.group, it.stream));
    assert_eq!(Vec::from_iter(holds), [true, false, false]);
    assert_eq!(relayed.opened(&key("tenure")), submit);
}

#[test]
fn any_change_on_the_way_or_another_tenure_leaves_one_entry() {
    let submit = three_messages();
    let changes: [fn(&mut Vec<Addressed>); 4] = [
        |entries| entries.swap(1, 2),
        |entries| drop(entries.remove(0)),
        |entries| entries[0].entry.signature.0[0] ^= 1,
        |entries| entries[1].entry.deadline += 1,
    ];
    for change in changes {
        let mut relayed = sealed(&submit);
        change(&mut relayed.entries);
        assert_eq!(relayed.clone().opened(&key("tenure")).entries, relayed.entries[..1]);
    }
    assert_eq!(sealed(&submit).opened(&key("other")).entries, submit.entries[..1]);
    assert_eq!(submit.clone().sealed(PublicKey::ZERO, [1; 32]).entries, submit.entries[..1]);
}
