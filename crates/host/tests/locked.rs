//! A locked directory stays the one that is written to, wherever its path comes to lead.

use std::fs::{self, TryLockError};

use guildhall_host::{Disk, LockedDisk};

#[test]
fn every_change_goes_to_the_directory_that_was_locked() {
    let root = tempfile::tempdir().unwrap();
    let (path, covered) = (root.path().join("data"), root.path().join("covered"));
    let mut disk = LockedDisk::default();
    disk.lock(&path).unwrap();
    // The same directory may be given twice, but not to two holders.
    disk.lock(&path.join("../data")).unwrap();
    assert!(matches!(LockedDisk::default().lock(&path), Err(TryLockError::WouldBlock)));
    assert_eq!(disk.displaced(), None);

    fs::rename(&path, &covered).unwrap();
    assert_eq!(disk.displaced(), Some(&*path));
    fs::create_dir(&path).and_then(|()| fs::write(path.join("lock"), "")).unwrap();
    assert_eq!(disk.displaced(), Some(&*path));
    let inner = path.join("a/b");
    disk.create_dir(&inner).unwrap();
    for name in ["kept", "removed"] {
        disk.create(&inner.join(name)).unwrap().append(name.as_bytes()).unwrap();
    }
    disk.rename(&inner.join("kept"), &inner.join("renamed")).unwrap();
    disk.remove(&inner.join("removed")).and_then(|()| disk.sync_dir(&inner)).unwrap();
    assert_eq!(disk.list(&inner).unwrap(), ["renamed"]);
    assert_eq!(fs::read(covered.join("a/b/renamed")).unwrap(), b"kept");
    assert_eq!(fs::read_dir(&path).unwrap().count(), 1);
    assert!(disk.create(&root.path().join("outside")).is_err());
}

#[test]
fn a_file_keeps_its_id_through_a_rename_and_a_copy_in_its_place_has_another() {
    let root = tempfile::tempdir().unwrap();
    let [draft, index] = ["draft", "index"].map(|name| root.path().join(name));
    let mut disk = LockedDisk::default();
    disk.lock(root.path()).unwrap();
    let original = disk.create(&draft).unwrap().id().unwrap();
    disk.rename(&draft, &index).unwrap();
    assert!(disk.open(&index).unwrap().id().unwrap().is_same(original));
    fs::copy(&index, &draft).and_then(|_| fs::rename(&draft, &index)).unwrap();
    assert!(!disk.open(&index).unwrap().id().unwrap().is_same(original));
}
