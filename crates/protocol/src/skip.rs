//! Commits that a reader passes over, with proof that none of them is a message or a purge.
//!
//! A commit's id covers the count of messages and purges so far. So if the next commit links with
//! the count that the reader had before the skip, none was skipped. Purges are also
//! [counted](crate::Counts) apart, so a page that goes backwards can pass those too.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::slot::{pack, packed};
use crate::{CommitId, Hash, Header, Positions, RootChange, Slot, TailMode, bounded, decode};

/// No range of a stream takes more subtrees to [cover](crate::tree::cover).
const SUBTREES_MAX: usize = 106;

/// See the module. It grows with the logarithm of its length.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skip {
    /// What is passed over.
    pub positions: Positions,
    /// Those that cover all but the last of them.
    #[serde(deserialize_with = "bounded::list::<SUBTREES_MAX, _, _>")]
    pub subtrees: Vec<Hash>,
    /// The last of them.
    pub last: Last,
    /// The parts of the state root that they change, all told. A relay that does not know the roots
    /// before them lists others too.
    #[serde(deserialize_with = "bounded::list::<{ RootChange::KINDS }, _, _>")]
    pub changes: Vec<RootChange>,
}

/// The last commit of a [`Skip`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Last {
    /// Enough if no purge is passed and a slot follows that leaves the settings alone, since its id then proves the rest.
    Id(CommitId),
    /// Proves the count and the roots by itself.
    Header(Box<Header>),
}

/// A page's skips, ascending, and packed as [`crate::Slots`] are. Servers pass them on without decoding them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skips(pub Bytes);

impl Skips {
    /// Each one's positions, and its bytes with their length. It ends at any that are cut short.
    pub fn packed(&self) -> impl Iterator<Item = (Positions, &[u8])> {
        let mut offset = 0;
        packed(&self.0).map_while(move |encoded| {
            let (start, rest) = encoded.split_first_chunk()?;
            let positions = u64::from_le_bytes(*start)..u64::from_le_bytes(*rest.first_chunk()?);
            offset += 2 + encoded.len();
            Some((positions, &self.0[offset - 2 - encoded.len()..offset]))
        })
    }

    /// Each skip.
    pub fn iter(&self) -> impl Iterator<Item = Result<Skip, crate::DecodeError>> {
        packed(&self.0).map(decode)
    }
}

impl<'a> FromIterator<&'a Skip> for Skips {
    fn from_iter<I: IntoIterator<Item = &'a Skip>>(skips: I) -> Self {
        let mut bytes = Vec::new();
        skips.into_iter().for_each(|skip| pack(&mut bytes, skip));
        Self(bytes.into())
    }
}

impl Slot {
    /// Whether it changes the settings.
    pub fn changes_settings(&self) -> bool {
        matches!(self.changes().first(), Some(RootChange::Settings(_)))
    }

    /// The lightest mode whose readers are sent a well-formed encoded slot.
    pub fn lightest_mode(encoded: &[u8]) -> TailMode {
        if Self::message_time(encoded).is_some() {
            return TailMode::Messages;
        }
        match Self::plain_time(encoded).is_none().then(|| decode::<Self>(encoded)) {
            Some(Ok(slot)) if slot.changes_settings() => TailMode::Heads,
            Some(Ok(slot)) if slot.entry().is_some_and(|it| it.content.class().is_counted()) => {
                TailMode::Messages
            }
            _ => TailMode::Full,
        }
    }

    /// Whether a well-formed encoded slot holds a purge.
    pub fn is_purge(encoded: &[u8]) -> bool {
        Self::plain_time(encoded).is_none()
            && decode::<Self>(encoded).is_ok_and(|slot| {
                slot.entry().is_some_and(|it| it.content.class() == crate::Class::Purge)
            })
    }

    /// Whether readers of messages pass over it.
    pub fn is_skippable(encoded: &[u8]) -> bool {
        Self::lightest_mode(encoded) == TailMode::Full
    }
}
