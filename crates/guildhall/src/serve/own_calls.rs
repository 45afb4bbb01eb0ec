//! Calls that a server makes to itself, as it does to renew a tenure key.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use guildhall_host::{Call, Expected, FailedCall, Lane, Net, NetError, Reply, ServerKey, Stage};

/// Sends those calls to the replicas' own addresses. The public ones may be private addresses,
/// which the server refuses to call, or lead to a gateway that does not turn traffic back inside.
pub struct OwnCalls {
    /// The server's key.
    pub server: ServerKey,
    /// The ways to its public addresses.
    pub public: Vec<String>,
    /// The configured address of each replica.
    pub replicas: Vec<Arc<str>>,
    /// May call private addresses, and is given none but those of `replicas`.
    pub inside: Arc<dyn Net>,
    /// For every other call.
    pub outside: Arc<dyn Net>,
}

impl OwnCalls {
    /// A caller that tries each public address in turn then tries each replica in turn.
    fn replica_at(&self, public: &str) -> &Arc<str> {
        let index = self.public.iter().position(|address| address == public);
        &self.replicas[index.unwrap_or(0) % self.replicas.len()]
    }
}

// A method that is left to its default would quietly do nothing for a server.
#[deny(clippy::missing_trait_methods)]
impl Net for OwnCalls {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        if call.server != self.server || call.route.is_internal() {
            return self.outside.call(call);
        }
        self.inside.call(Call { address: self.replica_at(&call.address).clone(), ..call })
    }

    fn call_wide(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        match call.server == self.server {
            true => self.call(call),
            false => self.outside.call_wide(call),
        }
    }

    fn forget_connections(&self) {
        self.outside.forget_connections();
    }

    fn close(&self, address: &str) {
        self.outside.close(address);
    }

    fn progress(&self, address: &str) -> u64 {
        let is_own = self.public.iter().any(|own| own == address);
        let inside = is_own.then(|| self.inside.progress(self.replica_at(address)));
        self.outside.progress(address) + inside.unwrap_or(0)
    }

    fn round_trip(&self, address: &str) -> Option<Duration> {
        self.outside.round_trip(address)
    }

    fn stage(&self, address: &str, lane: Lane) -> Option<tokio::sync::watch::Receiver<Stage>> {
        self.outside.stage(address, lane)
    }

    fn links_max(&self) -> usize {
        self.outside.links_max()
    }

    fn failed_calls(&self) -> Vec<FailedCall> {
        self.outside.failed_calls()
    }

    fn warm(&self, server: ServerKey, address: &str, expected: Expected) {
        if server != self.server {
            self.outside.warm(server, address, expected);
        }
    }
}
