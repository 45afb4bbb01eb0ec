//! The write-ahead log.
//!
//! A change shows in memory at once, so that entries can be sent while they are being synced. One
//! writer takes the changes to disk in order. It repeats a failed write until it works, so Raft
//! sees a full disk only as a slow one, and nothing behind that write is reported as synced.

mod copies;
mod files;
pub(crate) mod format;
mod members;
mod recover;
mod salvage;
mod seed;
mod segment;
mod slots;
mod tally;
mod unopened;
mod write_times;
mod writer;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use guildhall_flow::RETRY_MAX;
use guildhall_host::{Host, Task, Threads};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep};

pub(crate) use self::files::Files;
use self::format::Record;
use self::recover::{Recovered, recover};
pub use self::salvage::{Salvaged, salvage};
pub use self::seed::{lay_out, seed};
use self::segment::Place;
use self::slots::{Slot, Slots};
pub use self::unopened::{inspect, set_aside};
use self::write_times::WriteTimes;
use crate::entry::{Ballot, Entry, Mark, Position, count_through};
use crate::history::{History, Lineage, Offer};
use crate::membership::{Memberships, Placed};
use crate::time::SavedTime;
use crate::timing::DISK_STALL;
use crate::watermarks::{Watermark, Watermarks};
use crate::{Config, OpenError};

pub struct Wal {
    threads: Arc<dyn Threads>,
    state: Mutex<State>,
    progress: watch::Sender<Progress>,
    memberships: watch::Sender<Memberships>,
    replica: usize,
    work: Notify,
    /// See [`crate::Log::until_disk_lags`].
    pub lags: Notify,
    /// What showed at the start that the files are a copy.
    pub copy_sign: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub trimmed: Option<Position>,
    pub synced: Option<Position>,
    pub last: Option<Position>,
    /// The files were found damaged, and have not been set aside yet.
    pub damaged: bool,
    /// The files bear this replica's stamp: they are not empty, being filled, or another's copy.
    pub is_own: bool,
    /// The files are a copy, of any age, or have gone back. They have not caught up since.
    pub is_copy: bool,
    /// Another process has begun a later generation of this replica.
    pub is_superseded: bool,
    /// The highest that these files can have announced.
    pub watermark: Watermark,
    /// It may not be synced yet, but will be before any later change.
    pub history: Option<History>,
    /// A stranger keeps the replica's gate shut, so the files are left as they are.
    pub is_kept_out: bool,
}

struct State {
    slots: Slots,
    cache_weight_max: usize,
    ballot: Ballot,
    queue: VecDeque<Change>,
    next_ticket: u64,
    writing_since: Option<Instant>,
    write_times: WriteTimes,
    write_error: Option<String>,
    suspension: Option<String>,
    damage: Option<String>,
    /// The records whose reading showed the damage, if that was after the start.
    unread: Vec<Place>,
    is_own: bool,
    is_copy: bool,
    lineage: Lineage,
    is_kept_out: bool,
    replica: usize,
    founding: Placed,
    generation: u32,
    watermarks: Watermarks,
}

enum Change {
    Record(Record, u64),
    /// Runs once all before it is synced.
    Then(Box<dyn FnOnce() + Send>),
    Roll,
    Trim,
    Pin,
    Time(SavedTime),
    /// One that is committed, or the founding one.
    Membership(Placed),
    Lineage {
        lineage: Lineage,
        is_copy: bool,
    },
    /// Reaches the disk with the next index.
    Generation {
        generation: u32,
        is_outdated: bool,
    },
    Claim,
    SetAside,
}

pub struct Opened {
    pub wal: Arc<Wal>,
    pub writer: Task,
    pub time: Option<SavedTime>,
}

impl Wal {
    pub async fn open(
        host: &Host,
        config: &Config,
        checkpoint: &Mark,
        checkpoint_history: Option<History>,
    ) -> Result<Opened, OpenError> {
        let (files, mark) = (Files::new(host, config), checkpoint.clone());
        let Recovered { files, slots, damage } =
            host.threads.blocking(move || recover(files, &mark, checkpoint_history)).await?;
        let memberships = watch::Sender::new(files.memberships(checkpoint, &slots));
        let time = files.time.clone();
        let state = State {
            queue: (slots.trimmed > files.trimmed).then_some(Change::Trim).into_iter().collect(),
            slots,
            cache_weight_max: host.buffer_bytes(slots::CACHE_WEIGHT_MAX) as usize,
            ballot: files.ballot,
            next_ticket: 1,
            writing_since: None,
            write_times: WriteTimes::default(),
            write_error: None,
            suspension: None,
            damage,
            unread: Vec::new(),
            is_own: files.is_own(),
            is_copy: files.is_copy,
            lineage: files.lineage.clone(),
            is_kept_out: false,
            replica: config.replica,
            founding: Placed::founding(files.owner.founders.clone()),
            generation: files.generation,
            watermarks: files.watermarks,
        };
        let wal = Arc::new(Self {
            threads: host.threads.clone(),
            state: Mutex::new(state),
            progress: watch::Sender::default(),
            memberships,
            replica: config.replica,
            work: Notify::new(),
            lags: Notify::new(),
            copy_sign: files.copy_sign,
        });
        wal.change(|_| ());
        let writer = writer::run(wal.clone(), files);
        let writer = Task(host.threads.spawn_log(Box::pin(writer)));
        Ok(Opened { wal, writer, time })
    }

