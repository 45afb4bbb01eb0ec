//! What format 3 adds to an entry, and the encoding of an entry in each format.

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ending::{Growing, extended};
use crate::{Cover, Entry, Extensions, FORMAT_3, Signer};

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
}

#[derive(Deserialize)]
#[serde(transparent)]
struct Covers(#[serde(deserialize_with = "crate::bounded::list::<2, _, _>")] Vec<Option<Cover>>);

impl Annex {
    fn packed(&self) -> (Growing<u32>, &[Option<Cover>], &Signer) {
        (Growing::of(self.turn, &self.extensions), &self.covers, &self.signer)
    }

    fn unpacked((turn, Covers(covers), signer): (Growing<u32>, Covers, Signer)) -> Self {
        let (turn, extensions) = turn.parts();
        Self { turn, covers, signer, extensions }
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
