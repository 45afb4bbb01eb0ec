//! What one log's machine shares with the rest of the replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use guildhall_host::Host;
use guildhall_machine::history::{Archive, Reach, ReadError, Stream};
use guildhall_machine::{Changes, Saved, TenureId, View};
use guildhall_protocol::Time;
use guildhall_store::{Space, StoreError};
use guildhall_tail::{Fanout, Hub, Hubs, Wakes};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep_until};

use crate::Config;
use crate::disk::Usage;
use crate::peer::Digests;

const PAGE_BEAT: Duration = Duration::from_millis(10);
/// Starts of streams, each with the time as of which it remembers retries.
type Fetched = BTreeMap<Space, (Time, Stream)>;

/// The replaced values that must not stay in the store's files.
#[derive(Default)]
pub struct Erasure {
    pub everything: bool,
    pub spaces: BTreeSet<Space>,
}

/// What one log's machine, comparer and peers share.
#[derive(Default)]
pub struct Comparison {
    /// The latest period that has begun and its view, until the comparer takes them.
    pub sample: Mutex<Option<(u32, Arc<View>)>>,
    pub digests: Mutex<Digests>,
    pub has_diverged: AtomicBool,
}

/// See the module.
pub struct Holdings {
    pub host: Host,
    pub config: Arc<Config>,
    pub archive: Archive,
    views: watch::Sender<Arc<View>>,
    /// Changes whenever a tenure changes phase.
    pub phases: watch::Sender<()>,
    /// While this replica leads: takes the tenures that may have homes to tell of their chain.
    pub untold: Mutex<Option<mpsc::UnboundedSender<TenureId>>>,
    /// The open tails of groups that are governed here.
    pub hubs: Hubs<TenureId>,
    pub fanout: Arc<Fanout>,
    /// Counts changes to the machine, so that a catch-up can tell that it has moved.
    pub applied: AtomicU64,
    /// The machine has caught up with its log since the start, and has not fallen behind again.
    pub keeps_up: AtomicBool,
    /// How far an unfinished catch-up got, and the value of `applied` that it holds for.
    pub fetched: Mutex<(u64, Fetched)>,
    /// A catch-up holds a clone from its start until it is installed or dropped.
    pub catching_up: Arc<()>,
    /// A catch-up has stored blocks, and no checkpoint has looked for unwanted ones since.
    pub strays: AtomicBool,
    /// The size of the states in the last checkpoint.
    pub state_bytes: AtomicUsize,
    /// The stored state is damaged or in an older format, so the next checkpoint writes all of it.
    pub rewrite: AtomicBool,
    /// A refill was installed, and no checkpoint has been saved since.
    pub refilled: AtomicBool,
    pub erasure_due: Mutex<Erasure>,
    pub erase_now: Notify,
    /// Told when a checkpoint has been saved.
    pub tidy_now: Notify,
    pub comparison: Comparison,
    pub usage: Usage,
    next_page_beat: Mutex<Instant>,
}

impl Holdings {
    pub fn new(
        host: Host,
        config: Arc<Config>,
        fanout: Arc<Fanout>,
        archive: Archive,
        view: View,
    ) -> Self {
        let strays = !guildhall_machine::unused(&archive, &view).is_empty();
        let rewrite = view.replays_format1;
        Self {
            host,
            config,
            archive,
            views: watch::Sender::new(Arc::new(view)),
            phases: watch::Sender::new(()),
            untold: Mutex::default(),
            hubs: Hubs::default(),
            fanout,
            applied: AtomicU64::new(0),
            keeps_up: AtomicBool::new(false),
            fetched: Mutex::default(),
            catching_up: Arc::default(),
            // Opening the store removes them, unless the disk refuses.
            strays: AtomicBool::new(strays),
            state_bytes: AtomicUsize::new(0),
            rewrite: AtomicBool::new(rewrite),
            refilled: AtomicBool::new(false),
            // The last run may have stopped between a checkpoint and its erasure.
            erasure_due: Mutex::new(Erasure { everything: true, ..Erasure::default() }),
            erase_now: Notify::new(),
            tidy_now: Notify::new(),
            comparison: Comparison::default(),
            usage: Usage::default(),
            next_page_beat: Mutex::new(Instant::now()),
        }
    }

    /// The latest view. It may be behind the log's other replicas.
    pub fn view(&self) -> Arc<View> {
        self.views.borrow().clone()
    }

    pub fn views(&self) -> watch::Receiver<Arc<View>> {
        self.views.subscribe()
    }

    pub fn publish(&self, view: Arc<View>, changes: Changes) {
        // Under the lock, so that whoever sees the view has been told whose access it changes.
        let mut old = view;
        self.views.send_modify(|view| {
            std::mem::swap(view, &mut old);
            wake_tails(&self.hubs, &self.fanout, view, &changes);
        });
        if changes.reset || !changes.phases.is_empty() {
            self.phases.send_replace(());
        }
        for id in changes.homes {
            self.untold.lock().take_if(|leader| leader.send(id).is_err());
        }
    }

