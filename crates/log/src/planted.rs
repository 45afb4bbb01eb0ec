//! Faults planted on purpose, to show that a checker notices them.

use std::cell::Cell;

/// A way to lose acknowledged commands, or to stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A leader applies and acknowledges what only its own disk holds.
    AcknowledgeBeforeQuorum,
    /// A starting replica trusts its own disk, and asks nobody.
    SkipStartRule,
    /// A starting replica asks only the voters of the newest membership, committed or not.
    AskNewestVoters,
    /// A starting replica does not wait for a learner that is joining.
    AskNoJoiner,
    /// A follower commits by its own disk and its leader's, however many voters there are.
    CommitByTwo,
    /// The disks are judged only by the voters that they name, however many were voted out.
    JudgeByPresentVoters,
    /// The one voter that is left of several commits by itself.
    CommitAlone,
    /// A replica lets its leader replace entries that it has applied, and two starts from one disk reach one term.
    ReplaceApplied,
    /// A log with anything but zeros or half a record past its synced end is dropped whole.
    DropLogAtHole,
    /// Every new log gets the same name, and watermarks, which would also tell them apart, are ignored.
    OneName,
    /// A copy of the files passes for them.
    TrustCopies,
    /// A replica does not listen to how far its disk had come.
    IgnoreWatermarks,
    /// Raft's storage reports an error, which Raft cannot survive.
    FailStorage,
}

thread_local!(static HERE: Cell<Option<Fault>> = const { Cell::new(None) });

/// Plants a fault, or none, in the logs that run on this thread. Other tests stay unharmed.
pub fn set(fault: Option<Fault>) {
    HERE.set(fault);
}

pub(crate) fn has(fault: Fault) -> bool {
    HERE.get() == Some(fault)
}
