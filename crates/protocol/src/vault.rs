//! What a home keeps so that a user's phrase brings back their keys and their groups.

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Certificate, GroupId, Hint, PublicKey, SecretKey, Tag, decode, encode, hash};

/// One thing that a new device needs.
#[allow(missing_docs)]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// The user's first key, if it is older than their phrase.
    First(SecretKey),
    /// A group that the user is or was in, and who may know where it is.
    Group { id: GroupId, hints: Vec<Hint> },
}

/// A [`Note`] that only the phrase opens, and the key that wrote it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sealed {
    /// Of the signing key that sealed it, or `None` for the recovery key.
    pub number: Option<u32>,
    /// The ciphertext and its tag.
    pub bytes: Bytes,
}

/// GCM-SIV is safe with one nonce. Equal notes are then equal bytes, which a home keeps once.
fn cipher(key: &SecretKey) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_256_GCM_SIV, &hash(Tag::SealingKey, key.seed()).0);
    (LessSafeKey::new(key.expect("a hash has 32 bytes")), Nonce::assume_unique_for_key([0; 12]))
}

impl Note {
    pub(crate) fn seal(&self, number: Option<u32>, key: &SecretKey) -> Sealed {
        let ((cipher, nonce), mut bytes) = (cipher(key), encode(self));
        cipher.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).expect("a note is short");
        Sealed { number, bytes: bytes.into() }
    }
}

impl Sealed {
    pub(crate) fn open(&self, key: &SecretKey) -> Option<Note> {
        let ((cipher, nonce), mut bytes) = (cipher(key), self.bytes.to_vec());
        decode(cipher.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?).ok()
    }
}

/// See the module.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vault {
    /// Whose it is.
    pub user: PublicKey,
    /// The one with the highest number.
    pub certificate: Certificate,
    /// A signing key only adds to them, so a thief cannot make the user forget a group.
    pub notes: Vec<Sealed>,
    /// The groups that knew the user before that certificate. The home submits it to each of their
    /// tenures, so these it must be able to read.
    pub groups: Vec<GroupId>,
}
