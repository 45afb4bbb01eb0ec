//! The head of a frame: its kind, its call as a `u32`, and a number of three bytes. All little-endian.

pub(super) const HEAD_BYTES: usize = 8;
pub(super) const NUMBER_MAX: usize = (1 << 24) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// So many bytes of a request or a response follow.
    Data,
    /// The same, and they are the last.
    Last,
    /// The call is over. The number is an HTTP status, or else 0.
    Reset,
    /// So many more bytes may be sent.
    Credit,
    Ping,
    Pong,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Head {
    pub kind: Kind,
    pub call: u32,
    pub number: usize,
}

impl Head {
    pub fn to_bytes(self) -> [u8; HEAD_BYTES] {
        (self.kind as u64 | u64::from(self.call) << 8 | (self.number as u64) << 40).to_le_bytes()
    }

    pub fn from_bytes(bytes: [u8; HEAD_BYTES]) -> Option<Self> {
        use Kind::*;
        let kind = *[Data, Last, Reset, Credit, Ping, Pong].get(usize::from(bytes[0]))?;
        let bits = u64::from_le_bytes(bytes);
        Some(Self { kind, call: (bits >> 8) as u32, number: (bits >> 40) as usize })
    }
}
