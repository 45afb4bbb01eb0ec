//! Fills a store with skewed history, kills it, reads it and purges it. Linux only.
//!
//! ```text
//! cargo run --release -p guildhall-store --example store_bench -- PACK_MIB MILLION_COMMITS DIRECTORY
//! ```
//!
//! `DIRECTORY` must not exist. It needs 240 MB for each million commits, and is removed at the end.

mod steps;
mod traffic;

use std::io::{BufRead, BufReader, Lines};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Context, Result, bail, ensure};
use guildhall_host::SystemDisk;
use guildhall_store::{Limits, PackStore};
use rustix::fs::{Advice, fadvise};

use traffic::{COMMITS_PER_BLOCK, Purge, Traffic};

const KILLS: usize = 3;

struct Run {
    limits: Limits,
    directory: PathBuf,
    traffic: Traffic,
}

impl Run {
    fn open(&self) -> Result<PackStore> {
        let directory = &self.directory;
        Ok(PackStore::open_with_limits(Arc::new(SystemDisk), directory, directory, self.limits)?)
    }

    fn drop_from_page_cache(&self) -> Result<()> {
        for path in files_under(&self.directory)? {
            let file = fs::File::open(path)?;
            file.sync_all()?;
            fadvise(&file, 0, None, Advice::DontNeed)?;
        }
        Ok(())
    }

    fn files_with(&self, marker: &str) -> Result<usize> {
        let files = files_under(&self.directory)?;
        let finder = memchr::memmem::Finder::new(marker);
        let count = |share: &[PathBuf]| {
            // A file that was removed since the listing holds nothing.
            share
                .iter()
                .filter(|path| fs::read(path).is_ok_and(|bytes| finder.find(&bytes).is_some()))
                .count()
        };
        Ok(thread::scope(|scope| {
            let searchers =
                files.chunks(files.len() / 4 + 1).map(|share| scope.spawn(|| count(share)));
            Vec::from_iter(searchers).into_iter().map(|searcher| searcher.join().unwrap()).sum()
        }))
    }

    fn report_disk(&self, purged: bool) -> Result<()> {
        let files = files_under(&self.directory)?;
        let used =
            files.iter().map(|path| Ok(path.metadata()?.blocks() * 512)).sum::<Result<u64>>()?;
        let overhead = (used as f64 / self.traffic.live_bytes(purged) as f64 - 1.0) * 100.0;
        println!(
            "disk: {} MB in {} files, {overhead:.2}% over the values",
            used / 1_000_000,
            files.len()
        );
        Ok(())
    }

    /// Fills the store in several processes, each but the last killed in the middle of a batch.
    fn fill(&self) -> Result<()> {
        let batches = self.traffic.batches.len();
        let (mut times, mut acknowledged) = (Vec::new(), 0);
        for part in 1..=KILLS + 1 {
            let (mut child, lines) = start_step("fill")?;
            for line in lines {
                let line = line?;
                let (number, micros) = line.split_once(' ').context("an odd line")?;
                ensure!(number.parse::<usize>()? >= acknowledged, "an acknowledged batch was lost");
                acknowledged = number.parse::<usize>()? + 1;
                let time = Duration::from_micros(micros.parse()?);
                times.push(time);
                if part <= KILLS && acknowledged >= batches * part / (KILLS + 1) {
                    thread::sleep(time * part as u32 / (KILLS as u32 + 1));
                    child.kill()?;
                }
            }
            ensure!(child.wait()?.code().unwrap_or(0) == 0, "filling failed");
        }
        times.sort();
        let commits = (times.len() * self.traffic.batches[0].len()) as u64 * COMMITS_PER_BLOCK;
        let millions = commits as f64 / times.iter().sum::<Duration>().as_secs_f64() / 1e6;
        let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
        println!(
            "fill: {millions:.2} million commits/s, batch median {median:.0?}, worst {worst:.0?}"
        );
        Ok(())
    }

    fn all_steps(&self) -> Result<()> {
        self.fill()?;
        self.report_disk(false)?;
        run_step("read")?;
        for purge in Purge::ALL {
            let step = format!("{purge:?}");
            if purge == Purge::Interrupted {
                let (mut child, mut lines) = start_step(&step)?;
                lines.next().context("the purge failed")??;
                thread::sleep(Duration::from_millis(300));
                child.kill()?;
                child.wait()?;
            }
            run_step(&step)?;
        }
        run_step("verify")?;
        self.report_disk(true)
    }
}

fn files_under(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() { files.extend(files_under(&path)?) } else { files.push(path) }
    }
    Ok(files)
}

fn step_command(step: &str) -> Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args().skip(1)).arg(step);
    Ok(command)
}

fn start_step(step: &str) -> Result<(Child, Lines<BufReader<ChildStdout>>)> {
    let mut child = step_command(step)?.stdout(Stdio::piped()).spawn()?;
    let output = child.stdout.take().context("no pipe")?;
    Ok((child, BufReader::new(output).lines()))
}

fn run_step(step: &str) -> Result<()> {
    ensure!(step_command(step)?.status()?.success(), "step {step} failed");
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [pack_mib, millions, directory, step @ ..] = &arguments[..] else {
        bail!("usage: store_bench PACK_MIB MILLION_COMMITS DIRECTORY");
    };
    let traffic = Traffic::new(millions.parse::<u64>()?.max(1) * 1_000_000);
    let pack_bytes = pack_mib.parse::<u32>()?.checked_mul(1 << 20).context("too large a pack")?;
    let limits = Limits { pack_bytes, ..Limits::default() };
    let run = Run { limits, directory: directory.into(), traffic };
    match step.first().map(String::as_str) {
        None => {
            fs::create_dir(directory).with_context(|| format!("creating {directory}"))?;
            let result = run.all_steps();
            fs::remove_dir_all(directory)?;
            result
        }
        Some("fill") => steps::fill(&run),
        Some("read") => steps::read(&run),
        Some("verify") => steps::verify(&run),
        Some(name) => {
            let purge = Purge::ALL.into_iter().find(|purge| format!("{purge:?}") == name);
            steps::purge(&run, purge.context("no such step")?)
        }
    }
}
