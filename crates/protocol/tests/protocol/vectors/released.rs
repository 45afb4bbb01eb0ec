//! Runs the vectors that earlier releases made. Nothing makes them anew.

use guildhall_protocol::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::reader::plain;

/// That file of each earlier format.
fn files(name: &str) -> impl Iterator<Item = Value> {
    (FORMAT_1..FORMAT_VERSION).map(move |format| {
        let path =
            format!("{}/../../vectors/format-{format}/{name}.json", env!("CARGO_MANIFEST_DIR"));
        serde_json::from_str(&std::fs::read_to_string(path).unwrap()).unwrap()
    })
}

fn items(list: &Value) -> &[Value] {
    list.as_array().unwrap()
}

fn bytes(hex: &Value) -> Vec<u8> {
    hex::decode(hex.as_str().unwrap()).unwrap()
}

fn read<T: DeserializeOwned>(hex: &Value) -> T {
    decode(&bytes(hex)).unwrap()
}

/// Whether `now` has every field of `then`, with the same value. A decoded value may gain fields.
fn includes(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| includes(now, then))
        }
        (_, Value::Object(then)) => then.iter().all(|(name, then)| includes(&now[name], then)),
        _ => now == then,
    }
}

#[test]
fn values_keep_their_bytes() {
    fn both_ways<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<Value> {
        let value: T = decode(bytes).ok()?;
        assert_eq!(encode(&value), bytes);
        Some(plain(&value))
    }
    let decoded = |vector: &Value| match vector["type"].as_str().unwrap() {
        "Content" => both_ways::<Content>(&bytes(&vector["hex"])),
        "Settings" => both_ways::<Settings>(&bytes(&vector["hex"])),
        _ => both_ways::<Slot>(&bytes(&vector["hex"])),
    };
    for file in files("encodings") {
        for vector in items(&file["valid"]) {
            assert!(includes(&decoded(vector).unwrap(), &vector["value"]), "{vector}");
        }
        items(&file["invalid"]).iter().for_each(|vector| assert_eq!(decoded(vector), None));
    }
}

#[test]
fn values_keep_their_hashes() {
    for file in files("hashes") {
        for vector in items(&file["entries"]) {
            let (group, stream) = (read(&vector["group"]), read(&vector["stream"]));
            let hashes = read::<Entry>(&vector["entry"]).hashes(group, stream);
            let expected = ["digest", "entry_hash", "author_hash"].map(|name| read(&vector[name]));
            assert_eq!([hashes.digest, hashes.entry, hashes.author], expected);
        }
        for vector in items(&file["values"]) {
            let digest = match vector["type"].as_str().unwrap() {
                "Settings" => read::<Settings>(&vector["hex"]).digest(),
                "Roots" => read::<Roots>(&vector["hex"]).digest(),
                "Header" => read::<Header>(&vector["hex"]).digest(),
                _ => read::<Record>(&vector["hex"]).digest(),
            };
            assert_eq!(digest, read(&vector["hash"]));
        }
    }
}

#[test]
fn histories_fold_to_the_same_ids_and_states() {
    for file in files("histories") {
        let group = read(&file["group"]);
        let chain = Chain::verify(group, &read::<Vec<Record>>(&file["records"])).unwrap();
        for vector in items(&file["streams"]) {
            let slots =
                Vec::from_iter(Slots(bytes(&vector["slots"]).into()).iter().map(Result::unwrap));
            let mut ledger = Ledger::start(group, read(&vector["stream"]), 0);
            let replay = |slot: &Slot| {
                let cites =
                    slot.entry().and_then(|entry| entry.content.cites(ledger.state().jumps()));
                let cited = cites.map(|at| slots[at as usize].facts());
                ledger.replay(&chain, slot, cited).unwrap().0.id()
            };
            assert_eq!(plain(&Vec::from_iter(slots.iter().map(replay))), vector["ids"]);
            assert!(includes(&plain(ledger.state()), &vector["state"]));
        }
    }
}
