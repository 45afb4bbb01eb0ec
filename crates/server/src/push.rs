//! How a server sends pushes.

use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;

/// The push services that the operator has listed.
pub trait PushService: Send + Sync + 'static {
    /// The public key that pushes are signed with, which a device subscribes under.
    fn key(&self) -> Bytes;
    /// Whether `endpoint` is at one of them.
    fn admits(&self, endpoint: &str) -> bool;
    /// Sends one empty push, if it admits `endpoint`. It ends within seconds.
    fn push(&self, endpoint: &str) -> BoxFuture<'static, Pushed>;
}

/// What became of a push.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pushed {
    /// The service has it.
    Taken,
    /// The endpoint is no longer there.
    Gone,
    /// The service finds fault with the push, and would again.
    Refused,
    /// It does not accept this server's token. That may pass, as when a clock is set right.
    Denied,
    /// It asks for this wait before the next.
    Throttled(Duration),
    /// It may take one later.
    Failed,
}

impl Pushed {
    /// One of each kind.
    pub const KINDS: [Self; 6] = [
        Self::Taken,
        Self::Gone,
        Self::Refused,
        Self::Denied,
        Self::Throttled(Duration::ZERO),
        Self::Failed,
    ];

    /// Counts those of its kind.
    pub fn counter(self) -> metrics::Counter {
        let outcome = match self {
            Self::Taken => "taken",
            Self::Gone => "gone",
            Self::Refused => "refused",
            Self::Denied => "denied",
            Self::Throttled(_) => "throttled",
            Self::Failed => "failed",
        };
        metrics::counter!("guildhall_pushes_total", "outcome" => outcome)
    }
}
