//! What a home keeps so that a user's phrase brings back their keys and their groups.

use std::collections::BTreeSet;

use aws_lc_rs::aead::Aad;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::ending::extended;
use crate::keys::cipher;
use crate::limits::{NOTE_BYTES_MAX, VAULT_HOMES_MAX, VAULT_NOTES_MAX};
use crate::markers::SEALED_BYTES;
use crate::{
    ByUser, Certificate, GroupId, Hash, Hint, KeyChange, KeyHead, Problem, PublicKey, Residence,
    SealedMarkers, SecretKey, Signature, Tag, bounded, decode, encode, hash, path_start,
};

/// One thing that a new device needs.
#[allow(missing_docs)]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    /// The user's first key, if it is older than their phrase.
    First(SecretKey),
    /// A group that the user is or was in, and who may know where it is.
    Group { id: GroupId, hints: Vec<Hint> },
    /// Their handle at this home.
    Handle(String),
    /// A former home that may lack the way to this one. Releases up to 0.6.0 noted every other home,
    /// and some with no address.
    Home(Hint),
}

/// A [`Note`] that only the phrase opens, and the key that wrote it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sealed {
    /// Of the signing key that sealed it, or `None` for the recovery key.
    pub number: Option<u32>,
    /// The ciphertext and its tag.
    pub bytes: Bytes,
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

/// Why a vault may lack some of its user's groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Gap {
    /// It had no room for some, or was begun after another was lost.
    Unlisted,
    /// The home has gone back to a time when the signing key had this number.
    Restored(u32),
    /// Only in a deposit: the user may have had a vault here before. The home decides.
    Unknown,
    /// It was begun by a device that may not have known them all, so some may name no home.
    Unfollowed,
}

/// See the module.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Vault {
    /// Whose it is.
    pub user: PublicKey,
    /// The one with the highest number.
    pub certificate: Certificate,
    /// A signing key only adds to them, so a thief cannot make the user forget a group.
    pub notes: Vec<Sealed>,
    /// The user's read markers. A deposit that has them adds nothing else, and is answered with those held.
    pub markers: Option<SealedMarkers>,
    /// Only a [`Relisting`] ends it. In a deposit it counts only with a residence, or if the home has no vault yet.
    pub gap: Option<Gap>,
    /// The one with the highest serial. A vault that has one outlasts its account, with no list.
    pub residence: Option<Residence>,
    /// Groups whose authorities have told the home of a join. They are kept beside the vault, and come with
    /// a [`Recall`]. A [`Relisting`] names those that the home may forget.
    pub joined: Vec<GroupId>,
}

/// A [`Vault`] as it is encoded. The bytes of format 4 mean [`Gap::Unlisted`], since its release marked
/// no vault that was restored, full or left for another home.
#[derive(Serialize, Deserialize)]
struct Packed {
    user: PublicKey,
    certificate: Certificate,
    #[serde(deserialize_with = "bounded::list::<VAULT_NOTES_MAX, _, _>")]
    notes: Vec<Sealed>,
    #[serde(deserialize_with = "bounded::list::<VAULT_NOTES_MAX, _, _>")]
    joined: Vec<GroupId>,
    end: End,
}

/// The markers, and what later formats have added.
#[derive(Serialize, Deserialize)]
enum End {
    Absent,
    Present(SealedMarkers),
    /// Format 5 had a signing key's word on the home here.
    Extended(Option<SealedMarkers>, Option<Gap>, Option<Signature>),
    Resident(Option<SealedMarkers>, Option<Gap>, Residence),
}

extended!(Vault);

impl Vault {
    fn unpacked(Packed { user, certificate, notes, joined, end }: Packed) -> Self {
        let (markers, gap, residence) = match end {
            End::Absent => (None, Some(Gap::Unlisted), None),
            End::Present(markers) => (Some(markers), Some(Gap::Unlisted), None),
            End::Extended(markers, gap, _) => (markers, gap, None),
            End::Resident(markers, gap, residence) => (markers, gap, Some(residence)),
        };
        Self { user, certificate, notes, markers, gap, residence, joined }
    }

    fn packed(&self) -> Packed {
        let Self { user, certificate, notes, markers, gap, residence, joined } = self.clone();
        let end = match residence {
            Some(residence) => End::Resident(markers, gap, residence),
            None => End::Extended(markers, gap, None),
        };
        Packed { user, certificate, notes, joined, end }
    }

    /// The head of the user's key log.
    pub fn head(&self) -> KeyHead {
        KeyHead { certificate: self.certificate.clone(), residence: self.residence.clone() }
    }

    /// Whether the user has left `home`, which keeps this.
    pub fn has_left(&self, home: PublicKey) -> bool {
        self.residence.as_ref().is_some_and(|it| it.server() != Some(home))
    }

    /// What `home` lists of it.
    pub fn change_at(&self, home: PublicKey) -> Option<KeyChange> {
        let number = self.certificate.number;
        (number > 0 || self.residence.is_some()).then(|| KeyChange {
            user: path_start(&self.user),
            number,
            has_left: self.has_left(home),
        })
    }

    /// A vault with nothing but `head`.
    pub fn of_head(user: PublicKey, KeyHead { certificate, residence }: KeyHead) -> Self {
        let (notes, joined) = (Vec::new(), Vec::new());
        Self { user, certificate, notes, markers: None, gap: None, residence, joined }
    }

