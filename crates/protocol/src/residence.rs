//! The head of a user's key log: their latest key, and their home. The home keeps it, and each authority
//! of theirs follows it. Either part replaces all earlier ones, so nothing but the head is kept.

use serde::{Deserialize, Serialize};

use crate::{Certificate, Claim, Hash, Hint, PublicKey, SecretKey, Signature, Tag, hash};

/// A recovery key's word on which server, if any, is its user's home.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Residence {
    /// The highest counts.
    pub serial: u64,
    pub home: Option<Hint>,
    pub signature: Signature,
}

impl Residence {
    pub(crate) fn new(
        (user, recovery): (PublicKey, &SecretKey),
        serial: u64,
        home: Option<Hint>,
    ) -> Self {
        Self { signature: recovery.sign_digest(&digest(user, serial, &home)), serial, home }
    }

    /// Its signature, if it is to be one of `user`.
    pub fn claim(&self, user: PublicKey, recovery: PublicKey) -> Claim {
        let digest = digest(user, self.serial, &self.home);
        Claim { key: recovery, digest, signature: self.signature }
    }

    /// The home's key.
    pub fn server(&self) -> Option<PublicKey> {
        self.home.as_ref().map(|home| home.server)
    }

    /// Whether the home's addresses are.
    pub fn within_limits(&self) -> bool {
        self.home.iter().all(crate::binding::is_nameable)
    }
}

fn digest(user: PublicKey, serial: u64, home: &Option<Hint>) -> Hash {
    hash(Tag::Residence, &(user, serial, home))
}

/// See the module.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHead {
    pub certificate: Certificate,
    /// Absent until the user has replaced their key or changed their home.
    pub residence: Option<Residence>,
}

impl KeyHead {
    /// Its signatures, if it is to be that of `user`.
    pub fn claims(&self, user: PublicKey) -> Vec<Claim> {
        let residence = self.residence.iter().map(|it| it.claim(user, self.certificate.recovery));
        self.certificate.claims(user).into_iter().chain(residence).collect()
    }

    /// The later part of each. Both are by one recovery key.
    pub fn merged(self, other: Self) -> Self {
        let is_later = other.certificate.number > self.certificate.number;
        let residences = other.residence.into_iter().chain(self.residence);
        Self {
            certificate: if is_later { other.certificate } else { self.certificate },
            residence: residences.max_by_key(|it| it.serial),
        }
    }
}

/// What a home tells every authority that asks, of a user whose head is not their first. It names the
/// user only to someone who knows their id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChange {
    /// See [`crate::path_start`].
    pub user: [u8; 8],
    /// That of their key.
    pub number: u32,
    /// Whether their home is now another, or none.
    pub has_left: bool,
}

impl KeyChange {
    /// Whether it is news where the user has that home, and the key with this `number`.
    pub fn outdates(&self, number: u32) -> bool {
        self.has_left || self.number > number
    }

    /// The sum of these tells two sets of changes apart.
    pub fn digest(&self) -> u64 {
        u64::from_le_bytes(hash(Tag::Server, &("key change", self)).0.as_chunks().0[0])
    }
}
