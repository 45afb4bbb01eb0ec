//! Reads BCS from a slice.
//!
//! The `bcs` crate reads a number byte by byte, which was most of the cost of decoding ids and
//! signatures. This accepts exactly what that does, and a test holds the two against each other.

use std::fmt;

use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

/// No format nests deeper than this.
const DEPTH_MAX: usize = 16;

/// Boxed, so that a result is hardly larger than its value.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct Error(Box<bcs::Error>);

type Result<T> = std::result::Result<T, Error>;

#[cold]
fn fail<T>(error: bcs::Error) -> Result<T> {
    Err(Error(Box::new(error)))
}

impl de::Error for Error {
    #[cold]
    fn custom<T: fmt::Display>(message: T) -> Self {
        Self(Box::new(de::Error::custom(message)))
    }
}

pub(crate) struct Decoder<'de> {
    /// What has not been read.
    pub rest: &'de [u8],
    depth: usize,
    /// The memory that items of lists and maps may still take. One byte can stand for hundreds.
    pub room: usize,
    /// How many variants the value has, if it is an enum.
    pub kinds: Option<usize>,
}

impl<'de> Decoder<'de> {
    #[inline]
    pub fn new(bytes: &'de [u8]) -> Self {
        Self { rest: bytes, depth: 0, room: usize::MAX, kinds: None }
    }

    #[inline]
    pub fn end(&self) -> Result<()> {
        if self.rest.is_empty() { Ok(()) } else { fail(bcs::Error::RemainingInput) }
    }

    #[inline(always)]
    fn array<const SIZE: usize>(&mut self) -> Result<[u8; SIZE]> {
        let Some((bytes, rest)) = self.rest.split_first_chunk() else {
            return fail(bcs::Error::Eof);
        };
        self.rest = rest;
        Ok(*bytes)
    }

    /// A length or a variant: seven bits to a byte, the lowest first, in the fewest bytes.
    #[inline]
    fn uleb128(&mut self) -> Result<u32> {
        let mut value = 0_u64;
        for shift in [0, 7, 14, 21, 28] {
            let [byte] = self.array()?;
            value |= u64::from(byte & 0x7f) << shift;
            match (byte, u32::try_from(value)) {
                (0, _) if shift > 0 => return fail(bcs::Error::NonCanonicalUleb128Encoding),
                (..0x80, Ok(value)) => return Ok(value),
                _ => {}
            }
        }
        fail(bcs::Error::IntegerOverflowDuringUleb128Decoding)
    }

    #[inline]
    fn length(&mut self) -> Result<usize> {
        match self.uleb128()? as usize {
            length @ ..=bcs::MAX_SEQUENCE_LENGTH => Ok(length),
            length => fail(bcs::Error::ExceededMaxLen(length)),
        }
    }

    #[inline]
    fn bytes(&mut self) -> Result<&'de [u8]> {
        let length = self.length()?;
        self.rest.split_off(..length).map_or_else(|| fail(bcs::Error::Eof), Ok)
    }

    /// Reads one item of a list, or half of a map's.
    #[inline(always)]
    fn item<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value> {
        let Some(room) = self.room.checked_sub(size_of::<T::Value>()) else {
            return Err(de::Error::custom("its lists would take too much memory"));
        };
        self.room = room;
        seed.deserialize(self)
    }

    /// Reads a struct or an enum.
    #[inline(always)]
    fn nested<T>(
        &mut self,
        name: &'static str,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        if self.depth == DEPTH_MAX {
            return fail(bcs::Error::ExceededContainerDepthLimit(name));
        }
        self.depth += 1;
        let value = read(self);
        self.depth -= 1;
        value
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty),*) => {$(
        #[inline(always)]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit(<$type>::from_le_bytes(self.array()?))
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Decoder<'de> {
    type Error = Error;

    numbers! {
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128,
        deserialize_i8 visit_i8 i8, deserialize_i16 visit_i16 i16, deserialize_i32 visit_i32 i32,
        deserialize_i64 visit_i64 i64, deserialize_i128 visit_i128 i128
    }

    serde::forward_to_deserialize_any!(f32 f64 char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        fail(bcs::Error::NotSupported("a type that BCS lacks"))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.array()? {
            [byte @ (0 | 1)] => visitor.visit_bool(byte == 1),
            _ => fail(bcs::Error::ExpectedBoolean),
        }
    }

    #[inline]
    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor
            .visit_borrowed_str(str::from_utf8(self.bytes()?).or_else(|_| fail(bcs::Error::Utf8))?)
    }

    #[inline]
    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_str(visitor)
    }

    #[inline]
    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_borrowed_bytes(self.bytes()?)
    }

    #[inline]
    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_bytes(visitor)
    }

    #[inline]
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.array()? {
            [0] => visitor.visit_none(),
            [1] => visitor.visit_some(self),
            _ => fail(bcs::Error::ExpectedOption),
        }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        self.nested(name, |_| visitor.visit_unit())
    }

    #[inline]
    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        self.nested(name, |decoder| visitor.visit_newtype_struct(decoder))
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let left = self.length()?;
        visitor.visit_seq(Items::<true> { decoder: self, left })
    }

    #[inline(always)]
    fn deserialize_tuple<V: Visitor<'de>>(self, left: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Items::<false> { decoder: self, left })
    }

    #[inline]
    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        left: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.nested(name, |decoder| decoder.deserialize_tuple(left, visitor))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let left = self.length()?;
        visitor.visit_map(Pairs { items: Items { decoder: self, left }, last_key: None })
    }

    #[inline]
    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple_struct(name, fields.len(), visitor)
    }

    #[inline]
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        if self.depth == 0 {
            self.kinds = Some(variants.len());
        }
        self.nested(name, |decoder| visitor.visit_enum(decoder))
    }

    #[inline]
    fn is_human_readable(&self) -> bool {
        false
    }
}