    /// Whether its head ends a key, or leads to a home.
    pub fn has_news(&self) -> bool {
        self.residence.as_ref().is_some_and(|it| it.home.is_some() || self.certificate.number > 0)
    }

    /// What can be kept once the account is closed: the head, and the first key if that needs a home.
    pub fn closed(&self) -> Self {
        let notes = self.notes.iter().filter(|it| it.number.is_none()).take(1).cloned().collect();
        Self { notes, markers: None, gap: self.gap.max(Some(Gap::Unlisted)), ..self.clone() }
    }

    /// Whether one signing key could have made it, within the limits.
    pub(crate) fn is_well_formed(&self) -> bool {
        let fits = |note: &Sealed| {
            note.number.is_none_or(|number| number == self.certificate.number)
                && note.bytes.len() <= NOTE_BYTES_MAX
        };
        let most = if self.markers.is_some() { 0 } else { VAULT_NOTES_MAX };
        self.notes.len() <= most
            && self.residence.iter().all(|it| it.within_limits() && self.markers.is_none())
            && self.markers.iter().all(|it| [0, SEALED_BYTES].contains(&it.bytes.len()))
            && self.notes.iter().all(fits)
            && (self.gap.is_none() || self.markers.is_none())
    }

    /// This with what a deposit adds. A thief may have filled it, so the newest of what it holds makes
    /// way for the deposit that brings a later key, and for no other.
    pub fn merged(&self, added: &Self) -> Result<Self, Problem> {
        let (old, new) = (self.certificate.keys(self.user), added.certificate.keys(added.user));
        old.admit(new).then_some(()).ok_or(Problem::NotAllowed)?;
        let is_later = new.number > old.number;
        let next = self.markers.as_ref().map_or(0, |it| it.version) + 1;
        let markers =
            added.markers.as_ref().filter(|it| it.version == next && !it.bytes.is_empty());
        let KeyHead { certificate, residence } = self.head().merged(added.head());
        Ok(Self {
            markers: markers.or(self.markers.as_ref()).cloned(),
            user: self.user,
            certificate,
            notes: Self::union(&self.notes, &added.notes, is_later)?,
            gap: self.gap.max(added.gap),
            residence,
            joined: Vec::new(),
        })
    }

    /// Names what a [`Relisting`] replaces.
    pub fn list_digest(&self) -> Hash {
        hash(Tag::VaultList, &(&self.notes, self.gap))
    }

    /// This with the lists of `new`, unless its own have changed since they had the digest `over`.
    pub fn relisted(&self, new: &Self, over: Hash) -> Result<Self, Problem> {
        (self.certificate == new.certificate).then_some(()).ok_or(Problem::NotAllowed)?;
        let is_unchanged = [over, new.list_digest()].contains(&self.list_digest());
        let relisted = Self { notes: new.notes.clone(), gap: new.gap, ..self.clone() };
        is_unchanged.then_some(relisted).ok_or(Problem::Overtaken { place: 0 })
    }

    /// Each item of two lists once, oldest first.
    #[doc(hidden)]
    pub fn union<T: Ord + Clone>(
        old: &[T],
        new: &[T],
        makes_room: bool,
    ) -> Result<Vec<T>, Problem> {
        let (wanted, mut seen) = (BTreeSet::from_iter(new), BTreeSet::new());
        let mut room = wanted.len()..if makes_room { VAULT_NOTES_MAX } else { usize::MAX };
        let stays = |item: &&T| wanted.contains(item) || room.next().is_some();
        let all = old.iter().chain(new).filter(|item| seen.insert(*item)).filter(stays);
        Some(Vec::from_iter(all.cloned()))
            .filter(|it| it.len() <= VAULT_NOTES_MAX)
            .ok_or(Problem::Full)
    }
}

/// A user's request that `home` add to their vault. The key in its certificate signs.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    pub home: PublicKey,
    pub vault: Box<Vault>,
    /// Former homes that lack the vault's residence. The home calls each until it has that.
    #[serde(deserialize_with = "bounded::list::<VAULT_HOMES_MAX, _, _>")]
    pub untold: Vec<Hint>,
}

impl ByUser for Deposit {
    fn signer(&self) -> (PublicKey, Option<&Certificate>) {
        (self.vault.user, Some(&self.vault.certificate))
    }
}

/// A recovery key's request that `home` keep `vault` in place of the one whose list has the digest `over`.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relisting {
    pub home: PublicKey,
    pub over: Hash,
    pub vault: Box<Vault>,
}

/// A recovery key's request for the vault that `home` keeps for it.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recall {
    pub home: PublicKey,
    pub recovery: PublicKey,
}

/// A user's request that `home` forget them. If it keeps a vault, the recovery key signs, or a thief
/// could empty that. Otherwise the first key does.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unregistration {
    pub user: PublicKey,
    pub home: PublicKey,
    pub handle: String,
    /// 0, or what [`crate::Problem::Overtaken`] has said to this call.
    pub place: u64,
}

tagged!(Deposit => Deposit, Recall => Recall, Unregistration => Unregistration);

tagged!(Relisting => Relisting);
