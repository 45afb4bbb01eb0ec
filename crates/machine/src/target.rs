//! A handoff as the incoming server decides it.

use std::sync::Arc;

use bytes::Buf;
use guildhall_protocol::limits::CIRCLES_MAX;
use guildhall_protocol::{
    Chain, Class, Content, Entry, Handoff, Order, PublicKey, Record, Role, SecretKey, Slots, Time,
};

use super::format::Rule;
use super::goings::Goings;
use super::group::RosterChange;
use super::{
    Awaited, Changes, Checked, Group, Incoming, Keeper, Known, NextStep, Outcome, Phase, Run,
    TargetStep, TenureId, TenureState, View,
};
use crate::history::Stream;

/// The most circles that one user of a copy may be in. Entering one, and being removed from the
/// group, take time in proportion. Format 1 did not hold to [`CIRCLES_MAX`], and while one stream is
/// ahead of another a user can seem to be in twice as many as they are.
const COPIED_CIRCLES_MAX: usize = 4 * CIRCLES_MAX;

/// Incoming copies in one log. A ready one is kept for as long as its source says nothing.
pub(super) const COPIES_MAX: usize = 1024;

/// Why a copy is refused in its turn.
#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error(transparent)]
    Import(Box<dyn std::error::Error>),
    #[error("a slot does not follow the one before")]
    Link,
    #[error("too much has come with no whole cut")]
    Backlog,
    #[error("someone is removed from a circle who does not go from the group")]
    Removal,
    #[error("a seal has come without the activation")]
    EarlySeal,
    #[error("a seal does not name the server that follows it")]
    Seal,
    #[error("something other than a seal follows the heads that were ready")]
    Late,
    #[error("a user is in more than {COPIED_CIRCLES_MAX} circles")]
    Circles,
    #[error("the streams do not end where the source says, or disagree with each other")]
    Unfinished,
    #[error("it lacks a commit that the source has signed for the group's owner")]
    Incomplete,
    #[error("it does not go on from the copy that this standby has")]
    Spare,
}

impl View {
    /// Whether the tenure began here. Once it has been handed on and erased, only the chain shows it.
    pub fn has_activated(&self, id: TenureId) -> bool {
        match self.groups.get(&id) {
            Some(held) => !held.tenure.is_copy(),
            None if self.check_undeleted(id).is_err() => true,
            None => self.directory.get(&id.group).is_some_and(|known| known.tenure() > id),
        }
    }

    /// Whether there is a mandate for `attempt` at `order`, or a copy that it has made.
    pub fn has_attempt(&self, order: &Order, attempt: u64, now: Time) -> bool {
        self.mandates.find(order, attempt, now).is_some() || self.has_copy(order, attempt)
    }

    fn has_copy(&self, order: &Order, attempt: u64) -> bool {
        let held = self.groups.get(&TenureId { group: order.group, number: order.tenure });
        let copy =
            held.filter(|it| it.tenure.arrival == attempt).and_then(|it| it.tenure.incoming());
        copy.is_some_and(|copy| copy.succession.value.order.value == *order)
    }

    /// The copy that `attempt` at `order` has made, while it can still be refused.
    pub fn unpromised_copy(&self, order: &Order, attempt: u64) -> Option<&Arc<Group>> {
        let copy = self.groups.get(&TenureId { group: order.group, number: order.tenure })?;
        (self.has_copy(order, attempt) && copy.tenure.incoming()?.ready.is_none()).then_some(copy)
    }

    fn has_loss_after(&self, chain: &Chain) -> bool {
        self.directory.get(&chain.group()).is_some_and(|known| {
            known.chain.current().loss > chain.current().loss && known.chain.has(chain.last())
        })
    }

    /// How much of the copies' blocks no checkpoint has stored.
    pub fn unsaved_copy_bytes(&self) -> usize {
        self.unsaved_copies.values().sum()
    }

