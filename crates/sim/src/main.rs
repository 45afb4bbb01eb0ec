//! Replays one seed of the simulation, or sweeps many.

use std::collections::BTreeMap;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use guildhall_sim::{Report, run_with, sweep};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Violations shown for each seed.
const SHOWN_MAX: usize = 5;

/// Runs Guildhall's servers and clients under seeded faults, and checks its promises.
#[derive(Parser)]
#[command(group = clap::ArgGroup::new("what").required(true))]
struct Arguments {
    /// Replay one seed, and tell its story
    #[arg(long, group = "what")]
    seed: Option<u64>,
    /// Run the seeds from A up to, not including, B
    #[arg(long, group = "what", value_name = "A..B", value_parser = parse_range)]
    seeds: Option<Range<u64>>,
    /// Make an action, a fault or a lie common, by its name in the tally, such as AlterField
    #[arg(long, value_name = "NAME")]
    focus: Option<String>,
    /// Seeds to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
    /// Print every seed's trace hash in a sweep
    #[arg(long)]
    traces: bool,
    /// What a replay tells, as a filter such as "debug,openraft=off"
    #[arg(long, default_value = "info,openraft=off")]
    log: String,
}

fn parse_range(text: &str) -> Result<Range<u64>, &'static str> {
    let ends =
        text.split_once("..").and_then(|(start, end)| start.parse().ok().zip(end.parse().ok()));
    ends.map(|(start, end)| start..end)
        .filter(|range| !range.is_empty())
        .ok_or("expected A..B with A below B, such as 0..1000")
}

fn simulated_time(writer: &mut Writer<'_>) -> std::fmt::Result {
    static BEGAN: std::sync::OnceLock<tokio::time::Instant> = std::sync::OnceLock::new();
    write!(writer, "{:7.3}", BEGAN.get_or_init(tokio::time::Instant::now).elapsed().as_secs_f64())
}

fn print_violations(seed: u64, report: &Report) {
    report.violations.iter().take(SHOWN_MAX).for_each(|found| println!("seed {seed}: {found}"));
}

fn replay(seed: u64, focus: Option<&str>, filter: &str) -> bool {
    let timer: fn(&mut Writer<'_>) -> std::fmt::Result = simulated_time;
    let story = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter));
    story.with_timer(timer).with_ansi(false).with_writer(std::io::stderr).init();
    let report = run_with(seed, focus);
    print_violations(seed, &report);
    println!("seed {seed}: trace {:016x}, {} violations", report.trace, report.violations.len());
    report.violations.is_empty()
}

fn sweep_all(seeds: Range<u64>, focus: Option<&str>, threads: usize, traces: bool) -> bool {
    let (began, count, mut failed) = (Instant::now(), seeds.end - seeds.start, 0);
    let mut coverage = BTreeMap::<String, (u64, u64)>::new();
    sweep(seeds, focus, threads, |seed, report| {
        print_violations(seed, &report);
        if traces {
            println!("seed {seed}: trace {:016x}", report.trace);
        }
        failed += u64::from(!report.violations.is_empty());
        for (what, times) in report.coverage {
            let (total, seeds) = coverage.entry(what).or_default();
            (*total, *seeds) = (*total + times, *seeds + u64::from(times > 0));
        }
    });
    println!("{:>10} {:>7}", "times", "seeds");
    coverage.iter().for_each(|(what, (total, seeds))| println!("{total:>10} {seeds:>7}  {what}"));
    println!("{failed} of {count} seeds failed, in {:.0?} on {threads} threads", began.elapsed());
    failed == 0
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if !cfg!(tokio_unstable) {
        eprintln!(
            "built without --cfg tokio_unstable, so a seed would not repeat; add it to RUSTFLAGS"
        );
        return ExitCode::from(2);
    }
    let threads =
        arguments.threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
    let focus = arguments.focus.as_deref();
    let passed = match arguments.seeds {
        Some(seeds) => sweep_all(seeds, focus, threads, arguments.traces),
        None => replay(arguments.seed.unwrap_or_default(), focus, &arguments.log),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
