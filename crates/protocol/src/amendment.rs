//! Who may continue a group whose authority is lost, and the records that change it.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::{GroupId, Hash, PublicKey, SecretKey, Signature, Signed, Tag, hash};

/// The version of a [`crate::Charter`] that also gives the standing order.
pub const STANDING_CHARTER_VERSION: u8 = 2;

/// What a chain's owners have provided for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Provisions {
    /// The key that signs for the owner in the chain: their first, or their recovery key.
    pub owner_key: PublicKey,
    /// Whether the last tenure's server may declare a loss by itself, while there is no standby.
    pub has_standing_order: bool,
    /// The server that keeps a copy, from which the owner can have the group rescued.
    pub standby: Option<PublicKey>,
}

/// A change to the [`Provisions`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Provision {
    /// Gives the standing order, or withdraws it.
    StandingOrder(bool),
    /// Names the standby, or dismisses it.
    Standby(Option<PublicKey>),
    /// Makes this key sign for the owner, until ownership passes.
    OwnerKey(PublicKey),
    /// Of a later release. This is how a chain gains a field.
    Later(crate::ShortExtension<64>),
}

impl Provision {
    /// The server that it names, which must consent. A recovery key need not, or no group could be
    /// founded without the phrase.
    pub fn named(self) -> Option<PublicKey> {
        match self {
            Self::StandingOrder(_) | Self::OwnerKey(_) | Self::Later(_) => None,
            Self::Standby(server) => server,
        }
    }
}

impl Provisions {
    pub(crate) fn amend(&mut self, change: Provision) {
        match change {
            Provision::StandingOrder(is_given) => self.has_standing_order = is_given,
            Provision::Standby(server) => self.standby = server,
            Provision::OwnerKey(key) => self.owner_key = key,
            Provision::Later(_) => {}
        }
    }
}

/// An owner's word that `change` holds from the record after `previous`.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amendment {
    pub version: u8,
    pub group: GroupId,
    pub previous: Hash,
    pub change: Provision,
}

tagged!(Amendment => Amendment);

impl Signed<Amendment> {
    /// The signature of the key that it [names](Provision::named).
    pub fn consent(&self, named: &SecretKey) -> Signature {
        named.sign_digest(&hash(Tag::Consent, self))
    }
}
