//! The authority chain: which server, with which key, governs a group in each tenure.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::ending::{Growing, extended};
use crate::limits::{ADDRESS_BYTES_MAX, CHAIN_RECORDS_MAX, LABEL_BYTES_MAX};
use crate::{
    Amendment, Claim, Extension, Extensions, GroupId, Hash, Hint, Loss, Provisions, PublicKey,
    STANDING_CHARTER_VERSION, Salt, SecretKey, Signature, Signed, Tag, Tagged, Time, hash,
};

/// The format of chain records. It is not the streams': a new kind of record is a new variant.
pub const RECORD_VERSION: u8 = 1;

/// An owner's request that `server` found a group. Its version is [`RECORD_VERSION`] or
/// [`STANDING_CHARTER_VERSION`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub version: u8,
    pub owner: PublicKey,
    pub server: PublicKey,
    pub salt: Salt,
}

/// The first record. The group's id is its hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    /// Signed by the owner.
    pub charter: Signed<Charter>,
    /// The key of tenure 0.
    pub key: PublicKey,
    /// The server's signature over the charter and the key.
    pub signature: Signature,
}

impl Genesis {
    /// The server's answer to `charter`.
    pub fn sign(charter: Signed<Charter>, key: PublicKey, server: &SecretKey) -> Self {
        Self { signature: server.sign_digest(&hash(Tag::Founding, &(&charter, key))), charter, key }
    }
}

/// An owner's order that `server` govern `tenure`. It follows the record `previous`.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    pub version: u8,
    pub group: GroupId,
    pub previous: Hash,
    pub tenure: u32,
    pub server: PublicKey,
}

/// The incoming server's acceptance of an order, with the key that it made for the tenure.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub order: Signed<Order>,
    pub key: PublicKey,
}

/// The record that begins a new tenure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handoff {
    /// Signed by the incoming server.
    pub succession: Signed<Succession>,
    /// The outgoing tenure's signature, which is the release.
    pub release: Signature,
}

impl Handoff {
    /// Releases the group. Whoever holds the result can prove that `outgoing` has ended.
    pub fn release(succession: Signed<Succession>, outgoing: &SecretKey) -> Self {
        Self { release: outgoing.sign_digest(&hash(Tag::Release, &succession)), succession }
    }
}

/// An owner's word that `owner` takes over. It follows the record `previous`.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerChange {
    pub version: u8,
    pub group: GroupId,
    pub previous: Hash,
    pub owner: PublicKey,
}

/// One link of the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// See [`Genesis`].
    Genesis(Genesis),
    /// See [`Handoff`].
    Handoff(Handoff),
    /// A change of owner. The tenure signs too, so that a former owner cannot fork the chain.
    Owner {
        /// Signed by the outgoing owner.
        change: Signed<OwnerChange>,
        /// The current tenure's signature.
        witness: Signature,
    },
    /// Begins a tenure with no release. Signed by the server that it names.
    Loss(Signed<Loss>),
    /// A change to the [`Provisions`].
    Amendment {
        /// Signed by the owner.
        amendment: Signed<Amendment>,
        /// By the key that the change names, if any.
        consent: Option<Signature>,
        /// The current tenure's signature.
        witness: Signature,
    },
    /// Of a later release. It comes only after a [provision](crate::Provision::Later) that must be
    /// understood, whose signatures any release can check.
    Later(Extension),
}

impl Record {
    /// The record of `change`, witnessed by `tenure`.
    pub fn owner(change: Signed<OwnerChange>, tenure: &SecretKey) -> Self {
        Self::Owner { witness: tenure.sign_digest(&hash(Tag::Witness, &change)), change }
    }
}

/// Where a server can be reached, signed by that server. A higher serial replaces a lower.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Card {
    /// The server's key and addresses.
    pub hint: Hint,
    /// Rises when anything else changes.
    pub serial: u64,
    /// A label.
    pub name: String,
    /// A URL for browsers, which cannot pin a key.
    pub web: Option<String>,
    /// What later releases add. A card is advice, so none need be understood.
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub extensions: Extensions,
}

