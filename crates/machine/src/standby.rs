//! A standby: the authority's record and notice of it, and the copy that it keeps.
//!
//! The copy lies where a handoff's would, under the next tenure's number, and takes the same imports.
//! From its first cut on it can always be rescued. So it outlasts a handoff that fails, and it folds
//! only [whole cuts](crate::cuts). If the next is too far on, it becomes [a spare](crate::spare).

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_protocol::limits::LINK_HOMES_MAX;
use guildhall_protocol::{
    Amendment, Chain, Content, Hint, Move, PublicKey, Record, Salt, SecretKey, Signature, Signed,
    StreamId, Time,
};

use guildhall_tenure::fate::Course;

use super::{
    Caused, Changes, Following, Group, Keeper, Known, LastCut, NextStep, Outcome, Phase, Roll,
    TenureId, TenureState, View,
};
use crate::format::Rule;
use crate::history::Stream;

impl Group {
    /// The servers that a link names beside the `authority`. The standby is the first to know of a rescue.
    pub fn hints_for_link(&self, authority: PublicKey) -> Vec<Hint> {
        let (standby, homes) = (self.tenure.standby(), self.homes.for_link(authority));
        let homes = homes.iter().filter(|home| standby.is_none_or(|it| it.server != home.server));
        standby.into_iter().chain(homes).take(LINK_HOMES_MAX).cloned().collect()
    }

    /// Whether this standby's copy has itself seen the end of `circle`, by the log's time `now`, or
    /// had before its disks went back.
    pub(super) fn may_lose(&self, circle: &Stream, now: Time, roll: Option<&Roll>) -> bool {
        // Format 4 signed no rolls, and timed no cuts.
        let predates_rolls = |it: &Following| it.went_back && it.cut.timing().is_none();
        circle.tip().is_circle()
            && (circle.state().roster.is_empty()
                || self.may_erase(circle, self.time(now))
                || roll
                    .is_some_and(|it| it.shows_end(self.tenure.last_cut(), &circle.tip().stream()))
                || self.tenure.following.as_ref().is_some_and(predates_rolls))
    }

    /// It costs only the circle's own rows.
    fn erase_circle(&mut self, id: StreamId) {
        Arc::make_mut(&mut self.tenure).backlog.remove(&id);
        if let Some(circle) = self.streams.remove(&id) {
            let going = |(user, _)| Move { user, is_member: [true, false], homes: [None; 2] };
            self.index_imported(id, &Vec::from_iter(circle.state().roster.iter().map(going)));
            self.circles.remove(id, circle.state());
        }
    }
}

impl TenureState {
    pub(super) fn of_standby(id: TenureId, arrival: u64, chain: Arc<Chain>) -> Self {
        Self::new(id, arrival, chain, SecretKey::from_seed([0; 32]), Phase::Standby)
    }

    /// Whether `new` is a step on from where the standby is called. With no address in common it may be
    /// a trial of that server's backup, or the owner may have named another way to it.
    pub fn has_standby_moved(&self, new: &Hint) -> bool {
        let old = self.standby().filter(|old| self.governs() && old.server == new.server);
        old.is_some_and(|old| {
            let kept = new.addresses.iter().filter(|it| old.addresses.contains(it)).count();
            (1..new.addresses.len()).contains(&kept)
        })
    }

    /// The appointment is about to end, and the standby erases its copy once it hears that.
    pub(super) fn owe_standby_news(&mut self) {
        if let Some(hint) = self.standby().cloned() {
            self.ancestry.add_keeper(Keeper { tenure: self.chain.current().number, hint });
        }
    }
}

