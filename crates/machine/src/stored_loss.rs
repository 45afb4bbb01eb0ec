//! A loss that this server has signed, and by which it has not gone on yet.
//!
//! It lies beside the copy, which stays as it is: a standby's is still fed. No directory has the record
//! until a witness has filed it, so one that reached nobody changes nothing.

use std::sync::Arc;

use guildhall_protocol::{Chain, Contest, GroupId, Hash, Salt};

use crate::history::MissingTexts;
use crate::{Changes, Known, Outcome, StoredLoss, TenureId, View};

impl View {
    /// The chain of the stored loss of `group`, if it is filed here too, and so is due to begin.
    pub fn filed_loss(&self, group: GroupId) -> Option<&Arc<Chain>> {
        let (stored, filed) = (self.stored_losses.get(&group)?, self.directory.get(&group)?);
        let is_filed = filed.branches().any(|it| it.chain.last() == stored.chain.last());
        let is_stuck = filed.chain.last() == stored.chain.last() && filed.is_disputed();
        (is_filed && !is_stuck && self.copy_for(&stored.chain).is_ok()).then_some(&stored.chain)
    }

    /// See [`crate::Command::StoreLoss`].
    pub(super) fn store_loss(&mut self, new: StoredLoss, changes: &mut Changes) -> Option<Outcome> {
        let group = new.chain.group();
        self.stopped(group)?;
        new.may_follow(self.directory.get(&group)?).then_some(())?;
        // A second record would be a rival of the first.
        let stored = match self.stored_losses.get(&group) {
            Some(old) if old.may_be_filed && old.grounds() == new.grounds() => {
                let (time, cut) = (old.time.max(new.time), old.cut.max(new.cut));
                StoredLoss { time, cut, ..StoredLoss::clone(old) }
            }
            Some(old) if old.may_be_filed && !new.may_be_filed => return Some(Outcome::Done),
            _ => new,
        };
        changes.phases.insert(TenureId::current(&stored.chain));
        self.stored_losses.insert(group, Arc::new(stored));
        Some(Outcome::Done)
    }

    /// See [`crate::Command::BeginLoss`].
    pub(super) fn begin_loss(
        &mut self,
        (group, record): (GroupId, Hash),
        salt: Salt,
        missing: MissingTexts,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let stored = self.stored_losses.get(&group).filter(|it| it.chain.last() == record)?.clone();
        self.copy_for(&stored.chain).ok()?;
        // Another record of the owner's has come here first. This server's branch is its own all the same.
        let filed = self.directory.get(&group)?;
        if filed.rivals.iter().any(|it| it.chain.last() == record) {
            let own = Known::from(stored.chain.clone()).improved_by(filed)?;
            self.directory.insert(group, Arc::new(own));
            changes.phases.insert(TenureId::current(&stored.chain));
        }
        let outcome = self.reopen(
            stored.chain.clone().into(),
            (stored.key.clone(), salt),
            missing,
            false,
            changes,
        )?;
        self.stored_losses.remove(&group);
        Some(outcome)
    }

    /// Forgets a stored loss that `known` has overtaken, unless it may be a rival at a witness. Wakes
    /// whoever waits for one.
    pub(super) fn review_stored_loss(&mut self, known: &Known, changes: &mut Changes) {
        let group = known.chain.group();
        let Some(stored) = self.stored_losses.get(&group) else { return };
        changes.phases.insert(TenureId::current(&stored.chain));
        let is_rival = known.chain.contest(&stored.chain) == Contest::Undecided;
        if !(stored.may_follow(known) || stored.may_be_filed && is_rival) {
            self.stored_losses.remove(&group);
        }
    }
}
