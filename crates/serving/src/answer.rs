//! How a request ends early, and how a response is made of frames.

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_flow::Unavailable;
use guildhall_host::Response;
use guildhall_machine::history::ReadError;
use guildhall_protocol::{DecodeError, Frame, Overload, Problem, Status};

/// The one frame that answers a request which goes no further: a redirect, refusal or problem.
#[derive(Clone, Debug)]
pub struct Reply(pub Bytes);

pub type Answer<T = Response> = Result<T, Reply>;

impl From<Frame> for Reply {
    fn from(frame: Frame) -> Self {
        Self(frame.to_bytes())
    }
}

impl From<Problem> for Reply {
    fn from(problem: Problem) -> Self {
        Frame::Problem(problem).into()
    }
}

impl From<DecodeError> for Reply {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::Unsupported => Problem::Unsupported.into(),
            _ => bad_request(&error.to_string()),
        }
    }
}

impl From<Unavailable> for Reply {
    fn from(_: Unavailable) -> Self {
        Problem::Unavailable.into()
    }
}

impl From<ReadError> for Reply {
    fn from(error: ReadError) -> Self {
        if error == ReadError::Lost { Problem::HistoryLost } else { Problem::Unavailable }.into()
    }
}

pub fn bad_request(why: &str) -> Reply {
    Problem::BadRequest(why.into()).into()
}

/// Ends a request with something of a later release in it.
pub fn check_supported(is_supported: bool) -> Answer<()> {
    if is_supported { Ok(()) } else { Err(Problem::Unsupported.into()) }
}

pub fn one(frame: Bytes) -> Response {
    stream::iter([frame]).boxed()
}

/// The response that `answer` resolves to.
pub fn respond(answer: impl Future<Output = Answer> + Send + 'static) -> Response {
    stream::once(answer).flat_map(|answer| answer.unwrap_or_else(|reply| one(reply.0))).boxed()
}

/// `response` on a trunk, after the authority's `word` that it is overloaded, if there is one.
pub fn after_word(word: Option<Overload>, response: Response) -> Response {
    let Some(word) = word else { return response };
    one(Frame::Status(Status::Overloaded(word)).to_bytes()).chain(response).boxed()
}
