//! The form of a reply that may cross several connections.
//!
//! A caller that can take one says so with [`PIECES`]. If the reply is one, that header holds its
//! random number. The caller may then open **stripes**, which are calls to [`STRIPE_PATH`] with
//! the same header. The reply's own stream and each stripe carry some of its pieces, in rising order.
//!
//! A stripe takes a round trip to open, which is all that it would save a reply of two windows. So a
//! caller may instead choose the number itself, and send [`EARLY`] stripes beside the request.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use guildhall_host::{Random, SystemRandom};
use http::HeaderName;

pub(crate) const PIECES: HeaderName = HeaderName::from_static("pieces");
/// On a whole reply that had to wait for others on its connection.
pub(crate) const BACKLOG: HeaderName = HeaderName::from_static("backlog");
/// On a stripe that may arrive before its request, and is to wait for that.
pub(crate) const EARLY: HeaderName = HeaderName::from_static("early");
pub(crate) const STRIPE_PATH: &str = "/v1/stripe";

/// Connections for calls on one link, connections for its stripes, and stripes of one reply.
pub(crate) const CONNECTIONS_MAX: usize = 16;
/// With the reply's own, three first windows: a snapshot with two whole screens, and room to spare.
pub(crate) const EARLY_STRIPES_MAX: usize = 2;
/// A stripe that has carried nothing for so long ends, and so does a link's further connection.
pub(crate) const LINGER: Duration = Duration::from_secs(20);

pub(crate) const PIECE_BYTES_MAX: usize = 60 << 10;
/// After the four bytes of a frame's length.
const HEAD_BYTES: usize = 5;
pub(crate) const FRAME_BYTES_MAX: usize = HEAD_BYTES + PIECE_BYTES_MAX;

/// A reply's number. It is random, since a counter would show how much others ask. Zero means none.
pub(crate) fn draw_number() -> u64 {
    let mut number = [0; 8];
    SystemRandom.fill(&mut number);
    u64::from_le_bytes(number).max(1)
}

const LAST: u8 = 1;
const HAS_BACKLOG: u8 = 2;

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Piece {
    /// Counts from zero, and wraps.
    pub number: u32,
    pub is_last: bool,
    /// The sender has more than its connections have room for, and asks for others.
    pub has_backlog: bool,
    pub bytes: Bytes,
}

impl Piece {
    /// The frame, with its prefix.
    pub fn to_bytes(&self) -> Bytes {
        let size = HEAD_BYTES + self.bytes.len();
        let mut frame = Vec::with_capacity(4 + size);
        frame.put_u32_le(size as u32);
        frame.put_u32_le(self.number);
        frame.put_u8(u8::from(self.is_last) * LAST + u8::from(self.has_backlog) * HAS_BACKLOG);
        frame.put_slice(&self.bytes);
        frame.into()
    }

    /// Decodes a frame without its prefix.
    pub fn from_frame(mut bytes: Bytes) -> Option<Self> {
        let (number, flags) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u8().ok()?);
        Some(Self {
            number,
            is_last: flags & LAST != 0,
            has_backlog: flags & HAS_BACKLOG != 0,
            bytes,
        })
    }
}
