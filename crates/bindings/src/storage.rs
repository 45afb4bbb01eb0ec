//! Where a group's state is kept between runs.

use std::io;
use std::sync::Arc;

use guildhall_client::{FileStore, GroupState};
use guildhall_protocol::{decode, encode};

/// One group's place in the application's own database. Its calls come from the library's threads,
/// and may block. An exception in one fails the call that needed it, as `Storage`.
#[uniffi::export(with_foreign)]
pub trait Store: Send + Sync {
    /// What is stored, if anything.
    fn read(&self) -> Result<Option<Vec<u8>>, StoreError>;

    /// Durably stores `new` if `old` is what is stored, in one atomic step. Returns whether it was.
    fn swap(&self, old: Option<Vec<u8>>, new: Vec<u8>) -> Result<bool, StoreError>;
}

/// A [`Store`] could not do what it was asked.
#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum StoreError {
    #[error("the store failed: {reason}")]
    Failed { reason: String },
}

impl From<uniffi::UnexpectedUniFFICallbackError> for StoreError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Failed { reason: error.reason }
    }
}

/// Holds one group's verified heads, read positions and outbox. Several processes may share it.
#[derive(Clone, uniffi::Object)]
pub struct Storage(Arc<dyn guildhall_client::Store>);

#[uniffi::export]
impl Storage {
    /// One private file. It need not exist yet, but its directory must.
    #[uniffi::constructor]
    pub fn file(path: &str) -> Self {
        Self(Arc::new(FileStore::new(path)))
    }

    /// The application's own.
    #[uniffi::constructor]
    pub fn custom(store: Arc<dyn Store>) -> Self {
        Self(Arc::new(Foreign(store)))
    }
}

impl guildhall_client::Store for Storage {
    fn read(&self) -> io::Result<Option<GroupState>> {
        self.0.read()
    }

    fn update(&self, change: &mut dyn FnMut(Option<GroupState>) -> GroupState) -> io::Result<()> {
        self.0.update(change)
    }
}

struct Foreign(Arc<dyn Store>);

/// Each swap that fails means that another process's has worked, so only a faulty store gets this far.
const SWAPS_MAX: usize = 1000;

fn state(bytes: Option<&[u8]>) -> io::Result<Option<GroupState>> {
    let damaged = |_| io::Error::other("the store has no saved group, or one of a later version");
    bytes.map(decode).transpose().map_err(damaged)
}

impl guildhall_client::Store for Foreign {
    fn read(&self) -> io::Result<Option<GroupState>> {
        state(self.0.read().map_err(io::Error::other)?.as_deref())
    }

    fn update(&self, change: &mut dyn FnMut(Option<GroupState>) -> GroupState) -> io::Result<()> {
        for _ in 0..SWAPS_MAX {
            let old = self.0.read().map_err(io::Error::other)?;
            let new = encode(&change(state(old.as_deref())?));
            if self.0.swap(old, new).map_err(io::Error::other)? {
                return Ok(());
            }
        }
        Err(io::Error::other(format!("the store refused {SWAPS_MAX} swaps in a row")))
    }
}
