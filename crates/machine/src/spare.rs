//! A standby's whole copy that is too far from its next cut is set aside, as the *spare*, and a second is
//! made beside it. That takes its place only if the spare could have come to the same by its own fold.

use std::sync::Arc;

use guildhall_protocol::{Slots, Tip};

use super::{Changes, Checked, Group, Outcome, TenureState, View};

impl Group {
    /// Compares `slots`, which this copy is about to fold, with `spare`. `None` if they are of another history.
    pub(super) fn pass(
        &mut self,
        spare: &Self,
        Checked { run, links, .. }: &Checked,
        slots: &Slots,
    ) -> Option<()> {
        let start = || Tip::start(self.id().group, run.stream, run.born);
        let tip = self.streams.get(&run.stream).map_or_else(start, |held| held.tip().clone());
        let kept = spare.streams.get(&run.stream);
        let shared = kept.map_or(0, |kept| kept.size().saturating_sub(tip.size()));
        let goings = &mut Arc::make_mut(&mut self.tenure).goings;
        goings.note(tip.is_group_wide(), &slots.slice(shared, u64::MAX));
        let reaches_head = (1..=slots.count()).contains(&shared);
        (!reaches_head
            || links.follow(tip, &slots.slice(0, shared))?.previous() == kept?.tip().previous())
        .then_some(())
    }
}

impl View {
    /// Keeps a whole copy as it is, so that its source makes another.
    pub(super) fn set_aside(
        &mut self,
        Group { tenure, .. }: &Group,
        changes: &mut Changes,
    ) -> Outcome {
        tracing::warn!(group = %tenure.id.group, "a standby's copy is too far from a whole cut, and is made anew");
        let spare =
            TenureState::of_standby(tenure.id.spare(), tenure.stored_as.1, tenure.chain.clone());
        self.rename(tenure.id, spare, changes);
        Outcome::Rejected
    }

    /// The same for a copy that a handoff has taken over. Its source will ask what is held.
    pub(super) fn begin_handoff_anew(&mut self, copy: &Group, changes: &mut Changes) -> Outcome {
        self.set_aside(copy, changes);
        let tenure = TenureState {
            stored_as: (copy.id().number, copy.tenure.arrival),
            following: None,
            backlog: <_>::default(),
            ..TenureState::clone(&copy.tenure)
        };
        self.begin_copy(tenure, changes);
        Outcome::NotNow
    }

    /// Whether `copy` lacks anything of the spare that no member's commit has taken away.
    pub(super) fn has_more_in_spare(&self, copy: &Group) -> bool {
        let Some(spare) = self.groups.get(&copy.id().spare()) else { return false };
        copy.tenure.goings.has_removal_without_cause()
            || spare.streams.iter().any(|(id, kept)| match copy.streams.get(id) {
                Some(new) => new.size() < kept.size(),
                None => !spare.may_lose(kept, self.time, copy.tenure.ancestry.roll.as_deref()),
            })
    }

    /// Erases the spare, whose place `copy` takes.
    pub(super) fn replace_spare(&mut self, copy: &mut Group, changes: &mut Changes) {
        Arc::make_mut(&mut copy.tenure).goings = <_>::default();
        self.erase(copy.id().spare(), changes);
    }
}
