//! A user's call, as far as a replica and a front answer it alike.

use std::iter;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use guildhall_home::Home;
use guildhall_host::{Origin, Probe, Response};
use guildhall_protocol::limits::{FIRST_STATUS, STATUS_PERIOD};
use guildhall_protocol::{Frame, GroupId, Operation, Problem, Quota, Request, Status, Wanted};
use guildhall_replica::{Answer, Load, Rank, Reply, Serving, one, respond};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{Instant, sleep_until, timeout};

/// How long answers get to reach their users at a shutdown.
pub(crate) const DRAIN: Duration = Duration::from_millis(200);

/// A process that users call.
pub(crate) trait ServesUsers: Send + Sync + 'static {
    fn parts(&self) -> (&Serving, &Arc<Home>);

    /// Answers a request that is for the server itself, and not for a home to pass on.
    fn answer_itself(
        self: Arc<Self>,
        request: Request,
        wanted: Wanted,
    ) -> impl Future<Output = Answer> + Send;

    /// What to tell a user whose request for `group` is slow.
    fn request_status(
        &self,
        group: GroupId,
    ) -> impl Future<Output = Result<Status, Problem>> + Send;
}

/// See [`guildhall_host::Handler::is_read`].
pub(crate) fn is_read(call: &guildhall_host::Incoming) -> bool {
    /// No read is as long, and a large write is not decoded twice.
    const READ_BYTES_MAX: usize = 8 << 10;
    let may_be = call.route == guildhall_host::Route::Client && call.body.len() < READ_BYTES_MAX;
    let request = may_be.then(|| Request::from_bytes(&call.body).ok()).flatten();
    let ask = request.as_ref().and_then(Request::ask);
    ask.is_some_and(|ask| {
        matches!(ask.value.operation, Operation::Read { .. } | Operation::List { .. })
    })
}

/// Counts a registration against its address, which it returns. One with a token has the operator's leave.
fn check_origin(
    serving: &Serving,
    request: &Request,
    origin: Option<Origin>,
) -> Result<Option<Origin>, Problem> {
    let (Request::Register(_), Some(origin)) = (request, origin) else { return Ok(None) };
    origin.register(serving.host.clock.wall().as_secs() as u32).map_err(|retry_after_s| {
        serving.admission.note_refusal(Load::AddressRegistrations);
        Problem::OverQuota(Quota::Registrations { retry_after_s })
    })?;
    Ok(Some(origin))
}

/// Keeps `guard` for as long as the request waits for its answer.
pub(crate) fn answer_user(
    process: Arc<impl ServesUsers>,
    (body, origin, probe): (&Bytes, Option<Origin>, Option<Probe>),
    guard: impl Send + 'static,
) -> Response {
    let (request, weight, wanted) = match Request::weighed(body) {
        Ok(decoded) => decoded,
        Err(error) => return one(Reply::from(error).0),
    };
    let charged = match check_origin(process.parts().0, &request, origin) {
        Ok(charged) => charged,
        Err(problem) => return one(Reply::from(problem).0),
    };
    let (group, (send, ahead), own) =
        (request.awaited_group(), unbounded_channel(), process.clone());
    let (rank, egress) = (Rank::of(&request), process.parts().0.egress.clone());
    let home = matches!(request, Request::ViaHome { .. }).then(|| process.parts().1.clone());
    let timed = crate::latency::histogram(&request).map(|it| (it, Instant::now()));
    let answer = async move {
        let (serving, home) = own.parts();
        let _held = (guard, serving.admission.hold_users_request(group, weight)?);
        match request {
            Request::ViaHome { lookup, request, time_left_ms, chain } => {
                let time_left = Duration::from_millis(time_left_ms.into());
                let deadline = Instant::now() + time_left;
                let carry = pin!(async {
                    if let Some(chain) = chain {
                        Box::pin(home.take_chain(&lookup, chain)).await?;
                    }
                    home.clone()
                        .carry(lookup, (request, wanted), deadline, |it| {
                            drop(send.send(it.to_bytes()))
                        })
                        .await
                });
                in_time(Some(time_left), carry).await
            }

            Request::Reached(signed) => Ok(one(home.reached(&signed)?.to_bytes())),
            request => own.clone().answer_itself(request, wanted).await,
        }
    };
    let answer = answer.inspect(move |answer| {
        timed.into_iter().for_each(|(it, began)| it.record(began.elapsed()));
        if let (Some(origin), Err(Reply(frame))) = (charged, answer)
            && matches!(Frame::problem(frame), Some(Problem::Overtaken { .. }))
        {
            origin.refund_registration();
        }
    });
    let Some(group) = group else { return respond(answer) };
    let response = with_status(process, (group, home.is_some()), ahead, answer);
    match rank.zip(probe) {
        Some(paced) => egress
            .pace(response, paced, move || home.as_ref().is_some_and(|it| it.has_other_way(group))),
        None => response,
    }
}

/// The response that `answer` resolves to, with status frames until it does. The frames in
/// `ahead` go out as they come, and before the answer.
fn with_status(
    process: Arc<impl ServesUsers>,
    (group, is_via_home): (GroupId, bool),
    ahead: UnboundedReceiver<Bytes>,
    answer: impl Future<Output = Answer> + Send + 'static,
) -> Response {
    let next = move |waiting: Option<(BoxFuture<'static, Answer>, UnboundedReceiver<_>, _)>| {
        let process = process.clone();
        // Boxed, so that a tail does not keep the room for it.
        Box::pin(async move {
            let (mut answer, mut ahead, due) = waiting?;
            let status = sleep_until(due).then(|()| Box::pin(process.request_status(group)));
            let answer = tokio::select! {
                biased;
                answer = &mut answer => answer,
                Some(frame) = ahead.recv() => {
                    return Some((one(frame), Some((answer, ahead, due))));
                }
                status = status => match status {
                    Ok(status) => {
                        let word = process.parts().1.overload(group);
                        let word = word.filter(|_| status != Status::CutOff && is_via_home);
                        let status = word.map_or(status, Status::Overloaded);
                        let frame = one(Frame::Status(status).to_bytes());
                        let due = Instant::now() + STATUS_PERIOD;
                        return Some((frame, Some((answer, ahead, due))));
                    }
                    Err(problem) => Err(problem.into()),
                },
            };
            let answer = answer.unwrap_or_else(|reply| one(reply.0));
            if ahead.is_empty() {
                return Some((answer, None));
            }
            let ahead = iter::from_fn(move || ahead.try_recv().ok());
            Some((stream::iter(ahead).chain(answer).boxed(), None))
        })
    };
    let waiting = (answer.boxed(), ahead, Instant::now() + FIRST_STATUS);
    stream::unfold(Some(waiting), next).flatten().boxed()
}

/// Drops a request whose user no longer waits. One that comes with no time left is not begun.
/// The answer is pinned by the caller, since a future that is moved here takes its room thrice.
pub(crate) async fn in_time(
    time_left: Option<Duration>,
    answer: Pin<&mut impl Future<Output = Answer>>,
) -> Answer {
    match time_left {
        None => answer.await,
        Some(Duration::ZERO) => Err(Problem::Unavailable.into()),
        Some(left) => timeout(left, answer).await.or(Err(Problem::Unavailable))?,
    }
}
