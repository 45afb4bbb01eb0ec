//! `backup` and `restore`.

use std::fs::TryLockError;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::UPKEEP_PERIOD;
use guildhall_host::{Host, LockedDisk, ReadOnlyDisk};
use guildhall_net::{Identity, NetOptions};
use guildhall_server::backup::{self, BackupError, Progress, Summary};
use serde_json::json;
use tokio::time::sleep;

use crate::config::{Config, FILE_NAME};
use crate::failure::{Failure, Kind, OrFail, Outcome};
use crate::output::{self, Output};
use crate::process::Stop;
use crate::{files, serve};

#[derive(clap::Args)]
pub struct Backup {
    /// Where the backup is kept. If it holds an earlier one, only what is new is added
    directory: PathBuf,
    /// The server's config file [default: guildhall.toml; --check needs none]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The replica to read from [default: any that serves]
    #[arg(long, value_name = "N")]
    replica: Option<usize>,
    /// Keep the backup seconds behind the server, until SIGTERM
    #[arg(long)]
    follow: bool,
    /// Only read all of the backup, and say what it holds. This calls no server
    #[arg(long, conflicts_with_all = ["follow", "replica"])]
    check: bool,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The directory that `guildhall backup` wrote. It is only read
    directory: PathBuf,
    /// The server's config file
    #[arg(long, value_name = "FILE", default_value = FILE_NAME)]
    config: PathBuf,
    /// The replica of this host, whose directories must be empty. Not needed for a server of one
    #[arg(long, value_name = "N")]
    replica: Option<usize>,
    /// Restore a damaged backup, without what cannot be read
    #[arg(long)]
    accept_damage: bool,
    /// When a backup of 0.5.0 was really taken, in UTC. Only if `restore` asks
    #[arg(long, value_name = "TIME", value_parser = super::server::time)]
    taken: Option<u32>,
}

impl Backup {
    pub async fn run(self, output: Output, patience: Duration) -> Outcome {
        if self.check {
            return self.check(output).await;
        }
        let config = Config::load(self.config.as_deref().unwrap_or(FILE_NAME.as_ref()))?;
        let only = self.replica.map(|replica| config.choose_replica(Some(replica))).transpose()?;
        let key = files::read_key(&config.key_file())?;
        let host = guildhall_net::system_host(NetOptions::server(Identity::new(key.seed())));
        let disk = serve::lock([self.directory.clone()], "wait for it to end")?;
        let host = Host { disk: disk.clone(), ..host };
        let (mut stop, path) = (Stop::catch()?, config.path.clone());
        let config = serve::server_config(&config, 0, key.clone());
        let write = async {
            let mut backup = backup::Backup::open(&host, config, &self.directory, only).await?;
            let mut was_current = false;
            loop {
                let progress = Arc::default();
                let update = backup.update(patience, &progress);
                let updated = showing(output, "copied", &progress, update).await;
                check_in_place(&disk)?;
                match updated {
                    Ok(summary) => {
                        for file in backup.take_mended() {
                            output.warn(format_args!(
                                "{} was damaged, and is mended; check its disk",
                                file.display()
                            ));
                        }
                        if !std::mem::replace(&mut was_current, true) || output.json {
                            report(output, &host, "Backed up", &summary);
                        }
                    }
                    Err(error @ BackupError::Unreachable { .. }) if self.follow => {
                        was_current = false;
                        output.warn(format_args!("the backup is falling behind: {error}"));
                        if let Ok(later) = Config::load(&path) {
                            backup.reload(&serve::server_config(&later, 0, key.clone()));
                        }
                    }
                    Err(error) => {
                        backup.abandon().await;
                        return Err(error.into());
                    }
                }
                if !self.follow {
                    return Ok(());
                }
                sleep(UPKEEP_PERIOD).await;
            }
        };
        tokio::select! {
            written = write => written,
            () = stop.requested() => match self.follow {
                true => Ok(()),
                false => Err(Failure::new(Kind::Interrupted, "the backup was not finished")
                    .next("run it again; an earlier backup in that directory is still whole")),
            },
        }
    }

    async fn check(self, output: Output) -> Outcome {
        let owner = |path: &PathBuf| {
            let config = Config::load(path)?;
            let config = serve::server_config(&config, 0, files::read_key(&config.key_file())?);
            Outcome::Ok((config.key.public(), config.logs))
        };
        let owner = self.config.as_ref().map(owner).transpose()?;
        let (host, progress) = (reader(&self.directory)?, Arc::default());
        let check = backup::check(&host, &self.directory, owner, &progress);
        let summary = showing(output, "read", &progress, check).await?;
        report(output, &host, "The backup is whole", &summary);
        Ok(())
    }
}

