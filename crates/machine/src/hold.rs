//! Holds a log's groups once commits may have been lost, since going on could reuse a position or
//! undo a purge or a ban.

use std::sync::Arc;

use guildhall_protocol::{Chain, GroupId, Hint, Time};

use super::format::Rule;
use super::{Changes, Halt, Known, Outcome, Phase, TenureState, View};

impl TenureState {
    /// Whether its key may have signed more than this data shows. A copy that was ready may have
    /// been activated since. A released tenure has signed its last, and must still send the seals.
    fn may_have_gone_on(&self) -> bool {
        self.governs() || self.incoming().is_some_and(|copy| copy.ready.is_some())
    }

    /// Whether it is a copy that has not been activated, even if it is held.
    pub fn is_copy(&self) -> bool {
        matches!(self.unheld_phase(), Phase::Incoming(_) | Phase::Standby)
    }

    /// Whether it is a promised copy that has been held since.
    pub fn is_held_copy(&self) -> bool {
        self.is_copy() && matches!(self.phase, Phase::Halted(_))
    }

    /// The other server of the handoff that it is in, or was in when it was held.
    pub fn counterpart(&self) -> Option<&Hint> {
        match self.unheld_phase() {
            Phase::Incoming(incoming) => Some(&incoming.source),
            Phase::Copying(attempt) | Phase::Frozen(attempt) | Phase::Released { attempt, .. } => {
                Some(&attempt.target)
            }
            Phase::Standby => Some(&self.following.as_ref()?.source),
            Phase::Serving | Phase::Halted(_) => None,
        }
    }

    pub(super) fn unheld_phase(&self) -> &Phase {
        match &self.phase {
            Phase::Halted(
                Halt::Held(before) | Halt::Failed(before) | Halt::Restored { before, .. },
            ) => before,
            phase => phase,
        }
    }
}

impl View {
    pub fn hold(&mut self, changes: &mut Changes) {
        self.hold_as(Halt::Held, changes);
    }

    /// The same, for a view whose time is that of its backup.
    pub fn hold_backup(&mut self, changes: &mut Changes) {
        let copied = self.time;
        self.hold_as(|before| Halt::Restored { before, copied }, changes);
        // No log replays this, so it holds for a backup of any format.
        Arc::make_mut(&mut self.ticks).settle(1);
    }

    /// See [`crate::contain`].
    pub(super) fn hold_failed(&mut self, group: GroupId, changes: &mut Changes) {
        self.stored_losses.remove(&group);
        let tenures = self.held(group).map(|group| group.tenure.clone());
        for tenure in Vec::from_iter(tenures.filter(|tenure| tenure.may_have_gone_on())) {
            let held = Halt::Failed(Box::new(tenure.phase.clone()));
            self.set_phase(tenure.id, Phase::Halted(held), changes);
        }
    }

    fn hold_as(&mut self, halt: impl Fn(Box<Phase>) -> Halt, changes: &mut Changes) {
        // Their tenures may have begun since.
        self.stored_losses.clear();
        self.forget_leases();
        let tenures = self.groups.values().map(|group| group.tenure.clone());
        for tenure in tenures.filter(|tenure| tenure.may_have_gone_on()).collect::<Vec<_>>() {
            let held = halt(Box::new(tenure.phase.clone()));
            self.set_phase(tenure.id, Phase::Halted(held), changes);
        }
        self.doubt_followings();
        let leaves_mark = self.rules().has(Rule::OnlyHoldsSettleTicks);
        Arc::make_mut(&mut self.ticks).settle(leaves_mark.into());
    }

    fn doubt_followings(&mut self) {
        for id in Vec::from_iter(self.groups.keys().copied()) {
            self.following_mut(id).into_iter().for_each(|following| following.went_back = true);
        }
    }

    /// See [`super::Command::StoodIn`].
    pub(super) fn stood_in(&mut self, run: u64) -> Outcome {
        self.leases.doubt(run);
        self.doubt_followings();
        Arc::make_mut(&mut self.ticks).excuse(run);
        Outcome::Done
    }

    /// See [`super::Command::WentBack`].
    pub(super) fn went_back(&mut self, since: Time, shown: Time, changes: &mut Changes) -> Outcome {
        self.hold_as(|before| Halt::Restored { before, copied: since }, changes);
        self.drop_unfinished_copies(changes);
        Arc::make_mut(&mut self.ticks).settle(shown);
        if self.rules().has(Rule::RollbacksMarkVaults) {
            self.mark_vaults_restored();
        }
        Outcome::Done
    }

    /// Whether `shown` has a handoff by a tenure that still governs. Only the log signs one, so the
    /// disks have gone back, and any other group may have been handed on as well.
    pub fn has_forgotten_handoff(&self, shown: &Chain) -> bool {
        self.held(shown.group()).filter(|it| it.tenure.governs()).any(|held| {
            let (own, key) = (held.tenure.chain.current(), held.tenure.key.public());
            shown.tenure(own.number).is_some_and(|it| it.record == own.record && it.key == key)
                && shown.tenure(own.number + 1).is_some_and(|next| next.copied.is_none())
        })
    }

    /// See [`super::Command::Alarm`].
    pub(super) fn alarm(
        &mut self,
        count: u64,
        shown: Option<Known>,
        changes: &mut Changes,
    ) -> Outcome {
        let is_new = shown
            .as_ref()
            .map_or(count > self.leases.alarms, |it| self.has_forgotten_handoff(&it.chain));
        shown.into_iter().for_each(|known| _ = self.learn(known, changes));
        if is_new {
            tracing::error!(
                "holding all groups: this server has forgotten a handoff, so its disks have gone back"
            );
            self.leases.alarms = count.max(self.leases.alarms + 1);
            self.went_back(0, 0, changes);
        }
        Outcome::Done
    }

    /// Such a copy may have been finished and activated since, and its source would finish it again
    /// under the same key. Held, it would keep its text for good. `offers` bars its return.
    pub fn drop_unfinished_copies(&mut self, changes: &mut Changes) {
        let copies = self.groups.values().filter(|group| group.is_unpromised_copy());
        for id in Vec::from_iter(copies.map(|group| group.id())) {
            self.discard(id, changes);
        }
    }
}
