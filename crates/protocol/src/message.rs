//! What surrounds a value on the wire: the version before a request, and additions after any
//! request or frame.
//!
//! An addition is a number and some bytes. A later release may send them within one wire version,
//! and a reader ignores those that it does not know, but for a request's that are
//! [critical](crate::Extension::is_critical). They lie outside the value, so no signature or
//! hash covers them, and a relay may drop them.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{decode_prefix, is_later_kind};
use crate::extensions::is_critical;
use crate::limits::PROOF_TOKENS_MAX;
use crate::{DecodeError, Member, Problem, Token, encode};

/// The version of requests and frames, among clients, servers and replicas. Later releases keep it,
/// and grow by additions, [extensions](crate::Extensions) and new kinds of request.
pub const WIRE_VERSION: u8 = 6;

/// The lists of a request may take this many times its size in memory, and this much more, which
/// holds one statement's verdicts. No list that an honest caller sends comes near either.
const REQUEST_GROWTH_MAX: (usize, usize) = (8, 128 << 10);
/// The same for a frame, which may hold a listing's whole proof.
const FRAME_GROWTH_MAX: (usize, usize) = (1, PROOF_TOKENS_MAX * size_of::<Token<Member>>());

/// A call between releases that speak different wire versions.
///
/// Every release answers it with a [`Problem::BadRequest`] that begins with the same sentence.
/// Neither that frame's encoding nor the sentence may ever change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mismatch {
    /// The version of the request.
    pub caller: u8,
    /// The version of the server that got it.
    pub called: u8,
}

const SENTENCE: [&str; 2] = ["format version ", " is not supported; this release speaks version "];

impl Mismatch {
    /// Whether this release can read a request of `version`.
    pub fn check(version: u8) -> Result<(), Self> {
        let mismatch = Self { caller: version, called: WIRE_VERSION };
        if version == WIRE_VERSION { Ok(()) } else { Err(mismatch) }
    }

    /// The mismatch that `problem` reports, if it reports one.
    pub fn reported_by(problem: &Problem) -> Option<Self> {
        let Problem::BadRequest(text) = problem else { return None };
        let (caller, rest) = text.strip_prefix(SENTENCE[0])?.split_once(SENTENCE[1])?;
        let called = rest.split(';').next()?;
        let mismatch = Self { caller: caller.parse().ok()?, called: called.parse().ok()? };
        (mismatch.caller != mismatch.called).then_some(mismatch)
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { caller, called }, [start, middle]) = (self, SENTENCE);
        let older = if caller < called { "your program" } else { "the server" };
        write!(formatter, "{start}{caller}{middle}{called}; {older} needs an upgrade")
    }
}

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
    pub(crate) fn get<T: Deserialize<'a>>(self, number: u8) -> Option<T> {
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
