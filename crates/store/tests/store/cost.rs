//! What commits and rewrites cost, counted in disk operations and files.

use std::path::Path;

use bytes::Bytes;
use guildhall_store::{Batch, Key, Life, PackStore, Store, StoreError, VALUE_BYTES_MAX};
use guildhall_testhost::MemoryDisk;

use crate::fixture::*;

#[test]
fn a_commit_costs_the_same_however_many_spaces_it_touches() {
    let cost = |spaces: u128| {
        let disk = MemoryDisk::new(0);
        let store = PackStore::open(disk.mount(), Path::new(MAIN), Path::new(SEALED)).unwrap();
        let puts = (0..spaces).map(|space| {
            let life = if space % 2 == 0 { Life::Sealed } else { Life::Changing };
            (Key { space: space.to_be_bytes(), index: 0 }, life, Bytes::from("value"))
        });
        let before = disk.changes();
        store.commit(Batch { puts: puts.collect(), ..Batch::default() }).unwrap();
        assert_eq!(store.spaces().len() as u128, spaces);
        (disk.changes() - before, disk.image().files.len())
    };
    assert_eq!(cost(2), cost(20_000));
}

#[test]
fn tidy_merges_small_packs_and_then_rests() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk).unwrap();
    for index in 0..400 {
        store.commit(batch(&[], &[sealed(0, index, "")])).unwrap();
        store.tidy().unwrap();
    }
    store.tidy().unwrap();
    // 1,600 bytes fill 25 packs by half, and up to 7 of each small size may wait.
    assert!(disk.image().files.len() <= 1 + 25 + 3 * 7);
    let before = disk.changes();
    store.tidy().unwrap();
    assert_eq!(disk.changes(), before);
}

#[test]
fn tidy_frees_a_pack_only_once_it_is_mostly_dead() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk).unwrap();
    store
        .commit(batch(&[], &[0, 1, 2].map(|space| sealed(space, 0, &format!("block {space}")))))
        .unwrap();
    for (space, still_there) in [(0, true), (1, false)] {
        store.commit(batch(&[space], &[])).unwrap();
        store.tidy().unwrap();
        assert_eq!(on_disk(&disk, b"block 0"), still_there);
    }
}

#[test]
fn erase_rewrites_only_packs_with_dead_values() {
    let disk = MemoryDisk::new(0);
    let (store, _) = used_store(&disk, SEALED);
    let before = disk.image();
    store.erase().unwrap();
    let after = disk.image().files;
    for (path, bytes) in before.contents() {
        assert_eq!(after.contains_key(path), !contains(bytes, b"dead"), "{path:?}");
    }
}

#[test]
fn erasing_one_space_leaves_the_packs_of_others_alone() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk).unwrap();
    for (space, old) in [(0, "secret"), (1, "stale")] {
        store.commit(batch(&[], &[changing(space, 0, old), changing(space, 1, "kept")])).unwrap();
        store.commit(batch(&[], &[changing(space, 0, "new")])).unwrap();
    }
    store.erase_spaces(&[[0; 16]].into()).unwrap();
    assert_eq!((on_disk(&disk, b"secret"), on_disk(&disk, b"stale")), (false, true));
}

#[test]
fn the_largest_index_is_kept_and_too_large_a_value_is_refused() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk).unwrap();
    let last = [sealed(0, u64::MAX - 1, "a"), sealed(0, u64::MAX, "b"), sealed(1, 0, "c")];
    store.commit(batch(&[], &last)).unwrap();
    let huge = (key(0, 0), Life::Sealed, vec![0; VALUE_BYTES_MAX + 1].into());
    assert!(matches!(store.commit(batch(&[0], &[huge])), Err(StoreError::Io(_))));
    assert_eq!(open(&disk).unwrap().get(key(0, u64::MAX)).unwrap().unwrap(), "b");
}
