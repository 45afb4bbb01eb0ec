//! A user's call goes on while its caller is not polling it, so it keeps no other call from a place.

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use guildhall_host::{NetError, Reply};
use tokio::sync::oneshot;

/// How much of a reply is read for a caller who is away. One that ends by then gives its place up.
const AHEAD_BYTES: usize = 16 << 10;

/// Runs `call` on a task of its own, until the caller takes the reply or drops this.
pub(crate) async fn run(
    mut call: BoxFuture<'static, Result<Reply, NetError>>,
) -> Result<Reply, NetError> {
    // Calls take their places in the order in which they are made.
    if let Some(outcome) = (&mut call).now_or_never() {
        return outcome;
    }
    let ((begun, beginning), (away, mut back)) =
        (oneshot::channel::<()>(), oneshot::channel::<()>());
    let (task, reply) = async move {
        let mut reply = call.await?.fuse();
        drop(begun);
        let (mut ahead, mut bytes) = (Vec::new(), 0);
        while bytes < AHEAD_BYTES {
            let chunk = tokio::select! {
                biased;
                _ = &mut back => None,
                chunk = reply.next() => chunk,
            };
            let Some(chunk) = chunk else { break };
            bytes += chunk.as_ref().map_or(0, Bytes::len);
            ahead.push(chunk);
        }
        Ok(stream::iter(ahead).chain(reply).boxed())
    }
    .remote_handle();
    tokio::spawn(task);
    let _ = beginning.await;
    drop(away);
    reply.await
}
