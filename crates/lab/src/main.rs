//! The `guildhall-lab` command.

use std::ffi::OsString;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Parser};
use guildhall_lab::cluster::{binary, process};
use guildhall_lab::report::Report;
use guildhall_lab::run::{RunOptions, run};
use guildhall_lab::scenario::Scenario;
use guildhall_lab::{fleet, packets};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BAD_CALL: u8 = 2;

/// Runs scenarios against real Guildhall processes, and checks what their clients saw.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs a scenario on this machine, prints a summary, and removes what it started.
    ///
    /// Exits with 0 if all holds, 1 for a violated gate, 2 for a bad call or file, 3 for a missed
    /// budget alone, and 4 for a void run.
    Run(RunArguments),
    /// Plays this machine's share of a run on many machines, and writes its record.
    Share(fleet::ShareArguments),
    /// Merges the records of a run on many machines, and reports and exits as `run` does.
    Merge(fleet::MergeArguments),
    /// Runs a scenario on this machine with real packets between its sites. Needs root or a user
    /// namespace.
    Packets(packets::PacketsArguments),
    /// Times each thing that a user calls, on idle servers, and checks every answer.
    Calls(guildhall_lab::calls::Arguments),
    /// Makes one of the joins that `calls` times.
    #[command(hide = true)]
    JoinOnce { task: String },
    /// Becomes a program that dies with the lab.
    #[command(hide = true)]
    Tether {
        #[arg(long)]
        parent: i32,
        #[arg(long, value_delimiter = ',')]
        cores: Vec<usize>,
        command: Vec<OsString>,
    },
    /// Removes a run's directory once its input closes.
    #[command(hide = true)]
    Sweep { directory: PathBuf },
}

#[derive(Args)]
struct RunArguments {
    /// The scenario file.
    scenario: PathBuf,
    /// Write the report here, as JSON.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Draw join latency over time here, as SVG.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
    /// Use this seed instead of the scenario's.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Put the servers' files in a new directory under this one [default: the system's temporary one].
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Leave the servers' files and logs behind.
    #[arg(long)]
    keep: bool,
    /// Save the starting state here, and reuse it if it is there.
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
    /// The binary to run [default: the one beside the lab's, or else on the path].
    #[arg(long, value_name = "FILE", env = "GUILDHALL_BINARY")]
    guildhall: Option<PathBuf>,
}

fn main() -> ExitCode {
    let command = Command::parse();
    if matches!(command, Command::Run(_) | Command::Share(_) | Command::Calls(_)) {
        // Before any thread starts, since growing the table of descriptors stops them all.
        guildhall_net::raise_open_file_limit();
    }
    let status = match command {
        Command::Run(arguments) => run_scenario(arguments),
        Command::Share(arguments) => fleet::share(&arguments),
        Command::Merge(arguments) => fleet::merge(&arguments),
        Command::Packets(arguments) => packets::run(&arguments),
        Command::Calls(arguments) => guildhall_lab::calls::run(&arguments),
        Command::JoinOnce { task } => guildhall_lab::calls::join_once(&task),
        Command::Tether { parent, cores, command } => {
            process::tether(parent, &cores, &command).map(|_| 0)
        }
        Command::Sweep { directory } => process::sweep(&directory).map(|()| 0),
    };
    ExitCode::from(status.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        BAD_CALL
    }))
}

fn run_scenario(arguments: RunArguments) -> anyhow::Result<u8> {
    let RunArguments { scenario: path, report, plot, seed, dir, keep, cache, guildhall } =
        arguments;
    let scenario = Scenario::load(&path).with_context(|| path.display().to_string())?;
    // A path that cannot be written should fail before the run, not after it.
    let create = |path: PathBuf| {
        File::create(&path).with_context(|| format!("cannot write {}", path.display()))
    };
    let (report_file, plot_file) = (report.map(create).transpose()?, plot.map(create).transpose()?);
    let binary = guildhall.map_or_else(binary::find, Ok)?;
    anyhow::ensure!(binary.is_file(), "{} is not a file", binary.display());
    let parent_directory = dir.unwrap_or_else(std::env::temp_dir);
    std::fs::create_dir_all(&parent_directory)
        .with_context(|| format!("cannot use {}", parent_directory.display()))?;
    let options =
        RunOptions { seed: seed.unwrap_or(scenario.seed), binary, parent_directory, keep, cache };
    let report = match run(&scenario, &options) {
        Ok(outcome) => {
            plot_file.map(|mut file| file.write_all(outcome.plot.as_bytes())).transpose()?;
            outcome.report
        }
        Err(error) => Report::void(&scenario, options.seed, format!("{error:#}")),
    };
    if let Some(mut file) = report_file {
        writeln!(file, "{}", serde_json::to_string_pretty(&report)?)?;
    }
    // A closed pipe must not hide the exit status.
    let _ = write!(std::io::stdout(), "{report}");
    Ok(report.exit_status())
}
