//! Sets the crates' own test targets up: the protocol's from the vectors.

#[path = "../../crates/server/tests/server/harness/mod.rs"]
pub mod harness;
#[path = "../../crates/protocol/tests/protocol/reader.rs"]
pub mod reader;
pub mod servers;
#[path = "../../crates/protocol/tests/protocol/targets.rs"]
pub mod targets;

use std::sync::LazyLock;

use guildhall_protocol::{Chain, Record, Request, SecretKey, decode};
use reader::Reader;
use serde::de::DeserializeOwned;
use serde_json::Value;

pub fn vectors(name: &str) -> Value {
    let path = format!("{}/../vectors/{name}.json", env!("CARGO_MANIFEST_DIR"));
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

pub fn items(list: &Value) -> &[Value] {
    list.as_array().unwrap()
}

pub fn bytes(hex: &Value) -> Vec<u8> {
    hex::decode(hex.as_str().unwrap()).unwrap()
}

fn typed<T: DeserializeOwned>(value: &Value) -> T {
    T::deserialize(value).unwrap()
}

struct World {
    chain: Chain,
    tenures: Vec<SecretKey>,
    /// For each case, a reader that has had all but the last frame.
    readers: Vec<Reader>,
}

static WORLD: LazyLock<World> = LazyLock::new(|| {
    let file = vectors("answers");
    let records: Vec<Record> =
        items(&file["records"]).iter().map(|record| decode(&bytes(record)).unwrap()).collect();
    let chain = |count| Chain::verify(typed(&file["group"]), &records[..count]).unwrap();
    let reader = |case: &Value| {
        let request = Request::from_bytes(&bytes(&case["request"])).unwrap();
        let mut reader =
            Reader::new(chain(typed(&case["records"])), request, typed(&case["known"]));
        for frame in items(&case["frames"]).split_last().unwrap().1 {
            reader.read(&bytes(frame)).unwrap();
        }
        reader
    };
    let readers = items(&file["cases"]).iter().map(reader).collect();
    World { chain: chain(records.len()), tenures: typed(&file["tenure_seeds"]), readers }
});

/// Two bytes pick a case, and the rest replace its last frame.
pub fn answer(bytes: &[u8]) {
    let Some((case, frame)) = bytes.split_first_chunk() else { return };
    let reader = &WORLD.readers[usize::from(u16::from_le_bytes(*case)) % WORLD.readers.len()];
    targets::relayed(reader.clone(), frame);
    targets::signed(reader.clone(), frame, &WORLD.tenures);
}

pub fn history(bytes: &[u8]) {
    targets::replay(&WORLD.chain, bytes);
}
