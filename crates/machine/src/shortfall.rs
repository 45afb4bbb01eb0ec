//! A group's stopped server takes from its standby the commits that it has lost, before it goes on.
//!
//! They are checked and folded as in any copy, and only [whole cuts](crate::cuts) are.

use std::sync::Arc;

use guildhall_protocol::Counter;

use crate::format::Rules;
use crate::goings::Goings;
use crate::{Checked, Group, Outcome, Phase, TenureId, View};

impl Group {
    /// Whether this server has served the tenure, and has stopped.
    pub fn may_catch_up(&self) -> bool {
        let tenure = &self.tenure;
        matches!(tenure.phase, Phase::Halted(_))
            && !tenure.is_copy()
            && !tenure.is_former_standbys()
    }

    /// `None` if the backlog breaks a rule. The group must then be dropped.
    fn fold_shortfall(&mut self, erasures: &mut u64) -> Option<()> {
        self.may_owe_backlogs_purges(Rules::PRESENT).then_some(())?;
        // They may be of any process.
        Arc::make_mut(&mut self.tenure).ancestry = self.final_ancestry();
        self.recount_outsiders();
        let (backlog, mut goings) = (self.take_backlog(), Goings::default());
        let mut runs = Vec::from_iter(backlog.runs());
        runs.sort_by_key(|checked| checked.run.stream.is_channel());
        for checked @ Checked { run, .. } in runs {
            (run.citation() <= self.group_wide()?.size()).then_some(())?;
            goings.note(run.stream == self.id().group.stream(), &run.slots);
            self.import_awaited(checked, &run.slots, true, Counter::Copy, erasures).ok()?;
            (self.streams[&run.stream].tip().tenure() == self.id().number).then_some(())?;
        }
        let is_sound = !goings.has_removal_without_cause() && !self.has_outsiders();
        self.cease_to_be_copy();
        is_sound.then_some(())
    }
}

impl View {
    /// See [`crate::Command::CatchUp`].
    pub(super) fn catch_up(
        &mut self,
        id: TenureId,
        runs: Vec<Checked>,
        is_whole: bool,
    ) -> Option<Outcome> {
        let mut group = Group::clone(self.groups.get(&id).filter(|it| it.may_catch_up())?);
        runs.iter().all(|it| it.run.start == group.received(&it.run.stream)).then_some(())?;
        let is_taken = runs.into_iter().all(|checked| group.receive(checked).is_some())
            && match is_whole {
                true => group.fold_shortfall(&mut self.erasures).is_some(),
                false => group.has_room_for_backlog(),
            };
        if !is_taken {
            self.group_mut(id)?.take_backlog();
            self.erasures += 1;
            return Some(Outcome::Rejected);
        }
        self.groups.insert(id, Arc::new(group));
        Some(Outcome::Done)
    }
}
