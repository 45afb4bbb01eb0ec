//! The arithmetic of a [bound](crate::Binding) id: a point with a component of order 2, and its signatures.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use sha2::{Digest, Sha512};

use crate::{PublicKey, Signature};

pub(crate) fn marked(point: EdwardsPoint) -> PublicKey {
    PublicKey((point + EIGHT_TORSION[4]).compress().0)
}

/// The bound id that `scalar` signs for.
pub(crate) fn id_of(scalar: &Scalar) -> PublicKey {
    marked(EdwardsPoint::mul_base(scalar))
}

/// Ed25519 by a bare scalar. It tries nonces until the challenge is even, which cancels the point of
/// order 2, so verifiers that do not multiply by the cofactor accept it too.
pub(crate) fn sign(scalar: &Scalar, id: PublicKey, message: &[u8]) -> Signature {
    let key = VerifyingKey::from_bytes(&id.0).expect("an id is a point");
    let attempt = |count: u32| {
        let seed = Sha512::new().chain_update(scalar.as_bytes()).chain_update(count.to_le_bytes());
        let hash_prefix = *seed.finalize().first_chunk().expect("a digest is longer");
        let secret = ExpandedSecretKey { scalar: *scalar, hash_prefix };
        let signature = raw_sign::<Sha512>(&secret, message, &key);
        let challenge = Sha512::new().chain_update(signature.r_bytes()).chain_update(id.0);
        let challenge = Scalar::from_hash(challenge.chain_update(message));
        challenge.as_bytes()[0].is_multiple_of(2).then(|| Signature(signature.to_bytes()))
    };
    (0..=u32::MAX).find_map(attempt).expect("every other challenge is even")
}