impl Restore {
    pub async fn run(self, output: Output) -> Outcome {
        let config = Config::load(&self.config)?;
        let (replica, key) =
            (config.choose_replica(self.replica)?, files::read_key(&config.key_file())?);
        let (host, progress) = (reader(&self.directory)?, Arc::default());
        let directories = [config.directory(replica), config.sealed_directory(replica)];
        let disk = serve::lock(directories, "stop that replica, and move its directories aside")?;
        let config = serve::server_config(&config, replica, key);
        let from = (&host, &*self.directory);
        let restore = backup::restore(
            from,
            (disk.clone(), &config),
            (self.accept_damage, self.taken),
            &progress,
        );
        let summary = showing(output, "checked and copied", &progress, restore).await?;
        check_in_place(&disk)?;
        report(output, &host, &format!("Restored replica {replica}"), &summary);
        output.note("All that the server saved after that time is lost: messages, joins, bans, purges and accounts.");
        output.note(match config.can_govern() {
            true => "Start all three replicas. Each other one must be empty, or restored from this same backup. \
                     The groups are held until `guildhall server reopen`.",
            false => "Start the server.",
        });
        output.note("Keep this backup as it is, and take the next one in a new directory.");
        Ok(())
    }
}

/// Fails unless what was written is under the path that the operator gave.
fn check_in_place(disk: &LockedDisk) -> Outcome {
    let Some(directory) = disk.displaced() else { return Ok(()) };
    let cause = format!("{} was removed, moved or mounted over meanwhile", directory.display());
    Err(Failure::local(cause)
        .next("check that the right volume is mounted there, and run this again"))
}

/// A host that can only read, once no process is writing the backup in `directory`. None can begin
/// until this one has ended.
fn reader(directory: &Path) -> Outcome<Host> {
    let disk = match ReadOnlyDisk::sharing(directory) {
        Err(TryLockError::WouldBlock) => {
            return Err(Failure::local(format!(
                "another process is writing {}",
                directory.display()
            ))
            .next("stop `guildhall backup` there, or wait for it to end"));
        }
        disk => disk.at("read", directory)?,
    };
    Ok(Host { disk: Arc::new(disk), ..guildhall_net::system_host(NetOptions::user()) })
}

/// Says each second how far `work` has come.
async fn showing<T>(
    output: Output,
    verb: &str,
    progress: &Progress,
    work: impl Future<Output = T>,
) -> T {
    let show = async {
        loop {
            sleep(UPKEEP_PERIOD).await;
            if let (done, due @ 1..) = progress.commits() {
                output.note(format_args!("{}% {verb}", 100 * done.min(due) / due));
            }
        }
    };
    tokio::select! {
        done = work => done,
        never = show => never,
    }
}

fn report(output: Output, host: &Host, done: &str, summary: &Summary) {
    let Summary { server, time, groups, commits, accounts, bytes, lost_blocks, .. } = *summary;
    let age_s = (host.clock.wall().as_secs() as u32).saturating_sub(time);
    let mut value = json!(summary);
    value["age_s"] = json!(age_s);
    output.done(
        value,
        format_args!(
            "{done}: server {server:.8} as of {}, {} ago: {groups} groups, {commits} commits, \
             {accounts} accounts, {:.1} MB",
            output::timestamp(time),
            output::span(age_s),
            bytes as f64 / 1e6
        ),
    );
    summary.damage.lines().iter().for_each(|line| output.warn(line));
    if lost_blocks > 0 {
        output
            .warn(format_args!("{lost_blocks} blocks of 64 commits are lost, and cannot be read"));
    }
}

impl From<BackupError> for Failure {
    fn from(error: BackupError) -> Self {
        let next = match error {
            BackupError::Unreachable { .. } => {
                return Self::new(Kind::Unreachable, error).next(
                    "see `guildhall status`; an earlier backup in that directory is still whole",
                );
            }
            BackupError::Undated { time } => {
                return Self::usage(&error).next(format_args!(
                    "if it was taken at its date and copied since, repeat this with --taken {}; \
                     otherwise give the time at which it was taken",
                    output::timestamp(time)
                ));
            }
            BackupError::Absent(_) => "name the directory that `guildhall backup` wrote",
            BackupError::Partial(_) => "finish it with `guildhall backup`, or use another backup",
            BackupError::Damaged { .. } => {
                "use another backup, and take the next in a new directory"
            }
            BackupError::PartlyDamaged(ref damage) if damage.has_cost() => {
                "run `guildhall backup`, which mends it from the server; if that is gone and there \
                 is no other backup, `guildhall restore --accept-damage` restores all the rest"
            }
            BackupError::PartlyDamaged(_) => {
                "nothing is lost yet; check its disk, and run `guildhall backup`, which mends it"
            }
            BackupError::Foreign { .. } => {
                "check the directory, and the config's key file and `logs`"
            }
            BackupError::Newer(_) => "use that release",
            BackupError::Parted { .. } => {
                "keep this backup, and see `guildhall status`; if the server is as it should be, \
                 back it up in a new directory"
            }
            BackupError::NotEmpty(_) => "stop the replica, move that directory aside, and keep it",
            BackupError::Disk { .. } => "check that this user owns it, and that its disk has room",
        };
        Self::local(error).next(next)
    }
}
