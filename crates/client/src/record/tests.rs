use guildhall_protocol::{
    Addressed, Content, Entry, SecretKey, StreamId, Tag, decode, encode, hash,
};
use serde_json::{Value, from_str, json};

use super::rules::{Fate, Step, batch_length};
use super::{Outgoing, Record, Status};

fn read<T: serde::de::DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).unwrap()
}

fn cases(kind: &str) -> Vec<Value> {
    read(&from_str::<Value>(include_str!("../../../../vectors/outbox.json")).unwrap()[kind])
}

fn item((id, number, status): (String, u64, Status)) -> Outgoing {
    let entry = Entry::unsigned(&SecretKey::from_seed([0; 32]), [0; 16], 0, Content::Decline);
    let blank = Outgoing::new(Some(&id), Addressed { stream: StreamId::ZERO, entry });
    Outgoing { author_hash: hash(Tag::Author, &id), number, status, ..blank }
}

#[test]
fn the_steps_are_those_of_the_vectors() {
    for it in cases("refusals") {
        let step = Step::after_refusal(read(&it["refusal"]), it["stale"] == true);
        assert_eq!(format!("{step:?}"), it["step"], "{it}");
    }
    for it in cases("quotas") {
        let step = Step::after_quota(read(&it["quota"]), read(&it["entries"]));
        assert_eq!(format!("{step:?}"), it["step"], "{it}");
    }
    for it in cases("searches") {
        let step = Step::after_search(read(&it["deadline"]), read(&it["time"]), read(&it["whole"]));
        assert_eq!(format!("{step:?}"), it["step"], "{it}");
    }
    for it in cases("batches") {
        assert_eq!(batch_length(&read::<Vec<_>>(&it["terms"])), it["length"], "{it}");
    }
    for it in cases("fates") {
        let fate = Fate::of(read(&it["tenure"]), read(&it["survives"]), read(&it["after_copy"]));
        assert_eq!(format!("{fate:?}"), it["fate"], "{it}");
    }
}

#[test]
fn the_merges_are_those_of_the_vectors() {
    let record = |rows: Vec<_>, made_way: &Value| {
        let items = Vec::from_iter(rows.into_iter().map(item));
        decode::<Record>(&encode(&(items, read::<u64>(made_way)))).unwrap()
    };
    for it in cases("lists") {
        let [mut stored, ours]: [Vec<(String, u64, Status)>; 2] =
            ["stored", "ours"].map(|name| read(&it[name]));
        stored.extend(
            (0..read(&it["filler"])).map(|at: u64| (format!("#{at}"), 10 + at, Status::Discarded)),
        );
        stored.sort_by_key(|(_, number, _)| *number);
        let mut base = ours.clone();
        base.retain(|row| read::<Vec<String>>(&it["base"]).contains(&row.0));
        let mut ours = record(ours, &json!(0));
        ours.merge(&record(stored, &it["made_way"]), &record(base, &json!(0)));
        let ids = ours.all().iter().map(|it| it.id.as_str()).filter(|id| !id.starts_with('#'));
        assert_eq!(Value::from_iter(ids), it["ids"], "{it}");
    }
    for it in cases("merges") {
        let [ours, stored] = [("ours", 1), ("stored", 0)].map(|(name, since)| {
            let (is_discarded, signings, changes) = read(&it[name]);
            let status = if is_discarded { Status::Discarded } else { Status::Waiting };
            Outgoing { signings, changes, since, ..item((String::new(), 0, status)) }
        });
        assert_eq!(ours.merged(&stored).since == 1, it["outranks"], "{it}");
    }
}
