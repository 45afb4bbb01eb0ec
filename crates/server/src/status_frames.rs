//! Tells a user whose request is slow that it is waiting, and not lost.

use std::iter;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use guildhall_host::Response;
use guildhall_protocol::limits::{FIRST_STATUS, STATUS_PERIOD};
use guildhall_protocol::{Frame, GroupId, Problem, Status};
use guildhall_replica::{Answer, one};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep_until};

use crate::Server;

impl Server {
    /// The response that `answer` resolves to, with status frames until it does. The frames in
    /// `ahead` go out as they come, and before the answer.
    pub(crate) fn with_status(
        self: Arc<Self>,
        group: GroupId,
        ahead: UnboundedReceiver<Bytes>,
        answer: impl Future<Output = Answer> + Send + 'static,
    ) -> Response {
        let next = move |waiting: Option<(BoxFuture<'static, Answer>, UnboundedReceiver<_>, _)>| {
            let server = self.clone();
            // Boxed, so that a tail does not keep the room for it.
            Box::pin(async move {
                let (mut answer, mut ahead, due) = waiting?;
                let status = sleep_until(due).then(|()| Box::pin(server.request_status(group)));
                let answer = tokio::select! {
                    biased;
                    answer = &mut answer => answer,
                    Some(frame) = ahead.recv() => {
                        return Some((one(frame), Some((answer, ahead, due))));
                    }
                    status = status => match status {
                        Ok(status) => {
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

    /// "Wait" is said only by a replica that no other could do better than: one whose trunk is up,
    /// or that is in touch with its quorum.
    async fn request_status(&self, group: GroupId) -> Result<Status, Problem> {
        if self.replica.is_withdrawn() {
            return Err(Problem::Unavailable);
        }
        let authority = self.replica.known(group).map(|known| known.chain.current().server);
        let elsewhere = authority.filter(|server| *server != self.replica.config.key.public());
        let status = match elsewhere.map(|server| self.home.outage(server)) {
            Some(None) => return Ok(Status::Waiting),
            outage => outage.flatten().unwrap_or(Status::Waiting),
        };
        self.replica.shard(group).log.confirm().await.or(Err(Problem::Unavailable))?;
        Ok(status)
    }
}
