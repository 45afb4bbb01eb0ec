//! The client's errors, by what an application does about each.

use std::fmt::Display;
use std::str::FromStr;

use guildhall_client::Error;

pub type Result<T> = std::result::Result<T, GuildhallError>;

/// Each has a message for the user, which ends with the next step.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum GuildhallError {
    /// An argument is not what its name says. Nothing was sent.
    #[error("{0}")]
    Invalid(String),
    /// No true answer came in time. The same call may succeed later.
    #[error(transparent)]
    Unreachable(Error),
    /// The authority signed a no.
    #[error(transparent)]
    Refused(Error),
    /// The user is not in the group.
    #[error(transparent)]
    NotMember(Error),
    /// The write may be saved, whole or in part.
    #[error(transparent)]
    OutcomeUnknown(Error),
    /// The outbox has given the item up.
    #[error(transparent)]
    NotSent(Error),
    /// A server's answer failed a check.
    #[error(transparent)]
    Lied(Error),
    /// The saved state could not be read or written.
    #[error(transparent)]
    Storage(Error),
    /// Anything else, such as an operator's policy.
    #[error("{0}")]
    Failed(String),
}

impl From<Error> for GuildhallError {
    fn from(error: Error) -> Self {
        let kind = match error {
            Error::Unreachable { .. } | Error::Busy { .. } => Self::Unreachable,
            Error::Refused(_) | Error::InviteInvalid => Self::Refused,
            Error::NotMember => Self::NotMember,
            Error::OutcomeUnknown { .. } | Error::PartlyDone { .. } => Self::OutcomeUnknown,
            Error::NotSent(_) => Self::NotSent,
            Error::Lied { .. } | Error::Forked(_) | Error::Disputed { .. } => Self::Lied,
            Error::Storage(_) => Self::Storage,
            _ => return Self::Failed(error.to_string()),
        };
        kind(error)
    }
}

/// The text is left out of the message, since it may be a secret.
pub fn invalid(what: &str, cause: impl Display) -> GuildhallError {
    GuildhallError::Invalid(format!("that is no {what}: {cause}"))
}

pub fn parse<T: FromStr<Err: Display>>(what: &str, text: &str) -> Result<T> {
    text.parse().map_err(|cause| invalid(what, cause))
}
