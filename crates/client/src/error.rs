//! What can go wrong, and what to do about it.

use std::fmt;

use guildhall_host::NetError;
use guildhall_protocol::limits::CHAIN_RECORDS_MAX;
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Addressed, Block, Blocked, Evidence, HandoffOutcome, Mismatch, Problem, PublicKey, Quota,
    Refusal, ReplayError, StreamId, WIRE_VERSION,
};

use crate::CallError;
use crate::record::{OUTBOX_ITEMS_MAX, Status};
use crate::router::Failure;

/// Why an operation ended without its result. Each message ends with the next step.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No way led to the server. This says nothing about an invite or a membership.
    #[error("unreachable ({}); try again later, or ask for a fresh address", list(tried))]
    Unreachable { tried: Vec<Incident> },
    /// The server asked for patience until the time limit.
    #[error("server {server:.12} is busy; try again later")]
    Busy { server: PublicKey },
    /// The authority signed that the invite admits nobody.
    #[error("{}; {}", Refusal::InviteInvalid, after_refusal(Refusal::InviteInvalid))]
    InviteInvalid,
    /// An answer failed verification, and no other way gave a true one.
    #[error("server {server:.12} lied: {lie}; tell the group's owner, or try another address")]
    Lied { server: PublicKey, lie: Lie },
    /// The authority signed two histories. Anyone can check the evidence offline.
    #[error(
        "the authority signed two histories; keep the evidence, show it to the owner, and ask for a new link"
    )]
    Forked(Box<Evidence>),
    /// A former authority and the present one disagree on a commit, and what the user holds does
    /// not show which of them lied.
    #[error(
        "the present authority and a former one disagree on position {position} of stream \
         {stream:.12}; tell the group's owner"
    )]
    Disputed { stream: StreamId, position: u64 },
    /// The authority signed a refusal. An entry that met this is never committed.
    #[error("refused: {}; {}", .0, after_refusal(*.0))]
    Refused(Refusal),
    /// The authority signed that the user is not in the group. That is no verdict on an entry, which
    /// could be committed if the user joined before its deadline.
    #[error("you are not a member of this group; ask a moderator for an invite")]
    NotMember,
    /// The home has no account for the user, and no other way led to the authority.
    #[error("you are not registered at your home server {home:.12}; register there first")]
    NotRegistered { home: PublicKey },
    /// The operation needs [`crate::Options::home`].
    #[error("no home server is set; choose one first")]
    NoHome,
    /// A server turned the request down on its own account.
    #[error("server {server:.12} declined: {problem}; {}", after_problem(problem))]
    Declined { server: PublicKey, problem: Problem },
    /// The server runs a release that this one cannot talk to. Nothing was done there.
    #[error(
        "server {server:.12} speaks wire version {version}, and this program version \
         {WIRE_VERSION}; {}",
        if *version < WIRE_VERSION { "its operator must upgrade it" } else { "upgrade this program" }
    )]
    Incompatible { server: PublicKey, version: u8 },
    /// The group, or the server that was asked, uses something that this release would have to understand.
    #[error(
        "server {server:.12} has sent what only a later release can read; upgrade this program"
    )]
    Outdated { server: PublicKey },
    /// The authority was restored from a backup, lost two disks or was shown a rival branch, and holds the
    /// group rather than fork it.
    #[error(
        "server {server:.12} says that the group is stopped: its authority was restored from a \
         backup or lost two disks, or its chain has a rival branch, so trying again will not \
         help until it is reopened or settled; ask its operator or its owner"
    )]
    Stopped { server: PublicKey },
    /// The server takes nothing that only adds. Reads, removals and purges go on.
    #[error("server {server:.12} is full; ask its operator for more room")]
    Full { server: PublicKey },
    /// The server's operator has blocked the group or the user, or deleted the group.
    #[error("server {server:.12} declined: {block}; {}", after_block(block.what))]
    Blocked { server: PublicKey, block: Block },
    /// The user, or their address, has used up a quota of the server's.
    #[error("server {server:.12} declined: {quota}; {}", after_quota(*quota))]
    OverQuota { server: PublicKey, quota: Quota },
    /// The chain has no room for another handoff or change of the group's owner.
    #[error(
        "the group has had its {} handoffs and changes of owner, which is the limit; found a new group",
        CHAIN_RECORDS_MAX - 1
    )]
    ChainFull,
    /// No handoff was ordered, since its copy would lack these circles of the owner's if the authority
    /// is lying. If she has left them or was put out, call [`crate::Group::accept_missing`].
    #[error(
        "nothing was handed off: the server no longer shows {} of your circles, and you have not left them from here",
        circles.len()
    )]
    CirclesMissing {
        /// Their ids.
        circles: Vec<guildhall_protocol::StreamId>,
    },
    /// A purge named a position that the stream had not reached.
    #[error("nothing was purged: position {position} is past the stream's head; name earlier ones")]
    PastHead { position: u64 },
    /// [`crate::Group::purge`] sent nothing, since a position that it names singly has text that would stay.
    #[error("nothing was purged: position {position} holds {LASTING}; leave that position out")]
    NotPurged { position: u64 },
    /// [`crate::Group::retract`] sent nothing.
    #[error("nothing was retracted: position {position} {reason}")]
    NotRetracted { position: u64, reason: Unretractable },
    /// The entries may or may not be saved. Signing their content again could save it twice.
    #[error(
        "the write may or may not be saved; resend the same entries or read the stream: {cause}"
    )]
    OutcomeUnknown { entries: Vec<Addressed>, cause: Box<Error> },
    /// A call of several steps met `cause` after some of them had been saved.
    #[error("only a part was done: {cause}")]
    PartlyDone { cause: Box<Error> },
    /// The authority may have the order, and has signed no outcome.
    #[error("the handoff may or may not go on; order it again, or see who governs: {cause}")]
    HandoffUnknown { cause: Box<Error> },
    /// The attempt was abandoned, and the authority is unchanged.
    #[error("the handoff was abandoned: {0}; check with the target's operator and order it again")]
    HandoffFailed(HandoffOutcome),
    /// The keys that the client has do not allow it.
    #[error(transparent)]
    Keys(#[from] guildhall_protocol::KeyError),
    /// The group's [`crate::Store`] could not be read or written.
    #[error("{0}")]
    Storage(String),
    /// Nothing was added.
    #[error(
        "{OUTBOX_ITEMS_MAX} items of the outbox are waiting, or have failed; wait, or discard some"
    )]
    OutboxFull,
    /// The outbox takes nothing that takes a turn or tightens history.
    #[error("that content is signed for the stream as it is now; write it directly")]
    CannotWait,
    /// The outbox has given an item up. An id that it does not have counts as discarded.
    #[error("the outbox could not send it ({}); retry or discard it", match .0 {
        Status::Refused(refusal) => refusal.to_string(),
        other => format!("{other:?}"),
    })]
    NotSent(Status),
    /// Nothing was sent, since whoever a [lost](crate::Group::lost) removal shut out could read it.
    #[error(
        "a declared loss has undone a ban, kick or revocation of yours, so nothing was sent; repeat or dismiss your lost commits first"
    )]
    LostRemovals,
    /// An audit starts at position 0, which the user may not read.
    #[error("your history starts at position {floor}; an audit needs a member who can read it all")]
    HistoryHidden { floor: u64 },
    /// Every position before this one passed the audit.
    #[error("the audit failed at position {position}: {fault}; tell the group's owner")]
    AuditFailed { position: u64, fault: AuditFault },
}

