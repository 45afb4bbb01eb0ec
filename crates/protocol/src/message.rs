//! What surrounds a value on the wire: the version before a request, and additions after any
//! request or frame.
//!
//! An addition is a number and some bytes. A later release may send them within one wire version,
//! and a reader ignores those that it does not know, but for a request's that are
//! [critical](crate::Extension::is_critical). They lie outside the value, so no signature or
//! hash covers them, and a relay may drop them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{decode_prefix, is_later_kind};
use crate::extensions::is_critical;
use crate::limits::PROOF_TOKENS_MAX;
use crate::{DecodeError, Member, Mismatch, Token, WIRE_VERSION, encode};

/// The lists of a request may take this many times its size in memory, and this much more, which
/// holds one statement's verdicts. No list that an honest caller sends comes near either.
const REQUEST_GROWTH_MAX: (usize, usize) = (8, 128 << 10);

/// The same for a frame, which may hold a listing's whole proof.
const FRAME_GROWTH_MAX: (usize, usize) = (1, PROOF_TOKENS_MAX * size_of::<Token<Member>>());

/// The body of a call: [`WIRE_VERSION`], then `request`.
pub fn encode_versioned<T: Serialize>(request: &T) -> Bytes {
    encode(&(WIRE_VERSION, request)).into()
}

/// Undoes [`encode_versioned`], ignoring any additions.
pub fn decode_versioned<'a, T>(bytes: &'a [u8]) -> Result<T, DecodeError>
where
    T: Serialize + Deserialize<'a>,
{
    decode_weighed(bytes).map(|(request, _)| request)
}

/// As [`decode_versioned`]. Also returns its weight: its size, or its lists' memory if that is more.
pub fn decode_weighed<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, usize), DecodeError> {
    decode_request(bytes).map(|(request, weight, _)| (request, weight))
}

pub(crate) fn decode_request<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, usize, Additions<'a>), DecodeError> {
    let (&version, message) =
        bytes.split_first().ok_or_else(|| DecodeError::Malformed("no bytes".into()))?;
    Mismatch::check(version).map_err(DecodeError::Wire)?;
    let (request, memory, additions) = match decode_within(message, REQUEST_GROWTH_MAX) {
        Err(_) if is_later_kind::<T>(message) => return Err(DecodeError::Unsupported),
        decoded => decoded?,
    };
    if additions.iter().any(|(number, _)| is_critical(number)) {
        return Err(DecodeError::Unsupported);
    }
    Ok((request, memory.max(bytes.len()), additions))
}

/// Decodes a frame without its length, or a request without its version, ignoring any additions.
pub fn decode_message<'a, T>(bytes: &'a [u8]) -> Result<T, DecodeError>
where
    T: Serialize + Deserialize<'a>,
{
    decode_with_additions(bytes).map(|(frame, _)| frame)
}

/// As [`decode_message`], with what follows the value.
pub fn decode_with_additions<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, Additions<'a>), DecodeError> {
    decode_within(bytes, FRAME_GROWTH_MAX).map(|(frame, _, additions)| (frame, additions))
}

/// The well-formed additions after a request or a frame.
#[derive(Clone, Copy)]
pub struct Additions<'a>(pub(crate) &'a [u8]);

impl<'a> Additions<'a> {
    pub(crate) fn encode<T: Serialize>(number: u8, value: &T) -> Vec<u8> {
        encode(&(number, encode(value)))
    }

    /// The addition `number`, if it is there and is a `T`.
    pub fn get<T: Deserialize<'a>>(self, number: u8) -> Option<T> {
        let (_, added) = self.iter().find(|it| it.0 == number)?;
        decode_within(added, REQUEST_GROWTH_MAX).ok().map(|(value, ..)| value)
    }

    fn iter(mut self) -> impl Iterator<Item = (u8, &'a [u8])> {
        std::iter::from_fn(move || {
            self.0.first()?;
            let addition;
            (addition, self.0) = decode_prefix(self.0, &mut 0).ok()?;
            Some(addition)
        })
    }

    /// A frame with its prefix that had none, with these.
    pub fn added_to(self, frame: Bytes) -> Bytes {
        if self.0.is_empty() {
            return frame;
        }
        let mut frame = Vec::from(frame);
        frame.extend(self.0);
        let size = (frame.len() - 4) as u32;
        frame[..4].copy_from_slice(&size.to_le_bytes());
        frame.into()
    }
}

/// The value, and the memory that its lists take.
fn decode_within<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    (times, more): (usize, usize),
) -> Result<(T, usize, Additions<'a>), DecodeError> {
    let most = bytes.len().saturating_mul(times).saturating_add(more);
    let mut room = most;
    match decode_prefix(bytes, &mut room)? {
        (value, rest) if are_additions(rest) => Ok((value, most - room, Additions(rest))),
        _ => Err(DecodeError::Malformed(bcs::Error::RemainingInput.to_string())),
    }
}

/// Their numbers ascend, so there are at most 256.
fn are_additions(mut bytes: &[u8]) -> bool {
    let mut last = None;
    while !bytes.is_empty()
        && let Ok(((number, _), rest)) = decode_prefix::<(u8, &[u8])>(bytes, &mut 0)
    {
        if last >= Some(number) {
            return false;
        }
        (last, bytes) = (Some(number), rest);
    }
    bytes.is_empty()
}