impl View {
    /// Commits the record and its notice together. `None` during a handoff, as for any amendment.
    pub(super) fn appoint(
        &mut self,
        id: TenureId,
        (amendment, standby): (Signed<Amendment>, Option<(Hint, Signature)>),
        salt: Salt,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let (stream, (hint, consent)) = (id.group.stream(), standby.unzip());
        let mut sequencer = self.sequencer(id, salt, changes)?;
        let tenure = &sequencer.group.tenure;
        matches!(tenure.phase, Phase::Serving).then_some(())?;
        if !sequencer.group.may_amend(amendment.value.change, sequencer.rules) {
            return Some(Outcome::Rejected);
        }
        let record = Record::amendment(amendment, consent, &tenure.key);
        let Ok(chain) = Chain::clone(&tenure.chain).appended(&[record]).map(Arc::new) else {
            return Some(Outcome::Rejected);
        };
        sequencer.bring_up_to_date(stream).ok()?;
        sequencer.author(stream, Content::Standby(hint.clone()), None).ok()?;
        let tenure = Arc::make_mut(&mut sequencer.group.tenure);
        if chain.provisions().standby != tenure.chain.provisions().standby {
            tenure.owe_standby_news();
        }
        (tenure.chain, tenure.noticed_standby) = (chain.clone(), hint);
        sequencer.group.homes.forget_telling();
        changes.homes.insert(id);
        changes.phases.insert(id);
        Some(self.learn(chain.into(), changes))
    }

    pub(super) fn move_standby(
        &mut self,
        id: TenureId,
        hint: Hint,
        salt: Salt,
        changes: &mut Changes,
    ) -> Option<()> {
        let server = hint.server;
        let mut sequencer =
            self.sequencer(id, salt, changes).filter(|it| it.group.tenure.takes_writes())?;
        if sequencer.group.tenure.has_standby_moved(&hint) {
            sequencer.author(id.group.stream(), Content::Standby(Some(hint.clone())), None).ok()?;
            Arc::make_mut(&mut sequencer.group.tenure).noticed_standby = Some(hint);
            changes.phases.insert(id);
            changes.caused.push(Caused::card(id.group, server));
        }
        Some(())
    }

    /// `None` unless `known` is the best chain here, or while a handoff from it has the copy.
    pub(super) fn follow(
        &mut self,
        id: TenureId,
        arrival: u64,
        (known, source, branch): (Known, Hint, u64),
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let chain = known.chain.clone();
        // A witness files it, however full its directory is.
        if !self.directory.contains_key(&id.group) {
            self.directory.insert(id.group, Arc::new(known.clone()));
        }
        self.learn(known, changes);
        let is_handoffs =
            |it: &&Arc<Group>| it.tenure.is_copy() && !matches!(it.tenure.phase, Phase::Standby);
        let handoff = self.held(id.group).find(is_handoffs).map(|it| it.tenure.clone());
        let is_passed = |own: &Chain| chain.has(own.last()) && own.last() != chain.last();
        if self.directory[&id.group].chain.last() != chain.last()
            || self.has_activated(id)
            || handoff.as_ref().is_some_and(|it| !is_passed(&it.chain))
        {
            return None;
        }
        handoff.into_iter().for_each(|it| self.discard(it.id, changes));
        self.begin_copy(TenureState::of_standby(id, arrival, chain), changes);
        let tenure = Arc::make_mut(&mut self.group_mut(id)?.tenure);
        tenure.following.get_or_insert(Following {
            source: source.clone(),
            cut: LastCut::None,
            went_back: false,
            branch,
        });
        tenure.arrival = tenure.stored_as.1;
        for id in [id, id.spare()] {
            if let Some(following) = self.following_mut(id) {
                following.went_back |= following.branch != branch;
                (following.source, following.branch) = (source.clone(), branch);
            }
        }
        Some(Outcome::Done)
    }

    pub(super) fn following_mut(&mut self, id: TenureId) -> Option<&mut Following> {
        self.groups.get(&id)?.tenure.following.as_ref()?;
        Arc::make_mut(&mut self.group_mut(id)?.tenure).following.as_mut()
    }

    /// Begins the copy `new` on the standby's, if that is of its history, and else on nothing.
    pub(super) fn begin_copy(&mut self, new: TenureState, changes: &mut Changes) {
        let (id, mut base) = (new.id, None);
        let is_standbys = |it: &&Arc<Group>| matches!(it.tenure.phase, Phase::Standby);
        for held in Vec::from_iter(self.held(id.group).filter(is_standbys).cloned()) {
            if held.tenure.course_past(&new.chain) == Course::Lost {
                match self.rules().has(Rule::StandbysOutlastOffers) {
                    true => self.pass_by(&held.tenure, Course::Lost, changes),
                    false => self.erase(held.id(), changes),
                }
            } else if held.id() != id.spare() {
                base = Some(held.id());
            }
        }
        match base {
            Some(base) => self.rename(base, new, changes),
            None => drop(self.groups.insert(id, Arc::new(Group::new(new)))),
        }
        changes.phases.insert(id);
    }

