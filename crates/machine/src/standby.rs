//! A standby: the authority's record and notice of it, and the copy that it keeps.
//!
//! The copy lies where a handoff's would, under the next tenure's number, and takes the same imports.
//! From its first cut on it can always be rescued. So it outlasts a handoff that fails, and it takes no
//! withheld slot without its purge. If one must come first, a new copy is made beside it.

use std::sync::Arc;

use guildhall_protocol::limits::LINK_HOMES_MAX;
use guildhall_protocol::{
    Amendment, Chain, Content, GroupId, Hint, PublicKey, Record, Salt, SecretKey, Signature,
    Signed, StreamId, Time,
};

use super::{
    Awaited, Changes, Demands, Following, Group, Keeper, Known, NextStep, Outcome, Phase, TenureId,
    TenureState, View,
};

/// A group in which nothing happens sends its standby a cut this often.
const BEAT_S: Time = 10;

impl Group {
    /// The servers that a link names beside the `authority`. The standby is the first to know of a rescue.
    pub fn hints_for_link(&self, authority: PublicKey) -> Vec<Hint> {
        let (standby, homes) = (self.tenure.standby(), self.homes.for_link(authority));
        let homes = homes.iter().filter(|home| standby.is_none_or(|it| it.server != home.server));
        standby.into_iter().chain(homes).take(LINK_HOMES_MAX).cloned().collect()
    }

    /// The latest time up to `time` at which a cut was due whatever the circles did. Groups differ
    /// in their phase, so that a server's do not all send at once.
    pub fn last_beat(&self, time: Time) -> Time {
        time.saturating_sub(time.wrapping_add(self.id().group.0[0].into()) % BEAT_S)
    }

    /// Of a standby's copy, for the owner: a time before which it lacks nothing. A hidden circle may
    /// have caused the last cut, so this is the last that the timer or the group-wide stream caused.
    pub fn shown_cut(&self) -> Option<Time> {
        let cut = self.tenure.last_cut()?;
        let written = self.group_wide().map_or(0, |stream| stream.tip().time());
        Some(self.last_beat(cut).max(if written <= cut { written } else { 0 }))
    }
}

