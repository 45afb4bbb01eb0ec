//! The runs that a copy has received beyond its last whole cut. They are linked, and not yet folded.

use std::sync::Arc;

use guildhall_protocol::{Opening, Slot, StreamId, Tip, encode};
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::{Checked, row_bytes};

/// Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backlog {
    streams: OrdMap<StreamId, Queue>,
    /// Of all runs since it was last empty, as they are stored.
    bytes: u64,
    /// The most that those add to the copy's footprint.
    growth: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Queue {
    /// Behind pointers, since a vector takes room for 64 items once one is too large to lie within it.
    runs: Vector<Arc<Checked>>,
    /// What follows them.
    end: Opening,
    /// The last purge that a withheld slot among them names.
    purge: Option<u64>,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    /// How many streams have runs here.
    pub fn streams(&self) -> usize {
        self.streams.len()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn footprint(&self) -> u64 {
        self.bytes + self.growth
    }

    pub fn end_of(&self, stream: &StreamId) -> Option<&Opening> {
        Some(&self.streams.get(stream)?.end)
    }

    pub fn ends(&self) -> impl Iterator<Item = (StreamId, &Opening)> {
        self.streams.iter().map(|(stream, queue)| (*stream, &queue.end))
    }

    pub fn runs_of(&self, stream: &StreamId) -> impl Iterator<Item = &Checked> + use<'_> {
        self.streams.get(stream).into_iter().flat_map(|queue| &queue.runs).map(Arc::as_ref)
    }

    pub fn runs(&self) -> impl Iterator<Item = &Checked> {
        self.streams.values().flat_map(|queue| &queue.runs).map(Arc::as_ref)
    }

    /// Whether a withheld slot has come without its purge.
    pub fn lacks_purge(&self) -> bool {
        self.streams.values().any(|queue| queue.purge >= Some(queue.end.position))
    }

    /// Adds a run that begins at `tip`. `None` if it does not link.
    pub(crate) fn push(&mut self, tip: Tip, checked: Checked) -> Option<()> {
        let Checked { run, links, .. } = &checked;
        let (stream, end) = (run.stream, links.follow(tip, &run.slots)?.opening());
        let purge = run.slots.encoded().filter_map(Slot::purge_of).max();
        self.bytes += encode(&checked).len() as u64;
        self.growth += row_bytes::of_slots(run.start, &run.slots);
        let (mut runs, earlier) =
            self.streams.get(&stream).map(|it| (it.runs.clone(), it.purge)).unwrap_or_default();
        runs.push_back(Arc::new(checked));
        self.streams.insert(stream, Queue { runs, end, purge: purge.max(earlier) });
        Some(())
    }

    pub(crate) fn remove(&mut self, stream: &StreamId) {
        self.streams.remove(stream);
    }
}
