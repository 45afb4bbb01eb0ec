//! How far each of a group's streams has been handed to the application.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::StreamId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::state::progress::{Cursor, Progress};
use crate::state::trail::Trails;

/// How many streams that the user has left are remembered. The one that was left first makes way.
pub const LEFT_STREAMS_MAX: usize = 1024;

/// Each stream's progress.
///
/// Applications store this in any serde format, positional ones too, so its shape stays that of
/// format 1: a map from stream to position. The position is `messages`. Where `commits` is less,
/// it is in a second row, under the stream's id with every bit inverted. A stream that was left has
/// one more row, under its [`mark`], which holds its place in the order of leaving.
/// Release 0.4.0 kept a time under the id of zeros, which is passed over as a mark is.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cursors {
    streams: BTreeMap<StreamId, Cursor>,
    /// In the order of leaving. None of them is in `streams`.
    left: Vec<(StreamId, Cursor)>,
}

impl Cursors {
    pub fn get(&self, stream: StreamId) -> Option<Cursor> {
        self.streams.get(&stream).copied()
    }

    pub fn progress(&self, stream: StreamId) -> Progress {
        let left = || self.left.iter().find(|(id, _)| *id == stream).map(|it| Progress::Left(it.1));
        self.get(stream).map(Progress::At).or_else(left).unwrap_or(Progress::Unread)
    }

    pub fn set(&mut self, stream: StreamId, progress: Progress) {
        if self.progress(stream) == progress {
            return;
        }
        if self.streams.remove(&stream).is_none() {
            self.left.retain(|(id, _)| *id != stream);
        }
        match progress {
            Progress::Unread => {}
            Progress::At(cursor) => drop(self.streams.insert(stream, cursor)),
            Progress::Left(cursor) => self.left.push((stream, cursor)),
        }
        self.left.drain(..self.left.len().saturating_sub(LEFT_STREAMS_MAX));
    }

    /// Has `stream` delivered again from `position`.
    pub fn rewind(&mut self, stream: StreamId, position: u64) {
        self.set(stream, self.progress(stream).capped(position));
    }

    /// Whether the group has been read before, so that a stream with no cursor is a new one.
    pub fn is_resumed(&self) -> bool {
        !self.left.is_empty() || !self.streams.is_empty()
    }

    /// The streams that the user is taken to be in.
    pub fn iter(&self) -> impl Iterator<Item = (StreamId, Cursor)> {
        self.streams.iter().map(|(stream, cursor)| (*stream, *cursor))
    }

    /// Takes on the way of another reader, which has gone from `base` to `theirs`.
    pub fn follow(&mut self, stream: StreamId, base: Progress, theirs: Progress) {
        self.set(stream, self.progress(stream).merged(base, theirs));
    }

    /// The same for every stream.
    pub fn merge(&mut self, base: &Self, theirs: &Self) {
        for stream in theirs.known().chain(base.known()) {
            self.follow(stream, base.progress(stream), theirs.progress(stream));
        }
    }

    /// Drops the trails of the streams that have made way.
    pub fn trim(&self, trails: &mut Trails) {
        if self.left.len() == LEFT_STREAMS_MAX {
            let known = BTreeSet::from_iter(self.known());
            trails.retain(|stream, _| known.contains(stream));
        }
    }

    /// The streams that are not unread.
    pub fn known(&self) -> impl Iterator<Item = StreamId> {
        self.streams.keys().copied().chain(self.left.iter().map(|(stream, _)| *stream))
    }
}

fn inverted(stream: StreamId) -> StreamId {
    StreamId(stream.0.map(|byte| !byte))
}

/// The id with its first half zeroed, which no stream has, since ids are hashes.
fn mark(mut stream: StreamId) -> StreamId {
    stream.0[..16].fill(0);
    stream
}

impl Serialize for Cursors {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = BTreeMap::new();
        for (stream, Cursor { commits, messages }) in self.iter().chain(self.left.iter().copied()) {
            rows.insert(stream, messages);
            rows.extend((commits < messages).then_some((inverted(stream), commits)));
        }
        rows.extend(self.left.iter().map(|(stream, _)| mark(*stream)).zip(0..));
        rows.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Cursors {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let rows = BTreeMap::<StreamId, u64>::deserialize(deserializer)?;
        let mut cursors = Self::default();
        for (&stream, &messages) in rows.iter().filter(|(id, _)| mark(**id) != **id) {
            let commits = rows.get(&inverted(stream)).copied().unwrap_or(messages);
            if rows.contains_key(&mark(stream)) {
                cursors.left.push((stream, Cursor { commits, messages }.sane()));
            } else if commits <= messages {
                cursors.streams.insert(stream, Cursor { commits, messages });
            }
        }
        cursors.left.sort_by_key(|(stream, _)| rows[&mark(*stream)]);
        Ok(cursors)
    }
}

#[test]
fn the_streams_that_were_left_last_are_kept_and_stored_in_order() {
    use guildhall_protocol::{decode, encode};

    let id = |number: u64| {
        let mut id = [7; 32];
        id[24..].copy_from_slice(&number.to_le_bytes());
        StreamId(id)
    };
    let left = |commits| Progress::Left(Cursor { commits, messages: 2 * commits });
    let mut cursors = Cursors::default();
    (0..=LEFT_STREAMS_MAX as u64).for_each(|it| cursors.set(id(it), left(it)));
    cursors.set(id(5000), Progress::At(Cursor { commits: 1, messages: 2 }));
    let stored: Cursors = decode(&encode(&cursors)).unwrap();
    assert_eq!([0, 1].map(|it| stored.progress(id(it))), [Progress::Unread, left(1)]);
    assert_eq!((stored.streams, stored.left), (cursors.streams, cursors.left));
}
