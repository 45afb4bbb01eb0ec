//! The store's operations, and the locks between them.

mod backup;
mod lost_packs;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::{Bound, Range};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use guildhall_host::Disk;
use parking_lot::{Mutex, RwLock};

use crate::files::Files;
use crate::index::{Index, IndexBuilder};
use crate::ledger::Ledger;
use crate::manifest::{Listing, Manifest};
use crate::pack::{self, CHECKSUM_BYTES, Found, PackId, Place, Shape, Written};
use crate::{Batch, Key, Life, Put, Space, Store, StoreError, VALUE_BYTES_MAX, plan};

/// Puts that come one by one are gathered until they fill so many packs.
const GATHERED_PACKS: u64 = 6;
/// They get packs of their own if they fill this part of one.
const APART_DIVISOR: u64 = 32;

/// Sizes that may differ from one open of a store to the next.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The most that a pack holds, unless it has one value only. Erasing a value copies the rest
    /// of its pack, and opening the store reads a little of every pack.
    pub pack_bytes: u32,
    /// How many packs are kept open for reading.
    pub open_files: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { pack_bytes: 16 << 20, open_files: 128 }
    }
}

/// A [`Store`] of files that never change once written, so hard links can clone it.
///
/// Only one `PackStore` at a time may use a directory. Locks are taken in the order of the fields.
pub struct PackStore {
    /// Held through a whole `erase` or `tidy`, and through the check of one pack. Otherwise a merge
    /// could carry a dead value into a new pack that a running `erase` knows nothing of.
    rewriting: Mutex<()>,
    /// Held while the manifest is replaced, but not while packs are written.
    ledger: Mutex<Ledger>,
    /// Changes only under `ledger`, and is never locked for writing across a disk access.
    index: RwLock<Index>,
    /// What [`Store::take_damaged`] gives.
    damaged: Mutex<BTreeSet<Key>>,
    next_number: AtomicU64,
    files: Files,
    pack_bytes: u32,
}

impl PackStore {
    /// Opens a store, or starts an empty one, and removes what a crashed write left behind.
    /// [`Life::Sealed`] values go in `sealed_directory`, which may be the same as `directory`.
    pub fn open(
        disk: Arc<dyn Disk>,
        directory: &Path,
        sealed_directory: &Path,
    ) -> Result<Self, StoreError> {
        Self::open_with_limits(disk, directory, sealed_directory, Limits::default())
    }

    /// Like [`PackStore::open`].
    pub fn open_with_limits(
        disk: Arc<dyn Disk>,
        directory: &Path,
        sealed_directory: &Path,
        limits: Limits,
    ) -> Result<Self, StoreError> {
        let store = Self::open_as_it_is(disk, directory, sealed_directory, limits)?;
        store.ledger.lock().sweep(&store.files)?;
        store.files.remove_draft()?;
        Ok(store)
    }

    /// Opens a store and removes nothing, for a caller who cannot tell yet whether the manifest is
    /// the latest. The packs that it does not list go with the first write or erasure.
    pub fn open_as_it_is(
        disk: Arc<dyn Disk>,
        directory: &Path,
        sealed_directory: &Path,
        limits: Limits,
    ) -> Result<Self, StoreError> {
        let files = Files::new(disk, directory, sealed_directory, limits.open_files)?;
        let ledger = Ledger::open(&files)?;
        let index = load_index(&files, ledger.manifest(), |_, error| Err(error))?;
        Ok(Self::of(files, ledger, index, limits))
    }

    fn of(files: Files, ledger: Ledger, index: Index, limits: Limits) -> Self {
        Self {
            rewriting: Mutex::new(()),
            next_number: AtomicU64::new(ledger.first_free_number()),
            ledger: Mutex::new(ledger),
            index: RwLock::new(index),
            damaged: Mutex::default(),
            files,
            pack_bytes: limits.pack_bytes,
        }
    }

