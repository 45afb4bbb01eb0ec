//! What is known of the way to one peer, and the time limits that follow from it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use guildhall_flow::{Rtt, WAIT_LIMIT};
use guildhall_host::NetError;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::gauge::Gauge;

/// A caller who was turned away is to be in within the limit of when there is room. A fifth is left for the try.
const STAY_AWAY: Duration = Duration::from_secs(WAIT_LIMIT.as_secs() * 4 / 5);

/// A limit allows for this many of the estimator's timeouts, so a packet may be lost three times.
pub(crate) const TIMEOUTS: u32 = 4;
/// A peer cannot stretch a limit past this by answering ever more slowly.
const STRETCHED_MAX: Duration = Duration::from_secs(60);

/// Shared by the connections to one address. It is fed by handshakes and pings.
#[derive(Clone, Default)]
pub(crate) struct Path(Arc<Shared>);

#[derive(Default)]
struct Shared {
    rtt: Mutex<Rtt>,
    /// The last time that a connection took to open, and the shortest.
    connected_in: Mutex<Option<(Duration, Duration)>>,
    gauges: Mutex<Vec<Weak<Gauge>>>,
    progress: Arc<AtomicU64>,
    turned_away: Mutex<Option<Instant>>,
    failure: Mutex<Option<(NetError, Instant)>>,
}

impl Path {
    pub fn sample(&self, took: Duration) {
        self.0.rtt.lock().sample(took);
    }

    /// A TCP connection `took` so long to open, which is one round trip and no work of the peer.
    pub fn connected(&self, took: Duration) {
        let known = &mut *self.0.connected_in.lock();
        *known = Some((took, known.map_or(took, |(_, shortest)| took.min(shortest))));
        self.sample(took);
    }

    /// A handshake `took` so long. Unlike a connection, it shows that the peer's process runs.
    pub fn shook_hands(&self, took: Duration) {
        self.sample(took);
        self.heard();
    }

    /// The peer's process has given a sign of life.
    pub fn heard(&self) {
        self.0.progress.fetch_add(1, Ordering::Relaxed);
    }

    /// The peer has too many callers.
    pub fn turned_away(&self) {
        *self.0.turned_away.lock() = Some(Instant::now());
    }

    /// A crowd that dialled again at once would leave the peer no time for anything else.
    pub async fn until_welcome(&self) {
        let turned_away = *self.0.turned_away.lock();
        if let Some(at) = turned_away {
            sleep_until(at + STAY_AWAY).await;
        }
    }

    /// A connection has opened, or failed to. Returns whether the one before ended otherwise.
    pub fn note_outcome(&self, error: Option<&NetError>) -> bool {
        let failure = error.map(|error| (error.clone(), Instant::now()));
        std::mem::replace(&mut *self.0.failure.lock(), failure).map(|it| it.0).as_ref() != error
    }

    /// Why the last connection did not open, and when.
    pub fn failure(&self) -> Option<(NetError, Instant)> {
        self.0.failure.lock().clone()
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.0.connected_in.lock().map(|(last, _)| last)
    }

    /// The round trip without any queue, as far as is known.
    pub fn shortest_round_trip(&self) -> Duration {
        self.0.connected_in.lock().map_or(Duration::ZERO, |(_, shortest)| shortest)
    }

    /// How long to wait for one round trip: at least `floor`.
    pub fn limit(&self, floor: Duration) -> Duration {
        let rtt = *self.0.rtt.lock();
        if rtt.is_unknown() {
            floor
        } else {
            (rtt.timeout() * TIMEOUTS).min(STRETCHED_MAX).max(floor)
        }
    }

    /// How long the peer's host may take to acknowledge a packet.
    pub fn timeout(&self) -> Duration {
        self.0.rtt.lock().timeout()
    }

    /// Long enough for a connection's rate to show: about four round trips of a long path.
    pub fn period(&self) -> Duration {
        2 * self.timeout()
    }

    /// For a new connection on this path.
    pub fn new_gauge(&self) -> Arc<Gauge> {
        let (gauge, mut all) =
            (Arc::new(Gauge::new(self.0.progress.clone())), self.0.gauges.lock());
        all.retain(|gauge| gauge.strong_count() > 0);
        all.push(Arc::downgrade(&gauge));
        gauge
    }

    /// See [`guildhall_host::Net::progress`].
    pub fn progress(&self) -> u64 {
        for gauge in self.0.gauges.lock().iter().filter_map(Weak::upgrade) {
            gauge.count_acknowledged();
        }
        self.counted_progress()
    }

    /// As [`Self::progress`], but for uploads only as far as it has been looked at.
    pub fn counted_progress(&self) -> u64 {
        self.0.progress.load(Ordering::Relaxed)
    }

    pub fn is_unused(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_caller_who_was_turned_away_has_a_second_left_to_be_in_within_five() {
        let (path, began) = (Path::default(), Instant::now());
        path.turned_away();
        path.until_welcome().await;
        assert_eq!(began.elapsed(), Duration::from_secs(4));
    }

    #[test]
    fn limits_stretch_on_a_slow_path_only() {
        let limit_s = |ms| {
            let path = Path::default();
            (0..200).for_each(|_| path.sample(Duration::from_millis(ms)));
            path.limit(Duration::from_secs(3)).as_secs()
        };
        assert_eq!([0, 80, 2950, 100_000].map(limit_s), [3, 3, 12, 60]);
    }
}
