//! Lets a [`GroupState`] of any release load in any serde format.
//!
//! A format with names leaves out the fields that its release lacked. A positional one cannot say
//! where a value ends, so there the top bits of `least_tenure` say which fields follow.

use std::collections::BTreeMap;
use std::fmt;

use guildhall_protocol::verify::Deposed;
use guildhall_protocol::{
    Card, Chain, GroupId, Hint, Markers, Numbering, PublicKey, Signed, StreamId,
};
use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::GroupState;
use super::cursor::Cursors;
use super::follows::Follows;
use super::heads::StoredHeads;
use super::losses::{Aside, Losses};
use super::trail::Trails;
use crate::Silence;
use crate::record::{Erased, Record, released};

/// From release 0.5.0 on.
const HAS_LOSSES: u32 = 1 << 31;
/// From release 0.6.0 on.
const HAS_RECORD: u32 = 1 << 30;
/// From release 0.7.0 on.
const HAS_ERASED: u32 = 1 << 29;
/// From release 0.8.0 on.
const HAS_FOLLOWS: u32 = 1 << 28;
const FIELDS: &[&str] = &[
    "id",
    "least_tenure",
    "chain",
    "card",
    "hints",
    "heads",
    "cursors",
    "losses",
    "record",
    "markers",
    "silences",
    "erased",
    "deposed",
    "follows",
];

impl Serialize for GroupState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let flags = if serializer.is_human_readable() {
            0
        } else {
            HAS_LOSSES | HAS_RECORD | HAS_ERASED | HAS_FOLLOWS
        };
        let mut fields = serializer.serialize_struct("GroupState", FIELDS.len())?;
        fields.serialize_field("id", &self.id)?;
        // No chain comes near it, so a link that names such a tenure is as false with one less.
        fields
            .serialize_field("least_tenure", &(self.least_tenure.min(HAS_FOLLOWS - 1) | flags))?;
        fields.serialize_field("chain", &self.chain)?;
        fields.serialize_field("card", &self.card)?;
        fields.serialize_field("hints", &self.hints)?;
        fields.serialize_field("heads", &self.heads)?;
        fields.serialize_field("cursors", &self.cursors)?;
        fields.serialize_field("losses", &self.losses)?;
        fields.serialize_field("record", &self.record)?;
        fields.serialize_field("markers", &self.markers)?;
        fields.serialize_field("silences", &self.silences)?;
        fields.serialize_field("erased", &self.erased)?;
        fields.serialize_field("deposed", &self.heads.deposed)?;
        fields.serialize_field("follows", &self.follows)?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for GroupState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("GroupState", FIELDS, Fields).map(Self::from)
    }
}

/// Every field that a release has stored.
#[derive(Deserialize)]
struct Stored {
    id: GroupId,
    least_tenure: u32,
    chain: Option<Chain>,
    card: Option<Signed<Card>>,
    hints: Vec<Hint>,
    heads: StoredHeads,
    cursors: Cursors,
    #[serde(default)]
    losses: StoredLosses,
    #[serde(default)]
    outbox: Vec<released::Item>,
    #[serde(default)]
    record: Record,
    #[serde(default)]
    markers: Markers,
    #[serde(default)]
    silences: BTreeMap<PublicKey, Silence>,
    #[serde(default)]
    erased: Erased,
    #[serde(default)]
    deposed: BTreeMap<StreamId, Deposed>,
    #[serde(default)]
    follows: Follows,
}

#[derive(Default, Deserialize)]
struct StoredLosses {
    numberings: BTreeMap<StreamId, Numbering>,
    #[serde(default)]
    trails: Trails,
    aside: Vec<Aside>,
    #[serde(default)]
    own: Vec<released::Own>,
}

impl From<Stored> for GroupState {
    fn from(stored: Stored) -> Self {
        let Stored { id, chain, card, hints, mut heads, cursors, markers, silences, .. } = stored;
        heads.deposed = stored.deposed;
        let StoredLosses { numberings, trails, aside, own } = stored.losses;
        let is_released = !(own.is_empty() && stored.outbox.is_empty());
        Self {
            id,
            least_tenure: stored.least_tenure,
            chain,
            card,
            hints,
            heads,
            cursors,
            follows: stored.follows,
            losses: Losses { numberings, trails, aside },
            record: if is_released { released::record(&own, stored.outbox) } else { stored.record },
            markers,
            silences,
            erased: stored.erased,
            rewinds: Vec::new(),
        }
    }
}

struct Fields;

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::custom("a group's state is cut short"))
}

fn next_if<'de, T: Default + Deserialize<'de>, A: SeqAccess<'de>>(
    fields: &mut A,
    is_there: bool,
) -> Result<T, A::Error> {
    if is_there { next(fields) } else { Ok(T::default()) }
}

impl<'de> Visitor<'de> for Fields {
    type Value = Stored;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a group's state")
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Stored, A::Error> {
        Stored::deserialize(MapAccessDeserializer::new(map))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Stored, A::Error> {
        let (id, tenure): (_, u32) = (next(&mut fields)?, next(&mut fields)?);
        let has_losses = tenure & HAS_LOSSES != 0;
        let has_record = has_losses && tenure & HAS_RECORD != 0;
        let has_erased = has_record && tenure & HAS_ERASED != 0;
        let has_lists = has_losses && !has_record;
        Ok(Stored {
            id,
            least_tenure: if has_losses { tenure & (HAS_FOLLOWS - 1) } else { tenure },
            chain: next(&mut fields)?,
            card: next(&mut fields)?,
            hints: next(&mut fields)?,
            heads: next(&mut fields)?,
            cursors: next(&mut fields)?,
            losses: if has_record {
                let Losses { numberings, trails, aside } = next(&mut fields)?;
                StoredLosses { numberings, trails, aside, own: Vec::new() }
            } else {
                let (numberings, aside, own) = next_if(&mut fields, has_lists)?;
                StoredLosses { numberings, trails: Trails::new(), aside, own }
            },
            outbox: next_if(&mut fields, has_lists)?,
            record: next_if(&mut fields, has_record)?,
            markers: next_if(&mut fields, has_losses)?,
            silences: next_if(&mut fields, has_losses)?,
            erased: match has_erased {
                true => next(&mut fields)?,
                // Release 0.6.0 counted its readers here.
                false => next_if::<BTreeMap<u32, u32>, _>(&mut fields, has_record)
                    .map(|_| Erased::default())?,
            },
            deposed: next_if(&mut fields, has_erased)?,
            follows: next_if(&mut fields, has_erased && tenure & HAS_FOLLOWS != 0)?,
        })
    }
}