impl Error {
    /// The error for an answer of `server` that has failed a check.
    pub(crate) fn of_check(server: PublicKey, lie: Lie) -> Self {
        Incident { server, fault: lie.into() }.into()
    }

    /// The most telling account of `tried`, which lists the servers that matter most first.
    pub(crate) fn summing_up(tried: Vec<Incident>) -> Self {
        let is_outage = tried.iter().any(|it| matches!(it.fault, Fault::Call(_) | Fault::Silent));
        let specific = |error: &Self| match error {
            Self::Unreachable { .. } => false,
            // A user needs no home, so that is not what stands in the way.
            Self::NotRegistered { .. } => !is_outage,
            _ => true,
        };
        tried.iter().cloned().map(Self::from).find(specific).unwrap_or(Self::Unreachable { tried })
    }

    /// Whether it is a server's no, which says that nothing was done.
    pub(crate) fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::InviteInvalid
                | Self::Refused(_)
                | Self::NotMember
                | Self::LostRemovals
                | Self::NotRegistered { .. }
                | Self::Declined { .. }
                | Self::Incompatible { .. }
                | Self::Stopped { .. }
                | Self::Full { .. }
                | Self::Blocked { .. }
                | Self::OverQuota { .. }
        )
    }

    /// What to say of it once an earlier step of the same call has been saved.
    pub(crate) fn after_change(self) -> Self {
        if self.is_refusal() { Self::PartlyDone { cause: self.into() } } else { self }
    }

    /// The same, if `count` steps have been saved.
    pub(crate) fn after_changes(self, count: usize) -> Self {
        if count > 0 { self.after_change() } else { self }
    }

    /// The outcome of a call that has made all these writes. It is a refusal only if each was refused.
    pub(crate) fn of_all<T>(writes: impl IntoIterator<Item = Result<T, Self>>) -> Result<(), Self> {
        let (saved, failed): (Vec<_>, Vec<_>) = writes.into_iter().partition(Result::is_ok);
        match failed.into_iter().filter_map(Result::err).min_by_key(Self::is_refusal) {
            None => Ok(()),
            Some(error) if saved.is_empty() => Err(error),
            Some(error) => Err(error.after_change()),
        }
    }

    /// What kept the outcome from being known, or else the error itself.
    pub(crate) fn cause(self) -> Self {
        if let Self::OutcomeUnknown { cause, .. } = self { *cause } else { self }
    }

    /// Whether the same operation may succeed later with nothing changed.
    pub fn is_passing(&self) -> bool {
        match self {
            Self::OutcomeUnknown { cause, .. } | Self::HandoffUnknown { cause } => {
                cause.is_passing()
            }
            _ => matches!(self, Self::Unreachable { .. } | Self::Busy { .. }),
        }
    }
}

