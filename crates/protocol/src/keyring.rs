//! The keys that one device holds for its user.

use curve25519_dalek::Scalar;
use serde::{Deserialize, Serialize};

use crate::ending::extended;
use crate::{
    Binding, Certificate, Content, Cosignature, Ending, Entry, GroupId, Hash, Hint, HomeProof,
    KeyHead, Keys, Note, Phrase, PublicKey, Residence, Sealed, SecretKey, Signature, Signer,
    StreamId, Tagged, Vault,
};

/// A user's keys. It is secret, and serializes without the phrase.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Keyring {
    /// Once it is replaced it still signs charters, and a chain's move to the recovery key.
    first: SecretKey,
    signing: SecretKey,
    /// Of the signing key, if the user has a recovery key.
    certificate: Option<Box<Certificate>>,
    /// The first key for the home to keep, if it does not follow from the phrase.
    escrow: Option<Sealed>,
    #[serde(default)]
    bound: Option<Box<Bound>>,
    #[serde(skip)]
    phrase: Option<Phrase>,
}

/// What a device needs for the [`HomeProof`]s of a bound id.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Bound {
    binding: Binding,
    /// Only while the user has no home.
    namer: Option<SecretKey>,
    /// With the namer's signature.
    home: Option<(Hint, Signature)>,
}

type Packed = (Hash, Hash, Option<Box<Certificate>>, Ending<Sealed, Box<Bound>>);

extended!(Keyring);

impl Keyring {
    fn packed(&self) -> Packed {
        let ending = Ending::new(self.escrow.clone(), self.bound.clone());
        (Hash(*self.first.seed()), Hash(*self.signing.seed()), self.certificate.clone(), ending)
    }

    fn unpacked((first, signing, certificate, ending): Packed) -> Self {
        let (escrow, bound) = ending.split();
        let [first, signing] = [first, signing].map(|it| match bound.is_some() && it == first {
            true => SecretKey::from_scalar(Scalar::from_bytes_mod_order(it.0)),
            false => SecretKey::from_seed(it.0),
        });
        Self { first, signing, certificate, escrow, bound, phrase: None }
    }
}

/// Why a phrase does not give the keys that were asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// The keyring is not [unlocked](Keyring::unlocked).
    #[error("this takes your recovery key; give your recovery phrase")]
    NeedsPhrase,
    /// It is a phrase, but another's.
    #[error("that is not this user's recovery phrase; check the words, and whose they are")]
    OtherPhrase,
    /// See [`Phrase::is_added`].
    #[error("this phrase was added to an earlier key, which your home keeps; name your home")]
    NeedsHome,
    /// The home has nothing for the phrase, or nothing that fits it.
    #[error("that home has no account for this phrase; check the words and the home")]
    NoAccount,
    /// A user has one for good.
    #[error("you have a recovery key already; it cannot be changed")]
    OtherRecovery,
    /// The home has refused the signing key.
    #[error(
        "your home knows a later key or home of yours, or another recovery key; restore this device from your phrase"
    )]
    Outdated,
    /// No number is left.
    #[error("the key has been replaced too often; make a new identity")]
    Exhausted,
    /// A home has lost or refused a part of the list, or there is none to ask.
    #[error(
        "the list of your groups may not be whole, and an earlier key still works in any that it lacks"
    )]
    PartialList,
    /// No server would know of a new key.
    #[error(
        "this device has no home and no group to take a new key; name your home, or open a group"
    )]
    NobodyToTell,
    /// The keyring cannot [name](Keyring::at_home) the client's home, or say that there is none.
    #[error(
        "this device cannot show a group which home is yours; restore it from your home, or give your recovery phrase"
    )]
    UnprovenHome,
}

/// A user who has no recovery key.
impl From<SecretKey> for Keyring {
    fn from(first: SecretKey) -> Self {
        let (certificate, escrow, bound, phrase) = (None, None, None, None);
        Self { signing: first.clone(), first, certificate, escrow, bound, phrase }
    }
}

impl Keyring {
    /// A new user, from 16 secret random bytes. Have them save the [phrase](Self::phrase), and
    /// store the keyring [at their home](Self::at_home) once they have one.
    pub fn generate(random: [u8; 16]) -> Self {
        let keyring = Self::restore(&Phrase::new(random, false), None);
        keyring.and_then(|it| it.at_home(None)).expect("the phrase gives every key")
    }

