//! How a stream's unread messages are counted. `vectors/unread.json` holds both clients to this.

use std::collections::BTreeMap;

use guildhall_protocol::{
    Class, Counts, Index, Jumps, Markers, Numbering, Positions, StreamId, Time, loss_of,
};

/// How many of a stream's last runs between losses get a marker of their own.
const RUNS_MARKED: usize = 3;

/// The name of one more marker of `stream`. That with `tag` 1 follows the user's last own message.
/// That with 2 more than a loss number says how far the positions with that number are read.
fn alias(mut stream: StreamId, tag: u32) -> StreamId {
    stream.0.iter_mut().zip(tag.to_be_bytes()).for_each(|(byte, it)| *byte ^= it);
    stream
}

pub fn last_own(stream: StreamId) -> StreamId {
    alias(stream, 1)
}

/// Where the positions before `end` end, for each loss number.
fn run_ends(numbering: &Numbering, end: u64) -> BTreeMap<u32, u64> {
    numbering.survivors(0..end).map(|it| (loss_of(it.start), it.end)).collect()
}

/// The names of all the markers that a count in `stream` needs.
pub fn marker_names(stream: StreamId, numbering: &Numbering) -> Vec<StreamId> {
    let runs = run_ends(numbering, u64::MAX).into_keys().map(|it| alias(stream, it + 2));
    runs.chain([stream, last_own(stream)]).collect()
}

/// The markers of a user who has read the commit with this `position` and `time`. A later copy can bring
/// commits back below it, so after a loss each run of positions has a marker too.
pub fn marking(stream: StreamId, numbering: &Numbering, position: u64, time: Time) -> Markers {
    let mut markers = Markers::after(stream, position, time);
    let runs = run_ends(numbering, position + 1).into_iter().filter(|_| numbering.has_loss());
    for (loss, end) in runs.rev().take(RUNS_MARKED) {
        markers.merge(&Markers::after(alias(stream, loss + 2), end - 1, time));
    }
    markers
}

/// By the furthest marker whose run the stream still has.
pub fn first_unread(markers: &Markers, stream: StreamId, numbering: &Numbering) -> u64 {
    let furthest = markers.first_unread(stream);
    let numbers = Vec::from_iter(run_ends(numbering, u64::MAX).into_keys());
    let runs = numbers.iter().map(|it| markers.first_unread(alias(stream, it + 2)));
    runs.max().filter(|it| *it > 0 && !numbers.contains(&loss_of(furthest))).unwrap_or(furthest)
}

/// The time from which a stream's commits are unread although they lie before the marker `next`, if there
/// may be any. A server that has gone back draws another jump, which may land below the marker of a commit
/// that it has lost.
pub fn unread_since(next: u64, time: Time, numbering: &Numbering) -> Option<Time> {
    let is_lost = next.checked_sub(1).is_some_and(|it| !numbering.has(it));
    (time > 0 && is_lost && numbering.jumps() != Jumps::NONE).then(|| time.saturating_add(1))
}

/// The positions from the marker on, and after the user's admission at the index `joined`.
pub fn unread_range(numbering: &Numbering, marker: u64, joined: u64, size: u64) -> Positions {
    numbering.position(numbering.index(marker).max(Index(joined + 1)))
        ..numbering.position(Index(size))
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
