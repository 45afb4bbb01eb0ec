//! How far each stream has been handed to the application.

use std::collections::BTreeMap;

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{StreamId, TailMode, Time};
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

/// How many streams that the user has left are remembered. The one that was left first makes way.
pub const LEFT_STREAMS_MAX: usize = 1024;

/// What has been delivered of one stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    Unread,
    At(Cursor),
    /// The user's removal was told, and no message from this position on was delivered.
    Left(u64),
}

impl Progress {
    /// With nothing delivered from `position` on.
    pub fn capped(self, position: u64) -> Self {
        match self {
            Self::Unread => self,
            Self::At(cursor) => Self::At(cursor.capped(position)),
            Self::Left(next) => Self::Left(next.min(position)),
        }
    }

    /// With all that either has delivered. Only a cursor that is past a removal outlasts it.
    fn furthest(self, other: Self) -> Self {
        match (self, other) {
            (Self::Unread, it) | (it, Self::Unread) => it,
            (Self::At(one), Self::At(other)) => Self::At(one.furthest(other)),
            (Self::Left(one), Self::Left(other)) => Self::Left(one.max(other)),
            (Self::At(cursor), Self::Left(next)) | (Self::Left(next), Self::At(cursor)) => {
                if cursor.messages > next { Self::At(cursor) } else { Self::Left(next) }
            }
        }
    }
}

/// Each stream's progress.
///
/// Applications store this in any serde format, positional ones too, so its shape stays that of
/// format 1: a map from stream to position. The position is `messages`. Where `commits` is less,
/// it is in a second row, under the stream's id with every bit inverted. A stream that was left has
/// a second row too, under its [`mark`], which holds its place in the order of leaving.
/// `looked` is under the id of zeros.
#[derive(Clone, Debug, Default)]
pub(crate) struct Cursors {
    streams: BTreeMap<StreamId, Cursor>,
    /// In the order of leaving. None of them is in `streams`.
    left: Vec<(StreamId, u64)>,
    /// See [`crate::Group::looked`].
    pub looked: Option<Time>,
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
            Progress::Left(next) => self.left.push((stream, next)),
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

    /// Where a session in `mode` starts each stream.
    pub fn starts(&self, mode: TailMode) -> BTreeMap<StreamId, u64> {
        self.streams.iter().map(|(stream, cursor)| (*stream, cursor.start(mode))).collect()
    }

    /// Follows a session that has gone from `before` to `after`. If something else has moved this
    /// meanwhile, it keeps what that has delivered, and stays unread if the application said so.
    pub fn follow(&mut self, stream: StreamId, before: Progress, after: Progress) {
        match (self.progress(stream), before) {
            (ours, _) if ours == before => self.set(stream, after),
            (Progress::Unread, Progress::At(_)) => {}
            (ours, _) => self.set(stream, ours.furthest(after)),
        }
    }

    /// Takes what `other` has changed since `base`. Where both have changed a cursor, a step back
    /// of this one stands, and otherwise the further of the two.
    pub fn merge(&mut self, other: &Self, base: &Self) {
        self.looked = self.looked.max(other.looked.filter(|_| other.looked != base.looked));
        for stream in other.known().chain(base.known()) {
            let merged = match [base, self, other].map(|cursors| cursors.progress(stream)) {
                [base, _, theirs] if theirs == base => continue,
                [base, ours, theirs] if ours == base => theirs,
                [Progress::At(base), Progress::At(ours), _] if ours.is_behind(base) => continue,
                [_, ours, theirs] => ours.furthest(theirs),
            };
            self.set(stream, merged);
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
        for (&stream, &Cursor { commits, messages }) in &self.streams {
            rows.insert(stream, messages);
            rows.extend((commits < messages).then_some((inverted(stream), commits)));
        }
        for (order, &(stream, next)) in (0..).zip(&self.left) {
            rows.extend([(stream, next), (mark(stream), order)]);
        }
        rows.extend(self.looked.map(|time| (StreamId::ZERO, time.into())));
        rows.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Cursors {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let rows = BTreeMap::<StreamId, u64>::deserialize(deserializer)?;
        let looked = rows.get(&StreamId::ZERO).and_then(|&time| time.try_into().ok());
        let mut cursors = Self { looked, ..Self::default() };
        for (&stream, &messages) in rows.iter().filter(|(id, _)| mark(**id) != **id) {
            let commits = rows.get(&inverted(stream)).copied().unwrap_or(messages);
            if rows.contains_key(&mark(stream)) {
                cursors.left.push((stream, messages));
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
    let mut cursors = Cursors::default();
    (0..=LEFT_STREAMS_MAX as u64).for_each(|it| cursors.set(id(it), Progress::Left(it)));
    cursors.set(id(5000), Progress::At(Cursor { commits: 1, messages: 2 }));
    let stored: Cursors = decode(&encode(&cursors)).unwrap();
    assert_eq!([0, 1].map(|it| stored.progress(id(it))), [Progress::Unread, Progress::Left(1)]);
    assert_eq!((stored.streams, stored.left), (cursors.streams, cursors.left));
}