    /// The same user with a recovery key, whose phrase comes from 16 secret random bytes.
    pub fn with_recovery(&self, random: [u8; 16]) -> Result<Self, KeyError> {
        match self.certificate.is_some() || self.user().is_bound() {
            false => Ok(Self::of(self.first.clone(), Phrase::new(random, true), 0)),
            true => Err(KeyError::OtherRecovery),
        }
    }

    /// The keys of the user with `phrase`, by what their home keeps. Without that, it is their first key.
    pub fn restore(phrase: &Phrase, vault: Option<&Vault>) -> Result<Self, KeyError> {
        let (derived, binding) = phrase.first().unzip();
        let bound =
            binding.flatten().map(|binding| Bound { binding, namer: None, home: None }.into());
        let Some(vault) = vault else {
            return Ok(Self {
                bound,
                ..Self::of(derived.ok_or(KeyError::NeedsHome)?, phrase.clone(), 0)
            });
        };
        let recovery = phrase.recovery();
        let escrowed = vault.notes.iter().find_map(|sealed| match sealed.open(&recovery)? {
            Note::First(key) => Some(key),
            _ => None,
        });
        let first = derived.or(escrowed).ok_or(KeyError::NoAccount)?;
        let keyring = Self { bound, ..Self::of(first, phrase.clone(), vault.certificate.number) };
        // Signing is deterministic, so this checks that the home has not made the number up.
        let is_true = keyring.certificate() == Some(&vault.certificate)
            && vault.residence.iter().all(|it| it.claim(keyring.user(), recovery.public()).holds());
        is_true.then_some(keyring).ok_or(KeyError::NoAccount)
    }

    fn of(first: SecretKey, phrase: Phrase, number: u32) -> Self {
        let recovery = phrase.recovery();
        let signing = if number == 0 { first.clone() } else { phrase.signing(number) };
        let certificate = Certificate::issue(&first, &recovery, number, signing.public());
        let escrow = phrase.is_added().then(|| Note::First(first.clone()).seal(None, &recovery));
        let (certificate, phrase) = (Some(certificate.into()), Some(phrase));
        Self { first, signing, certificate, escrow, bound: None, phrase }
    }

    /// These keys for a user who has that `home`. Without the phrase they then name no other, so a thief
    /// of them must tell each group where to hear of their replacement. A change takes the phrase.
    pub fn at_home(&self, home: Option<&Hint>) -> Result<Self, KeyError> {
        let Some(old) = &self.bound else { return Ok(self.clone()) };
        let (namer, home) = match self.namer() {
            Some(namer) if home.is_none() => (Some(namer), None),
            _ => {
                let proof = self.home_proof(home, GroupId::ZERO)?;
                (None, proof.and_then(|it| Some((it.home?, it.signature))))
            }
        };
        Ok(Self { bound: Some(Bound { binding: old.binding, namer, home }.into()), ..self.clone() })
    }

    fn namer(&self) -> Option<SecretKey> {
        self.bound.as_ref()?.namer.clone().or_else(|| Some(self.phrase()?.namer()))
    }

    /// What a bound id needs for an entry in `group` that names `home`, or none.
    pub fn home_proof(
        &self,
        home: Option<&Hint>,
        group: GroupId,
    ) -> Result<Option<Box<HomeProof>>, KeyError> {
        let Some(bound) = &self.bound else { return Ok(None) };
        let kept = bound.home.clone().filter(|it| Some(it.0.server) == home.map(|it| it.server));
        let is_exact = kept.as_ref().is_some_and(|it| Some(&it.0) == home);
        let (home, signature) = match (kept, (!is_exact).then(|| self.namer()).flatten()) {
            (_, Some(namer)) => (home.cloned(), namer.sign_digest(&HomeProof::digest(home, group))),
            (Some((home, signature)), None) => (Some(home), signature),
            (None, None) => return Err(KeyError::UnprovenHome),
        };
        Ok(Some(HomeProof { binding: bound.binding, home, signature }.into()))
    }

    /// The recovery key's word that `home`, or none, is the user's. It takes the phrase.
    pub fn residence(&self, serial: u64, home: Option<Hint>) -> Result<Residence, KeyError> {
        let recovery = self.phrase().ok_or(KeyError::NeedsPhrase)?.recovery();
        Ok(Residence::new((self.user(), &recovery), serial, home))
    }

