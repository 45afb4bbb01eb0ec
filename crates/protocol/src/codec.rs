//! Canonical encoding (BCS) and domain-tagged hashing.

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::decoder::Decoder;
use crate::sha256::Sha256;

/// The format of new entries and streams. History is hashed, so every earlier one stays readable.
pub const FORMAT_VERSION: u8 = FORMAT_4;

/// The first format of entries and streams.
pub const FORMAT_1: u8 = 1;
/// Invites have makers, and a place in a circle is offered.
pub const FORMAT_2: u8 = 2;
/// See `docs/spec/protocol.md`, "Formats".
pub const FORMAT_3: u8 = 3;
/// What is hashed can grow, by [`crate::Extensions`].
pub const FORMAT_4: u8 = 4;

/// Bytes that are not the canonical encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes do not parse.
    #[error("malformed bytes: {0}")]
    Malformed(String),
    /// The bytes are in another release's format.
    #[error("format version {0} is not one that this release reads")]
    Version(u8),
    /// The request is in another wire version.
    #[error("{0}")]
    Wire(crate::Mismatch),
    /// The request is of a kind that a later release has added, or has an addition that must be understood.
    #[error("the request is of a later release")]
    Unsupported,
}

/// The canonical encoding of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    encode_into(&mut bytes, value);
    bytes
}

/// Appends that to `bytes`.
pub fn encode_into<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    bcs::serialize_into(bytes, value).expect("protocol types hold nothing that BCS refuses");
}

/// Decodes all of `bytes`, refusing any encoding but the canonical one.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let mut decoder = Decoder::new(bytes);
    let value = T::deserialize(&mut decoder).and_then(|value| decoder.end().map(|()| value));
    value.map_err(|error| DecodeError::Malformed(error.to_string()))
}

/// The value at the start of `bytes`, and what follows it. The memory of its lists is taken from `room`.
pub(crate) fn decode_prefix<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    room: &mut usize,
) -> Result<(T, &'a [u8]), DecodeError> {
    let mut decoder = Decoder::new(bytes);
    decoder.room = *room;
    let value = T::deserialize(&mut decoder);
    *room = decoder.room;
    Ok((value.map_err(|error| DecodeError::Malformed(error.to_string()))?, decoder.rest))
}

/// Whether `bytes` begin with a variant that the enum `T` does not have. Its number is one byte, so a
/// byte that announces another is malformed.
pub(crate) fn is_later_kind<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> bool {
    let mut decoder = Decoder::new(&bytes[..bytes.len().min(1)]);
    let is_later = |(kind, kinds): (&u8, usize)| (kinds..0x80).contains(&usize::from(*kind));
    T::deserialize(&mut decoder).is_err() && bytes.first().zip(decoder.kinds).is_some_and(is_later)
}

/// The first byte of every hashed input, which keeps different kinds of input apart.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug)]
pub enum Tag {
    Entry = 1,
    SignedEntry = 2,
    Salt = 3,
    Author = 4,
    Commit = 5,
    TreeNode = 6,
    TreeRoot = 7,
    MapPath = 8,
    MapLeaf = 9,
    MapBranch = 10,
    Settings = 11,
    State = 12,
    Circle = 13,
    Admission = 14,
    Record = 15,
    Charter = 16,
    Founding = 17,
    Order = 18,
    Succession = 19,
    Release = 20,
    OwnerChange = 21,
    Card = 22,
    Statement = 23,
    Ask = 24,
    Submit = 25,
    Lookup = 26,
    Registration = 27,
    Link = 28,
    Batch = 29,
    Witness = 30,
    /// Used between and inside servers, and never seen by a client.
    Server = 31,
    Nonce = 32,
    Pages = 33,
    Attestation = 34,
    Endorsement = 35,
    Mandate = 36,
    Delivery = 37,
    Head = 80,
    Heads = 81,
    Text = 82,
    /// Only an author computes it.
    TextSalt = 83,
    HeldHeads = 84,
    Precedents = 85,
    Appointment = 90,
    Certificate = 91,
    /// Only a user computes these three.
    RecoverySeed = 92,
    SigningSeed = 93,
    SealingKey = 94,
    Deposit = 95,
    Recall = 96,
    Unregistration = 97,
    Relisting = 98,
    VaultList = 99,
    Residence = 100,
    Binding = 101,
    HomeProof = 102,
    /// Only a user computes it.
    NamerSeed = 103,
    Pass = 110,
    Preview = 111,
    WakeUp = 130,
    /// Hashed, and never signed.
    Crowd = 120,
    Vouch = 50,
    VouchLeaf = 51,
    VouchNode = 52,
    Tick = 53,
    LossOrder = 60,
    Loss = 61,
    Amendment = 62,
    Consent = 63,
    AmendmentWitness = 64,
    Entrustment = 65,
}

/// SHA-256 of `tag` followed by the encoding of `value`.
pub fn hash<T: Serialize + ?Sized>(tag: Tag, value: &T) -> Hash {
    let mut hasher = Sha256::new();
    hasher.add(&[tag as u8]);
    bcs::serialize_into(&mut hasher, value).expect("protocol types hold nothing that BCS refuses");
    hasher.finish()
}

/// As [`hash`], of a value whose encoding is these parts. Each commit takes eight such hashes.
#[inline(always)]
pub(crate) fn hash_parts<const COUNT: usize>(tag: Tag, parts: [&[u8]; COUNT]) -> Hash {
    let mut hasher = Sha256::new();
    hasher.add(&[tag as u8]);
    for part in parts {
        hasher.add(part);
    }
    hasher.finish()
}

/// The same as hashing the tuple `(left, right)`, for the inner nodes of trees.
pub(crate) fn hash_pair(tag: Tag, left: &Hash, right: &Hash) -> Hash {
    hash_parts(tag, [&left.0, &right.0])
}

/// A type with a domain tag of its own, so that it can be signed.
pub trait Tagged: Serialize {
    /// The type's tag.
    const TAG: Tag;

    /// The tagged hash of this value.
    fn digest(&self) -> Hash {
        hash(Self::TAG, self)
    }
}

macro_rules! tagged {
    ($($type:ident => $tag:ident),*) => {$(
        impl crate::Tagged for $type {
            const TAG: crate::Tag = crate::Tag::$tag;
        }
    )*};
}
pub(crate) use tagged;
