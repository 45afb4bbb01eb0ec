//! A handoff as the outgoing server decides it. Its log holds the one decision: release or abort.

use std::sync::Arc;

use guildhall_protocol::limits::{CHAIN_RECORDS_MAX, DEADLINE_S_MAX};
use guildhall_protocol::{
    Content, Handoff, HandoffOutcome, Record, Refusal, Salt, SecretKey, Time,
};

use super::format::Rule;
use super::{
    Aborted, Attempt, Changes, Group, Halt, Known, Outcome, Phase, Sealing, SourceStep, TenureId,
    View,
};

/// So many outcomes are kept for the requests that still wait for them. No decision rests on them.
const ABORTED_KEPT: usize = 16;

impl View {
    /// `None` if the step is not for the present attempt and phase.
    pub(super) fn source_step(
        &mut self,
        id: TenureId,
        attempt: u64,
        step: SourceStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let tenure = self.groups.get(&id)?.tenure.clone();
        let beginning = matches!(step, SourceStep::Begin { .. });
        if attempt != tenure.attempt + u64::from(beginning) {
            return None;
        }
        let (time, is_ahead) =
            (self.groups[&id].time(self.time), self.rules().has(Rule::SealsSignedAhead));
        let deadline_max = if is_ahead { time.saturating_add(DEADLINE_S_MAX) } else { Time::MAX };
        let phase = match (step, tenure.phase.clone()) {
            (SourceStep::Begin { order, target }, Phase::Serving) => {
                if order.value != tenure.chain.order(target.server) {
                    return Some(Outcome::Refused(Refusal::StaleChain));
                }
                if self.rules().has(Rule::OwnersPhrase) && self.groups[&id].awaits_recovery_key() {
                    return Some(Outcome::Refused(Refusal::NeedsPhrase));
                }
                if tenure.chain.records().len() >= CHAIN_RECORDS_MAX {
                    return Some(Outcome::Refused(Refusal::TooLarge));
                }
                // Ahead of the freeze, which they would lengthen.
                self.make_jumps(id, changes)?;
                let tenure = Arc::make_mut(&mut self.group_mut(id)?.tenure);
                (tenure.attempt, tenure.release_by) = (attempt, Time::MAX);
                Phase::Copying(Attempt { order, target, accepted: None })
            }
            (SourceStep::Accepted { succession, card }, Phase::Copying(now))
                if now.accepted.is_none() =>
            {
                Phase::Copying(Attempt { accepted: Some((succession, card)), ..now })
            }
            (SourceStep::Freeze, Phase::Copying(now)) if now.accepted.is_some() => {
                Phase::Frozen(now)
            }
            (SourceStep::FreezeUntil(end), Phase::Copying(now)) if now.accepted.is_some() => {
                self.make_jumps(id, changes)?;
                self.commit_former_cards(id, changes)?;
                Arc::make_mut(&mut self.group_mut(id)?.tenure).release_by = end;
                Phase::Frozen(now)
            }
            // The target might refuse such seals, and nothing could take the group back.
            (SourceStep::Release { salt, .. }, Phase::Frozen(now))
                if !(time..=deadline_max).contains(&tenure.release_by) =>
            {
                tracing::warn!(group = %id.group, "aborted a handoff whose release came too late");
                self.abort(id, &now, HandoffOutcome::Stalled, salt, changes)?;
                Phase::Serving
            }
            (SourceStep::Release { heads, salt }, Phase::Frozen(now))
                if heads == self.groups[&id].heads_digest() =>
            {
                let deadline = if is_ahead { tenure.release_by } else { time };
                return self.release(id, now, (salt, deadline), changes);
            }
            (SourceStep::Renew { key, succession, card, salt }, Phase::Copying(now))
                if now.accepted.is_none() && !self.groups.contains_key(&id.next()) =>
            {
                let accepted = Attempt { accepted: Some((succession, card)), ..now };
                self.make_jumps(id, changes)?;
                self.release(id, accepted, (salt, time), changes)?;
                let group = Group::clone(self.groups.get(&id)?);
                self.succeed(group, id.next(), key, changes);
                return Some(Outcome::Done);
            }
            (SourceStep::Abort { outcome, salt }, Phase::Copying(now) | Phase::Frozen(now)) => {
                self.abort(id, &now, outcome, salt, changes)?;
                Phase::Serving
            }
            (SourceStep::Activated, Phase::Released { attempt, .. }) => {
                Phase::Released { attempt, activated: true }
            }
            (SourceStep::StandDown, Phase::Released { .. }) => Phase::Halted(Halt::LongerChain),
            (SourceStep::Erase, Phase::Released { .. }) => {
                self.erase(id, changes);
                return Some(Outcome::Done);
            }
            (SourceStep::Erase, Phase::Halted(_))
                if self.rules().has(Rule::HaltsEnd)
                    && self.directory.get(&id.group).is_some_and(|known| {
                        known.tenure() > id
                            || tenure.is_former_standbys()
                            || self.rules().has(Rule::Disputes)
                                && known.chain.fork(&tenure.chain).is_some()
                    }) =>
            {
                self.erase(id, changes);
                return Some(Outcome::Done);
            }
            _ => return None,
        };
        self.set_phase(id, phase, changes)
    }

