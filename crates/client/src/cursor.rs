//! How far each stream has been handed to the application.

use std::collections::BTreeMap;

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{StreamId, TailMode};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A place in one stream. Only delivery moves it, so it stays before what a light tail skips.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The first commit that was not delivered. A full session starts here.
    pub commits: u64,
    /// Every message and purge before this was delivered. Never less than `commits`.
    pub messages: u64,
}

impl Cursor {
    /// With everything before `next` delivered, and nothing from there on.
    pub fn at(next: u64) -> Self {
        Self { commits: next, messages: next }
    }

    /// Where a session in `mode` starts.
    pub(crate) fn start(self, mode: TailMode) -> u64 {
        if mode == TailMode::Full { self.commits } else { self.messages }
    }

    /// Moves past `commits`, which is what a session in `mode` has of `start..end`, and takes out
    /// of them what another session delivers. That is the messages and purges that came before, and
    /// whatever this cursor cannot record.
    pub(crate) fn deliver(
        &mut self,
        mode: TailMode,
        (start, end): (u64, u64),
        commits: &mut Vec<Commit>,
    ) {
        let unbroken_from = |first| {
            commits.iter().fold(first, |next, commit| next + u64::from(commit.position() == next))
        };
        let before = *self;
        match mode {
            TailMode::Full => *self = Self { commits: end, messages: end.max(before.messages) },
            TailMode::Messages if before.commits < before.messages => self.messages = end,
            TailMode::Messages => *self = Self { commits: unbroken_from(start), messages: end },
            TailMode::Heads => {
                self.commits = unbroken_from(before.commits);
                self.messages = unbroken_from(before.messages).max(self.commits);
            }
        }
        let repeated = before.commits..before.messages;
        if mode != TailMode::Full || !repeated.is_empty() {
            commits.retain(|commit| match commit.header().class.is_counted() {
                true => commit.position() < self.messages && !repeated.contains(&commit.position()),
                false => commit.position() < self.commits,
            });
        }
    }

    /// With nothing delivered from `position` on.
    pub fn capped(self, position: u64) -> Self {
        self.map(|next| next.min(position))
    }

    /// Applies `change` to both positions.
    pub(crate) fn map(self, change: impl Fn(u64) -> u64) -> Self {
        Self { commits: change(self.commits), messages: change(self.messages) }
    }
}

/// Each stream's cursor.
///
/// Applications store this in any serde format, positional ones too, so its shape stays that of
/// format 1: a map from stream to position. The position is `messages`. Where `commits` is less,
/// it is in a second row, under the stream's id with every bit inverted.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cursors(pub BTreeMap<StreamId, Cursor>);

impl Cursors {
    /// Where a session in `mode` starts each stream.
    pub fn starts(&self, mode: TailMode) -> BTreeMap<StreamId, u64> {
        self.0.iter().map(|(stream, cursor)| (*stream, cursor.start(mode))).collect()
    }

    /// Adds what was delivered elsewhere.
    pub fn merge(&mut self, other: Self) {
        for (stream, theirs) in other.0 {
            let ours = self.0.entry(stream).or_insert(theirs);
            ours.commits = ours.commits.max(theirs.commits);
            ours.messages = ours.messages.max(theirs.messages);
        }
    }
}

fn inverted(stream: StreamId) -> StreamId {
    StreamId(stream.0.map(|byte| !byte))
}

impl Serialize for Cursors {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = BTreeMap::new();
        for (&stream, &Cursor { commits, messages }) in &self.0 {
            rows.insert(stream, messages);
            rows.extend((commits < messages).then_some((inverted(stream), commits)));
        }
        rows.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Cursors {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let rows = BTreeMap::<StreamId, u64>::deserialize(deserializer)?;
        let cursor = |(&stream, &messages): (&StreamId, &u64)| {
            let commits = rows.get(&inverted(stream)).copied().unwrap_or(messages);
            (commits <= messages).then_some((stream, Cursor { commits, messages }))
        };
        Ok(Self(rows.iter().filter_map(cursor).collect()))
    }
}