    /// Stops counting what the checkpoint of `saved`, an earlier view, has stored of copies.
    pub fn forget_copies(&mut self, saved: &Self) {
        let left = |(id, bytes): (&TenureId, &usize)| {
            (*id, bytes - saved.unsaved_copies.get(id).unwrap_or(&0))
        };
        let left = self.unsaved_copies.iter().map(left).filter(|(_, bytes)| *bytes > 0);
        self.unsaved_copies = left.collect();
    }

    /// `None` if the step is not for the attempt that this server holds.
    pub(super) fn target_step(
        &mut self,
        id: TenureId,
        attempt: u64,
        step: TargetStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        match step {
            TargetStep::Mandate { order, terms, missing }
            | TargetStep::Demand { order, terms, missing }
                if self.has_copy(&order, attempt) =>
            {
                // After the promise the source may release at any moment, so nothing more is demanded.
                let Some(copy) = self.unpromised_copy(&order, attempt) else {
                    return Some(Outcome::Done);
                };
                if terms.heads.iter().any(|head| copy.must_look_up(head)) {
                    return None;
                }
                let (rows, now) = (copy.tenure.awaited.rows(), self.time);
                let copy = self.group_mut(id)?;
                copy.demand(terms, missing, now);
                let awaited = &mut Arc::make_mut(&mut copy.tenure).awaited;
                awaited.has_grown |= awaited.rows() > rows;
            }
            TargetStep::Mandate { order, terms, .. } => {
                self.mandates.insert(&order, attempt, terms, self.time);
            }
            TargetStep::Withdraw(order) => {
                self.mandates.remove(&order, attempt);
                if self.has_copy(&order, attempt) {
                    self.discard(id, changes);
                }
            }
            TargetStep::Accept { known, key, incoming } => {
                return self.accept(id, attempt, (known, key, incoming), changes);
            }
            TargetStep::AcceptMandated { known, key, incoming } => {
                let order = incoming.succession.value.order.value.clone();
                let now = self.time;
                let terms = self.mandates.find(&order, attempt, now)?.clone();
                self.accept(id, attempt, (known, key, incoming), changes)?;
                self.mandates.remove(&order, attempt);
                // A standby's copy is past most of the heads, which are missing until they are found.
                let heads = terms.heads.clone();
                self.group_mut(id)?.demand(terms, heads, now);
            }
            TargetStep::Follow { known, source } => {
                return self.follow(id, attempt, (known, source), changes);
            }
            step => return self.copy_step(id, attempt, step, changes),
        }
        Some(Outcome::Done)
    }

    fn copy_step(
        &mut self,
        id: TenureId,
        attempt: u64,
        step: TargetStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let held = self.groups.get(&id).filter(|held| held.tenure.arrival == attempt)?;
        held.tenure.source()?;
        match step {
            TargetStep::Discard { even_ready } if even_ready || held.is_unpromised_copy() => {
                self.discard(id, changes);
                Some(Outcome::Done)
            }
            TargetStep::Erased(circles) if held.is_unpromised_copy() => {
                self.erase_circles(id, &circles)
            }
            TargetStep::Found(heads) => {
                let awaited = &mut Arc::make_mut(&mut self.group_mut(id)?.tenure).awaited;
                heads.into_iter().for_each(|head| awaited.note(head));
                Some(Outcome::Done)
            }
            TargetStep::Refusals(rows) => {
                let tenure = Arc::make_mut(&mut Arc::make_mut(self.groups.get_mut(&id)?).tenure);
                rows.into_iter().for_each(|row| tenure.refusals.insert(row));
                Some(Outcome::Done)
            }
            TargetStep::Misdated(misdated) => {
                Arc::make_mut(&mut self.group_mut(id)?.tenure).dating.inherit(misdated);
                Some(Outcome::Done)
            }
            TargetStep::Inherit { misdated, mut ancestry } => {
                let tenure = Arc::make_mut(&mut self.group_mut(id)?.tenure);
                tenure.dating.inherit(misdated);
                ancestry.keepers.retain(|it| {
                    tenure.server_of(it.tenure) == Some(it.hint.server)
                        || tenure.chain.has_had_standby(it.hint.server)
                });
                tenure.ancestry = ancestry.inherited();
                Some(Outcome::Done)
            }
            // Nothing may come to be owed that a release would not bring.
            TargetStep::Foretold(rows) if held.is_unfinished_copy() => self.foretell(id, &rows),
            TargetStep::Import { runs, then } => {
                // Only this clone is changed, so a command that fails leaves nothing.
                let group = (**held).clone();
                let may_wait = matches!(then, NextStep::Wait | NextStep::Cut { .. })
                    && group.is_kept_whole()
                    && self.rules().has(Rule::WholeCuts);
                match may_wait || !group.tenure.backlog.is_empty() {
                    true => self.import_whole(group, runs, then, changes),
                    false => self.import(group, &runs, then, changes),
                }
            }
            _ => None,
        }
    }

