//! Ed25519 under one validity rule: ZIP-215, with small-order public keys refused.

use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use aws_lc_rs::aead::{AES_256_GCM_SIV, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_zebra::{VerificationKeyBytes, batch};
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Hash, ParseIdError, PublicKey, Signature, Tag, Tagged, bound_key, hash};

/// Keeps these signatures apart from any other use of a key, such as a TLS handshake.
const PREFIX: &[u8; 10] = b"guildhall\0";

fn message(digest: &Hash) -> [u8; 42] {
    let mut message = [0; 42];
    message[..10].copy_from_slice(PREFIX);
    message[10..].copy_from_slice(&digest.0);
    message
}

/// Comes before the scalar of a [bound](crate::Binding) id's first key, which has no seed.
const BOUND: &str = "bound:";

/// A signing key. It serializes as its seed.
#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    public: PublicKey,
    /// Without it, `seed` is a bound id's scalar.
    pair: Option<Arc<Ed25519KeyPair>>,
}

impl SecretKey {
    /// The key made from 32 secret random bytes.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        let public = pair.public_key().as_ref().try_into().expect("a public key has 32 bytes");
        Self { seed, public: PublicKey(public), pair: Some(Arc::new(pair)) }
    }

    pub(crate) fn from_scalar(scalar: Scalar) -> Self {
        Self { seed: scalar.to_bytes(), public: bound_key::id_of(&scalar), pair: None }
    }

    /// What a key's file holds.
    pub fn to_text(&self) -> String {
        format!("{}{}", if self.pair.is_some() { "" } else { BOUND }, Hash(self.seed))
    }

    /// The secret bytes.
    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// Signs a tagged hash. The same digest always gives the same signature.
    pub fn sign_digest(&self, digest: &Hash) -> Signature {
        let Some(pair) = &self.pair else {
            let scalar = Scalar::from_bytes_mod_order(self.seed);
            return bound_key::sign(&scalar, self.public, &message(digest));
        };
        let signature = pair.sign(&message(digest));
        Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"))
    }

    /// Signs `value`.
    pub fn sign<T: Tagged>(&self, value: T) -> Signed<T> {
        Signed { signature: self.sign_digest(&value.digest()), value }
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey({:?})", self.public)
    }
}

impl Serialize for SecretKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match (serializer.is_human_readable(), &self.pair) {
            (true, _) => self.to_text().serialize(serializer),
            (false, Some(_)) => Hash(self.seed).serialize(serializer),
            (false, None) => Err(serde::ser::Error::custom("a bound key has no seed")),
        }
    }
}

impl<'de> Deserialize<'de> for SecretKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom),
            false => Ok(Self::from_seed(Hash::deserialize(deserializer)?.0)),
        }
    }
}

impl FromStr for SecretKey {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        Ok(match text.split_once(BOUND) {
            Some((_, it)) => Self::from_scalar(Scalar::from_bytes_mod_order(it.parse::<Hash>()?.0)),
            None => Self::from_seed(text.parse::<Hash>()?.0),
        })
    }
}

/// A value and a signature that has not been checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    /// What was signed.
    pub value: T,
    /// The signature over the value's tagged hash.
    pub signature: Signature,
}

impl<T: Tagged> Signed<T> {
    /// The claim that `key` made this signature.
    pub fn claim(&self, key: PublicKey) -> Claim {
        Claim { key, digest: self.value.digest(), signature: self.signature }
    }
}

/// The claim that `key` signed `digest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct Claim {
    /// The supposed signer.
    pub key: PublicKey,
    /// The tagged hash.
    pub digest: Hash,
    /// The signature.
    pub signature: Signature,
}

impl Claim {
    /// Whether the signature is valid.
    pub fn holds(&self) -> bool {
        // AWS-LC is faster alone, and accepts a subset of what ZIP-215 does.
        let strict = UnparsedPublicKey::new(&ED25519, &self.key.0);
        !has_small_order(&self.key)
            && (strict.verify(&message(&self.digest), &self.signature.0).is_ok()
                || self.item().verify_single().is_ok())
    }

    /// Whether every signature is valid. Checking many at once is two to three times faster.
    pub fn all_hold(claims: &[Self]) -> bool {
        if claims.len() < 2 {
            return claims.iter().all(Self::holds);
        }
        if claims.iter().any(|claim| has_small_order(&claim.key)) {
            return false;
        }
        let mut verifier = batch::Verifier::new();
        claims.iter().for_each(|claim| verifier.queue(claim.item()));
        // Coefficients drawn from a hash of the whole batch cannot be steered by its signers.
        verifier.verify(ChaCha12Rng::from_seed(hash(Tag::Batch, claims).0)).is_ok()
    }

    fn item(&self) -> batch::Item {
        let signature = ed25519_zebra::Signature::from_bytes(&self.signature.0);
        (VerificationKeyBytes::from(self.key.0), signature, &message(&self.digest)).into()
    }
}

/// Anyone can sign for such a key.
fn has_small_order(key: &PublicKey) -> bool {
    /// The y coordinates of the eight torsion points, and p and p + 1, which also spell 0 and 1.
    static COORDINATES: LazyLock<Vec<[u8; 32]>> = LazyLock::new(|| {
        let unreduced =
            [0xed, 0xee].map(|low| std::array::from_fn(|at| [0xff, low][usize::from(at == 0)]));
        let points = EIGHT_TORSION.iter().map(|point| point.compress().0);
        points.chain(unreduced).map(without_sign).collect()
    });
    fn without_sign(mut bytes: [u8; 32]) -> [u8; 32] {
        bytes[31] &= 0x7f;
        bytes
    }
    COORDINATES.contains(&without_sign(key.0))
}

/// GCM-SIV is safe with one nonce. Equal notes are then equal bytes, which a home keeps once.
pub(crate) fn cipher(key: &SecretKey) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_256_GCM_SIV, &hash(Tag::SealingKey, key.seed()).0);
    (LessSafeKey::new(key.expect("a hash has 32 bytes")), Nonce::assume_unique_for_key([0; 12]))
}