impl TenureState {
    fn of_standby(id: TenureId, arrival: u64, chain: Arc<Chain>) -> Self {
        Self::new(id, arrival, chain, SecretKey::from_seed([0; 32]), Phase::Standby)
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
        if !sequencer.group.may_amend(amendment.value.change) {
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

    /// `None` unless `known` is the best chain here, or while a handoff from it has the copy.
    pub(super) fn follow(
        &mut self,
        id: TenureId,
        arrival: u64,
        (known, source): (Known, Hint),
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
        let (spare, now) = (self.groups.get(&id.spare()).cloned(), self.time);
        let copy = self.group_mut(id)?;
        // Or a source could replace the spare with a shorter or another history.
        if let Some(spare) = spare.filter(|_| copy.tenure.following.is_none()) {
            let own = spare.circles_of(&copy.tenure.chain.owner()).iter().copied();
            let heads = own.chain([id.group.stream()]).map(|it| spare.streams[&it].head().head());
            let streams = vec![(id.group.stream(), Time::MAX)];
            copy.demand(
                Demands { heads: heads.collect(), streams, homes: Vec::new() },
                Vec::new(),
                now,
            );
        }
        let tenure = Arc::make_mut(&mut copy.tenure);
        tenure.following = Some(Following { source, cut: tenure.last_cut() });
        tenure.arrival = tenure.stored_as.1;
        Some(Outcome::Done)
    }

    /// Begins the copy `new` on the standby's, if that is of its history, and else on nothing.
    pub(super) fn begin_copy(&mut self, new: TenureState, changes: &mut Changes) {
        let (id, mut base) = (new.id, None);
        let is_standbys = |it: &&Arc<Group>| matches!(it.tenure.phase, Phase::Standby);
        for held in Vec::from_iter(self.held(id.group).filter(is_standbys).cloned()) {
            let own = &held.tenure.chain;
            if !new.chain.has(own.last()) || !new.chain.continues(own.current().record) {
                self.erase(held.id(), changes);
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
    /// where they are stored.
    fn rename(&mut self, from: TenureId, new: TenureState, changes: &mut Changes) {
        let Some(mut copy) = self.groups.remove(&from) else { return };
        let tenure = Arc::make_mut(&mut Arc::make_mut(&mut copy).tenure);
        (tenure.id, tenure.arrival) = (new.id, new.arrival);
        (tenure.chain, tenure.key, tenure.phase) = (new.chain, new.key, new.phase);
        self.groups.insert(new.id, copy);
        changes.phases.extend([from, new.id]);
    }

    /// Drops a copy and its key. Of a standby's whole copy it drops only what a handoff has added.
    pub(super) fn discard(&mut self, id: TenureId, changes: &mut Changes) {
        let Some(copy) =
            self.group_mut(id).filter(|it| it.tenure.last_cut().is_some() && it.sealed == 0)
        else {
            return self.erase(id, changes);
        };
        let tenure = Arc::make_mut(&mut copy.tenure);
        tenure.awaited = Awaited::default();
        let standby = TenureState::of_standby(id, tenure.stored_as.1, tenure.chain.clone());
        self.rename(id, standby, changes);
        self.erasures += 1;
        self.erase_if_dismissed(id.group, changes);
    }

    /// Keeps a whole copy as it is, so that its source makes another. `None` during a handoff, whose
    /// passes can name a purge that is only a moment ahead of them.
    pub(super) fn set_aside(&mut self, id: TenureId, changes: &mut Changes) -> Option<Outcome> {
        let tenure = &self.groups.get(&id)?.tenure;
        matches!(tenure.phase, Phase::Standby).then_some(())?;
        tracing::warn!(group = %id.group, "a standby's copy is too far behind a purge, and is made anew");
        let spare = TenureState::of_standby(id.spare(), tenure.arrival, tenure.chain.clone());
        self.rename(id, spare, changes);
        Some(Outcome::Rejected)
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
            NextStep::Cut { heads, time }
                if copy.is_whole(&heads, false) && !copy.lacks_awaited() =>
            {
                let tenure = Arc::make_mut(&mut copy.tenure);
                tenure.refusals.forget_before(time);
                tenure.following.as_mut()?.cut = tenure.last_cut().max(Some(time));
                self.erase(copy.id().spare(), changes);
            }
            // A long pass has named later purges. The next brings them.
            NextStep::Cut { heads, .. } if copy.heads_digest() == heads => {}
            _ => return None,
        }
        self.groups.insert(copy.id(), Arc::new(copy));
        Some(Outcome::Done)
    }

    /// A standby may have missed all of a circle's last commits, so this is the source's word.
    pub(super) fn erase_circles(&mut self, id: TenureId, circles: &[StreamId]) -> Option<Outcome> {
        let copy =
            self.group_mut(id).filter(|it| it.tenure.following.is_some() && it.sealed == 0)?;
        let mut streams = copy.streams.clone();
        circles
            .iter()
            .filter(|it| **it != id.group.stream())
            .for_each(|it| drop(streams.remove(it)));
        *copy =
            Group::with_streams(copy.tenure.clone(), streams).with_homes(copy.homes.rows.clone());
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

    /// Erases a standby's copies once the filed chain has gone on to end the appointment, unless
    /// that was by coming here: this server may have been restored since, and have no other.
    pub(super) fn erase_if_dismissed(&mut self, group: GroupId, changes: &mut Changes) {
        let Some(Known { chain, .. }) = self.directory.get(&group).map(|it| &**it) else { return };
        let is_dismissed = |it: &&Arc<Group>| {
            let own = it.tenure.chain.provisions().standby;
            matches!(it.tenure.phase, Phase::Standby)
                && chain.has(it.tenure.chain.last())
                && ![chain.provisions().standby, Some(chain.current().server)].contains(&own)
        };
        for id in Vec::from_iter(self.held(group).filter(is_dismissed).map(|it| it.id())) {
            self.erase(id, changes);
        }
    }
}
