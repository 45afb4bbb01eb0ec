//! Tells [the rule for every copy](guildhall_tenure::fate) what a log knows, and erases or shelves by it.

use std::sync::Arc;

use guildhall_protocol::{Chain, Contest, GroupId, Provision, Record};
use guildhall_tenure::fate::{Course, Facts, Fate, Stage};

use crate::format::Rule;
use crate::{Awaited, Changes, Group, Halt, Outcome, Phase, TenureId, TenureState, View};

/// Whether `record` dismisses or replaces the standby of `chain`.
fn names_other(record: &Record, chain: &Chain) -> bool {
    matches!(record, Record::Amendment { amendment, .. }
        if matches!(amendment.value.change, Provision::Standby(it) if it != chain.provisions().standby))
}

impl TenureState {
    /// `None` while it governs.
    pub fn stage(&self) -> Option<Stage> {
        Some(match &self.phase {
            Phase::Incoming(copy) if copy.ready.is_some() => Stage::Promised,
            Phase::Incoming(_) | Phase::Standby if self.last_cut().is_some() => Stage::Standby,
            Phase::Incoming(_) | Phase::Standby => Stage::Partial,
            Phase::Halted(_) if self.is_copy() => Stage::Held,
            Phase::Halted(Halt::Veiled(_)) => Stage::Veiled,
            Phase::Halted(_) => Stage::Shelved,
            Phase::Released { .. } => Stage::Released,
            Phase::Serving | Phase::Copying(_) | Phase::Frozen(_) => return None,
        })
    }

    /// How `chain` has gone on, given that it has passed this copy by.
    pub fn course_past(&self, chain: &Chain) -> Course {
        let is_whole = chain.has(self.chain.last()) && chain.continues(self.chain.current().record);
        if is_whole { Course::Moved } else { Course::Lost }
    }
}

impl View {
    /// Drops a copy and its key, now that the filed chain or its source has given it up.
    pub(super) fn discard(&mut self, id: TenureId, changes: &mut Changes) {
        let filed = self.directory.get(&id.group).map(|it| it.chain.clone());
        self.discard_for(id, filed.as_deref(), changes);
    }

    /// The same for `chain`. Of a standby's whole copy it drops only what a handoff has added, and it
    /// shelves a promised one that a loss has passed over.
    pub(super) fn discard_for(
        &mut self,
        id: TenureId,
        chain: Option<&Chain>,
        changes: &mut Changes,
    ) {
        let shelves = self.rules().has(Rule::PromisesAreShelved);
        let Some(copy) = self.group_mut(id) else { return };
        let tenure = Arc::make_mut(&mut copy.tenure);
        tenure.awaited = Awaited::default();
        if tenure.last_cut().is_some() {
            let standby = TenureState::of_standby(id, tenure.stored_as.1, tenure.chain.clone());
            self.rename(id, standby, changes);
            self.erasures += 1;
            return self.end_appointment(id.group, changes);
        }
        let stage = tenure.stage().map(|it| if it == Stage::Held { Stage::Promised } else { it });
        let later = chain.filter(|it| shelves && tenure.chain.contest(it).is_better());
        match stage.zip(later).map(|(stage, it)| Facts::new(stage, tenure.course_past(it)).fate()) {
            Some(Fate::Shelve) => self.shelve(id, changes),
            _ => self.erase(id, changes),
        }
    }

