//! When handoffs, faults and overloads happened, and whom they excuse.

use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;

use crate::plan::{GroupNumber, Micros, Plan, SECOND, ServerNumber, UserNumber, micros};
use crate::record::{Fault, Handoff, Record, Visit};

/// Later than anything in a run, with room to add to it.
pub const NEVER: Micros = Micros::MAX / 4;

/// A run's handoffs and faults.
pub struct Timeline<'a> {
    plan: &'a Plan,
    faults: Vec<&'a Fault>,
    handoffs: FxHashMap<GroupNumber, Vec<&'a Handoff>>,
    /// Sorted and disjoint.
    disturbed: Vec<RangeInclusive<Micros>>,
    lapses: Vec<RangeInclusive<Micros>>,
}

impl<'a> Timeline<'a> {
    pub fn new(plan: &'a Plan, record: &'a Record) -> Self {
        let recover = micros(plan.scenario.recover_s());
        let mut faults = Vec::from_iter(&record.faults);
        faults.sort_by_key(|fault| fault.began);
        let mut handoffs = FxHashMap::<_, Vec<_>>::default();
        record.handoffs.iter().for_each(|one| handoffs.entry(one.group).or_default().push(one));
        let mut disturbed =
            Vec::from_iter(events(record).map(|(began, ended)| began - SECOND..=ended + recover));
        disturbed.sort_by_key(|span| *span.start());
        disturbed.dedup_by(|later, earlier| {
            let overlap = later.start() <= earlier.end();
            if overlap {
                *earlier = *earlier.start()..=*earlier.end().max(later.end());
            }
            overlap
        });
        let lapses = overloads(plan).map(|(from, to)| from..=to + recover).collect();
        Self { plan, faults, handoffs, disturbed, lapses }
    }

    /// Sorted and disjoint.
    pub fn disturbed(&self) -> &[RangeInclusive<Micros>] {
        &self.disturbed
    }

    pub fn is_disturbed(&self, at: Micros) -> bool {
        let next = self.disturbed.partition_point(|span| *span.end() < at);
        self.disturbed.get(next).is_some_and(|span| span.contains(&at))
    }

    /// Whether load marked `beyond_brief` suspends the budgets and gates 10 and 11 in this time.
    pub fn lapses(&self, from: Micros, to: Micros) -> bool {
        self.lapses.iter().any(|lapse| *lapse.start() <= to && from <= *lapse.end())
    }

    pub fn is_calm(&self, at: Micros) -> bool {
        !self.is_disturbed(at) && !self.lapses(at, at)
    }

    /// Whether `server` governed the group, or took part in handing it off, within this time.
    pub fn governs(
        &self,
        server: ServerNumber,
        group: GroupNumber,
        from: Micros,
        to: Micros,
    ) -> bool {
        let handoffs = self.handoffs.get(&group).map_or(&[][..], Vec::as_slice);
        let earlier = handoffs.iter().filter(|handoff| handoff.done && handoff.ended < from);
        let moved_to = earlier.max_by_key(|handoff| handoff.tenure).map(|handoff| handoff.to);
        let takes_part = |handoff: &&Handoff| {
            handoff.to == server && handoff.requested <= to && from <= handoff.ended
        };
        moved_to.or(self.plan.group(group).tenures.last().copied()) == Some(server)
            || handoffs.iter().any(takes_part)
    }

    /// Whether a fault struck a server that this user needed for this group while it lasted.
    pub fn needs(&self, user: Option<UserNumber>, group: GroupNumber, fault: &Fault) -> bool {
        user.is_some_and(|user| self.plan.federation.home(user) == fault.server)
            || self.governs(fault.server, group, fault.began, fault.ended.unwrap_or(NEVER))
    }

