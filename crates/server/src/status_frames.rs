//! Tells a user whose request is slow that it is waiting, and not lost.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, stream};
use guildhall_host::Response;
use guildhall_protocol::limits::{FIRST_STATUS, STATUS_PERIOD};
use guildhall_protocol::{Frame, GroupId, Problem, Status};
use guildhall_replica::{Answer, one};
use tokio::time::sleep;

use crate::Server;

impl Server {
    /// The response that `answer` resolves to, with status frames until it does.
    pub(crate) fn with_status(
        self: Arc<Self>,
        group: GroupId,
        answer: impl Future<Output = Answer> + Send + 'static,
    ) -> Response {
        let next = move |waiting: Option<(futures::future::BoxFuture<'static, Answer>, _)>| {
            let server = self.clone();
            async move {
                let (mut answer, period) = waiting?;
                let status = sleep(period).then(|()| Box::pin(server.request_status(group)));
                let answer = tokio::select! {
                    biased;
                    answer = &mut answer => answer,
                    status = status => match status {
                        Ok(status) => {
                            let frame = one(Frame::Status(status).to_bytes());
                            return Some((frame, Some((answer, STATUS_PERIOD))));
                        }
                        Err(problem) => Err(problem.into()),
                    },
                };
                Some((answer.unwrap_or_else(|reply| one(reply.0)), None))
            }
        };
        stream::unfold(Some((answer.boxed(), FIRST_STATUS)), next).flatten().boxed()
    }

    /// "Wait" is said only by a replica that no other could do better than: one whose trunk is up,
    /// or that is in touch with its quorum.
    async fn request_status(&self, group: GroupId) -> Result<Status, Problem> {
        let authority = self.replica.known(group).map(|known| known.chain.current().server);
        let is_down = match authority.filter(|server| *server != self.replica.config.key.public()) {
            Some(server) if !self.home.is_down(server) => return Ok(Status::Waiting),
            elsewhere => elsewhere.is_some(),
        };
        self.replica.shard(group).log.confirm().await.or(Err(Problem::Unavailable))?;
        Ok(if is_down { Status::UpstreamDown } else { Status::Waiting })
    }
}
