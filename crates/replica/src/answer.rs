//! How a request ends early, and how a response is made of frames.

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_host::Response;
use guildhall_machine::history::ReadError;
use guildhall_protocol::{DecodeError, Frame, Problem};

/// The one frame that answers a request which goes no further: a redirect, refusal or problem.
#[derive(Clone, Debug)]
pub struct Early(pub Bytes);

pub type Answer<T = Response> = Result<T, Early>;

impl From<Frame> for Early {
    fn from(frame: Frame) -> Self {
        Self(frame.to_bytes())
    }
}

impl From<Problem> for Early {
    fn from(problem: Problem) -> Self {
        Frame::Problem(problem).into()
    }
}

impl From<DecodeError> for Early {
    fn from(error: DecodeError) -> Self {
        Problem::BadRequest(error.to_string()).into()
    }
}

impl From<guildhall_log::Unavailable> for Early {
    fn from(_: guildhall_log::Unavailable) -> Self {
        Problem::Unavailable.into()
    }
}

impl From<ReadError> for Early {
    fn from(_: ReadError) -> Self {
        Problem::Unavailable.into()
    }
}

pub fn bad_request(why: &str) -> Early {
    Problem::BadRequest(why.into()).into()
}

pub fn one(frame: Bytes) -> Response {
    stream::iter([frame]).boxed()
}

/// The response that `answer` resolves to.
pub fn respond(answer: impl Future<Output = Answer> + Send + 'static) -> Response {
    stream::once(answer).flat_map(|answer| answer.unwrap_or_else(|early| one(early.0))).boxed()
}
