//! How many requests one trunk has under way. The rest wait here, or are refused at once.
//!
//! Each group has places for each class of request. The authority gives credit for them with its
//! answers: one that had to wait there comes with its word that it is overloaded, and takes places
//! away, and any other adds some. So a home keeps its turns at the authority in use, however far or
//! slow that is, and a crowd waits at its homes.

use std::collections::BTreeMap;
use std::time::Duration;

use guildhall_flow::{Flow, Room, Scheduler};
use guildhall_protocol::{GroupId, Overload, PublicKey};
use guildhall_trunk::Class;
use parking_lot::Mutex;
use tokio::time::Instant;

/// What a request costs. Credit comes in parts of that.
const COST: usize = 8;
/// Of one group and class.
const PLACES: std::ops::RangeInclusive<usize> = 8 * COST..=4096 * COST;
const LIVE: Room = Room { places: 1024 * COST, waiting_max: 1 << 15, waiting_per_key_max: 1024 };
/// Of all groups. That leaves room for pings among the 8,192 calls that an authority allows on a connection.
const LIVE_PLACES: usize = 7168 * COST;
const HISTORY: Room = Room { places: 128 * COST, ..LIVE };
/// Orders to hand off, which may take hours.
const ORDERS: Room = Room { places: 256 * COST, waiting_per_key_max: LIVE.waiting_max, ..LIVE };
/// An answer that took longer has waited somewhere, and earns no place.
const PROMPT: Duration = Duration::from_secs(2);
/// How long the authority's word is passed on. Its readers then still find it fresh.
const WORD_KEPT: Duration = Duration::from_secs(Overload::TERM_S as u64 - 2);

/// A group, and the number of a class.
type Lane = (Option<GroupId>, u8);

/// A request's place on its trunk.
pub(crate) type Place = guildhall_flow::Place<Lane, PublicKey>;

/// See the module.
pub(crate) struct Credit {
    live: Scheduler<Lane, PublicKey>,
    history: Scheduler<Lane, PublicKey>,
    orders: Scheduler<Lane, PublicKey>,
    /// Unverified, each with when it came.
    words: Mutex<BTreeMap<GroupId, (Instant, Overload)>>,
}

impl Default for Credit {
    fn default() -> Self {
        Self {
            live: Scheduler::new(LIVE_PLACES, LIVE),
            history: Scheduler::new(HISTORY.places, HISTORY),
            orders: Scheduler::new(ORDERS.places, ORDERS),
            words: Mutex::default(),
        }
    }
}

impl Credit {
    /// Waits for a place. `None`, at once, if that would take too long.
    pub async fn take(&self, class: Class, group: Option<GroupId>) -> Option<Place> {
        let (scheduler, number, weight) = match class {
            Class::Join(_) => (&self.live, 0, 8),
            Class::Write(_) => (&self.live, 1, 8),
            Class::Resume(_) => (&self.live, 2, 2),
            Class::Check(_) => (&self.live, 3, 1),
            Class::History(_) => (&self.history, 0, 1),
            Class::Control => (&self.orders, 0, 1),
        };
        let lane = Flow { class: (number, weight), key: (group, number), weight: 1 };
        scheduler.take_in(lane, || Flow::of(class.user()), COST as u32).await
    }

    /// The authority's word that `group` is overloaded, if it has come lately.
    pub fn overload(&self, group: GroupId) -> Option<Overload> {
        self.words.lock().get(&group).filter(|(came, _)| came.elapsed() < WORD_KEPT).map(|it| it.1)
    }

    pub fn keep(&self, group: GroupId, word: Overload) {
        let mut words = self.words.lock();
        // A sibling repeats a word for as long as it keeps it.
        if words.get(&group).is_none_or(|(_, kept)| kept.time != word.time) {
            words.retain(|_, (came, _)| came.elapsed() < 2 * WORD_KEPT);
            words.insert(group, (Instant::now(), word));
        }
    }

    /// Takes the credit of an answer that `took` so long, and `has_waited` at the authority or not.
    pub fn settle(
        &self,
        (place, class, group): (&Place, Class, GroupId),
        took: Duration,
        has_waited: bool,
    ) {
        if matches!(class, Class::History(_) | Class::Control) {
            return;
        }
        // The places double in each round trip, or grow by an eighth near the authority's limit.
        let gain = if self.overload(group).is_some() { COST / 8 } else { COST };
        place.own.note_stay(took);
        place.own.resize(|places, taken| {
            let places = match has_waited {
                true => places - COST / 4,
                false if took < PROMPT && taken > places / 2 => places + gain,
                false => places,
            };
            places.clamp(*PLACES.start(), *PLACES.end())
        });
    }
}
