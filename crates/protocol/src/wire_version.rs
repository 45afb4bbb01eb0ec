//! The version of the wire, and what is said when two programs differ in it.

use std::fmt;

/// The version of requests and frames, among clients, servers and replicas. Later releases keep it,
/// and grow by additions, [extensions](crate::Extensions) and new kinds of request.
pub const WIRE_VERSION: u8 = 6;

/// A call between releases that speak different wire versions.
///
/// Every release answers it with a [`crate::Problem::BadRequest`] that begins with the same sentence.
/// Neither that frame's encoding nor the sentence may ever change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mismatch {
    /// The version of the request.
    pub caller: u8,
    /// The version of the server that got it.
    pub called: u8,
}

pub(crate) const SENTENCE: [&str; 2] =
    ["format version ", " is not supported; this release speaks version "];

impl Mismatch {
    /// Whether this release can read a request of `version`.
    pub fn check(version: u8) -> Result<(), Self> {
        let mismatch = Self { caller: version, called: WIRE_VERSION };
        if version == WIRE_VERSION { Ok(()) } else { Err(mismatch) }
    }
}

impl fmt::Display for Mismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { caller, called }, [start, middle]) = (self, SENTENCE);
        let older = if caller < called { "your program" } else { "the server" };
        write!(formatter, "{start}{caller}{middle}{called}; {older} needs an upgrade")
    }
}
