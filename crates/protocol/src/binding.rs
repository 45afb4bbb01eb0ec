//! Ids that commit to their user's recovery key, and to a key that names their home.
//!
//! A thief who holds such an id's first key can neither appoint another recovery key nor hide the home,
//! which says whether the key is still good. Nor can they pass for a user of an earlier release: a
//! bound id is a point with a component of order 2, which no key from a seed has.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use serde::{Deserialize, Serialize};

use crate::bound_key::{id_of, marked};
use crate::{Claim, GroupId, Hash, Hint, Keys, PublicKey, Signature, Tag, hash, recovery_id};

/// What a bound id is made of. None of it is secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    /// The point that the hash of all three is added to.
    pub base: PublicKey,
    /// The user's recovery key.
    pub recovery: PublicKey,
    /// Signs each [`HomeProof`]. A device keeps its secret only while the user has no home.
    pub namer: PublicKey,
}

/// Shows an authority which home to ask about the key of a user with a bound id.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HomeProof {
    pub binding: Binding,
    pub home: Option<Hint>,
    pub signature: Signature,
}

impl PublicKey {
    /// Whether it is a bound id.
    pub fn is_bound(&self) -> bool {
        self.may_be_bound() && point(self).is_some_and(|point| !point.is_torsion_free())
    }

    /// Spares fifteen in sixteen other ids the multiplication.
    fn may_be_bound(&self) -> bool {
        self.0[30].is_multiple_of(16)
    }
}

impl Binding {
    /// The binding of a new id, and the scalar that signs for that.
    pub(crate) fn new(secret: Hash, recovery: PublicKey, namer: PublicKey) -> (Self, Scalar) {
        let mut scalar = Scalar::from_bytes_mod_order(secret.0);
        let mut base = EdwardsPoint::mul_base(&scalar);
        loop {
            let binding = Self { base: PublicKey(base.compress().0), recovery, namer };
            let bound = scalar + binding.tweak();
            if id_of(&bound).may_be_bound() {
                return (binding, bound);
            }
            (scalar, base) = (scalar + Scalar::ONE, base + ED25519_BASEPOINT_POINT);
        }
    }

    fn tweak(&self) -> Scalar {
        Scalar::from_bytes_mod_order(hash(Tag::Binding, self).0)
    }

    fn id(&self) -> Option<PublicKey> {
        Some(marked(point(&self.base)? + EdwardsPoint::mul_base(&self.tweak())))
    }
}

impl HomeProof {
    /// That a user has no home is said of one group, so that nobody can show it once they have one.
    pub(crate) fn digest(home: Option<&Hint>, group: GroupId) -> Hash {
        hash(Tag::HomeProof, &(home, home.map_or(group, |_| GroupId::ZERO)))
    }

    /// The signature that must hold, if this is the proof of `user`, who shows `keys` and names `home`.
    pub fn claim(
        &self,
        (user, keys): (PublicKey, Keys),
        home: Option<PublicKey>,
        group: GroupId,
    ) -> Option<Claim> {
        let fits = self.home.as_ref().map(|it| it.server) == home
            && self.home.iter().all(is_nameable)
            && keys.recovery == Some(recovery_id(user, self.binding.recovery))
            && self.binding.id() == Some(user);
        let digest = Self::digest(self.home.as_ref(), group);
        fits.then_some(Claim { key: self.binding.namer, digest, signature: self.signature })
    }
}

/// A page may know no address of its home but the one for browsers.
pub(crate) fn is_nameable(home: &Hint) -> bool {
    home.addresses.is_empty() || home.within_limits()
}

fn point(key: &PublicKey) -> Option<EdwardsPoint> {
    CompressedEdwardsY(key.0).decompress()
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};

    use super::*;
    use crate::bound_key::sign;
    use crate::{Keyring, SecretKey};

    #[test]
    fn only_a_new_users_id_is_bound() {
        for seed in 0..=255 {
            assert!(!SecretKey::from_seed([seed; 32]).public().is_bound());
        }
        assert!((0..16).all(|seed| Keyring::generate([seed; 16]).user().is_bound()));
    }

    #[test]
    fn a_verifier_without_the_cofactor_accepts_its_signatures() {
        let scalar = Scalar::from_bytes_mod_order([7; 32]);
        let id = id_of(&scalar);
        for message in (0..32).map(|byte| [byte]) {
            let signature = sign(&scalar, id, &message);
            UnparsedPublicKey::new(&ED25519, id.0).verify(&message, &signature.0).unwrap();
        }
    }

    #[test]
    fn a_proof_holds_only_for_its_user_recovery_key_home_and_group() {
        let [eve, other] = [1, 2].map(|seed| Keyring::generate([seed; 16]));
        let (group, own) = (GroupId([1; 32]), (eve.user(), eve.keys()));
        let holds = |proof: &HomeProof, shown, home, group| {
            proof.claim(shown, home, group).is_some_and(|claim| claim.holds())
        };
        let homeless = *eve.home_proof(None, group).unwrap().unwrap();
        assert!(holds(&homeless, own, None, group));
        assert!(!holds(&homeless, own, None, GroupId([2; 32])));
        assert!(!holds(&homeless, own, Some(other.user()), group));

        let rival = Keys { recovery: Some(recovery_id(eve.user(), other.user())), number: 0 };
        assert!(!holds(&homeless, (eve.user(), rival), None, group));
        let mut renamed = homeless.clone();
        renamed.binding.recovery = other.user();
        assert!(!holds(&renamed, (eve.user(), rival), None, group));
        let mut forged = *other.home_proof(None, group).unwrap().unwrap();
        forged.binding = Binding { namer: forged.binding.namer, ..homeless.binding };
        assert!(!holds(&forged, own, None, group));
    }
}
