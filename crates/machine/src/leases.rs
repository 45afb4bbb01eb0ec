//! Hands each [`LeaseStep`] to its row.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use guildhall_protocol::{GroupId, Hash, Hint, PublicKey, Record, Tag, Tagged, encode, hash};
use guildhall_tenure::lease::{
    Attempt, Holder, HolderInput, LeaseId, Standby, StandbyInput, Witness,
};

use crate::added::Table;
use crate::{HolderRow, LeaseStep, Phase, StandbyRow, TenureState, View};

/// The rows that a server keeps as a witness. Past this, further groups find no witness in it.
pub const WITNESSED_MAX: usize = 400_000;

/// The names of the leases of those appointments that come after the first `records` of `group`'s chain.
/// So a restored server can ask about those that it has forgotten.
pub fn lease_names(group: GroupId, records: usize) -> RangeInclusive<u64> {
    let Hash(bytes) = hash(Tag::Server, &("lease", group));
    let first = u64::from_le_bytes(std::array::from_fn(|index| bytes[index])) << u16::BITS;
    first | u64::from(u16::try_from(records).unwrap_or(u16::MAX))..=first | u64::from(u16::MAX)
}

fn authority_key(id: LeaseId) -> Bytes {
    encode(&(Table::LeaseAuthorities as u8, id)).into()
}

impl TenureState {
    /// It follows from the key, so a server that has gone back names the appointment as it did before.
    fn lease_id(&self, appointment: Hash) -> LeaseId {
        let Hash(bytes) = hash(Tag::Server, &("lease", &self.key, appointment));
        let before = self.chain.records().iter().position(|it| it.digest() == appointment);
        let name = *lease_names(self.id.group, before.unwrap_or(0)).start();
        LeaseId { name, secret: std::array::from_fn(|index| bytes[16 + index]) }
    }
}

impl View {
    /// See [`crate::Command::Leases`].
    pub(super) fn lease_steps(&mut self, branch: u64, steps: Vec<LeaseStep>) {
        if std::mem::replace(&mut self.leases.branch, branch) != branch {
            self.forget_leases();
        }
        steps.into_iter().for_each(|step| _ = self.lease_step(step));
    }

    /// `None` if it changes nothing.
    pub fn lease_step(&mut self, step: LeaseStep) -> Option<()> {
        match step {
            LeaseStep::Hold(group) => self.hold_lease(group),
            LeaseStep::Holder(group, id, input) => self.holder_step(group, id, input),
            LeaseStep::Inherit(tenure, attempt, row) => {
                let copy = &self.groups.get(&tenure)?.tenure;
                (copy.incoming().is_some() && copy.arrival == attempt).then_some(())?;
                self.set_holder(tenure.group, row)
            }
            LeaseStep::Leave(group) => {
                self.held(group)
                    .all(|it| matches!(it.tenure.phase, Phase::Standby))
                    .then_some(())?;
                self.set_holder(group, None)
            }
            LeaseStep::Follow { group, id, appointment, nonce } => {
                let is_kept =
                    |old: &Arc<StandbyRow>| old.id == id || old.standby.attempt().is_some();
                let is_new = self.directory.get(&group)?.chain.appointment() == Some(appointment)
                    && !self.leases.standbys.get(&group).is_some_and(is_kept);
                let row = StandbyRow { id, appointment, standby: Standby::new(nonce), ends: 0 };
                is_new.then(|| drop(self.leases.standbys.insert(group, Arc::new(row))))
            }
            LeaseStep::Standby(group, id, input) => self.standby_step(group, id, input),
            LeaseStep::Rescue { group, id, attempt, limit_s } => {
                let old = self.leases.standbys.get(&group).filter(|it| it.id == id)?;
                let standby = old.standby.clone().handle(StandbyInput::Begin(attempt));
                let ends =
                    standby.attempt().map(|_| old.ends.max(self.time.saturating_add(limit_s)))?;
                self.leases.standbys.insert(group, Arc::new(StandbyRow { standby, ends, ..**old }));
                Some(())
            }
            LeaseStep::Witness { id, nonce, question } => {
                let rows = &mut self.leases.witnesses;
                let old = rows.get(&id).cloned();
                (old.is_some() || rows.len() < WITNESSED_MAX).then_some(())?;
                let new = old.clone().unwrap_or(Witness::new(nonce)).handle(&question);
                (old.as_ref() != Some(&new)).then(|| drop(rows.insert(id, new)))
            }
            LeaseStep::End(id, question) => {
                self.leases.witnesses.get(&id)?.ends_with(&question).then_some(())?;
                self.added.remove(&authority_key(id));
                self.leases.witnesses.remove(&id).map(drop)
            }
            LeaseStep::WitnessFor { authority, id, nonce, question } => {
                let has_heard = |view: &Self| {
                    view.leases.witnesses.get(&id).is_some_and(Witness::has_heard_authority)
                };
                let had_heard = has_heard(self);
                self.lease_step(LeaseStep::Witness { id, nonce, question })?;
                if has_heard(self) && !had_heard {
                    self.added.insert(authority_key(id), Bytes::copy_from_slice(&authority.0));
                }
                Some(())
            }
            LeaseStep::Keep(key, order) => {
                let group = order.value.group;
                self.directory.get(&group)?.chain.awaits(&order.value).then_some(())?;
                self.leases.orders.insert(group, (key, order.into()));
                Some(())
            }
        }
    }

