//! A store with tiny packs on a disk in memory, and a map that says what it should hold.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use guildhall_host::Disk;
use guildhall_store::{Batch, Key, Life, Limits, PackStore, Store, StoreError};
use guildhall_testhost::MemoryDisk;

pub const MAIN: &str = "/main";
pub const SEALED: &str = "/sealed";
/// Tests keep below these, so that `contents` can ask for every key.
pub const SPACES: u8 = 4;
pub const INDEXES: u64 = 16;

pub type Put = (Key, Life, Bytes);

pub fn key(space: u8, index: u64) -> Key {
    Key { space: [space; 16], index }
}

pub fn sealed(space: u8, index: u64, text: &str) -> Put {
    (key(space, index), Life::Sealed, Bytes::copy_from_slice(text.as_bytes()))
}

pub fn changing(space: u8, index: u64, text: &str) -> Put {
    (key(space, index), Life::Changing, Bytes::copy_from_slice(text.as_bytes()))
}

pub fn batch(removals: &[u8], puts: &[Put]) -> Batch {
    let removals = removals.iter().map(|space| [*space; 16]).collect();
    Batch { removals, puts: puts.to_vec(), ..Batch::default() }
}

pub fn open_in(disk: Arc<dyn Disk>, sealed_directory: &str) -> Result<PackStore, StoreError> {
    let limits = Limits { pack_bytes: 128, open_files: 2 };
    PackStore::open_with_limits(disk, Path::new(MAIN), Path::new(sealed_directory), limits)
}

pub fn open(disk: &MemoryDisk) -> Result<PackStore, StoreError> {
    open_in(disk.mount(), SEALED)
}

/// Sets the store aside, and then erases that.
pub fn discard(disk: &MemoryDisk) -> Result<(), StoreError> {
    PackStore::set_aside(disk.mount(), Path::new(MAIN), Path::new(SEALED))?;
    let erase = |path| guildhall_host::erase_set_aside(&*disk.mount(), Path::new(path));
    Ok([MAIN, SEALED].into_iter().try_for_each(erase)?)
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Model(pub BTreeMap<Key, Bytes>);

impl Model {
    pub fn apply(&mut self, batch: &Batch) {
        self.0.retain(|key, _| {
            !batch.removals.contains(&key.space) && !batch.deletions.contains(key)
        });
        self.0.extend(batch.puts.iter().map(|(key, _, value)| (*key, value.clone())));
    }

    pub fn commit(&mut self, store: &PackStore, batch: Batch) {
        self.apply(&batch);
        store.commit(batch).unwrap();
    }

    pub fn holds(&self, text: &[u8]) -> bool {
        self.0.values().any(|value| contains(value, text))
    }
}

pub fn contents(store: &PackStore) -> Model {
    let keys = (0..SPACES).flat_map(|space| (0..INDEXES).map(move |index| key(space, index)));
    let values: BTreeMap<_, _> =
        keys.filter_map(|key| Some((key, store.get(key).unwrap()?))).collect();
    let mut spaces: Vec<_> = values.keys().map(|key| key.space).collect();
    spaces.dedup();
    assert_eq!(store.spaces(), spaces);
    for space in spaces {
        let expected = (0..INDEXES).map(|index| values.get(&Key { space, index }).cloned());
        assert_eq!(store.get_run(space, 0..INDEXES).unwrap(), Vec::from_iter(expected));
    }
    Model(values)
}

pub fn contains(bytes: &[u8], text: &[u8]) -> bool {
    bytes.windows(text.len()).any(|window| window == text)
}

pub fn on_disk(disk: &MemoryDisk, text: &[u8]) -> bool {
    disk.image().files.values().any(|bytes| contains(bytes, text))
}

/// Packs of both lives, some small and some partly dead. Every dead value says "dead".
pub fn used_store(disk: &MemoryDisk, sealed_directory: &str) -> (PackStore, Model) {
    let store = open_in(disk.mount(), sealed_directory).unwrap();
    let mut model = Model::default();
    let first = [
        sealed(0, 0, "dead block"),
        sealed(0, 1, "neighbour"),
        sealed(0, 2, ""),
        sealed(1, 0, "dead stream"),
        changing(2, 0, "dead state"),
        changing(2, 1, "quiet state"),
    ];
    model.commit(&store, batch(&[], &first));
    for index in 3..11 {
        model.commit(&store, batch(&[], &[sealed(0, index, &format!("small block {index}"))]));
    }
    model.commit(&store, batch(&[1], &[sealed(0, 0, "withheld"), changing(2, 0, "new state")]));
    (store, model)
}
