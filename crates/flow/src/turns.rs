//! A number of places, which tasks wait for in a [`FairQueue`].

use std::sync::Arc;
use std::time::Duration;

use futures::channel::oneshot;
use parking_lot::Mutex;

use crate::{FairQueue, Flow, WAIT_LIMIT};

/// The sizes of some [`Turns`].
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// A job starts while any place is free, and takes as many as it costs.
    pub places: usize,
    /// Jobs that may wait in one class,
    pub waiting_max: usize,
    /// and in one flow.
    pub waiting_per_key_max: usize,
}

impl Room {
    /// So many places, for which any number may wait.
    pub const fn of(places: usize) -> Self {
        Self { places, waiting_max: usize::MAX, waiting_per_key_max: usize::MAX }
    }
}

/// A longer stay is an outage, which is waited out, and shows nothing of the pace.
const STAY_MAX: Duration = Duration::from_secs(2);

/// See the module. Clones share the places.
#[derive(Clone)]
pub struct Turns<K: Ord + Clone>(Arc<Mutex<State<K>>>);

struct State<K> {
    room: Room,
    taken: usize,
    /// How long a job has lately kept its places, as far as that is [told](Turn::note_stay).
    stay: Duration,
    queue: FairQueue<K, oneshot::Sender<()>>,
}

/// Places, or a wait for them, until it is dropped.
pub struct Turn<K: Ord + Clone> {
    turns: Turns<K>,
    cost: u32,
    /// Where it waits, unless it is known to have started.
    queued: Option<(Flow<K>, u64)>,
}

impl<K: Ord + Clone> State<K> {
    fn try_start(&mut self, cost: u32) -> bool {
        let has_room = self.taken < self.room.places && self.queue.is_empty();
        self.taken += if has_room { cost as usize } else { 0 };
        has_room
    }

    /// A queue that is longer than its callers' patience would only serve those who have gone.
    fn may_wait(&mut self, flow: &Flow<K>, cost: u32) -> bool {
        let (in_class, in_flow) = self.queue.waiting(flow);
        in_class < self.room.waiting_max
            && in_flow < self.room.waiting_per_key_max
            && self.wait_in(flow, cost) <= WAIT_LIMIT
    }

    /// By Little's law.
    fn wait_in(&mut self, flow: &Flow<K>, cost: u32) -> Duration {
        let ahead = self.queue.ahead_of(flow) * cost as usize;
        self.stay.mul_f64(ahead as f64 / self.room.places.max(1) as f64)
    }

    /// A waiter that is going at this moment finds itself started, and releases its places.
    fn start_waiters(&mut self) {
        while self.taken < self.room.places
            && let Some((cost, waiter)) = self.queue.pop()
        {
            self.taken += cost as usize;
            let _ = waiter.send(());
        }
    }
}

impl<K: Ord + Clone> Turns<K> {
    /// With every place free.
    pub fn new(room: Room) -> Self {
        let (taken, stay, queue) = Default::default();
        Self(Arc::new(Mutex::new(State { room, taken, stay, queue })))
    }

    /// How many wait in `flow`.
    pub fn waiting(&self, flow: &Flow<K>) -> usize {
        self.0.lock().queue.waiting(flow).1
    }

    /// About how long a new job in `flow` would wait, among jobs of that `cost`.
    pub fn wait_in(&self, flow: &Flow<K>, cost: u32) -> Duration {
        self.0.lock().wait_in(flow, cost)
    }

    /// Whether no turn or clone of it is left.
    pub fn is_unused(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }

    /// Waits for a place. `None`, at once, if too many are waiting, or the wait would be over
    /// [`WAIT_LIMIT`]. Safe to cancel.
    pub async fn take(&self, key: K) -> Option<Turn<K>> {
        self.take_in(|| Flow::of(key), 1).await
    }