    /// Adds `runs` to the backlog, and imports that if it has become [a whole cut](crate::cuts).
    fn import_whole(
        &mut self,
        mut group: Group,
        runs: Vec<Checked>,
        then: NextStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let (id, final_heads) =
            (group.id(), group.tenure.incoming().and_then(Incoming::final_heads));
        for checked in runs {
            let size = group.received(&checked.run.stream);
            if self.new_slots(&checked.run, size)?.0.is_empty() {
                continue;
            }
            if final_heads.is_some() && !group.is_due_seal(&checked.run) {
                return Some(self.reject(group, Fault::Late, changes));
            }
            if group.receive(checked).is_none() {
                self.group_mut(id)?.take_backlog();
                return Some(self.reject(group, Fault::Link, changes));
            }
        }
        if group.has_received_cut(&then) {
            // It goes even if it fails, so it is folded only once.
            self.group_mut(id)?.take_backlog();
            let runs = Vec::from_iter(group.take_backlog().runs().cloned());
            return self.import(group, &runs, then, changes);
        }
        let is_standbys = matches!(group.tenure.phase, Phase::Standby);
        match then {
            // A handoff's passes overlap, so one may have overtaken another's end. A standby's do not.
            NextStep::Cut { heads, .. } if is_standbys && group.received_digest() != heads => {
                return None;
            }
            NextStep::Promise(_) => return None,
            NextStep::Wait | NextStep::Cut { .. } => {}
            NextStep::Ready(heads) if final_heads == Some(heads) => {}
            // As with a run that does not link, the fault may be in the backlog, and would keep the true rest out.
            NextStep::Ready(_) => {
                self.group_mut(id)?.take_backlog();
                return Some(self.reject(group, Fault::Unfinished, changes));
            }
            _ => return Some(self.reject(group, Fault::Unfinished, changes)),
        }
        Some(match group.has_room_for_backlog() {
            true => {
                self.groups.insert(id, Arc::new(group));
                Outcome::Done
            }
            false if is_standbys => self.set_aside(&group, changes),
            false => self.reject(group, Fault::Backlog, changes),
        })
    }

    /// Folds `runs` into `group`, and takes the step.
    fn import(
        &mut self,
        mut group: Group,
        runs: &[Checked],
        then: NextStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let (id, sealed, mut bytes) = (group.id(), group.sealed, 0);
        let mut goings = Goings::default();
        for Checked { run, .. } in runs.iter().filter(|_| group.tenure.last_cut().is_some()) {
            goings.note(run.stream == id.group.stream(), &run.slots);
        }
        if goings.has_removal_without_cause() {
            return Some(self.reject(group, Fault::Removal, changes));
        }
        for checked in runs {
            match self.import_run(&mut group, checked)? {
                Ok(imported) => bytes += imported,
                Err(fault) => return Some(self.reject(group, fault, changes)),
            }
        }
        let is_kept = group.is_kept_whole() || !matches!(then, NextStep::Wait);
        let are_early = is_kept && !matches!(then, NextStep::Activate(_));
        if group.sealed > sealed && are_early && self.rules().has(Rule::WholeCuts) {
            return Some(self.reject(group, Fault::EarlySeal, changes));
        }
        let outcome = match group.tenure.incoming().cloned() {
            Some(incoming) => self.finish_import(group, incoming, then, changes)?,
            None => self.finish_cut(group, then, changes)?,
        };
        if matches!(outcome, Outcome::Done) {
            *self.unsaved_copies.entry(id).or_default() += bytes;
        }
        Some(outcome)
    }

