//! Calls that a server makes to itself, as it does to renew a tenure key.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use guildhall_host::{Call, Expected, FailedCall, Lane, Net, NetError, Reply, ServerKey, Stage};
use guildhall_log::REPLICAS_MAX;
use guildhall_protocol::Hint;
use guildhall_server::Addresses;
use tokio::sync::watch;

use crate::config::Config;

/// Sends those calls to the replicas' own addresses. The public ones may be private addresses,
/// which the server refuses to call, or lead to a gateway that does not turn traffic back inside.
pub struct OwnCalls {
    /// The server's key.
    pub server: ServerKey,
    pub addresses: Arc<OwnAddresses>,
    /// May call private addresses, and is given none but the replicas'.
    pub inside: Arc<dyn Net>,
    /// For every other call.
    pub outside: Arc<dyn Net>,
}

/// Where the server is, as its process last said. At first, as the config has it.
pub struct OwnAddresses {
    /// The ways to its public addresses.
    public: watch::Sender<Vec<String>>,
    replicas: watch::Sender<Vec<Arc<str>>>,
    /// For [`guildhall_net::NetOptions::replicas`].
    pub numbered: watch::Sender<Vec<Arc<str>>>,
    listed: Vec<String>,
}

impl OwnAddresses {
    pub fn new(config: &Config, public: &Hint) -> Arc<Self> {
        let (listed, members) = (config.addresses_by_number(), config.members().into_iter());
        let own = Self {
            public: <_>::default(),
            replicas: <_>::default(),
            numbered: <_>::default(),
            listed,
        };
        own.set(public, &members.map(|(number, it)| (number, it.address)).collect());
        own.into()
    }

    pub fn set(&self, public: &Hint, replicas: &Addresses) {
        self.public.send_replace(public.ways());
        self.replicas.send_replace(replicas.values().map(|it| it.as_str().into()).collect());
        // An address may pass to another number. Then either the log or the config is behind.
        let agreed = |number| {
            let listed_as = |address: &String| self.listed.iter().position(|it| it == address);
            let address =
                replicas.get(&number).filter(|it| listed_as(it).is_none_or(|it| it == number));
            address.map_or("", String::as_str).into()
        };
        self.numbered.send_replace((0..REPLICAS_MAX).map(agreed).collect());
    }

    /// A caller that tries each public address in turn then tries each replica in turn.
    fn replica_at(&self, public: &str) -> Arc<str> {
        let index = self.public.borrow().iter().position(|address| address == public);
        let replicas = self.replicas.borrow();
        let own = replicas.iter().find(|address| ***address == *public);
        own.unwrap_or(&replicas[index.unwrap_or(0) % replicas.len()]).clone()
    }
}

// A method that is left to its default would quietly do nothing for a server.
#[deny(clippy::missing_trait_methods)]
impl Net for OwnCalls {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        if call.server != self.server || call.route.is_internal() {
            return self.outside.call(call);
        }
        self.inside.call(Call { address: self.addresses.replica_at(&call.address), ..call })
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
        let is_own = self.addresses.public.borrow().iter().any(|own| own == address);
        let inside = is_own.then(|| self.inside.progress(&self.addresses.replica_at(address)));
        self.outside.progress(address) + inside.unwrap_or(0)
    }

    fn round_trip(&self, address: &str) -> Option<Duration> {
        self.outside.round_trip(address)
    }

    fn stage(&self, address: &str, lane: Lane) -> Option<watch::Receiver<Stage>> {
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
