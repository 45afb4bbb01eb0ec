//! Times each thing that a user calls, one at a time on idle servers, and checks every answer.

mod absence;
mod command_line;
mod join;
mod library;
mod meter;
mod stage;
mod table;
mod typescript;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use guildhall_host::{Random, SystemRandom};
pub use join::join_once;
use stage::Stage;

use crate::cluster::binary;
use crate::cluster::process::WorkDirectory;
use crate::scenario::Scenario;

/// What can be timed.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Part {
    /// Starting the authority's replicas.
    Start,
    /// One join at a time, with its bytes and its steps.
    Join,
    Library,
    Cli,
    /// Needs `npm ci && npm run build`, and is skipped without.
    Typescript,
    Handoff,
    /// A reader of messages, back after 100,000 joins and 100 messages.
    Return,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// Scenario files. Each gives one group, and the target of one handoff.
    #[arg(required = true)]
    scenarios: Vec<PathBuf>,
    /// Time only these parts.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Part>,
    /// [default: a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Save the starting state here, and reuse it if it is there.
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
    /// The binary to run [default: the one beside the lab's, or else on the path].
    #[arg(long, value_name = "FILE", env = "GUILDHALL_BINARY")]
    guildhall: Option<PathBuf>,
}

/// Prints a table for each scenario. A wrong answer is an error.
pub fn run(arguments: &Arguments) -> anyhow::Result<u8> {
    let binary = arguments.guildhall.clone().map_or_else(binary::find, Ok)?;
    let seed = arguments.seed.unwrap_or_else(|| <dyn Random>::below(&SystemRandom, 1 << 32));
    for path in &arguments.scenarios {
        let scenario = Scenario::load(path).with_context(|| path.display().to_string())?;
        let shape = (scenario.groups.len(), scenario.handoffs.len());
        ensure!(shape == (1, 1), "{} must have one group and one handoff", path.display());
        println!("# {}, seed {seed}: median, least and most", scenario.name);
        let directory = WorkDirectory::new(&std::env::temp_dir(), false)?;
        let places = (directory.path.as_path(), arguments.cache.as_deref());
        let mut stage = Stage::new(&scenario, seed, &binary, places)?;
        let wanted = |part| arguments.only.is_empty() || arguments.only.contains(&part);
        tokio::runtime::Runtime::new()?.block_on(measure(&mut stage, wanted))?;
    }
    Ok(0)
}

async fn measure(stage: &mut Stage, wanted: impl Fn(Part) -> bool) -> anyhow::Result<()> {
    stage.start().await?;
    if wanted(Part::Start) {
        stage.time_restarts().await?;
    }
    // Reads come first, because the other calls make a small group many times its size.
    if wanted(Part::Library) {
        library::reads(stage).await?;
    }
    if wanted(Part::Cli) {
        command_line::reads(stage).await?;
    }
    if wanted(Part::Typescript) {
        typescript::measure(stage).await?;
    }
    if wanted(Part::Join) {
        join::measure(stage).await?;
    }
    if wanted(Part::Library) {
        library::writes(stage).await?;
    }
    if wanted(Part::Cli) {
        command_line::writes(stage).await?;
    }
    if wanted(Part::Handoff) {
        library::hand_off(stage).await?;
        command_line::hand_back(stage).await?;
    }
    if wanted(Part::Return) {
        absence::measure(stage).await?;
    }
    Ok(())
}
