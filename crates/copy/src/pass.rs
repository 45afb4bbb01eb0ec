//! Cuts what a receiver lacks of a group into requests.

mod cuts;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_machine::history::{Archive, Reach, ReadError, Reader};
use guildhall_machine::{Group, Phase, diff};
use guildhall_protocol::{Positions, StreamId};

use crate::{Part, part, weight};

/// The slots in one request. The target applies them in one step, while other groups wait.
pub const CHUNK_BYTES: usize = 512 << 10;

/// How much of each stream the target has been sent.
pub type Sizes = BTreeMap<StreamId, u64>;

/// A pass over one view of a group, up to its heads.
#[derive(Clone)]
pub struct Pass {
    group: Arc<Group>,
    /// A later view, from which it reads, so that nothing is sent that has been purged since.
    pub read_from: Option<Arc<Group>>,
    /// Streams with more to send, by how many slots that is, and where those end. The longest goes
    /// first, so that it is not left to finish alone.
    left: BTreeSet<(u64, StreamId, u64)>,
}

impl Pass {
    fn of(group: Arc<Group>, left: impl IntoIterator<Item = (StreamId, Positions)>) -> Self {
        let left = left.into_iter().filter(|(_, positions)| !positions.is_empty());
        let left = left.map(|(id, Positions { start, end })| (end - start, id, end)).collect();
        Self { group, read_from: None, left }
    }

    pub fn new(group: Arc<Group>, sizes: &Sizes) -> Self {
        // What else a released group's target lacks has gone ahead, whatever it says now.
        let most = if matches!(group.tenure.phase, Phase::Released { .. }) { 1 } else { u64::MAX };
        let left = group.streams.iter().map(|(id, stream)| {
            let held = sizes.get(id).copied().unwrap_or(0);
            (*id, held.max(stream.size().saturating_sub(most))..stream.size())
        });
        Self::of(group.clone(), left)
    }

    /// Of the streams in `starts` alone.
    pub fn of_streams(group: Arc<Group>, starts: &Sizes) -> Self {
        let left = starts
            .iter()
            .filter_map(|(id, start)| Some((*id, *start..group.streams.get(id)?.size())));
        Self::of(group.clone(), left)
    }

    /// Of what a released group has between `sizes` and its seals.
    pub fn before_seals(group: Arc<Group>, sizes: &Sizes) -> Self {
        let left = group.streams.iter();
        let left = left.map(|(id, it)| (*id, sizes.get(id).copied().unwrap_or(0)..it.size() - 1));
        Self::of(group.clone(), left)
    }

    /// Of what `group` has added since `sent`, an earlier view. It looks only at streams that differ.
    pub fn after(group: Arc<Group>, sent: &Group) -> Self {
        let left = diff(&sent.streams, &group.streams)
            .filter_map(|(id, old, new)| Some((*id, old.map_or(0, |old| old.size())..new?.size())));
        Self::of(group.clone(), left)
    }

    pub fn is_done(&self) -> bool {
        self.left.is_empty()
    }

    /// A receiver can judge a channel's commits only once it has those that they cite.
    fn take_next(&mut self) -> Option<(u64, StreamId, u64)> {
        let wide = self.group.id().group.stream();
        let is_cited = self.left.last()?.1.is_channel();
        let first = is_cited.then(|| self.left.iter().copied().find(|it| it.1 == wide)).flatten();
        first.and_then(|it| self.left.take(&it)).or_else(|| self.left.pop_last())
    }

    /// The next request's runs, each of another stream, and the pass after them.
    pub fn next(&self, archive: &Archive, reach: Reach) -> Result<(Vec<Part>, Self), ReadError> {
        self.next_within(CHUNK_BYTES, archive, reach)
    }

    /// The same, of about so many bytes.
    pub fn next_within(
        &self,
        bytes_max: usize,
        archive: &Archive,
        reach: Reach,
    ) -> Result<(Vec<Part>, Self), ReadError> {
        let (mut rest, mut parts, mut bytes) = (self.clone(), Vec::new(), 0);
        while bytes < bytes_max
            && let Some((count, id, end)) = rest.take_next()
        {
            let stream = &self.group.streams[&id];
            let later = self.read_from.as_ref().and_then(|later| later.streams.get(&id));
            let reader = Reader::new(later.unwrap_or(stream), archive, reach);
            let part = part(&reader, id, end - count..end, bytes_max - bytes)?;
            bytes += weight(std::slice::from_ref(&part));
            let unsent = count - part.0.slots.count();
            parts.push(part);
            if unsent > 0 {
                rest.left.insert((unsent, id, end));
                break;
            }
        }
        Ok((parts, rest))
    }
}
