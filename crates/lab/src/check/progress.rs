//! Gates on getting things done: everyone in, and paging.

use rustc_hash::FxHashMap;

use super::{Judge, Subject};
use crate::plan::{Micros, StreamKind, micros};
use crate::record::{Gate, Outcome, Purpose, Visit};

impl Judge<'_> {
    fn deadline(&self) -> Micros {
        micros(self.evidence.plan.scenario.clients.deadline_s)
    }

    pub(super) fn check_visits(&mut self) {
        let evidence = self.evidence;
        for visit in &evidence.record.visits {
            let Visit { user, group, purpose, outcome, .. } = *visit;
            let subject = Subject { user: Some(user), group, at: visit.ended };
            let stays = evidence.stream(evidence.plan.group(group).groupwide).stays(user);
            let finished = outcome == Outcome::Finished;
            match purpose {
                Purpose::BadInvite | Purpose::BannedRejoin => {
                    let got_in = finished || (purpose == Purpose::BadInvite && !stays.is_empty());
                    self.check(Gate::Allowed, !got_in, subject, format_args!("{purpose:?} got in"));
                }
                _ if outcome == Outcome::Abandoned || purpose == Purpose::Probe => {}
                // A slow reader's backlog may grow faster than it reads.
                Purpose::Reconnect | Purpose::Resume if evidence.plan.slowness(user).is_some() => {}
                _ if !finished && self.was_removed(visit) => {}
                _ => self.check_deadline(subject, visit),
            }
        }
    }

    /// A removal excuses a visit, unless it is the removal that a rejoin follows.
    fn was_removed(&self, visit: &Visit) -> bool {
        let model = self.evidence.stream(self.evidence.plan.group(visit.group).groupwide);
        let mut removals = model.stays(visit.user).iter().filter_map(|stay| stay.removed);
        // Of a group that was lost for good, nobody can say who had been removed.
        let is_unknown = model.slots.is_none() && visit.outcome == Outcome::Refused;
        is_unknown
            || model.banned.contains(&visit.user)
            || removals.any(|removed| {
                let sent = model.sent(removed);
                let after = |at| sent.is_none_or(|sent| sent + self.evidence.record.skew >= at);
                visit.purpose != Purpose::Rejoin || after(visit.scheduled)
            })
    }

    fn check_deadline(&mut self, subject: Subject, visit: &Visit) {
        let Visit { user, group, purpose, outcome, scheduled, ended, .. } = *visit;
        let evidence = self.evidence;
        let due = evidence.timeline.clock_start(user, group, scheduled, self.deadline());
        let due = due + self.deadline();
        // Unfinished before it was due means that the run ended during an outage.
        if evidence.timeline.lapses(scheduled, ended)
            || (outcome == Outcome::Unfinished && ended < due)
        {
            return;
        }
        let in_time = outcome == Outcome::Finished && ended <= due;
        let problem = format_args!("{purpose:?} was {outcome:?} after {} µs", ended - scheduled);
        self.check(Gate::EveryoneIn, in_time, subject, problem);
        let paging = |from_s, to_s| micros(from_s) <= ended && scheduled <= micros(to_s);
        if evidence.plan.scenario.pagers.iter().any(|block| paging(block.from_s, block.to_s)) {
            self.check(Gate::Paging, in_time, subject, problem);
        }
        for &circle in
            visit.circles.iter().filter(|_| in_time && !self.was_removed(visit)).collect::<Vec<_>>()
        {
            let model = evidence.stream(circle);
            let joined = model.slots.is_none() || !model.stays(user).is_empty();
            let problem = format_args!("a finished join left out circle {circle}");
            self.check(Gate::EveryoneIn, joined, subject, problem);
        }
    }

    pub(super) fn check_pagers(&mut self) {
        let timeline = &self.evidence.timeline;
        for pager in &self.evidence.record.pagers {
            let (user, group, (from, to)) = (pager.user, pager.group, pager.longest_wait);
            if timeline.lapses(from, to) {
                continue;
            }
            let start = timeline.clock_start(user, group, from, self.deadline());
            let advanced = (pager.slots > 0 || start > from) && to <= start + self.deadline();
            let subject = Subject { user: Some(user), group, at: to };
            let problem =
                format_args!("a pager read {} slots and waited {} µs", pager.slots, to - from);
            self.check(Gate::Paging, advanced, subject, problem);
        }
    }

    pub(super) fn check_handoffs(&mut self) {
        let evidence = self.evidence;
        let mut winners = FxHashMap::default();
        for handoff in &evidence.record.handoffs {
            let (group, tenure, to) = (handoff.group, handoff.tenure, handoff.to);
            let subject = Subject { user: None, group, at: handoff.ended };
            if !evidence.plan.scenario.handoffs[handoff.block].may_fail && !evidence.is_lost(group)
            {
                let problem = format_args!("the handoff to server:{} was not done", to + 1);
                self.check(Gate::EveryoneIn, handoff.done, subject, problem);
            }
            if handoff.done {
                let winner = *winners.entry((group, tenure)).or_insert(to);
                let problem = format_args!("two handoffs from tenure {tenure} both won");
                self.check(Gate::Authority, winner == to, subject, problem);
            }
        }
        for group in evidence.record.final_groups.iter().filter(|group| !group.tenures.is_empty()) {
            for (tenure, (server, _)) in (0..).zip(&group.tenures[1..]) {
                let planned = evidence.plan.group(group.group).tenures.get(tenure as usize + 1);
                let expected = planned.or(winners.get(&(group.group, tenure)));
                let subject =
                    Subject { user: None, group: group.group, at: evidence.plan.duration() };
                let problem = format_args!("tenure {tenure} was followed by the wrong server");
                self.check(
                    Gate::Authority,
                    expected.is_none_or(|to| to == server),
                    subject,
                    problem,
                );
            }
        }
    }

    pub(super) fn check_final_groups(&mut self) {
        let evidence = self.evidence;
        let plan = evidence.plan;
        let finals =
            FxHashMap::from_iter(evidence.record.final_groups.iter().map(|one| (one.group, one)));
        let subject = |group| Subject { user: None, group, at: plan.duration() };
        for group in (0..plan.groups.len() as u32).filter(|group| !evidence.is_lost(*group)) {
            let last = finals.get(&group);
            let sole = last.is_some_and(|last| {
                let key = last.tenures.last().map(|tenure| tenure.1);
                !last.signers.is_empty() && last.signers.iter().all(|signer| Some(*signer) == key)
            });
            let problem = format_args!("there is not exactly one authority: {last:x?}");
            self.check(Gate::EveryoneIn, sole, subject(group), problem);
            let accepts = last.is_some_and(|last| last.accepts_commits);
            let problem = format_args!("no commit was accepted after the drain");
            self.check(Gate::EveryoneIn, accepts, subject(group), problem);
        }
        for (stream, (model, plan)) in evidence.streams.iter().zip(&plan.streams).enumerate() {
            if plan.kind != StreamKind::Created && !evidence.is_lost(plan.group) {
                let problem = format_args!("stream {stream} could not be read after the drain");
                self.check(Gate::Saved, model.slots.is_some(), subject(plan.group), problem);
            }
        }
    }
}
