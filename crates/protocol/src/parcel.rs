//! What is carried between the two servers of a handoff, when they cannot talk after the release.
//!
//! It names every circle, so it is encrypted from one tenure key to the other, and filled up to a
//! fixed size.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use curve25519_dalek::edwards::CompressedEdwardsY;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha512};

use crate::codec::tagged;
use crate::{GroupId, PublicKey, SecretKey, Tag, hash};

/// A carrier's call at one of the two servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The server that is called.
    pub server: PublicKey,
    /// The group.
    pub group: GroupId,
    /// That server's tenure: the one that has ended, or the one that is to begin.
    pub tenure: u32,
    /// From the other server. The first call brings none.
    pub parcel: Option<Parcel>,
    /// The first key of a member, or an invite's, which signs. Such a carrier begins at the source. Without
    /// one it is the owner key, and she begins at the target.
    pub member: Option<PublicKey>,
}

tagged!(Delivery => Delivery);

/// Bytes that only one key can have packed, and only one other can open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    salt: [u8; 16],
    bytes: Bytes,
}

impl Parcel {
    /// Any `content` of up to `size` bytes makes a parcel of the same length. `salt` must be random.
    /// `None` if `to` is no key.
    pub fn pack(
        content: &[u8],
        size: usize,
        (from, to): (&SecretKey, PublicKey),
        salt: [u8; 16],
    ) -> Option<Self> {
        let mut bytes = [&u32::try_from(content.len()).ok()?.to_le_bytes(), content].concat();
        bytes.resize(size_of::<u32>() + size.max(content.len()), 0);
        let (key, nonce) = cipher(from, to, to, salt)?;
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes).ok()?;
        Some(Self { salt, bytes: bytes.into() })
    }

    /// The content, if `from` packed it for `to`.
    pub fn open(&self, from: PublicKey, to: &SecretKey) -> Option<Vec<u8>> {
        let (key, nonce) = cipher(to, from, to.public(), self.salt)?;
        let mut bytes = self.bytes.to_vec();
        let opened = key.open_in_place(nonce, Aad::empty(), &mut bytes).ok()?;
        let (length, rest) = opened.split_first_chunk()?;
        Some(rest.get(..u32::from_le_bytes(*length) as usize)?.to_vec())
    }
}

/// X25519 between two Ed25519 keys. Each parcel has a key of its own, so the nonce is constant.
fn cipher(
    own: &SecretKey,
    other: PublicKey,
    receiver: PublicKey,
    salt: [u8; 16],
) -> Option<(LessSafeKey, Nonce)> {
    let point = CompressedEdwardsY(other.0).decompress().filter(|it| !it.is_small_order())?;
    let shared = point.to_montgomery().mul_clamped(*Sha512::digest(own.seed()).first_chunk()?);
    let secret = hash(Tag::Server, &("parcel", shared.0, receiver, salt));
    let key = UnboundKey::new(&CHACHA20_POLY1305, &secret.0).ok()?;
    Some((LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_receiver_opens_a_parcel_and_its_length_says_nothing() {
        let [from, to, other] = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
        let pack =
            |content: &[u8]| Parcel::pack(content, 64, (&from, to.public()), [7; 16]).unwrap();
        let parcel = pack(b"secret");
        assert_eq!(parcel.open(from.public(), &to).unwrap(), b"secret");
        assert_eq!(parcel.bytes.len(), pack(&[0; 64]).bytes.len());
        assert!(!parcel.bytes.windows(6).any(|it| it == b"secret"));
        for (from, to) in [(&from, &other), (&other, &to), (&to, &from)] {
            assert_eq!(parcel.open(from.public(), to), None);
        }
        let cut = Parcel { bytes: parcel.bytes.slice(1..), ..parcel };
        assert_eq!(cut.open(from.public(), &to), None);
        assert_eq!(Parcel::pack(b"", 0, (&from, PublicKey::ZERO), [7; 16]), None);
    }
}
