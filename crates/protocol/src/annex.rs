//! What format 3 adds to an entry, and the encoding of an entry in each format.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ending::extended;
use crate::extensions::Present;
use crate::{Cover, Entry, Extensions, FORMAT_3, Signer, Time};

/// Signed with the content, and encoded after it. Earlier formats have none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Annex {
    /// What the entry is signed for: the author's [turn](crate::State::turn) if the content
    /// [takes one](crate::Content::takes_turn), and else perhaps an [epoch](Entry::epoch) or a [tenure](Entry::first_tenure).
    pub turn: Option<u32>,
    /// One for each of the content's names and topics, absent where that is empty.
    pub covers: Vec<Option<Cover>>,
    /// See [`Signer`].
    #[serde(default)]
    pub signer: Signer,
    /// What later releases add.
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub extensions: Extensions,
    /// In a join, from format 4 on: see [`crate::Admission::pass`].
    #[serde(default)]
    pub pass: Option<Time>,
}

#[derive(Deserialize)]
#[serde(transparent)]
struct Covers(#[serde(deserialize_with = "crate::bounded::list::<2, _, _>")] Vec<Option<Cover>>);

/// An [`Ending`](crate::Ending) of the turn, with one more case for a pass.
#[derive(Serialize, Deserialize)]
enum TurnEnding {
    Absent,
    Present(u32),
    Extended(Option<u32>, Present),
    Pass(Option<u32>, Time, Extensions),
}

impl Annex {
    fn packed(&self) -> (TurnEnding, &[Option<Cover>], &Signer) {
        let ending = match (self.turn, self.pass, self.extensions.present()) {
            (turn, Some(until), _) => TurnEnding::Pass(turn, until, self.extensions.clone()),
            (turn, None, Some(added)) => TurnEnding::Extended(turn, added),
            (turn, None, None) => turn.map_or(TurnEnding::Absent, TurnEnding::Present),
        };
        (ending, &self.covers, &self.signer)
    }

    fn unpacked((ending, Covers(covers), signer): (TurnEnding, Covers, Signer)) -> Self {
        let (turn, pass, extensions) = match ending {
            TurnEnding::Absent => (None, None, Extensions::NONE),
            TurnEnding::Present(turn) => (Some(turn), None, Extensions::NONE),
            TurnEnding::Extended(turn, added) => (turn, None, added.0),
            TurnEnding::Pass(turn, until, extensions) => (turn, Some(until), extensions),
        };
        Self { turn, covers, signer, extensions, pass }
    }
}

extended!(Annex);

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { version, author, salt, deadline, content, annex, signature } = self;
        if serializer.is_human_readable() {
            Self::serialize(self, serializer)
        } else if *version < FORMAT_3 {
            (version, author, salt, deadline, content, signature).serialize(serializer)
        } else {
            (version, author, salt, deadline, content, annex, signature).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::deserialize(deserializer),
            false => deserializer.deserialize_tuple(7, Fields),
        }
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Entry;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("an entry")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Entry, A::Error> {
        fn next<'de, A: SeqAccess<'de>, T: Deserialize<'de>>(from: &mut A) -> Result<T, A::Error> {
            from.next_element()?.ok_or_else(|| Error::custom("an entry is cut short"))
        }
        let version = next(&mut fields)?;
        Ok(Entry {
            version,
            author: next(&mut fields)?,
            salt: next(&mut fields)?,
            deadline: next(&mut fields)?,
            content: next(&mut fields)?,
            annex: if version < FORMAT_3 { Annex::default() } else { next(&mut fields)? },
            signature: next(&mut fields)?,
        })
    }
}
