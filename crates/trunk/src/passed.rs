//! A user's request on its way up a trunk.

use bytes::Bytes;
use guildhall_protocol::{Ask, GroupId, Operation, PublicKey, Request, Wanted};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// On the wire it is the body of the call that its user would make. So it has its own room for
/// additions, and one that breaks a rule of requests does not decode.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Passed {
    /// A `Submit` or an `Ask`.
    pub request: Request,
    /// What is to be stapled to the answer.
    pub wanted: Wanted,
}

impl Passed {
    /// Whether it is a spot check that `home` may pass to that tenure together with others.
    pub fn is_check(&self, (group, tenure): (GroupId, u32), home: PublicKey) -> bool {
        let Request::Ask(ask) = &self.request else { return false };
        let ask = &ask.value;
        matches!(ask.operation, Operation::Check { .. })
            && (ask.group, ask.via) == (group, Some(home))
            && ask.tenure <= tenure
            && ask.is_supported()
    }
}

impl From<Request> for Passed {
    fn from(request: Request) -> Self {
        Self { request, wanted: Wanted::default() }
    }
}

impl Serialize for Passed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.wanted.added_to(self.request.to_bytes()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Passed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let body = Bytes::deserialize(deserializer)?;
        let (request, _, wanted) = Request::weighed(&body).map_err(D::Error::custom)?;
        Ok(Self { request, wanted })
    }
}

/// The target of the debug lines that time each join at each hop.
pub const JOINS_LOG: &str = "guildhall::joins";

/// The user, if `ask` joins anything.
pub fn joiner(ask: &Ask) -> Option<PublicKey> {
    matches!(&ask.operation, Operation::Open(open) if !open.joins.is_empty()).then_some(ask.user)
}
