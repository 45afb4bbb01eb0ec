//! What loading its checkpoint costs a replica at its start. The argument is a stopped replica's
//! `store-N` directory, such as `guildhall-lab run --keep` leaves.

#![allow(missing_docs)]

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use guildhall_host::SystemDisk;
use guildhall_machine::history::Archive;
use guildhall_store::PackStore;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for directory in std::env::args().skip(1).map(PathBuf::from).filter(|it| it.is_dir()) {
        let began = Instant::now();
        let store = PackStore::open(Arc::new(SystemDisk), &directory, &directory)?;
        let (view, _) = guildhall_machine::load(&Archive::new(Arc::new(store)))?;
        let (took, used) = (began.elapsed(), clock_gettime(ClockId::ProcessCPUTime));
        let commits: u64 = view.groups.values().map(|group| group.commits()).sum();
        println!(
            "{commits} commits: {took:.2?}, with {:.2?} on all threads",
            Duration::try_from(used)?
        );
        std::mem::forget(view);
    }
    Ok(())
}
