//! The authority's end: which streams of one group a home may be sent, and from where.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::limits::CHANNELS_MAX;
use guildhall_protocol::{Positions, PublicKey, StreamId};

use crate::Grant;

/// Streams that a home may follow with no reader in them, beyond as many as it has readers in. An
/// honest home has some while a removal is on its way to it.
const UNGRANTED_MAX: usize = 1024;

/// What a stream may be sent before the home asks for it, in case it never does.
const EARLY_BYTES_MAX: usize = 64 << 10;

/// Where a followed stream goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The next position to send.
    pub position: u64,
    /// Whether the home lacks the tip there.
    pub needs_opening: bool,
    /// Whether it wants only the ids of what light readers skip.
    pub is_light: bool,
}

/// One stream that is sent.
#[derive(Debug)]
struct Flow {
    /// What has been sent since the last opening. The stream goes on at its end.
    sent: Positions,
    /// Until the home follows it: the user whose snapshot started it, and the bytes left.
    early: Option<(PublicKey, usize)>,
    is_light: bool,
    /// The position after the last commit that was sent without its slot, or 0.
    skipped_end: u64,
}

impl Flow {
    fn new(from: u64, is_light: bool) -> Self {
        Self { sent: from..from, early: None, is_light, skipped_end: 0 }
    }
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
    flows: BTreeMap<StreamId, Flow>,
    /// How many of those the home follows.
    followed: usize,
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

    /// Ends the grant of `user`, whose reads of `stream` end with the commit at `position`. One that
    /// was made after that commit stands: neither a new key nor a dormant circle moves `joined`.
    pub fn remove(&mut self, user: PublicKey, stream: StreamId, position: u64) {
        let is_ended = |grant: &mut Grant| grant.stream == stream && grant.size <= position;
        let ended = self.readers.get_mut(&user).and_then(|all| all.extract_if(.., is_ended).last());
        ended.into_iter().for_each(|grant| self.revoke(user, grant));
    }

    /// Whether any stream is followed.
    pub fn follows_any(&self) -> bool {
        self.followed > 0
    }

    /// Whether no stream is followed, or was started early.
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    /// The streams that `user` may read.
    pub fn streams_of(&self, user: &PublicKey) -> impl Iterator<Item = StreamId> {
        self.readers.get(user).into_iter().flatten().map(|grant| grant.stream)
    }

    /// All the grants of `user`.
    pub fn grants_of(&self, user: &PublicKey) -> &[Grant] {
        self.readers.get(user).map_or(&[], |grants| grants)
    }

    /// The lowest floor that a reader has in the grant that covers `stream`, and that reader.
    pub fn first_reader(&self, stream: StreamId) -> Option<(u64, PublicKey)> {
        self.floors.get(&Grant::covering(stream))?.first().copied()
    }

    /// The channels that are followed.
    pub fn channels(&self) -> impl Iterator<Item = StreamId> {
        self.flows.keys().copied().filter(StreamId::is_channel)
    }

    /// Follows `stream` from `from`, which is not past its end, or follows it afresh.
    ///
    /// A grant ends when its removal is sent, and this may pass over one. So each of the stream's
    /// readers must be granted anew before more of it is sent.
    pub fn follow(&mut self, stream: StreamId, from: u64, is_light: bool) {
        self.unfollow(stream);
        self.flows.insert(stream, Flow::new(from, is_light));
        self.followed += 1;
    }

    /// Has `stream` go on from its cursor lightly, or in full.
    pub fn switch(&mut self, stream: StreamId, is_light: bool) {
        self.flows.entry(stream).and_modify(|flow| flow.is_light = is_light);
    }

    /// Starts `stream` at `from`, just past the head of a snapshot for `user`, unless the home
    /// follows it. Returns whether it did. It flows for a bounded number of bytes and needs no
    /// grant, so the caller must check before each batch that `user` may still read it.
    pub fn start_early(
        &mut self,
        user: PublicKey,
        stream: StreamId,
        from: u64,
        is_light: bool,
    ) -> bool {
        let flow = match self.flows.get(&stream) {
            Some(Flow { early: None, .. }) => return false,
            Some(flow) => Flow::new(from.min(flow.sent.end), is_light && flow.is_light),
            None => Flow::new(from, is_light),
        };
        self.flows.insert(stream, Flow { early: Some((user, EARLY_BYTES_MAX)), ..flow });
        true
    }

    /// The user for whom `stream` was started early, until the home follows it.
    pub fn early_reader(&self, stream: StreamId) -> Option<PublicKey> {
        Some(self.flows.get(&stream)?.early?.0)
    }

    /// Whether the home follows too many streams that it has no reader in.
    pub fn is_over_limit(&self) -> bool {
        let channels = self.first_reader(Grant::CHANNELS).map_or(0, |_| CHANNELS_MAX);
        !self.is_trusted && self.followed > 2 * self.floors.len() + channels + UNGRANTED_MAX
    }

