//! The rows by which [three servers decide who may sign](guildhall_tenure::lease), as a log stores them.

use std::sync::Arc;

use guildhall_protocol::{Chain, GroupId, Hash, Hint, LossOrder, PublicKey, Signed, Time};
use guildhall_tenure::lease::{
    Attempt, Holder, HolderInput, LeaseId, Nonce, Question, Standby, StandbyInput, Witness,
};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// All that one log has of leases.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Leases {
    /// That of the log's history in which the standby's and the witness's rows were made.
    pub branch: u64,
    /// The last [alarm](crate::Command::Alarm) for which the log's groups were held.
    pub alarms: u64,
    /// As a group's authority, or the target of its handoff.
    pub holders: OrdMap<GroupId, Arc<HolderRow>>,
    pub standbys: OrdMap<GroupId, Arc<StandbyRow>>,
    /// Only the first log has any.
    pub witnesses: OrdMap<LeaseId, Witness>,
    /// The rescues that owners have signed ahead. Each is with the key that did.
    pub orders: OrdMap<GroupId, (PublicKey, Arc<Signed<LossOrder>>)>,
}

impl Leases {
    /// The rescue that is signed ahead, if `chain` would admit it.
    pub fn rescue_ahead(&self, chain: &Chain) -> Option<&Arc<Signed<LossOrder>>> {
        let (key, order) = self.orders.get(&chain.group())?;
        (*key == chain.provisions().owner_key && chain.awaits(&order.value)).then_some(order)
    }

    /// Whether others may rely on what this server has stored, as their standby or witness.
    pub fn has_words(&self) -> bool {
        !self.standbys.is_empty() || !self.witnesses.is_empty()
    }

    /// The log's data may have gone back, so this server has no say until it has heard the others.
    pub(crate) fn forget(&mut self) {
        self.standbys.clear();
        self.witnesses.clear();
    }

    /// The same after what is likelier a power cut. A rescue from a dead server must still work, so a
    /// standby and a witness only hear each other again before they renew, under this `nonce`.
    pub(crate) fn doubt(&mut self, nonce: Nonce) {
        let witnesses = self.witnesses.iter().map(|(id, row)| (*id, row.clone().doubted(nonce)));
        self.witnesses = witnesses.collect();
        let doubt = |(group, row): (&GroupId, &Arc<StandbyRow>)| {
            let standby = row.standby.clone().handle(StandbyInput::Doubt(nonce));
            (*group, Arc::new(StandbyRow { standby, ..**row }))
        };
        self.standbys = self.standbys.iter().map(doubt).collect();
    }

    /// What outlasts a restore.
    pub(crate) fn for_backup(&self) -> Self {
        Self { holders: self.holders.clone(), orders: self.orders.clone(), ..Self::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HolderRow {
    pub id: LeaseId,
    /// See [`guildhall_protocol::Chain::appointment`].
    pub appointment: Hash,
    pub standby: Hint,
    pub holder: Holder<Hint>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandbyRow {
    pub id: LeaseId,
    pub appointment: Hash,
    pub standby: Standby<Hint>,
    /// A rescue that is still under way then has lost its call, and is cancelled.
    pub ends: Time,
}

/// One change of [`Leases`]. Any may come late, or twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LeaseStep {
    /// Begins the row of a group that has a standby, or gives it the standby's new addresses.
    Hold(GroupId),
    Holder(GroupId, LeaseId, HolderInput<Hint>),
    /// Takes the source's row for the copy of this attempt.
    Inherit(crate::TenureId, u64, Option<HolderRow>),
    /// Drops the row of a group of which no tenure is left here.
    Leave(GroupId),
    /// Begins the standby's row, if the filed chain has this appointment.
    Follow {
        group: GroupId,
        id: LeaseId,
        appointment: Hash,
        nonce: Nonce,
    },
    Standby(GroupId, LeaseId, StandbyInput<Hint>),
    /// Begins a rescue unless one is under way, and gives that so long.
    Rescue {
        group: GroupId,
        id: LeaseId,
        attempt: Attempt,
        limit_s: Time,
    },
    /// The witness's row is made with `nonce` if there is none.
    Witness {
        id: LeaseId,
        nonce: Nonce,
        question: Question<Hint>,
    },
    /// The asker has stopped asking the witness this.
    End(LeaseId, Question<Hint>),
    /// Keeps a rescue that its owner has signed ahead, with this key.
    Keep(PublicKey, Box<Signed<LossOrder>>),
    /// As `Witness`, for a question of `authority`'s. The log keeps which one its row has heard first.
    WitnessFor {
        authority: PublicKey,
        id: LeaseId,
        nonce: Nonce,
        question: Question<Hint>,
    },
}
