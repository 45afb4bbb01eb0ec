//! How a stream's unread messages are counted. `vectors/unread.json` holds both clients to this.

use guildhall_protocol::{Class, Counts, Numbering, Positions};

/// The positions from the marker on, and after the user's admission at the index `joined`.
pub fn unread_range(numbering: &Numbering, marker: u64, joined: u64, size: u64) -> Positions {
    numbering.position(numbering.index(marker).max(joined + 1))..numbering.position(size)
}

/// By the header of the first unread commit.
pub fn messages_before(messages: u64, class: Class) -> u64 {
    Counts(messages).less_purges().saturating_sub((class == Class::Message).into())
}

/// What is left of the `messages` in `unread` without the user's `own`, some of which may be lost.
pub fn of_others(
    messages: u64,
    own: impl Iterator<Item = u64>,
    unread: Positions,
    numbering: &Numbering,
) -> u64 {
    messages
        .saturating_sub(own.filter(|it| unread.contains(it) && numbering.has(*it)).count() as u64)
}

#[test]
fn counts_are_those_of_the_vectors() {
    use serde_json::{Value, from_str, from_value, json};

    let vectors: Value = from_str(include_str!("../../../../vectors/unread.json")).unwrap();
    for it in vectors["counts"].as_array().unwrap() {
        let number = |name: &str| it[name].as_u64().unwrap();
        let numbering =
            from_value(json!({ "losses": it["losses"], "base": number("loss") << 40 })).unwrap();
        let unread = unread_range(&numbering, number("marker"), number("joined"), number("size"));
        assert_eq!(json!([unread.start, unread.end]), it["unread"], "{it}");
        let own = from_value::<Vec<u64>>(it["own"].clone()).unwrap().into_iter();
        assert_eq!(of_others(number("messages"), own, unread, &numbering), it["count"], "{it}");
    }
    for it in vectors["headers"].as_array().unwrap() {
        let (messages, class) = from_value(json!([it["messages"], it["class"]])).unwrap();
        assert_eq!(messages_before(messages, class), it["before"], "{it}");
    }
}
