//! Takes the runs of one request into a copy, or into its backlog.

use std::sync::Arc;

use guildhall_protocol::limits::{CIRCLES_MAX, JUMPS_MAX};
use guildhall_protocol::{Class, Content, Counter, Entry, Slots};

use super::Fault;
use crate::format::Rule;
use crate::goings::Goings;
use crate::history::Stream;
use crate::row_bytes::VERSION_BYTES;
use crate::{Changes, Checked, Group, Incoming, NextStep, Outcome, Phase, Run, View};

/// The most circles that one user of a copy may be in. Entering one, and being removed from the
/// group, take time in proportion. Format 1 did not hold to [`CIRCLES_MAX`], and while one stream is
/// ahead of another a user can seem to be in twice as many as they are.
pub(super) const COPIED_CIRCLES_MAX: usize = 4 * CIRCLES_MAX;

/// Whether the authority has made one of `slots`. Such commits come in thousands of streams at once.
fn has_authored(slots: &Slots) -> bool {
    slots.iter().flatten().any(|slot| slot.entry().is_some_and(|it| it.content.is_by_authority()))
}

impl View {
    pub(super) fn take_runs(
        &mut self,
        group: Group,
        runs: Vec<Checked>,
        then: NextStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let may_wait = matches!(then, NextStep::Wait | NextStep::Cut { .. })
            && group.is_kept_whole()
            && self.rules().has(Rule::WholeCuts);
        match may_wait || !group.tenure.backlog.is_empty() {
            true => self.import_whole(group, runs, then, changes),
            false => self.import(group, &runs, then, changes),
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
        if group.has_received_cut(&then, self.rules()) {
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
            false if group.is_unpromised_copy() && self.rules().has(Rule::StandbysOwePurges) => {
                self.begin_handoff_anew(&group, changes)
            }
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
        // A replica that has been refilled has it again, and must judge as the others do.
        let forgets_past = self.rules().has(Rule::PastsEndWithCuts);
        if forgets_past && group.is_kept_whole() {
            group.forget_past();
        }
        let mut in_order = Vec::from_iter(runs);
        in_order.sort_by_key(|checked| checked.run.stream.is_channel());
        for checked in in_order {
            match self.import_run(&mut group, checked)? {
                Ok(new) => {
                    bytes += new.0.len();
                    changes.authored_bytes += VERSION_BYTES * u64::from(has_authored(&new));
                }
                Err(fault) => return Some(self.reject(group, fault, changes)),
            }
        }
        if self.rules().has(Rule::WarrantedHeirs) && group.has_false_heir(runs, &then) {
            return Some(self.reject(group, Fault::Heir, changes));
        }
        let is_cut = group.is_kept_whole();
        let is_kept = is_cut || !matches!(then, NextStep::Wait);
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
            let is_whole = |copy: &&mut Group| forgets_past && !copy.is_unfinished_copy();
            self.group_mut(id).filter(is_whole).into_iter().for_each(Group::forget_past);
            if is_cut {
                // So each cut of a catch-up ends with a waypoint, however slowly they come.
                self.note_written(id, 2 * bytes as u64);
            }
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

    /// Adds what is new of a run to `group`, and returns that. `None` if the run does not begin
    /// where its stream ends, or cites beyond the group-wide stream.
    fn import_run(&mut self, group: &mut Group, checked: &Checked) -> Option<Result<Slots, Fault>> {
        let (stream, size) = (checked.run.stream, group.received(&checked.run.stream));
        let new = self.new_slots(&checked.run, size)?;
        if new.0.is_empty() {
            return Some(Ok(new));
        }
        (checked.run.citation() <= group.group_wide().map_or(0, |it| it.size())).then_some(())?;
        if let Some(spare) = self.groups.get(&group.id().spare())
            && group.pass(spare, checked, &new).is_none()
        {
            return Some(Err(Fault::Spare));
        }
        let counter = match self.rules().has(Rule::CopiesHaveNoRates) {
            true => Counter::Copy,
            false => Counter::Authority,
        };
        let refuses_repeats =
            self.rules().has(Rule::CopiesHaveNoRepeats) && !group.is_taken_as_is();
        let imported = group
            .import_awaited(checked, &new, refuses_repeats, counter, &mut self.erasures)
            .and_then(|(users, most_circles)| {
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
                let has_many_jumps = group.streams[&stream].jumps().len() > JUMPS_MAX;
                match (head.class, head.position) {
                    _ if has_many_jumps && !self.rules().has(Rule::LossesRenewJumps) => {
                        Err(Fault::Jumps)
                    }
                    _ if !self.rules().has(Rule::StrictImports) => Ok(()),
                    last if is_ready && last != (Class::Seal, size) => Err(Fault::Late),
                    _ if most_circles > COPIED_CIRCLES_MAX => Err(Fault::Circles),
                    _ => Ok(()),
                }
            });
        Some(imported.map(|()| new))
    }

    /// A copy that does not verify is dropped, unless the source may already rely on it.
    pub(super) fn reject(&mut self, failed: Group, fault: Fault, changes: &mut Changes) -> Outcome {
        tracing::warn!(group = %failed.id().group, %fault, "a handoff's copy does not verify");
        #[cfg(feature = "planted")]
        leak_retries(self, &failed);
        if failed.is_unpromised_copy() {
            self.discard(failed.id(), changes);
        }
        Outcome::Rejected
    }
}

impl Group {
    /// Whether a copy that has just taken `runs`, and may be kept as it is, has an heir with no warrant.
    /// Between two cuts, the grounds may be still to come.
    fn has_false_heir(&self, runs: &[Checked], then: &NextStep) -> bool {
        let Some(wide) = self.group_wide() else { return false };
        let is_false = |circle: &Arc<Stream>| !circle.warrants_its_heirs(wide);
        match then {
            _ if self.is_kept_whole() => {
                runs.iter().filter_map(|it| self.streams.get(&it.run.stream)).any(is_false)
            }
            NextStep::Cut { heads, .. } | NextStep::Promise(heads) | NextStep::Ready(heads) => {
                self.streams.values().any(is_false) && self.heads_digest() == *heads
            }
            NextStep::Wait | NextStep::UntimedCut { .. } | NextStep::Activate(_) => false,
        }
    }

    /// Whether `run` is just the seal with which one of the copy's streams comes to this server.
    fn is_due_seal(&self, Run { stream, start, slots, .. }: &Run) -> bool {
        let own = self.tenure.server_of(self.id().number);
        let is_seal = |entry: &Entry| matches!(entry.content, Content::Seal { server, .. } if Some(server) == own);
        self.streams.get(stream).is_some_and(|held| held.size() == *start)
            && slots.count() == 1
            && slots.iter().flatten().any(|slot| slot.entry().is_some_and(is_seal))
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
