//! How a server sends pushes.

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
    /// It will never take one for that endpoint.
    Refused,
    /// It may later.
    Failed,
}
