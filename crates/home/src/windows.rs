//! How many requests one trunk has under way. The rest wait here, where users take turns.
//!
//! A window holds a rate's worth of the path's least round trip, and a little more. So a far
//! authority is offered as much as a near one, and neither is given a long queue.

use std::time::Duration;

use guildhall_flow::{Flow, Room, Turn, Turns};
use guildhall_protocol::PublicKey;
use guildhall_trunk::Class;
use parking_lot::Mutex;

/// Joins and writes: so many a second, which may each spend so long at the authority.
const LIVE: (u32, Duration) = (12_800, Duration::from_millis(40));
/// Members who come back. They wait for no disk, and a wave of them must leave no queue for joins to
/// wait behind.
const RESUMES: (u32, Duration) = (6_400, Duration::from_millis(10));
/// No window grows past this. Together they then leave room for pings among the 8,192 calls that an
/// authority allows on one connection.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(300);
/// Each of those two windows has so many parts, and a request takes its share of them.
const PARTS: u32 = 1 << 24;
const HISTORY_WINDOW: usize = 128;
/// Orders to hand off, which may take hours.
const ORDERS_WINDOW: usize = 256;
/// Requests that wait for a place in one window, and those of one user.
const WAITING_MAX: usize = 1 << 15;
const WAITING_PER_USER_MAX: usize = 1024;

/// The share and weight of writes and checks. They give their places back soon, where a crowd's joins
/// keep theirs while they wait at the authority.
const BRIEF: (u8, u32) = (1, 16);

pub(crate) struct Windows {
    round_trip: Mutex<Duration>,
    live: Turns<PublicKey>,
    resumes: Turns<PublicKey>,
    history: Turns<PublicKey>,
    orders: Turns<PublicKey>,
}

impl Default for Windows {
    fn default() -> Self {
        let room = Room::for_crowds(PARTS as usize, WAITING_MAX, WAITING_PER_USER_MAX);
        Self {
            round_trip: Mutex::default(),
            live: Turns::with_room(room),
            resumes: Turns::with_room(room),
            history: Turns::new(HISTORY_WINDOW, WAITING_MAX, WAITING_PER_USER_MAX),
            orders: Turns::new(ORDERS_WINDOW, WAITING_MAX, WAITING_MAX),
        }
    }
}

impl Windows {
    pub fn set_round_trip(&self, least: Duration) {
        *self.round_trip.lock() = least.min(ROUND_TRIP_MAX);
    }

    /// Waits for a place. `None`, at once, if too many are waiting.
    pub async fn take(&self, class: Class) -> Option<Turn<PublicKey>> {
        let parts = |(per_s, stay): (u32, Duration)| {
            PARTS.div_ceil(((*self.round_trip.lock() + stay) * per_s).as_secs() as u32)
        };
        let flow = Flow::of(class.user());
        let (window, flow, cost) = match class {
            Class::Join(_) => (&self.live, flow, parts(LIVE)),
            Class::Live(_) => (&self.live, Flow { share: BRIEF, ..flow }, parts(LIVE)),
            Class::Resume(_) => (&self.resumes, flow, parts(RESUMES)),
            Class::History(_) => (&self.history, flow, 1),
            Class::Control => (&self.orders, flow, 1),
        };
        window.take_in(|| flow, cost).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn windows_follow_the_round_trip_and_resumes_take_no_place_of_a_join() {
        for (ms, places) in [(0, [64, 512]), (80, [576, 1536]), (9000, [1984, 4351])] {
            let windows = Windows::default();
            windows.set_round_trip(Duration::from_millis(ms));
            let fill = |class| std::iter::from_fn(|| windows.take(class).now_or_never()).collect();
            let taken: [Vec<_>; 2] =
                [Class::Resume, Class::Join].map(|it| fill(it(PublicKey::ZERO)));
            assert_eq!(taken.map(|turns| turns.len()), places);
        }
    }
}