tagged!(Charter => Charter, Order => Order, Succession => Succession, OwnerChange => OwnerChange,
    Record => Record, Card => Card);

extended!(Card);

impl Card {
    fn packed(&self) -> (&Hint, u64, &str, Growing<&String>) {
        (&self.hint, self.serial, &self.name, Growing::of(self.web.as_ref(), &self.extensions))
    }

    fn unpacked((hint, serial, name, end): (Hint, u64, String, Growing<String>)) -> Self {
        let (web, extensions) = end.parts();
        Self { hint, serial, name, web, extensions }
    }

    pub(crate) fn within_limits(&self) -> bool {
        let Self { hint, name, web, .. } = self;
        hint.within_limits()
            && name.len() <= LABEL_BYTES_MAX
            && web.as_ref().is_none_or(|url| url.len() <= ADDRESS_BYTES_MAX)
    }
}

impl Signed<Card> {
    /// Whether the card is within its limits and signed by the server that it names.
    pub fn is_valid(&self) -> bool {
        self.value.within_limits() && self.claim(self.value.hint.server).holds()
    }
}

/// The end of a chain as a source knows it. Unverified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainPart {
    /// How many records come before `records`.
    pub skipped: u32,
    /// The rest.
    pub records: Vec<Record>,
    /// The last tenure's server.
    pub card: Option<Signed<Card>>,
}

/// One server's term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Tenure {
    /// Counted from 0.
    pub number: u32,
    /// The governing server.
    pub server: PublicKey,
    /// The key that signs its statements.
    pub key: PublicKey,
    /// The group's owner when it began.
    pub owner: PublicKey,
    /// How many records the chain had once it began.
    pub records: u32,
    /// The hash of the record that began it. Only this names it: a dishonest predecessor can make
    /// another tenure with the same number, and even with the same key.
    pub record: Hash,
    /// The latest loss number up to this tenure, or 0.
    pub loss: u32,
    /// If it began with a loss, the time of the copy that it went on from.
    pub copied: Option<Time>,
}

/// Why records do not make a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    /// The first record is not this group's genesis.
    #[error("the chain does not start with this group's genesis")]
    Genesis,
    /// A record is missing, repeated or out of order.
    #[error("record {0} does not follow the one before it")]
    Link(u32),
    /// A record is forged.
    #[error("a record has a signature that is not valid")]
    Signature,
    /// A record differs from one that was verified earlier.
    #[error("record {0} conflicts with the chain already verified")]
    Conflict(u32),
    /// The chain is over the limit.
    #[error("the chain has more than {CHAIN_RECORDS_MAX} records")]
    TooLong,
    /// A record is in a later format.
    #[error("a record has format version {0}")]
    Version(u8),
    /// The owner and the authority have signed a provision that this release would have to understand.
    #[error("the chain needs a later release")]
    Later,
}

/// A verified chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain {
    group: GroupId,
    records: Vec<Record>,
    tenures: Vec<Tenure>,
    owner: PublicKey,
    provisions: Provisions,
    last: Hash,
}

impl Chain {
    /// Verifies `records` from the genesis of `group`.
    pub fn verify(group: GroupId, records: &[Record]) -> Result<Self, ChainError> {
        Self::empty(group).appended(records)
    }

    /// Links records that this program verified before it stored them, without checking their
    /// signatures again. Not for records from anywhere else.
    pub fn restore(group: GroupId, records: &[Record]) -> Result<Self, ChainError> {
        let mut chain = Self::empty(group);
        records.iter().try_for_each(|record| chain.link(record, &mut Vec::new()))?;
        (!records.is_empty()).then_some(chain.fitted()).ok_or(ChainError::Genesis)
    }

    /// The chain of a new group.
    pub fn found(genesis: Genesis) -> Result<Self, ChainError> {
        let record = Record::Genesis(genesis);
        Self::verify(GroupId(record.digest().0), &[record])
    }

