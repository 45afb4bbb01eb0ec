//! Cuts what a receiver lacks of a group into requests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_machine::history::{Archive, Reach, ReadError, Reader};
use guildhall_machine::{Group, Phase, diff};
use guildhall_protocol::StreamId;

use crate::{Part, part};

/// The slots in one request. The target applies them in one step, while other groups wait.
pub const CHUNK_BYTES: usize = 512 << 10;
/// What a run costs beside its slots.
pub const RUN_BYTES: usize = 64;
const OPENING_BYTES: usize = 2 << 10;

/// Roughly the bytes that `parts` take on the wire.
pub fn weight(parts: &[Part]) -> usize {
    let opening = |opening: &Option<_>| opening.as_ref().map_or(0, |_| OPENING_BYTES);
    parts.iter().map(|part| part.0.slots.0.len() + RUN_BYTES + opening(&part.1)).sum()
}

/// How much of each stream the target has been sent.
pub type Sizes = BTreeMap<StreamId, u64>;

/// A pass over one view of a group, up to its heads.
#[derive(Clone)]
pub struct Pass {
    group: Arc<Group>,
    /// How many slots it leaves at the end of each stream.
    short_by: u64,
    /// A later view, from which it reads, so that nothing is sent that has been purged since.
    pub read_from: Option<Arc<Group>>,
    /// Streams with more to send, by how many slots that is. The longest goes first, so that it
    /// is not left to finish alone.
    left: BTreeSet<(u64, StreamId)>,
}

impl Pass {
    fn of(group: Arc<Group>, short_by: u64, mut left: BTreeSet<(u64, StreamId)>) -> Self {
        left.retain(|(count, _)| *count > 0);
        Self { group, short_by, read_from: None, left }
    }

    pub fn new(group: Arc<Group>, sizes: &Sizes) -> Self {
        // What else a released group's target lacks has gone ahead, whatever it says now.
        let most = if matches!(group.tenure.phase, Phase::Released { .. }) { 1 } else { u64::MAX };
        let left = group.streams.iter().map(|(id, stream)| {
            (stream.size().saturating_sub(sizes.get(id).copied().unwrap_or(0)).min(most), *id)
        });
        Self::of(group.clone(), 0, left.collect())
    }

    /// Of the streams in `starts` alone.
    pub fn of_streams(group: Arc<Group>, starts: &Sizes) -> Self {
        let left = starts.iter().filter_map(|(id, start)| {
            Some((group.streams.get(id)?.size().saturating_sub(*start), *id))
        });
        Self::of(group.clone(), 0, left.collect())
    }

    /// Of what a released group has between `sizes` and its seals.
    pub fn before_seals(group: Arc<Group>, sizes: &Sizes) -> Self {
        let left = group.streams.iter().map(|(id, stream)| {
            ((stream.size() - 1).saturating_sub(sizes.get(id).copied().unwrap_or(0)), *id)
        });
        Self::of(group.clone(), 1, left.collect())
    }

    /// Of what `group` has added since `sent`, an earlier view. It looks only at streams that differ.
    pub fn after(group: Arc<Group>, sent: &Group) -> Self {
        let left = diff(&sent.streams, &group.streams).filter_map(|(id, old, new)| {
            Some((new?.size() - old.map_or(0, |old| old.size()), *id))
        });
        Self::of(group.clone(), 0, left.collect())
    }

    pub fn is_done(&self) -> bool {
        self.left.is_empty()
    }

    /// The next request's runs, each of another stream, and the pass after them.
    pub fn next(&self, archive: &Archive, reach: Reach) -> Result<(Vec<Part>, Self), ReadError> {
        let (mut rest, mut parts, mut bytes) = (self.clone(), Vec::new(), 0);
        while bytes < CHUNK_BYTES
            && let Some((count, id)) = rest.left.pop_last()
        {
            let stream = &self.group.streams[&id];
            let later = self.read_from.as_ref().and_then(|later| later.streams.get(&id));
            let reader = Reader::new(later.unwrap_or(stream), archive, reach);
            let end = stream.size() - self.short_by;
            let part = part(&reader, id, end - count..end, CHUNK_BYTES - bytes)?;
            bytes += weight(std::slice::from_ref(&part));
            let unsent = count - part.0.slots.count();
            parts.push(part);
            if unsent > 0 {
                rest.left.insert((unsent, id));
                break;
            }
        }
        Ok((parts, rest))
    }
}
