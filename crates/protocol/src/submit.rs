//! Entries to commit. A relay passes them on together, and cannot reorder them.
//!
//! An entry lands wherever its signature is shown. So all signatures but the first are encrypted to
//! the tenure's key, with the hash of the rest of the request. A relay learns each from the stream,
//! by when the entries before it have been judged.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::{
    Addressed, Extensions, GroupId, Hash, Hint, Nonce, Parcel, PublicKey, SecretKey, Signature,
    Tagged, decode, encode,
};

/// Entries of any authors, each judged on its own and in order. They need no further signature.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submit {
    pub group: GroupId,
    pub tenure: u32,
    /// As [`crate::Ask::record`], but it may always be left out.
    pub record: Option<Hash>,
    pub nonce: Nonce,
    pub entries: Vec<Addressed>,
    /// As [`crate::Open::home`].
    pub home: Option<Hint>,
    /// As [`crate::Open::proof`].
    pub proof: Option<Box<crate::HomeProof>>,
    /// See [`Submit::sealed`].
    pub sealed: Option<Box<SealedSignatures>>,
    /// What later releases add.
    pub extensions: Extensions,
}

tagged!(Submit => Submit);

/// The signatures that a [`Submit`] leaves blank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedSignatures {
    /// A key that is made for this request.
    from: PublicKey,
    parcel: Parcel,
}

impl Submit {
    /// This request, as a relay may see it on its way to the tenure with the key `to`.
    pub fn sealed(mut self, to: PublicKey, random: [u8; 32]) -> Self {
        if self.entries.len() < 2 {
            return self;
        }
        let later = self.entries[1..].iter_mut().map(|it| &mut it.entry.signature);
        let later = Vec::from_iter(later.map(|it| std::mem::replace(it, Signature([0; 64]))));
        let from = SecretKey::from_seed(random);
        match Parcel::pack(&encode(&(self.digest(), later)), 0, (&from, to), self.nonce) {
            Some(parcel) => {
                self.sealed = Some(Box::new(SealedSignatures { from: from.public(), parcel }))
            }
            None => self.entries.truncate(1),
        }
        self
    }

    /// The request as its sender wrote it. If it was sealed to another tenure, or changed on the way,
    /// only its first entry is left.
    pub fn opened(mut self, key: &SecretKey) -> Self {
        let Some(sealed) = self.sealed.take() else { return self };
        let content = sealed.parcel.open(sealed.from, key);
        let content = content.and_then(|it| decode::<(Hash, Vec<Signature>)>(&it).ok());
        match content.filter(|(digest, _)| *digest == self.digest()) {
            Some((_, later)) => {
                let blank = self.entries.iter_mut().skip(1);
                blank.zip(later).for_each(|(it, signature)| it.entry.signature = signature);
            }
            None => self.entries.truncate(1),
        }
        self
    }

    /// Whether this release's authority can judge it.
    pub fn is_supported(&self) -> bool {
        !self.extensions.has_critical() && !self.entries.iter().any(|it| it.entry.is_later())
    }
}