    /// Whether the witness's row `id` may have been made for `server`. Earlier releases did not keep that.
    pub fn may_be_lease_of(&self, id: LeaseId, server: PublicKey) -> bool {
        self.added.get(&authority_key(id)).is_none_or(|it| *it == server.0[..])
    }

    /// See [`crate::Leases::forget`].
    pub(crate) fn forget_leases(&mut self) {
        self.leases.forget();
        let tag = Table::LeaseAuthorities as u8;
        let keys = self.added.range(Bytes::copy_from_slice(&[tag])..).map(|it| it.0.clone());
        for key in Vec::from_iter(keys.take_while(|it| it[0] == tag)) {
            self.added.remove(&key);
        }
    }

    /// Whether a handoff has the holder's row of `group`, which then must not change.
    pub fn is_lease_in_handoff(&self, group: GroupId) -> bool {
        self.held(group).any(|it| it.tenure.outgoing().is_some() || it.tenure.incoming().is_some())
    }

    fn hold_lease(&mut self, group: GroupId) -> Option<()> {
        let tenure = &self.held(group).find(|it| matches!(it.tenure.phase, Phase::Serving))?.tenure;
        let (appointment, standby) = (tenure.chain.appointment()?, tenure.standby()?.clone());
        let row = match self.leases.holders.get(&group) {
            Some(old) if old.appointment != appointment => return None,
            Some(old) => HolderRow { standby, ..HolderRow::clone(old) },
            None => {
                let (id, holder) = (tenure.lease_id(appointment), Holder::default());
                HolderRow { id, appointment, standby, holder }
            }
        };
        self.set_holder(group, Some(row))
    }

    fn holder_step(&mut self, group: GroupId, id: LeaseId, input: HolderInput<Hint>) -> Option<()> {
        let old = self.leases.holders.get(&group).filter(|it| it.id == id)?;
        // A group that waits could else neither end its handoff nor go on.
        (input == HolderInput::Waive || !self.is_lease_in_handoff(group)).then_some(())?;
        let new = old.holder.clone().handle(input);
        self.set_holder(group, new.map(|holder| HolderRow { holder, ..HolderRow::clone(old) }))
    }

    fn set_holder(&mut self, group: GroupId, row: Option<HolderRow>) -> Option<()> {
        (self.leases.holders.get(&group).map(Arc::as_ref) != row.as_ref()).then_some(())?;
        match row {
            Some(row) => self.leases.holders.insert(group, Arc::new(row)),
            None => self.leases.holders.remove(&group),
        };
        Some(())
    }

    fn standby_step(
        &mut self,
        group: GroupId,
        id: LeaseId,
        input: StandbyInput<Hint>,
    ) -> Option<()> {
        let old = self.leases.standbys.get(&group).filter(|it| it.id == id)?;
        let new = StandbyRow { standby: old.standby.clone().handle(input), ..**old };
        (new != **old).then(|| drop(self.leases.standbys.insert(group, Arc::new(new))))
    }

    pub(super) fn is_rescuing(&self, group: GroupId, attempt: Attempt) -> bool {
        self.leases.standbys.get(&group).is_some_and(|it| it.standby.attempt() == Some(attempt))
    }

    /// A tenure of `group` has begun here by a loss.
    pub(super) fn lease_after_loss(&mut self, group: GroupId) -> Option<()> {
        self.leases.orders.remove(&group);
        if let Some(id) = self.leases.standbys.get(&group).map(|it| it.id) {
            self.standby_step(group, id, StandbyInput::Serve);
        }
        // The loss has dismissed the standby, which another server must store. Not so if this or an
        // earlier one has taken the group from another server or branch, for which that one may never be able to.
        let chain = &self.directory.get(&group)?.chain;
        let (Record::Loss(loss), earlier) = chain.records().split_last()? else { return None };
        let (order, row) =
            (loss.value.order.as_ref().map(|it| &it.value), self.leases.holders.get(&group)?);
        let mut since_loss = earlier.iter().rev().take_while(|it| !matches!(it, Record::Loss(_)));
        let is_taken = chain.tenures().iter().nth_back(1)?.server != loss.value.server
            || order.is_some_and(|it| it.overrules.is_some() || it.settles.is_some())
            || !since_loss.any(|it| it.digest() == row.appointment);
        is_taken.then(|| self.set_holder(group, None))?
    }
}