    pub fn progress(&self) -> Progress {
        *self.progress.borrow()
    }

    pub async fn until(&self, holds: impl FnMut(&Progress) -> bool) -> Progress {
        *self.progress.subscribe().wait_for(holds).await.expect("the sender is in self")
    }

    /// The latest ballot, which may not be synced yet.
    pub fn ballot(&self) -> Ballot {
        self.state.lock().ballot
    }

    /// Whether the log can continue from `position`.
    pub fn meets(&self, position: Option<Position>) -> bool {
        self.state.lock().slots.meets(position)
    }

    /// That of the entry at `index`, if it is held or was the last to be trimmed.
    pub fn position_at(&self, index: u64) -> Option<Position> {
        self.state.lock().slots.position_at(index)
    }

    pub fn damage(&self) -> Option<String> {
        self.state.lock().damage.clone()
    }

    /// Why the disk cannot be relied on just now.
    pub fn trouble(&self) -> Option<String> {
        self.fault().or_else(|| self.state.lock().suspension.clone())
    }

    /// The trouble that is more than a suspension.
    pub fn fault(&self) -> Option<String> {
        let state = self.state.lock();
        let stalled = state.writing_since.filter(|since| since.elapsed() > DISK_STALL);
        let stall = stalled.map(|since| format!("a write has taken {:.0?}", since.elapsed()));
        [&state.write_error, &state.damage].into_iter().find_map(Clone::clone).or(stall)
    }

    /// The longest that a write has taken which ended within `span`, or is under way.
    pub fn longest_write(&self, span: Duration) -> Duration {
        let state = self.state.lock();
        let so_far = state.writing_since.map(|since| since.elapsed());
        state.write_times.longest(span).max(so_far.unwrap_or_default())
    }

    /// Writes the ballot again, which changes nothing, unless the writer has work already.
    pub fn try_disk(&self) {
        self.change(|state| {
            if state.writing_since.is_none() && state.queue.is_empty() {
                state.record(Record::Ballot(state.ballot));
            }
        });
    }

    /// Reports `reason` as trouble, although writes work.
    pub fn suspend(&self, reason: Option<String>) {
        self.state.lock().suspension = reason;
    }

    pub fn append(&self, entries: Vec<Entry>, when_synced: impl FnOnce() + Send + 'static) {
        self.change(|state| {
            for entry in entries {
                if let Some(placed) = entry.membership() {
                    self.memberships.send_modify(|it| it.push(placed));
                }
                state.slots.push(entry.clone(), state.next_ticket);
                state.record(Record::Entry(entry));
            }
            state.queue.push_back(Change::Then(Box::new(when_synced)));
        });
    }

    pub async fn save_ballot(&self, ballot: Ballot) {
        self.change(|state| {
            state.ballot = ballot;
            state.record(Record::Ballot(ballot));
        });
        self.sync().await;
    }

    /// Voids the entries from this index on.
    pub fn truncate(&self, from_index: u64) {
        self.change(|state| {
            state.slots.truncate(from_index);
            self.change_memberships(|it| it.truncate(from_index));
            state.record(Record::Truncate(from_index));
        });
    }

    /// Drops the entries that a saved checkpoint covers, from memory and from the files.
    pub fn trim(&self, through: Position) {
        self.change(|state| {
            if Some(through) > state.slots.trimmed {
                // A queued trim will do this one's work too, unless entries for it are yet to land.
                let is_covered = Some(through) <= state.slots.synced()
                    && state.queue.iter().any(|change| matches!(change, Change::Trim));
                state.slots.trim(through);
                state.queue.extend((!is_covered).then_some(Change::Trim));
            }
        });
    }

