//! The version of what this crate puts in a log or a store.

use bytes::Bytes;
use guildhall_protocol::{DecodeError, decode, encode};

use super::legacy::format1;
use super::{Command, View};

/// The format that this release writes. It also reads formats 1 and 2.
pub const FORMAT: u8 = 3;

/// Begins a command, before its format. Format 1 began with the variant, which is under 8.
const VERSIONED: u8 = 0xff;

impl Command {
    pub fn encode(&self) -> Bytes {
        encode(&(VERSIONED, FORMAT, self)).into()
    }

    /// The format of a logged command that a later release wrote.
    pub fn newer_format(bytes: &[u8]) -> Option<u8> {
        match *bytes {
            [VERSIONED, format, ..] if format > FORMAT => Some(format),
            _ => None,
        }
    }

    /// A logged command, and the format that it was written in.
    pub fn decode(bytes: &[u8]) -> Result<(u8, Self), DecodeError> {
        match bytes {
            // Format 3 has only added variants to the commands of format 2.
            [VERSIONED, format @ 2..=FORMAT, rest @ ..] => Ok((*format, decode(rest)?)),
            [VERSIONED, format, ..] => Err(DecodeError::Malformed(format!("format {format}"))),
            _ => Ok((1, decode::<format1::Command>(bytes)?.into())),
        }
    }
}

impl View {
    /// Says in which format the next commands were logged. Their outcomes may have been
    /// acknowledged, so they are applied by that format's rules.
    pub fn replay_as(&mut self, format: u8) {
        self.older_format = Some(format).filter(|format| *format < FORMAT);
    }

    /// The format of the last command, or else of the checkpoint that the view was loaded from.
    pub fn format(&self) -> u8 {
        self.older_format.unwrap_or(FORMAT)
    }
}
