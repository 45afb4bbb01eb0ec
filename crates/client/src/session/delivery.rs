//! A session's events on their way to the application.
//!
//! A session has cursors of its own, which pass an event as it is taken. The group's, which are the
//! ones that are saved, follow once the event is confirmed.

use std::collections::{BTreeMap, VecDeque};

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Chain, Entry, Modes, Numbering, PlacedHead, StreamId, TailMode};

use crate::session::start::{Admission, Start};
use crate::state::cursor::Cursors;
use crate::state::progress::Progress;
use crate::state::trail::{self, Trail, Trails};
use crate::{Cursor, Event, Group, Origin, Selection};

/// What taking an event does to its stream's cursor.
enum Move {
    Place(Cursor),
    /// Passes the event's commits, which are what this mode has from this position on.
    Pass(TailMode, u64),
    Drop,
}

/// A move of the session's cursor, for the group's to follow.
#[derive(Clone, Copy)]
struct Step {
    stream: StreamId,
    before: Progress,
    after: Progress,
    /// How many of the group's rewinds the session had followed by then.
    rewinds: usize,
}

pub(crate) struct Delivery {
    group: Group,
    pub modes: Modes,
    pub selection: Selection,
    events: VecDeque<(Event, Option<(StreamId, Move)>)>,
    /// One for each event that has been taken and not confirmed.
    unconfirmed: VecDeque<Option<Step>>,
    /// The group's when the session began, moved by this session alone.
    cursors: Cursors,
    /// Likewise.
    pub trails: Trails,
    /// The loss number of the last snapshot.
    pub loss: u32,
    /// Whether the group's trails are to follow a loss too, once its events are confirmed.
    pub is_settling: bool,
    /// Whether the group had never been read, and its first snapshot is still to be placed.
    is_first: bool,
    /// How many of the group's rewinds those have followed.
    rewinds: usize,
    /// How often the group's cursors had been cleared. After one more, this moves them no longer.
    clearings: u64,
}

impl Delivery {
    pub fn new(group: Group, mode: TailMode, selection: Selection) -> Self {
        let (kept, rewinds, clearings) = {
            let reader = group.reader();
            let kept = (reader.cursors.clone(), reader.losses.trails.clone());
            (kept, reader.rewinds.len(), reader.clearings)
        };
        let is_first = !kept.0.is_resumed();
        let (events, unconfirmed, loss, is_settling) = Default::default();
        let (cursors, trails) = if selection.skips_backlog { Default::default() } else { kept };
        Self {
            modes: group.modes(mode),
            group,
            selection,
            events,
            unconfirmed,
            cursors,
            trails,
            loss,
            is_settling,
            is_first,
            rewinds,
            clearings,
        }
    }

    /// Whether the last loss of `chain` may have taken something from a user who is in no stream.
    pub fn has_untold_loss(&self, chain: &Chain) -> bool {
        let mut read = self.trails.iter().filter(|(stream, _)| self.reads(**stream));
        read.any(|(_, it)| it.clone().settle_unseen(&trail::copies(chain)).is_some())
    }

    pub fn reads(&self, stream: StreamId) -> bool {
        self.selection.has(stream)
    }

    pub fn cursor(&self, stream: StreamId) -> Option<Cursor> {
        self.cursors.get(stream)
    }

    pub fn has_left(&self, stream: StreamId) -> bool {
        matches!(self.cursors.progress(stream), Progress::Left(_))
    }

    /// See [`Cursors::is_resumed`].
    pub fn is_resumed(&self) -> bool {
        self.cursors.is_resumed()
    }

    /// The position after the last that was delivered, also of a stream that the user has left.
    pub fn end(&self, stream: StreamId) -> u64 {
        self.cursors.progress(stream).position().map_or(0, |it| it.messages)
    }

    /// The same for each stream that is read, also if a loss that is untold has set its cursor back.
    pub fn ends(&self) -> BTreeMap<StreamId, u64> {
        let untold =
            |it| self.trails.get(&it).filter(|it| it.loss != self.loss).map_or(0, Trail::end);
        let read = self.cursors.known().filter(|it| self.reads(*it));
        read.map(|it| (it, self.end(it).max(untold(it)))).collect()
    }

    /// The next position that is wanted of each stream.
    pub fn starts(&self) -> BTreeMap<StreamId, u64> {
        let read = self.cursors.iter().filter(|(stream, _)| self.reads(*stream));
        read.map(|(stream, cursor)| (stream, cursor.start(self.modes.of(stream)))).collect()
    }

    /// Goes on with the channels that the group follows now. Gives where each starts whose mode is another.
    pub fn take_modes(&mut self) -> Vec<(StreamId, u64)> {
        let new = self.group.modes(self.modes.own);
        let old = std::mem::replace(&mut self.modes, new);
        self.starts().into_iter().filter(|(id, _)| old.of(*id) != self.modes.of(*id)).collect()
    }

