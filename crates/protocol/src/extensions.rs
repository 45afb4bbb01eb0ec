//! Tagged bytes, by which a signed or hashed structure grows without a new format.
//!
//! They are hashed and relayed as they are. A reader passes over a tag that it does not know, unless
//! the tag is [critical](Extension::is_critical). The fold passes over none.

use bytes::Bytes;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::limits::{EXTENSIONS_BYTES_MAX, EXTENSIONS_MAX};
use crate::{DecodeError, decode, encode};

/// One added field, or one added variant. Each structure has its own tags.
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

    /// Whether a reader who does not know the tag would misread what holds it.
    pub fn is_critical(&self) -> bool {
        self.tag & Self::CRITICAL != 0
    }
}

/// A structure's added fields, in ascending order of their tags.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Extensions(Vec<Extension>);

impl Extensions {
    /// Each of them.
    pub fn iter(&self) -> impl Iterator<Item = &Extension> {
        self.0.iter()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The field `tag`, if it is there.
    pub fn get<'a, T: Deserialize<'a>>(&'a self, tag: u8) -> Result<Option<T>, DecodeError> {
        self.iter().find(|it| it.tag == tag).map(|it| decode(&it.value)).transpose()
    }

    /// These, with `value` as the field `tag`.
    pub fn with(mut self, tag: u8, value: &impl Serialize) -> Self {
        self.put(Extension { tag, value: encode(value).into() });
        self
    }

    /// Sets a field, or removes it if its value is empty.
    pub fn put(&mut self, extension: Extension) {
        self.0.retain(|it| it.tag != extension.tag);
        if !extension.value.is_empty() {
            self.0.insert(self.0.partition_point(|it| it.tag < extension.tag), extension);
        }
    }

    /// Whether they can be decoded again.
    pub fn within_limits(&self) -> bool {
        let bytes: usize = self.iter().map(|it| it.value.len()).sum();
        self.0.len() <= EXTENSIONS_MAX && bytes <= EXTENSIONS_BYTES_MAX
    }
}

impl<'de> Deserialize<'de> for Extensions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let all = Self(crate::bounded::list::<EXTENSIONS_MAX, _, _>(deserializer)?);
        let is_canonical = all.0.is_sorted_by(|one, next| one.tag < next.tag)
            && all.iter().all(|it| !it.value.is_empty());
        match is_canonical && all.within_limits() {
            true => Ok(all),
            false => Err(D::Error::custom("extensions are out of order, empty or too large")),
        }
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