    /// As [`Self::take`], for `cost` places. `flow` is asked only if the job must wait.
    pub async fn take_in(&self, flow: impl FnOnce() -> Flow<K>, cost: u32) -> Option<Turn<K>> {
        let turn = |queued| Turn { turns: self.clone(), cost, queued };
        if self.0.lock().try_start(cost) {
            return Some(turn(None));
        }
        let (flow, (sender, started)) = (flow(), oneshot::channel());
        let number = {
            let state = &mut *self.0.lock();
            if state.try_start(cost) {
                return Some(turn(None));
            }
            state.may_wait(&flow, cost).then(|| state.queue.push(&flow, cost, sender))?
        };
        let mut turn = turn(Some((flow, number)));
        started.await.ok()?;
        turn.queued = None;
        Some(turn)
    }
}

impl<K: Ord + Clone> Turn<K> {
    /// Says how long the job took. From that a later one is told at once that its wait is too long.
    pub fn note_stay(&self, took: Duration) {
        let stay = &mut self.turns.0.lock().stay;
        *stay = (*stay * 31 + took.min(STAY_MAX)) / 32;
    }

    /// How many places are taken, its own included.
    pub fn taken(&self) -> usize {
        self.turns.0.lock().taken
    }

    /// Whether the places have become so few that the other jobs fill them.
    pub fn is_surplus(&self) -> bool {
        let state = self.turns.0.lock();
        state.taken - self.cost as usize >= state.room.places
    }

    /// Sets the number of places, from how many there are and how many are taken.
    pub fn resize(&self, places: impl FnOnce(usize, usize) -> usize) {
        let state = &mut *self.turns.0.lock();
        state.room.places = places(state.room.places, state.taken);
        state.start_waiters();
    }
}

impl<K: Ord + Clone> Drop for Turn<K> {
    fn drop(&mut self) {
        let state = &mut *self.turns.0.lock();
        let waiter = self.queued.take().and_then(|(flow, it)| state.queue.cancel(&flow, it));
        if waiter.is_none() {
            state.taken -= self.cost as usize;
        }
        state.start_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// How many of `flows` are let wait, when the one place is taken and has been kept so long.
    fn waiters(room: Room, stay: Duration, flows: impl Iterator<Item = Flow<u32>>) -> Vec<bool> {
        let turns = Turns::new(room);
        let first = turns.take(0).now_or_never().flatten().unwrap();
        (0..500).for_each(|_| first.note_stay(stay));
        let mut all = Vec::from_iter(flows.map(|flow| Box::pin(turns.take_in(move || flow, 1))));
        all.iter_mut().map(|it| it.now_or_never().is_none()).collect()
    }

    #[test]
    fn neither_one_key_nor_one_class_can_take_all_the_room_to_wait() {
        let room = Room { places: 1, waiting_max: 3, waiting_per_key_max: 2 };
        let flows = [1, 1, 1, 2, 3].map(Flow::of).into_iter();
        let flows = flows.chain([Flow { class: (1, 1), ..Flow::of(3) }]);
        assert_eq!(waiters(room, Duration::ZERO, flows), [true, true, false, true, false, true]);
    }

    #[test]
    fn a_job_that_would_wait_too_long_is_refused_at_once() {
        let waits = waiters(Room::of(1), WAIT_LIMIT / 50, (0..100).map(Flow::of));
        assert_eq!(waits.iter().position(|waits| !waits), Some(51));
    }

    #[test]
    fn waiters_who_have_gone_hold_neither_a_place_nor_room_to_wait() {
        let turns = Turns::new(Room { places: 1, waiting_max: 2, waiting_per_key_max: 2 });
        let first = turns.take(0).now_or_never().unwrap();
        (0..100_000).for_each(|_| assert!(turns.take(0).now_or_never().is_none()));
        let [mut late, mut last] = [0, 0].map(|key| Box::pin(turns.take(key)));
        assert!((&mut late).now_or_never().is_none() && (&mut last).now_or_never().is_none());
        drop((first, late));
        assert!(last.now_or_never().unwrap().is_some());
        assert!(turns.is_unused());
    }
}