    /// Seals every stream, and makes the record that lets the target begin.
    fn release(
        &mut self,
        id: TenureId,
        attempt: Attempt,
        (salt, deadline): (Salt, Time),
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let (succession, card) = attempt.accepted.clone()?;
        let mut sequencer = self.sequencer(id, salt, changes)?;
        let record = Record::Handoff(Handoff::release(succession, &sequencer.group.tenure.key));
        let chain = Arc::new((*sequencer.group.tenure.chain).clone().appended(&[record]).ok()?);
        let sealing = Sealing { salt, deadline, server: attempt.target.server };
        for stream in Vec::from_iter(sequencer.group.streams.keys().copied()) {
            let seal =
                sealing.entry(&sequencer.group.streams[&stream], &sequencer.group.tenure.key);
            sequencer.sign_and_commit(stream, seal, None).expect("a seal at the tip is valid");
        }
        Arc::make_mut(&mut sequencer.group.tenure).chain = chain.clone();
        self.set_phase(id, Phase::Released { attempt, activated: false }, changes);
        Some(self.learn(Known { card: Some(card), ..chain.into() }, changes))
    }

    /// Ends the tenure of `group`, and begins `id` on its streams where they are.
    pub(super) fn succeed(
        &mut self,
        mut group: Group,
        id: TenureId,
        key: SecretKey,
        changes: &mut Changes,
    ) {
        self.erase(group.id(), changes);
        group.cease_to_be_copy();
        let tenure = Arc::make_mut(&mut group.tenure);
        (tenure.id, tenure.key, tenure.phase) = (id, key, Phase::Serving);
        (tenure.arrival, tenure.attempt) = (tenure.attempt, 0);
        tenure.aborted.clear();
        self.offers.insert(id.group, (tenure.id.number, tenure.arrival));
        group.homes.forget_telling();
        self.groups.insert(id, Arc::new(group));
        changes.phases.insert(id);
        changes.homes.insert(id);
    }

    fn abort(
        &mut self,
        id: TenureId,
        attempt: &Attempt,
        outcome: HandoffOutcome,
        salt: Salt,
        changes: &mut Changes,
    ) -> Option<()> {
        let mut sequencer = self.sequencer(id, salt, changes)?;
        if attempt.accepted.is_some() {
            let notice = Content::HandoffAborted { server: attempt.target.server };
            sequencer
                .author(id.group.stream(), notice, None)
                .expect("an owner has made the stream");
        }
        let (tenure, target) = (Arc::make_mut(&mut sequencer.group.tenure), attempt.target.server);
        // A standby keeps its copy, and is owed the news in any case.
        if attempt.accepted.is_some()
            && attempt.target.within_limits()
            && tenure.chain.provisions().standby != Some(target)
            && sequencer.rules.has(Rule::AbandonedTargetsAreTold)
        {
            tenure.ancestry.abandon(attempt.target.clone());
        }
        tenure.aborted.push(Aborted { attempt: tenure.attempt, target: Some(target), outcome });
        tenure.aborted.drain(..tenure.aborted.len().saturating_sub(ABORTED_KEPT));
        Some(())
    }
}
