//! Tagged bytes, by which a structure gains fields and an enum gains kinds, with no new version.
//!
//! They are hashed and relayed as they are. A reader passes over a tag that it does not know, unless
//! the tag is [critical](Extension::is_critical). The fold passes over none.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::{EXTENSIONS_BYTES_MAX, EXTENSIONS_MAX};
use crate::{DecodeError, decode, encode};

/// One added field, or one added kind. Each structure and each enum has its own tags.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extension {
    /// What it is.
    pub tag: u8,
    /// Its encoding.
    pub value: Bytes,
}

impl Extension {
    /// The bit of a tag that says "must understand".
    pub const CRITICAL: u8 = 0x80;

    /// `value` under `tag`.
    pub fn new(tag: u8, value: &impl Serialize) -> Self {
        Self { tag, value: encode(value).into() }
    }

    /// Whether a reader who does not know the tag would misread what holds it.
    pub fn is_critical(&self) -> bool {
        is_critical(self.tag)
    }
}

pub(crate) fn is_critical(tag: u8) -> bool {
    tag & Extension::CRITICAL != 0
}

/// An [`Extension`] of at most `MAX` bytes, for an enum that is copied freely. It encodes alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShortExtension<const MAX: usize> {
    tag: u8,
    length: u8,
    bytes: [u8; MAX],
}

impl<const MAX: usize> ShortExtension<MAX> {
    /// `None` if `value` is too long.
    pub fn new(tag: u8, value: &[u8]) -> Option<Self> {
        let mut bytes = [0; MAX];
        bytes.get_mut(..value.len())?.copy_from_slice(value);
        Some(Self { tag, length: value.len().try_into().ok()?, bytes })
    }

    /// What it is.
    pub fn tag(&self) -> u8 {
        self.tag
    }

    /// See [`Extension::is_critical`].
    pub fn is_critical(&self) -> bool {
        is_critical(self.tag)
    }
}

impl<const MAX: usize> Serialize for ShortExtension<MAX> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let value = Bytes::copy_from_slice(&self.bytes[..self.length.into()]);
        Extension { tag: self.tag, value }.serialize(serializer)
    }
}

impl<'de, const MAX: usize> Deserialize<'de> for ShortExtension<MAX> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Extension { tag, value } = Extension::deserialize(deserializer)?;
        Self::new(tag, &value).ok_or_else(|| D::Error::custom("an extension is too large"))
    }
}

/// A structure's added fields, in ascending order of their tags. Every row of a roster has them, so
/// they take one word.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Extensions(Option<Arc<Vec<Extension>>>);

impl Extensions {
    /// No added field.
    pub const NONE: Self = Self(None);

    fn of(all: Vec<Extension>) -> Self {
        Self((!all.is_empty()).then(|| all.into()))
    }

    fn all(&self) -> &[Extension] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }

    /// Each of them.
    pub fn iter(&self) -> impl Iterator<Item = &Extension> {
        self.all().iter()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Whether any [must be understood](Extension::is_critical).
    pub fn has_critical(&self) -> bool {
        self.iter().any(Extension::is_critical)
    }

    /// The field `tag`, if it is there.
    pub fn get<'a, T: Deserialize<'a>>(&'a self, tag: u8) -> Result<Option<T>, DecodeError> {
        self.iter().find(|it| it.tag == tag).map(|it| decode(&it.value)).transpose()
    }

    /// These, with `value` as the field `tag`.
    pub fn with(mut self, tag: u8, value: &impl Serialize) -> Self {
        self.put(Extension::new(tag, value));
        self
    }

    /// Sets a field, or removes it if its value is empty.
    pub fn put(&mut self, extension: Extension) {
        let mut all = Vec::from_iter(self.iter().filter(|it| it.tag != extension.tag).cloned());
        if !extension.value.is_empty() {
            all.insert(all.partition_point(|it| it.tag < extension.tag), extension);
        }
        *self = Self::of(all);
    }

    /// Whether they can be decoded again.
    pub fn within_limits(&self) -> bool {
        let bytes: usize = self.iter().map(|it| it.value.len()).sum();
        self.all().len() <= EXTENSIONS_MAX && bytes <= EXTENSIONS_BYTES_MAX
    }

    /// As they are encoded where a structure takes another form for them.
    pub(crate) fn present(&self) -> Option<Present> {
        (!self.is_empty()).then(|| Present(self.clone()))
    }
}

impl Serialize for Extensions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.all().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Extensions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let all = Self::of(crate::bounded::list::<EXTENSIONS_MAX, _, _>(deserializer)?);
        let is_canonical = all.all().is_sorted_by(|one, next| one.tag < next.tag)
            && all.iter().all(|it| !it.value.is_empty());
        match is_canonical && all.within_limits() {
            true => Ok(all),
            false => Err(D::Error::custom("extensions are out of order, empty or too large")),
        }
    }
}

/// At least one extension. A structure with none has its older form, and so one encoding.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "Extensions")]
pub(crate) struct Present(pub Extensions);

impl TryFrom<Extensions> for Present {
    type Error = &'static str;

    fn try_from(all: Extensions) -> Result<Self, Self::Error> {
        all.present().ok_or("the form for extensions has none")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_have_one_encoding_whatever_the_order_of_setting() {
        let all = Extensions::default().with(9, &1_u8).with(2, &7_u16).with(9, &3_u8);
        assert_eq!(encode(&all), [2, 2, 2, 7, 0, 9, 1, 3]);
        assert_eq!(decode(&encode(&all)), Ok(all.clone()));
        assert_eq!((all.get(2), all.get::<u8>(3)), (Ok(Some(7_u16)), Ok(None)));
    }

    #[test]
    fn disorder_repeats_empty_values_and_excess_do_not_decode() {
        let large = vec![0_u8; EXTENSIONS_BYTES_MAX + 1];
        let many = Vec::from_iter((0..=EXTENSIONS_MAX as u8).map(|tag| (tag, vec![0_u8])));
        let (one, none) = (vec![1], vec![]);
        for bad in [
            vec![(2, one.clone()), (1, one.clone())],
            vec![(1, one.clone()), (1, one)],
            vec![(1, none)],
            vec![(1, large)],
            many,
        ] {
            assert!(decode::<Extensions>(&encode(&bad)).is_err(), "{bad:?}");
        }
    }
}
