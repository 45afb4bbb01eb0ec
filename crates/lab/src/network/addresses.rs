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

/// One process of one server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    pub server: ServerNumber,
    pub replica: usize,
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
        Self { block, relayed: partitions || scenario.network.is_some(), claim: None, spread: None }
    }

    /// Claims this machine's part of `spread`.
    pub fn spread(spread: Spread) -> io::Result<Self> {
        let claim = TcpSocket::new_v4()?;
        claim.bind(spread.own)?;
        Ok(Self { block: 0, relayed: false, claim: Some(claim), spread: Some(spread) })
    }

    pub fn is_spread(&self) -> bool {
        self.spread.is_some()
    }

    /// Whether another process runs this machine's servers.
    pub fn is_elsewhere(&self) -> bool {
        self.claim.is_none()
    }

    /// Whether this process runs a replica of `server`.
    pub fn is_here(&self, server: ServerNumber) -> bool {
        !self.is_elsewhere()
            && self.spread.as_ref().is_none_or(|Spread { replicas, own }| {
                let places =
                    (0..3).filter_map(|replica| replicas.get(&ReplicaId { server, replica }));
                places.into_iter().any(|place| place.ip() == own.ip())
            })
    }

    fn at(&self, host: usize, port: u16) -> SocketAddr {
        let [high, low] = (host as u16).to_be_bytes();
        let port = FIRST_PORT + u16::from(self.block) * PORTS_PER_BLOCK + port;
        (Ipv4Addr::new(127, self.block, high, low), port).into()
    }

    fn of(&self, id: ReplicaId, port: u16) -> SocketAddr {
        match self.spread.as_ref().map(|spread| spread.replicas[&id]) {
            Some(first) => SocketAddr::new(first.ip(), first.port() + port),
            None => self.at(FIRST_HOST + id.server * 3 + id.replica, port),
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
        let index = usize::from(u16::from_be_bytes([high, low])).checked_sub(FIRST_HOST)?;
        (block == self.block && !self.is_spread())
            .then_some(ReplicaId { server: index / 3, replica: index % 3 })
    }
}

impl std::fmt::Display for ReplicaId {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "replica {} of server:{}", self.replica, self.server + 1)
    }
}
