//! Lengthens a replica's waits while its own timers run late, or its peers are slow to reach.
//!
//! On a machine that is short of processor time, or whose link is full, a leader is late without
//! being lost. Replacing it, and turning callers away meanwhile, would add to the load and make
//! the next one late too.

use std::collections::VecDeque;
use std::time::Duration;

use guildhall_flow::WAIT_LIMIT;

/// Timers that are usually this late leave the waits as they are. Twice as late doubles them.
const LATENESS_FREE: Duration = Duration::from_millis(25);
/// The same for round trips.
const ROUND_TRIP_FREE: Duration = Duration::from_millis(100);
const STRETCH_MAX: f64 = 12.0;
/// The inverse of one timer's weight in the average.
const SPAN: u32 = 8;
/// A queue that has been seen counts for so many more round trips, about 5 s. Load that gives way to
/// it comes back, and must not be turned away.
const TRIPS_KEPT: usize = 20;
/// A call and its answer wait for a processor about so many times.
const WAKINGS: u32 = 4;
/// A full link also loses packets, and one that is lost a few times takes so many round trips.
const TRIPS_PER_LOSS: u32 = 20;

/// How long the log's calls wait in the network's queues, where all of the replica's packets do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Queueing {
    /// In the last few round trips.
    pub now: Duration,
    /// The longest in the last few seconds.
    pub lately: Duration,
}

#[derive(Default)]
pub struct Delays {
    /// A moving average of how late the timers were.
    lateness: Duration,
    /// To the nearer peer. Zero unless calls have been slow.
    round_trip: Duration,
    /// The last few of those.
    trips: VecDeque<Duration>,
    /// The quickest call ever, which is what distance alone costs.
    quickest: Option<Duration>,
}

impl Delays {
    /// One pause, however long, counts for no more than [`LATENESS_FREE`].
    pub fn note_timer(&mut self, lateness: Duration) {
        let lateness = lateness.min(self.lateness.max(LATENESS_FREE) * SPAN);
        let average = (self.lateness * (SPAN - 1) + lateness) / SPAN;
        self.lateness = average.min(LATENESS_FREE.mul_f64(STRETCH_MAX));
    }

    /// Notes an answered call that waited for no disk. Says whether it was slow.
    pub fn note_call(&mut self, took: Duration) -> bool {
        let quickest = self.quickest.map_or(took, |quickest| quickest.min(took));
        self.quickest = Some(quickest);
        took > (quickest + LATENESS_FREE).min(ROUND_TRIP_FREE)
    }

    /// One pause counts for no more than [`ROUND_TRIP_FREE`]. Says whether trips are slow, or lately were.
    pub fn note_round_trip(&mut self, took: Duration) -> bool {
        self.round_trip =
            took.clamp(self.round_trip * 3 / 4, self.round_trip * 2 + ROUND_TRIP_FREE);
        self.trips.truncate(TRIPS_KEPT - 1);
        self.trips.push_front(self.round_trip);
        self.queueing().now > LATENESS_FREE || self.longest_trip().max(took) > ROUND_TRIP_FREE
    }

    fn longest_trip(&self) -> Duration {
        self.trips.iter().max().copied().unwrap_or_default()
    }

    pub fn queueing(&self) -> Queueing {
        let unqueued = self.distance() + self.lateness * WAKINGS;
        let [now, lately] =
            [self.round_trip, self.longest_trip()].map(|trip| trip.saturating_sub(unqueued));
        Queueing { now, lately }
    }

    /// How long a replica that hears no leader keeps its callers waiting. On a full link they would
    /// find no other replica better, and each one that is turned away comes back as more packets.
    pub fn patience(&self, calm: Duration) -> Duration {
        let queued = self.queueing().lately.saturating_sub(ROUND_TRIP_FREE);
        self.stretch(calm).max((calm + queued * TRIPS_PER_LOSS).min(WAIT_LIMIT))
    }

    /// What a call takes with no queue in its way.
    pub fn distance(&self) -> Duration {
        self.quickest.unwrap_or_default()
    }

    /// What a call takes now, by distance or by queues.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.max(self.distance())
    }

    pub fn forget_round_trip(&mut self) {
        (self.round_trip, self.trips) = Default::default();
    }

    pub fn is_late(&self) -> bool {
        self.lateness > LATENESS_FREE
    }

    /// How long work or packets are waiting in queues.
    pub fn lag(&self) -> Duration {
        self.round_trip.saturating_sub(self.distance()).max(self.lateness)
    }

    pub fn stretch(&self, wait: Duration) -> Duration {
        let by_network = self.round_trip.div_duration_f64(ROUND_TRIP_FREE);
        self.stretch_by_timers(wait).max(wait.mul_f64(by_network.min(STRETCH_MAX)))
    }

    pub fn stretch_by_timers(&self, wait: Duration) -> Duration {
        wait.mul_f64(self.lateness.div_duration_f64(LATENESS_FREE).clamp(1.0, STRETCH_MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_millis(100);

    #[test]
    fn one_pause_stretches_nothing_and_lasting_lateness_only_so_far_and_so_long() {
        let mut delays = Delays::default();
        delays.note_timer(Duration::from_secs(60));
        assert_eq!(delays.stretch(WAIT), WAIT);
        (0..20).for_each(|_| delays.note_timer(Duration::from_secs(60)));
        assert_eq!(delays.stretch(WAIT).as_millis(), 1200);
        (0..20).for_each(|_| delays.note_timer(Duration::ZERO));
        assert_eq!(delays.stretch(WAIT), WAIT);
    }

    #[test]
    fn one_slow_round_trip_stretches_nothing_and_distance_is_no_lag() {
        let (mut delays, distance) = (Delays::default(), Duration::from_millis(40));
        assert!(!delays.note_call(distance));
        assert!(!delays.note_round_trip(distance));
        assert_eq!(delays.lag(), Duration::ZERO);
        delays.forget_round_trip();
        assert!(delays.note_round_trip(Duration::from_secs(3)));
        assert_eq!(delays.stretch(WAIT), WAIT);
        (0..5).for_each(|_| _ = delays.note_round_trip(Duration::from_millis(500)));
        assert_eq!((delays.stretch(WAIT).as_millis(), delays.lag().as_millis()), (500, 460));
    }

    /// K2184.
    #[test]
    fn a_queue_is_remembered_for_a_while_and_late_timers_are_none() {
        let (mut delays, ms) = (Delays::default(), Duration::from_millis);
        delays.note_call(Duration::ZERO);
        (0..3).for_each(|_| _ = delays.note_round_trip(ms(200)));
        assert!((0..15).all(|_| delays.note_round_trip(Duration::ZERO)));
        assert!(delays.queueing().now < ms(5));
        assert_eq!((delays.queueing().lately, delays.patience(WAIT)), (ms(200), ms(2100)));
        (0..50).for_each(|_| delays.note_timer(ms(60)));
        assert_eq!(delays.queueing(), Queueing::default());
        assert!(!(0..10).all(|_| delays.note_round_trip(Duration::ZERO)));
    }

    #[test]
    fn trips_are_slow_even_if_none_was_ever_quicker() {
        let (mut delays, distance) = (Delays::default(), Duration::from_millis(300));
        assert!(delays.note_call(distance));
        assert!((0..3).all(|_| delays.note_round_trip(distance)));
        assert_eq!(delays.stretch(WAIT).as_millis(), 300);
    }
}
