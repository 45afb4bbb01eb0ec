//! Makes up for lost packs of state, from the packs that hold its other copy.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use guildhall_host::Disk;

use super::{Limits, PackStore, load_index};
use crate::files::Files;
use crate::ledger::Ledger;
use crate::{Batch, Key, Life, Store, StoreError};

impl PackStore {
    /// Has a store that is not open do without its lost packs of [`Life::Changing`], or else of
    /// [`Life::Second`], and returns their names. `copy_of` says where a value that is left would be
    /// stored again. The packs stay listed until those are back, so the store never opens with a part.
    pub fn replace_lost_packs(
        disk: Arc<dyn Disk>,
        (directory, sealed_directory): (&Path, &Path),
        copy_of: impl Fn(Key) -> Key,
    ) -> Result<Vec<String>, StoreError> {
        let limits = Limits::default();
        let files = Files::new(disk, directory, sealed_directory, limits.open_files)?;
        let (ledger, mut lost) = (Ledger::open(&files)?, BTreeSet::new());
        let index = load_index(&files, ledger.manifest(), |id, error| match error {
            StoreError::Damaged(_) if !id.life().is_sealed() => {
                lost.insert(id);
                Ok(())
            }
            error => Err(error),
        })?;
        let (lost_life, kept_life) =
            match Vec::from_iter(BTreeSet::from_iter(lost.iter().map(|id| id.life())))[..] {
                [Life::Changing] => (Life::Changing, Life::Second),
                [Life::Second] => (Life::Second, Life::Changing),
                _ => return Ok(Vec::new()),
            };
        let packs = ledger.manifest().packs.keys().copied();
        let kept = Vec::from_iter(packs.filter(|id| id.life() == kept_life));
        // Data format 4 stored nothing twice.
        if kept.is_empty() {
            return Ok(Vec::new());
        }
        let store = Self::of(files, ledger, index, limits);
        for id in kept {
            let mut batch = Batch::default();
            for (key, _) in store.live_entries(&[id]) {
                if store.index.read().get(copy_of(key)).is_none() {
                    batch
                        .puts
                        .extend(store.get(key)?.map(|value| (copy_of(key), lost_life, value)));
                }
            }
            store.commit(batch)?;
        }
        let mut ledger = store.ledger.lock();
        let mut next = ledger.manifest().clone();
        next.packs.retain(|id, _| !lost.contains(id));
        ledger.replace(&store.files, next)?;
        Ok(lost.into_iter().map(|id| id.file_name()).collect())
    }
}
