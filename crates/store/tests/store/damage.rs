//! Damaged files are reported, and never read as other, older or absent values.

use std::path::{Path, PathBuf};

use guildhall_store::{Key, Life, PackStore, Store, StoreError};
use guildhall_testhost::{Image, MemoryDisk};

use crate::fixture::*;

/// The keys that read as damaged. Every other key must read as `model` says.
fn damaged_keys(store: &PackStore, model: &Model) -> Vec<Key> {
    let is_damaged = |key: &Key| match store.get(*key) {
        Err(StoreError::DamagedValue(reported)) if reported == *key => true,
        found => {
            assert_eq!(found.unwrap().as_ref(), model.0.get(key));
            false
        }
    };
    let damaged: Vec<_> = model.0.keys().copied().filter(is_damaged).collect();
    for space in store.spaces() {
        let first = damaged.iter().find(|key| key.space == space);
        match store.get_run(space, 0..INDEXES) {
            Err(StoreError::DamagedValue(key)) => assert_eq!(Some(&key), first),
            other => assert!(other.is_ok() && first.is_none()),
        }
    }
    damaged
}

fn repair(store: &PackStore, model: &Model, keys: &[Key]) {
    let puts: Vec<_> = keys.iter().map(|key| (*key, Life::Sealed, model.0[key].clone())).collect();
    store.commit(batch(&[], &puts)).unwrap();
}

/// Opens `image` and follows any damage through a rewrite, a restart and its repair. Returns
/// whether any was reported.
fn reports_damage(image: &Image, model: &Model) -> bool {
    let disk = MemoryDisk::new(0);
    disk.restore(image);
    let store = match open(&disk) {
        Err(StoreError::Damaged(_)) => {
            assert!(disk.image() == *image, "a damaged store was changed");
            discard(&disk).unwrap();
            assert_eq!(contents(&open(&disk).unwrap()), Model::default());
            return true;
        }
        other => other.unwrap(),
    };
    let damaged = damaged_keys(&store, model);
    assert_eq!(store.check().unwrap(), damaged);

    store.tidy().unwrap();
    store.erase().unwrap();
    assert!(!on_disk(&disk, b"dead"));
    let store = open(&disk).unwrap();
    assert_eq!(damaged_keys(&store, model), damaged);

    repair(&store, model, &damaged);
    assert_eq!(&contents(&store), model);
    assert_eq!(store.check().unwrap(), []);
    !damaged.is_empty()
}

/// A store with dead values, in which damage may be harmless, and then one without.
fn images() -> [(Image, Model, bool); 2] {
    let disk = MemoryDisk::new(0);
    let (store, model) = used_store(&disk, SEALED);
    let used = disk.image();
    store.erase().unwrap();
    [(used, model.clone(), false), (disk.image(), model, true)]
}

/// Replaces each file in turn with each of its `variants`, where `None` removes it.
fn damage_each_file(variants: impl Fn(&[u8]) -> Vec<Option<Vec<u8>>>) {
    for (image, model, all_live) in images() {
        assert!(!reports_damage(&image, &model));
        for (path, bytes) in image.contents() {
            for (number, variant) in variants(bytes).into_iter().enumerate() {
                let mut image = image.clone();
                image.files.remove(path);
                image.files.extend(variant.map(|bytes| (path.clone(), bytes)));
                let is_noticed = reports_damage(&image, &model) || !all_live;
                if path.ends_with("manifest.copy") {
                    // It costs nothing, so the check mends it and reports no value.
                    let disk = MemoryDisk::new(0);
                    disk.restore(&image);
                    assert_eq!(open(&disk).unwrap().check().unwrap(), []);
                    assert_eq!(disk.image().files[path], *bytes, "variant {number}");
                } else {
                    assert!(is_noticed, "{path:?}, variant {number}");
                }
            }
        }
    }
}

#[test]
fn every_flipped_bit_is_reported() {
    damage_each_file(|bytes| {
        let flipped = |bit: usize| {
            let mut bytes = bytes.to_vec();
            bytes[bit / 8] ^= 1 << (bit % 8);
            Some(bytes)
        };
        (0..bytes.len() * 8).map(flipped).collect()
    });
}

#[test]
fn every_cut_is_reported() {
    damage_each_file(|bytes| (0..bytes.len()).map(|end| Some(bytes[..end].to_vec())).collect());
}

#[test]
fn every_missing_or_zeroed_file_is_reported() {
    damage_each_file(|bytes| vec![None, Some(vec![0; bytes.len()])]);
}

#[test]
fn a_lost_directory_is_reported() {
    let [(image, model, _), _] = images();
    for directory in [MAIN, SEALED] {
        let mut image = image.clone();
        image.files.retain(|path, _| !path.starts_with(directory));
        assert!(reports_damage(&image, &model));
    }
}

#[test]
fn an_older_pack_of_the_same_shape_does_not_pass_for_a_newer_one() {
    let disk = MemoryDisk::new(0);
    let mut model = Model::default();
    let mut sealed_file = |text| {
        let store = open(&disk).unwrap();
        model.commit(&store, batch(&[0], &[]));
        model.commit(&store, batch(&[], &[sealed(0, 0, text)]));
        disk.image().files.into_iter().find(|(path, _)| path.starts_with(SEALED)).unwrap()
    };
    let ((_, old_bytes), (new_path, _)) = (sealed_file("old"), sealed_file("new"));
    let mut image = disk.image();
    image.files.insert(new_path, old_bytes);
    assert!(reports_damage(&image, &model));
}

