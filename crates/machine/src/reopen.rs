//! Begins a new tenure on a copy that may lack commits, by a declared loss, and keeps the standing
//! order for that.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_protocol::limits::MISSING_RANGES_MAX;
use guildhall_protocol::{
    Amendment, Chain, Content, Contest, Entrustment, GroupId, PublicKey, Record, Salt, SecretKey,
    Signed, StreamId, Time,
};

use super::format::Rule;
use super::{Awaited, Changes, Group, Keeper, Known, Outcome, Phase, TenureId, View};
use crate::history::MissingTexts;

/// Why a server cannot go on from what it holds of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoCopy {
    /// It serves the group, or holds no tenure of it that has stopped.
    NotHeld,
    /// The copy has commits of a branch that has lost, or is of a handoff that did not happen.
    OtherBranch,
    /// A copy that is unfinished, or lacks the purge that would be the reason for a withheld slot.
    Torn,
}

impl Group {
    fn check_copy(&self, chain: &Chain) -> Result<(), NoCopy> {
        let tenure = &self.tenure;
        // A copy that never began has signed nothing, so a loss may have taken its tenure's number.
        let is_own = match chain.tenure(self.number_in_chain()) {
            Some(it) if it.key == tenure.key.public() => true,
            _ if tenure.is_former_standbys() => true,
            other => {
                tenure.is_copy()
                    && self.sealed == 0
                    && other.is_none_or(|it| it.copied.is_some() || tenure.following.is_some())
            }
        };
        if !chain.has(tenure.chain.last()) || !is_own {
            return Err(NoCopy::OtherBranch);
        }
        if self.is_torn() { Err(NoCopy::Torn) } else { Ok(()) }
    }

    /// That of its id, unless it has made way for another branch.
    fn number_in_chain(&self) -> u32 {
        let (tenure, key) = (&self.tenure, self.tenure.key.public());
        let own = (tenure.chain.tenures().iter())
            .rfind(|it| it.key == key && !tenure.is_copy() || tenure.is_former_standbys());
        own.map_or(tenure.id.number, |it| it.number)
    }

    fn is_torn(&self) -> bool {
        self.tenure.is_copy()
            && self.tenure.last_cut().is_none()
            && (self.is_unfinished_copy() || self.streams.values().any(|it| !it.is_settled()))
    }

    /// What lets `own` server declare a loss after `chain` from this copy, although no record names it.
    pub fn entrustment(&self, chain: &Chain, own: PublicKey) -> Entrustment {
        let records = self.tenure.chain.records().len();
        let word = self.tenure.ancestry.entrustment.map(|signature| {
            match chain.records().len() == records {
                true => Entrustment::Last(signature),
                false => Entrustment::Earlier { records: records as u32, signature },
            }
        });
        let holds = |it: &Entrustment| chain.entrustment(own, *it).is_some_and(|it| it.holds());
        word.filter(holds).unwrap_or(Entrustment::None)
    }

    /// Whether `own` server may declare a loss after `chain` from this copy.
    pub fn may_declare_loss(&self, chain: &Chain, own: PublicKey, is_ordered: bool) -> bool {
        chain.may_declare_loss(own, is_ordered)
            || is_ordered && self.entrustment(chain, own) != Entrustment::None
    }

    /// Whether a rescue at `own` server may go on from this copy. That is a whole or promised one, or
    /// else what that server has of the last tenure. An older one would lose more than the lag shows.
    pub fn is_for_rescue(&self, chain: &Chain, own: PublicKey) -> bool {
        let id = if self.tenure.is_former_standbys() { self.id().next() } else { self.id() };
        self.tenure.last_cut().is_some()
            || !self.is_unfinished_copy() && self.id() == TenureId::current(chain).next()
            || chain.current().server == own && id >= TenureId::current(chain)
    }

    /// What the first commit of `chain`'s last tenure says in `stream`.
    fn loss_slot(&self, stream: StreamId, chain: &Chain) -> Option<Content> {
        let held = &self.streams[&stream];
        let owner = held.state().new_owner(held.tip(), chain.current());
        let first_lost = held.next_position(chain)?;
        Some(Content::Loss { tenure: chain.current().number, first_lost, owner })
    }
}