    /// The times in which a whole server that this user needs for this group was lost.
    pub fn outages(
        &self,
        user: Option<UserNumber>,
        group: GroupNumber,
    ) -> impl Iterator<Item = (Micros, Micros)> {
        // A dark site has a fault for each of its servers, and this is asked of every request.
        let home = user.map(|user| self.plan.federation.home(user));
        let first = self.plan.group(group).tenures.last().copied();
        let handoffs = self.handoffs.get(&group).map_or(&[][..], Vec::as_slice);
        let near = self.faults.iter().filter(move |Fault { server, .. }| {
            [home, first].contains(&Some(*server)) || handoffs.iter().any(|it| it.to == *server)
        });
        near.filter_map(move |fault| {
            let down = !self.plan.scenario.faults[fault.block].kind.only_slows();
            let is_outage = fault.whole_server && down && self.needs(user, group, fault);
            // A rescue ends it for the group, though not for the users of that server.
            let is_home = home == Some(fault.server);
            let rescues = handoffs.iter().filter(|one| {
                self.plan.scenario.handoffs[one.block].rescue
                    && one.done
                    && one.from == fault.server
                    && !is_home
            });
            let ends = rescues.map(|one| one.ended).filter(|ended| *ended >= fault.began);
            is_outage.then(|| (fault.began, ends.fold(fault.ended.unwrap_or(NEVER), Micros::min)))
        })
    }

    /// How long a request took, if its user's clock starts when the outages that it met have ended.
    pub fn waited(&self, user: UserNumber, group: GroupNumber, from: Micros, to: Micros) -> Micros {
        let ends = self.outages(Some(user), group).filter(|outage| outage.0 <= to).map(|it| it.1);
        (to - ends.fold(from, Micros::max)).max(0)
    }

    /// When the clock of a request that is allowed `deadline` starts.
    pub fn clock_start(
        &self,
        user: UserNumber,
        group: GroupNumber,
        scheduled: Micros,
        deadline: Micros,
    ) -> Micros {
        self.outages(Some(user), group).fold(scheduled, |start, (began, ended)| {
            if began < start + deadline { start.max(ended) } else { start }
        })
    }

    /// When a visit must have finished.
    pub fn due(&self, visit: &Visit) -> Micros {
        let deadline = micros(self.plan.scenario.clients.deadline_s);
        self.clock_start(visit.user, visit.group, visit.scheduled, deadline) + deadline
    }

    /// Whether a fault marked `beyond_brief` had struck this user's home `by` then, or a server that
    /// governed the group at the time or later.
    pub fn is_beyond_brief(
        &self,
        user: Option<UserNumber>,
        group: GroupNumber,
        by: Micros,
    ) -> bool {
        self.beyond_brief(by).any(|fault| {
            user.is_some_and(|user| self.plan.federation.home(user) == fault.server)
                || self.governs(fault.server, group, fault.began, NEVER)
        })
    }

    /// Whether such a fault had struck `server` by then. It may rightly wait for its operator.
    pub fn is_struck_beyond_brief(&self, server: ServerNumber, by: Micros) -> bool {
        self.beyond_brief(by).any(|fault| fault.server == server)
    }

    fn beyond_brief(&self, by: Micros) -> impl Iterator<Item = &Fault> {
        let is_marked = |fault: &&Fault| self.plan.scenario.faults[fault.block].beyond_brief;
        self.faults.iter().copied().filter(is_marked).take_while(move |fault| fault.began <= by)
    }

    /// Names the last fault that began before `at`, or for a loss the first that began after.
    pub fn blame(&self, at: Micros, is_loss: bool) -> Option<String> {
        let next = self.faults.partition_point(|fault| fault.began <= at);
        let after = self.faults.get(next).filter(|_| is_loss);
        let fault = after.or(self.faults[..next].last())?;
        Some(format!(
            "fault {} ({} on server:{} at {:.2} s)",
            fault.block + 1,
            self.plan.scenario.faults[fault.block].kind.name(),
            fault.server + 1,
            fault.began as f64 / SECOND as f64,
        ))
    }
}

/// The start and end of each handoff and fault. A fault with no end counts as ending at once.
pub fn events(record: &Record) -> impl Iterator<Item = (Micros, Micros)> {
    let handoffs = record.handoffs.iter().map(|handoff| (handoff.requested, handoff.ended));
    handoffs.chain(record.faults.iter().map(|one| (one.began, one.ended.unwrap_or(one.began))))
}

/// The start and end of each block of load marked `beyond_brief`.
pub fn overloads(plan: &Plan) -> impl Iterator<Item = (Micros, Micros)> {
    let blocks = plan.scenario.traffic().into_iter().filter(|block| block.2.beyond_brief);
    blocks.map(|(.., traffic)| (micros(traffic.from_s), micros(traffic.to_s)))
}
