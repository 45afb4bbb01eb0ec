//! `guildhall demo`: real servers on this machine, a verified join through a handoff, and a rescue.

mod keep;
mod report;
mod rescue;
mod tour;
mod traffic;

use std::path::Path;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use self::report::Report;
use crate::failure::{Failure, Kind, OrFail, Outcome};
use crate::local::LocalServer;
use crate::output::Output;
use crate::process::Stop;

/// It takes a few seconds. Past this something is stuck, however slow the machine.
const TOUR_TIMEOUT: Duration = Duration::from_secs(180);
const READY_POLL: Duration = Duration::from_millis(10);

/// The arguments of `demo`.
#[derive(clap::Args)]
pub struct Demo {
    /// Stay up until Ctrl-C, and print an invite and commands to try
    #[arg(long)]
    keep: bool,
}

/// Dropping it ends every process.
struct Federation {
    /// Governs the group first, and rescues it in the end.
    ember: LocalServer,
    /// Governs it next.
    frost: LocalServer,
    /// A home only, and the others' witness.
    hearth: LocalServer,
}

impl Federation {
    fn create(directory: &Path) -> Outcome<Self> {
        let program = std::env::current_exe().cannot("find this program")?;
        let hearth = LocalServer::create(&program, directory, "hearth", 1)?;
        let server = |name| {
            LocalServer::create_with_witness(
                &program,
                directory,
                name,
                (3, Some(hearth.hint.clone())),
            )
        };
        Ok(Self { ember: server("ember")?, frost: server("frost")?, hearth })
    }

    /// Starts whatever is not running, and waits until all of it serves.
    async fn start(&mut self) -> Outcome {
        let mut servers = [&mut self.ember, &mut self.frost, &mut self.hearth];
        servers.iter_mut().try_for_each(|server| server.start_all())?;
        for server in servers {
            while !tokio::task::block_in_place(|| server.is_ready())? {
                sleep(READY_POLL).await;
            }
        }
        Ok(())
    }
}

impl Demo {
    /// Succeeds only if every step verified.
    pub async fn run(self, output: Output) -> Outcome {
        let mut stop = Stop::catch()?;
        // Locals drop in reverse, so the processes end before their files go.
        let directory = tempfile::Builder::new().prefix("guildhall-demo-").tempdir();
        let directory = directory.cannot("create a temporary directory")?;
        let mut federation = Federation::create(directory.path())?;
        let mut report = Report::new(output);
        let toured = tokio::select! {
            toured = timeout(TOUR_TIMEOUT, tour::run(&mut federation, &mut report)) => toured,
            () = stop.requested() => return Err(Failure::new(Kind::Interrupted, "the demo was interrupted")),
        };
        let owner = toured.cannot("finish the demo")??;
        report.finish()?;
        if self.keep {
            federation.start().await?;
            keep::offer(output, &federation, &owner, directory.path()).await?;
            stop.requested().await;
        }
        Ok(())
    }
}
