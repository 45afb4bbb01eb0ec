//! Gates on getting things done: everyone in, and paging.

use guildhall_judge::{Context, Evidence, Judge, Rule, Subject, Verdict};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Circumstances;
use super::removals::Removals;
use super::timeline::NEVER;
use crate::plan::{StreamKind, micros};
use crate::record::{Crash, Micros, Motive, Outcome, Purpose, Visit};

pub(super) struct Progress<'a> {
    pub run: &'a Circumstances<'a>,
    pub evidence: &'a Evidence<'a>,
    pub judge: Judge<'a>,
    pub removals: Removals,
}

impl Progress<'_> {
    pub fn check(mut self) -> Verdict {
        self.check_visits();
        self.check_refusals();
        self.check_pagers();
        self.check_handoffs();
        self.check_final_groups();
        self.check_crashes();
        self.judge.verdict
    }

    fn deadline(&self) -> Micros {
        micros(self.run.plan.scenario.clients.deadline_s)
    }

    fn check_visits(&mut self) {
        for visit in &self.run.record.visits {
            let Visit { user, group, purpose, outcome, .. } = *visit;
            let subject = Subject { user: Some(user), group, at: visit.ended };
            match purpose {
                Purpose::BadInvite | Purpose::BannedRejoin => {
                    let stays = self.evidence.group(group).stays(user);
                    let got_in = outcome == Outcome::Finished
                        || (purpose == Purpose::BadInvite && !stays.is_empty());
                    let problem = format_args!("{purpose:?} got in");
                    self.judge.check(Rule::Private, !got_in, subject, problem);
                }
                _ if outcome == Outcome::Abandoned || purpose == Purpose::Probe => {}
                _ => self.check_deadline(visit),
            }
        }
    }

    fn check_deadline(&mut self, visit: &Visit) {
        let Visit { user, group, purpose, outcome, scheduled, ended, .. } = *visit;
        let Circumstances { plan, timeline, .. } = self.run;
        let due = timeline.due(visit);
        let (is_removed, until) = (self.removals.excuse(visit, due), ended.min(due));
        // Unfinished before it was due means that the run ended during an outage.
        if timeline.lapses(scheduled, until)
            || (outcome == Outcome::Unfinished && ended < due)
            || (outcome != Outcome::Finished && is_removed)
        {
            return;
        }
        let subject = Subject { user: Some(user), group, at: until };
        let in_time = outcome == Outcome::Finished && ended <= due;
        let problem = format_args!("{purpose:?} was {outcome:?} after {} µs", ended - scheduled);
        self.judge.check(Rule::Live, in_time, subject, problem);
        let paging = |from_s, to_s| micros(from_s) <= until && scheduled <= micros(to_s);
        if plan.scenario.pagers.iter().any(|block| paging(block.from_s, block.to_s)) {
            self.judge.check(Rule::Paging, in_time, subject, problem);
        }
        for &circle in visit.circles.iter().filter(|_| in_time && !is_removed) {
            let model = self.evidence.stream(circle);
            let joined = model.slots.is_none() || !model.stays(user).is_empty();
            let problem = format_args!("a finished join left out circle {circle}");
            self.judge.check(Rule::Live, joined, subject, problem);
        }
    }

    /// Only a removal by then can excuse refusing a member's commit.
    fn check_refusals(&mut self) {
        let (run, evidence) = (self.run, self.evidence);
        for write in run.record.answers.writes.iter().filter(|one| one.is_refused()) {
            let (user, stream, model) = (write.author, write.stream, evidence.stream(write.stream));
            let lapsed = run.timeline.lapses(write.scheduled, write.answered);
            if write.motive != Motive::Control && model.slots.is_some() && !lapsed {
                let stayed = matches!(model.stays(user), [stay] if stay.removed.is_none())
                    || evidence.was_surely_in(user, stream, (write.sent, write.answered));
                let subject = evidence.subject(user, stream, write.answered);
                let problem = format_args!("stream {stream} refused a member's commit");
                self.judge.check(Rule::Live, !stayed, subject, problem);
            }
        }
    }

    /// The other replicas may have hidden a crash from every client, but no run that has one is sound.
    fn check_crashes(&mut self) {
        let Circumstances { timeline, record, .. } = self.run;
        for Crash { server, text } in &record.crashes {
            match timeline.is_struck_beyond_brief(*server, NEVER) {
                true => self.judge.verdict.excuse(Rule::Sound, || text.clone()),
                false => self.judge.verdict.count(Rule::Sound, false, || text.clone()),
            }
        }
    }

    fn check_pagers(&mut self) {
        let timeline = &self.run.timeline;
        for pager in &self.run.record.pagers {
            let (user, group, (from, to)) = (pager.user, pager.group, pager.longest_wait);
            if timeline.lapses(from, to) {
                continue;
            }
            let start = timeline.clock_start(user, group, from, self.deadline());
            let advanced = (pager.slots > 0 || start > from) && to <= start + self.deadline();
            let subject = Subject { user: Some(user), group, at: to };
            let problem =
                format_args!("a pager read {} slots and waited {} µs", pager.slots, to - from);
            self.judge.check(Rule::Paging, advanced, subject, problem);
        }
    }

    fn check_handoffs(&mut self) {
        let run = self.run;
        let mut winners = FxHashMap::default();
        for handoff in &run.record.handoffs {
            let (group, tenure, to) = (handoff.group, handoff.tenure, handoff.to);
            let subject = Subject { user: None, group, at: handoff.ended };
            if !run.plan.scenario.handoffs[handoff.block].may_fail && !run.is_lost(group) {
                let problem = format_args!("the handoff to server:{} was not done", to + 1);
                self.judge.check(Rule::Live, handoff.done, subject, problem);
            }
            if handoff.done {
                let winner = *winners.entry((group, tenure)).or_insert(to);
                let problem = format_args!("two handoffs from tenure {tenure} both won");
                self.judge.check(Rule::Authority, winner == to, subject, problem);
            }
        }
        for group in
            run.record.answers.final_groups.iter().filter(|group| !group.tenures.is_empty())
        {
            for (tenure, (server, _)) in (0..).zip(&group.tenures[1..]) {
                let planned = run.plan.group(group.group).tenures.get(tenure as usize + 1);
                let expected = planned.or(winners.get(&(group.group, tenure)));
                let subject = Subject { user: None, group: group.group, at: run.plan.duration() };
                let problem = format_args!("tenure {tenure} was followed by the wrong server");
                self.judge.check(
                    Rule::Authority,
                    expected.is_none_or(|to| to == server),
                    subject,
                    problem,
                );
            }
        }
    }

    fn check_final_groups(&mut self) {
        let run = self.run;
        let plan = run.plan;
        let finals = FxHashMap::from_iter(
            run.record.answers.final_groups.iter().map(|one| (one.group, one)),
        );
        let subject = |group| Subject { user: None, group, at: plan.duration() };
        for group in (0..plan.groups.len() as u32).filter(|group| !run.is_lost(*group)) {
            let last = finals.get(&group);
            let sole = last.is_some_and(|last| {
                let key = last.tenures.last().map(|tenure| tenure.1);
                !last.signers.is_empty() && last.signers.iter().all(|signer| Some(*signer) == key)
            });
            let problem = format_args!("there is not exactly one authority: {last:x?}");
            self.judge.check(Rule::Live, sole, subject(group), problem);
            let accepts = last.is_some_and(|last| last.accepts_commits);
            let problem = format_args!("no commit was accepted after the drain");
            self.judge.check(Rule::Live, accepts, subject(group), problem);
        }
        let read_again = FxHashSet::from_iter(&run.record.read_again);
        for (stream, plan) in (0..).zip(&plan.streams) {
            let model = self.evidence.stream(stream);
            let is_made = plan.kind != StreamKind::Created || read_again.contains(&stream);
            if is_made && !run.is_lost(plan.group) {
                let is_read = model.slots.is_some();
                let how =
                    if is_read { "until its server was restarted" } else { "after the drain" };
                let problem = format_args!("stream {stream} could not be read {how}");
                let at_once = is_read && !read_again.contains(&stream);
                self.judge.check(Rule::Readable, at_once, subject(plan.group), problem);
            }
        }
    }
}