/// What [lasting text](guildhall_protocol::Entry::has_lasting_text) is, to end a sentence.
pub const LASTING: &str =
    "an application key, or a name or a topic from 0.4.0 or before, which no purge can take";

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::InviteInvalid => Self::InviteInvalid,
            Refusal::NotMember => Self::NotMember,
            refusal => Self::Refused(refusal),
        }
    }
}

/// The error for one entry's refusal.
pub(crate) fn refused(entry: &Addressed, refusal: Refusal) -> Error {
    match refusal {
        _ if !refusal.is_final() && refusal != Refusal::NotMember => {
            Error::OutcomeUnknown { entries: vec![entry.clone()], cause: Box::new(refusal.into()) }
        }
        _ => refusal.into(),
    }
}

fn after_refusal(refusal: Refusal) -> &'static str {
    use Refusal::*;
    match refusal {
        NoAccess | NotMember => "check the stream's id, or ask for an invite",
        InviteInvalid => "ask a moderator there",
        Banned => "a moderator can lift the ban",
        AlreadyMember => "there is nothing to do",
        NotAllowed => "ask someone of a higher role there",
        NoSuchTarget | Misplaced => "check what the request names",
        TooLarge => "shorten it, or remove or reuse one of those",
        OwnerMustStay => "choose the next owner",
        DeadlinePassed | DeadlineTooFar => "sign new entries by the authority's time",
        Unsettled => "read the stream once the entry's deadline has passed",
        WrongTurn(_) => "check what your other devices have done, and repeat it",
        WrongKey(_) => "restore this device from your recovery phrase",
        BadSignature => "check the key that signed it",
        WrongHome => "change your home in this group, or connect directly",
        StaleChain => "check who governs the group, and try again",
        ReadOnly | NoCircles | Archived => "ask a moderator",
        SlowMode(_) | InviteBusy(_) => "try again then",
        Guarded => "ask the owner, or do less in a day",
        InvitePaused => "try again later, or ask a moderator",
        GroupClosed => "members can still read it, retract what they wrote, and leave",
        NeedsPhrase => "restore this device from the phrase, and give it",
        Locked => "try again when a moderator has lifted that",
        Inherited => "try again when that time has passed",
        TimedOut(_) => "you can still read, retract and leave until it ends",
        PassInvalid => "get a new one from whoever gave it",
        Withdrawn => "sign it again",
        NoPreview => "join to see it",
        HandoffUnderWay => "try again when it has ended",
        Later(_) => "upgrade this program to see it",
    }
}

