//! The store on the operating system's own files.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use guildhall_host::SystemDisk;
use guildhall_store::{Batch, Key, Life, PackStore, Store};

fn open(directory: &Path, sealed_directory: &Path) -> PackStore {
    PackStore::open(Arc::new(SystemDisk), directory, sealed_directory).unwrap()
}

fn key(index: u64) -> Key {
    Key { space: [7; 16], index }
}

fn put(store: &PackStore, values: &[(u64, &'static str)]) {
    let puts = values.iter().map(|&(index, text)| (key(index), Life::Sealed, Bytes::from(text)));
    store.commit(Batch { puts: puts.collect(), ..Batch::default() }).unwrap();
}

fn holds_text(directory: &Path, text: &str) -> bool {
    let mut files =
        fs::read_dir(directory).unwrap().map(|entry| fs::read(entry.unwrap().path()).unwrap());
    files.any(|bytes| String::from_utf8_lossy(&bytes).contains(text))
}

#[test]
fn a_clone_made_of_hard_links_is_independent() {
    let root = tempfile::tempdir().unwrap();
    let (first, second) = (root.path().join("a/b"), root.path().join("clone"));
    let store = open(&first, &first);
    put(&store, &[(0, "secret"), (1, "kept")]);
    fs::create_dir(&second).unwrap();
    for entry in fs::read_dir(&first).unwrap().map(Result::unwrap) {
        fs::hard_link(entry.path(), second.join(entry.file_name())).unwrap();
    }

    put(&store, &[(0, "purged")]);
    assert!(holds_text(&first, "secret"));
    store.erase().unwrap();
    assert!(!holds_text(&first, "secret"));

    assert_eq!(open(&second, &second).get(key(0)).unwrap().unwrap(), "secret");
    drop(store);
    let store = open(&first, &first);
    assert_eq!(store.get(key(0)).unwrap().unwrap(), "purged");
    assert_eq!(store.get(key(1)).unwrap().unwrap(), "kept");
}

#[test]
fn a_sealed_directory_can_be_added_later() {
    let root = tempfile::tempdir().unwrap();
    let (main, sealed) = (root.path().join("main"), root.path().join("sealed"));
    put(&open(&main, &main), &[(0, "secret"), (1, "kept")]);

    let store = open(&main, &sealed);
    assert_eq!(store.get(key(1)).unwrap().unwrap(), "kept");
    put(&store, &[(0, "purged")]);
    store.erase().unwrap();
    assert!(!holds_text(&main, "secret") && !holds_text(&sealed, "secret"));
    assert!(!holds_text(&main, "kept") && holds_text(&sealed, "kept"));
}
