//! Where each process listens.
//!
//! Each replica has a loopback address of its own. So a relay can tell its callers apart, and no
//! outgoing connection can take a killed replica's port.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;

use crate::plan::{Plan, ServerNumber};
use crate::scenario::FaultKind;

/// Below the range from which the system picks outgoing ports.
const FIRST_PORT: u16 = 17_400;
const PORTS_PER_BLOCK: u16 = 4;
const BLOCKS: std::ops::Range<u8> = 16..250;
/// Hosts 0 and 1 of a block are the lab's own.
const FIRST_HOST: usize = 2;
/// Past the first three replicas of the most servers that a scenario may have.
const FIRST_EXTRA_HOST: usize = 1 << 15;
/// No server has more replicas.
const FIRST_FRONT: usize = 8;

/// One process of one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    pub server: ServerNumber,
    /// Fronts are numbered after all possible replicas.
    pub replica: usize,
}

impl ReplicaId {
    /// A server's fronts.
    pub fn fronts(plan: &Plan, server: ServerNumber) -> impl Iterator<Item = Self> + use<> {
        (0..plan.federation.servers[server].fronts)
            .map(move |front| Self { server, replica: FIRST_FRONT + front })
    }

    /// Its number among its server's fronts, if it is one.
    pub fn front(self) -> Option<usize> {
        self.replica.checked_sub(FIRST_FRONT)
    }

    /// What `guildhall serve` calls it.
    pub fn role(self) -> (&'static str, usize) {
        self.front().map_or(("replica", self.replica), |front| ("front", front))
    }
}

/// The addresses of one run: `127.BLOCK.0.0/16`.
pub struct Addresses {
    pub block: u8,
    /// Other servers reach each replica through a relay.
    pub relayed: bool,
    /// Bound and never listening: it claims the block, and refuses connections. Of the processes
    /// of one machine, only the one that runs the servers has it.
    claim: Option<TcpSocket>,
    spread: Option<Spread>,
    /// All but each server's first three replicas, in the order of their loopback addresses.
    extras: Vec<ReplicaId>,
}

/// The addresses of a run on many machines.
pub struct Spread {
    /// The first of each replica's three ports.
    pub replicas: HashMap<ReplicaId, SocketAddr>,
    /// A free port of this machine.
    pub own: SocketAddr,
}

impl Addresses {
    /// Claims the first block that no other run holds.
    pub fn claim(plan: &Plan) -> io::Result<Self> {
        for block in BLOCKS {
            let (addresses, claim) = (Self::within(plan, block), TcpSocket::new_v4()?);
            if claim.bind(addresses.dead()).is_ok() {
                return Ok(Self { claim: Some(claim), ..addresses });
            }
        }
        Err(io::Error::other("no block of loopback addresses is free"))
    }

    /// Those of a block that another process has claimed.
    pub fn within(plan: &Plan, block: u8) -> Self {
        let scenario = &plan.scenario;
        let partitions = scenario.faults.iter().any(|fault| fault.kind == FaultKind::Partition);
        let servers = 0..plan.federation.servers.len();
        let extras = servers.flat_map(|server| {
            let later = 3..plan.federation.servers[server].replicas();
            later
                .map(move |replica| ReplicaId { server, replica })
                .chain(ReplicaId::fronts(plan, server))
        });
        Self {
            block,
            relayed: partitions || scenario.network.is_some(),
            claim: None,
            spread: None,
            extras: extras.collect(),
        }
    }

    /// Claims this machine's part of `spread`, if this is its first process.
    pub fn spread(spread: Spread, is_first: bool) -> io::Result<Self> {
        let claim = is_first.then(TcpSocket::new_v4).transpose()?;
        claim.iter().try_for_each(|claim| claim.bind(spread.own))?;
        Ok(Self { block: 0, relayed: false, claim, spread: Some(spread), extras: Vec::new() })
    }

    pub fn is_spread(&self) -> bool {
        self.spread.is_some()
    }

    /// Whether another process runs this machine's servers.
    pub fn is_elsewhere(&self) -> bool {
        self.claim.is_none()
    }

    fn at(&self, host: usize, port: u16) -> SocketAddr {
        let [high, low] = (host as u16).to_be_bytes();
        let port = FIRST_PORT + u16::from(self.block) * PORTS_PER_BLOCK + port;
        (Ipv4Addr::new(127, self.block, high, low), port).into()
    }

    fn of(&self, id: ReplicaId, port: u16) -> SocketAddr {
        match self.spread.as_ref().map(|spread| spread.replicas[&id]) {
            Some(first) => SocketAddr::new(first.ip(), first.port() + port),
            None => match self.extras.iter().position(|extra| *extra == id) {
                Some(index) => self.at(FIRST_EXTRA_HOST + index, port),
                None => self.at(FIRST_HOST + id.server * 3 + id.replica, port),
            },
        }
    }

    /// Where the replica itself listens. Its own connections come from the same IP address.
    pub fn listen(&self, id: ReplicaId) -> SocketAddr {
        self.of(id, 0)
    }

    /// What cards and fellow replicas name.
    pub fn public(&self, id: ReplicaId) -> SocketAddr {
        self.of(id, self.relayed.into())
    }

    pub fn operator(&self, id: ReplicaId) -> SocketAddr {
        self.of(id, 2)
    }

    /// Refuses every connection.
    pub fn dead(&self) -> SocketAddr {
        self.spread.as_ref().map_or_else(|| self.at(1, 3), |spread| spread.own)
    }

    /// The UDP address of one of the lab's processes on one machine.
    pub fn beacon(&self, process: usize) -> SocketAddr {
        self.at(1, process as u16)
    }

    /// For a mock to bind: the lab's own address, with any free port.
    pub fn mock(&self) -> SocketAddr {
        SocketAddr::new(self.dead().ip(), 0)
    }

    /// The replica that has this IP address.
    pub fn owner(&self, address: IpAddr) -> Option<ReplicaId> {
        let IpAddr::V4(address) = address else { return None };
        let [127, block, high, low] = address.octets() else { return None };
        let host = usize::from(u16::from_be_bytes([high, low]));
        let index =
            host.checked_sub(FIRST_HOST).filter(|_| block == self.block && !self.is_spread())?;
        match host.checked_sub(FIRST_EXTRA_HOST) {
            Some(extra) => self.extras.get(extra).copied(),
            None => Some(ReplicaId { server: index / 3, replica: index % 3 }),
        }
    }
}

impl std::fmt::Display for ReplicaId {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (role, number) = self.role();
        write!(out, "{role} {number} of server:{}", self.server + 1)
    }
}
