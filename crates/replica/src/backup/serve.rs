//! What a running replica gives a backup. All of it is done on the history lane's threads, so no
//! join waits for it, and only a caller who has proved the server's own key gets this far.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_machine::{Command, Seen, Update, View};
use guildhall_protocol::{Problem, encode};
use tokio::time::timeout;

use crate::cuts::Cut;
use crate::peer::PeerFrame;
use crate::{Answer, Replica, bad_request};

/// The part of an update that goes in one frame.
const FRAME_BYTES: usize = 1 << 20;
const MARK_WAIT: Duration = Duration::from_secs(1);

/// A new cut of log number `log` of `logs`. It is whole unless the cut `since` is still open here.
pub async fn answer_cut(
    replica: &Replica,
    (log, logs): (u8, u8),
    since: Option<u64>,
    seen: Seen,
) -> Answer {
    let shard = replica.shards.get(usize::from(log)).filter(|_| logs == replica.config.logs);
    let shard = shard.ok_or_else(|| bad_request("the server runs another number of logs"))?;
    // A server whose disks take no write needs its backup most of all.
    if shard.confirmed_view().await?.lineage.is_due(seen) {
        let mark = Command::Tick.encode_for(shard.log.switched_on(), Some(seen.name));
        let _ = timeout(MARK_WAIT, shard.log.propose(mark)).await;
    }
    let (state, asked) = (shard.state.clone(), shard.log.now());
    // A copy of its own, so that nothing else keeps the cut open.
    let view = Arc::new(View::clone(&*shard.confirmed_view().await?));
    let history = shard.log.history().ok_or(Problem::Unavailable)?;
    let id = u64::from_le_bytes(replica.host.random.bytes());
    let (old, new) = (since.and_then(|id| state.cuts.get(id)), view.clone());
    state.cuts.insert(id, &view);
    let describe =
        async move { encode(&Update::new(old.as_deref(), &new, |part| state.manifest_of(part))) };
    let update = Bytes::from(replica.host.threads.history(describe).await);
    // The doubts are read after the view, so they cover all of its commits.
    let mut time = shard.log.time_to_save();
    time.time = asked.max(view.time);
    let cut = PeerFrame::Cut(Cut { id, history, time, update_bytes: update.len() as u64 });
    let parts = (0..update.len()).step_by(FRAME_BYTES).map(move |start| {
        PeerFrame::Update(update.slice(start..update.len().min(start + FRAME_BYTES)))
    });
    let frames = stream::iter([cut].into_iter().chain(parts)).map(|frame| frame.to_bytes());
    let keep_open = stream::once(async move {
        let _view = view;
        std::future::pending().await
    });
    // A chain drops its first stream at the end of that, and with it the update.
    Ok(frames.chain(keep_open).boxed())
}
