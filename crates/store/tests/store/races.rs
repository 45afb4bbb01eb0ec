//! Commits, reads and rewrites that overlap.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::thread;

use guildhall_host::{Disk, File};
use guildhall_store::{PackStore, Store};
use guildhall_testhost::MemoryDisk;
use parking_lot::Mutex;

use crate::fixture::*;

type Interruption = Box<dyn FnOnce() + Send>;

/// Runs another call just before a pack is opened or created, and watches the open files.
struct Spy {
    disk: Arc<dyn Disk>,
    /// How many packs pass first.
    planned: Mutex<Option<(usize, Interruption)>>,
    opened: Mutex<Vec<Weak<dyn File>>>,
}

impl Spy {
    fn open_store(disk: &MemoryDisk) -> (Arc<Self>, Arc<PackStore>) {
        let spy =
            Arc::new(Self { disk: disk.mount(), planned: None.into(), opened: Vec::new().into() });
        (spy.clone(), Arc::new(open_in(spy, SEALED).unwrap()))
    }

    fn reach(&self, path: &Path) {
        if path.extension().is_some_and(|extension| extension == "pack") {
            let planned = self.planned.lock().take();
            match planned {
                Some((0, interruption)) => interruption(),
                Some((left, interruption)) => *self.planned.lock() = Some((left - 1, interruption)),
                None => {}
            }
        }
    }

    fn open_files(&self) -> usize {
        self.opened.lock().iter().filter_map(Weak::upgrade).count()
    }
}

impl Disk for Spy {
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.disk.create_dir(path)
    }
    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.disk.list(path)
    }
    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.reach(path);
        self.disk.create(path)
    }
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.reach(path);
        self.disk.open(path).inspect(|file| self.opened.lock().push(Arc::downgrade(file)))
    }
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.disk.rename(from, to)
    }
    fn remove(&self, path: &Path) -> io::Result<()> {
        self.disk.remove(path)
    }
    fn space(&self, path: &Path) -> io::Result<guildhall_host::FreeSpace> {
        self.disk.space(path)
    }
    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.disk.sync_dir(path)
    }
}

#[test]
fn a_commit_in_the_middle_of_a_rewrite_wins() {
    let overtaking = || batch(&[2], &[sealed(0, 1, "overtaken"), sealed(0, 4, "overtaken")]);
    for rewrite in [PackStore::erase, PackStore::tidy] {
        for step in 0.. {
            let disk = MemoryDisk::new(0);
            let (_, mut model) = used_store(&disk, SEALED);
            let (spy, store) = Spy::open_store(&disk);
            let committer = store.clone();
            *spy.planned.lock() =
                Some((step, Box::new(move || committer.commit(overtaking()).unwrap())));
            rewrite(&store).unwrap();
            if spy.planned.lock().take().is_some() {
                assert!(step >= 4);
                break;
            }
            model.apply(&overtaking());
            assert_eq!(contents(&store), model);
            store.erase().unwrap();
            disk.power_loss();
            assert!(!on_disk(&disk, b"neighbour") && !on_disk(&disk, b"state"));
            assert_eq!(contents(&open(&disk).unwrap()), model);
        }
    }
}

#[test]
fn an_erase_in_the_middle_of_a_commit_spares_its_packs() {
    let disk = MemoryDisk::new(0);
    let (_, mut model) = used_store(&disk, SEALED);
    let (spy, store) = Spy::open_store(&disk);
    let eraser = store.clone();
    *spy.planned.lock() = Some((1, Box::new(move || eraser.erase().unwrap())));
    model.commit(&store, batch(&[], &[sealed(0, 1, "block"), changing(2, 1, "state")]));
    assert!(!on_disk(&disk, b"dead"));
    disk.power_loss();
    assert_eq!(contents(&open(&disk).unwrap()), model);
}

#[test]
fn a_read_follows_a_value_that_moves() {
    let disk = MemoryDisk::new(0);
    used_store(&disk, SEALED);
    let (spy, store) = Spy::open_store(&disk);
    let eraser = store.clone();
    *spy.planned.lock() = Some((0, Box::new(move || eraser.erase().unwrap())));
    assert_eq!(store.get(key(0, 1)).unwrap().unwrap(), "neighbour");
    assert!(!on_disk(&disk, b"dead"));
}

#[test]
fn few_files_stay_open_and_no_removed_one() {
    let disk = MemoryDisk::new(0);
    used_store(&disk, SEALED);
    let (spy, store) = Spy::open_store(&disk);
    contents(&store);
    assert_eq!(spy.open_files(), 2);
    store.commit(batch(&[0, 2], &[])).unwrap();
    assert_eq!(spy.open_files(), 0);
}

#[test]
fn threads_never_read_a_stale_or_absent_value() {
    const ROUNDS: u64 = 2_000;
    let disk = MemoryDisk::new(0);
    let store = open(&disk).unwrap();
    let put = |round: u64| sealed(0, round % INDEXES, &round.to_string());
    store.commit(batch(&[], &Vec::from_iter((0..INDEXES).map(put)))).unwrap();
    let committed = AtomicU64::new(INDEXES);
    let read = || {
        let floor = committed.load(Ordering::SeqCst) - INDEXES;
        for (index, value) in (0..).zip(store.get_run([0; 16], 0..INDEXES).unwrap()) {
            let round: u64 = str::from_utf8(&value.unwrap()).unwrap().parse().unwrap();
            assert!(round >= floor && round % INDEXES == index);
        }
    };
    let chores: [&(dyn Fn() + Sync); 4] =
        [&read, &|| store.erase().unwrap(), &|| store.tidy().unwrap(), &|| {
            assert_eq!(store.check().unwrap(), [])
        }];
    thread::scope(|scope| {
        let writer = Arc::new(scope.spawn(|| {
            for round in (INDEXES..ROUNDS).step_by(2) {
                store.commit(batch(&[], &[put(round - 1), put(round), put(round + 1)])).unwrap();
                committed.store(round + 2, Ordering::SeqCst);
            }
        }));
        for chore in chores {
            let writer = writer.clone();
            scope.spawn(move || {
                while !writer.is_finished() {
                    chore();
                }
            });
        }
    });
    let last = contents(&store);
    disk.power_loss();
    assert_eq!(contents(&open(&disk).unwrap()), last);
}