    /// Writes a checkpoint over `last`, which the store still holds after an error. Blocks.
    pub fn save(&self, view: &View, last: &View, mark: Vec<u8>) -> Result<Saved, StoreError> {
        let rewrite = self.rewrite.load(Ordering::Relaxed);
        let saved = guildhall_machine::save(&self.archive, view, last, mark, rewrite)?;
        self.state_bytes.store(saved.state_bytes, Ordering::Relaxed);
        self.rewrite.fetch_and(!rewrite, Ordering::Relaxed);
        let is_refilled = self.refilled.swap(false, Ordering::Relaxed);
        if self.remove_strays(view) || rewrite || is_refilled {
            self.erasure_due.lock().everything = true;
        }
        Ok(saved)
    }

    /// Returns whether it removed any. After a failure the next checkpoint tries again.
    fn remove_strays(&self, saved: &View) -> bool {
        // No catch-up can store a block between this look and the removal.
        let _writer = self.archive.writer();
        if !self.has_strays() {
            return false;
        }
        let removed = guildhall_machine::remove_unused(&self.archive, saved)
            .inspect_err(|error| tracing::warn!(%error, "cannot remove unused history"));
        self.strays.store(removed.is_err(), Ordering::SeqCst);
        removed.is_ok()
    }

    /// Whether the store may hold fetched history that no catch-up can use any more.
    pub fn has_strays(&self) -> bool {
        self.strays.load(Ordering::SeqCst)
            && Arc::strong_count(&self.catching_up) == 1
            && self.fetched.lock().0 != self.applied.load(Ordering::SeqCst)
    }

    pub fn checkpointed(&self, to_erase: BTreeSet<Space>) {
        let due = &mut *self.erasure_due.lock();
        if due.everything || !to_erase.is_empty() {
            self.archive.forget_text();
            self.erase_now.notify_one();
        }
        due.spaces.extend(to_erase);
        self.tidy_now.notify_one();
    }

    /// Rewrites the files that hold what is due, which stays due after an error. Blocks.
    pub fn erase(&self) -> Result<(), StoreError> {
        let (store, due) = (&self.archive.store, std::mem::take(&mut *self.erasure_due.lock()));
        let erased = if due.everything { store.erase() } else { store.erase_spaces(&due.spaces) };
        erased.inspect_err(|_| {
            let again = &mut *self.erasure_due.lock();
            again.everything |= due.everything;
            again.spaces.extend(due.spaces);
        })
    }

    /// Gathers a crowd's pages, so that they share few quorum rounds. Those are the one part of a
    /// page that live threads pay for.
    pub async fn page_beat(&self) {
        let beat = {
            let (mut next, now) = (self.next_page_beat.lock(), Instant::now());
            if *next <= now {
                *next = now + PAGE_BEAT;
            }
            *next
        };
        sleep_until(beat).await;
    }

    /// Runs `read` here if memory is enough for it, and otherwise on a thread that may block.
    pub async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl Fn(&Archive, Reach) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        match read(&self.archive, Reach::Memory) {
            Err(ReadError::NotInMemory) => {
                let holdings = self.clone();
                self.host.threads.read(move || read(&holdings.archive, Reach::Disk)).await
            }
            result => result,
        }
    }

    /// Runs `read` for a copy, on a thread that no load can starve.
    pub async fn read_for_copy<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Archive, Reach) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        let holdings = self.clone();
        self.host.threads.bulk(move || read(&holdings.archive, Reach::Bulk)).await
    }

    /// Runs `read` on the history lane's threads, which give way to all other work.
    pub async fn read_at_leisure<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Archive, Reach) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, ReadError> {
        let holdings = self.clone();
        self.host.threads.history(async move { read(&holdings.archive, Reach::Bulk) }).await
    }
}

/// Tells the hubs of a log what a new view changed.
fn wake_tails(hubs: &Hubs<TenureId>, fanout: &Fanout, view: &View, changes: &Changes) {
    if changes.reset {
        hubs.end_all();
    }
    let mut wakes = Wakes::default();
    for (id, user) in &changes.readers {
        hubs.get(id).inspect(|hub| hub.grant(*user, None, &mut wakes));
    }
    fanout.wake_paced(wakes);
    let mut last: Option<(TenureId, Option<Arc<Hub>>)> = None;
    for (id, stream) in &changes.streams {
        last = last.filter(|(last, _)| last == id).or_else(|| Some((*id, hubs.get(id))));
        last.iter().flat_map(|(_, hub)| hub).for_each(|hub| hub.stir(*stream));
    }
    let ended = |id: &&TenureId| !view.groups.get(*id).is_some_and(|group| group.charge.governs());
    let ended = changes.phases.iter().filter(ended);
    ended.filter_map(|id| hubs.get(id)).for_each(|hub| hub.stir_all());
}
