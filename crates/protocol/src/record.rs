//! The records of an authority [chain](crate::Chain), as they are signed and sent.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::{
    Amendment, Card, Extension, GroupId, Hash, Loss, Overruling, Provision, PublicKey, Salt,
    SecretKey, Settlement, ShortExtension, Signature, Signed, Tag, Tagged, hash,
};

/// The format of chain records. It is not the streams': a new kind of record is a new variant.
pub const RECORD_VERSION: u8 = 1;

/// An owner's request that `server` found a group. Its version is [`RECORD_VERSION`] or
/// [`crate::STANDING_CHARTER_VERSION`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub version: u8,
    pub owner: PublicKey,
    pub server: PublicKey,
    pub salt: Salt,
}

/// The first record. The group's id is its hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// Signed by the owner.
    pub charter: Signed<Charter>,
    /// The key of tenure 0.
    pub key: PublicKey,
    /// The server's signature over the charter and the key.
    pub signature: Signature,
}

impl Genesis {
    /// The server's answer to `charter`.
    pub fn sign(charter: Signed<Charter>, key: PublicKey, server: &SecretKey) -> Self {
        Self { signature: server.sign_digest(&hash(Tag::Founding, &(&charter, key))), charter, key }
    }
}

/// An owner's order that `server` govern `tenure`. It follows the record `previous`.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub version: u8,
    pub group: GroupId,
    pub previous: Hash,
    pub tenure: u32,
    pub server: PublicKey,
}

/// The incoming server's acceptance of an order, with the key that it made for the tenure.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub order: Signed<Order>,
    pub key: PublicKey,
}

/// The record that begins a new tenure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handoff {
    /// Signed by the incoming server.
    pub succession: Signed<Succession>,
    /// The outgoing tenure's signature, which is the release.
    pub release: Signature,
}

impl Handoff {
    /// Releases the group. Whoever holds the result can prove that `outgoing` has ended.
    pub fn release(succession: Signed<Succession>, outgoing: &SecretKey) -> Self {
        Self { release: outgoing.sign_digest(&hash(Tag::Release, &succession)), succession }
    }
}

/// An owner's word that `owner` takes over. It follows the record `previous`.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerChange {
    pub version: u8,
    pub group: GroupId,
    pub previous: Hash,
    pub owner: PublicKey,
}

/// One link of the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// See [`Genesis`].
    Genesis(Genesis),
    /// See [`Handoff`].
    Handoff(Handoff),
    /// A change of owner. The tenure signs too, so that a former owner cannot fork the chain.
    Owner {
        /// Signed by the outgoing owner.
        change: Signed<OwnerChange>,
        /// The current tenure's signature.
        witness: Signature,
    },
    /// Begins a tenure with no release. Signed by the server that it names.
    Loss(Signed<Loss>),
    /// A change to the [`crate::Provisions`].
    Amendment {
        /// Signed by the owner.
        amendment: Signed<Amendment>,
        /// By the key that the change names, if any.
        consent: Option<Signature>,
        /// The current tenure's signature.
        witness: Signature,
    },
    /// Of a later release. It comes only after a [provision](crate::Provision::Later) that must be
    /// understood, whose signatures any release can check.
    Later(Extension),
}

tagged!(Charter => Charter, Order => Order, Succession => Succession, OwnerChange => OwnerChange,
    Record => Record);

impl Record {
    /// The record of `change`, witnessed by `tenure`.
    pub fn owner(change: Signed<OwnerChange>, tenure: &SecretKey) -> Self {
        Self::Owner { witness: tenure.sign_digest(&hash(Tag::Witness, &change)), change }
    }

    /// The record of `amendment`, witnessed by `tenure`.
    pub fn amendment(
        amendment: Signed<Amendment>,
        consent: Option<Signature>,
        tenure: &SecretKey,
    ) -> Self {
        let witness = tenure.sign_digest(&hash(Tag::AmendmentWitness, &(&amendment, consent)));
        Self::Amendment { amendment, consent, witness }
    }

    /// What it sets the standby to, if it sets that.
    pub(crate) fn standby(&self) -> Option<Option<PublicKey>> {
        let Self::Amendment { amendment, .. } = self else { return None };
        let Provision::Standby(server) = amendment.value.change else { return None };
        Some(server)
    }

    /// Whether no owner has signed for it.
    pub(crate) fn is_weak(&self) -> bool {
        matches!(self, Self::Loss(loss) if loss.value.order.is_none())
    }

    /// Whether two records that follow the same one show that its tenure signed twice.
    pub(crate) fn accuse_tenure([first, second]: &[Self; 2]) -> bool {
        first != second && ![first, second].iter().any(|record| matches!(record, Self::Loss(_)))
    }

    pub(crate) fn previous(&self) -> Option<Hash> {
        match self {
            Self::Genesis(_) | Self::Later(_) => None,
            Self::Handoff(handoff) => Some(handoff.succession.value.order.value.previous),
            Self::Owner { change, .. } => Some(change.value.previous),
            Self::Loss(loss) => Some(loss.value.previous),
            Self::Amendment { amendment, .. } => Some(amendment.value.previous),
        }
    }

    pub(crate) fn overruling(&self) -> Option<&Overruling> {
        let Self::Loss(loss) = self else { return None };
        loss.value.order.as_ref()?.value.overrules.as_deref()
    }

    /// The hash of what an owner has signed for it. One order can make any number of records.
    pub(crate) fn order(&self) -> Option<Hash> {
        Some(match self {
            Self::Genesis(genesis) => genesis.charter.value.digest(),
            Self::Handoff(handoff) => handoff.succession.value.order.value.digest(),
            Self::Owner { change, .. } => change.value.digest(),
            Self::Loss(loss) => loss.value.order.as_ref()?.value.digest(),
            Self::Amendment { amendment, .. } => amendment.value.digest(),
            Self::Later(_) => return None,
        })
    }

    /// The keys that it makes the owner key, in turn.
    pub(crate) fn owner_keys(&self) -> Vec<PublicKey> {
        match self {
            Self::Genesis(genesis) => vec![genesis.charter.value.owner],
            Self::Handoff(_) | Self::Later(_) => Vec::new(),
            Self::Owner { change, .. } => vec![change.value.owner],
            Self::Loss(_) => match self.settlement() {
                Some(settlement) => settlement.owner_keys.clone(),
                None => Vec::from_iter(self.overruling().map(|it| it.owner_key)),
            },
            Self::Amendment { amendment, .. } => match amendment.value.change {
                Provision::OwnerKey(key) => vec![key],
                _ => Vec::new(),
            },
        }
    }

    pub(crate) fn later_provision(&self) -> Option<ShortExtension<64>> {
        let Self::Amendment { amendment, .. } = self else { return None };
        if let Provision::Later(it) = amendment.value.change { Some(it) } else { None }
    }

    /// What it settles, if anything.
    pub fn settlement(&self) -> Option<&Settlement> {
        let Self::Loss(loss) = self else { return None };
        loss.value.order.as_ref()?.value.settles.as_deref()
    }
}

/// The end of a chain as a source knows it. Unverified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainPart {
    /// How many records come before `records`.
    pub skipped: u32,
    /// The rest.
    pub records: Vec<Record>,
    /// The last tenure's server.
    pub card: Option<Signed<Card>>,
}
