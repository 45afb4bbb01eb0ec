//! Records all that a session delivers. It keeps its own cursors, so that a gap which the client
//! library let through would show.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use guildhall_client::{Error, Event, Origin, Session};
use guildhall_judge::{Rule, translate};
use guildhall_protocol::verify::{Commit, VerifiedSnapshot, VerifiedStream};
use guildhall_protocol::{Class, Head, Index, Numbering, PlacedHead, StreamId};
use itertools::Itertools;

use super::delays::{Delays, stamp};
use super::member::Member;
use crate::plan::{Micros, StreamNumber};
use crate::record::*;

/// For each stream, the position of the next commit.
pub type Cursors = BTreeMap<StreamId, u64>;

struct Followed {
    number: StreamNumber,
    floor: u64,
    /// Runs count by indexes, and cursors by positions.
    numbering: Numbering,
    screen: Option<RunBuilder>,
    tail: RunBuilder,
    /// The reader was admitted while away, and has been handed none of it yet.
    is_unread: bool,
}

impl Followed {
    fn cursor(&self) -> u64 {
        self.numbering.position(Index(self.tail.end()))
    }
}

/// An open session.
pub struct Watcher {
    pub member: Member,
    session: Session,
    mode: Mode,
    /// When it first caught up.
    online_since: Option<Micros>,
    /// Since when its tail has been direct, and the earlier such times.
    detours: (Option<Micros>, Vec<Detour>),
    /// The authority has signed that the reader is in the group no longer.
    is_denied: bool,
    streams: BTreeMap<StreamId, Followed>,
    cursors: Cursors,
    screens: Vec<StreamId>,
    /// When the request behind the latest snapshot was sent.
    began: Micros,
    is_caught_up: bool,
    has_snapshot: bool,
    /// Since when the client has been reopening its tail by itself.
    resuming_since: Option<Micros>,
    /// The latest snapshot showed a new stream or tenure, which is reason enough to have reopened.
    has_moved_on: bool,
    /// The tenure of the latest snapshot.
    tenure: u32,
    /// From when it first caught up, unless the client is a slow one.
    delays: Option<Delays>,
}

impl Watcher {
    /// `screens` are the streams whose first screens were asked for.
    pub fn new(member: Member, session: Session, cursors: Cursors, screens: Vec<StreamId>) -> Self {
        let (streams, began, resuming_since, tenure, delays) = Default::default();
        let (is_caught_up, has_snapshot, has_moved_on) = (false, false, false);
        Self {
            mode: member.world.plan.tail_mode(member.user),
            online_since: None,
            detours: Default::default(),
            is_denied: false,
            member,
            session,
            streams,
            cursors,
            screens,
            began,
            is_caught_up,
            has_snapshot,
            resuming_since,
            has_moved_on,
            tenure,
            delays,
        }
    }

    /// Takes in one event. False once the session is over. Safe to cancel.
    pub async fn step(&mut self) -> bool {
        match self.session.next().await {
            Ok(Some(event)) => self.take(event),
            Ok(None) => return false,
            Err(error) => {
                self.member.complain(&error);
                self.is_denied = matches!(error, Error::NotMember);
                self.member.world.pause().await;
                return error.is_passing();
            }
        }
        true
    }

    /// Takes in all up to the latest snapshot's heads. False if the session ends first.
    pub async fn catch_up(&mut self) -> bool {
        while !self.is_caught_up {
            if !self.step().await {
                return false;
            }
        }
        true
    }

    /// Waits for all that has been saved so far, which the checker will then expect.
    pub async fn finish_tails(&mut self) {
        let world = self.member.world.clone();
        let now = world.clock.now();
        let length =
            |(id, stream): (&StreamId, &Followed)| (*id, world.saved_length(stream.number));
        let owed = BTreeMap::from_iter(self.streams.iter().map(length));
        let is_behind = |watcher: &Self| {
            watcher.streams.iter().any(|(id, stream)| owed.get(id) > Some(&stream.tail.end()))
        };
        world.patiently(now, async { while is_behind(self) && self.step().await {} }).await;
        let owed =
            self.streams.iter_mut().filter(|(id, _)| owed.contains_key(id) && !self.is_denied);
        owed.for_each(|(_, stream)| stream.tail.lasted_until(now));
    }

