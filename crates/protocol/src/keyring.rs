//! The keys that one device holds for its user.

use serde::{Deserialize, Serialize};

use crate::{
    Certificate, Content, Cosignature, Entry, GroupId, Keys, Note, Phrase, PublicKey, Sealed,
    SecretKey, Signer, StreamId, Tagged, Vault,
};

/// A user's keys. It is secret, and serializes without the phrase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keyring {
    /// Once it is replaced it still signs charters, and a chain's move to the recovery key.
    first: SecretKey,
    signing: SecretKey,
    /// Of the signing key, if the user has a recovery key.
    certificate: Option<Box<Certificate>>,
    /// The first key for the home to keep, if it does not follow from the phrase.
    escrow: Option<Sealed>,
    #[serde(skip)]
    phrase: Option<Phrase>,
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
        "your home knows a later key of yours, or another recovery key; restore this device from your phrase"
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
}

/// A user who has no recovery key.
impl From<SecretKey> for Keyring {
    fn from(first: SecretKey) -> Self {
        Self { signing: first.clone(), first, certificate: None, escrow: None, phrase: None }
    }
}

impl Keyring {
    /// A new user, from 16 secret random bytes. Have them save the [phrase](Self::phrase).
    pub fn generate(random: [u8; 16]) -> Self {
        let phrase = Phrase::new(random, false);
        Self::of(phrase.signing(0), phrase, 0)
    }

    /// The same user with a recovery key, whose phrase comes from 16 secret random bytes.
    pub fn with_recovery(&self, random: [u8; 16]) -> Result<Self, KeyError> {
        match self.certificate {
            None => Ok(Self::of(self.first.clone(), Phrase::new(random, true), 0)),
            Some(_) => Err(KeyError::OtherRecovery),
        }
    }

    /// The keys of the user with `phrase`, by what their home keeps. Without that, it is their first key.
    pub fn restore(phrase: &Phrase, vault: Option<&Vault>) -> Result<Self, KeyError> {
        let derived = (!phrase.is_added()).then(|| phrase.signing(0));
        let Some(vault) = vault else {
            return Ok(Self::of(derived.ok_or(KeyError::NeedsHome)?, phrase.clone(), 0));
        };
        let recovery = phrase.recovery();
        let escrowed = vault.notes.iter().find_map(|sealed| match sealed.open(&recovery)? {
            Note::First(key) => Some(key),
            _ => None,
        });
        let first = derived.or(escrowed).ok_or(KeyError::NoAccount)?;
        let keyring = Self::of(first, phrase.clone(), vault.certificate.number);
        // Signing is deterministic, so this checks that the home has not made the number up.
        let is_true = keyring.certificate() == Some(&vault.certificate);
        is_true.then_some(keyring).ok_or(KeyError::NoAccount)
    }

    fn of(first: SecretKey, phrase: Phrase, number: u32) -> Self {
        let recovery = phrase.recovery();
        let signing = if number == 0 { first.clone() } else { phrase.signing(number) };
        let certificate = Certificate::issue(&first, &recovery, number, signing.public());
        let escrow = phrase.is_added().then(|| Note::First(first.clone()).seal(None, &recovery));
        Self { first, signing, certificate: Some(certificate.into()), escrow, phrase: Some(phrase) }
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
        Ok(Self::of(self.first.clone(), phrase, number))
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
            user: self.user(),
            certificate,
            notes,
            groups: Vec::new(),
            markers: None,
            gap: None,
            residence: None,
        })
    }

    /// The notes of `vault` that one of the user's signing keys has sealed. It takes the phrase.
    pub fn open(&self, vault: &Vault) -> Vec<Note> {
        let open = |sealed: &Sealed| match sealed.number? {
            0 => sealed.open(&self.first),
            number => sealed.open(&self.phrase.as_ref()?.signing(number)),
        };
        vault.notes.iter().filter_map(open).collect()
    }
}