    /// Drops all entries, to continue from a saved checkpoint. Damaged files are set aside.
    pub fn reset(&self, checkpoint: &Mark) {
        self.change(|state| {
            let membership = checkpoint.membership.as_ref().unwrap_or(&state.founding);
            self.memberships.send_replace(Memberships::new(membership.clone()));
            (state.slots, state.unread) = (Slots::new(checkpoint.position), Vec::new());
            if state.damage.take().is_some() {
                state.is_own = false;
                state.queue.push_back(Change::SetAside);
            }
            state.queue.push_back(Change::Trim);
        });
    }

    /// Durably stamps the files as this replica's own, and erases what was set aside.
    pub async fn claim(&self) {
        if !self.progress().is_original() {
            self.change(|state| state.queue.push_back(Change::Claim));
            self.sync().await;
            self.change(|state| (state.is_own, state.is_copy) = (true, false));
        }
    }

    pub fn keep_out(&self, is_kept_out: bool) {
        self.change(|state| state.is_kept_out = is_kept_out);
    }

    /// The latest lineage, which may not be synced yet.
    pub fn lineage(&self) -> Lineage {
        self.state.lock().lineage.clone()
    }

    /// Agrees to an offer, if it is for the present history.
    pub fn note_offer(&self, Offer { from, to }: Offer) {
        self.change(|state| {
            if state.lineage.history == from && state.lineage.offers.insert(to) {
                state.save_lineage();
            }
        });
    }

    /// Goes on to `lineage`, if the present one `allows` that. Returns whether it did.
    pub fn enter(&self, lineage: Lineage, allows: impl FnOnce(&Lineage) -> bool) -> bool {
        self.change(|state| {
            let is_allowed = allows(&state.lineage);
            if is_allowed {
                if state.lineage.history.is_some() {
                    state.renew();
                }
                // Whatever they were copied from, these are the first files of this history. But a
                // log leaves a provisional name unasked, which vouches for nothing.
                state.is_copy &= state.lineage.history.is_some_and(History::is_provisional);
                state.lineage = lineage;
                state.save_lineage();
            }
            is_allowed
        })
    }

    pub fn watermarks(&self) -> Watermarks {
        self.state.lock().watermarks
    }

    /// The watermarks for a message, given how many entries are known to be `committed`.
    pub fn announce(&self, committed: u64) -> Watermarks {
        let state = &mut *self.state.lock();
        if state.is_own && !state.is_copy {
            let entries = committed.min(count_through(state.slots.synced()));
            let own = Watermark { generation: state.generation, entries };
            state.watermarks.raise(state.replica, own);
        }
        state.watermarks
    }

    /// Takes in a message's watermarks. A new generation is saved at once, and the rest with the
    /// next write.
    pub fn hear(&self, watermarks: Watermarks) {
        #[cfg(feature = "planted")]
        {
            use crate::planted::{Fault, has};
            if has(Fault::IgnoreWatermarks) || has(Fault::OneName) {
                return;
            }
        }
        self.change(|state| {
            let before = state.watermarks.generations();
            state.watermarks.merge(watermarks);
            state.queue.extend((state.watermarks.generations() != before).then_some(Change::Pin));
        });
    }

    /// Begins a generation after all that this replica is known to have had.
    pub fn renew(&self) {
        self.change(|state| {
            state.renew();
            state.queue.push_back(Change::Pin);
        });
    }

    /// Notes the agreed time for the next start. It reaches the disk before any later entry.
    pub fn save_time(&self, time: SavedTime) {
        self.change(|state| state.queue.push_back(Change::Time(time)));
    }

    /// Repeats the last trim, which makes new files of all that hold no entry.
    pub fn rewrite(&self) {
        self.change(|state| {
            let has_files = state.damage.is_none() && state.lineage.history.is_some();
            state.queue.extend(has_files.then_some(Change::Trim));
        });
    }

    /// Ends the segment here, so that a later trim to about this point has little to copy.
    pub fn roll(&self) {
        self.change(|state| {
            if !state.queue.iter().any(|change| matches!(change, Change::Roll)) {
                state.queue.push_back(Change::Roll);
            }
        });
    }

    /// Notes how long the log is, so that the next start can tell a cut from a torn write.
    pub fn pin(&self) {
        self.change(|state| state.queue.push_back(Change::Pin));
    }

    /// Waits until all changes so far are synced, which is never if the writer has been stopped.
    pub async fn sync(&self) {
        let (done, synced) = oneshot::channel();
        self.append(Vec::new(), move || _ = done.send(()));
        if synced.await.is_err() {
            std::future::pending().await
        }
    }