    fn empty(group: GroupId) -> Self {
        let (owner, last) = (PublicKey::ZERO, Hash::ZERO);
        let provisions = Provisions { owner_key: owner, has_standing_order: false, standby: None };
        Self { group, records: Vec::new(), tenures: Vec::new(), owner, provisions, last }
    }

    /// The longer chain that `records` make, coming after the first `skipped` of this one, or
    /// `None` if they add nothing. Where they overlap it they must agree with it.
    pub fn merged(&self, skipped: u32, records: &[Record]) -> Result<Option<Self>, ChainError> {
        let known = self.records.get(skipped as usize..).ok_or(ChainError::Link(skipped))?;
        if let Some(index) = known.iter().zip(records).position(|(ours, theirs)| ours != theirs) {
            return Err(ChainError::Conflict(skipped + index as u32));
        }
        let new = records.get(known.len()..).filter(|new| !new.is_empty());
        new.map(|new| self.clone().appended(new)).transpose()
    }

    /// This chain followed by `records`.
    pub fn appended(mut self, records: &[Record]) -> Result<Self, ChainError> {
        if self.records.len() + records.len() > CHAIN_RECORDS_MAX {
            return Err(ChainError::TooLong);
        }
        let mut claims = Vec::new();
        for record in records {
            if record.overruling().is_some_and(|left| !self.admits_overruling(left))
                || record.settlement().is_some_and(|it| !self.admits_settlement(it))
            {
                return Err(ChainError::Link(self.records.len() as u32));
            }
            self.link(record, &mut claims)?;
            if record.later_provision().is_some_and(|it| it.is_critical()) {
                let is_signed = Claim::all_hold(&claims);
                return Err(if is_signed { ChainError::Later } else { ChainError::Signature });
            }
        }
        if self.records.is_empty() {
            return Err(ChainError::Genesis);
        }
        Claim::all_hold(&claims).then_some(self.fitted()).ok_or(ChainError::Signature)
    }

    /// Most chains have one record, and a server may keep a million.
    fn fitted(mut self) -> Self {
        self.records.shrink_to_fit();
        self.tenures.shrink_to_fit();
        self
    }

    /// Appends `record` if it links, and adds its signatures to `claims`.
    fn link(&mut self, record: &Record, claims: &mut Vec<Claim>) -> Result<(), ChainError> {
        let (index, digest) = (self.records.len() as u32, record.digest());
        let number = self.tenures.len() as u32;
        let follows = |group, previous| (group, previous) == (self.group, self.last);
        let by_tenure = |digest, signature| Claim { key: self.current().key, digest, signature };
        let owner_key = self.provisions.owner_key;
        let (mut loss, mut copied) = (self.tenures.last().map_or(0, |last| last.loss), None);
        let (version, begins) = match record {
            Record::Genesis(Genesis { charter, key, signature })
                if index == 0 && digest.0 == self.group.0 =>
            {
                let Charter { version, owner, server, .. } = charter.value;
                let digest = hash(Tag::Founding, &(charter, key));
                claims.extend([
                    charter.claim(owner),
                    Claim { key: server, digest, signature: *signature },
                ]);
                let is_standing = version == STANDING_CHARTER_VERSION;
                (self.owner, self.provisions.owner_key) = (owner, owner);
                self.provisions.has_standing_order = is_standing;
                (if is_standing { RECORD_VERSION } else { version }, Some((server, *key)))
            }
            _ if index == 0 => return Err(ChainError::Genesis),
            Record::Handoff(Handoff { succession, release }) => {
                let Succession { order, key } = &succession.value;
                let Order { version, group, previous, tenure, server } = order.value;
                if !follows(group, previous) || tenure != number {
                    return Err(ChainError::Link(index));
                }
                let release = by_tenure(hash(Tag::Release, succession), *release);
                claims.extend([order.claim(owner_key), succession.claim(server), release]);
                self.provisions.standby.take_if(|standby| *standby == server);
                (version, Some((server, *key)))
            }
            Record::Owner { change, witness }
                if follows(change.value.group, change.value.previous) =>
            {
                claims.extend([
                    change.claim(owner_key),
                    by_tenure(hash(Tag::Witness, change), *witness),
                ]);
                (self.owner, self.provisions.owner_key) = (change.value.owner, change.value.owner);
                (change.value.version, None)
            }
            Record::Loss(signed @ Signed { value, .. })
                if follows(value.group, value.previous)
                    && value.tenure == number
                    && self.admits(value) =>
            {
                claims.push(signed.claim(value.server));
                if let Some(order) = &value.order {
                    (self.owner, self.provisions.owner_key) = order.value.giver(self);
                    self.provisions.has_standing_order &= order.value.keeps_standing_order();
                    claims.push(order.claim(self.provisions.owner_key));
                }
                claims.extend(self.entrustment(value.server, value.entrustment));
                (loss, copied, self.provisions.standby) = (value.number, Some(value.copied), None);
                (value.version, Some((value.server, value.key)))
            }
            Record::Amendment { amendment: signed @ Signed { value, .. }, consent, witness }
                if follows(value.group, value.previous)
                    && value.change.named().is_some() == consent.is_some() =>
            {
                let witness = by_tenure(hash(Tag::AmendmentWitness, &(signed, consent)), *witness);
                claims.extend([signed.claim(owner_key), witness]);
                claims.extend(value.change.named().zip(*consent).map(|(key, signature)| Claim {
                    key,
                    digest: hash(Tag::Consent, signed),
                    signature,
                }));
                self.provisions.amend(value.change);
                (value.version, None)
            }
            _ => return Err(ChainError::Link(index)),
        };
        if version != RECORD_VERSION {
            return Err(ChainError::Version(version));
        }
        let (owner, records) = (self.owner, index + 1);
        self.tenures.extend(begins.map(|(server, key)| Tenure {
            number,
            server,
            key,
            owner,
            records,
            record: digest,
            loss,
            copied,
        }));
        self.records.push(record.clone());
        self.last = digest;
        Ok(())
    }

