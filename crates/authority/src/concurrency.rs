//! How many of a group's opens a replica works on at once. No I/O and no clock.
//!
//! Slow disks and far replicas need many. But once the processors are what is short, more only wait
//! inside, where they take no turns, and other groups' requests wait among them. So a group loses places
//! while the processors are busy and its opens take far longer than they do with few under way.
//!
//! On a full link they wait in its queue instead, and the log's calls among them. So a group loses
//! places while those do, far below what the processors would leave it.

use std::time::Duration;

use guildhall_replica::{LINK_FULL, Queueing};

/// What an open costs. Places come and go in parts of that.
pub(crate) const COST: usize = 8;
pub(crate) const PLACES_MAX: usize = 512 * COST;
/// With fewer, joins would wait behind returns whenever tails keep the processors busy.
const PLACES_MIN: usize = 96 * COST;
/// Opens may not be what fills a link, so that number falls only as its queue grows, and no further than this.
const PLACES_MIN_ON_FULL_LINK: usize = 16 * COST;
/// Where an open takes longer even among few, only large batches make up for that, and none is late.
const SLOW: Duration = Duration::from_millis(25);
/// With no more under way at the replica, an open takes as long as it must.
const FEW: usize = 8;
/// An open is late once it takes so many times that long. Batches are cheaper, so a lower factor would
/// cost throughput.
const LATE_FACTOR: u32 = 8;
/// None is late sooner than this.
const LATE_MIN: Duration = Duration::from_millis(50);
/// The processors are busy if a signature waits so long for its check.
const BUSY: Duration = Duration::from_millis(2);

/// See the module.
#[derive(Default)]
pub struct Concurrency {
    under_way: usize,
    /// How long an open takes with few under way: one that only reads, and a join.
    least: [Duration; 2],
}

/// An open that has been answered.
#[derive(Clone, Copy)]
pub(crate) struct Answered {
    pub is_join: bool,
    /// What [`Concurrency::begin`] said of it.
    pub was_among_few: bool,
    pub took: Duration,
    /// How long signatures wait now.
    pub lag: Duration,
    pub link: Queueing,
}

impl Concurrency {
    /// Counts an open until [`Self::end`]. Returns whether few are under way.
    pub(crate) fn begin(&mut self) -> bool {
        self.under_way += 1;
        self.under_way <= FEW
    }

    pub(crate) fn end(&mut self) {
        self.under_way -= 1;
    }

    /// The places that its group is to have, where it has `places`, of which so many are `taken`.
    pub(crate) fn places(&mut self, open: Answered, places: usize, taken: usize) -> usize {
        let least = &mut self.least[usize::from(open.is_join)];
        let is_late = *least < SLOW && open.took > LATE_MIN.max(*least * LATE_FACTOR);
        if open.was_among_few && self.under_way <= FEW {
            *least = (*least * 15 + open.took) / 16;
        }
        if open.link.lately > LINK_FULL {
            let places = match open.link.now > LINK_FULL {
                true => places.min(taken).saturating_sub(COST / 4),
                false => places + COST / 8,
            };
            let least = PLACES_MIN as f64 * LINK_FULL.div_duration_f64(open.link.lately);
            return places.clamp(PLACES_MIN_ON_FULL_LINK.max(least as usize), PLACES_MAX);
        }
        let places = match (open.lag > BUSY, is_late) {
            // A group that has few under way is not the cause, and must be ready for a burst of its own.
            (true, true) if taken >= PLACES_MIN => places.min(2 * taken) - COST / 2,
            (true, _) => places + COST / 8,
            (false, _) => places + COST,
        };
        places.clamp(PLACES_MIN, PLACES_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The opens that come to be under way in a rush, if each waits for `disk_ms` and the processors can
    /// do so many `per_s`. The disk was quick before.
    fn under_way(disk_ms: u64, per_s: u32) -> usize {
        let least = [Duration::from_millis(5); 2];
        let (mut limit, mut places) = (Concurrency { under_way: 0, least }, PLACES_MAX);
        for _ in 0..50_000 {
            limit.under_way = places / COST - 1;
            let (was_among_few, disk) = (limit.begin(), Duration::from_millis(disk_ms));
            let took = disk.max(Duration::from_secs(limit.under_way as u64) / per_s);
            let (lag, link) = ((took - disk) / 4, Queueing::default());
            let open = Answered { is_join: true, was_among_few, took, lag, link };
            places = limit.places(open, places, places);
        }
        places / COST
    }

    #[test]
    fn busy_processors_get_a_short_queue_and_slow_disks_all_that_they_need() {
        assert!((96..100).contains(&under_way(5, 1000)));
        assert!((350..=512).contains(&under_way(350, 1000)));
        assert_eq!(under_way(350, 10_000), 512);
    }
}