    /// How the filed chain has ended the appointment for which `copy` is kept. Not by coming here: this
    /// server may have been restored since, and have no other copy.
    fn course_of_standby(&self, copy: &TenureState, chain: &Chain) -> Course {
        let (own, standby) = (&copy.chain, copy.chain.provisions().standby);
        let later = || chain.records().iter().skip(own.records().len());
        let has_ended = match own.contest(chain) {
            // Nobody waited for it meanwhile, so a copy from before cannot serve a new appointment.
            Contest::Longer => {
                standby != chain.provisions().standby || later().any(|it| names_other(it, own))
            }
            Contest::Wins => self.rules().has(Rule::Disputes),
            _ => false,
        };
        if !has_ended || standby == Some(chain.current().server) {
            return Course::Stays;
        }
        let end = later().find(|it| matches!(it, Record::Loss(_)) || names_other(it, own));
        // A witness may have this server's own loss.
        let is_lost = matches!(end, Some(Record::Loss(_)))
            || self.stored_losses.contains_key(&chain.group())
            || !chain.has(own.last());
        match is_lost && self.rules().has(Rule::AnyWholeCopy) {
            true => Course::Lost,
            false => Course::Dismissed,
        }
    }

    /// Erases or shelves a standby's copies of `group`, if its appointment has ended.
    pub(super) fn end_appointment(&mut self, group: GroupId, changes: &mut Changes) {
        let Some(known) = self.directory.get(&group).cloned() else { return };
        let copies = self.held(group).filter(|it| matches!(it.tenure.phase, Phase::Standby));
        let course =
            |it: &Arc<Group>| (it.tenure.clone(), self.course_of_standby(&it.tenure, &known.chain));
        for (copy, course) in Vec::from_iter(copies.map(course)) {
            self.pass_by(&copy, course, changes);
        }
    }

    /// Erases or shelves a standby's `copy`, or its spare, if the group's `course` has left it.
    pub(super) fn pass_by(&mut self, copy: &TenureState, course: Course, changes: &mut Changes) {
        // A spare comes after the newer copy beside it.
        let is_outdone = (self.held(copy.id.group))
            .any(|it| it.tenure.is_former_standbys() && it.tenure.chain == copy.chain);
        let stage = copy.stage().filter(|_| !is_outdone).unwrap_or(Stage::Partial);
        match Facts::new(stage, course).fate() {
            Fate::Erase => self.erase(copy.id, changes),
            Fate::Shelve => self.shelve(copy.id, changes),
            Fate::Keep | Fate::Ask(_) | Fate::Veil => {}
        }
    }

    /// See [`crate::Command::Veil`].
    pub(super) fn veil(&mut self, id: TenureId, changes: &mut Changes) -> Option<Outcome> {
        let tenure = &self.groups.get(&id)?.tenure;
        let halt = tenure.halt().filter(|_| tenure.stage() == Some(Stage::Shelved))?.clone();
        self.set_phase(id, Phase::Halted(Halt::Veiled(halt.into())), changes)
    }

    /// Makes a whole copy one of the tenure that it was taken from, stopped and with no key.
    fn shelve(&mut self, from: TenureId, changes: &mut Changes) {
        let Some(copy) = self.groups.get(&from).map(|it| it.tenure.clone()) else { return };
        let id = Some(TenureId::current(&copy.chain)).filter(|it| !self.groups.contains_key(it));
        let id = id.unwrap_or_else(|| self.id_out_of_the_way(from));
        let stopped = TenureState::of_standby(id, copy.stored_as.1, copy.chain.clone());
        let phase = Phase::Halted(match copy.unheld_phase() {
            Phase::Incoming(it) => Halt::FormerTarget(it.succession.value.order.clone().into()),
            _ => Halt::FormerStandby,
        });
        self.rename(from, TenureState { phase, ..stopped }, changes);
        match copy.following {
            Some(_) => self.stop_following(id, changes),
            None => self.erasures += 1,
        }
        self.group_mut(id).into_iter().for_each(Group::cease_to_be_copy);
        if let Some(known) = self.directory.get(&id.group).cloned() {
            self.make_way_for(&known, changes);
            // Its owner is shown that branch alike whether the copy is later veiled or erased.
            let is_noted = self.rules().has(Rule::PromisesAreShelved);
            if let Some(known) = known.with_beaten(&copy.chain).filter(|_| is_noted) {
                self.directory.insert(id.group, known.into());
            }
        }
    }
}