    /// Stops following `stream`.
    pub fn unfollow(&mut self, stream: StreamId) {
        let was_followed = self.flows.remove(&stream).is_some_and(|flow| flow.early.is_none());
        self.followed -= usize::from(was_followed);
    }

    /// Where `stream` goes on, if it flows.
    pub fn cursor(&self, stream: StreamId) -> Option<Cursor> {
        let Flow { sent, early, is_light, .. } = self.flows.get(&stream)?;
        let is_free = self.is_trusted || early.is_some();
        let floor = if is_free { 0 } else { self.first_reader(stream)?.0 };
        // A channel's is found by its commits' citations.
        let floor = if stream.is_channel() { 0 } else { floor };
        Some(Cursor {
            position: sent.end.max(floor),
            needs_opening: sent.is_empty() || sent.end < floor,
            is_light: *is_light,
        })
    }

    /// Whether `stream` flows, and its cursor is before `end`. Quick for one that is up to date.
    pub fn is_behind(&self, stream: StreamId, end: u64) -> bool {
        self.flows.get(&stream).is_some_and(|flow| flow.sent.end < end)
            && self.cursor(stream).is_some_and(|cursor| cursor.position < end)
    }

    /// The readers of `stream`. The first may read it from its cursor on.
    pub fn readers_of(&self, stream: StreamId) -> impl Iterator<Item = PublicKey> {
        self.floors.get(&stream).into_iter().flatten().map(|(_, user)| *user)
    }

    /// Moves `stream` from its cursor to `end`, for a batch of about so many `bytes`. Returns
    /// `false`, and stops the stream, if the batch is not to be sent.
    pub fn send(&mut self, stream: StreamId, end: u64, bytes: usize) -> bool {
        let cursor = self.cursor(stream);
        let Some((cursor, flow)) = cursor.zip(self.flows.get_mut(&stream)) else { return false };
        flow.sent = if cursor.needs_opening { cursor.position..end } else { flow.sent.start..end };
        if let Some((_, left)) = &mut flow.early {
            let Some(rest) = left.checked_sub(bytes) else {
                self.flows.remove(&stream);
                return false;
            };
            *left = rest;
        }
        true
    }

    /// Notes that the commit at `position` was sent without its slot.
    pub fn skip(&mut self, stream: StreamId, position: u64) {
        self.flows.entry(stream).and_modify(|flow| flow.skipped_end = position + 1);
    }

    /// The positions of `stream` whose slots have been sent in one run, up to its cursor.
    pub fn sent(&self, stream: StreamId) -> Option<Positions> {
        let Flow { sent, skipped_end, .. } = self.flows.get(&stream)?;
        Some(sent.start.max(*skipped_end)..sent.end)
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
        home.follow(CIRCLE, 5, false);
        assert_eq!(position(&home), None);
        home.grant(BOB, since(20));
        assert_eq!(position(&home), Some(20));
        home.grant(ADA, since(3));
        assert_eq!(position(&home), Some(5));

        assert!(home.send(CIRCLE, 11, 0));
        assert_eq!(home.sent(CIRCLE), Some(5..11));
        home.remove(ADA, CIRCLE, 10);
        assert_eq!(
            home.cursor(CIRCLE),
            Some(Cursor { position: 20, needs_opening: true, is_light: false })
        );
        assert_eq!(home.readers_of(CIRCLE).next(), Some(BOB));
        home.grant(BOB, Vec::new());
        assert_eq!(position(&home), None);
    }

    #[test]
    fn a_removal_from_before_a_rejoin_ends_nothing() {
        let mut home = Subscriptions::default();
        home.follow(CIRCLE, 0, false);
        home.grant(ADA, since(20));
        home.remove(ADA, CIRCLE, 10);
        assert_eq!(position(&home), Some(20));
    }

    #[test]
    fn a_stream_that_was_started_early_stops_by_itself_unless_the_home_follows_it() {
        let mut home = Subscriptions::default();
        assert!(home.start_early(ADA, CIRCLE, 7, false) && !home.follows_any());
        assert!(home.send(CIRCLE, 8, EARLY_BYTES_MAX) && !home.send(CIRCLE, 9, 1));
        assert!(home.is_empty());

        home.start_early(ADA, CIRCLE, 9, false);
        home.follow(CIRCLE, 9, false);
        assert_eq!((home.early_reader(CIRCLE), position(&home)), (None, None));
        assert!(!home.start_early(BOB, CIRCLE, 12, false));
    }

    #[test]
    fn a_home_with_no_members_can_make_the_authority_hold_little() {
        let mut home = Subscriptions::default();
        let stream = |n: u16| StreamId(std::array::from_fn(|at| n.to_le_bytes()[at % 2]));
        let is_taken = |n: &u16| {
            home.follow(stream(*n), 0, false);
            !home.is_over_limit()
        };
        assert_eq!((0..u16::MAX).take_while(is_taken).count(), UNGRANTED_MAX);
    }
}
