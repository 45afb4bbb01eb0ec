//! Fixed-size values. They are raw bytes on the wire and hexadecimal in text.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Whole seconds since the Unix epoch.
pub type Time = u32;

/// Random bytes that make an entry unique, and its hash unguessable once it is purged.
pub type Salt = [u8; 16];

/// Text that is not an id.
#[derive(Debug, thiserror::Error)]
#[error("expected {0} hexadecimal digits")]
pub struct ParseIdError(usize);

macro_rules! fixed_bytes {
    ($(#[$doc:meta] $name:ident($size:literal) as $wire:ty;)*) => {$(
        #[$doc]
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        pub struct $name(pub [u8; $size]);

        impl $name {
            /// All zeros, which stands for "none" where a format says so.
            pub const ZERO: Self = Self([0; $size]);
        }

        // The order of the bytes, without the call to `memcmp` that deriving it makes.
        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                let word = |bytes: &[u8; 8]| u64::from_be_bytes(*bytes);
                let pairs = self.0.as_chunks().0.iter().zip(other.0.as_chunks().0);
                let mut orders = pairs.map(|(left, right)| word(left).cmp(&word(right)));
                orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                let mut digits = [0; 2 * $size];
                hex::encode_to_slice(self.0, &mut digits).or(Err(fmt::Error))?;
                formatter.pad(str::from_utf8(&digits).or(Err(fmt::Error))?)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{self:.12}")
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                let mut bytes = [0; $size];
                hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| ParseIdError(2 * $size))?;
                Ok(Self(bytes))
            }
        }

        // Sixteen bytes at a time: a little-endian u128 has the same encoding as its bytes.
        impl Serialize for $name {
            #[inline]
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    return serializer.collect_str(self);
                }
                let (chunks, _) = self.0.as_chunks();
                let words: $wire = std::array::from_fn(|index| u128::from_le_bytes(chunks[index]));
                words.serialize(serializer)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    return String::deserialize(deserializer)?.parse().map_err(de::Error::custom);
                }
                let (mut bytes, words) = ([0; $size], <$wire>::deserialize(deserializer)?);
                for (chunk, word) in bytes.as_chunks_mut().0.iter_mut().zip(&words) {
                    *chunk = word.to_le_bytes();
                }
                Ok(Self(bytes))
            }
        }
    )*};
}

fixed_bytes! {
    /// A SHA-256 digest.
    Hash(32) as [u128; 2];
    /// The hash of a group's genesis.
    GroupId(32) as [u128; 2];
    /// The group's id for its group-wide stream, or the hash of a circle's creation entry.
    StreamId(32) as [u128; 2];
    /// The hash of a commit's header.
    CommitId(32) as [u128; 2];
    /// An Ed25519 public key: a user, a server, a tenure or an invite.
    PublicKey(32) as [u128; 2];
    /// Half a hash of a user and their recovery key. It only has to resist a second preimage.
    RecoveryId(16) as [u128; 1];
    /// An Ed25519 signature.
    Signature(64) as [u128; 4];
}

impl GroupId {
    /// The group-wide stream.
    pub fn stream(self) -> StreamId {
        StreamId(self.0)
    }
}

impl From<CommitId> for Hash {
    fn from(id: CommitId) -> Self {
        Self(id.0)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn ids_are_in_the_order_of_their_bytes(left: [u8; 32], mut right: [u8; 32], shared in 0..=32_usize) {
            right[..shared].copy_from_slice(&left[..shared]);
            prop_assert_eq!(Hash(left).cmp(&Hash(right)), left.cmp(&right));
        }
    }
}