    /// Gives the copy `from` the names, the chain, the key and the phase of `new`. Its streams stay
    /// where they are stored, and its backlog goes.
    pub(super) fn rename(&mut self, from: TenureId, new: TenureState, changes: &mut Changes) {
        let Some(mut copy) = self.groups.remove(&from) else { return };
        self.drop_deposits(from);
        self.erasures += u64::from(!Arc::make_mut(&mut copy).take_backlog().is_empty());
        let tenure = Arc::make_mut(&mut Arc::make_mut(&mut copy).tenure);
        (tenure.id, tenure.arrival) = (new.id, new.arrival);
        (tenure.chain, tenure.key, tenure.phase) = (new.chain, new.key, new.phase);
        self.groups.insert(new.id, copy);
        changes.phases.extend([from, new.id]);
    }

    /// Takes `copy`, a standby's after an import. `None` if it does not end where a cut says.
    pub(super) fn finish_cut(
        &mut self,
        mut copy: Group,
        then: NextStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        match then {
            NextStep::Wait => {}
            NextStep::Cut { heads, time, taken }
                if copy.is_whole(&heads, false) && !self.has_more_in_spare(&copy) =>
            {
                let last = copy.tenure.following.as_ref()?.cut;
                let cut = match self.rules().has(Rule::SourcesDateCuts) {
                    true => last.after(time, taken),
                    false => copy.next_cut_of_format5(last, time, taken),
                };
                let tenure = Arc::make_mut(&mut copy.tenure);
                tenure.refusals.forget_before(time);
                let following = tenure.following.as_mut()?;
                (following.cut, following.went_back) = (cut, false);
                self.replace_spare(&mut copy, changes);
            }
            // It is from before the chain's last record, or a first copy still lacks a purge.
            NextStep::Cut { heads, .. } if copy.heads_digest() == heads => {}
            _ => return None,
        }
        self.groups.insert(copy.id(), Arc::new(copy));
        Some(Outcome::Done)
    }

    /// Whether neither the standby's copy `id` nor its spare has any of `circles` in use.
    pub fn has_seen_spent(&self, id: TenureId, circles: &[StreamId]) -> bool {
        let roll = self.groups.get(&id).and_then(|copy| copy.tenure.ancestry.roll.as_deref());
        [id, id.spare()].iter().filter_map(|id| self.groups.get(id)).all(|copy| {
            let mut held = circles.iter().filter_map(|circle| copy.streams.get(circle));
            held.all(|circle| copy.may_lose(circle, self.time, roll))
        })
    }

    /// The roll that lets the source erase `circles`, if the standby's copy `id` has seen them spent.
    pub fn roll_without(
        &self,
        id: TenureId,
        circles: &[StreamId],
        key: &SecretKey,
    ) -> Option<Roll> {
        let copy = self.groups.get(&id).filter(|_| self.has_seen_spent(id, circles))?;
        let (streams, spent) = (copy.streams.iter(), BTreeSet::from_iter(circles));
        let in_use =
            streams.filter(|(id, it)| !spent.contains(id) && !it.state().roster.is_empty());
        Some(Roll::new((id.group, copy.tenure.last_cut()?), in_use.map(|(id, _)| id), key))
    }

    /// `None` unless this is a standby's copy that has seen all of `circles` spent.
    pub(super) fn erase_circles(&mut self, id: TenureId, circles: &[StreamId]) -> Option<Outcome> {
        self.has_seen_spent(id, circles).then_some(())?;
        let copy =
            self.group_mut(id).filter(|it| it.tenure.following.is_some() && it.sealed == 0)?;
        circles.iter().for_each(|circle| copy.erase_circle(*circle));
        self.erasures += 1;
        Some(Outcome::Done)
    }

    /// The tenure `id` has begun here.
    pub(super) fn stop_following(&mut self, id: TenureId, changes: &mut Changes) {
        if let Some(group) = self.group_mut(id) {
            Arc::make_mut(&mut group.tenure).following = None;
        }
        self.erase(id.spare(), changes);
    }
}
