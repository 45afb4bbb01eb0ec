//! Changes one field of a message, so that it still decodes and meets the checks behind that.
//!
//! Fields are found through serde, so a new one is covered the day it is added. Each is as likely
//! as any other, whatever its size and however often it is repeated.

use std::collections::BTreeMap;

use bytes::Bytes;
use guildhall_host::Route;
use guildhall_protocol::{Frame, Request, decode_message, decode_versioned, encode_versioned};
use guildhall_trunk::{Down, Up};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::Liar;
use crate::dice::Dice;

/// Not every change gives a value of the field's type.
const TRIES: usize = 8;

/// The last value met in each field, to put into another message.
pub type Seen = BTreeMap<String, Value>;

impl Liar {
    /// A request of a user or a home. In one that a home passes on, it is mostly the user's part.
    pub(super) fn request_with_other_field(&self, route: Route, body: &Bytes) -> Option<Bytes> {
        match route {
            Route::Client => Some(self.changed(&Request::from_bytes(body).ok()?)?.to_bytes()),
            Route::Trunk => match decode_versioned(body).ok()? {
                mut up @ Up::Pass { .. } if !self.stage().dice.one_in(4) => {
                    if let Up::Pass { request, .. } = &mut up {
                        std::sync::Arc::make_mut(request).request =
                            self.changed(&request.request)?;
                    }
                    Some(encode_versioned(&up))
                }
                up => Some(encode_versioned(&self.changed::<Up>(&up)?)),
            },
            _ => None,
        }
    }

    /// A frame for a user or a home, with its prefix.
    pub(super) fn frame_with_other_field(&self, frame: &[u8]) -> Option<Bytes> {
        match Down::from_prefixed(frame) {
            Some(down) => Some(self.changed(&down)?.to_bytes()),
            None => Some(self.changed::<Frame>(&decode_message(&frame[4..]).ok()?)?.to_bytes()),
        }
    }

    fn changed<T: Serialize + DeserializeOwned>(&self, message: &T) -> Option<T> {
        changed(&self.stage().dice, &mut self.memory().fields, message)
    }
}

fn changed<T: Serialize + DeserializeOwned>(
    dice: &Dice,
    seen: &mut Seen,
    message: &T,
) -> Option<T> {
    let whole = serde_json::to_value(message).expect("every message has a form in JSON");
    let mut fields = BTreeMap::new();
    list_fields(&whole, (String::new(), String::new()), &mut fields);
    let fields = Vec::from_iter(fields);
    let other = (0..TRIES).find_map(|_| {
        let (name, places) = &fields[dice.index(fields.len())];
        let mut other = whole.clone();
        let value = other.pointer_mut(&dice.pick(places))?;
        match seen.get(name).filter(|earlier| *earlier != value && dice.one_in(3)) {
            Some(earlier) => *value = earlier.clone(),
            None => change(dice, value),
        }
        let other = (other != whole).then(|| serde_json::from_value(other).ok())??;
        tracing::info!("the field {name} is changed");
        Some(other)
    });
    for (name, places) in fields {
        seen.extend(whole.pointer(&places[0]).map(|value| (name, value.clone())));
    }
    other
}

/// Lists each field's places, as JSON pointers, under its name: the same with no indexes.
fn list_fields(
    value: &Value,
    (name, place): (String, String),
    fields: &mut BTreeMap<String, Vec<String>>,
) {
    for (key, inner) in value.as_object().into_iter().flatten() {
        list_fields(inner, (format!("{name}/{key}"), format!("{place}/{key}")), fields);
    }
    for (index, inner) in value.as_array().into_iter().flatten().enumerate() {
        list_fields(inner, (format!("{name}/"), format!("{place}/{index}")), fields);
    }
    fields.entry(name).or_default().push(place);
}

fn change(dice: &Dice, value: &mut Value) {
    match value {
        // It may be optional.
        _ if dice.one_in(8) => *value = Value::Null,
        Value::Null => *value = dice.pick(&[0, 1, 1000]).into(),
        Value::Bool(flag) => *flag = !*flag,
        Value::Number(number) => {
            let old = number.as_u64().unwrap_or(0);
            let near = [old.wrapping_sub(1), old.wrapping_add(1), old.wrapping_add(1000)];
            *value = dice.pick(&[&near[..], &[0, u32::MAX.into(), u64::MAX]].concat()).into();
        }
        // Keys, hashes, signatures and bytes are hexadecimal.
        Value::String(text) => {
            let mut letters = Vec::from_iter(text.chars());
            let at = dice.index(letters.len().max(1));
            let digit = char::from_digit(dice.index(16) as u32, 16).expect("it is below 16");
            letters.get_mut(at).into_iter().for_each(|letter| *letter = digit);
            *text = String::from_iter(letters);
        }
        Value::Array(items) if !items.is_empty() => {
            let (one, other) = (dice.index(items.len()), dice.index(items.len()));
            match dice.index(3) {
                0 => drop(items.remove(one)),
                1 => items.insert(other, items[one].clone()),
                _ => items.swap(one, other),
            }
        }
        Value::Array(_) | Value::Object(_) => {}
    }
}
