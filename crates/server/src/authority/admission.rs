//! Limits on work in progress. A request over one is refused before anything is done for it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use guildhall_protocol::limits::READS_MAX;
use guildhall_protocol::{Problem, PublicKey, StreamId};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::line::{Line, WAIT_WITHOUT_PLACE};
use crate::answer::{Answer, Early};

/// Pieces of one copy. More than twice what a source sends, since those that it has given up on
/// may still be here.
pub const COPY_PIECES_MAX: usize = 64;
/// A snapshot of this size or more is large, and counts once for each such part that it begins.
pub const SNAPSHOT_PART_BYTES: usize = 256 << 10;

/// What a limit counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Load {
    /// Joins and snapshots of one group, by its group-wide stream.
    Opens(StreamId),
    /// Entries for one stream. No stream's limit counts another's entries.
    Entries(StreamId),
    /// One reader's pages.
    Pages(PublicKey),
    /// Pages whose signature is not checked yet, or that wait for a history thread.
    History,
    /// Everything else that has a signature to check.
    Errands,
    /// All entries and opens. It guards memory, far above what any one stream may hold.
    Replica,
    /// Pieces of one group's incoming copy, by its group-wide stream.
    Copy(StreamId),
    /// Pieces of all the copies that one server is sending.
    Copies(PublicKey),
    /// Parts of one reader's large snapshots that have not been sent yet.
    ReaderSnapshots(PublicKey),
    /// The same, of all readers.
    Snapshots,
}

impl Load {
    /// What one part of a large snapshot for `reader` counts against.
    pub fn of_snapshots(reader: PublicKey) -> [Self; 2] {
        [Self::ReaderSnapshots(reader), Self::Snapshots]
    }

    fn refusals(self) -> metrics::Counter {
        metrics::counter!("guildhall_limit_refusals_total", "limit" => self.limit().0)
    }

    /// The name that an operator sees, the limit, and how long a refused caller should wait.
    fn limit(self) -> (&'static str, usize, u32) {
        match self {
            // Small enough that those who are taken are answered before they ask a second replica.
            // Each caller's wait comes from the line.
            Self::Opens(_) => ("opens_per_group", 512, 0),
            Self::Entries(_) => ("entries_per_stream", 4096, 200),
            Self::Pages(_) => ("pages_per_reader", READS_MAX, 20),
            Self::History => ("history_queue", 1024, 100),
            Self::Errands => ("errands", 4096, 500),
            Self::Replica => ("replica_in_flight", 1 << 16, 1000),
            Self::Copy(_) => ("pieces_per_copy", COPY_PIECES_MAX, 100),
            Self::Copies(_) => ("pieces_per_source", 1024, 100),
            Self::ReaderSnapshots(_) => {
                ("snapshot_bytes_per_reader", (24 << 20) / SNAPSHOT_PART_BYTES, 500)
            }
            Self::Snapshots => ("snapshot_bytes", (256 << 20) / SNAPSHOT_PART_BYTES, 500),
        }
    }
}

#[derive(Default)]
struct Counts {
    in_flight: HashMap<Load, usize>,
    lines: BTreeMap<StreamId, Line>,
    fired: BTreeMap<&'static str, u64>,
}

enum Turn {
    Now,
    After(Duration),
    NoPlace,
}

impl Counts {
    /// When `user` may open `group`.
    fn turn(&mut self, group: StreamId, user: PublicKey, is_proven: bool) -> Turn {
        let (now, load) = (Instant::now(), Load::Opens(group));
        let (taken, limit) = (self.in_flight.get(&load).copied().unwrap_or(0), load.limit().1);
        self.lines.retain(|_, line| line.has_anyone(now));
        if taken < limit && !self.lines.contains_key(&group) {
            return Turn::Now;
        }
        let line = self.lines.entry(group).or_insert_with(|| Line::new(now));
        // Half is kept for those whose time has come. The other half never stands idle for them.
        if taken < limit / 2 || taken < limit && line.is_due(&user, now) {
            line.served(&user, now);
            return Turn::Now;
        }
        line.wait(user, is_proven, now).map_or(Turn::NoPlace, Turn::After)
    }
}

#[derive(Default)]
pub struct Admission(Arc<Mutex<Counts>>);

/// Counts against some limits until it is dropped.
pub struct Ticket {
    counts: Arc<Mutex<Counts>>,
    loads: Vec<Load>,
}

impl Admission {
    /// Shows each limit's counter at zero, so that a monitor sees its first rise.
    pub fn announce_counters() {
        let (stream, user) = (StreamId::ZERO, PublicKey::ZERO);
        let by_stream = [Load::Opens, Load::Entries, Load::Copy].map(|load| load(stream));
        let by_key = [Load::Pages, Load::Copies, Load::ReaderSnapshots].map(|load| load(user));
        let shared = [Load::History, Load::Errands, Load::Replica, Load::Snapshots];
        for load in by_stream.into_iter().chain(by_key).chain(shared) {
            load.refusals().increment(0);
        }
    }

    /// Admits one unit of each of `loads`, unless any is at its limit.
    pub fn admit(&self, loads: Vec<Load>) -> Answer<Ticket> {
        self.check(&loads)?;
        Ok(self.force(loads))
    }