    /// What `run` adds to a stream of `size`. `None` if it does not begin where that ends.
    fn new_slots(&mut self, run: &Run, size: u64) -> Option<Slots> {
        let new = run.slots.slice(size.checked_sub(run.start)?, u64::MAX);
        // Slots that come again may have been purged since they first came.
        self.erasures += u64::from(run.start < size);
        // Another run got in first, so this one's facts may be of slots that are not held.
        let is_overtaken = run.start < size && self.rules().has(Rule::StrictImports);
        (new.0.is_empty() || !is_overtaken).then_some(new)
    }

    /// Adds what is new of a run to `group`, and returns how many bytes that is. `None` if the run
    /// does not begin where its stream ends.
    fn import_run(&mut self, group: &mut Group, checked: &Checked) -> Option<Result<usize, Fault>> {
        let (stream, size) = (checked.run.stream, group.received(&checked.run.stream));
        let new = self.new_slots(&checked.run, size)?;
        if new.0.is_empty() {
            return Some(Ok(0));
        }
        if let Some(spare) = self.groups.get(&group.id().spare())
            && group.pass(spare, checked, &new).is_none()
        {
            return Some(Err(Fault::Spare));
        }
        let imported = group.import_awaited(checked, &new, self.time, &mut self.erasures).and_then(
            |(users, most_circles)| {
                let head = *group.streams[&stream].head();
                if self.rules().has(Rule::OffersEndWithStays) && stream == group.id().group.stream()
                {
                    // Some may have gone earlier in the run, which only makes a return wait a moment.
                    for user in Vec::from_iter(users.iter().filter(|it| group.member(it).is_none()))
                    {
                        group.note_departure(*user, head.time);
                    }
                    group.forget_departures(head.time);
                }
                let is_ready =
                    group.tenure.incoming().is_some_and(|copy| copy.final_heads().is_some());
                match (head.class, head.position) {
                    _ if !self.rules().has(Rule::StrictImports) => Ok(()),
                    last if is_ready && last != (Class::Seal, size) => Err(Fault::Late),
                    _ if most_circles > COPIED_CIRCLES_MAX => Err(Fault::Circles),
                    _ => Ok(()),
                }
            },
        );
        Some(imported.map(|()| new.0.len()))
    }

    fn accept(
        &mut self,
        id: TenureId,
        attempt: u64,
        (known, key, incoming): (Known, SecretKey, Incoming),
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let later = self.offers.get(&id.group).is_none_or(|latest| *latest < (id.number, attempt));
        // An offer of a tenure that is already in the chain, or from another chain, is ignored.
        let extends = |ours: &Chain| known.chain.records().starts_with(ours.records());
        let is_ours = self.directory.get(&id.group).is_none_or(|ours| extends(&ours.chain));
        let held = self.groups.range(TenureId { number: 0, ..id }..=id);
        let copies = held.filter_map(|(_, held)| Some((&held.tenure, held.tenure.incoming()?)));
        let copies: Vec<_> = copies.collect();
        // The source of a ready copy may have released it. Only that source's chain can say not.
        let may_go = |(tenure, copy): (&Arc<TenureState>, &Incoming)| {
            copy.ready.is_none() || extends(&tenure.chain)
        };
        if !later || !is_ours || self.has_activated(id) || !copies.iter().copied().all(may_go) {
            return None;
        }
        let all_copies = || self.groups.values().filter(|held| held.tenure.incoming().is_some());
        if copies.is_empty() && self.rules().has(Rule::Limits) && all_copies().count() >= COPIES_MAX
        {
            return None;
        }
        let superseded: Vec<_> = copies.iter().map(|(tenure, _)| tenure.id).collect();
        superseded.into_iter().for_each(|id| self.discard(id, changes));
        self.offers.insert(id.group, (id.number, attempt));
        let tenure =
            TenureState::new(id, attempt, known.chain.clone(), key, Phase::Incoming(incoming));
        self.begin_copy(tenure, changes);
        // The directory is public, and would show that a copy has begun. But a tenure that a
        // restored server still believes in must stand down.
        let mut earlier = self.groups.range(TenureId { number: 0, ..id }..id);
        Some(if earlier.next().is_some() { self.learn(known, changes) } else { Outcome::Done })
    }

