//! Keys that can be replaced. A user's first key names them for good. It appoints a recovery key,
//! which gives out numbered signing keys, each of which ends all that have lower numbers.

use serde::{Deserialize, Serialize};

use crate::{Claim, Hash, PublicKey, RecoveryId, SecretKey, Signature, Signed, Tag, Tagged, hash};

/// A recovery key's word that `key` signs for a user, whose first key travels beside it. It has no
/// deadline, and is good in every group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The recovery key.
    pub recovery: PublicKey,
    /// The first key's signature over that.
    pub appointment: Signature,
    /// Number 0 is that of the first key, and only makes the recovery key known.
    pub number: u32,
    /// The signing key.
    pub key: PublicKey,
    /// The recovery key's signature.
    pub signature: Signature,
}

impl Certificate {
    /// Makes `key` the signing key with this `number`, for the user whose first key is `first`.
    pub fn issue(first: &SecretKey, recovery: &SecretKey, number: u32, key: PublicKey) -> Self {
        let [appointed, certified] = digests(first.public(), recovery.public(), number, key);
        let (appointment, signature) =
            (first.sign_digest(&appointed), recovery.sign_digest(&certified));
        Self { recovery: recovery.public(), appointment, number, key, signature }
    }

    /// Its signatures, if it is to be one of `user`.
    pub fn claims(&self, user: PublicKey) -> [Claim; 2] {
        let [appointed, certified] = digests(user, self.recovery, self.number, self.key);
        [
            Claim { key: user, digest: appointed, signature: self.appointment },
            Claim { key: self.recovery, digest: certified, signature: self.signature },
        ]
    }

    /// Its encoding as text.
    pub fn to_hex(&self) -> String {
        hex::encode(crate::encode(self))
    }

    /// What [`Self::to_hex`] was given.
    pub fn from_hex(text: &str) -> Option<Self> {
        crate::decode(&hex::decode(text).ok()?).ok()
    }

    /// What a stream keeps of it.
    pub fn keys(&self, user: PublicKey) -> Keys {
        Keys { recovery: Some(recovery_id(user, self.recovery)), number: self.number }
    }
}

fn digests(user: PublicKey, recovery: PublicKey, number: u32, key: PublicKey) -> [Hash; 2] {
    [hash(Tag::Appointment, &(user, recovery)), hash(Tag::Certificate, &(user, number, key))]
}

/// See [`RecoveryId`].
pub fn recovery_id(user: PublicKey, recovery: PublicKey) -> RecoveryId {
    let digest = hash(Tag::Appointment, &(user, recovery));
    RecoveryId(std::array::from_fn(|index| digest.0[index]))
}

/// What a stream knows of a user's keys. The default is that of a first key with no recovery key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys {
    /// The first that it has heard of. It never takes another.
    pub recovery: Option<RecoveryId>,
    /// The highest that it has heard of.
    pub number: u32,
}

impl Keys {
    /// Whether a key of which this is `shown` still signs for the user.
    pub fn admit(self, shown: Self) -> bool {
        let is_rival = self.recovery.zip(shown.recovery).is_some_and(|(own, other)| own != other);
        shown.number >= self.number && !is_rival
    }
}

/// A later key's signature, or the recovery key's, beside that of the first key, which a thief keeps too.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cosignature {
    pub certificate: Box<Certificate>,
    pub signature: Signature,
}

/// Which of its author's keys has signed an entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signer {
    /// The one that names them.
    #[default]
    First,
    /// The same, and with that one signature it appoints a recovery key. Only in a join or a creation.
    Appointing(RecoveryId),
    /// A later one.
    Certified(Box<Certificate>),
}

impl Signer {
    /// The certificate of a later key.
    pub fn certificate(&self) -> Option<&Certificate> {
        if let Self::Certified(certificate) = self { Some(certificate) } else { None }
    }

    /// What it shows of the keys of `author`.
    pub fn keys(&self, author: PublicKey) -> Keys {
        match self {
            Self::First => Keys::default(),
            Self::Appointing(recovery) => Keys { recovery: Some(*recovery), number: 0 },
            Self::Certified(certificate) => certificate.keys(author),
        }
    }
}

impl Claim {
    /// What must hold for this to be the word of the user whose first key it names. With no
    /// `certificate`, that is the claim itself. The first always has its digest.
    pub(crate) fn under(
        self,
        certificate: Option<&Certificate>,
    ) -> impl Iterator<Item = Self> + use<> {
        let own = Self { key: certificate.map_or(self.key, |it| it.key), ..self };
        std::iter::once(own).chain(certificate.map(|it| it.claims(self.key)).into_iter().flatten())
    }
}

/// A request that a user signs with any of their keys.
pub trait ByUser: Tagged {
    /// The user, and the certificate that they show.
    fn signer(&self) -> (PublicKey, Option<&Certificate>);

    /// What it shows of their keys.
    fn keys(&self) -> Keys {
        let (user, certificate) = self.signer();
        certificate.map(|it| it.keys(user)).unwrap_or_default()
    }
}

macro_rules! by_user {
    ($($type:ty),*) => {$(
        impl crate::ByUser for $type {
            fn signer(&self) -> (crate::PublicKey, Option<&crate::Certificate>) {
                (self.user, self.certificate.as_deref())
            }
        }
    )*};
}
pub(crate) use by_user;

impl<T: ByUser> Signed<T> {
    /// The signatures that make it its user's. The first is over the request itself.
    pub fn claims(&self) -> Vec<Claim> {
        let (user, certificate) = self.value.signer();
        self.claim(user).under(certificate).collect()
    }
}