impl View {
    /// The latest tenure of `group` that is held here and has stopped, unless another serves. A
    /// released one counts, since it is erased once its target has the group safe. So do a promised
    /// copy and a standby's, whose source may be lost. An unfinished one is the last choice.
    pub fn stopped(&self, group: GroupId) -> Option<&Arc<Group>> {
        let held = || self.held(group);
        let takes_any = self.rules().has(Rule::AnyWholeCopy);
        let has_stopped = |held: &&Arc<Group>| match &held.tenure.phase {
            Phase::Halted(_) => true,
            Phase::Released { activated, .. } => takes_any || !activated,
            Phase::Incoming(copy) if copy.ready.is_some() => true,
            _ => held.tenure.following.is_some(),
        };
        // A branch that was left may have had more tenures.
        let filed = self.directory.get(&group).filter(|_| self.rules().has(Rule::Disputes));
        let is_left = |held: &Group| {
            filed.is_some_and(|it| held.tenure.chain.contest(&it.chain) == Contest::Wins)
        };
        let rank = |held: &&Arc<Group>| {
            // A spare is older than the copy beside it, unless that cannot go on.
            let age = match takes_any && held.id() == held.id().spare() {
                true => (TenureId::current(&held.tenure.chain).next(), 1),
                // Its id may be one out of the way.
                false if held.tenure.is_former_standbys() => {
                    (TenureId::current(&held.tenure.chain), 2)
                }
                false => {
                    (held.id(), if held.is_torn() || self.has_more_in_spare(held) { 0 } else { 2 })
                }
            };
            (takes_any && !held.is_unfinished_copy(), !is_left(held), age)
        };
        let best = held().filter(has_stopped).max_by_key(rank);
        best.filter(|_| !held().any(|held| held.tenure.governs()))
    }

    /// The copy from which a loss after `chain` would go on.
    pub fn copy_for(&self, chain: &Chain) -> Result<&Arc<Group>, NoCopy> {
        let copy = self.stopped(chain.group()).ok_or(NoCopy::NotHeld)?;
        copy.check_copy(chain).map(|()| copy)
    }

    /// `None` during a handoff, whose order follows the present last record.
    pub(super) fn amend(
        &mut self,
        id: TenureId,
        amendment: Signed<Amendment>,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let rules = self.rules();
        let group = self.group_mut(id).filter(|it| matches!(it.tenure.phase, Phase::Serving))?;
        if !group.may_amend(amendment.value.change, rules) {
            return Some(Outcome::Rejected);
        }
        let record = Record::amendment(amendment, None, &group.tenure.key);
        let Ok(chain) = Chain::clone(&group.tenure.chain).appended(&[record]).map(Arc::new) else {
            return Some(Outcome::Rejected);
        };
        Arc::make_mut(&mut group.tenure).chain = chain.clone();
        group.homes.forget_telling();
        changes.homes.insert(id);
        Some(self.learn(chain.into(), changes))
    }