    /// Refuses if any of `loads` is at its limit.
    pub fn check(&self, loads: &[Load]) -> Answer<()> {
        self.full(loads).first().map_or(Ok(()), |&index| Err(self.refuse(loads[index])))
    }

    /// Admits a join or a snapshot of `group`, or gives `user` a place in its [`Line`].
    /// `has_credential` is asked only if the line is too long for just anyone.
    pub fn admit_open(
        &self,
        group: StreamId,
        user: PublicKey,
        has_credential: impl FnOnce() -> bool,
    ) -> Answer<Ticket> {
        let turn = |is_proven| self.0.lock().turn(group, user, is_proven);
        let turn = match turn(false) {
            Turn::NoPlace if has_credential() => turn(true),
            turn => turn,
        };
        let wait = match turn {
            Turn::Now => {
                self.check(&[Load::Replica])?;
                return Ok(self.force(vec![Load::Opens(group), Load::Replica]));
            }
            Turn::After(wait) => wait,
            Turn::NoPlace => WAIT_WITHOUT_PLACE,
        };
        Err(self.refuse_for(Load::Opens(group), wait.as_micros().div_ceil(1000) as u32))
    }

    /// Counts a large snapshot against its limits until the transport has let go of it.
    pub fn hold_snapshot(&self, reader: PublicKey, frame: Bytes) -> Answer<Bytes> {
        if frame.len() < SNAPSHOT_PART_BYTES {
            return Ok(frame);
        }
        let parts = frame.len().div_ceil(SNAPSHOT_PART_BYTES);
        Ok(self.admit(Load::of_snapshots(reader).repeat(parts))?.attach(frame))
    }

    /// The indices of those of `loads` that are at their limits.
    pub fn full(&self, loads: &[Load]) -> Vec<usize> {
        let counts = self.0.lock();
        let is_full =
            |load: &Load| counts.in_flight.get(load).is_some_and(|&count| count >= load.limit().1);
        (0..loads.len()).filter(|&index| is_full(&loads[index])).collect()
    }

    pub fn in_flight(&self, load: Load) -> usize {
        self.0.lock().in_flight.get(&load).copied().unwrap_or(0)
    }

    pub fn force(&self, loads: Vec<Load>) -> Ticket {
        let mut counts = self.0.lock();
        loads.iter().for_each(|load| *counts.in_flight.entry(*load).or_default() += 1);
        Ticket { counts: self.0.clone(), loads }
    }

    /// Tells the caller when to come back, and the operator which limit fired.
    pub fn refuse(&self, load: Load) -> Early {
        self.refuse_for(load, load.limit().2)
    }

    fn refuse_for(&self, load: Load, retry_after_ms: u32) -> Early {
        *self.0.lock().fired.entry(load.limit().0).or_default() += 1;
        load.refusals().increment(1);
        Problem::Busy { retry_after_ms }.into()
    }

    pub fn fired(&self) -> BTreeMap<String, u64> {
        self.0.lock().fired.iter().map(|(limit, count)| (limit.to_string(), *count)).collect()
    }
}

impl Ticket {
    /// The same bytes, which keep the ticket until the transport has let go of the last of them.
    fn attach(self, bytes: Bytes) -> Bytes {
        struct Counted {
            bytes: Bytes,
            _ticket: Ticket,
        }
        impl AsRef<[u8]> for Counted {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        Bytes::from_owner(Counted { bytes, _ticket: self })
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut counts = self.counts.lock();
        for load in &self.loads {
            match counts.in_flight.get_mut(load) {
                Some(count) if *count > 1 => *count -= 1,
                _ => drop(counts.in_flight.remove(load)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use guildhall_testhost::run;
    use tokio::time::sleep;

    use super::*;

    const GROUP: StreamId = StreamId::ZERO;

    fn user(number: u8) -> PublicKey {
        PublicKey([number; 32])
    }

    fn fill(admission: &Admission) -> Vec<Ticket> {
        std::iter::from_fn(|| admission.admit_open(GROUP, user(0), || true).ok()).collect()
    }

    #[test]
    fn whoever_is_due_goes_before_a_newcomer_and_asking_early_loses_no_place() {
        run(async {
            let admission = Admission::default();
            let mut tickets = fill(&admission);
            assert!(admission.admit_open(GROUP, user(1), || true).is_err());
            tickets.pop();
            sleep(Duration::from_millis(90)).await;
            assert!(admission.admit_open(GROUP, user(1), || true).is_err());
            sleep(Duration::from_millis(20)).await;
            assert!(admission.admit_open(GROUP, user(2), || true).is_err());
            assert!(admission.admit_open(StreamId([1; 32]), user(2), || true).is_ok());
            assert!(admission.admit_open(GROUP, user(1), || true).is_ok());
        });
    }

    #[test]
    fn places_that_nobody_claims_hold_back_half_of_the_limit_and_then_go() {
        run(async {
            let admission = Admission::default();
            let tickets = fill(&admission);
            assert!(admission.admit_open(GROUP, user(1), || true).is_err());
            let limit = tickets.len();
            drop(tickets);
            assert_eq!(fill(&admission).len(), limit / 2);
            sleep(Duration::from_secs(11)).await;
            assert!(admission.admit_open(GROUP, user(2), || true).is_ok());
            assert!(admission.0.lock().lines.is_empty());
        });
    }
}