    /// Renames the files of a store that is not open, so that it opens empty. They stay until
    /// [`guildhall_host::erase_set_aside`]. After a crash or an error the store is as it was, empty,
    /// or [`StoreError::Damaged`]: never a part of itself. A later release's store is refused.
    pub fn set_aside(
        disk: Arc<dyn Disk>,
        directory: &Path,
        sealed_directory: &Path,
    ) -> Result<(), StoreError> {
        let files = Files::new(disk, directory, sealed_directory, 0)?;
        if let Err(error @ StoreError::Version(_)) = files.read_manifest() {
            return Err(error);
        }
        Ok(files.set_aside()?)
    }

    /// Whether a separate sealed directory has packs that the first write or erasure would remove.
    pub fn has_sealed_strays(&self) -> io::Result<bool> {
        Ok(!self.files.sealed_strays(self.ledger.lock().manifest())?.is_empty())
    }

    /// The keys that this store lacks, and that packs from after its manifest hold in a separate
    /// sealed directory. Before 0.4.0 nothing there said whether a later manifest lists them.
    pub fn later_keys(&self) -> Result<BTreeSet<Key>, StoreError> {
        let (ledger, mut keys) = (self.ledger.lock(), BTreeSet::new());
        let strays = self.files.sealed_strays(ledger.manifest())?;
        for id in strays.into_iter().filter(|id| id.number() >= ledger.manifest().next_number) {
            let read = || self.files.open_pack(id)?.map(|it| pack::read_keys(&*it)).transpose();
            let read = read().map_err(|error| StoreError::Io(error).in_file(&id.file_name()))?;
            keys.extend(read.into_iter().flatten());
        }
        keys.retain(|key| self.index.read().get(*key).is_none());
        Ok(keys)
    }

    fn new_pack_id(&self, life: Life) -> PackId {
        PackId::new(self.next_number.fetch_add(1, Ordering::Relaxed), life)
    }

    /// Writes packs that hold `puts`, and adds their ids to `begun`.
    fn write_packs(&self, puts: Vec<Put>, begun: &mut Vec<PackId>) -> io::Result<Vec<Written>> {
        if puts.iter().any(|(_, _, value)| value.len() > VALUE_BYTES_MAX) {
            return Err(io::Error::new(ErrorKind::InvalidInput, "a value is larger than 1 GiB"));
        }
        let weight = |(_, value): &(Key, Bytes)| value.len() as u64 + u64::from(CHECKSUM_BYTES);
        let mut written = Vec::new();
        for (life, puts) in sort_puts(puts) {
            for puts in plan::runs(&puts, self.pack_bytes, weight) {
                let id = self.new_pack_id(life);
                begun.push(id);
                let lengths: Vec<_> =
                    puts.iter().map(|(key, value)| (*key, value.len() as u32)).collect();
                let values = puts.iter().map(|(_, value)| Some(value.clone()));
                let file = self.files.create_pack(id)?;
                let pack = pack::write(&*file, id, &lengths, values)?;
                self.files.write_twin(&*file, id, pack.shape)?;
                written.push(pack);
            }
        }
        Ok(written)
    }

    /// Writes a batch's packs, and then lists them.
    fn write_batch(
        &self,
        Batch { removals, deletions, mut puts }: Batch,
        more: &mut dyn Iterator<Item = Put>,
        begun: &mut Vec<PackId>,
    ) -> io::Result<()> {
        let (mut written, mut gathered, mut bytes) = (Vec::new(), Vec::new(), 0);
        for put in more {
            bytes += put.2.len() as u64;
            gathered.push(put);
            if bytes >= GATHERED_PACKS * u64::from(self.pack_bytes) {
                written.extend(self.write_packs(std::mem::take(&mut gathered), begun)?);
                bytes = 0;
            }
        }
        // Or erasing one of the batch's own values would copy a whole pack of these.
        match bytes >= u64::from(self.pack_bytes) / APART_DIVISOR {
            true => written.extend(self.write_packs(gathered, begun)?),
            false => puts.extend(gathered),
        }
        written.extend(self.write_packs(puts, begun)?);
        let homes: BTreeSet<_> = begun.iter().map(|id| self.files.home(id.life())).collect();
        homes.into_iter().try_for_each(|home| self.files.sync_directory(home))?;

        let (removals, deletions) = (BTreeSet::from_iter(removals), BTreeSet::from_iter(deletions));
        let mut ledger = self.ledger.lock();
        let mut next = ledger.manifest().clone();
        {
            let index = self.index.read();
            let removed = removals.iter().flat_map(|space| index.places_in_space(space));
            let keys = written.iter().flat_map(|pack| &pack.entries).map(|(key, _)| *key);
            let keys = keys.filter(|key| !deletions.contains(key)).chain(deletions.iter().copied());
            let replaced =
                keys.filter(|key| !removals.contains(&key.space)).filter_map(|key| index.get(key));
            removed.chain(replaced).for_each(|place| next.kill(place));
        }
        written.iter().for_each(|pack| next.add(pack.id, pack.shape));
        ledger.replace(&self.files, next)?;

        let mut index = self.index.write();
        removals.iter().for_each(|space| index.remove_space(space));
        deletions.into_iter().for_each(|key| index.remove(key));
        written.iter().for_each(|pack| index.put(&pack.entries));
        index.retain_packs(ledger.manifest());
        Ok(())
    }

