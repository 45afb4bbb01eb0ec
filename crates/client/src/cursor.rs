//! How far each stream has been handed to the application.

use std::collections::{BTreeMap, BTreeSet};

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

    /// With everything before `position` passed over.
    pub(crate) fn raised(self, position: u64) -> Self {
        self.map(|next| next.max(position))
    }

    /// With all that either has delivered.
    fn furthest(self, other: Self) -> Self {
        Self {
            commits: self.commits.max(other.commits),
            messages: self.messages.max(other.messages),
        }
    }

    fn is_behind(self, other: Self) -> bool {
        self.furthest(other) != self
    }

    fn map(self, change: impl Fn(u64) -> u64) -> Self {
        Self { commits: change(self.commits), messages: change(self.messages) }
    }
}

/// Each stream's cursor.
///
/// Applications store this in any serde format, positional ones too, so its shape stays that of
/// format 1: a map from stream to position. The position is `messages`. Where `commits` is less,
/// it is in a second row, under the stream's id with every bit inverted. `has_left` is a row under
/// the id of zeros.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cursors {
    streams: BTreeMap<StreamId, Cursor>,
    /// Whether the last cursor went with the user's removal.
    has_left: bool,
}

impl Cursors {
    pub fn get(&self, stream: StreamId) -> Option<Cursor> {
        self.streams.get(&stream).copied()
    }

    pub fn set(&mut self, stream: StreamId, cursor: Option<Cursor>) {
        match cursor {
            Some(cursor) => self.streams.insert(stream, cursor),
            None => self.streams.remove(&stream),
        };
        self.has_left &= self.streams.is_empty();
    }

    /// Has `stream` delivered again from `position`.
    pub fn rewind(&mut self, stream: StreamId, position: u64) {
        self.set(stream, self.get(stream).map(|cursor| cursor.capped(position)));
    }

    /// Whether the group has been read before, so that a stream with no cursor is a new one.
    pub fn is_resumed(&self) -> bool {
        self.has_left || !self.streams.is_empty()
    }

    /// Where a session in `mode` starts each stream.
    pub fn starts(&self, mode: TailMode) -> BTreeMap<StreamId, u64> {
        self.streams.iter().map(|(stream, cursor)| (*stream, cursor.start(mode))).collect()
    }

    /// Follows a session whose own cursor has gone from `before` to `after`. If something else has
    /// moved this one meanwhile, it keeps what that has delivered, and stays away if it was dropped.
    pub fn follow(&mut self, stream: StreamId, before: Option<Cursor>, after: Option<Cursor>) {
        let ours = self.get(stream);
        let moved = match (ours, after) {
            _ if ours == before => after,
            (Some(ours), Some(after)) => Some(ours.furthest(after)),
            // A session that is further ahead may have seen the user come back.
            (ours, _) => ours.filter(|ours| before.is_some_and(|before| before.is_behind(*ours))),
        };
        self.set(stream, moved);
        self.has_left |= ours.is_some() && self.streams.is_empty();
    }

    /// Takes what `other` has changed since `base`. Where both have changed a cursor, a step back
    /// of this one stands, and otherwise the further of the two.
    pub fn merge(&mut self, other: &Self, base: &Self) {
        let has_left = if self.has_left == base.has_left { other.has_left } else { self.has_left };
        for &stream in BTreeSet::from_iter(other.streams.keys().chain(base.streams.keys())) {
            let merged = match [base, self, other].map(|cursors| cursors.get(stream)) {
                [base, ours, theirs] if theirs == base => ours,
                [base, ours, theirs] if ours == base => theirs,
                [Some(base), Some(ours), _] if ours.is_behind(base) => Some(ours),
                [_, Some(ours), Some(theirs)] => Some(ours.furthest(theirs)),
                [_, ours, theirs] => ours.or(theirs),
            };
            self.set(stream, merged);
        }
        self.has_left = has_left && self.streams.is_empty();
    }
}

fn inverted(stream: StreamId) -> StreamId {
    StreamId(stream.0.map(|byte| !byte))
}

impl Serialize for Cursors {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = BTreeMap::new();
        for (&stream, &Cursor { commits, messages }) in &self.streams {
            rows.insert(stream, messages);
            rows.extend((commits < messages).then_some((inverted(stream), commits)));
        }
        rows.extend(self.has_left.then_some((StreamId::ZERO, 0)));
        rows.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Cursors {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut rows = BTreeMap::<StreamId, u64>::deserialize(deserializer)?;
        let has_left = rows.remove(&StreamId::ZERO).is_some();
        let cursor = |(&stream, &messages): (&StreamId, &u64)| {
            let commits = rows.get(&inverted(stream)).copied().unwrap_or(messages);
            (commits <= messages).then_some((stream, Cursor { commits, messages }))
        };
        Ok(Self { streams: rows.iter().filter_map(cursor).collect(), has_left })
    }
}
