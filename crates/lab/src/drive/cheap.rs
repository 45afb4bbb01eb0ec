//! Joiners marked `cheap`. Each signs and verifies its own join, but needs no socket or handshake.

use std::sync::{Arc, Weak};

use guildhall_net::HttpNet;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::world::World;
use crate::plan::{ServerNumber, UserNumber};

/// A connection takes 256 calls, and a client may make two.
const CLIENTS_PER_NET: usize = 120;

/// For each home, the connections that newcomers get, and how many have.
#[derive(Default)]
pub struct SharedNets(Mutex<FxHashMap<ServerNumber, (Weak<HttpNet>, usize)>>);

/// Connections to a home, which close with the last of their clients.
pub struct SharedNet {
    net: Arc<HttpNet>,
    addresses: Vec<String>,
}

impl SharedNets {
    pub fn next(&self, world: &World, user: UserNumber) -> SharedNet {
        let (home, mut all) = (world.plan.federation.home(user), self.0.lock());
        let (latest, clients) = all.entry(home).or_default();
        let net = latest.upgrade().filter(|_| *clients < CLIENTS_PER_NET).unwrap_or_else(|| {
            *clients = 0;
            Arc::new(world.net(home))
        });
        (*latest, *clients) = (Arc::downgrade(&net), *clients + 1);
        SharedNet { net, addresses: world.home_hint(user).addresses }
    }
}

impl SharedNet {
    pub fn net_to(&self, address: &str) -> Option<&HttpNet> {
        self.addresses.iter().any(|it| it == address).then_some(&self.net)
    }
}