    /// A copy that does not verify is dropped, unless the source may already rely on it.
    fn reject(&mut self, failed: Group, fault: Fault, changes: &mut Changes) -> Outcome {
        tracing::warn!(group = %failed.id().group, %fault, "a handoff's copy does not verify");
        #[cfg(feature = "planted")]
        leak_retries(self, &failed);
        if failed.is_unpromised_copy() {
            self.discard(failed.id(), changes);
        }
        Outcome::Rejected
    }

    fn finish_import(
        &mut self,
        mut group: Group,
        incoming: Incoming,
        then: NextStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let id = group.id();
        // Release 0.3.0 could send them first, and had released the group by then.
        let allows_seals = incoming.is_promised() && self.rules().has(Rule::EarlySeals);
        let fits = match &then {
            NextStep::Wait | NextStep::Cut { .. } => true,
            NextStep::Ready(heads) => incoming
                .final_heads()
                .map_or_else(|| group.is_whole(heads, allows_seals), |ready| ready == *heads),
            // Writes go on, so a request that comes late or twice may find the copy further on.
            NextStep::Promise(heads)
                if incoming.final_heads().is_some() || group.heads_digest() != *heads =>
            {
                return None;
            }
            NextStep::Promise(heads) => group.is_whole(heads, false),
            // The tenure has ended before it began, so the copy can go on only by a further loss.
            NextStep::Activate(_) if self.has_loss_after(&group.tenure.chain) => return None,
            NextStep::Activate(handoff) => group.activate(handoff, &incoming),
        };
        if !fits {
            return Some(self.reject(group, Fault::Unfinished, changes));
        }
        if matches!(then, NextStep::Promise(_) | NextStep::Ready(_))
            && self.has_more_in_spare(&group)
        {
            return Some(self.reject(group, Fault::Spare, changes));
        }
        if !matches!(then, NextStep::Wait | NextStep::Cut { .. }) && incoming.ready.is_none() {
            if group.lacks_awaited() {
                // The runs are taken without the step. The source's next request is newer than the demands.
                if std::mem::take(&mut Arc::make_mut(&mut group.tenure).awaited.has_grown) {
                    self.groups.insert(id, Arc::new(group));
                    return Some(Outcome::Done);
                }
                return Some(self.reject(group, Fault::Incomplete, changes));
            }
            // The owner may yet enter a circle, and the remainder must not be refused for that.
            let awaited = &mut Arc::make_mut(&mut group.tenure).awaited;
            *awaited = Awaited { homes: std::mem::take(&mut awaited.homes), ..Awaited::default() };
        }
        if matches!(then, NextStep::Activate(_)) && self.rules().has(Rule::Dating) {
            Arc::make_mut(&mut group.tenure).awaited = Awaited::default();
            let sealed = group.group_wide().map_or(self.time, |stream| stream.tip().time());
            Arc::make_mut(&mut group.tenure).dating.begin(self.time, sealed);
        }
        if matches!(then, NextStep::Activate(_)) && self.rules().has(Rule::Ancestry) {
            let source = Keeper { tenure: id.number - 1, hint: incoming.source.clone() };
            Arc::make_mut(&mut group.tenure).ancestry.add_keeper(source);
        }
        let chain = group.tenure.chain.clone();
        self.groups.insert(id, Arc::new(group));
        match then {
            NextStep::Wait | NextStep::Cut { .. } => Some(Outcome::Done),
            NextStep::Ready(heads) => self.set_phase(
                id,
                Phase::Incoming(Incoming { ready: Some(heads), ..incoming }),
                changes,
            ),
            NextStep::Promise(_) => {
                let incoming = Incoming { ready: Some(Incoming::PROMISED), ..incoming };
                self.set_phase(id, Phase::Incoming(incoming), changes)
            }
            NextStep::Activate(_) => {
                self.set_phase(id, Phase::Serving, changes);
                self.stop_following(id, changes);
                changes.homes.insert(id);
                // A fork that was filed during the copy must not speak for a tenure served here.
                let is_fork = |filed: &Arc<Known>| {
                    filed
                        .chain
                        .records()
                        .iter()
                        .zip(chain.records())
                        .any(|(one, other)| one != other)
                };
                let is_fork = self.directory.get(&id.group).is_some_and(is_fork);
                let known = Known::from(chain);
                if is_fork {
                    self.directory.insert(id.group, Arc::new(known.clone()));
                }
                Some(self.learn(known, changes))
            }
        }
    }
}

