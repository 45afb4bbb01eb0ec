//! What a source's state machine asks of its driver, and what it is told.

use std::time::Duration;

use guildhall_protocol::{HandoffOutcome, Time};
use tokio::time::Instant;

use super::pacing::Pace;

/// Each works on the group as the last [`Task::Look`] saw it, unless it says otherwise. It ends with
/// [`Done::Yes`] unless it names another result.
#[derive(Clone, Debug, PartialEq)]
pub enum Task {
    /// [`Done::Looked`]. The driver ends if the attempt has.
    Look,
    /// Asks the target to take the group, or how far it has got: [`Done::Accepted`] or [`Done::Begun`].
    Offer { requests_max: usize },
    /// The size counts hidden circles. So it is told only to a target that has accepted, which the
    /// copy would show as much, and of which the members will hear.
    AskForRoom,
    /// Sets off what the target lacks: [`Done::PassLeft`]. The first pass after an offer is shared with
    /// `fellows`, and may end with [`Done::SharesFailed`].
    SendPass { fellows: Vec<usize> },
    /// Waits until the target has taken it all: [`Done::PassEnded`]. A promise is asked of the latest view.
    EndPass { asks_promise: bool },
    /// Readies the link for what follows.
    Prepare(Pace),
    /// Tells the target how to read the group's dates. `Yes` or `No`.
    SendDates { target_lead_s: u32 },
    /// Has every replica tell the homes whom to connect to.
    Announce,
    /// One pass of the notice, of the latest view, and then a wait until `due`: [`Done::Trickled`].
    Trickle { number: u32, due: Instant },
    /// Sets off the rest of the frozen group.
    SendRemainder,
    /// Has the ready target keep all [deposits](crate::handoff::deposits).
    SendDeposits,
    /// Sends what the target lacks of a released group, with the seals. `Yes` if it has activated.
    SendSeals { is_bulk: bool },
    /// `Yes` or `No`.
    Ask(Question),
    /// Proposes a step, which the log may find out of date.
    Commit(Step),
    /// With the last cause, for the operator.
    Abort(HandoffOutcome, Option<String>),
    /// Drops all requests under way, and backs off.
    Pause { failures: u32 },
}

impl Task {
    /// For the debug log, of those that time the switch.
    pub fn name(&self) -> Option<&'static str> {
        Some(match self {
            Self::SendPass { .. } => "copying",
            Self::Announce => "giving notice",
            Self::Commit(Step::Freeze(_)) => "freezing",
            Self::SendRemainder => "frozen",
            Self::Ask(Question::ConfirmsMore) => "the promise does not cover the rest",
            Self::SendDeposits => "depositing the seals",
            Self::SendSeals { .. } => "released",
            _ => return None,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Question {
    /// Does the target show a chain, and does the tenure here still govern after that?
    ChainDeniesBeginning,
    /// Does the target's promise cover all of the frozen group that it has not confirmed?
    PromiseCovers,
    /// Waits for the next request to end, if one is under way.
    ConfirmsMore,
    /// Has the target signed that it holds the final heads?
    IsReady,
    /// Is the next tenure active on all of the target's replicas?
    IsSettled,
    /// Does the target's own chain end with that tenure?
    ChainEndsThere,
    /// Is the group on all replicas of the authority that has it now?
    IsSafeFurtherOn,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Accepted,
    /// With the latest time for the release.
    Freeze(Time),
    Release,
    Activated,
    Erase,
}

#[derive(Clone, Debug)]
pub enum Done {
    Yes,
    No,
    Looked(Seen),
    /// The answer is signed, and is for this order. The log has it already if it `is_recorded`.
    Accepted {
        is_recorded: bool,
        has_nothing: bool,
    },
    /// The target says that its tenure has begun.
    Begun,
    /// One that was shared has also ended.
    PassLeft {
        bytes: usize,
        is_shared: bool,
    },
    /// The fellows that did not send theirs.
    SharesFailed(Vec<usize>),
    /// `promise` is the latest time that the target will take.
    PassEnded {
        promise: Option<Time>,
        group_time: Time,
        log_time: Time,
    },
    /// Nothing was sent unless it `was_in_time`.
    Trickled {
        was_in_time: bool,
        unconfirmed_bytes: usize,
    },
}

impl From<bool> for Done {
    fn from(is_so: bool) -> Self {
        if is_so { Self::Yes } else { Self::No }
    }
}

/// What the log says of the attempt.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seen {
    pub stage: Stage,
    pub streams: usize,
    /// The log's time is not confirmed.
    pub is_time_in_doubt: bool,
    /// The target has handed the group on in its turn.
    pub has_gone_further: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Stage {
    #[default]
    Copying,
    Frozen,
    Released,
    /// Released, and the target has said that it serves.
    Activated,
}

/// The clock and the link.
#[derive(Clone, Copy, Debug)]
pub struct Gauges {
    pub now: Instant,
    pub round_trip: Duration,
    /// When the target last acknowledged anything.
    pub moved_at: Option<Instant>,
    /// It has made no progress for too long, or writers have waited too long.
    pub is_out_of_time: bool,
}
