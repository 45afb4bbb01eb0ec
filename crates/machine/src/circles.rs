//! Each user's circles and offers. They follow from the circles' states, and are never stored.

use std::collections::BTreeSet;
use std::ops::Bound;

use guildhall_protocol::limits::{CIRCLES_MAX, DEADLINE_S_MAX};
use guildhall_protocol::{
    Closing, Invite, JOB_ROWS, MapValue, MerkleMap, PublicKey, Share, State, StreamId, Time,
    pack_number, unpack_number,
};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::parallel;

const LAST: StreamId = StreamId([0xff; 32]);

/// The numbers of one user's circles, in order, and never none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Numbers(Vec<u64>);

impl MapValue for Numbers {
    const IS_HASHED: bool = false;

    fn pack(&self, bytes: &mut Vec<u8>) {
        self.0.iter().for_each(|number| pack_number(bytes, *number));
    }

    fn unpack(mut bytes: &[u8]) -> Self {
        let mut numbers = Vec::with_capacity(bytes.len() + 1);
        while !bytes.is_empty() {
            numbers.push(unpack_number(&mut bytes));
        }
        Self(numbers)
    }
}

#[derive(Clone, Default)]
pub struct Circles {
    joined: MerkleMap<Numbers>,
    /// A number is shorter than an id. Each replica gives its own, and none twice.
    numbers: OrdMap<StreamId, u64>,
    ids: OrdMap<u64, StreamId>,
    next_number: u64,
    /// Live or not.
    offers: OrdSet<(PublicKey, StreamId)>,
    /// Closed circles, by their last member and when they went.
    closed: OrdSet<(PublicKey, Time, StreamId)>,
    /// Those with no member, or none but the one in whose name they were closed. One that was
    /// emptied in format 1 is not closed.
    deserted: OrdMap<StreamId, Option<Closing>>,
}

/// By ids, so that replicas can be compared.
impl std::fmt::Debug for Circles {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { offers, closed, deserted, joined: _, numbers: _, ids: _, next_number: _ } = self;
        let id = |number| self.ids.get(&number);
        let own = |(user, Numbers(own))| (user, BTreeSet::from_iter(own.into_iter().map(id)));
        (Vec::from_iter(self.joined.iter().map(own)), offers, closed, deserted).fmt(formatter)
    }
}

fn offered(state: &State) -> impl Iterator<Item = PublicKey> {
    state.invites.iter().filter(|(_, invite)| invite.is_offer()).map(|(user, _)| user)
}

fn set<T: Ord + Clone>(set: &mut OrdSet<T>, item: T, is_in: bool) {
    // Even a change that does nothing copies the nodes that a view shares.
    if set.contains(&item) != is_in {
        let _ = if is_in { set.insert(item) } else { set.remove(&item) };
    }
}

