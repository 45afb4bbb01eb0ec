//! What lets a key in: an invite's signature over it. With a deadline that is a *pass*, which whoever
//! holds the invite's secret gives out in place of the secret.

use serde::{Deserialize, Serialize};

use crate::limits::{ENTRIES_MAX, PASS_S_MAX};
use crate::{
    Claim, GroupId, Meter, PublicKey, SecretKey, Signature, StreamId, Tag, Time, bounded, hash,
};

/// An invite's word that one user may join one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The invite's public half.
    pub invite: PublicKey,
    /// Its signature.
    pub proof: Signature,
    /// A pass admits once, and until this time.
    pub pass: Option<Time>,
}

/// What a link has in place of its invites' secrets, if it is for one user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// Whom it admits.
    pub user: PublicKey,
    /// The last time at which it does, by the authority's clock.
    pub until: Time,
    /// For each stream, the invite and its signature.
    #[serde(deserialize_with = "bounded::list::<ENTRIES_MAX, _, _>")]
    pub proofs: Vec<PassProof>,
}

/// A [`Pass`] to one stream.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassProof {
    pub stream: StreamId,
    pub invite: PublicKey,
    pub proof: Signature,
}

type Door = (GroupId, StreamId, PublicKey);

fn digest(door: Door, pass: Option<Time>) -> crate::Hash {
    pass.map_or_else(|| hash(Tag::Admission, &door), |until| hash(Tag::Pass, &(door, until)))
}

impl Admission {
    /// By `invite`, for this group, stream and user.
    pub fn sign(invite: &SecretKey, door: Door, pass: Option<Time>) -> Self {
        Self { invite: invite.public(), proof: invite.sign_digest(&digest(door, pass)), pass }
    }

    /// What must hold for it to be for this group, stream and user.
    pub fn claim(&self, door: Door) -> Claim {
        Claim { key: self.invite, digest: digest(door, self.pass), signature: self.proof }
    }

    /// Runs from the use of a pass until it ends.
    pub(crate) fn meter(&self, user: PublicKey) -> Option<Meter> {
        Some(Meter::Pass(hash(Tag::Pass, &(self.invite, user)), self.pass?))
    }
}

pub(crate) fn is_within_pass(time: Time, until: Time) -> bool {
    until.checked_sub(time).is_some_and(|left_s| left_s <= PASS_S_MAX)
}