    /// Whether some call has found that what this session delivers may be of a false history.
    pub fn is_rewound(&self) -> bool {
        self.group.reader().rewinds.len() > self.rewinds
    }

    /// Goes back by the group's new rewinds, and returns them.
    pub fn follow_rewinds(&mut self) -> Vec<(StreamId, u64)> {
        let new = self.group.rewinds().split_off(self.rewinds);
        new.iter().for_each(|&(stream, position)| self.cursors.rewind(stream, position));
        self.rewinds += new.len();
        new
    }

    /// Has a full session deliver what a light one has skipped of `stream` from `position` on.
    pub fn owe_commits(&mut self, stream: StreamId, position: u64) {
        for cursors in [&mut self.cursors, &mut self.group.reader().cursors] {
            cursors.set(stream, cursors.progress(stream).owing(position));
        }
    }

    /// Adds to the session's trail of `stream` and to the group's. A new one begins at `start`.
    fn note(&mut self, stream: StreamId, start: u64, add: impl Fn(&mut Trail)) {
        let reader = &mut *self.group.reader();
        let kept = (reader.clearings == self.clearings).then_some(&mut reader.losses.trails);
        for trails in kept.into_iter().chain([&mut self.trails]) {
            add(trails.entry(stream).or_insert_with(|| Trail::new(self.loss, start)));
        }
    }

    /// Queues an event that moves no cursor.
    pub fn tell(&mut self, event: Event) {
        self.events.push_back((event, None));
    }

    fn queue(&mut self, event: Event, stream: StreamId, movement: Move) {
        let movement = self.reads(stream).then_some((stream, movement));
        self.events.push_back((event, movement));
    }

    /// Starts a stream of a snapshot by [`Start::of`], and returns the first position to deliver.
    pub fn begin(
        &mut self,
        (stream, numbering): (StreamId, &Numbering),
        admission: Admission,
        is_resumed: bool,
        screen: u64,
    ) -> u64 {
        let progress = self.cursors.progress(stream);
        let start = Start::of(admission, progress.renumbered(numbering), is_resumed, screen);
        let (cursor, is_read) = (start.cursor(), self.reads(stream));
        let before = progress.position().unwrap_or(Cursor::at(0));
        if is_read && is_resumed && before.commits < admission.floor {
            self.note(stream, cursor.commits, |it| it.note_rise(admission.floor, before));
        }
        let is_its_loss =
            |event: &Event| matches!(event, Event::Lost { stream: id, .. } if *id == stream);
        let loss = self.events.iter_mut().rfind(|(event, _)| is_its_loss(event));
        match start {
            _ if !is_read && !self.is_first => {}
            // The cursor stays among the lost positions until the app has heard of them.
            Start::Continued(_) if loss.is_some() => {
                loss.into_iter().for_each(|(_, it)| *it = Some((stream, Move::Place(cursor))));
            }
            // No event tells of these, so none is waited for: a state that is saved before the
            // first must not look like that of a group which has never been read.
            Start::First(_) | Start::Continued(_) => {
                let step = self.step(stream, Progress::At(cursor));
                self.keep(step);
            }
            Start::Returned(_) | Start::Entered(_) => {
                if let Start::Returned(_) = start {
                    self.tell(Event::StreamRemoved(stream));
                }
                self.queue(Event::StreamAdded(stream), stream, Move::Place(cursor));
            }
        }
        if is_read { cursor.start(self.modes.of(stream)) } else { admission.end }
    }

    /// The channels whose first cursor is still queued.
    pub fn new_channels(&self) -> Vec<StreamId> {
        let added = self.events.iter().filter_map(|it| match it.1 {
            Some((stream, Move::Place(_))) if stream.is_channel() => Some(stream),
            _ => None,
        });
        added.filter(|it| matches!(self.cursors.progress(*it), Progress::Unread)).collect()
    }

    /// Has such a channel begin at `start` if that is earlier, and then drops its queued commits.
    pub fn begin_earlier(&mut self, channel: StreamId, start: u64) -> bool {
        let is_late = |(_, movement): &(Event, Option<(StreamId, Move)>)| match movement {
            Some((stream, Move::Place(cursor))) => *stream == channel && start < cursor.messages,
            _ => false,
        };
        if !self.events.iter().any(is_late) {
            return false;
        }
        self.events.retain(|(_, movement)| movement.as_ref().is_none_or(|it| it.0 != channel));
        self.queue(Event::StreamAdded(channel), channel, Move::Place(Cursor::at(start)));
        true
    }

