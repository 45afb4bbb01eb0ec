//! What loading its checkpoint costs a replica at its start. The argument is a stopped replica's
//! `store-N` directory, such as `guildhall-lab run --keep` leaves. With `$REWRITE` it then writes
//! a whole checkpoint there.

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

/// The peak since the last call, and what is resident.
fn print_memory() -> std::io::Result<()> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let is_wanted = |line: &&str| line.starts_with("VmHWM") || line.starts_with("VmRSS");
    println!("{}", Vec::from_iter(status.lines().filter(is_wanted)).join(" "));
    std::fs::write("/proc/self/clear_refs", "5")
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for directory in std::env::args().skip(1).map(PathBuf::from).filter(|it| it.is_dir()) {
        let began = Instant::now();
        let store = PackStore::open(Arc::new(SystemDisk), &directory, &directory)?;
        let archive = Archive::new(Arc::new(store));
        let (view, mark) = guildhall_machine::load(&archive)?;
        let (took, used) = (began.elapsed(), clock_gettime(ClockId::ProcessCPUTime));
        let commits: u64 = view.groups.values().map(|group| group.commits()).sum();
        println!(
            "{commits} commits: {took:.2?}, with {:.2?} on all threads",
            Duration::try_from(used)?
        );
        let rosters = view.groups.values().flat_map(|it| it.streams.values().map(|it| it.state()));
        let (rows, bytes) =
            rosters.fold((0, 0), |sum, it| (sum.0 + it.roster.len(), sum.1 + it.roster.bytes()));
        let indexes: u64 = view.groups.values().map(|it| it.circles.map_bytes()).sum();
        println!(
            "{rows} rows ask for {} kB, and their index of circles for {}",
            bytes >> 10,
            indexes >> 10
        );
        print_memory()?;
        if std::env::var_os("REWRITE").is_some() {
            let began = Instant::now();
            guildhall_machine::save(&archive, &view, &view, mark.unwrap_or_default(), true)?;
            println!("a whole checkpoint: {:.2?}", began.elapsed());
            print_memory()?;
        }
        std::mem::forget(view);
    }
    Ok(())
}