    /// Closes the session.
    pub fn close(mut self) -> (Member, Cursors) {
        let unread =
            Vec::from_iter(self.streams.iter().filter(|one| one.1.is_unread).map(|one| *one.0));
        let awaited = Vec::from_iter(self.streams.values().map(|one| (one.number, one.tail.end())));
        self.close_runs();
        self.note_way(false);
        self.cursors.retain(|stream, _| !unread.contains(stream));
        let world = &self.member.world;
        let (mode, until) = (self.mode, world.clock.now());
        let rebased = |at| world.clock.rebased(at);
        let presence = self.online_since.map(|from| Presence { mode, from: rebased(from), until });
        let detours = self.detours.1.iter();
        let detours = detours.map(|it| Detour { from: rebased(it.from), until: rebased(it.until) });
        world.recorder.part().detours.extend(detours);
        world.recorder.part().presences.extend(presence);
        self.member.seen.is_metered.store(false, Ordering::Relaxed);
        let reopening = self.member.seen.reopening_since();
        if let Some(since) =
            self.resuming_since.or(reopening.filter(|_| !self.session.is_connected()))
        {
            let is_late = world.clock.now() > world.clock.rebased(since) + world.deadline();
            self.record_resume(
                since,
                if is_late { Outcome::Unfinished } else { Outcome::Abandoned },
            );
        }
        self.delays
            .take()
            .into_iter()
            .for_each(|delays| delays.close(world, awaited.iter().copied()));
        (self.member, self.cursors)
    }

    fn take(&mut self, event: Event) {
        match event {
            Event::Snapshot(snapshot) => self.take_snapshot(&snapshot),
            Event::Commits { stream, head, mut commits, mut notices, origin } => {
                // A light tail brings a jump among its notices.
                if let Some(followed) = self.streams.get_mut(&stream) {
                    let all = commits.iter().merge_by(&notices, |a, b| a.position() < b.position());
                    all.for_each(|commit| followed.numbering.follow(commit));
                }
                // The judge wants to see a removal told.
                commits.extend(notices.pop_if(|it| it.position() == head.position));
                self.take_commits(stream, head, &commits, origin)
            }
            Event::CaughtUp => {
                self.is_caught_up = true;
                let (now, world) = (self.member.world.clock.now(), &self.member.world);
                let screens = self.streams.values_mut().filter_map(|stream| stream.screen.take());
                world
                    .recorder
                    .part()
                    .answers
                    .runs
                    .extend(screens.flat_map(|screen| screen.finish(now)));
                if let Some(since) = self.resuming_since.take() {
                    self.record_resume(since, Outcome::Finished);
                }
                let reader = self.member.user;
                self.online_since.get_or_insert(now);
                self.member.seen.is_metered.store(self.mode == Mode::Messages, Ordering::Relaxed);
                if self.delays.is_none() && world.plan.slowness(reader).is_none() {
                    self.delays = Some(Delays::new(reader, now));
                }
                self.has_moved_on = false;
            }
            // Before catching up it tells of an absence that the snapshot has already ended.
            Event::StreamRemoved(stream) if self.is_caught_up => {
                self.member.left.extend(self.streams.get(&stream).map(|it| (stream, it.cursor())));
                let world = &self.member.world;
                let runs = self
                    .streams
                    .remove(&stream)
                    .map(|stream| stream.tail.finish(world.clock.now()));
                world.recorder.part().answers.runs.extend(runs.into_iter().flatten());
            }
            Event::Reachable(_)
            | Event::Offers
            | Event::Channels
            | Event::Newest { .. }
            | Event::Lost { .. } => {}
            Event::Handoff(tenure) => {
                self.member.tenure_known = self.member.tenure_known.max(tenure.number)
            }
            Event::StreamRemoved(_) | Event::StreamAdded(_) => {}
        }
    }

