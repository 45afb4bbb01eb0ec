//! Takes changes to disk in order, with one sync for all that gathered during the last.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use guildhall_flow::{RETRY_MAX, UPKEEP_PERIOD, backoff_limit};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::files::Files;
use super::format::Record;
use super::{Change, Wal};
use crate::entry::count_through;
use crate::membership::Placed;
use crate::timing::{SLOW_SYNC, STALL};

const WRITE_WEIGHT_MAX: usize = 8 << 20;

struct Writer {
    wal: Arc<Wal>,
    files: Arc<Mutex<Files>>,
    /// The last append was.
    was_slow: AtomicBool,
}

/// A log that is alone has no peer to tell it that its end is missing, so it pins when idle.
pub async fn run(wal: Arc<Wal>, files: Files) {
    let writer = Writer { wal, files: Arc::new(Mutex::new(files)), was_slow: false.into() };
    writer.persist(Files::settle).await;
    let mut wants_pin = false;
    loop {
        let next = writer.wal.state.lock().queue.pop_front();
        match next {
            Some(Change::Record(record, ticket)) => {
                writer.append(record, ticket).await;
                wants_pin = writer.wal.is_sole_voter();
            }
            Some(Change::Then(callback)) => callback(),
            Some(Change::Roll) => writer.persist(Files::roll).await,
            Some(Change::Trim) => writer.trim().await,
            Some(Change::Pin) => writer.pin().await,
            Some(Change::Membership(Placed { position, membership })) => {
                {
                    let mut files = writer.files.lock();
                    files.committed = position;
                    files.is_alone &= membership.members.len() == 1;
                    if position.is_none() {
                        files.owner.founders = membership.voters.clone();
                    }
                }
                writer.pin().await;
            }
            Some(Change::Time(time)) => {
                writer.files.lock().time = Some(time);
                writer.pin().await;
            }
            Some(Change::Lineage { lineage, is_copy }) => {
                {
                    let mut files = writer.files.lock();
                    files.lineage = lineage;
                    files.is_copy &= is_copy;
                }
                writer.pin().await;
            }
            Some(Change::Generation { generation, is_outdated }) => {
                let mut files = writer.files.lock();
                files.generation = generation;
                files.is_copy |= is_outdated;
            }
            Some(Change::Claim) => writer.persist(Files::claim).await,
            Some(Change::SetAside) => writer.persist(Files::set_aside).await,
            None if wants_pin => {
                if timeout(UPKEEP_PERIOD, writer.wal.work.notified()).await.is_err() {
                    writer.wal.pin();
                    wants_pin = false;
                }
            }
            None => writer.wal.work.notified().await,
        }
    }
}

impl Writer {
    /// Writes `first` and the records queued behind it.
    async fn append(&self, first: Record, ticket: u64) {
        let (mut records, mut tickets, mut callbacks) = (vec![first], vec![ticket], Vec::new());
        {
            let (mut state, mut weight) = (self.wal.state.lock(), 0);
            while let Some(change) = state.queue.pop_front() {
                match change {
                    Change::Then(callback) => callbacks.push(callback),
                    Change::Record(record, ticket) if weight < WRITE_WEIGHT_MAX => {
                        if let Record::Entry(entry) = &record {
                            weight += entry.weight();
                        }
                        records.push(record);
                        tickets.push(ticket);
                    }
                    other => {
                        state.queue.push_front(other);
                        break;
                    }
                }
            }
        }
        let watermarks = self.wal.watermarks();
        if watermarks != self.files.lock().watermarks {
            records.push(Record::Watermarks(watermarks));
        }
        let places = self.watch(self.persist(move |files| files.append(&records))).await;
        self.wal.change(|state| {
            for (ticket, place) in tickets.into_iter().zip(places) {
                state.slots.written(ticket, place, state.cache_weight_max);
            }
        });
        callbacks.into_iter().for_each(|callback| callback());
    }

    /// Tells of an `append` that is slow like the one before it, or held up. One slow sync is a hiccup.
    async fn watch<T>(&self, append: impl Future<Output = T>) -> T {
        let (began, mut append) = (Instant::now(), std::pin::pin!(append));
        let patience = if self.was_slow.load(Ordering::Relaxed) { SLOW_SYNC } else { STALL };
        let written = match timeout(patience + patience / 16, &mut append).await {
            Ok(written) => written,
            Err(_) => {
                self.wal.lags.notify_one();
                append.await
            }
        };
        self.was_slow.store(began.elapsed() > SLOW_SYNC, Ordering::Relaxed);
        written
    }

    async fn pin(&self) {
        let watermarks = self.wal.watermarks();
        self.files.lock().watermarks = watermarks;
        self.persist(Files::pin).await;
    }

    async fn trim(&self) {
        let (trimmed, kept) = {
            let slots = &self.wal.state.lock().slots;
            (slots.trimmed, slots.first_segment())
        };
        let (before, places) = (self.files.lock().segments.clone(), kept.clone());
        // Once the trim has worked it must not be repeated, whatever becomes of the sweep.
        let trim =
            move |files: &mut Files| Ok((files.trim(trimmed, &kept)?, files.sweep().is_ok()));
        let (moved, is_swept) = self.persist(trim).await;
        match moved {
            Ok(moved) => self.wal.change(|state| state.slots.moved(count_through(trimmed), moved)),
            // It has no peer to refill from, and no purged text. A later trim passes these entries.
            Err(error) if self.files.lock().is_alone => {
                tracing::warn!(%error, "cannot trim all of the log")
            }
            Err(error) => self.wal.note_unread(places, &error),
        }
        if !is_swept {
            self.persist(Files::sweep).await;
        }
        // Closing a removed file is what frees its blocks, and that can be slow.
        self.wal.threads.spawn_background(Box::new(move || drop(before)));
    }

    /// Runs `job` until it works.
    async fn persist<T: Send + 'static>(
        &self,
        job: impl Fn(&mut Files) -> io::Result<T> + Send + Sync + 'static,
    ) -> T {
        let (job, mut failures) = (Arc::new(job), 0);
        let began = Instant::now();
        self.wal.state.lock().writing_since = Some(began);
        loop {
            let (job, files) = (job.clone(), self.files.clone());
            match self.wal.threads.blocking(move || job(&mut files.lock())).await {
                Ok(value) => {
                    let mut state = self.wal.state.lock();
                    (state.writing_since, state.write_error) = (None, None);
                    state.write_times.note(began.elapsed());
                    return value;
                }
                Err(error) => {
                    if self.wal.state.lock().write_error.replace(error.to_string()).is_none() {
                        tracing::error!(%error, "cannot write the log; retrying until it works");
                    }
                }
            }
            failures += 1;
            sleep(backoff_limit(failures, RETRY_MAX / 2)).await;
        }
    }
}