#[test]
fn check_finds_damage_to_an_open_store_in_time_for_the_next_start() {
    let [_, (image, model, _)] = images();
    for (path, bytes) in image.contents() {
        // `None` removes the file.
        for byte in (0..bytes.len() as u64).map(Some).chain([None]) {
            let disk = MemoryDisk::new(0);
            disk.restore(&image);
            let store = open(&disk).unwrap();
            match byte {
                Some(byte) => disk.flip_bit(path, byte * 8),
                None => disk.mount().remove(path).unwrap(),
            }
            let damaged = store.check().unwrap();
            // A replica repairs only what it cannot read, so the store must mend the rest.
            assert_eq!(damaged_keys(&store, &model), damaged, "{path:?}, byte {byte:?}");
            if !damaged.is_empty() {
                repair(&store, &model, &damaged);
            }
            disk.power_loss();
            assert_eq!(contents(&open(&disk).unwrap()), model);
        }
    }
}

#[test]
fn a_later_format_is_left_alone() {
    let [(mut image, ..), _] = images();
    let manifest = image.files.get_mut(&Path::new(MAIN).join("manifest")).unwrap();
    manifest.truncate(8);
    manifest.extend(2u32.to_le_bytes());
    manifest.extend(crc32fast::hash(manifest).to_le_bytes());
    let disk = MemoryDisk::new(0);
    disk.restore(&image);
    assert!(matches!(open(&disk), Err(StoreError::Version(2))));
    assert!(matches!(discard(&disk), Err(StoreError::Version(2))));
    assert!(disk.image() == image);
}

#[test]
fn other_files_in_the_directories_are_left_alone() {
    let [(mut image, model, _), _] = images();
    let others =
        ["/main/key.pem", "/sealed/1-sealed.pack", "/sealed/notes-1.pack"].map(PathBuf::from);
    image.files.extend(others.clone().map(|path| (path, vec![1])));
    let disk = MemoryDisk::new(0);
    disk.restore(&image);
    assert_eq!(contents(&open(&disk).unwrap()), model);
    discard(&disk).unwrap();
    assert!(disk.image().files.keys().eq(&others));
}

#[test]
fn a_rewrite_leaves_in_place_what_it_cannot_read_and_names_it() {
    let [(image, model, _), _] = images();
    let mut named = 0;
    for (path, bytes) in image.files.iter().filter(|(path, _)| !path.ends_with("manifest")) {
        for byte in 0..bytes.len() as u64 {
            let disk = MemoryDisk::new(0);
            disk.restore(&image);
            let (store, bad) = (open(&disk).unwrap(), path.clone());
            disk.fail_reads(move |path, bytes| path == bad && bytes.contains(&byte));
            let unreadable = damaged_keys(&store, &model);
            assert!(unreadable.iter().all(|key| store.check().unwrap().contains(key)));
            let (_, erased) = (store.tidy(), store.erase());
            assert_eq!(erased.is_ok(), !on_disk(&disk, b"dead"), "{path:?}, byte {byte}");
            let damaged = store.take_damaged();
            assert!(damaged == unreadable || damaged.is_empty() && erased.is_ok());
            named += damaged.len();

            disk.mend();
            store.erase().unwrap();
            assert!(!on_disk(&disk, b"dead"));
            assert_eq!(contents(&open(&disk).unwrap()), model, "{path:?}, byte {byte}");
        }
    }
    assert!(named > 0);
}

#[test]
fn a_rewrite_leaves_in_place_what_is_in_a_pack_that_is_away() {
    let [(image, model, _), _] = images();
    let disk = MemoryDisk::new(0);
    disk.restore(&image);
    let (store, mount) = (open(&disk).unwrap(), disk.mount());
    let packs = Vec::from_iter(image.files.keys().filter(|path| path.starts_with(SEALED)));
    packs.iter().for_each(|path| mount.rename(path, &path.with_extension("away")).unwrap());
    assert!(store.erase().is_err());
    packs.iter().for_each(|path| mount.rename(&path.with_extension("away"), path).unwrap());
    assert_eq!(contents(&open(&disk).unwrap()), model);
}

#[test]
fn no_pack_goes_before_its_copy_has_been_read_back() {
    let [(image, model, _), _] = images();
    let disk = MemoryDisk::new(0);
    disk.restore(&image);
    let (store, before) = (open(&disk).unwrap(), image.files.clone());
    disk.fail_reads(move |path, _| !before.contains_key(path));
    assert!(store.erase().is_err() && store.tidy().is_err());
    assert_eq!(contents(&store), model);
}

#[test]
fn a_check_goes_on_past_a_table_that_cannot_be_read() {
    let [_, (image, model, _)] = images();
    let disk = MemoryDisk::new(0);
    disk.restore(&image);
    let store = open(&disk).unwrap();
    disk.fail_reads(|path, _| !path.ends_with("manifest"));
    assert_eq!(store.check().unwrap(), Vec::from_iter(model.0.into_keys()));
}
