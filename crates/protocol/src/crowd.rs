//! What a caller says of their errand before the handshake, so that a crowd waits in a line of its own.
//!
//! The mark is salted. Only someone who knows a group's id can tell that it is that group's, and a call
//! to a home that passes it on names no group.

use serde::{Deserialize, Serialize};

use crate::{GroupId, Open, Operation, Request, Tag, hash};

/// The callers who have come for the same thing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Crowd {
    /// `None` at their home, unless they take that for its authority.
    pub group: Option<GroupId>,
    /// Otherwise they are returning.
    pub is_joining: bool,
}

/// Shows a [`Crowd`] to a server that has it in mind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    salt: [u8; 8],
    check: [u8; 4],
}

impl Crowd {
    /// A longer request is in none, and is not decoded for this.
    const REQUEST_BYTES_MAX: usize = 64 << 10;

    /// The crowd that the request in `body` may be a part of. Writes and orders are in none, and nor is a
    /// direct probe, which a write may be waiting for.
    pub fn of(body: &[u8]) -> Option<Self> {
        let request = Self::decode(body)?;
        if let Request::Chain { group, .. } = request {
            return Some(Self { group: Some(group), is_joining: true });
        }
        let ask = &request.ask()?.value;
        let Operation::Open(open) = &ask.operation else { return None };
        if ask.via.is_none() && *open == Open::default() {
            return None;
        }
        let is_passed_on = matches!(&request, Request::ViaHome { lookup, .. }
            if lookup.value.hints.first().map(|hint| hint.server) != ask.via);
        let group = (!is_passed_on).then_some(ask.group);
        Some(Self { group, is_joining: !open.joins.is_empty() })
    }

    /// Whether the request in `body` is a member's who comes direct for a tail.
    pub fn is_direct_return(body: &[u8]) -> bool {
        let Some(Request::Ask(ask)) = Self::decode(body) else { return false };
        matches!(&ask.value.operation, Operation::Open(open) if open.joins.is_empty() && open.tail.is_some())
    }

    fn decode(body: &[u8]) -> Option<Request> {
        Request::from_bytes(Some(body).filter(|it| it.len() <= Self::REQUEST_BYTES_MAX)?).ok()
    }

    /// `salt` is random, and new for each connection.
    pub fn mark(self, salt: [u8; 8]) -> Mark {
        let digest = hash(Tag::Crowd, &(salt, self));
        Mark { salt, check: std::array::from_fn(|index| digest.0[index]) }
    }

    /// Whether `mark` is one of this crowd's.
    pub fn has(self, mark: Mark) -> bool {
        self.mark(mark.salt) == mark
    }
}

impl Mark {
    /// Reads the label that [`Display`](std::fmt::Display) writes.
    pub fn from_label(label: &str) -> Option<Self> {
        let digits = label.strip_prefix('c').filter(|it| it.len() == 24)?;
        let number = u128::from_str_radix(digits, 16).ok()?;
        Some(Self {
            salt: ((number >> 32) as u64).to_be_bytes(),
            check: (number as u32).to_be_bytes(),
        })
    }
}

/// As the first label of the server name in a handshake.
impl std::fmt::Display for Mark {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (salt, check) = (u64::from_be_bytes(self.salt), u32::from_be_bytes(self.check));
        write!(formatter, "c{salt:016x}{check:08x}")
    }
}
