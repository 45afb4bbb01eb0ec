//! Checksummed values on disk, written in atomic batches and erased on request.
//!
//! [`PackStore`] keeps values in immutable *packs*. One small *manifest* lists the packs and the
//! dead values in each, and replacing it is the only step that changes what the store holds.

mod envelope;
mod files;
mod index;
mod ledger;
mod manifest;
mod mend;
mod pack;
mod pack_store;
mod plan;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use guildhall_host::is_device_error;

pub use files::{MANIFEST, is_note, is_part};
pub use pack_store::{Limits, PackStore};

/// The largest value. A batch with a larger one is refused.
pub const VALUE_BYTES_MAX: usize = 1 << 30;

/// A family of values that are numbered densely from 0, such as one stream's blocks.
pub type Space = [u8; 16];

/// Names a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Key {
    /// The value's family.
    pub space: Space,
    /// Its number within the family.
    pub index: u64,
}

/// How long a value is expected to stay as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Life {
    /// Replaced soon, such as current state.
    Changing,
    /// Rarely replaced. Kept in the directory for sealed history.
    Sealed,
    /// The same, but never in a file with those, so that it outlasts the loss of one.
    Apart,
    /// Like [`Self::Changing`], but never in a file with those, for the same reason.
    Second,
}

impl Life {
    const ALL: [Self; 4] = [Self::Sealed, Self::Apart, Self::Changing, Self::Second];

    fn is_sealed(self) -> bool {
        matches!(self, Self::Sealed | Self::Apart)
    }
}

/// A value to write.
pub type Put = (Key, Life, Bytes);

/// Changes that become durable together or not at all. `puts` apply last.
#[derive(Debug, Default)]
pub struct Batch {
    /// Spaces to remove, with all their values.
    pub removals: Vec<Space>,
    /// Single values to remove. One that is absent is passed over.
    pub deletions: Vec<Key>,
    /// Values to write. The last one for a key wins.
    pub puts: Vec<Put>,
}

/// Why the store failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// One value fails its checksum, is cut off or is unreadable. Putting it again repairs it.
    #[error("a stored value is damaged")]
    DamagedValue(Key),
    /// The store cannot tell what it holds, and must be refilled.
    #[error("the store is damaged: {0}")]
    Damaged(String),
    /// The disk did not give a file that opening needs. That may pass, or be a bad sector.
    #[error("cannot read the store's {name}: {source}")]
    Unreadable {
        /// The file.
        name: String,
        /// What the disk said.
        source: io::Error,
    },
    /// The files are from a later release. They must be left alone.
    #[error("the store has format version {0}, which this release cannot read")]
    Version(u32),
    /// The disk refused. Nothing changed, and the call may be repeated. If the disk also refuses
    /// to undo a commit, a restart before the next successful write may find its whole batch.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl StoreError {
    /// Whether stored bytes are missing, wrong or unreadable.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::DamagedValue(_) | Self::Damaged(_) | Self::Unreadable { .. })
    }

    /// Names the file that a device's error came from.
    fn in_file(self, name: &str) -> Self {
        match self {
            Self::Io(source) if is_device_error(&source) => {
                Self::Unreadable { name: name.into(), source }
            }
            other => other,
        }
    }
}

/// A durable map. Every call may block, and reads never wait for a write's disk access.
pub trait Store: Send + Sync + 'static {
    /// The value at `key`.
    fn get(&self, key: Key) -> Result<Option<Bytes>, StoreError>;

    /// What `get` gives for each of `indexes`, which should be few. Values that lie side by side
    /// take one read, and share one buffer.
    fn get_run(&self, space: Space, indexes: Range<u64>) -> Result<Vec<Option<Bytes>>, StoreError>;

    /// Whether the disk gives the bytes of the value at `key`, and they are wrong. That will not pass.
    fn is_spoilt(&self, key: Key) -> bool;

    /// Every space that holds a value, sorted.
    fn spaces(&self) -> Vec<Space>;

    /// The length of each value that `space` has at `indexes`, in order. Reads no file.
    fn lengths(&self, space: Space, indexes: Range<u64>) -> Vec<u32>;

    /// The bytes of values in the files, those that wait for erasure included.
    fn size(&self) -> u64;

    /// Applies `batch` durably.
    fn commit(&self, batch: Batch) -> Result<(), StoreError> {
        self.commit_with(batch, &mut std::iter::empty())
    }

    /// The same, with `more` puts, each of a key that no other has. They are written as they come, so
    /// they need not fit in memory together.
    fn commit_with(
        &self,
        batch: Batch,
        more: &mut dyn Iterator<Item = Put>,
    ) -> Result<(), StoreError>;

    /// Rewrites files until no value replaced or removed before this call is left in any of them.
    ///
    /// A value that the disk does not give stays where it is, with all that shares its file. The
    /// other files are still rewritten, and the call ends in [`StoreError::DamagedValue`].
    fn erase(&self) -> Result<(), StoreError>;

    /// [`Store::erase`] for the values of `spaces` alone. Only files that hold one are rewritten.
    fn erase_spaces(&self, spaces: &BTreeSet<Space>) -> Result<(), StoreError>;

    /// Does what rewriting is worth its cost: merges small files and frees mostly dead ones.
    fn tidy(&self) -> Result<(), StoreError>;

    /// The keys of the damaged values that rewrites, or a check that failed, have met since this
    /// was last called.
    fn take_damaged(&self) -> Vec<Key>;

    /// Reads every value, and returns the keys of the damaged ones. Mends all else that would stop
    /// the next open. An error comes only after every file has been tried.
    fn check(&self) -> Result<Vec<Key>, StoreError>;
}