fn after_block(what: Blocked) -> &'static str {
    match what {
        Blocked::Group => "its owner can hand it to another server",
        Blocked::DeletedGroup => "ask its owner whether it goes on elsewhere",
        Blocked::User => "ask its operator",
        Blocked::Key => "restore it from your phrase, or replace your key if you never have",
    }
}

fn after_quota(quota: Quota) -> &'static str {
    match quota {
        Quota::Bytes { .. } => "try again then",
        Quota::Length { .. } => "send less at once, or wait until you have been a member for a day",
        Quota::Circles { .. } => "pass one on, or wait until you have been a member for a day",
        Quota::Registrations { .. } => "try again then, or ask its operator for a token",
    }
}

fn after_problem(problem: &Problem) -> &'static str {
    match problem {
        Problem::HandleTaken => "choose another handle, or give the one that you registered there",
        Problem::OlderCopy => "rescue the group there, or name this server to go on without it",
        Problem::Unsupported => "its operator must upgrade it",
        Problem::Later(_) => "upgrade this program to see it",
        _ => "ask its operator",
    }
}

/// Why the user cannot retract what is at a position. Each message ends with the next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unretractable {
    /// It is below the user's floor, and the authority says that it holds no text of theirs.
    #[error(
        "is from before you last joined, and holds no message or name of yours; name one that does"
    )]
    BelowFloor,
    /// Nothing is there yet.
    #[error("is past the stream's head; name an earlier one")]
    PastHead,
    /// A declared loss has taken whatever was there.
    #[error("is lost with all that came after the server's copy; there is nothing to do")]
    Lost,
    /// It has been retracted or purged, or has expired.
    #[error("is withheld already; there is nothing to do")]
    Withheld,
    /// Only messages can be withheld, and the names and topics of format 3.
    #[error("is no message, and holds no name or topic that can be taken back; name one that is")]
    NoMessage,
    /// Someone else wrote it.
    #[error("is someone else's message or name; a moderator can purge it")]
    NotOwn,
}

fn list(tried: &[Incident]) -> String {
    match tried {
        [] => "no server is known that could be asked".into(),
        _ => tried.iter().map(Incident::to_string).collect::<Vec<_>>().join("; "),
    }
}