impl Circles {
    pub fn new<'a>(circles: impl Iterator<Item = (StreamId, &'a State)>) -> Self {
        let (mut index, mut rosters) = (Self::default(), Vec::new());
        for (id, state) in circles {
            rosters.push((index.number(id), &state.roster));
            index.offers.extend(offered(state).map(|user| (user, id)));
            index.note_emptiness(id, state);
        }
        let build = |share: &Share| {
            let mut places = Vec::new();
            for (number, roster) in &rosters {
                places.extend(roster.keys_in(*share).map(|user| (user, *number)));
            }
            places.sort_unstable();
            let own =
                |own: &[(PublicKey, u64)]| (own[0].0, Numbers(own.iter().map(|it| it.1).collect()));
            MerkleMap::from_iter(places.chunk_by(|one, other| one.0 == other.0).map(own))
        };
        let rows: usize = rosters.iter().map(|(_, roster)| roster.len() as usize).sum();
        // Each share visits every circle.
        let count = parallel::shares(rows).len().min(rows / (4 * rosters.len().max(1)));
        let shares = parallel::map(rows, &Share::all(count), build);
        shares.into_iter().for_each(|share| index.joined.merge(share));
        index
    }

    fn number(&mut self, id: StreamId) -> u64 {
        self.numbers.get(&id).copied().unwrap_or_else(|| {
            self.next_number += 1;
            self.numbers.insert(id, self.next_number);
            self.ids.insert(self.next_number, id);
            self.next_number
        })
    }

    /// Everyone who is in a circle.
    pub fn users(&self) -> impl Iterator<Item = PublicKey> {
        self.joined.iter().map(|(user, _)| user)
    }

    pub fn users_in(&self, share: Share) -> impl Iterator<Item = PublicKey> {
        self.joined.keys_in(share)
    }

    pub fn user_count(&self) -> u64 {
        self.joined.len()
    }

    /// The memory that the users' lists take.
    pub fn map_bytes(&self) -> u64 {
        self.joined.bytes()
    }

    fn numbers_of(&self, user: &PublicKey) -> Vec<u64> {
        self.joined.get(user).unwrap_or_default().0
    }

    /// In order.
    pub fn of(&self, user: &PublicKey) -> Vec<StreamId> {
        let mut circles =
            Vec::from_iter(self.numbers_of(user).iter().filter_map(|it| self.ids.get(it).copied()));
        circles.sort_unstable();
        circles
    }

    pub fn has(&self, user: &PublicKey, circle: &StreamId) -> bool {
        self.numbers.get(circle).is_some_and(|it| self.numbers_of(user).binary_search(it).is_ok())
    }

    pub fn has_any(&self, user: &PublicKey) -> bool {
        self.joined.contains(user)
    }

    /// See [`MerkleMap::warm_inserts`].
    pub fn warm<'a>(&'a self, users: impl Iterator<Item = &'a PublicKey>) {
        MerkleMap::warm_inserts(users.map(|user| (&self.joined, user)));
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
        self.numbers_of(&user).len() + self.closed_by(user, now).count() < CIRCLES_MAX
    }

    /// Follows a commit in the circle `id` that may have changed the place of `user` there. Returns
    /// how many circles they are in.
    pub fn update(&mut self, id: StreamId, state: &State, user: PublicKey) -> usize {
        let has_offer = state.invites.get(&user).is_some_and(|it| it.is_offer());
        set(&mut self.offers, (user, id), has_offer);
        self.note_emptiness(id, state);
        self.place(id, user, state.roster.contains(&user))
    }

    /// Follows all but the roster of the circle `id`, whose invites were `old` before some commits.
    pub fn follow(&mut self, id: StreamId, state: &State, old: &MerkleMap<Invite>) {
        for (user, invite) in state.invites.changes_from(old) {
            set(&mut self.offers, (user, id), invite.is_some_and(|it| it.is_offer()));
        }
        self.note_emptiness(id, state);
    }

    /// Notes whether `user` is in the circle `id`. Returns how many circles they are in.
    pub fn place(&mut self, id: StreamId, user: PublicKey, is_in: bool) -> usize {
        let mut numbers = self.numbers_of(&user);
        let number = if is_in { Some(self.number(id)) } else { self.numbers.get(&id).copied() };
        match number.map(|it| (it, numbers.binary_search(&it), is_in)) {
            Some((number, Err(at), true)) => numbers.insert(at, number),
            Some((_, Ok(at), false)) => _ = numbers.remove(at),
            _ => return numbers.len(),
        }
        let count = numbers.len();
        match count {
            0 => self.joined.remove(&user),
            _ => self.joined.insert(user, Numbers(numbers)),
        }
        count
    }

    /// The same for each of `places` in turn.
    pub fn place_all(&mut self, id: StreamId, places: &[(PublicKey, bool)]) -> Vec<usize> {
        let mut counts = Vec::with_capacity(places.len());
        for some in places.chunks(JOB_ROWS / 2) {
            self.warm(some.iter().map(|(user, _)| user));
            counts.extend(some.iter().map(|(user, is_in)| self.place(id, *user, *is_in)));
        }
        counts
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
    pub fn take(&mut self, user: &PublicKey) -> Vec<StreamId> {
        #[cfg(feature = "planted")]
        assert!(!crate::planted::has(crate::planted::Fault::PanicInRemoval), "a planted fault");
        let circles = self.of(user);
        if !circles.is_empty() {
            self.joined.remove(user);
        }
        circles
    }

    /// Forgets an empty or dormant circle.
    pub fn remove(&mut self, id: StreamId, state: &State) {
        self.forget_emptiness(id);
        if let Some(user) = state.kept_for() {
            self.place(id, user, false);
        }
        self.numbers.remove(&id).and_then(|number| self.ids.remove(&number));
        for user in offered(state) {
            self.offers.remove(&(user, id));
        }
    }
}