impl TenureState {
    /// The server of a tenure in the chain, or of this one while it is incoming.
    fn server_of(&self, tenure: u32) -> Option<PublicKey> {
        match self.incoming().filter(|_| tenure == self.id.number) {
            Some(incoming) => Some(incoming.succession.value.order.value.server),
            None => Some(self.chain.tenure(tenure)?.server),
        }
    }
}

impl Group {
    /// Whether `run` is just the seal with which one of the copy's streams comes to this server.
    fn is_due_seal(&self, Run { stream, start, slots, .. }: &Run) -> bool {
        let own = self.tenure.server_of(self.id().number);
        let is_seal = |entry: &Entry| matches!(entry.content, Content::Seal { server, .. } if Some(server) == own);
        self.streams.get(stream).is_some_and(|held| held.size() == *start)
            && slots.count() == 1
            && slots.iter().flatten().any(|slot| slot.entry().is_some_and(is_seal))
    }

    /// As [`Self::import`], stopping at each of the owner's heads to compare it.
    fn import_awaited(
        &mut self,
        checked: &Checked,
        slots: &Slots,
        now: Time,
        erasures: &mut u64,
    ) -> Result<(Vec<PublicKey>, usize), Fault> {
        let mut most_circles = 0;
        let (stream, mut rest, mut users) = (checked.run.stream, slots.clone(), Vec::new());
        let mut size = self.streams.get(&stream).map_or(0, |held| held.size());
        while !rest.0.is_empty() {
            let stop = self.tenure.awaited.next(stream, size);
            let piece =
                stop.map_or(rest.clone(), |at| rest.slice(0, (at - size).saturating_add(1)));
            rest.0.advance(piece.0.len());
            let (out, circles) = self.import(checked, &piece, now, erasures)?;
            users.extend(out);
            most_circles = most_circles.max(circles);
            let head = self.streams[&stream].head().head();
            if stop == Some(head.position) {
                Arc::make_mut(&mut self.tenure).awaited.note(head);
            }
            size = head.position + 1;
        }
        Ok((users, most_circles))
    }

