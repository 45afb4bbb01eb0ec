//! A session's events on their way to the application. Only handing one over moves a cursor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Head, StreamId, TailMode, Time};

use crate::cursor::{Cursors, Progress};
use crate::start::Start;
use crate::{Cursor, Event, Group, Origin};

/// What handing an event over does to the cursors.
enum Move {
    /// Puts these streams where they start.
    Place(Vec<(StreamId, Cursor)>),
    /// Passes the event's commits, which are what this mode has from this position on.
    Pass(TailMode, u64),
    Drop(StreamId),
}

pub(crate) struct Delivery {
    group: Group,
    mode: TailMode,
    events: VecDeque<(Event, Move)>,
    /// The group's when the session began, moved by this session alone.
    cursors: Cursors,
    /// How many of the group's rewinds those have followed.
    rewinds: usize,
    /// How often the group's cursors had been cleared. After one more, this moves them no longer.
    clearings: u64,
}

impl Delivery {
    pub fn new(group: Group, mode: TailMode) -> Self {
        let (cursors, rewinds, clearings) = {
            let knowledge = group.knowledge();
            (knowledge.cursors.clone(), knowledge.rewinds.len(), knowledge.clearings)
        };
        Self { group, mode, events: VecDeque::new(), cursors, rewinds, clearings }
    }

    pub fn progress(&self, stream: StreamId) -> Progress {
        self.cursors.progress(stream)
    }

    /// See [`Cursors::is_resumed`].
    pub fn is_resumed(&self) -> bool {
        self.cursors.is_resumed()
    }

    /// See [`Group::looked`]. It comes with the streams that have been read.
    pub fn last_look(&self) -> Option<(Time, BTreeSet<StreamId>)> {
        Some((self.cursors.looked?, self.cursors.known().collect()))
    }

    /// Notes that the user was in `streams` at `time`, if each of them has begun.
    pub fn look(&mut self, time: Time, mut streams: impl Iterator<Item = StreamId>) {
        if self.cursors.looked < Some(time) && streams.all(|it| self.cursors.get(it).is_some()) {
            self.cursors.looked = Some(time);
            let knowledge = &mut *self.group.knowledge();
            if knowledge.clearings == self.clearings {
                knowledge.cursors.looked = knowledge.cursors.looked.max(Some(time));
            }
        }
    }

    /// The next position that is wanted of each stream.
    pub fn starts(&self) -> BTreeMap<StreamId, u64> {
        self.cursors.starts(self.mode)
    }

    /// Whether some call has found that what this session delivers may be of a false history.
    pub fn is_rewound(&self) -> bool {
        self.group.knowledge().rewinds.len() > self.rewinds
    }

    /// Goes back by the group's new rewinds, and returns them.
    pub fn follow_rewinds(&mut self) -> Vec<(StreamId, u64)> {
        let new = self.group.rewinds().split_off(self.rewinds);
        new.iter().for_each(|&(stream, position)| self.cursors.rewind(stream, position));
        self.rewinds += new.len();
        new
    }

    /// Queues an event that moves no cursor.
    pub fn tell(&mut self, event: Event) {
        self.events.push_back((event, Move::Place(Vec::new())));
    }

    /// Starts a stream of the snapshot that was queued last.
    pub fn begin(&mut self, stream: StreamId, start: Start) {
        let place = (stream, start.cursor());
        match start {
            // With the snapshot, so that stopping after any event leaves no stream looking new.
            Start::First(_) | Start::Continued(_) => {
                let mut events = self.events.iter_mut();
                match events.find(|(event, _)| matches!(event, Event::Snapshot(_))) {
                    Some((_, Move::Place(places))) => places.push(place),
                    _ => unreachable!("a stream begins under a snapshot"),
                }
                return;
            }
            Start::Returned(_) => self.tell(Event::StreamRemoved(stream)),
            Start::Entered(_) => {}
        }
        self.events.push_back((Event::StreamAdded(stream), Move::Place(vec![place])));
    }

    /// Queues what the session has from `start` up to `head`. If that `is_last` of its stream,
    /// nothing is left to a later session.
    pub fn deliver(
        &mut self,
        start: u64,
        head: Head,
        commits: Vec<Commit>,
        origin: Origin,
        is_last: bool,
    ) {
        let mode = if is_last { TailMode::Full } else { self.mode };
        let event = Event::Commits { stream: head.stream, head, commits, origin };
        self.events.push_back((event, Move::Pass(mode, start)));
    }

    pub fn remove(&mut self, stream: StreamId) {
        self.events.push_back((Event::StreamRemoved(stream), Move::Drop(stream)));
    }

    /// The next event. The cursors move past what the application is about to get.
    pub fn next(&mut self) -> Option<Event> {
        let (mut event, movement) = self.events.pop_front()?;
        match (movement, &mut event) {
            (Move::Place(places), _) => places
                .into_iter()
                .for_each(|(stream, cursor)| self.set(stream, Progress::At(cursor))),
            (Move::Pass(mode, start), Event::Commits { stream, head, commits, .. }) => {
                let mut cursor =
                    self.cursors.get(*stream).expect("a stream begins before its commits");
                cursor.deliver(mode, (start, head.position + 1), commits);
                self.set(*stream, Progress::At(cursor));
            }
            (Move::Pass(..), _) => unreachable!("only commits are passed"),
            (Move::Drop(stream), _) => {
                if let Some(cursor) = self.cursors.get(stream) {
                    self.set(stream, Progress::Left(cursor.messages));
                }
            }
        }
        Some(event)
    }

    fn set(&mut self, stream: StreamId, after: Progress) {
        let before = self.progress(stream);
        if before == after {
            return;
        }
        self.cursors.set(stream, after);
        let knowledge = &mut *self.group.knowledge();
        if knowledge.clearings != self.clearings {
            return;
        }
        // What was queued before a rewind must not carry the group's cursor past it again.
        let rewinds = knowledge.rewinds[self.rewinds..].iter().filter(|(id, _)| *id == stream);
        let limit = rewinds.map(|(_, position)| *position).min().unwrap_or(u64::MAX);
        knowledge.cursors.follow(stream, before, after.capped(limit));
    }
}
