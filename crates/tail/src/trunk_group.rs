//! One group on a trunk that this replica serves.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use guildhall_protocol::{PublicKey, StreamId};
use guildhall_trunk::{Change, Cursor, End, Ending, Section, Subscriptions};

use crate::feed::Next;
use crate::listener::Waker;
use crate::subscriber::Subscriber;
use crate::{Access, Batch, Hub};

/// About what a grant, or a batch beside its slots, adds to a flush.
const ITEM_BYTES: usize = 128;
const OPENING_BYTES: usize = 2 << 10;

pub(crate) struct TrunkGroup {
    subscriber: Subscriber,
    subscriptions: Subscriptions,
    /// The home at the other end, unless that is a replica of this very server.
    home: Option<PublicKey>,
    /// The last stream that was served. The next flush goes on after it.
    turn: StreamId,
    /// Streams whose cursor has passed over commits, which the other end has yet to be told.
    skipped: BTreeSet<StreamId>,
}

impl TrunkGroup {
    pub fn new(hub: Arc<Hub>, waker: Arc<Waker>, home: Option<PublicKey>) -> Self {
        let subscriptions = home.map_or_else(Subscriptions::trusted, |_| Subscriptions::default());
        let subscriber = Subscriber::new(hub, waker);
        Self { subscriber, subscriptions, home, turn: StreamId::ZERO, skipped: BTreeSet::new() }
    }

    /// Whether the other end wants nothing of the group.
    pub fn is_empty(&self) -> bool {
        self.subscriber.users.is_empty() && !self.subscriptions.follows_any()
    }

    pub fn take_stirred(&self) -> bool {
        self.subscriber.listener.is_stirred.swap(false, Ordering::AcqRel)
    }

    pub fn stir(&self) {
        self.subscriber.listener.is_stirred.store(true, Ordering::Release);
    }

    pub fn apply(&mut self, change: Change) {
        self.stir();
        match change {
            Change::AddReader(user) => self.subscriber.add_reader(user),
            Change::RemoveReader(user) => {
                self.subscriber.remove_reader(user);
                self.set_access(user, &Access { tenure: 0, grants: Vec::new(), offers: None });
            }
            Change::Follow { stream, from } => {
                let size = self.subscriber.hub.source.size(stream);
                self.follow(stream, size.map_or(from, |size| size.min(from)));
            }
            Change::Unfollow(stream) => {
                self.subscriptions.unfollow(stream);
                self.attach(stream);
            }
            Change::Close | Change::Chain(_) => {}
        }
    }

    /// See [`Subscriptions::follow`].
    fn follow(&mut self, stream: StreamId, from: u64) {
        self.subscriptions.follow(stream, from);
        self.subscriptions.readers_of(stream).for_each(|user| self.grant_anew(user));
        self.attach(stream);
    }

    fn grant_anew(&self, user: PublicKey) {
        self.subscriber.listener.inbox.lock().access.entry(user).or_default();
    }

    /// Holds the feed of `stream` exactly while it flows.
    fn attach(&mut self, stream: StreamId) {
        match self.subscriptions.cursor(stream) {
            Some(cursor) => drop(self.subscriber.subscribe(stream, cursor.position)),
            None => self.subscriber.unsubscribe(stream),
        }
    }

    fn set_access(&mut self, user: PublicKey, access: &Access) {
        if self.home.is_some() {
            let before = Vec::from_iter(self.subscriptions.streams_of(&user));
            self.subscriptions.grant(user, access.grants.clone());
            let after = access.grants.iter().map(|grant| grant.stream);
            before.into_iter().chain(after).for_each(|stream| self.attach(stream));
        }
    }

