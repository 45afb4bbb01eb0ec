//! Each user's circles and offers. They follow from the circles' states, and are never stored.

use std::ops::Bound;
use std::sync::Arc;

use guildhall_protocol::limits::{CIRCLES_MAX, DEADLINE_S_MAX};
use guildhall_protocol::{Closing, Invite, MerkleMap, PublicKey, State, StreamId, Time};
use imbl::{OrdMap, OrdSet};

const LAST: StreamId = StreamId([0xff; 32]);

#[derive(Clone, Debug, Default)]
pub struct Circles {
    /// Sorted, and never empty.
    joined: OrdMap<PublicKey, Arc<[StreamId]>>,
    /// Live or not.
    offers: OrdSet<(PublicKey, StreamId)>,
    /// Closed circles, by their last member and when they went.
    closed: OrdSet<(PublicKey, Time, StreamId)>,
    /// Those with no member, or none but the one in whose name they were closed. One that was
    /// emptied in format 1 is not closed.
    deserted: OrdMap<StreamId, Option<Closing>>,
}

fn offered(state: &State) -> impl Iterator<Item = PublicKey> {
    state.invites.iter().filter(|(_, invite)| invite.is_offer()).map(|(user, _)| *user)
}

fn set<T: Ord + Clone>(set: &mut OrdSet<T>, item: T, is_in: bool) {
    // Even a change that does nothing copies the nodes that a view shares.
    if set.contains(&item) != is_in {
        let _ = if is_in { set.insert(item) } else { set.remove(&item) };
    }
}

impl Circles {
    /// `circles` are in the order of their ids.
    pub fn new<'a>(circles: impl Iterator<Item = (StreamId, &'a State)>) -> Self {
        let (mut index, mut joined) = (Self::default(), Vec::new());
        for (id, state) in circles {
            joined.extend(state.roster.iter().map(|(user, _)| (*user, id)));
            index.offers.extend(offered(state).map(|user| (user, id)));
            index.note_emptiness(id, state);
        }
        joined.sort_unstable();
        let own =
            |own: &[(PublicKey, StreamId)]| (own[0].0, Arc::from_iter(own.iter().map(|it| it.1)));
        index.joined = joined.chunk_by(|one, other| one.0 == other.0).map(own).collect();
        index
    }

    /// Everyone who is in a circle.
    pub fn users(&self) -> impl Iterator<Item = &PublicKey> {
        self.joined.keys()
    }

    pub fn user_count(&self) -> usize {
        self.joined.len()
    }

    pub fn of(&self, user: &PublicKey) -> &[StreamId] {
        self.joined.get(user).map_or(&[], |circles| circles)
    }

    /// The circles after `after` that have made `user` an offer, which may have died since.
    pub fn offering(&self, user: PublicKey, after: StreamId) -> impl Iterator<Item = StreamId> {
        let range = (Bound::Excluded((user, after)), Bound::Included((user, LAST)));
        self.offers.range(range).map(|(_, circle)| *circle)
    }

    pub fn deserted(&self) -> impl Iterator<Item = &StreamId> {
        self.deserted.keys()
    }

    /// The circles that `user` was the last to leave. One counts for as long as it must be kept, and
    /// no longer: when it is really erased depends on other circles.
    pub fn closed_by(&self, user: PublicKey, now: Time) -> impl Iterator<Item = StreamId> {
        let since = now.saturating_sub(DEADLINE_S_MAX);
        let kept = self.closed.range((user, since, StreamId::ZERO)..=(user, Time::MAX, LAST));
        kept.map(|(_, _, circle)| *circle)
    }

    /// Whether `user` may enter another circle.
    pub fn has_room(&self, user: PublicKey, now: Time) -> bool {
        self.of(&user).len() + self.closed_by(user, now).count() < CIRCLES_MAX
    }

    /// Follows a commit in the circle `id` that may have changed the place of `user` there. Returns
    /// how many circles they are in.
    pub fn update(&mut self, id: StreamId, state: &State, user: PublicKey) -> usize {
        let has_offer = state.invites.get(&user).is_some_and(Invite::is_offer);
        set(&mut self.offers, (user, id), has_offer);
        self.note_emptiness(id, state);
        self.place(id, user, state.roster.get(&user).is_some())
    }

    /// Follows all but the roster of the circle `id`, whose invites were `old` before some commits.
    pub fn follow(&mut self, id: StreamId, state: &State, old: &MerkleMap<Invite>) {
        for (user, invite) in state.invites.changes_from(old) {
            set(&mut self.offers, (*user, id), invite.is_some_and(Invite::is_offer));
        }
        self.note_emptiness(id, state);
    }

    /// Notes whether `user` is in the circle `id`. Returns how many circles they are in.
    pub fn place(&mut self, id: StreamId, user: PublicKey, is_in: bool) -> usize {
        let circles = self.of(&user);
        let circles = match (circles.binary_search(&id), is_in) {
            (Err(at), true) => [&circles[..at], &[id], &circles[at..]].concat(),
            (Ok(at), false) => [&circles[..at], &circles[at + 1..]].concat(),
            _ => return circles.len(),
        };
        match circles.is_empty() {
            true => self.joined.remove(&user),
            false => self.joined.insert(user, circles[..].into()),
        };
        circles.len()
    }

    fn note_emptiness(&mut self, id: StreamId, state: &State) {
        self.forget_emptiness(id);
        if state.roster.is_empty() || state.kept_for().is_some() {
            let closing = state.settings.closed.filter(|_| state.roster.is_empty());
            self.deserted.insert(id, closing);
            self.closed.extend(closing.map(|Closing { user, time }| (user, time, id)));
        }
    }

    fn forget_emptiness(&mut self, id: StreamId) {
        // Even a removal that finds nothing copies the nodes that a view shares.
        if self.deserted.contains_key(&id)
            && let Some(Closing { user, time }) = self.deserted.remove(&id).flatten()
        {
            self.closed.remove(&(user, time, id));
        }
    }

    /// Forgets all the circles of a user who is about to be removed from each, in one step.
    pub fn take(&mut self, user: &PublicKey) -> Arc<[StreamId]> {
        #[cfg(feature = "planted")]
        assert!(!crate::planted::has(crate::planted::Fault::PanicInRemoval), "a planted fault");
        self.joined.remove(user).unwrap_or_default()
    }

    /// Forgets an empty or dormant circle.
    pub fn remove(&mut self, id: StreamId, state: &State) {
        self.forget_emptiness(id);
        if let Some(user) = state.kept_for() {
            self.place(id, user, false);
        }
        for user in offered(state) {
            self.offers.remove(&(user, id));
        }
    }
}
