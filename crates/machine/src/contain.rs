//! Keeps a fault in one group's command from ending the process. Every replica applies that command,
//! and again at each start, so it would otherwise end all groups for good.
//!
//! The command is undone, and its group is held. A replica that alone has met the fault thus signs
//! nothing that its fellows do not, and is then found to differ from them.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::Bytes;
use guildhall_protocol::{GroupId, Time};

use crate::panics::marked;
use crate::{Changes, Command, Outcome, View};

/// An earlier view, and the commands since. A clone for each command would have each copy all that it changes.
#[derive(Default)]
pub struct Undo(Option<(View, Vec<(Time, Bytes)>)>);

impl Undo {
    /// Must follow whatever else changes the view.
    pub fn reset(&mut self) {
        self.0 = None;
    }

    /// [`View::apply`], of a command that was decoded from `logged`.
    pub fn apply(
        &mut self,
        view: &mut View,
        time: Time,
        command: Command,
        logged: Bytes,
        changes: &mut Changes,
    ) -> Outcome {
        let (earlier, since) = self.0.get_or_insert_with(|| (view.clone(), Vec::new()));
        let Some(group) = command.group() else {
            since.push((time, logged));
            return view.apply(time, command, changes);
        };
        let apply = || marked(true, || view.apply(time, command, changes));
        if let Ok(outcome) = catch_unwind(AssertUnwindSafe(apply)) {
            since.push((time, logged));
            return outcome;
        }
        tracing::error!(%group, "a command has met a bug in this program, and is undone");
        // The lineage counts commands whatever becomes of them.
        let (format, lineage) = (view.format(), view.lineage.clone());
        *view = std::mem::take(earlier);
        for (time, logged) in since {
            let (format, command) = Command::decode(logged).expect("it was decoded before");
            view.replay_as(format);
            view.apply(*time, command, &mut Changes::default());
        }
        self.reset();
        view.replay_as(format);
        // Its text is in the log all the same.
        (view.time, view.erasures, view.lineage) = (time, view.erasures + 1, lineage);
        view.hold_failed(group, changes);
        changes.streams.retain(|(id, stream)| {
            view.groups
                .get(id)
                .is_none_or(|it| id.group != group || it.streams.contains_key(stream))
        });
        Outcome::NotNow
    }
}

impl Command {
    /// The one group that it concerns, if there is one.
    pub fn group(&self) -> Option<GroupId> {
        use Command::*;
        match self {
            Write { tenure, .. }
            | WriteWithContact { tenure, .. }
            | Expire { tenure, .. }
            | ExpireCircles { tenure, .. }
            | Sweep { tenure, .. }
            | SweepConfirmed { tenure, .. }
            | SweepByRoll { tenure, .. }
            | Halt { tenure, .. }
            | Source { tenure, .. }
            | Target { tenure, .. }
            | Homes { tenure, .. }
            | CatchUp { tenure, .. }
            | Veil { tenure }
            | Withhold { tenure, .. }
            | Withdraw { tenure, .. }
            | StripNames { tenure, .. }
            | Amend { tenure, .. }
            | Certify { tenure, .. }
            | Appoint { tenure, .. } => Some(tenure.group),
            Found { known, .. }
            | Learn(known)
            | ChangeBranch { known, .. }
            | DeclareLoss { known, .. }
            | Rescue { known, .. }
            | Reopen { known, .. } => Some(known.chain.group()),
            StoreLoss(loss) => Some(loss.chain.group()),
            BeginLoss { group, .. } | DropRival { group, .. } => Some(*group),
            Tick
            | TimeConfirmed
            | Sleep(_)
            | Ticked { .. }
            | MarkHold
            | StoodIn { .. }
            | Restarted { .. }
            | Emptied(_)
            | ListWitnesses { .. }
            | Beat(_)
            | Leases { .. }
            | Alarm { .. }
            | Witnessed(_)
            | WentBack { .. }
            | Admin(_)
            | KeyRows(_)
            | Deposit(_) => None,
            Register { .. } | RegisterWithToken { .. } | Unregister { .. } | Placed { .. } => None,
        }
    }
}