    /// Ends a write, failed or not, by removing the packs that it left unlisted.
    fn clean_up(&self, new_packs: &[PackId]) {
        let mut ledger = self.ledger.lock();
        ledger.abandon_unlisted(new_packs);
        if let Err(error) = ledger.sweep(&self.files) {
            tracing::warn!(%error, "could not remove unused packs; the next write tries again");
        }
    }

    /// The live values of `packs`, in key order.
    fn live_entries(&self, packs: &[PackId]) -> Vec<(Key, Place)> {
        if let Some(entries) = self.listed_entries(packs) {
            return entries;
        }
        // A writer that queued for the index during the scan would hold up every reader.
        let _no_writers = self.ledger.lock();
        self.index.read().entries_in_packs(packs)
    }

    /// [`Self::live_entries`] by the packs' own tables, at a cost that does not grow with the store.
    /// `None` if a table cannot be read.
    fn listed_entries(&self, packs: &[PackId]) -> Option<Vec<(Key, Place)>> {
        let mut entries = Vec::new();
        for &id in packs {
            let shape = self.ledger.lock().manifest().packs.get(&id)?.shape;
            entries.extend(pack::read_table(&*self.files.cached_pack(id).ok()??, id, shape).ok()?);
        }
        entries.retain(|&(key, place)| self.index.read().get(key) == Some(place));
        entries.sort();
        Some(entries)
    }

    /// Rewrites each group that `choose` picks as one pack, a group at a time, so this needs
    /// little free space and keeps its progress through a crash.
    fn rewrite(&self, choose: impl Fn(&Manifest) -> Vec<Vec<PackId>>) -> Result<(), StoreError> {
        let _alone = self.rewriting.lock();
        let groups = choose(self.ledger.lock().manifest());
        let mut left_behind = None;
        for group in groups {
            left_behind = left_behind.or(self.rewrite_group(&group)?);
        }
        self.ledger.lock().sweep(&self.files)?;
        left_behind.map_or(Ok(()), |key| Err(StoreError::DamagedValue(key)))
    }

    /// Moves the live values of `group` to one new pack. Names one that had to stay, if any did.
    /// The caller holds `rewriting`.
    fn rewrite_group(&self, group: &[PackId]) -> io::Result<Option<Key>> {
        let mut left_behind = None;
        let (mut entries, mut values) = (Vec::new(), Vec::new());
        for (key, place) in self.live_entries(group) {
            let found = self.files.read_value(key, place)?;
            // A commit may have replaced it meanwhile, and removed its pack.
            let is_live = self.index.read().get(key) == Some(place);
            if is_live && !matches!(found, Found::Sound(_)) {
                self.damaged.lock().insert(key);
            }
            if matches!(found, Found::Unreadable) {
                left_behind = left_behind.or(is_live.then_some(key));
            } else {
                entries.push((key, place));
                values.push(found.sound());
            }
        }
        if !entries.is_empty() {
            let id = self.new_pack_id(group[0].life());
            let copy = self.copy(id, &entries, &values);
            let moved = copy.and_then(|copy| self.adopt_copy(&entries, copy));
            self.clean_up(&[id]);
            moved?;
        }
        Ok(left_behind)
    }