    fn close_runs(&mut self) {
        let world = &self.member.world;
        let (now, mut record) = (world.clock.now(), world.recorder.part());
        if self.has_snapshot {
            self.cursors.clear();
        }
        for (id, stream) in std::mem::take(&mut self.streams) {
            self.cursors.insert(id, stream.cursor());
            record.answers.runs.extend(stream.tail.finish(now));
        }
    }

    fn note_way(&mut self, is_direct: bool) {
        let (until, (since, earlier)) = (self.member.world.clock.now(), &mut self.detours);
        earlier.extend(since.take().map(|from| Detour { from, until }));
        *since = is_direct.then_some(until);
    }

    fn take_snapshot(&mut self, snapshot: &VerifiedSnapshot) {
        let wants_home = !self.member.group.client().options().direct;
        self.note_way(wants_home && self.session.is_connected() && !self.session.is_via_home());
        self.close_runs();
        self.member.left.extend(self.cursors.iter().filter(|it| snapshot.stream(*it.0).is_none()));
        let (reopening, opens) =
            (self.member.seen.reopening_since(), self.member.seen.take_opens());
        if std::mem::replace(&mut self.has_snapshot, true) {
            self.resuming_since = self.resuming_since.or(reopening);
        }
        let (world, reader) = (self.member.world.clone(), self.member.user);
        let statement = &snapshot.statement().value;
        let is_new = |stream: &VerifiedStream| !self.cursors.contains_key(&stream.id());
        self.has_moved_on = std::mem::replace(&mut self.tenure, statement.tenure)
            != statement.tenure
            || snapshot.streams().iter().any(is_new);
        let request = opens.iter().find(|open| Some(open.0) == statement.request);
        (self.began, self.is_caught_up) = (request.map_or(self.began, |open| open.1), false);
        let views = snapshot.streams().iter().filter_map(|stream| self.follow(stream)).collect();
        self.screens.clear();
        let chain = self.member.group.chain();
        let signer = chain.and_then(|chain| Some(digest(&chain.tenure(statement.tenure)?.key.0)));
        let tenure_known = self.member.tenure_known;
        self.member.tenure_known = tenure_known.max(statement.tenure);
        let attestation = Attestation {
            tenure: statement.tenure,
            signer: signer.unwrap_or_default(),
            tenure_known,
            is_own: request.is_some() && statement.group == world.group_id(self.member.number),
        };
        world.recorder.part().answers.snapshots.push(Snapshot {
            reader,
            group: self.member.number,
            asked: None,
            began: self.began,
            received: world.clock.now(),
            attestation: Some(attestation),
            views,
        });
        world.take_complaints(reader, self.member.number, &self.member.group);
        // A slow reader is back now, however long its backlog takes.
        if let Some(since) = self.resuming_since.take_if(|_| world.plan.slowness(reader).is_some())
        {
            self.record_resume(since, Outcome::Finished);
        }
    }

