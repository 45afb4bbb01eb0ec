//! How a value of format 1 gains fields without changing the bytes that are already hashed.
//!
//! A roster row, an invite and the settings each end in an option, whose first byte is 0 or 1.
//! A 2 in that place means format 2: the option follows, and then the added fields. So rows of both
//! formats can share a map, and moving a stream to format 2 need not rewrite its roster.
//! What format 2 adds to the settings ends in an option too, which format 3 extends in the same way,
//! and format 4 extends the first option of that.

use serde::{Deserialize, Serialize};

use crate::extensions::{Extensions, Present};

/// The last field of format 1, `T?`, and what format 2 adds after it.
#[derive(Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Ending<T, Added> {
    Absent,
    Present(T),
    Extended(Option<T>, Added),
}

impl<T, Added> Ending<T, Added> {
    /// With no `added`, it encodes as `last` does.
    pub fn new(last: Option<T>, added: Option<Added>) -> Self {
        match (last, added) {
            (last, Some(added)) => Self::Extended(last, added),
            (Some(last), None) => Self::Present(last),
            (None, None) => Self::Absent,
        }
    }

    /// What it was made of.
    pub fn split(self) -> (Option<T>, Option<Added>) {
        match self {
            Self::Absent => (None, None),
            Self::Present(last) => (Some(last), None),
            Self::Extended(last, added) => (last, Some(added)),
        }
    }
}

/// An option that is followed by a structure's [`Extensions`], if it has any.
pub(crate) type Growing<T> = Ending<T, Present>;

impl<T> Growing<T> {
    pub(crate) fn of(last: Option<T>, extensions: &Extensions) -> Self {
        Self::new(last, extensions.present())
    }

    pub(crate) fn parts(self) -> (Option<T>, Extensions) {
        let (last, added) = self.split();
        (last, added.map_or(Extensions::NONE, |it| it.0))
    }
}

/// Gives a type its encoding from `packed` and `unpacked`. The type derives with
/// `#[serde(remote = "Self")]`, which is used for JSON and shows each field by its name.
macro_rules! extended {
    ($($type:ident),*) => {$(
        impl serde::Serialize for $type {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                match serializer.is_human_readable() {
                    true => Self::serialize(self, serializer),
                    false => serde::Serialize::serialize(&self.packed(), serializer),
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $type {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                match deserializer.is_human_readable() {
                    true => Self::deserialize(deserializer),
                    false => serde::Deserialize::deserialize(deserializer).map(Self::unpacked),
                }
            }
        }
    )*};
}
pub(crate) use extended;
