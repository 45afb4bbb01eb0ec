//! The steps of a run. Each has a process of its own, so that it can be killed and weighed.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use guildhall_store::Store;

use crate::Run;
use crate::traffic::{Block, PAGE_BLOCKS, PROGRESS, Purge, key};

const COLD_PAGES: usize = 400;
const WARM_PAGES: usize = 8_000;

/// A number from one of this process's files under `/proc`.
fn own_figure(file: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(format!("/proc/self/{file}"))?;
    let line = text.lines().find_map(|line| line.strip_prefix(name)).context("no such figure")?;
    Ok(line.trim().trim_end_matches(" kB").parse()?)
}

/// Runs `work` while another thread calls `chore` ten times a second.
fn beside<T>(
    mut chore: impl FnMut() -> Result<()> + Send,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        let chores = scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                chore()?;
                thread::sleep(Duration::from_millis(100));
            }
            Ok(())
        });
        let result = work();
        done.store(true, Ordering::Relaxed);
        chores.join().expect("the chore panicked").and(result)
    })
}

/// Checks that the last batch is whole and the next one absent, then commits the rest. Prints each
/// batch's number and microseconds.
pub fn fill(run: &Run) -> Result<()> {
    let (store, traffic) = (run.open()?, &run.traffic);
    let done = store.get(PROGRESS)?.map_or(Ok(0), |text| String::from_utf8_lossy(&text).parse())?;
    for &block in traffic.batches[..done].last().into_iter().flatten() {
        ensure!(store.get(key(block))? == Some(traffic.value(block, false)), "{block:?} is lost");
    }
    for &block in traffic.batches.get(done).into_iter().flatten() {
        ensure!(store.get(key(block))?.is_none(), "{block:?} is from half a batch");
    }
    let commit = |number| {
        let batch = traffic.batch(number);
        let start = Instant::now();
        store.commit(batch)?;
        println!("{number} {}", start.elapsed().as_micros());
        Ok(())
    };
    beside(|| Ok(store.tidy()?), || (done..traffic.batches.len()).try_for_each(commit))
}

/// Reads each page with one `get_run`, or else block by block.
fn read_pages(store: &dyn Store, pages: &[Block], readers: usize, by_run: bool) -> String {
    let read = |&(stream, first): &Block| {
        let (start, indexes) = (Instant::now(), first..first + PAGE_BLOCKS);
        let blocks = match by_run {
            true => store.get_run(key((stream, first)).space, indexes),
            false => indexes.map(|index| store.get(key((stream, index)))).collect(),
        };
        assert!(blocks.expect("a read failed").iter().all(Option::is_some), "a block is absent");
        start.elapsed()
    };
    let start = Instant::now();
    let mut times: Vec<Duration> = thread::scope(|scope| {
        let shares = pages.chunks(pages.len() / readers);
        let threads = shares.map(|share| scope.spawn(|| Vec::from_iter(share.iter().map(read))));
        Vec::from_iter(threads).into_iter().flat_map(|reader| reader.join().unwrap()).collect()
    });
    let rate = (pages.len() as u64 * PAGE_BLOCKS) as f64 / start.elapsed().as_secs_f64();
    times.sort();
    let (median, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
    let call = if by_run { "get_run" } else { "get" };
    format!(
        "{call} on {readers} threads, {rate:.0} blocks/s, page median {median:.2?}, p99 {p99:.2?}"
    )
}

/// Opens the store and reads pages, first from the disk and then from the page cache.
pub fn read(run: &Run) -> Result<()> {
    let pages = run.traffic.pages(WARM_PAGES);
    run.drop_from_page_cache()?;
    let (start, before_kib) = (Instant::now(), own_figure("status", "VmRSS:")?);
    let store = run.open()?;
    let grown_mib = || anyhow::Ok((own_figure("status", "VmRSS:")? - before_kib) / 1024);
    println!("cold open: {:.0?}, {} MiB resident", start.elapsed(), grown_mib()?);
    for (readers, by_run) in [(4, false), (4, true), (16, false), (16, true)] {
        run.drop_from_page_cache()?;
        let before_bytes = own_figure("io", "read_bytes:")?;
        let cold = read_pages(&store, &pages[..COLD_PAGES], readers, by_run);
        let read_kb = (own_figure("io", "read_bytes:")? - before_bytes) / 1000 / COLD_PAGES as u64;
        println!("cold: {cold}, {read_kb} KB from the disk for a page");
    }
    read_pages(&store, &pages, 16, true);
    for by_run in [false, true] {
        println!("warm: {}, {} MiB resident", read_pages(&store, &pages, 4, by_run), grown_mib()?);
    }
    Ok(())
}

/// Commits a purge and erases it, while small checkpoints go on.
pub fn purge(run: &Run, purge: Purge) -> Result<()> {
    let store = run.open()?;
    let batch = run.traffic.purge_batch(purge);
    let blocks = batch.puts.len();
    let marked = batch.puts[0].0;
    if store.get(marked)?.is_some_and(|value| value.starts_with(purge.marker().as_bytes())) {
        store.commit(batch)?;
    }
    println!("purge {purge:?}: {blocks} blocks, in {} files", run.files_with(&purge.marker())?);

    let (mut seed, mut worst) = (0, Duration::ZERO);
    let checkpoint = || {
        seed += 1;
        let (batch, start) = (run.traffic.states(seed, 10), Instant::now());
        store.commit(batch)?;
        worst = worst.max(start.elapsed());
        Ok(())
    };
    let (start, before_bytes) = (Instant::now(), own_figure("io", "write_bytes:")?);
    let time = beside(checkpoint, || Ok(store.erase().map(|()| start.elapsed())?))?;
    let written_mb = (own_figure("io", "write_bytes:")? - before_bytes) / 1_000_000;
    let left = run.files_with(&purge.marker())?;
    println!(
        "  erase {time:.2?}, {written_mb} MB written, worst commit {worst:.0?}, marker left in {left} files"
    );
    Ok(())
}

/// Compares every block with what it should be after all purges.
pub fn verify(run: &Run) -> Result<()> {
    let store = run.open()?;
    for block in run.traffic.blocks() {
        ensure!(
            store.get(key(block))? == Some(run.traffic.value(block, true)),
            "{block:?} is wrong"
        );
    }
    println!("all {} blocks are right", run.traffic.blocks().count());
    Ok(())
}
