//! What a log does about a [`Restart`].

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_protocol::{Salt, Time};

use crate::format::Rule;
use crate::restart::can_jump;
use crate::{Changes, Group, Halt, Outcome, Phase, Restart, TenureId, View};

fn latest_time(group: &Group) -> Time {
    group.streams.values().map(|it| it.tip().time()).max().unwrap_or(0)
}

impl View {
    /// Does nothing if this restart, or a later one, has been noted.
    pub(crate) fn restarted(
        &mut self,
        (branch, term): (u64, u64),
        salt: Salt,
        keeps_leases: bool,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        self.restart
            .as_ref()
            .is_none_or(|it| it.branch != branch || it.term < term)
            .then_some(())?;
        // Nobody would tell this server that it has given a word since, or rescued a group.
        if !keeps_leases {
            self.leases
                .doubt(u64::from_le_bytes(std::array::from_fn(|at| salt[salt.len() - 1 - at])));
        }
        // Only a declared loss gives these new positions.
        let renews = self.rules().has(Rule::LossesRenewJumps);
        let has_no_jump = |it: &&Arc<Group>| {
            it.tenure.governs()
                && !it.streams.values().all(|stream| can_jump(stream, &it.tenure.chain, renews))
        };
        for id in Vec::from_iter(self.groups.values().filter(has_no_jump).map(|it| it.id())) {
            let before = Box::new(self.groups[&id].tenure.phase.clone());
            self.set_phase(id, Phase::Halted(Halt::Held(before)), changes);
        }
        // The log's own time counts too, or a new stream could show when a hidden one was last written.
        let skips_copies = self.rules().has(Rule::RestartsReadNoCopies);
        let is_read = |it: &&Arc<Group>| !(skips_copies && it.is_unfinished_copy());
        let times = self.groups.values().filter(is_read).map(|it| latest_time(it));
        let until = times.fold(self.time.saturating_sub(1), Time::max);
        let in_phase = |is_it: fn(&Phase) -> bool| {
            let groups = self.groups.values().filter(|it| is_it(&it.tenure.phase));
            BTreeSet::from_iter(groups.map(|it| it.id()))
        };
        let mut arrivals = in_phase(|phase| matches!(phase, Phase::Incoming(_)));
        let mut has_any = self.groups.values().any(|it| is_read(&it));
        // A replay may still hold a copy that its runs have ended. So the offers and the chains speak for those.
        if skips_copies {
            arrivals.retain(|id| is_read(&&self.groups[id]));
            let offers =
                self.offers.iter().map(|(&group, &(number, _))| TenureId { group, number });
            arrivals.extend(offers.filter(|id| !self.has_activated(*id)));
            has_any |= !arrivals.is_empty()
                || self.directory.iter().any(|(_, it)| it.chain.provisions().standby.is_some());
        }
        // Their heads are fixed, and the target would go on from there with no jump. So these abort.
        for id in in_phase(|phase| matches!(phase, Phase::Frozen(_))) {
            Arc::make_mut(&mut self.group_mut(id)?.tenure).release_by = 0;
        }
        // With no group there is nothing to jump, however soon one is founded.
        let (until, time) = if has_any { (until, Some(self.time)) } else { (0, None) };
        self.restart = Some(Arc::new(Restart { branch, term, salt, time, until, arrivals }));
        Some(Outcome::Done)
    }

    /// Has the streams of `id`, which has just begun, jump for the last start. The same disks may have
    /// begun a tenure with the same positions before: by the same handoff, or by a loss of the same number.
    pub(crate) fn renew_jumps(&mut self, id: TenureId) {
        let Some((restart, group)) = self.restart.as_mut().zip(self.groups.get(&id)) else {
            return;
        };
        if restart.time.is_some() && group.tenure.chain.current().copied.is_some()
            || restart.arrivals.contains(&id)
        {
            let restart = Arc::make_mut(restart);
            restart.until = restart.until.max(latest_time(group));
            restart.arrivals.remove(&id);
        }
    }

    /// Makes the jumps that are due in a group which is to be sealed. Its next server knows of none.
    pub(crate) fn make_jumps(&mut self, id: TenureId, changes: &mut Changes) -> Option<()> {
        let Some(salt) = self.restart.as_ref().map(|it| it.salt) else { return Some(()) };
        let mut sequencer = self.sequencer(id, salt, changes)?;
        Vec::from_iter(sequencer.group.streams.keys().copied())
            .into_iter()
            .for_each(|it| sequencer.jump(it));
        Some(())
    }
}