    /// Adds what is due to `section`, and takes its size from `room`. With no room left, there may
    /// be more. An error ends the group, after what the section holds.
    pub async fn gather(&mut self, section: &mut Section, room: &mut usize) -> Result<(), Ending> {
        // Taken before the feeds are read, because an ending comes after the last batch.
        let moved = self.subscriber.hub.source.chain_after(section.tenure).map(End::Moved);
        let ending = {
            let mut inbox = self.subscriber.listener.inbox.lock();
            section.successor = inbox.successor.take();
            inbox.ending.clone().or(moved.map(Ending::Group))
        };
        self.gather_grants(section, room);
        let (feeds, turn) = (&self.subscriber.feeds, self.turn);
        let in_turn = feeds.range((Excluded(turn), Unbounded)).chain(feeds.range(..=turn));
        let has_more = |stream, end| {
            self.subscriptions.cursor(stream).is_some_and(|cursor| cursor.position < end)
        };
        let due = in_turn.filter(|(stream, feed)| has_more(**stream, feed.end()));
        for stream in Vec::from_iter(due.map(|(stream, _)| *stream)) {
            while *room > 0
                && let Some((cursor, batch)) = self.next_batch(stream, section.tenure).await
                && batch.tenure() == section.tenure
            {
                self.turn = stream;
                // A reader may have named another home before the batch was committed.
                if self.gather_grants(section, room)
                    && self.subscriptions.cursor(stream) == Some(cursor)
                {
                    self.send(stream, cursor, &batch, section, room);
                }
            }
        }
        // Only after the grants, since the commits passed over may have removed the last reader.
        while self.gather_grants(section, room)
            && let Some(stream) = self.skipped.pop_first()
        {
            *room = room.saturating_sub(ITEM_BYTES);
            section.skips.extend(self.subscriptions.cursor(stream).map(|it| (stream, it.position)));
        }
        let has_no_reader = self.subscriber.users.is_empty() && self.subscriptions.follows_any();
        match ending {
            _ if *room == 0 => Ok(()),
            Some(ending) => Err(ending),
            None if has_no_reader || self.subscriptions.is_over_limit() => {
                Err(Ending::Group(End::Renew))
            }
            None => Ok(()),
        }
    }

    /// Returns whether no change of access is left waiting.
    fn gather_grants(&mut self, section: &mut Section, room: &mut usize) -> bool {
        while *room > 0 {
            let next = self.subscriber.listener.inbox.lock().access.pop_first();
            let Some((user, access)) = next else { return true };
            let access = access.or_else(|| self.subscriber.hub.source.access(user, self.home));
            let Some(access) = access.filter(|it| it.tenure == section.tenure) else {
                // A grant that cannot be made anew may have ended.
                self.set_access(user, &Access { tenure: 0, grants: Vec::new(), offers: None });
                continue;
            };
            self.set_access(user, &access);
            if access.grants.is_empty() && self.home.is_some() {
                self.subscriber.remove_reader(user);
            }
            *room = room.saturating_sub(ITEM_BYTES * (1 + access.grants.len()));
            match access.offers {
                Some(offers) => section.offers.insert(user, offers),
                None => section.offers.remove(&user),
            };
            section.grants.push((user, access.grants));
        }
        false
    }

    /// The batch at the cursor, or a later one if this tenure has none to offer there.
    async fn next_batch(&mut self, stream: StreamId, tenure: u32) -> Option<(Cursor, Arc<Batch>)> {
        loop {
            let cursor = self.subscriptions.cursor(stream)?;
            let oldest = match self.subscriber.feeds.get(&stream)?.next(cursor.position) {
                Next::Batch(batch) if batch.tenure() < tenure => batch.end,
                Next::Batch(batch) => return Some((cursor, batch)),
                Next::Behind(oldest) => oldest,
                Next::Idle => return None,
            };
            let source = &self.subscriber.hub.source;
            if let Some(reader) = self.subscriptions.readers_of(stream).next()
                && let Some(batch) = source.backfill(stream, reader, cursor.position).await
            {
                return Some((cursor, batch));
            }
            self.follow(stream, oldest);
            self.skipped.insert(stream);
        }
    }

    fn send(
        &mut self,
        stream: StreamId,
        cursor: Cursor,
        batch: &Batch,
        section: &mut Section,
        room: &mut usize,
    ) {
        let (within, last): (Vec<_>, Vec<_>) =
            batch.removals().partition(|(position, _)| position + 1 < batch.end);
        for &(position, user) in &within {
            self.subscriptions.remove(user, stream, position);
            if self.subscriber.users.contains(&user) {
                self.grant_anew(user);
            }
        }
        if self.subscriptions.cursor(stream) == Some(cursor) {
            let opening_bytes = if cursor.needs_opening { OPENING_BYTES } else { 0 };
            *room = room.saturating_sub(batch.size_bytes() + ITEM_BYTES + opening_bytes);
            section.batches.push(batch.for_trunk(cursor.needs_opening));
            self.subscriptions.sent(stream, batch.end);
            last.iter().for_each(|&(at, user)| self.subscriptions.remove(user, stream, at));
        }
        self.attach(stream);
        self.gather_grants(section, room);
    }
}
