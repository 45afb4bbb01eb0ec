//! A user's app: it joins, follows, goes away, resumes, and joins again after a removal.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_client::{Cursor, Error, Event, Group, Origin, Session, View};
use guildhall_protocol::{Numbering, StreamId, TailMode};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use crate::delivered::Delivered;
use crate::dice::{ms, seconds};
use crate::record::{Seen, Tick};
use crate::{Cast, Rule, Stage};

/// For each of a user's streams, the first position that their app has not got to.
pub type Progress = Arc<Mutex<BTreeMap<StreamId, u64>>>;

struct App {
    cast: Arc<Cast>,
    handle: Group,
    progress: Progress,
    delivered: BTreeMap<StreamId, Delivered>,
    /// The same for the streams that the user is out of. A return goes on from there.
    left: BTreeMap<StreamId, Delivered>,
    /// Where the open session must go on in each stream.
    cursors: BTreeMap<StreamId, u64>,
    /// As of the last event, for the streams that have had one since the last snapshot.
    numberings: BTreeMap<StreamId, Numbering>,
    /// No later than the request behind the latest snapshot, and so behind what follows it.
    opened: Tick,
}

pub async fn run(cast: Arc<Cast>, group: usize, user: usize, progress: Progress) {
    let (Stage { dice, record, .. }, link) = (&*cast.stage, &cast.groups[group].link);
    let handle = cast.users[user].client.invited(link);
    let (delivered, left, cursors, numberings) = Default::default();
    let mut app = App {
        cast: cast.clone(),
        handle,
        progress,
        delivered,
        left,
        cursors,
        numberings,
        opened: 0,
    };
    let mut is_member = false;
    loop {
        dice.pause(50..2000).await;
        if dice.one_in(3) {
            app.handle = app.handle.client().restore(app.handle.state());
        }
        cast.follow_some(&cast.groups[group], &app.handle);
        let mode =
            dice.weighted(&[(TailMode::Full, 3), (TailMode::Messages, 1), (TailMode::Heads, 1)]);
        let view = View { first_screen: dice.pick(&[0, 5, 50]), streams: None, tail: Some(mode) };
        let (began, joins) = (record.tick(), !is_member && cast.stage.is_stormy());
        let session = match joins {
            true => app.handle.join(link, &view).await,
            false => app.handle.resume(&view).await,
        };
        match cast.stage.vet(&app.handle, session) {
            Ok(session) => {
                let way = if session.is_via_home() { "via a home" } else { "direct" };
                record.count(&format!("session: {}, {way}", if joins { "join" } else { "resume" }));
                record.count(&format!("session: {mode:?} tail"));
                is_member = app.follow(session, mode, began).await;
            }
            Err(Error::NotMember) => {
                is_member = false;
                record.see(&app.handle, began, Seen::Snapshot(Vec::new()));
            }
            Err(_) => {}
        }
    }
}

impl App {
    /// Reads for a while, or for good once the faults are over. `false` if the user was removed.
    async fn follow(&mut self, mut session: Session, mode: TailMode, mut began: Tick) -> bool {
        let stage = self.cast.stage.clone();
        self.cursors = self.delivered.iter().map(|(id, got)| (*id, got.start(mode))).collect();
        let mut until = Instant::now() + ms(stage.dice.pick(&[500, 5000, 60_000, 60_000]));
        loop {
            let Ok(next) = timeout_at(until, session.next()).await else {
                if stage.is_stormy() {
                    return true;
                }
                until += seconds(3600);
                continue;
            };
            match stage.vet(&self.handle, next) {
                // These may come between a reconnect and its snapshot.
                Ok(Some(event @ (Event::Handoff(_) | Event::Reachable(_) | Event::Offers))) => {
                    self.take(event, &session, mode, began)
                }
                Ok(Some(event)) => {
                    self.take(event, &session, mode, began);
                    // A session reconnects only once it has handed over all that it had.
                    began = stage.record.tick();
                }
                Ok(None) => return false,
                Err(_) => stage.dice.pause(100..500).await,
            }
            if stage.is_stormy() && stage.dice.one_in(100) {
                stage.record.count("session: reader stalled");
                stage.dice.pause(0..10_000).await;
            }
        }
    }

