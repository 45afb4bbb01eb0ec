//! Who may continue a group whose authority is lost, and the records that change it.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::{
    Chain, GroupId, Hash, PublicKey, RECORD_VERSION, Record, SecretKey, Signature, Signed, Tag,
    Tagged, hash,
};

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

impl Record {
    /// The record of `amendment`, witnessed by `tenure`.
    pub fn amendment(
        amendment: Signed<Amendment>,
        consent: Option<Signature>,
        tenure: &SecretKey,
    ) -> Self {
        let witness = tenure.sign_digest(&hash(Tag::AmendmentWitness, &(&amendment, consent)));
        Self::Amendment { amendment, consent, witness }
    }
}

impl Chain {
    /// Whether a record has named `server` as the standby.
    pub fn has_had_standby(&self, server: PublicKey) -> bool {
        self.records().iter().any(|record| record.standby() == Some(Some(server)))
    }

    /// Whether a record has named any.
    pub fn has_had_any_standby(&self) -> bool {
        self.records().iter().any(|record| record.standby().is_some())
    }

    /// The hash of the record since which the standby has been that, if there is one.
    pub fn appointment(&self) -> Option<Hash> {
        let standby = self.provisions().standby?;
        let has_ended = |record: &&Record| match record {
            Record::Loss(_) => true,
            Record::Handoff(handoff) => handoff.succession.value.order.value.server == standby,
            _ => record.standby().is_some_and(|it| it != Some(standby)),
        };
        let since = self.records().iter().rev().take_while(|it| !has_ended(it));
        since.filter(|it| it.standby().is_some()).last().map(Tagged::digest)
    }

    /// Whether `server` is the standby, or was that until a loss, and so may have what that has lost.
    pub(crate) fn has_undismissed_standby(&self, server: PublicKey) -> bool {
        let mut runs = self.records().split(|record| matches!(record, Record::Loss(_)));
        runs.any(|run| run.iter().rev().find_map(Record::standby) == Some(Some(server)))
    }

    /// The amendment that would make `change` next.
    pub fn amendment(&self, change: Provision) -> Amendment {
        Amendment { version: RECORD_VERSION, group: self.group(), previous: self.last(), change }
    }
}

impl Record {
    /// What it sets the standby to, if it sets that.
    fn standby(&self) -> Option<Option<PublicKey>> {
        let Self::Amendment { amendment, .. } = self else { return None };
        let Provision::Standby(server) = amendment.value.change else { return None };
        Some(server)
    }
}