    /// Starts the runs of one stream of a snapshot.
    fn follow(&mut self, stream: &VerifiedStream) -> Option<View> {
        let (world, reader, id) = (&self.member.world, self.member.user, stream.id());
        let Some(number) = world.stream_number(id) else {
            let (group, at, text) =
                (self.member.number, self.began, format!("unknown stream {id}"));
            world.recorder.part().answers.complaints.push(Complaint {
                rule: Rule::Fold,
                reader,
                group,
                at,
                text,
            });
            return None;
        };
        let (head, row) = (stream.signed_head(), stream.stored_member());
        let numbering = stream.numbering();
        world.note_saved(number, (numbering.position(head.index()), head.position));
        world.note_claims(number, [(numbering.position(head.index()), head.id)]);
        let run = |kind, expect| {
            let mut run = RunBuilder::new(reader, number, kind, expect, self.began);
            run.note_tenure(self.tenure);
            run
        };
        let cursor = self.cursors.get(&id).or(self.member.left.get(&id));
        let cursor = cursor.map(|cursor| row.floor.max(numbering.index(*cursor).0));
        let wanted = world.plan.scenario.clients.first_screen_commits;
        let has_screen = cursor.is_none() && wanted > 0 && self.screens.contains(&id);
        // A stream that turns up in a resumed session is owed from the reader's admission.
        let is_unread =
            cursor.is_none() && !has_screen && !self.cursors.is_empty() && !id.is_channel();
        let start = cursor.unwrap_or(if is_unread { row.joined } else { head.position + 1 });
        let followed = Followed {
            number,
            floor: row.floor,
            numbering: numbering.clone(),
            screen: has_screen.then(|| {
                run(ReadKind::Screen(self.mode, wanted), Expect::EndsBefore(head.position + 1))
            }),
            tail: run(ReadKind::Tail(self.mode), Expect::StartsAt(start)),
            is_unread,
        };
        self.streams.insert(id, followed);
        Some(translate::view(&self.member.group.client().user(), number, stream))
    }

    fn take_commits(&mut self, id: StreamId, head: PlacedHead, commits: &[Commit], origin: Origin) {
        let (world, reader) = (&self.member.world, (self.member.user, self.mode));
        let Some(followed) = self.streams.get_mut(&id) else { return };
        followed.is_unread = false;
        let shown = commits.iter().map(|commit| (commit.position(), commit.id()));
        world.note_claims(followed.number, shown.chain([(head.position, head.id)]));
        let head = Head {
            position: followed.numbering.jumps().index_of(head.position),
            stream: id,
            id: head.id,
        };
        let (stream, passed) = (followed.number, followed.tail.end()..head.position + 1);
        let screen = followed.screen.as_mut().filter(|_| origin == Origin::FirstScreen);
        if screen.is_some() && self.mode != Mode::Full {
            let messages = commits.iter().filter(|one| one.header().class == Class::Message);
            let is_short = messages.count()
                < world.plan.scenario.clients.first_screen_commits as usize
                && commits.first().is_some_and(|first| first.header().position > followed.floor);
            world.recorder.part().short_screens += u64::from(is_short);
        }
        let run = screen.unwrap_or(&mut followed.tail);
        for commit in commits {
            run.skip_to(commit.header().position);
            run.push_commit(world.starting_stream(stream), commit);
        }
        if run.end() != head.position + 1 || commits.is_empty() {
            run.reach(head.position, digest(&head.id.0));
        }
        let at = world.clock.now();
        if origin == Origin::Tail {
            world.recorder.part().delivered.count(at, commits.len() as u64);
        }
        // Until the session first catches up, it delivers what was saved while its reader was away.
        let Some(delays) = self.delays.as_mut().filter(|_| origin != Origin::FirstScreen) else {
            return;
        };
        let delivery = |position| Delivery { reader: reader.0, stream, position, at };
        if self.mode == Mode::Heads {
            delays.quiet_since = at;
            return world
                .recorder
                .part()
                .covered
                .extend(world.sample.among(reader, passed).map(delivery));
        }
        delays.take(world, stream, commits, at);
        let stamped =
            commits.iter().filter(|commit| stamp(commit).is_some()).map(|it| it.header().position);
        let timed = stamped.flat_map(|position| world.sample.among(reader, position..position + 1));
        world.recorder.part().deliveries.extend(timed.map(delivery));
    }

    fn record_resume(&self, since: Micros, outcome: Outcome) {
        let Member { world, user, number, tenure_known, .. } = &self.member;
        let since = world.clock.rebased(since);
        let quiet_since =
            self.delays.as_ref().filter(|_| !self.has_moved_on).map(|one| one.quiet_since);
        let begun = Visit::begin(*user, *number, Purpose::Resume { quiet_since }, since, since);
        let visit = Visit { ended: world.clock.now(), outcome, tenure: *tenure_known, ..begun };
        world.recorder.part().visits.push(visit);
    }
}
