//! What a log's store holds, beyond or short of its last checkpoint.
//!
//! | State | Ends when | Then |
//! |---|---|---|
//! | Saved: the store holds the last checkpoint | one is due | Saving |
//! | Saving: [`Checkpoints::save`] writes the difference, and removes strays | it fails | Saved, as before, and the blocks that it stored may be strays. The log tries again. |
//! | | it works: [`Checkpoints::checkpointed`] | Saved, and Erasing beside it if anything is due |
//! | Erasing: [`Checkpoints::erase`] rewrites the files that hold replaced values | it works | Nothing is due. After a failure it stays due. |
//! | Refilling: a catch-up stores blocks that no checkpoint counts | it is installed | Saving, and then Erasing everything |
//! | | it is dropped, and the machine moves on | Its blocks are strays, which make a checkpoint due |
//!
//! None of this is stored, so a start looks for strays and erases everything, once its log lets it change files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, AtomicUsize, Ordering};

use guildhall_machine::history::{Archive, Stream};
use guildhall_machine::{Saved, View};
use guildhall_protocol::Time;
use guildhall_store::{Batch, Space, StoreError};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Starts of streams, each with the time as of which it remembers retries.
type Fetched = BTreeMap<Space, (Time, Stream)>;

/// The replaced values that must not stay in the store's files.
#[derive(Default)]
struct Erasure {
    everything: bool,
    spaces: BTreeSet<Space>,
}

/// What a catch-up shares with the machine, and with the next catch-up.
#[derive(Default)]
pub struct Refill {
    /// Counts changes to the machine, so that a catch-up can tell that it has moved.
    pub applied: AtomicU64,
    /// How far an unfinished catch-up got, and the value of `applied` that it holds for.
    pub fetched: Mutex<(u64, Fetched)>,
    /// A catch-up holds a clone from its start until it is installed or dropped.
    pub catching_up: Arc<()>,
    /// A catch-up or a failed checkpoint has stored blocks, and no checkpoint has looked for
    /// unwanted ones since.
    pub strays: AtomicBool,
    /// Told whenever a catch-up does not fit, or is not begun because it would not.
    pub lacks_room: Notify,
    /// The spaces of streams that the log has erased by the time of the catch-up's manifest.
    pub erased_elsewhere: Mutex<Vec<Space>>,
}

#[derive(Default)]
pub struct Checkpoints {
    pub refill: Refill,
    /// The size of the states in the last checkpoint.
    pub state_bytes: AtomicUsize,
    /// The size of its unfinished blocks, which go to the sealed directory once they are full.
    pub unfinished_bytes: AtomicI64,
    /// The stored state is damaged or in an older format, so the next checkpoint with room writes all of it.
    pub rewrite: AtomicBool,
    /// No checkpoint can build on the stored one, so the rewrite cannot wait for room.
    is_outdated: AtomicBool,
    /// The daily check wants what the log holds to be in the store.
    pub is_asked_for: AtomicBool,
    /// A refill was installed, and no checkpoint has been saved since.
    pub refilled: AtomicBool,
    strays_of_last_run: Mutex<Vec<Space>>,
    erasure_due: Mutex<Erasure>,
    pub erase_now: Notify,
    /// Told when a checkpoint has been saved.
    pub tidy_now: Notify,
}

impl Checkpoints {
    /// For a store that has just been opened, with the view that it holds.
    pub fn new(archive: &Archive, view: &View) -> Self {
        let unused = guildhall_machine::unused(archive, view);
        let strays = AtomicBool::new(!unused.is_empty());
        Self {
            refill: Refill { strays, ..Refill::default() },
            strays_of_last_run: Mutex::new(unused),
            unfinished_bytes: view.unfinished_bytes_over(&View::default()).into(),
            rewrite: AtomicBool::new(view.format() < guildhall_machine::FORMAT),
            is_outdated: AtomicBool::new(view.format() < guildhall_machine::FORMAT),
            // The last run may have stopped between a checkpoint and its erasure.
            erasure_due: Mutex::new(Erasure { everything: true, ..Erasure::default() }),
            ..Self::default()
        }
    }

