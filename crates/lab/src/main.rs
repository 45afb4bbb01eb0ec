//! The `guildhall-lab` command.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use guildhall_lab::cluster::process;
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
    Run(fleet::RunArguments),
    /// Plays this machine's share of a run on many machines, and writes its record.
    Share(fleet::ShareArguments),
    /// Prints what each machine of a run on many would do, and which to start early.
    Layout(fleet::LayoutArguments),
    /// Merges the records of a run on many machines, and reports and exits as `run` does.
    Merge(fleet::MergeArguments),
    /// Runs a scenario on this machine with real packets between its sites. Needs root or a user
    /// namespace.
    Packets(packets::PacketsArguments),
    /// Times each thing that a user calls, on idle servers, and checks every answer.
    Calls(guildhall_lab::calls::Arguments),
    /// Plays some of the clients and relays of a `run`.
    #[command(hide = true)]
    Assist(fleet::Seat),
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

fn main() -> ExitCode {
    let command = Command::parse();
    if matches!(
        command,
        Command::Run(_) | Command::Assist(_) | Command::Share(_) | Command::Calls(_)
    ) {
        // Before any thread starts, since growing the table of descriptors stops them all.
        guildhall_net::raise_open_file_limit();
    }
    let status = match command {
        Command::Run(arguments) => fleet::run(&arguments),
        Command::Assist(seat) => fleet::assist(&seat),
        Command::Share(arguments) => fleet::share(&arguments),
        Command::Layout(arguments) => fleet::show_layout(&arguments),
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