    /// The entries, with blanks in place of their commands.
    pub fn outlines(&self, indexes: Range<u64>) -> Vec<Entry> {
        self.state.lock().slots.range(indexes).map(Slot::outline).collect()
    }

    /// The first of `indexes`, and more until they weigh `weight_max`. Nothing if it was trimmed.
    pub async fn read(&self, indexes: Range<u64>, weight_max: usize) -> io::Result<Vec<Entry>> {
        let slots: Vec<Slot> = {
            let (state, mut weight) = (self.state.lock(), 0);
            if indexes.start < count_through(state.slots.trimmed) {
                return Ok(Vec::new());
            }
            let fits = |slot: &&Slot| {
                weight += slot.weight;
                weight - slot.weight < weight_max
            };
            state.slots.range(indexes).take_while(fits).cloned().collect()
        };
        let evicted = slots.iter().filter(|slot| slot.cached.is_none());
        let places = Vec::from_iter(evicted.filter_map(|slot| slot.place.clone()));
        let in_memory = places.is_empty();
        let load = |slot: Slot| match (slot.cached, slot.place) {
            (Some(entry), _) => Ok(entry),
            (None, place) => place.expect("only synced entries are evicted").read(slot.position),
        };
        let load_all = move || slots.into_iter().map(load).collect::<io::Result<_>>();
        let entries = if in_memory { load_all() } else { self.threads.blocking(load_all).await };
        entries.inspect_err(|error| self.note_unread(places, error))
    }

    fn note_unread(&self, places: Vec<Place>, error: &io::Error) {
        self.change(|state| (state.damage, state.unread) = (Some(error.to_string()), places));
    }

    /// Waits until the records that could not be read can be, and withdraws the damage.
    pub async fn until_readable(&self) {
        loop {
            sleep(RETRY_MAX).await;
            let places = self.state.lock().unread.clone();
            let read = move || !places.is_empty() && places.iter().all(|it| it.record().is_ok());
            if self.threads.blocking(read).await {
                return self.change(|state| {
                    (state.damage, state.unread) = (None, Vec::new());
                    // It may have been a trim that needed them.
                    state.queue.push_back(Change::Trim);
                });
            }
        }
    }

    /// It is in the latest format that the entries have. `None` also if it cannot be read.
    pub async fn last_command(&self) -> Option<Bytes> {
        let Progress { trimmed, last, .. } = self.progress();
        for index in (count_through(trimmed)..count_through(last)).rev() {
            let entry = self.read(index..index + 1, 1).await.ok()?.pop()?;
            if let Some(command) = entry.stamped().and_then(|it| it.batch.commands.last().cloned())
            {
                return Some(command);
            }
        }
        None
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        let (slots, damaged) = (&state.slots, state.damage.is_some());
        let now = Progress {
            trimmed: slots.trimmed,
            synced: slots.synced(),
            last: slots.last(),
            damaged,
            is_own: state.is_own,
            is_copy: state.is_copy || state.is_outdated(),
            is_superseded: state.generation < state.watermarks.0[state.replica].generation,
            watermark: state.watermark(),
            history: state.lineage.history,
            is_kept_out: state.is_kept_out,
        };
        self.progress.send_if_modified(|progress| std::mem::replace(progress, now) != now);
        if !state.queue.is_empty() {
            self.work.notify_one();
        }
        result
    }
}

impl Progress {
    /// Whether these are the very files in which this replica last caught up.
    pub fn is_original(&self) -> bool {
        self.is_own && !self.is_copy
    }
}

impl State {
    fn watermark(&self) -> Watermark {
        Watermark { generation: self.generation, entries: count_through(self.slots.last()) }
    }

    fn is_outdated(&self) -> bool {
        self.watermark() < self.watermarks.0[self.replica]
    }

    /// Files that had gone back count as a copy from here on, since nothing else would show it.
    fn renew(&mut self) {
        let (is_outdated, known) = (self.is_outdated(), self.watermarks.0[self.replica]);
        let generation = self.generation.max(known.generation).saturating_add(1);
        (self.generation, self.is_copy) = (generation, self.is_copy || is_outdated);
        self.watermarks.raise(self.replica, Watermark { generation, entries: 0 });
        self.queue.push_back(Change::Generation { generation, is_outdated });
    }

    fn save_lineage(&mut self) {
        let (lineage, is_copy) = (self.lineage.clone(), self.is_copy);
        self.queue.push_back(Change::Lineage { lineage, is_copy });
    }

    fn record(&mut self, record: Record) {
        self.queue.push_back(Change::Record(record, self.next_ticket));
        self.next_ticket += 1;
    }
}
