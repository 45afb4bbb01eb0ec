//! Lets a [`GroupState`] that was stored without its last four fields load in any serde format.
//!
//! A format with names leaves them out. A positional one cannot say where a value ends, so there
//! the top bit of `least_tenure` says that they follow.

use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::GroupState;

const HAS_LOSSES: u32 = 1 << 31;
const FIELDS: &[&str] = &[
    "id",
    "least_tenure",
    "chain",
    "card",
    "hints",
    "heads",
    "cursors",
    "losses",
    "outbox",
    "markers",
    "silences",
];

pub fn serialize<S: Serializer>(least_tenure: &u32, serializer: S) -> Result<S::Ok, S::Error> {
    // No chain comes near it, so a link that names such a tenure is as false with one less.
    let tenure = (*least_tenure).min(HAS_LOSSES - 1);
    let flag = if serializer.is_human_readable() { 0 } else { HAS_LOSSES };
    serializer.serialize_u32(tenure | flag)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u32, D::Error> {
    Ok(u32::deserialize(deserializer)? & !HAS_LOSSES)
}

impl Serialize for GroupState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for GroupState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("GroupState", FIELDS, Fields)
    }
}

struct Fields;

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a group's state is cut short"))
}

fn added<'de, T: Default + Deserialize<'de>, A: SeqAccess<'de>>(
    fields: &mut A,
    is_old: bool,
) -> Result<T, A::Error> {
    if is_old { Ok(T::default()) } else { next(fields) }
}

impl<'de> Visitor<'de> for Fields {
    type Value = GroupState;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a group's state")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<GroupState, A::Error> {
        GroupState::deserialize(MapAccessDeserializer::new(map))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<GroupState, A::Error> {
        let (id, tenure): (_, u32) = (next(&mut fields)?, next(&mut fields)?);
        let is_old = tenure & HAS_LOSSES == 0;
        Ok(GroupState {
            id,
            least_tenure: tenure & !HAS_LOSSES,
            chain: next(&mut fields)?,
            card: next(&mut fields)?,
            hints: next(&mut fields)?,
            heads: next(&mut fields)?,
            cursors: next(&mut fields)?,
            losses: added(&mut fields, is_old)?,
            outbox: added(&mut fields, is_old)?,
            markers: added(&mut fields, is_old)?,
            silences: added(&mut fields, is_old)?,

            rewinds: Vec::new(),
        })
    }
}
