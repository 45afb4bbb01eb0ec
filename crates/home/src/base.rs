//! What every part of a home stands on: its process, its place in its server, and the directory.

use std::sync::Arc;

use guildhall_machine::{Known, TenureId};
use guildhall_protocol::{Card, ChainPart, GroupId, Hint, PublicKey, Signed};
use guildhall_serving::Serving;

use crate::Directory;

/// Which process of which server a home is. It holds no secret.
#[derive(Clone, Debug)]
pub struct Place {
    /// The server's key, and where its users call it.
    pub hint: Hint,
    /// Where its replicas call each other.
    pub replicas: Vec<String>,
    /// This one's index there. Fronts are numbered on from the last replica.
    pub replica: usize,
    /// The numbers of those replicas, as bits, unless this is a front. While they are being changed, its
    /// fellows may run with others.
    pub ranked: Option<u32>,
}

impl Place {
    pub(crate) fn is_front(&self) -> bool {
        self.replica >= self.replicas.len()
    }

    /// The replica whose trunks carry `group` while all is well. It follows from keys, so nobody need
    /// agree on it. A handoff does not change it, so what that replica keeps and knows of the
    /// group's traffic is still in the right place.
    pub(crate) fn owner_of(&self, group: GroupId) -> u8 {
        (self.hint.server.0[0] ^ group.0[1]) % self.replicas.len() as u8
    }
}

/// See the module.
pub(crate) struct Base {
    pub serving: Arc<Serving>,
    pub place: Place,
    pub directory: Box<dyn Directory>,
}

impl Base {
    pub fn server(&self) -> PublicKey {
        self.place.hint.server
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
