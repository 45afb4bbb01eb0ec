//! The store of a backup, which has no fellow to mend it on the day that it is needed.
//!
//! So all that other values depend on is kept twice. Each pack has a *twin*: a copy of its table,
//! and of its values too unless they are sealed. The caller keeps the manifest's copy, which also
//! lets it publish several stores in one step.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use guildhall_host::Disk;

use super::{Limits, PackStore, load_index};
use crate::files::{Files, MANIFEST, Side};
use crate::ledger::Ledger;
use crate::manifest::Manifest;
use crate::{Key, StoreError};

impl PackStore {
    /// Opens what can be read of a backup's store, and changes nothing. `copy` is what
    /// [`Self::manifest`] last gave. The store is [staged](Self::stage).
    ///
    /// Also names the lost files of which it cannot tell what changing values they had.
    pub fn open_backup(
        disk: Arc<dyn Disk>,
        directory: &Path,
        copy: Option<&[u8]>,
        limits: Limits,
    ) -> Result<(Self, Vec<String>), StoreError> {
        let files = Files::with_twins(disk, directory, limits.open_files);
        let (mut ledger, mut lost) =
            Ledger::open_backup(&files, copy.map(Manifest::decode).transpose()?)?;
        let mut readable = ledger.manifest().clone();
        let index = load_index(&files, ledger.manifest(), |id, error| {
            readable.packs.remove(&id);
            lost.extend((!id.life().is_sealed()).then(|| id.file_name()));
            error.is_damage().then_some(()).ok_or(error)
        })?;
        ledger.replace(&files, readable)?;
        Ok((Self::of(files, ledger, index, limits), lost))
    }

    /// Readies it for writing, and removes what was staged and never published.
    pub fn prepare(&self) -> io::Result<()> {
        self.ledger.lock().prepare(&self.files)
    }

    /// Makes all later batches one: reads see each, but until [`Self::publish`] a crash undoes them all.
    pub fn stage(&self) {
        self.ledger.lock().stage();
    }

    /// The list of all that it holds, staged or not. Once a copy is durable, so is what it lists.
    pub fn manifest(&self) -> io::Result<Vec<u8>> {
        self.ledger.lock().manifest().encode()
    }

    /// Makes what is staged durable, and ends the staging.
    pub fn publish(&self) -> io::Result<()> {
        self.ledger.lock().publish(&self.files)
    }

    /// The size of its values, without those that wait for erasure.
    pub fn live_bytes(&self) -> u64 {
        self.ledger.lock().manifest().packs.values().map(|it| u64::from(it.live_bytes)).sum()
    }

    /// Whether no file has gone unnoticed. Reads none of them.
    pub fn has_its_files(&self) -> io::Result<bool> {
        self.files.has_all_of(self.ledger.lock().manifest())
    }

    /// Reads both copies of all that it holds, and tells `advance` of the bytes of each pack.
    /// Returns the keys of which no copy is sound.
    pub fn inspect(&self, mut advance: impl FnMut(u64)) -> Result<BTreeSet<Key>, StoreError> {
        let (packs, mut lost) = (self.ledger.lock().manifest().packs.clone(), BTreeSet::new());
        for (id, listing) in packs {
            let entries = self.live_entries(&[id]);
            for &(key, place) in &entries {
                lost.extend(self.files.read_value(key, place)?.sound().is_none().then_some(key));
            }
            self.files.check_twin(id, listing.shape, &entries)?;
            advance(listing.shape.values_bytes.into());
        }
        Ok(lost)
    }

    /// The files that have been found missing or changed, whether or not that has cost a value.
    /// Twins count only if the store `has_twins`, which one of an earlier release has not.
    pub fn damaged_files(&self, has_twins: bool) -> Vec<String> {
        let flaws = self.files.flaws().into_iter().filter(|it| has_twins || it.1 == Side::Pack);
        let manifest = self.ledger.lock().is_damaged.then(|| MANIFEST.to_owned());
        flaws.map(|(id, side)| side.name(id)).chain(manifest).collect()
    }

    /// Writes each damaged twin of a sound pack again. That changes nothing that the store holds.
    pub fn mend_twins(&self) -> io::Result<()> {
        let flaws = self.files.flaws();
        for &(id, _) in flaws.iter().filter(|(id, _)| !flaws.contains(&(*id, Side::Pack))) {
            let shape = self.ledger.lock().manifest().packs.get(&id).map(|it| it.shape);
            if let (Some(shape), Some(file)) = (shape, self.files.open_pack(id)?) {
                self.files.write_twin(&*file, id, shape)?;
            }
        }
        if flaws.is_empty() { Ok(()) } else { self.files.sync_directories() }
    }

    /// Moves the values of each damaged pack to a new one.
    pub fn mend_packs(&self) -> Result<(), StoreError> {
        let flaws = self.files.flaws();
        self.rewrite(|manifest| {
            let packs = manifest.packs.keys().filter(|id| flaws.contains(&(**id, Side::Pack)));
            packs.map(|id| vec![*id]).collect()
        })
    }
}