    /// These keys with the phrase, which replaces keys and signs for an owner in the chain.
    pub fn unlocked(self, phrase: Phrase) -> Result<Self, KeyError> {
        match self.recovery() == Some(phrase.recovery().public()) {
            true => Ok(Self { phrase: Some(phrase), ..self }),
            false => Err(KeyError::OtherPhrase),
        }
    }

    /// The keyring that replaces this one, and every other up to the number `highest`.
    pub fn replacement(&self, highest: u32) -> Result<Self, KeyError> {
        let phrase = self.phrase.clone().ok_or(KeyError::NeedsPhrase)?;
        let number = highest.max(self.keys().number).checked_add(1).ok_or(KeyError::Exhausted)?;
        Ok(Self { bound: self.bound.clone(), ..Self::of(self.first.clone(), phrase, number) })
    }

    /// The user.
    pub fn user(&self) -> PublicKey {
        self.first.public()
    }

    /// The key that names the user.
    pub fn first(&self) -> &SecretKey {
        &self.first
    }

    /// The key that signs entries and requests.
    pub fn signing(&self) -> &SecretKey {
        &self.signing
    }

    /// The public half of the recovery key.
    pub fn recovery(&self) -> Option<PublicKey> {
        Some(self.certificate()?.recovery)
    }

    /// The phrase, if the keyring is new, restored or [unlocked](Self::unlocked).
    pub fn phrase(&self) -> Option<&Phrase> {
        self.phrase.as_ref()
    }

    /// The signing key's certificate, if the user has a recovery key.
    pub fn certificate(&self) -> Option<&Certificate> {
        self.certificate.as_deref()
    }

    /// The certificate that a request must carry. The first key needs none.
    pub fn credential(&self) -> Option<Box<Certificate>> {
        self.certificate.as_ref().filter(|it| it.number > 0).cloned()
    }

    /// The signing key's word for `value`, unless that is the first key.
    pub fn cosign(&self, value: &impl Tagged) -> Option<Cosignature> {
        let certificate = self.credential()?;
        Some(Cosignature { certificate, signature: self.signing.sign_digest(&value.digest()) })
    }

    /// The recovery key's word for `value`, if the user has one. It takes the phrase.
    pub fn cosign_with_phrase(&self, value: &impl Tagged) -> Result<Option<Cosignature>, KeyError> {
        let Some(certificate) = self.certificate.clone() else { return Ok(None) };
        let recovery = self.phrase().ok_or(KeyError::NeedsPhrase)?.recovery();
        Ok(Some(Cosignature { certificate, signature: recovery.sign_digest(&value.digest()) }))
    }

    /// What a group keeps of the user, once it is up to date.
    pub fn keys(&self) -> Keys {
        self.certificate().map(|it| it.keys(self.user())).unwrap_or_default()
    }

    /// Signs `entry` as the user's. One that brings them into a group appoints the recovery key there.
    pub fn sign_entry(&self, mut entry: Entry, group: GroupId, stream: StreamId) -> Entry {
        let enters = stream == group.stream()
            && matches!(entry.content, Content::Create { .. } | Content::Join { .. });
        let appointing = || enters.then(|| self.keys().recovery)?.map(Signer::Appointing);
        let signer = self.credential().map(Signer::Certified).or_else(appointing);
        (entry.author, entry.annex.signer) = (self.user(), signer.unwrap_or_default());
        entry.signed(&self.signing, group, stream)
    }

    /// What the user's home needs to keep, for the phrase to bring back these keys and `notes`.
    pub fn vault(&self, notes: impl IntoIterator<Item = Note>) -> Option<Vault> {
        let certificate = self.certificate()?.clone();
        let notes = notes.into_iter().map(|it| it.seal(Some(certificate.number), &self.signing));
        let notes = self.escrow.iter().cloned().chain(notes).collect();
        Some(Vault {
            notes,
            ..Vault::of_head(self.user(), KeyHead { certificate, residence: None })
        })
    }

    /// The notes of `vault` that one of the user's signing keys has sealed, and one for each group that
    /// the home has been told of. It takes the phrase.
    pub fn open(&self, vault: &Vault) -> Vec<Note> {
        let open = |sealed: &Sealed| match sealed.number? {
            0 => sealed.open(&self.first),
            number => sealed.open(&self.phrase.as_ref()?.signing(number)),
        };
        let joined = vault.joined.iter().map(|&id| Note::Group { id, hints: Vec::new() });
        vault.notes.iter().filter_map(open).chain(joined).collect()
    }
}