    /// Writes a pack, and reads it back, since the originals go on its word.
    fn copy(
        &self,
        id: PackId,
        entries: &[(Key, Place)],
        values: &[Option<Bytes>],
    ) -> io::Result<Written> {
        let lengths: Vec<_> = entries.iter().map(|(key, place)| (*key, place.length)).collect();
        let file = self.files.create_pack(id)?;
        let written = pack::write(&*file, id, &lengths, values.iter().cloned())?;
        let mut is_whole = pack::read_table(&*file, id, written.shape).is_ok();
        for (&(key, place), value) in written.entries.iter().zip(values) {
            is_whole &= pack::read_value(&*file, key, place)? == *value;
        }
        if !is_whole {
            return Err(io::Error::other(format!("{} does not read back", id.file_name())));
        }
        self.files.write_twin(&*file, id, written.shape)?;
        self.files.sync_directory(self.files.home(id.life()))?;
        Ok(written)
    }

    /// Moves values to their copies, except those that a commit replaced or removed meanwhile.
    fn adopt_copy(&self, originals: &[(Key, Place)], copy: Written) -> io::Result<()> {
        let mut ledger = self.ledger.lock();
        let mut next = ledger.manifest().clone();
        next.add(copy.id, copy.shape);
        let (mut moved, mut dead) = (Vec::new(), Vec::new());
        let index = self.index.read();
        for (&(key, original), (_, copied)) in originals.iter().zip(copy.entries) {
            if index.get(key) == Some(original) {
                next.kill(original);
                moved.push((key, copied));
            } else {
                next.kill(copied);
                dead.push((key.space, copied));
            }
        }
        drop(index);
        ledger.replace(&self.files, next)?;
        let mut index = self.index.write();
        index.put(&moved);
        dead.into_iter().for_each(|(space, place)| index.note_dead(space, place));
        index.retain_packs(ledger.manifest());
        Ok(())
    }

    /// Notes the pack's damaged values. One that is gone, or whose table is damaged, would stop
    /// the next open, so its values are moved to another.
    fn check_pack(&self, id: PackId, shape: Shape) -> io::Result<()> {
        let file = self.files.open_pack(id)?;
        let Some(file) = file.filter(|file| pack::read_table(&**file, id, shape).is_ok()) else {
            tracing::warn!(pack = id.file_name(), "a pack does not read back; writing it again");
            return self.rewrite_group(&[id]).map(drop);
        };
        for (key, place) in self.live_entries(&[id]) {
            if pack::read_value(&*file, key, place)?.is_none() {
                self.damaged.lock().insert(key);
            }
        }
        Ok(())
    }
}

/// Leaves out each pack whose table cannot be read, if `excuse` passes over its error.
fn load_index(
    files: &Files,
    manifest: &Manifest,
    mut excuse: impl FnMut(PackId, StoreError) -> Result<(), StoreError>,
) -> Result<Index, StoreError> {
    let mut builder = IndexBuilder::default();
    for (&id, listing) in &manifest.packs {
        let table = files.read_table(id, listing.shape);
        let mut entries = table.or_else(|error| excuse(id, error).map(|()| Vec::new()))?;
        let dead = BTreeSet::from_iter(&listing.dead_offsets);
        for (key, place) in entries.extract_if(.., |(_, place)| dead.contains(&place.offset)) {
            builder.note_dead(key.space, place);
        }
        builder.add(&entries);
    }
    builder.finish().ok_or_else(|| StoreError::Damaged("two packs hold the same key".into()))
}

/// The last put of each key, sorted by key and parted by life.
fn sort_puts(puts: Vec<Put>) -> [(Life, Vec<(Key, Bytes)>); 4] {
    let mut last = BTreeMap::new();
    for (key, life, value) in puts {
        last.insert(key, (life, value));
    }
    Life::ALL.map(|wanted| {
        let puts = last.iter().filter(|(_, (life, _))| *life == wanted);
        (wanted, puts.map(|(key, (_, value))| (*key, value.clone())).collect())
    })
}

