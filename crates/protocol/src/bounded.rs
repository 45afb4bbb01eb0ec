//! Lists whose length is checked before any item is decoded.
//!
//! Some items take one byte on the wire and hundreds in memory, so the limit on a frame's bytes
//! does not bound what it decodes to.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::limits::KEYS_MAX;

struct Bounded<T>(usize, PhantomData<T>);

impl<T> Bounded<T> {
    /// BCS always states a length. Other formats do not face the network.
    fn check<E: Error>(&self, length: Option<usize>) -> Result<(), E> {
        match length {
            Some(length) if length > self.0 => Err(E::invalid_length(length, &&*self.limit())),
            _ => Ok(()),
        }
    }

    fn limit(&self) -> String {
        format!("at most {} items", self.0)
    }
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for Bounded<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.limit())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<T, A::Error> {
        self.check(items.size_hint())?;
        T::deserialize(SeqAccessDeserializer::new(items))
    }

    fn visit_map<A: MapAccess<'de>>(self, pairs: A) -> Result<T, A::Error> {
        self.check(pairs.size_hint())?;
        T::deserialize(MapAccessDeserializer::new(pairs))
    }
}

/// For `deserialize_with`: a list of at most `MAX` items.
pub fn list<'de, const MAX: usize, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(Bounded(MAX, PhantomData))
}

pub(crate) fn keys<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<BTreeMap<String, Bytes>, D::Error> {
    deserializer.deserialize_map(Bounded(KEYS_MAX, PhantomData))
}