    /// The group.
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// What the group was founded on.
    pub fn charter(&self) -> &Charter {
        match &self.records()[0] {
            Record::Genesis(genesis) => &genesis.charter.value,
            _ => unreachable!("a chain begins with its genesis"),
        }
    }

    /// Every record.
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// The hash of the last record, which names the whole chain.
    pub fn last(&self) -> Hash {
        self.last
    }

    /// The present owner.
    pub fn owner(&self) -> PublicKey {
        self.owner
    }

    /// Who signs for the owner, and who may continue the group after a loss.
    pub fn provisions(&self) -> &Provisions {
        &self.provisions
    }

    /// Every tenure, in order.
    pub fn tenures(&self) -> &[Tenure] {
        &self.tenures
    }

    /// A tenure by number.
    pub fn tenure(&self, number: u32) -> Option<&Tenure> {
        self.tenures.get(number as usize)
    }

    /// The last tenure.
    pub fn current(&self) -> &Tenure {
        self.tenures.last().expect("a verified chain has a genesis")
    }

    /// The order that would hand the group to `server` next.
    pub fn order(&self, server: PublicKey) -> Order {
        let tenure = self.tenures.len() as u32;
        Order { version: RECORD_VERSION, group: self.group, previous: self.last, tenure, server }
    }

    /// The change that would make `owner` the owner next.
    pub fn owner_change(&self, owner: PublicKey) -> OwnerChange {
        OwnerChange { version: RECORD_VERSION, group: self.group, previous: self.last, owner }
    }

    /// The records after the first `known`, to send.
    pub fn part(&self, known: u32, card: Option<Signed<Card>>) -> ChainPart {
        let skipped = known.min(self.records.len() as u32);
        ChainPart { skipped, records: self.records[skipped as usize..].to_vec(), card }
    }
}

/// A chain is stored as its group and records, and verified again when it is loaded.
impl Serialize for Chain {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.group, &self.records).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Chain {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (group, records) = <(GroupId, Vec<Record>)>::deserialize(deserializer)?;
        Self::verify(group, &records).map_err(serde::de::Error::custom)
    }
}