impl Store for PackStore {
    fn get(&self, key: Key) -> Result<Option<Bytes>, StoreError> {
        let mut failed = None;
        loop {
            let Some(place) = self.index.read().get(key) else { return Ok(None) };
            // A pack may be removed between the look-up and the read, but only after the index
            // has stopped naming it.
            if failed.replace(place) == Some(place) {
                return Err(StoreError::DamagedValue(key));
            }
            if let Found::Sound(value) = self.files.read_value(key, place)? {
                return Ok(Some(value));
            }
        }
    }

    fn get_run(&self, space: Space, indexes: Range<u64>) -> Result<Vec<Option<Bytes>>, StoreError> {
        let keys = indexes.clone().map(|index| Key { space, index });
        let entries: Vec<_> =
            keys.filter_map(|key| Some((key, self.index.read().get(key)?))).collect();
        let mut values = BTreeMap::new();
        for run in entries.chunk_by(|(_, a), (_, b)| a.pack == b.pack && a.end() == b.offset) {
            let file = self.files.cached_pack(run[0].1.pack)?;
            let read = file.and_then(|file| pack::read_adjacent(&*file, run)).unwrap_or_default();
            values.extend(run.iter().map(|(key, _)| key.index).zip(read));
        }
        // `get` settles whether the rest are absent, moved or damaged.
        let value = |index| {
            values
                .remove(&index)
                .map_or_else(|| self.get(Key { space, index }), |value| Ok(Some(value)))
        };
        indexes.map(value).collect()
    }

    fn is_spoilt(&self, key: Key) -> bool {
        let place = self.index.read().get(key);
        place.is_some_and(|place| matches!(self.files.read_value(key, place), Ok(Found::Spoilt)))
    }

    fn spaces(&self) -> Vec<Space> {
        self.index.read().spaces()
    }

    fn lengths(&self, space: Space, indexes: Range<u64>) -> Vec<u32> {
        self.index.read().lengths(space, indexes)
    }

    fn size(&self) -> u64 {
        let ledger = self.ledger.lock();
        ledger.manifest().packs.values().map(|pack| u64::from(pack.shape.values_bytes)).sum()
    }

    fn commit_with(
        &self,
        batch: Batch,
        more: &mut dyn Iterator<Item = Put>,
    ) -> Result<(), StoreError> {
        let mut begun = Vec::new();
        let result = self.write_batch(batch, more, &mut begun);
        self.clean_up(&begun);
        Ok(result?)
    }

    fn erase(&self) -> Result<(), StoreError> {
        self.rewrite(|manifest| plan::erase(manifest, self.pack_bytes, |_| true))?;
        Ok(self.files.sync_directories()?)
    }

    fn erase_spaces(&self, spaces: &BTreeSet<Space>) -> Result<(), StoreError> {
        let wanted = |pack| self.index.read().has_dead_of(pack, spaces);
        self.rewrite(|manifest| plan::erase(manifest, self.pack_bytes, wanted))?;
        Ok(self.files.sync_directories()?)
    }

    fn tidy(&self) -> Result<(), StoreError> {
        self.rewrite(|manifest| plan::tidy(manifest, self.pack_bytes))
    }

    fn take_damaged(&self) -> Vec<Key> {
        std::mem::take(&mut *self.damaged.lock()).into_iter().collect()
    }

    fn check(&self) -> Result<Vec<Key>, StoreError> {
        {
            let mut ledger = self.ledger.lock();
            if !self.files.has_manifest(ledger.manifest()) {
                tracing::warn!("the store's manifest does not read back; writing it again");
                ledger.restate(&self.files)?;
            }
        }
        // An erasure may run between two packs. What it moves goes to a later pack.
        let (mut checked, mut after) = (Ok(()), Bound::Unbounded);
        loop {
            let _alone = self.rewriting.lock();
            let ledger = self.ledger.lock();
            let next = ledger.manifest().packs.range((after, Bound::Unbounded)).next();
            let Some((&id, &Listing { shape, .. })) = next else { break };
            drop(ledger);
            checked = checked.and(self.check_pack(id, shape));
            after = Bound::Excluded(id);
        }
        checked?;
        Ok(self.take_damaged())
    }
}
