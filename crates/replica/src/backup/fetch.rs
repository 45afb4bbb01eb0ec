//! A backup's end of a cut: the copier's source.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use guildhall_copy::{CopyError, Found, Source, Wanted};
use guildhall_host::{Host, Lane};
use guildhall_machine::{Seen, TenureId, Update};
use guildhall_protocol::{Frame, Problem, StreamId, decode};
use parking_lot::Mutex;

use super::Progress;
use crate::Config;
use crate::cuts::Cut;
use crate::peer::{Heard, PeerFrame, ReplicaRequest, hear_replica};

/// The replica keeps a cut for as long as this lives.
pub struct OpenCut {
    pub cut: Cut,
    host: Host,
    config: Arc<Config>,
    address: String,
    progress: Arc<Progress>,
    /// The blocks that were asked for as they are, and whether the replica had each.
    pub blocks: Mutex<BTreeSet<(TenureId, StreamId, u64, bool)>>,
    _response: Mutex<BoxStream<'static, Result<Heard, String>>>,
}

async fn next(response: &mut BoxStream<'_, Result<Heard, String>>) -> Result<PeerFrame, String> {
    match response.next().await.ok_or("it ended its answer")?? {
        Heard::Peer(frame) => Ok(frame),
        Heard::Client(Frame::Problem(Problem::Unavailable)) => Err("it does not serve".into()),
        Heard::Client(Frame::Problem(problem)) => Err(problem.to_string()),
        Heard::Client(_) => Err("it did not send a cut".into()),
    }
}

impl OpenCut {
    /// Asks the replica at `address` for a cut of `log`, as a difference from the cut `since`. An error is in words.
    pub async fn ask(
        (host, config): (&Host, &Arc<Config>),
        (address, log): (&str, u8),
        (since, seen): (Option<u64>, Seen),
        progress: &Arc<Progress>,
    ) -> Result<(Self, Update), String> {
        let request = ReplicaRequest::Cut { log, logs: config.logs, since, seen };
        let mut response = hear_replica(host, config, (address, Lane::History), &request);
        let PeerFrame::Cut(cut) = next(&mut response).await? else {
            return Err("it did not send a cut".into());
        };
        let mut update = Vec::new();
        while (update.len() as u64) < cut.update_bytes
            && let PeerFrame::Update(more) = next(&mut response).await?
        {
            update.extend_from_slice(&more);
        }
        let update = host.threads.bulk(move || decode(&update)).await;
        let open = Self {
            cut,
            host: host.clone(),
            config: config.clone(),
            address: address.into(),
            progress: progress.clone(),
            blocks: Mutex::default(),
            _response: Mutex::new(response),
        };
        Ok((open, update.map_err(|error| error.to_string())?))
    }
}

impl Source for OpenCut {
    /// A backup may be far away, and most streams are short.
    const STREAMS_AT_ONCE: usize = 32;

    async fn read(
        &self,
        tenure: TenureId,
        stream: StreamId,
        wanted: Wanted,
    ) -> Result<Found, CopyError> {
        let cut = Some(self.cut.id);
        let request = ReplicaRequest::Read { tenure, stream, wanted: wanted.clone(), cut };
        let way = (&*self.address, Lane::History);
        let mut response = hear_replica(&self.host, &self.config, way, &request);
        let Ok(PeerFrame::Found(found)) = next(&mut response).await else {
            return Err(CopyError::Unsent);
        };
        match (&found, wanted) {
            (Found::Slots((run, _)), _) => self.progress.advance(run.slots.count()),
            (found, Wanted::Block(index)) => {
                let is_whole = matches!(found, Found::Block(block) if block.lost_texts() == 0);
                self.blocks.lock().insert((tenure, stream, index, is_whole));
            }
            _ => {}
        }
        Ok(found)
    }
}
