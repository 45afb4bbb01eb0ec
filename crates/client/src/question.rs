//! What an exchange carries.

use std::sync::Arc;

use guildhall_protocol::verify::{Lie, Verifier};
use guildhall_protocol::{Frame, PublicKey, Request, Signed, Statement};

use crate::{Error, Fault, Group};

/// How a question travels.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Routing {
    Live,
    /// Live, and for the library's own sake, such as for the time.
    Routine,
    /// As `Routine`, to find out why a tail is silent.
    Test,
    /// A session's spot check.
    Check {
        is_first: bool,
        /// A home on another server says that all is well, and the last one was answered.
        looks_live: bool,
    },
    /// Live, and in place of a tail that has ended.
    Reopen,
    History,
    /// History that a session reads by itself, as a whole crowd does after an outage.
    Gap,
    /// Direct if possible, because a home's copy may be old.
    Direct,
    /// As `Direct`, for a question about an order. Only the authority knows, so nobody else is asked.
    Order,
    /// As `Order`, and the answer may take any time.
    Patient,
}

/// A request that can be made of any tenure, and the check of its answer.
pub(crate) trait Question {
    type Sent;
    type Answer;

    fn routing(&self) -> Routing;

    /// Whether a tail follows the answer. Dropping its call does not recall what the server has
    /// handed to the connection, so on a slow link the next try needs a new one.
    fn has_tail(&self) -> bool {
        false
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Request, Self::Sent), Error>;

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        sent: Self::Sent,
        frame: Frame,
    ) -> Result<Self::Answer, Setback>;
}

/// Why a frame is not the answer.
pub(crate) enum Setback {
    /// The authority corrected the request.
    Again,
    Fault(Fault),
    /// The authority seems to have lost heads that it signed in these statements.
    Disowned(Lie, Vec<Arc<Signed<Statement>>>),
    Final(Error),
}

impl From<Lie> for Setback {
    fn from(lie: Lie) -> Self {
        Self::Fault(lie.into())
    }
}

impl From<Fault> for Setback {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

impl From<Error> for Setback {
    fn from(error: Error) -> Self {
        Self::Final(error)
    }
}