    /// Begins the last tenure of `known`, which is a loss, under `key`. `None` if anything that was
    /// filed since it was signed speaks against it.
    pub(super) fn reopen(
        &mut self,
        known: Known,
        (key, salt): (SecretKey, Salt),
        missing: MissingTexts,
        is_time_agreed: bool,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let (id, chain) = (known.tenure(), known.chain.clone());
        let filed = self.directory.get(&id.group)?;
        let has_disputes = self.rules().has(Rule::Disputes);
        let all = if has_disputes { filed.improved_by(&known) } else { filed.moved_by(&known) };
        let known = all.unwrap_or_else(|| Known::clone(filed));
        // A settlement also ends a tenure that serves.
        let served =
            self.held(id.group).find(|it| it.tenure.governs() && chain.has(it.tenure.chain.last()));
        let served = chain.records().last()?.settlement().and(served);
        let mut group = Group::clone(served.or(self.copy_for(&chain).ok())?);
        let may_go_on = match has_disputes {
            true => known.chain.last() == chain.last() && !known.is_disputed(),
            false => known.is_unrivalled(&chain),
        };
        if !may_go_on || group.number_in_chain() >= id.number && !group.tenure.is_copy() {
            return None;
        }
        let given_up =
            filed.hint().filter(|it| has_disputes && it.server != chain.current().server);
        let given_up =
            given_up.map(|it| Keeper { tenure: filed.tenure().number, hint: it.clone() });
        let slot = |stream: &StreamId| Some((*stream, group.loss_slot(*stream, &chain)?));
        let slots = group.streams.keys().map(slot).collect::<Option<Vec<_>>>()?;
        group.take_backlog();
        let mut missing = missing;
        for (id, stream) in group.streams.iter().filter(|(_, stream)| !stream.is_settled()) {
            let ranges = missing.entry(*id).or_default();
            *ranges = stream.with_owed(ranges, &group.tenure.chain, self.rules())?;
        }
        for id in missing.keys() {
            group.streams.get_mut(id).into_iter().for_each(|it| Arc::make_mut(it).cease_to_owe());
        }
        // A copy that format 3 has left may be between two cuts, and lack a join or half of a removal.
        let may_be_torn = group.tenure.is_copy() && group.tenure.following.is_none();
        let users = may_be_torn.then(|| group.circles.users()).into_iter().flatten();
        let outsiders = BTreeSet::from_iter(users.filter(|it| group.member(it).is_none()));
        let latest = group.group_wide().map_or(self.time, |stream| stream.tip().time());
        let cut = self.last_cut(&group);
        let tenure = Arc::make_mut(&mut group.tenure);
        if let Some(hint) = tenure.counterpart().filter(|_| tenure.is_copy()).cloned() {
            tenure.begin_dating(cut, self.time, latest);
            if is_time_agreed {
                tenure.dating.catch_up(self.time);
            }
            tenure.ancestry.add_keeper(Keeper { tenure: tenure.chain.current().number, hint });
        }
        // It may still serve, and begin a rival branch.
        if let Some(keeper) = given_up.filter(|it| !tenure.ancestry.keepers.contains(it)) {
            tenure.ancestry.add_keeper(keeper);
        }
        if tenure.following.is_none() {
            tenure.owe_standby_news();
        }
        (tenure.chain, tenure.release_by, tenure.awaited) = (chain, Time::MAX, Awaited::default());
        // A copy of a handoff to that number is of a rival, which has lost.
        self.erase(id, changes);
        self.succeed(group, id, key, changes);
        self.stop_following(id, changes);
        if self.rules().has(Rule::AnyWholeCopy) {
            let unfinished = self.held(id.group).filter(|it| it.is_unfinished_copy());
            for id in Vec::from_iter(unfinished.map(|it| it.id())) {
                self.erase(id, changes);
            }
        }
        let owes_any = self.rules().has(Rule::OwesAnyRanges);
        let mut sequencer = self.sequencer(id, salt, changes)?;
        for (stream, loss) in slots {
            let format = sequencer.group.streams[&stream].state().settings.format;
            sequencer
                .author_at_once(stream, loss, None)
                .expect("every stream is in an earlier tenure");
            let lists = missing.remove(&stream).map(|all| match owes_any {
                true => all.chunks(MISSING_RANGES_MAX).map(Vec::from).collect(),
                false => vec![all],
            });
            for ranges in lists.into_iter().flatten() {
                if let Err(refusal) =
                    sequencer.author_at_once(stream, Content::Missing { ranges }, None)
                {
                    tracing::error!(group = %id.group, %refusal, "cannot purge the missing texts");
                }
            }
            if format < guildhall_protocol::FORMAT_3 {
                sequencer.after_upgrade(stream);
            }
        }
        // A damaged backup may have lost one whole.
        for channel in Vec::from_iter(sequencer.group.missing_channels()) {
            sequencer.begin_channel(channel);
        }
        outsiders.into_iter().for_each(|user| sequencer.remove_from_circles(user, true));
        self.renew_jumps(id);
        Some(self.learn(known, changes))
    }
}
