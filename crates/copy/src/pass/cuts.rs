//! Cuts a long pass, for a receiver that folds only whole cuts.
//!
//! Neither a group's time nor its tenure falls along its log. So its commits up to any [`Moment`] are a
//! state that it has had. Within one, their order is known only if they are all of one stream.
//! A busy second is several moments, by its [`Waypoints`].

use std::collections::BTreeMap;

use guildhall_machine::history::{Archive, BLOCK_SLOTS, Reach, ReadError, Reader};
use guildhall_machine::{BACKLOG_BYTES_MAX, Group, NextStep, Waypoints};
use guildhall_protocol::{Content, Slot, StreamId, Time, decode};

use super::{Pass, Sizes};

/// The rest of the receiver's room is for a busy second, and for a purge that lies some cuts ahead.
const CUT_BYTES: usize = BACKLOG_BYTES_MAX as usize / 8;
/// Each holds the blocks that it has read, and a group may have thousands of streams.
const READERS_MAX: usize = 32;

/// The start of a pass, the step that ends it, and the rest.
pub type Split = (Pass, NextStep, Pass);

/// A commit's date, the tenure that its stream was in before it, and the waypoints of that date before it.
type Moment = (Time, u32, usize);

/// The latest moment of which a cut has a commit.
#[derive(Default)]
struct Edge {
    moment: Moment,
    /// The stream of those commits, if they have but one.
    sole: Option<StreamId>,
}

impl Edge {
    fn include(&mut self, moment: Moment, stream: StreamId) {
        if moment > self.moment {
            *self = Self { moment, sole: Some(stream) };
        } else if moment == self.moment && self.sole != Some(stream) {
            self.sole = None;
        }
    }
}

struct Readers<'a> {
    group: &'a Group,
    archive: &'a Archive,
    reach: Reach,
    open: BTreeMap<StreamId, Reader<'a>>,
}

impl<'a> Readers<'a> {
    fn of(&mut self, id: StreamId) -> &Reader<'a> {
        if self.open.len() >= READERS_MAX && !self.open.contains_key(&id) {
            self.open.clear();
        }
        let new = || Reader::new(&self.group.streams[&id], self.archive, self.reach);
        self.open.entry(id).or_insert_with(new)
    }
}

/// The tenure that a stream is in after `slot`.
fn tenure_after(slot: &Slot, tenure: u32) -> u32 {
    match slot.entry().map(|entry| &entry.content) {
        Some(Content::Seal { .. }) => tenure + 1,
        content => content.and_then(Content::begins).unwrap_or(tenure),
    }
}

impl Pass {
    /// Splits it at an early cut, unless it is short.
    pub fn split(
        &self,
        waypoints: &Waypoints,
        archive: &Archive,
        reach: Reach,
    ) -> Result<Option<Split>, ReadError> {
        if self.next(archive, reach)?.1.is_done() {
            return Ok(None);
        }
        let mut readers = Readers { group: &self.group, archive, reach, open: BTreeMap::new() };
        let Some((sizes, time)) = self.early_cut(&mut readers, waypoints)? else { return Ok(None) };
        let heads = sizes.iter().filter(|(_, size)| **size > 0).map(|(id, &size)| {
            match self.group.streams[id].tip() {
                tip if tip.size() == size => Ok(tip.previous()),
                _ => readers.of(*id).id(size - 1),
            }
        });
        let heads = self.group.digest_of_heads(heads.collect::<Result<_, _>>()?);
        let (first, rest): (Vec<_>, Vec<_>) = (self.left.iter())
            .map(|&(count, id, end)| ((id, end - count..sizes[&id]), (id, sizes[&id]..end)))
            .unzip();
        let [first, rest] = [first, rest].map(|left| Self::of(self.group.clone(), left));
        Ok(Some((first, NextStep::Cut { heads, time, taken: None }, rest)))
    }

    /// What is left of the first cut that includes `waiting`, the sizes that a receiver has come to within
    /// this pass. So a sender that remembers nothing keeps to one cut, request after request.
    pub fn rest_of_cut(
        &self,
        waiting: &Sizes,
        waypoints: &Waypoints,
        (archive, reach): (&Archive, Reach),
    ) -> Result<Self, ReadError> {
        let starts = |pass: &Self| Sizes::from_iter(pass.left.iter().map(|it| (it.1, it.2 - it.0)));
        let mut later = self.clone();
        let ends = loop {
            let Some((.., rest)) = later.split(waypoints, archive, reach)? else {
                break Sizes::new();
            };
            let ends = starts(&rest);
            if ends.iter().all(|(id, end)| waiting.get(id).is_none_or(|size| size <= end)) {
                break ends;
            }
            later = rest;
        };
        let left = self.left.iter().map(|&(count, id, end)| {
            (id, *waiting.get(&id).unwrap_or(&(end - count))..*ends.get(&id).unwrap_or(&end))
        });
        Ok(Self::of(self.group.clone(), left))
    }

    /// The streams' sizes at the first cut after [`CUT_BYTES`], and its date. `None` if that is the end.
    fn early_cut(
        &self,
        readers: &mut Readers<'_>,
        waypoints: &Waypoints,
    ) -> Result<Option<(Sizes, Time)>, ReadError> {
        let streams = &self.group.streams;
        let moment_of = |id: StreamId, index, date, tenure| {
            (date, tenure, waypoints.before(&streams[&id], index, (date, tenure)))
        };
        // Where the cut is so far, and the moment of each stream's next slot.
        let mut sizes = BTreeMap::from_iter(streams.iter().map(|(id, it)| (*id, it.size())));
        let (mut next, mut edge, mut bytes) = (BTreeMap::new(), Edge::default(), 0);
        // It must include all that the receiver has.
        for &(count, id, end) in &self.left {
            let (reader, start) = (readers.of(id), end - count);
            let tenure = reader.opening(start)?.tenure;
            sizes.insert(id, start);
            next.insert((moment_of(id, start, reader.slot(start)?.time(), tenure), id), end);
            if start > 0 {
                edge.include(moment_of(id, start - 1, reader.slot(start - 1)?.time(), tenure), id);
            }
        }
        for (id, stream) in streams.iter().filter(|(id, it)| sizes[*id] == it.size()) {
            let tip = stream.tip();
            edge.include(moment_of(*id, tip.size() - 1, tip.time(), tip.tenure()), *id);
        }
        while let Some(((moment, id), end)) = next.pop_first() {
            let (reader, size) = (readers.of(id), sizes.entry(id).or_default());
            let slots = reader
                .slots(*size..end.min((*size + 1).next_multiple_of(BLOCK_SLOTS)), usize::MAX)?;
            // A message is no part of the step before it.
            let is_between_steps = (edge.moment, edge.sole) == (moment, Some(id))
                && next.keys().next().is_none_or(|(other, _)| *other > moment)
                && slots.encoded().next().and_then(Slot::message_time).is_some();
            if bytes >= CUT_BYTES && (moment > edge.moment || is_between_steps) {
                return Ok(Some((sizes, edge.moment.0)));
            }
            let mut tenure = moment.1;
            for encoded in slots.encoded() {
                let due = decode::<Slot>(encoded)
                    .ok()
                    .filter(|it| moment_of(id, *size, it.time(), tenure) == moment);
                let Some(slot) = due else { break };
                (*size, bytes) = (*size + 1, bytes + encoded.len());
                tenure = tenure_after(&slot, tenure);
            }
            if *size < end {
                next.insert((moment_of(id, *size, reader.slot(*size)?.time(), tenure), id), end);
            }
            edge.include(moment, id);
        }
        Ok(None)
    }
}
