//! Why a command failed, what to do next, and the exit code that says so to a script.

use std::fmt::Display;
use std::path::Path;

use guildhall_client::Error;
use guildhall_protocol::{DecodeError, Evidence, KeyError, LinkError, Problem, Refusal};
use serde::Serialize;

/// What a command returns.
pub type Outcome<T = ()> = Result<T, Failure>;

/// The kinds of failure. Each value is an exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Whoever read the output has stopped, as `head` does. That is no error.
    OutputClosed = 0,
    /// A file, a port or a config on this machine.
    Local = 1,
    /// An argument is wrong, or names nothing or several things.
    Usage = 2,
    /// No server gave an answer.
    Unreachable = 3,
    /// The link is damaged, or the authority signed that it admits nobody.
    InviteNotValid = 4,
    /// An answer failed verification.
    ServerLied = 5,
    /// A server said no, and nothing changed.
    Refused = 6,
    /// A write may or may not have been committed.
    OutcomeUnknown = 7,
    /// A server said no after part of the command had been done.
    PartlyDone = 8,
    /// A signal ended the command early.
    Interrupted = 130,
}

/// A cause and a next step.
#[derive(Debug, Serialize)]
pub struct Failure {
    /// Decides the exit code.
    pub kind: Kind,
    /// What went wrong.
    pub cause: String,
    /// What to do about it.
    pub next: Option<String>,
    /// Proof of a fork, which is saved before the failure is reported.
    #[serde(skip)]
    pub evidence: Option<Box<Evidence>>,
}

impl Failure {
    /// A failure with no next step yet.
    pub fn new(kind: Kind, cause: impl Display) -> Self {
        Self { kind, cause: cause.to_string(), next: None, evidence: None }
    }

    /// See [`Kind::Local`].
    pub fn local(cause: impl Display) -> Self {
        Self::new(Kind::Local, cause)
    }

    /// See [`Kind::Usage`].
    pub fn usage(cause: impl Display) -> Self {
        Self::new(Kind::Usage, cause)
    }

    /// The same failure, of a command that has changed something before it.
    pub fn after_change(self) -> Self {
        let kind = if self.kind == Kind::Refused { Kind::PartlyDone } else { self.kind };
        Self { kind, cause: format!("only a part was done: {}", self.cause), ..self }
    }

    /// Adds the next step.
    pub fn next(self, step: impl Display) -> Self {
        Self { next: Some(step.to_string()), ..self }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let message = error.to_string();
        // Each of the library's messages ends with a next step. Some are replaced by a command.
        let (cause, next) = message.rsplit_once("; ").unwrap_or((&message, "try again"));
        let failure = |kind| Self::new(kind, cause).next(next);
        match error {
            Error::Unreachable { .. } | Error::Busy { .. } => failure(Kind::Unreachable),
            Error::InviteInvalid | Error::Refused(Refusal::PassInvalid) => failure(Kind::InviteNotValid),
            Error::Refused(Refusal::TimedOut(until)) => {
                Self::new(Kind::Refused, format_args!("{cause} until {}", crate::output::timestamp(until))).next(next)
            }
            Error::Lied { .. } | Error::Disputed { .. } | Error::AuditFailed { .. } => {
                failure(Kind::ServerLied)
            }
            Error::Forked(evidence) => {
                Self { evidence: Some(evidence), ..failure(Kind::ServerLied) }
            }
            // The answer is not signed, and says nothing of a try at another replica.
            Error::OutcomeUnknown { cause, .. } if matches!(*cause, Error::Full { .. }) => Self::new(
                Kind::OutcomeUnknown,
                format!("{}, and gave no receipt for the write", Self::from(*cause).cause),
            )
            .next("ask its operator for more room, or a moderator to purge history"),
            Error::OutcomeUnknown { cause, .. } if matches!(*cause, Error::Blocked { .. } | Error::OverQuota { .. }) => {
                let cause = Self::from(*cause);
                let text = format!("the write got no receipt: {}", cause.cause);
                Self { kind: Kind::OutcomeUnknown, cause: text, ..cause }
            }
            Error::Blocked { block, .. } if block.what == guildhall_protocol::Blocked::DeletedGroup => failure(Kind::Refused)
                .next("ask its owner whether it goes on elsewhere; to give it up: guildhall group forget GROUP"),
            Error::OutcomeUnknown { cause, .. } => {
                let can_be_read = !matches!(*cause, Error::Stopped { .. } | Error::Incompatible { .. } | Error::Outdated { .. });
                let cause = Self::from(*cause);
                let text = format!("the write may or may not be saved: {}", cause.cause);
                let unknown = Self { kind: Kind::OutcomeUnknown, cause: text, ..cause };
                // Not with `tail`, which would pass over what is unread.
                let look = "look for it with `guildhall history PLACE --text` before you repeat it";
                if can_be_read { unknown.next(look) } else { unknown }
            }
            Error::PartlyDone { cause } => Self { kind: Kind::PartlyDone, ..Self::from(*cause).after_change() },
            Error::HandoffUnknown { cause } => Self::new(
                Kind::OutcomeUnknown,
                format!("the handoff may or may not go on: {}", Self::from(*cause).cause),
            )
            .next("`guildhall group show GROUP` says who governs; order it again if that has not changed"),
            Error::NoHome | Error::NotRegistered { .. } => {
                failure(Kind::Refused).next("guildhall register SERVER HANDLE, or use --direct")
            }
            Error::Declined { problem: Problem::NotAllowed, .. } => failure(Kind::Refused)
                .next("ask its operator to add your key (`guildhall key show`) under [allow]"),
            Error::Keys(KeyError::NeedsPhrase) => failure(Kind::Usage).next("repeat the command with --phrase"),
            Error::Keys(KeyError::Outdated) | Error::Refused(Refusal::WrongKey(_)) => { failure(Kind::Refused).next("guildhall key restore") }
            Error::Keys(KeyError::UnprovenHome) => failure(Kind::Usage).next(
                "guildhall key restore SERVER; or, only if you have never had a home, add --phrase",
            ),
            Error::Keys(KeyError::OtherPhrase | KeyError::NeedsHome) => failure(Kind::Usage),
            Error::LostRemovals => failure(Kind::Refused)
                .next("see `guildhall lost GROUP`, and repeat that with --repeat or --dismiss"),
            Error::Refused(Refusal::OwnerMustStay) => {
                failure(Kind::Refused).next("guildhall owner GROUP USER")
            }
            _ => failure(Kind::Refused),
        }
    }
}

impl From<LinkError> for Failure {
    fn from(error: LinkError) -> Self {
        let step = match error {
            LinkError::Scheme | LinkError::Damaged => "paste the whole link, in quotes",
            LinkError::Decode(DecodeError::Version(_)) => "upgrade this program",
            _ => "ask for another link",
        };
        Self::new(Kind::InviteNotValid, format_args!("the invite is not valid: {error}")).next(step)
    }
}

/// Turns an error on this machine into a [`Failure`] that says what was being done.
pub trait OrFail<T> {
    /// "cannot `action`: error".
    fn cannot(self, action: impl Display) -> Outcome<T>;
    /// "cannot `verb` `path`: error".
    fn at(self, verb: &str, path: &Path) -> Outcome<T>;
}

impl<T, E: Display> OrFail<T> for Result<T, E> {
    fn cannot(self, action: impl Display) -> Outcome<T> {
        self.map_err(|error| Failure::local(format_args!("cannot {action}: {error}")))
    }

    fn at(self, verb: &str, path: &Path) -> Outcome<T> {
        self.cannot(format_args!("{verb} {}", path.display()))
    }
}