/// What is wrong at a position.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuditFault {
    /// The commit is not what the fold makes of its entry.
    #[error(transparent)]
    Replay(#[from] ReplayError),
    /// The commit fails a reader's checks.
    #[error(transparent)]
    Lie(#[from] Lie),
}

/// How one server failed to help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// None of its replicas answered.
    #[error(transparent)]
    Call(#[from] CallError),
    /// It had not answered when time ran out, or its tail fell silent or too far behind.
    #[error("no answer in time")]
    Silent,
    /// The home said that it cannot reach the authority.
    #[error("it says that it cannot reach the authority")]
    UpstreamDown,
    /// The home said that it cannot, although its users can.
    #[error("it says that it is cut off from the authority")]
    CutOff,
    /// It answered with a problem.
    #[error(transparent)]
    Problem(Problem),
    /// It, or the authority behind it, speaks this other wire version.
    #[error("it speaks wire version {0}, and this program version {WIRE_VERSION}")]
    Incompatible(u8),
    /// Its chain is true, but ends before the tenure that is needed.
    #[error("its chain is out of date")]
    Behind,
    /// Its tail stood still, short of what a spot check showed, and it did not say that it was late.
    #[error("it held back commits or news of a circle")]
    Withheld,
    /// The group's roster names another home for the user.
    #[error("it is not your home in this group")]
    WrongHome,
    /// Its answer failed verification.
    #[error("it lied: {0}")]
    Lied(Lie),
    /// It has brought something of a later release that must be understood, and that is signed.
    #[error("the group needs a later release of this program")]
    Outdated,
    /// It has sent a frame of a later release that must be understood. That is only its own word.
    #[error("it has sent a kind of frame that this program does not know")]
    LaterFrame,
    /// It showed or signed one of two branches of the chain, or of two histories. The evidence
    /// names the signers, and nobody else has lied.
    #[error("it has a part in two histories of the group, which were both signed")]
    Forked(Box<Evidence>),
}

impl From<Lie> for Fault {
    fn from(lie: Lie) -> Self {
        if lie.is_later() { Self::Outdated } else { Self::Lied(lie) }
    }
}

impl From<Problem> for Fault {
    fn from(problem: Problem) -> Self {
        Mismatch::reported_by(&problem)
            .map_or(Self::Problem(problem), |mismatch| Self::Incompatible(mismatch.called))
    }
}

impl Fault {
    /// What the router makes of it.
    pub(crate) fn failure(&self) -> Failure {
        match self {
            Self::Problem(Problem::Busy { retry_after_ms }) => {
                Failure::Busy((*retry_after_ms).into())
            }
            Self::Call(CallError::Net(NetError::Crowded)) => Failure::Crowded,
            _ if self.is_passing() => Failure::Unavailable,
            _ if self.is_behind() => Failure::Behind,
            Self::Silent | Self::UpstreamDown => Failure::Unavailable,
            Self::Call(_) => Failure::Unreachable,
            Self::CutOff => Failure::CutOff,
            Self::Lied(_)
            | Self::Forked(_)
            | Self::Withheld
            | Self::WrongHome
            | Self::Problem(Problem::NotRegistered) => Failure::Lied,
            _ => Failure::Declined,
        }
    }

    /// Whether the server knows less of the chain than the client needs.
    pub(crate) fn is_behind(&self) -> bool {
        matches!(self, Self::Behind | Self::Problem(Problem::UnknownGroup))
    }

    /// Whether the server is running, and is likely to answer if asked again shortly.
    pub(crate) fn is_passing(&self) -> bool {
        matches!(
            self,
            Self::Problem(Problem::Busy { .. })
                | Self::Call(
                    CallError::Unavailable
                        | CallError::Net(NetError::Broken(_) | NetError::Crowded)
                )
        )
    }
}

/// A server and its fault.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Incident {
    pub server: PublicKey,
    pub fault: Fault,
}

impl fmt::Display for Incident {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "server {:.12}: {}", self.server, self.fault)
    }
}

impl From<Incident> for Error {
    fn from(incident: Incident) -> Self {
        let server = incident.server;
        match incident.fault {
            Fault::Lied(lie) => Self::Lied { server, lie },
            Fault::Outdated | Fault::LaterFrame => Self::Outdated { server },
            Fault::Forked(evidence) => Self::Forked(evidence),
            Fault::Incompatible(version) => Self::Incompatible { server, version },
            Fault::Problem(Problem::NotRegistered) => Self::NotRegistered { home: server },
            Fault::Problem(Problem::Busy { .. })
            | Fault::Call(CallError::Net(NetError::Crowded)) => Self::Busy { server },
            Fault::Problem(Problem::Stopped) => Self::Stopped { server },
            Fault::Problem(Problem::Full) => Self::Full { server },
            Fault::Problem(Problem::Blocked(block)) => Self::Blocked { server, block },
            Fault::Problem(Problem::OverQuota(quota)) => Self::OverQuota { server, quota },
            Fault::Problem(problem)
                if !matches!(problem, Problem::UnknownGroup | Problem::Unavailable) =>
            {
                Self::Declined { server, problem }
            }
            _ => Self::Unreachable { tried: vec![incident] },
        }
    }
}