/// Those of a list, or else the fields of a tuple, which take no memory of their own.
struct Items<'a, 'de, const IS_LIST: bool> {
    decoder: &'a mut Decoder<'de>,
    left: usize,
}

impl<'de, const IS_LIST: bool> de::SeqAccess<'de> for Items<'_, 'de, IS_LIST> {
    type Error = Error;

    #[inline(always)]
    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        if IS_LIST { self.decoder.item(seed) } else { seed.deserialize(&mut *self.decoder) }
            .map(Some)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

/// Keys ascend by their encodings.
struct Pairs<'a, 'de> {
    items: Items<'a, 'de, true>,
    last_key: Option<&'de [u8]>,
}

impl<'de> de::MapAccess<'de> for Pairs<'_, 'de> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>> {
        let before = self.items.decoder.rest;
        let Some(key) = de::SeqAccess::next_element_seed(&mut self.items, seed)? else {
            return Ok(None);
        };
        let encoded = &before[..before.len() - self.items.decoder.rest.len()];
        match self.last_key.replace(encoded) {
            Some(last) if last >= encoded => fail(bcs::Error::NonCanonicalMap),
            _ => Ok(Some(key)),
        }
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value> {
        self.items.decoder.item(seed)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.items.left)
    }
}

impl<'de> de::EnumAccess<'de> for &mut Decoder<'de> {
    type Error = Error;
    type Variant = Self;

    #[inline]
    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self)> {
        let index = IntoDeserializer::<Error>::into_deserializer(self.uleb128()?);
        Ok((seed.deserialize(index)?, self))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Decoder<'de> {
    type Error = Error;

    #[inline]
    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    #[inline]
    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value> {
        seed.deserialize(self)
    }

    #[inline]
    fn tuple_variant<V: Visitor<'de>>(self, left: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_tuple(self, left, visitor)
    }

    #[inline]
    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.tuple_variant(fields.len(), visitor)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use serde::Deserialize;

    use super::*;

    /// One variant for each thing that a decoder can be asked for.
    #[derive(Debug, PartialEq, Deserialize)]
    enum Any {
        Nested(Option<Box<Any>>),
        Map(BTreeMap<Vec<u8>, bool>),
        Text { text: String, bytes: bytes::Bytes },
        Structs(Unit, Wrapper, Pair),
        Numbers(u16, i32, Vec<(u64, i128)>),
        Float(f32),
        Nothing,
    }

    #[derive(Debug, PartialEq, Deserialize)]
    struct Unit;

    #[derive(Debug, PartialEq, Deserialize)]
    struct Wrapper(Option<u8>);

    #[derive(Debug, PartialEq, Deserialize)]
    struct Pair(bool, ());

    fn read_alike(bytes: &[u8]) -> bool {
        let (mut ours, mut theirs) =
            (Decoder::new(bytes), bcs::Deserializer::new(bytes, DEPTH_MAX));
        let start = Any::deserialize(&mut ours).ok();
        assert_eq!(start, Any::deserialize(&mut theirs).ok(), "{bytes:?}");
        let whole = bcs::from_bytes_with_limit::<Any>(bytes, DEPTH_MAX).is_ok();
        assert_eq!(start.is_some() && ours.end().is_ok(), whole, "{bytes:?}");
        whole
    }

    #[test]
    fn depth_lengths_and_the_order_of_keys_are_limited_as_in_the_library() {
        let nested = |depth| [[0, 1].repeat(depth - 1), vec![6]].concat();
        assert!(read_alike(&nested(DEPTH_MAX)) && !read_alike(&nested(DEPTH_MAX + 1)));
        let map = |first, second| [1, 2, 1, first, 0, 1, second, 0];
        assert!(read_alike(&map(1, 2)) && !read_alike(&map(2, 2)) && !read_alike(&map(2, 1)));
        assert!(read_alike(&[&[2, 0, 0x80, 1][..], &[7; 128]].concat()));
        for variant in [&[0x86, 0][..], &[0x86, 0x80, 0x80, 0x80, 0x10], &[0x80; 6]] {
            assert!(!read_alike(variant));
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 50_000,
            rng_seed: RngSeed::Fixed(1),
            failure_persistence: None,
            ..ProptestConfig::default()
        })]

        #[test]
        fn any_bytes_are_read_as_the_library_reads_them(
            variant in 0..8_u8,
            rest in prop::collection::vec(prop_oneof![8 => 0..3_u8, 1 => any::<u8>()], 0..40),
        ) {
            read_alike(&[&[variant], &rest[..]].concat());
        }
    }
}