    fn take(&mut self, event: Event, session: &Session, mode: TailMode, began: Tick) {
        let (record, mut progress) = (&self.cast.stage.record, self.progress.lock());
        let mut reach = |stream, end: u64| {
            let reached = progress.entry(stream).or_default();
            *reached = end.max(*reached);
        };
        match event {
            Event::Snapshot(snapshot) => {
                self.opened = began;
                self.numberings.clear();
                record.see(&self.handle, began, Seen::Snapshot(snapshot.streams().to_vec()));
            }
            Event::Commits { stream, head, commits, mut notices, origin } => {
                let shown = session.snapshot().stream(stream).expect("it is a snapshot's");
                let numbering =
                    self.numberings.entry(stream).or_insert_with(|| shown.numbering().clone());
                commits.iter().chain(&notices).for_each(|it| numbering.follow(it));
                let head = numbering.signed_head(head);
                // A page has every message, whatever the tail's mode.
                let is_page = origin != Origin::Tail && !commits.is_empty();
                let mode =
                    if is_page && mode == TailMode::Heads { TailMode::Messages } else { mode };
                let from = self.cursors.insert(stream, head.position + 1);
                reach(stream, head.position + 1);
                let mut runs = match self.delivered.get_mut(&stream).zip(from) {
                    Some((delivered, from)) => delivered.take(mode, from, head, commits),
                    None => {
                        let cursor =
                            self.handle.cursor(stream).expect("a delivery leaves a cursor");
                        let [commits_at, messages] =
                            [cursor.commits, cursor.messages].map(|it| numbering.index(it).0);
                        let cursor = Cursor { commits: commits_at, messages };
                        self.delivered.insert(stream, Delivered::new(cursor, &commits));
                        // Only a screen may pass a purge.
                        let first = commits.first().filter(|_| origin != Origin::FirstScreen);
                        let from = from.or(first.map(|it| it.index().0));
                        vec![Seen::Delivery { mode, from, head, commits }]
                    }
                };
                // The judge wants to see a removal told. It is still owed to a later full session.
                if let Some(Seen::Delivery { commits, .. }) = runs.last_mut() {
                    let told = notices.pop_if(|it| it.index() == head.index());
                    commits.extend(told.filter(|it| !it.header().class.is_counted()));
                }
                runs.into_iter().for_each(|run| record.see(&self.handle, self.opened, run));
            }
            Event::CaughtUp => {
                session
                    .snapshot()
                    .streams()
                    .iter()
                    .for_each(|stream| reach(stream.id(), stream.tip().size()));
            }
            Event::StreamRemoved(stream) => {
                record.count("session: removed from a stream");
                // After a rejoin the cursor stays, and nothing from the new floor on may come again.
                let back = self.handle.cursor(stream).and(session.snapshot().stream(stream));
                match back.map(|stream| stream.stored_member().floor) {
                    Some(floor) => {
                        self.cursors.entry(stream).and_modify(|next| *next = floor.max(*next));
                        self.delivered.entry(stream).and_modify(|got| got.raise_to(floor));
                    }
                    None => {
                        self.cursors.remove(&stream);
                        self.left.extend(self.delivered.remove_entry(&stream));
                    }
                }
            }
            Event::StreamAdded(stream) => {
                record.count("session: added to a stream");
                let shown = session.snapshot().stream(stream);
                if let Some((mut got, shown)) = self.left.remove(&stream).zip(shown) {
                    got.raise_to(shown.stored_member().floor);
                    self.cursors.insert(stream, got.start(mode));
                    self.delivered.insert(stream, got);
                }
            }
            Event::Offers => record.count("session: told of offers"),
            Event::Channels => record.count("session: told of channels"),
            Event::Lost { .. } => record.violate(Rule::Saved, "a loss was declared".into()),
            Event::Reachable(true) | Event::Newest { .. } => {}
            Event::Reachable(false) => record.count("session: held through an outage"),
            Event::Handoff(_) => record.count("session: crossed a handoff"),
        }
    }
}