    /// Appends `slots`, which are what is new of a run, and returns those whom they may have put
    /// out, and the most circles of anyone whom they put in. After an error the group must be dropped.
    fn import(
        &mut self,
        Checked { run, links, cited }: &Checked,
        slots: &Slots,
        now: Time,
        erasures: &mut u64,
    ) -> Result<(Vec<PublicKey>, usize), Fault> {
        let tenure = self.tenure.clone();
        let new = || Stream::new(tenure.space(run.stream), tenure.id.group, run.stream, run.born);
        let mut stream = self.streams.remove(&run.stream).map_or_else(new, Arc::unwrap_or_clone);
        let old_invites = stream.state().invites.clone();
        let was_open = stream.tip().tenure() != tenure.id.number;
        let (mut users, mut number, mut seals_fit) = (Vec::new(), stream.tip().tenure(), true);
        let (mut homes, mut notice, mut most_circles) = (Vec::new(), None, 0);
        stream
            .begin_import(&tenure.chain, (slots, links), cited, now, |entry| {
                let change = RosterChange::of(entry).filter(|_| entry.admits().is_none());
                users.extend(change.map(|change| change.user));
                number = entry.content.begins().unwrap_or(number);
                if let Content::Home { home, contacts } = &entry.content {
                    homes.push((number, *home, contacts.clone()));
                }
                if let Content::Standby(hint) = &entry.content {
                    notice = Some(hint.clone());
                }
                if let Content::Seal { server, .. } = entry.content {
                    number = number.saturating_add(1);
                    seals_fit &= tenure.chain.tenure(number).is_none_or(|it| it.copied.is_none());
                    seals_fit &= tenure.server_of(number) == Some(server);
                }
            })
            .and_then(|()| {
                stream.finish_import(|moves| most_circles = self.index_imported(run.stream, moves))
            })
            .map_err(|error| Fault::Import(error.into()))?;
        *erasures += u64::from(stream.has_purges());
        self.sealed += usize::from(was_open && stream.tip().tenure() == tenure.id.number);
        match stream.tip().is_group_wide() {
            true => self.homes.follow_contacts(homes),
            false => self.circles.follow(run.stream, stream.state(), &old_invites),
        }
        if let Some(hint) = notice {
            Arc::make_mut(&mut self.tenure).noticed_standby = hint;
        }
        self.streams.insert(run.stream, Arc::new(stream));
        seals_fit.then_some((users, most_circles)).ok_or(Fault::Seal)
    }

    /// Whether the copy ends at `heads`, in the outgoing tenure, with every withheld slot justified,
    /// and keeps the rules that span streams, which no fold sees.
    pub(super) fn is_whole(&self, heads: &guildhall_protocol::Hash, allows_seals: bool) -> bool {
        let number = self.id().number;
        let is_sealed = |it: &Stream| {
            allows_seals && it.head().class == Class::Seal && it.tip().tenure() == number
        };
        let end =
            |it: &Stream| if is_sealed(it) { it.head().previous } else { it.tip().previous() };
        let whole = |stream: &Arc<Stream>| {
            stream.is_settled() && (stream.tip().tenure() + 1 == number || is_sealed(stream))
        };
        self.member(&self.tenure.chain.owner()).is_some_and(|owner| owner.role == Role::Owner)
            && !self.has_outsiders()
            && self.digest_of(end) == *heads
            && self.streams.values().all(whole)
    }

    /// Takes the record, if it names this tenure's key and every stream is sealed at the head that
    /// was found whole.
    fn activate(&mut self, handoff: &Handoff, incoming: &Incoming) -> bool {
        let number = self.id().number;
        let sealed = |stream: &Arc<Stream>| {
            stream.head().class == Class::Seal && stream.tip().tenure() == number
        };
        let chain = (*self.tenure.chain).clone().appended(&[Record::Handoff(handoff.clone())]);
        match chain {
            Ok(chain)
                if handoff.succession == incoming.succession
                    && self.sealed == self.streams.len()
                    && incoming.final_heads() == Some(self.unsealed_heads_digest())
                    && self.streams.values().all(sealed) =>
            {
                Arc::make_mut(&mut self.tenure).chain = Arc::new(chain);
                true
            }
            _ => false,
        }
    }
}

#[cfg(feature = "planted")]
fn leak_retries(view: &mut View, failed: &Group) {
    if crate::planted::has(crate::planted::Fault::FailedImportLeavesRetries)
        && let Some(held) = view.groups.get_mut(&failed.id())
    {
        for (id, leaked) in &failed.streams {
            if let Some(stream) = Arc::make_mut(held).streams.get_mut(id) {
                Arc::make_mut(stream).take_retries(leaked);
            }
        }
    }
}
