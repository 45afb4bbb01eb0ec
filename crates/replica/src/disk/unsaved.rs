//! The writes that a log's machine holds in memory until a checkpoint has stored them.

use std::collections::BTreeMap;

use guildhall_protocol::{GroupId, StreamId};
use parking_lot::Mutex;

/// Circles count apart from the rest of their group, so that they leave it room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer {
    pub group: GroupId,
    pub is_circle: bool,
}

impl Writer {
    pub fn of(group: GroupId, stream: StreamId) -> Self {
        Self { group, is_circle: stream != group.stream() && !stream.is_channel() }
    }
}

/// In bytes of commands.
#[derive(Default)]
pub struct Unsaved(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    /// Those that the running checkpoint holds, or a failed one did, and those that came after.
    by_writer: BTreeMap<Writer, [u64; 2]>,
    all: [u64; 2],
}

impl Unsaved {
    pub fn add(&self, writer: Writer, bytes: usize) {
        let counts = &mut *self.0.lock();
        counts.by_writer.entry(writer).or_default()[1] += bytes as u64;
        counts.all[1] += bytes as u64;
    }

    pub fn begin_checkpoint(&self) {
        let Counts { by_writer, all } = &mut *self.0.lock();
        for [saving, later] in by_writer.values_mut().chain([all]) {
            *saving += std::mem::take(later);
        }
    }

    pub fn checkpoint_saved(&self) {
        let Counts { by_writer, all } = &mut *self.0.lock();
        by_writer.retain(|_, [_, later]| *later > 0);
        by_writer.values_mut().chain([all]).for_each(|[saving, _]| *saving = 0);
    }

    pub fn bytes(&self) -> u64 {
        self.0.lock().all.iter().sum()
    }

    pub fn bytes_of(&self, writer: Writer) -> u64 {
        self.0.lock().by_writer.get(&writer).map_or(0, |own| own.iter().sum())
    }
}
