//! What every part of a home stands on: its process, its place in its server, and the directory.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_machine::{Known, TenureId};
use guildhall_protocol::{Card, ChainPart, GroupId, PublicKey, Signed};
use guildhall_serving::Serving;
use parking_lot::RwLock;

use crate::Directory;

/// Which process of which server a home is. It holds no secret.
#[derive(Clone, Debug, PartialEq)]
pub struct Place {
    /// The server's key.
    pub server: PublicKey,
    /// Where its replicas call each other.
    pub replicas: Vec<String>,
    /// This one's index there. Fronts are numbered on from the last replica.
    pub replica: usize,
    /// The numbers of those replicas, as bits, unless this is a front. While they are being changed, its
    /// fellows may run with others.
    pub ranked: Option<u32>,
}

impl Place {
    /// That of the replica `own` among these, which are by number.
    pub fn of_replica(server: PublicKey, replicas: &BTreeMap<usize, String>, own: usize) -> Self {
        let ranked = Some(replicas.keys().map(|number| 1 << number).sum());
        Self {
            replica: replicas.range(..own).count(),
            ranked,
            ..Self::of_front(server, replicas, 0)
        }
    }

    /// That of a front of theirs.
    pub fn of_front(server: PublicKey, replicas: &BTreeMap<usize, String>, front: usize) -> Self {
        let replicas = Vec::from_iter(replicas.values().cloned());
        Self { server, replica: replicas.len() + front, replicas, ranked: None }
    }

    pub(crate) fn is_front(&self) -> bool {
        self.replica >= self.replicas.len()
    }

    /// The replica whose trunks carry `group` while all is well. It follows from keys, so nobody need
    /// agree on it. A handoff does not change it, so what that replica keeps and knows of the
    /// group's traffic is still in the right place.
    pub(crate) fn owner_of(&self, group: GroupId) -> u8 {
        (self.server.0[0] ^ group.0[1]) % self.replicas.len() as u8
    }
}

/// See the module.
pub(crate) struct Base {
    pub serving: Arc<Serving>,
    pub place: RwLock<Arc<Place>>,
    pub directory: Box<dyn Directory>,
}

impl Base {
    /// It changes with the server's replicas.
    pub fn place(&self) -> Arc<Place> {
        self.place.read().clone()
    }

    pub fn server(&self) -> PublicKey {
        self.place.read().server
    }

    /// The records after the first `had`, with the authority's card.
    pub fn chain_part(&self, known: &Known, had: u32) -> ChainPart {
        known.part(had, self.server(), || self.directory.card())
    }

    /// The rest of the chain, if the tenure is known to be over.
    pub fn chain_after(&self, id: TenureId) -> Option<ChainPart> {
        let known = self.directory.known(id.group)?;
        Some(self.chain_part(&known, known.records_of_past(id)?))
    }

    /// Files `card` with `group`, if it is the latest of that group's authority.
    pub fn learn_card(&self, group: GroupId, card: Signed<Card>) {
        self.directory
            .learn(group, &ChainPart { skipped: 0, records: Vec::new(), card: Some(card) });
    }
}
