//! The `Store` trait on an LSM tree, for comparison.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use bytes::Bytes;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use guildhall_store::{Batch, Key, Space, Store, StoreError};

/// fjall starts a new journal only once the present one is larger than 64 MB.
const JOURNAL_FILLER_BYTES: usize = 65_000_000;
const FILLER_KEY: &[u8] = b"filler";

pub struct LsmStore {
    database: Database,
    values: Keyspace,
}

fn failed(error: fjall::Error) -> StoreError {
    io::Error::other(error).into()
}

fn encode(key: Key) -> Vec<u8> {
    [&key.space[..], &key.index.to_be_bytes()].concat()
}

fn decode(bytes: &[u8]) -> Option<Key> {
    let (space, index) = bytes.split_first_chunk()?;
    Some(Key { space: *space, index: u64::from_be_bytes(index.try_into().ok()?) })
}

impl LsmStore {
    /// With `blobs`, large values lie outside the tree, and any dead byte makes a blob file stale.
    pub fn open(directory: &Path, blobs: bool) -> Result<Self, StoreError> {
        let database = Database::builder(directory).open().map_err(failed)?;
        let separation = KvSeparationOptions::default().staleness_threshold(1e-9).age_cutoff(1.0);
        let options =
            KeyspaceCreateOptions::default().with_kv_separation(blobs.then_some(separation));
        let values = database.keyspace("values", || options).map_err(failed)?;
        Ok(Self { database, values })
    }

    fn keys(&self) -> impl Iterator<Item = Key> {
        self.values.iter().filter_map(|entry| decode(&entry.key().ok()?))
    }

    /// Flushing is also what makes fjall drop old journals and the tables of old versions.
    fn flush(&self, filler_bytes: usize) -> fjall::Result<()> {
        self.values.insert(FILLER_KEY, vec![0; filler_bytes])?;
        self.values.remove(FILLER_KEY)?;
        self.values.rotate_memtable_and_wait()
    }
}

impl Store for LsmStore {
    fn get(&self, key: Key) -> Result<Option<Bytes>, StoreError> {
        Ok(self.values.get(encode(key)).map_err(failed)?.map(Bytes::from))
    }

    fn spaces(&self) -> Vec<Space> {
        let mut spaces: Vec<_> = self.keys().map(|key| key.space).collect();
        spaces.dedup();
        spaces
    }

    fn commit(&self, batch: Batch) -> Result<(), StoreError> {
        let mut changes = BTreeMap::new();
        for entry in batch.removals.iter().flat_map(|space| self.values.prefix(space)) {
            changes.insert(entry.key().map_err(failed)?.to_vec(), None);
        }
        changes.extend(batch.puts.into_iter().map(|(key, _, value)| (encode(key), Some(value))));
        let mut write = self.database.batch().durability(Some(PersistMode::SyncData));
        for (key, value) in changes {
            match value {
                Some(value) => write.insert(&self.values, key, value),
                None => write.remove(&self.values, key),
            }
        }
        write.commit().map_err(failed)
    }

    fn erase(&self) -> Result<(), StoreError> {
        self.flush(JOURNAL_FILLER_BYTES).map_err(failed)?;
        // One pass finds which blobs are dead, and a second rewrites their files.
        for _ in 0..1 + usize::from(self.values.is_kv_separated()) {
            self.flush(1).and_then(|()| self.values.major_compact()).map_err(failed)?;
        }
        self.flush(1).map_err(failed)
    }

    /// fjall compacts on threads of its own.
    fn tidy(&self) -> Result<(), StoreError> {
        Ok(())
    }

    fn check(&self) -> Result<Vec<Key>, StoreError> {
        Ok(self.keys().filter(|key| self.get(*key).is_err()).collect())
    }
}
