//! Cuts what the target lacks into requests.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::StreamId;

use crate::history::{Archive, Reach, ReadError, Reader};
use crate::machine::{Group, Run};

/// The slots in one request. The target applies them in one step, while other groups wait.
const CHUNK_BYTES: usize = 512 << 10;
/// What a run costs beside its slots.
const RUN_BYTES: usize = 64;

/// How much of each stream the target has been sent.
pub type Sizes = BTreeMap<StreamId, u64>;

/// A pass over one view of a group, up to its heads.
#[derive(Clone)]
pub struct Pass {
    group: Arc<Group>,
    /// Streams with more to send and where to go on from, the next one last.
    left: Vec<(StreamId, u64)>,
}

impl Pass {
    pub fn new(group: Arc<Group>, sizes: &Sizes) -> Self {
        let sent = group
            .streams
            .iter()
            .map(|(id, stream)| (*id, sizes.get(id).copied().unwrap_or(0), stream.size()));
        let left =
            sent.filter(|(_, sent, size)| sent < size).map(|(id, sent, _)| (id, sent)).collect();
        Self { group, left }
    }

    pub fn is_done(&self) -> bool {
        self.left.is_empty()
    }

    /// The next request's runs, each of another stream, and the pass after them.
    pub fn next(&self, archive: &Archive, reach: Reach) -> Result<(Vec<Run>, Self), ReadError> {
        let (mut rest, mut runs, mut bytes) = (self.clone(), Vec::new(), 0);
        while bytes < CHUNK_BYTES
            && let Some((id, start)) = rest.left.pop()
        {
            let stream = &self.group.streams[&id];
            let reader = Reader::new(stream, archive, reach);
            let slots = reader.slots(start..stream.size(), CHUNK_BYTES - bytes)?;
            let (born, end) = (reader.born(start)?, start + slots.count());
            bytes += slots.0.len() + RUN_BYTES;
            runs.push(Run { stream: id, born, start, slots });
            if end < stream.size() {
                // Streams take turns, so that the target need not wait between requests.
                rest.left.insert(0, (id, end));
                break;
            }
        }
        Ok((runs, rest))
    }
}
