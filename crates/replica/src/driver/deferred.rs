//! The runs of incoming copies that a start finds in the log, kept as they are until something needs them.
//!
//! A run takes twenty times its size once it is folded, so a copy can be what ended the last process.
//! Its source has then given up, and the copy is dropped a moment after the start, never folded.
//! Nothing is promised of such a copy, so readers may see it shorter than the log has it.

use std::collections::BTreeMap;

use bytes::Bytes;
use guildhall_machine::{Changes, Command, NextStep, TargetStep, TenureId, Undo, View};
use guildhall_protocol::{GroupId, StreamId, Time};
use imbl::OrdMap;

/// Commands in the log's order, each with its time.
#[derive(Clone, Default)]
pub struct Deferred(Vec<Import>);

#[derive(Clone)]
struct Import {
    copy: (TenureId, u64),
    time: Time,
    command: Bytes,
    /// Where its runs end.
    ends: Vec<(StreamId, u64)>,
}

fn is_unpromised(view: &View, (tenure, attempt): (TenureId, u64)) -> bool {
    view.groups
        .get(&tenure)
        .is_some_and(|it| it.tenure.arrival == attempt && it.is_unfinished_copy())
}

impl Deferred {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many commits they add to each copy in `view`.
    pub fn commits(&self, view: &View) -> OrdMap<TenureId, u64> {
        let (mut sizes, mut commits) = (BTreeMap::new(), OrdMap::new());
        for &Import { copy: (id, _), ref ends, .. } in &self.0 {
            for &(stream, end) in ends {
                let folded = || view.groups.get(&id).map_or(end, |copy| copy.received(&stream));
                let size = sizes.entry((id, stream)).or_insert_with(folded);
                *commits.entry(id).or_default() += end.saturating_sub(*size);
                *size = end.max(*size);
            }
        }
        commits
    }

    /// Keeps `command`, as it was `logged`, if it changes only a copy that may still be dropped.
    /// Returns whether it did.
    pub fn keep(&mut self, view: &mut View, time: Time, command: &Command, logged: &Bytes) -> bool {
        let Command::Target { tenure, attempt, ref step } = *command else { return false };
        let ends = match step {
            _ if !is_unpromised(view, (tenure, attempt)) => return false,
            TargetStep::Import { then: NextStep::Wait, runs } => {
                let runs = runs.iter().map(|it| &it.run);
                runs.map(|run| (run.stream, run.start.saturating_add(run.slots.count()))).collect()
            }
            // These come between the runs, and go with the copy too.
            TargetStep::Demand { .. }
            | TargetStep::Found(_)
            | TargetStep::Refusals(_)
            | TargetStep::Misdated(_)
            | TargetStep::Inherit { .. }
            | TargetStep::Waypoints(_)
            | TargetStep::Waits(_) => Vec::new(),
            // A spare copy has a say in this, and may be gone by the time that it is applied.
            TargetStep::Erased(circles) if !view.has_seen_spent(tenure.spare(), circles) => {
                return false;
            }
            // The text is in the log, so a checkpoint falls due as if they had been applied.
            TargetStep::Erased(_) | TargetStep::Foretold(_) => {
                view.erasures += 1;
                Vec::new()
            }
            _ => return false,
        };
        self.0.push(Import { copy: (tenure, attempt), time, command: logged.clone(), ends });
        true
    }

    /// Applies those that the outcome of `next` can depend on. Returns their size.
    pub fn apply_before(
        &mut self,
        next: &Command,
        view: &mut View,
        changes: &mut Changes,
    ) -> usize {
        match next {
            _ if self.is_empty() => 0,
            Command::Target {
                step: TargetStep::Discard { .. } | TargetStep::Withdraw(_), ..
            } => 0,
            // An offer counts the copies, and a run that fails drops its own.
            Command::Target {
                step: TargetStep::Accept { .. } | TargetStep::AcceptMandated { .. },
                ..
            } if view.is_full_of_copies() => self.apply(None, view, changes),
            Command::Target { tenure, .. } | Command::Homes { tenure, .. } => {
                self.apply(Some(tenure.group), view, changes)
            }
            _ => 0,
        }
    }

    /// Applies those of one group, or all. Returns their size.
    pub fn apply(
        &mut self,
        only: Option<GroupId>,
        view: &mut View,
        changes: &mut Changes,
    ) -> usize {
        let (now, mut bytes) = ((view.time, view.older_format), 0);
        let is_due = |it: &mut Import| only.is_none_or(|group| group == it.copy.0.group);
        for Import { time, command: logged, .. } in self.0.extract_if(.., is_due) {
            bytes += logged.len();
            let (format, command) = Command::decode(&logged).expect("it was decoded before");
            view.replay_as(format);
            Undo::default().apply(view, time, command, logged, changes);
        }
        (view.time, view.older_format) = now;
        bytes
    }

    /// Lets go of those whose copy has been dropped.
    pub fn prune(&mut self, view: &View) {
        self.0.retain(|import| is_unpromised(view, import.copy));
    }
}