    /// Writes a checkpoint over `last`, which the store still holds after an error. Blocks.
    pub fn save(
        &self,
        archive: &Archive,
        view: &View,
        last: &View,
        mark: Vec<u8>,
    ) -> Result<Saved, StoreError> {
        let rewrite = self.rewrite.load(Ordering::Relaxed)
            && (self.is_outdated.load(Ordering::Relaxed)
                || guildhall_machine::has_room_to_rewrite(archive, last));
        let saved = guildhall_machine::save(archive, view, last, mark, rewrite)
            .inspect_err(|_| self.refill.strays.store(true, Ordering::SeqCst))?;
        self.state_bytes.store(saved.state_bytes, Ordering::Relaxed);
        self.unfinished_bytes.fetch_add(view.unfinished_bytes_over(last), Ordering::Relaxed);
        self.rewrite.fetch_and(!rewrite, Ordering::Relaxed);
        self.is_outdated.store(false, Ordering::Relaxed);
        let is_refilled = self.refilled.swap(false, Ordering::Relaxed);
        if self.remove_strays(archive, view) || rewrite || is_refilled {
            self.erasure_due.lock().everything = true;
        }
        Ok(saved)
    }

    /// Returns whether it removed any. After a failure the next checkpoint tries again.
    fn remove_strays(&self, archive: &Archive, saved: &View) -> bool {
        // No catch-up can store a block between this look and the removal.
        let _writer = archive.writer();
        if !self.has_strays() {
            return false;
        }
        let removed = guildhall_machine::remove_unused(archive, saved)
            .inspect_err(|error| tracing::warn!(%error, "cannot remove unused history"));
        self.refill.strays.store(removed.is_err(), Ordering::SeqCst);
        removed.is_ok()
    }

    /// Removes the strays that the store was opened with. If the machine or a catch-up has moved
    /// since, they may be in use, and are left to the next checkpoint. Blocks.
    pub fn remove_strays_of_last_run(&self, archive: &Archive) {
        let strays = std::mem::take(&mut *self.strays_of_last_run.lock());
        // No catch-up or checkpoint can store a block between this look and the removal.
        let _writer = archive.writer();
        let is_untouched = self.refill.applied.load(Ordering::SeqCst) == 0
            && self.refill.fetched.lock().1.is_empty()
            && Arc::strong_count(&self.refill.catching_up) == 1;
        if is_untouched && !strays.is_empty() {
            let removed = archive.store.commit(Batch { removals: strays, ..Batch::default() });
            let removed =
                removed.inspect_err(|error| tracing::warn!(%error, "cannot remove unused history"));
            self.refill.strays.store(removed.is_err(), Ordering::SeqCst);
        }
    }

    /// Whether the store may hold stray history that no catch-up can use any more.
    pub fn has_strays(&self) -> bool {
        self.refill.strays.load(Ordering::SeqCst)
            && Arc::strong_count(&self.refill.catching_up) == 1
            && self.refill.fetched.lock().0 != self.refill.applied.load(Ordering::SeqCst)
    }

    pub fn checkpointed(&self, archive: &Archive, to_erase: BTreeSet<Space>) {
        let due = &mut *self.erasure_due.lock();
        if due.everything || !to_erase.is_empty() {
            archive.forget_text();
            self.erase_now.notify_one();
        }
        due.spaces.extend(to_erase);
        self.tidy_now.notify_one();
    }

    /// Rewrites the files that hold what is due, which stays due after an error. Blocks.
    pub fn erase(&self, archive: &Archive) -> Result<(), StoreError> {
        let due = std::mem::take(&mut *self.erasure_due.lock());
        let erased = archive.rewrite(|store| {
            if due.everything { store.erase() } else { store.erase_spaces(&due.spaces) }
        });
        erased.inspect_err(|_| {
            let again = &mut *self.erasure_due.lock();
            again.everything |= due.everything;
            again.spaces.extend(due.spaces);
        })
    }
}
