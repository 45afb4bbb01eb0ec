//! Writes a frame as text in which only what may differ between twin runs is masked.

use guildhall_protocol::{Frame, Slots};
use serde_json::{Value, json, to_value};

/// Fields that hold a clock time, random bytes or the ports of a run. All have a fixed length.
const MASKED_FIELDS: [&str; 9] =
    ["addresses", "serial", "time", "joined_at", "deadline", "expires", "salt", "Salt", "nonce"];
/// Fields that hold packed slots.
const PACKED_FIELDS: [&str; 2] = ["slots", "Slots"];

/// The frame with its size. `name` says what to call the 32-byte values that it knows, such as
/// users' keys, which are then compared too.
pub fn mask(frame: &Frame, size: usize, name: &dyn Fn([u8; 32]) -> Option<String>) -> String {
    let mut value = to_value(frame).unwrap_or_else(|error| json!(error.to_string()));
    walk(&mut value, name);
    format!("{value} ({size} bytes)")
}

fn walk(value: &mut Value, name: &dyn Fn([u8; 32]) -> Option<String>) {
    match value {
        Value::String(text) if matches!(text.len(), 64 | 128) => {
            if let Ok(bytes) = hex::decode(&text) {
                let size = bytes.len();
                *text = bytes.try_into().ok().and_then(name).unwrap_or_else(|| format!("#{size}"));
            }
        }
        Value::Array(items) => items.iter_mut().for_each(|item| walk(item, name)),
        Value::Object(fields) => {
            for (field, value) in fields {
                if MASKED_FIELDS.contains(&field.as_str()) {
                    *value = json!("#");
                } else if let Some(slots) =
                    PACKED_FIELDS.contains(&field.as_str()).then(|| unpack(value)).flatten()
                {
                    *value = slots;
                }
                walk(value, name);
            }
        }
        _ => {}
    }
}

fn unpack(packed: &Value) -> Option<Value> {
    let bytes: Vec<u8> = serde_json::from_value(packed.clone()).ok()?;
    to_value(Slots(bytes.into()).iter().collect::<Result<Vec<_>, _>>().ok()?).ok()
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::*;

    use super::mask;

    fn tail(noise: u8, position: u64, body: &'static [u8]) -> String {
        let key = SecretKey::from_seed([noise; 32]);
        let (group, time) = (GroupId([noise; 32]), Time::from(noise));
        let content = Content::Message { content_type: "b".into(), body: body.into() };
        let entry = Entry::sign(&key, group, group.stream(), [noise; 16], time, content);
        let slots = Slots::from_iter([&Slot::Full { time, entry, changes: Vec::new() }]);
        let heads = vec![Head { stream: group.stream(), position, id: CommitId([noise; 32]) }];
        let statement = Statement {
            group,
            tenure: 1,
            time,
            request: None,
            heads,
            verdicts: Vec::new(),
            extensions: <_>::default(),
        };
        let frame = Frame::Tail(TailFrame {
            statement: key.sign(statement),
            steps: vec![Step::Slots(slots)],
            warrants: Vec::new(),
        });
        mask(&frame, frame.to_bytes().len(), &|_| None)
    }

    #[test]
    fn hashes_and_times_are_masked_but_numbers_and_content_are_not() {
        assert_eq!(tail(1, 7, b"ab"), tail(2, 7, b"ab"));
        assert_ne!(tail(1, 7, b"ab"), tail(1, 8, b"ab"));
        assert_ne!(tail(1, 7, b"ab"), tail(1, 7, b"ac"));
    }
}
