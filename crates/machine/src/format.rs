//! The version of what this crate puts in a log or a store.

use bytes::Bytes;
use guildhall_protocol::{DecodeError, decode, encode};

use super::{Command, format1};

/// The format that this release writes. It also reads format 1.
pub const FORMAT: u8 = 2;

/// Begins a command, before its format. Format 1 began with the variant, which is under 8.
const VERSIONED: u8 = 0xff;

impl Command {
    pub fn encode(&self) -> Bytes {
        encode(&(VERSIONED, FORMAT, self)).into()
    }

    /// A logged command, and the format that it was written in.
    pub fn decode(bytes: &[u8]) -> Result<(u8, Self), DecodeError> {
        match bytes {
            [VERSIONED, FORMAT, rest @ ..] => Ok((FORMAT, decode(rest)?)),
            [VERSIONED, format, ..] => Err(DecodeError::Malformed(format!("format {format}"))),
            _ => Ok((1, decode::<format1::Command>(bytes)?.into())),
        }
    }
}
