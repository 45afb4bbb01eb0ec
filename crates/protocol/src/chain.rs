//! The authority chain: which server, with which key, governs a group in each tenure.
//!
//! A record may carry rival branches, which are verified as chains. So the rules for rivals are
//! part of this module.

mod branches;
mod disputes;
mod losses;
mod overruling;
mod settlement;
mod standbys;

use serde::{Deserialize, Serialize};

pub use self::branches::Contest;
pub use self::losses::LOSS_LEAD_MAX;
use crate::index::INDEX_BITS;
use crate::limits::CHAIN_RECORDS_MAX;
use crate::{
    Card, ChainPart, Charter, Claim, Genesis, GroupId, Handoff, Hash, Order, OwnerChange, Position,
    Provisions, PublicKey, RECORD_VERSION, Record, STANDING_CHARTER_VERSION, Signed, Succession,
    Tag, Tagged, Time, hash,
};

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

impl Tenure {
    /// That of a stream which it begins. All its commits are at or above it, and below the next loss's.
    pub fn first_position(&self) -> Position {
        u64::from(self.loss) << INDEX_BITS
    }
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

    /// Whether this release can govern a group with these records, or be its standby.
    pub fn is_supported(records: &[Record]) -> bool {
        records.iter().all(|it| it.later_provision().is_none() && !matches!(it, Record::Later(_)))
    }

    /// Names the tenures since the last loss, by the record that began the first of them. Rival
    /// branches may share a loss number, but not this.
    pub fn epoch(&self) -> u32 {
        let first = self.tenures().partition_point(|it| it.loss < self.current().loss);
        let [a, b, c, d, ..] = self.tenures()[first].record.0;
        u32::from_be_bytes([a, b, c, d])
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
