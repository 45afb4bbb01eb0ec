//! The authority's end: which streams of one group a home may be sent, and from where.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::{PublicKey, StreamId};

use crate::Grant;

/// Streams that a home may follow with no reader in them, beyond as many as it has readers in. An
/// honest home has some while a removal is on its way to it.
const UNGRANTED_MAX: usize = 1024;

/// Where a followed stream goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The next position to send.
    pub position: u64,
    /// Whether the home lacks the tip there.
    pub needs_opening: bool,
}

/// One home's readers and streams in one tenure of one group.
///
/// Following a stream is answered by nothing but its commits, so one that is hidden from the home
/// looks like one that does not exist.
#[derive(Debug, Default)]
pub struct Subscriptions {
    /// The other end is a replica of the same home, which checks its readers' grants itself.
    is_trusted: bool,
    readers: BTreeMap<PublicKey, Vec<Grant>>,
    /// The same grants by stream, lowest floor first. No set is empty.
    floors: BTreeMap<StreamId, BTreeSet<(u64, PublicKey)>>,
    cursors: BTreeMap<StreamId, Cursor>,
}

impl Subscriptions {
    /// For a replica of the same home: whatever it follows flows.
    pub fn trusted() -> Self {
        Self { is_trusted: true, ..Self::default() }
    }

    /// Replaces all the grants of `user`. With none, they are no longer a reader.
    pub fn grant(&mut self, user: PublicKey, grants: Vec<Grant>) {
        for old in self.readers.remove(&user).unwrap_or_default() {
            self.revoke(user, old);
        }
        for grant in &grants {
            self.floors.entry(grant.stream).or_default().insert((grant.floor, user));
        }
        if !grants.is_empty() {
            self.readers.insert(user, grants);
        }
    }

    fn revoke(&mut self, user: PublicKey, grant: Grant) {
        if let Some(floors) = self.floors.get_mut(&grant.stream)
            && floors.remove(&(grant.floor, user))
            && floors.is_empty()
        {
            self.floors.remove(&grant.stream);
        }
    }

    /// Ends the grant of `user`, whom the commit at `position` removed from `stream`.
    pub fn remove(&mut self, user: PublicKey, stream: StreamId, position: u64) {
        let is_ended = |grant: &mut Grant| grant.stream == stream && grant.joined < position;
        let ended = self.readers.get_mut(&user).and_then(|all| all.extract_if(.., is_ended).last());
        ended.into_iter().for_each(|grant| self.revoke(user, grant));
    }

    /// Whether any stream is followed.
    pub fn follows_any(&self) -> bool {
        !self.cursors.is_empty()
    }

    /// The streams that `user` may read.
    pub fn streams_of(&self, user: &PublicKey) -> impl Iterator<Item = StreamId> {
        self.readers.get(user).into_iter().flatten().map(|grant| grant.stream)
    }

    /// Follows `stream` from `from`, which is not past its end, or follows it afresh.
    ///
    /// A grant ends when its removal is sent, and this may pass over one. So each of the stream's
    /// readers must be granted anew before more of it is sent.
    pub fn follow(&mut self, stream: StreamId, from: u64) {
        self.cursors.insert(stream, Cursor { position: from, needs_opening: true });
    }

    /// Whether the home follows too many streams that it has no reader in.
    pub fn is_over_limit(&self) -> bool {
        !self.is_trusted && self.cursors.len() > 2 * self.floors.len() + UNGRANTED_MAX
    }

    /// Stops following `stream`.
    pub fn unfollow(&mut self, stream: StreamId) {
        self.cursors.remove(&stream);
    }

    /// Where `stream` goes on, if it flows.
    pub fn cursor(&self, stream: StreamId) -> Option<Cursor> {
        let cursor = *self.cursors.get(&stream)?;
        let floor = if self.is_trusted { 0 } else { self.floors.get(&stream)?.first()?.0 };
        let jumped = Cursor { position: floor, needs_opening: true };
        Some(if cursor.position < floor { jumped } else { cursor })
    }

    /// The readers of `stream`. The first may read it from its cursor on.
    pub fn readers_of(&self, stream: StreamId) -> impl Iterator<Item = PublicKey> {
        self.floors.get(&stream).into_iter().flatten().map(|(_, user)| *user)
    }

    /// Notes that `stream` has been sent up to `end`.
    pub fn sent(&mut self, stream: StreamId, end: u64) {
        self.cursors.insert(stream, Cursor { position: end, needs_opening: false });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CIRCLE: StreamId = StreamId([1; 32]);
    const ADA: PublicKey = PublicKey([1; 32]);
    const BOB: PublicKey = PublicKey([2; 32]);

    fn since(joined: u64) -> Vec<Grant> {
        vec![Grant { stream: CIRCLE, floor: joined, joined, size: joined + 1 }]
    }

    fn position(subscriptions: &Subscriptions) -> Option<u64> {
        subscriptions.cursor(CIRCLE).map(|cursor| cursor.position)
    }

    #[test]
    fn a_stream_flows_only_from_the_lowest_floor_of_a_present_reader() {
        let mut home = Subscriptions::default();
        home.follow(CIRCLE, 5);
        assert_eq!(position(&home), None);
        home.grant(BOB, since(20));
        assert_eq!(position(&home), Some(20));
        home.grant(ADA, since(3));
        assert_eq!(position(&home), Some(5));

        home.sent(CIRCLE, 11);
        home.remove(ADA, CIRCLE, 10);
        assert_eq!(home.cursor(CIRCLE), Some(Cursor { position: 20, needs_opening: true }));
        assert_eq!(home.readers_of(CIRCLE).next(), Some(BOB));
        home.grant(BOB, Vec::new());
        assert_eq!(position(&home), None);
    }

    #[test]
    fn a_removal_from_before_a_rejoin_ends_nothing() {
        let mut home = Subscriptions::default();
        home.follow(CIRCLE, 0);
        home.grant(ADA, since(20));
        home.remove(ADA, CIRCLE, 10);
        assert_eq!(position(&home), Some(20));
    }

    #[test]
    fn a_home_with_no_members_can_make_the_authority_hold_little() {
        let mut home = Subscriptions::default();
        let stream = |n: u16| StreamId(std::array::from_fn(|at| n.to_le_bytes()[at % 2]));
        let is_taken = |n: &u16| {
            home.follow(stream(*n), 0);
            !home.is_over_limit()
        };
        assert_eq!((0..u16::MAX).take_while(is_taken).count(), UNGRANTED_MAX);
    }
}