    /// Queues what a reader in `mode` has from `start` up to `head`.
    pub fn deliver(
        &mut self,
        start: u64,
        head: PlacedHead,
        mut commits: Vec<Commit>,
        origin: Origin,
        mode: TailMode,
    ) {
        if self.modes.of(head.stream) != TailMode::Full {
            // A page brings its first and last slot, whatever they hold.
            let user = Some(self.group.client().user());
            let is_own = |entry: &Entry| entry.admits().or(entry.shuts_out()) == user;
            commits.retain(|it| !it.is_skippable() || it.entry().is_some_and(is_own));
        }
        let stream = head.stream;
        self.queue(
            Event::Commits { stream, head, commits, notices: Vec::new(), origin },
            stream,
            Move::Pass(mode, start),
        );
    }

    pub fn remove(&mut self, stream: StreamId) {
        self.queue(Event::StreamRemoved(stream), stream, Move::Drop);
    }

    pub fn is_loss_next(&self) -> bool {
        matches!(self.events.front(), Some((Event::Lost { .. }, _)))
    }

    /// The next event, which the session's own cursors pass.
    pub fn take(&mut self) -> Option<Event> {
        let (mut event, movement) = self.events.pop_front()?;
        let step = movement.and_then(|(stream, movement)| {
            let after = match (movement, &mut event) {
                (Move::Place(cursor), _) => Progress::At(cursor),
                (Move::Pass(mode, start), Event::Commits { head, commits, notices, .. }) => {
                    let before = self.cursor(stream).expect("a stream begins before its commits");
                    let positions = commits.iter().map(Commit::position);
                    let index_of = |it| self.group.reader().losses.jumps(stream).index_of(it);
                    let after = before.after(mode, start..head.position + 1, positions, index_of);
                    let is_counted = |commit: &Commit| commit.header().class.is_counted();
                    let undue = commits.extract_if(.., |it| {
                        !before.delivers(after, it.position(), is_counted(it))
                    });
                    let is_told = |it: &Commit| {
                        !it.is_skippable() || it.entry().and_then(Entry::shuts_out).is_some()
                    };
                    notices.extend(undue.filter(|it| !is_counted(it) && is_told(it)));
                    Progress::At(after)
                }
                (Move::Pass(..), _) => unreachable!("only commits are passed"),
                (Move::Drop, _) => Progress::Left(self.cursor(stream)?),
            };
            Some(self.step(stream, after))
        });
        self.unconfirmed.push_back(step);
        match &event {
            Event::Commits { stream, commits, notices, .. } => {
                [commits, notices].iter().for_each(|it| self.note_delivery(*stream, it));
            }
            Event::Newest { stream, commits } => self.note_delivery(*stream, commits),
            Event::CaughtUp => {
                let reader = &mut *self.group.reader();
                self.cursors.trim(&mut self.trails);
                self.cursors.trim(&mut reader.losses.trails);
            }
            _ => {}
        }
        Some(event)
    }

    fn note_delivery(&mut self, stream: StreamId, commits: &[Commit]) {
        let Some(first) = commits.first() else { return };
        self.note(stream, first.position(), |trail| {
            commits.iter().for_each(|it| trail.note_delivery(it.position(), it.header().time));
        });
    }

    /// Has the group's cursors pass the oldest event that they have not. Says whether there was one.
    pub fn confirm(&mut self) -> bool {
        let Some(step) = self.unconfirmed.pop_front() else { return false };
        step.into_iter().for_each(|step| self.keep(step));
        let is_loss = |(event, _): &(Event, _)| matches!(event, Event::Lost { .. });
        if self.is_settling && self.unconfirmed.is_empty() && !self.events.iter().any(is_loss) {
            self.is_settling = false;
            let reader = &mut *self.group.reader();
            if reader.clearings == self.clearings {
                trail::merge(&mut reader.losses.trails, &self.trails);
            }
        }
        true
    }

    /// The same for only the part of that event which lies before `position`.
    pub fn confirm_before(&mut self, position: u64) {
        if let Some(&Some(step)) = self.unconfirmed.front() {
            self.keep(Step { after: step.after.capped(position), ..step });
        }
    }

    fn step(&mut self, stream: StreamId, after: Progress) -> Step {
        let before = self.cursors.progress(stream);
        self.cursors.set(stream, after);
        Step { stream, before, after, rewinds: self.rewinds }
    }

    fn keep(&self, Step { stream, before, after, rewinds }: Step) {
        let reader = &mut *self.group.reader();
        if reader.clearings == self.clearings {
            // What was queued before a rewind must not carry the group's cursor past it again.
            let later = reader.rewinds[rewinds..].iter().filter(|(id, _)| *id == stream);
            let limit = later.map(|(_, position)| *position).min().unwrap_or(u64::MAX);
            // A channel that was unfollowed and followed again has lost its cursor, and this session has read on.
            let is_back =
                reader.follows.has(stream) && reader.cursors.progress(stream) == Progress::Unread;
            let before = if is_back { Progress::Unread } else { before };
            reader.cursors.follow(stream, before, after.capped(limit));
        }
    }
}
