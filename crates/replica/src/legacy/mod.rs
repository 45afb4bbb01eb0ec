//! Rewrites the files of a release before 0.4.0, once the disks are known to hold one history.
//!
//! Those releases named no history, so only its content shows a stranger's disk. Each replica does
//! the same on its own host, with two exchanges between them:
//!
//! 1. It links its packs into a new directory, replays its logs there, and says what they hold.
//! 2. Whoever has the best of a log says what it lacks of the others' (`facts`).
//! 3. All come to the same [choice]. Each keeps what it shares with the best log, so that Raft finds
//!    only replicas that are behind, and swaps the new directories for the old, which stay.

mod choice;
mod directories;
mod facts;
mod replay;
#[cfg(test)]
mod tests;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use guildhall_host::Host;
use guildhall_log::History;
use guildhall_log::legacy::Position;
use guildhall_protocol::{Hash, Tag, Time, encode, hash};
use guildhall_store::StoreError;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::choice::Conflict;
use self::choice::{Disk, Lack, best, choose};
use self::directories::Staging;
use self::facts::Facts;
use self::replay::Replay;
use crate::{Config, OpenError};

/// Why an upgrade stopped. Unless the disk failed, the replica's files are as they were.
#[derive(Debug, thiserror::Error)]
pub enum UpgradeError {
    /// The files or the settings are not this server's, or the disk failed.
    #[error(transparent)]
    Open(#[from] OpenError),
    /// The disks are not known to hold one whole history.
    #[error("in log {log}, {conflict}")]
    Conflict {
        /// The first log that shows it.
        log: u8,
        /// What it shows.
        conflict: Conflict,
        /// What each replica holds of that log, in words.
        disks: Vec<String>,
    },
    /// The others were not given the same command.
    #[error("the replicas differ in their release or their `logs`, or one was run again meanwhile")]
    OutOfStep,
}

impl From<io::Error> for UpgradeError {
    fn from(error: io::Error) -> Self {
        Self::Open(StoreError::Io(error).into())
    }
}

/// What an upgrade did to one replica.
#[derive(Debug, Serialize)]
pub struct Upgraded {
    /// The time of the last command on any disk, or 0.
    pub time: Time,
    /// Whether the server will hold its groups.
    pub is_held: bool,
    /// The logs that could not be read here, and will be refilled, each with the reason.
    pub damaged: Vec<(u8, String)>,
    /// Where the old files are.
    pub kept: Vec<PathBuf>,
}

/// What a replica says in the first exchange.
#[derive(Serialize, Deserialize)]
struct Report {
    is_older: bool,
    is_backup: bool,
    logs: Vec<(Disk, Facts)>,
}

/// Upgrades one replica's files, which nobody else may be using. `None` if no replica's needed it.
///
/// `exchange` gives each other replica a message, and returns those of all, by number. With
/// `is_backup` the files may lack commits, so the server will hold its groups.
pub async fn upgrade(
    host: &Host,
    config: Config,
    is_backup: bool,
    mut exchange: impl AsyncFnMut(Bytes) -> Vec<Bytes>,
) -> Result<Option<Upgraded>, UpgradeError> {
    config.check(host)?;
    let (own, shared) = (config.replica, host.clone());
    let staging = Arc::new(host.threads.blocking(move || Staging::begin(shared, config)).await?);
    let shared = staging.clone();
    let (replays, report) = host.threads.blocking(move || survey(&shared, is_backup)).await?;

    let said = exchange(encode(&report).into()).await;
    let (round, reports) = (hash(Tag::Server, &("upgrade", &said)), decode::<Report>(&said)?);
    if reports.iter().any(|it| it.logs.len() != replays.len()) {
        return Err(UpgradeError::OutOfStep);
    }
    let compare = move || {
        let lacks = |(log, replay): (usize, &Option<Replay>)| {
            let (disks, facts): (Vec<_>, Vec<_>) =
                reports.iter().map(|it| it.logs[log].clone()).unzip();
            let replay = replay.as_ref().filter(|_| best(&disks) == Some(own));
            Vec::from_iter(facts.iter().map(|it| replay.and_then(|replay| replay.first_lack(it))))
        };
        (Vec::from_iter(replays.iter().enumerate().map(lacks)), replays, reports)
    };
    let (lacks, replays, reports) = host.threads.blocking(compare).await;

    let said = exchange(encode(&(round, lacks)).into()).await;
    let (rounds, lacks): (Vec<_>, Vec<_>) = decode::<(Hash, Lacks)>(&said)?.into_iter().unzip();
    if rounds.iter().any(|it| *it != round) {
        return Err(UpgradeError::OutOfStep);
    }
    host.threads.blocking(move || finish(&staging, replays, &reports, &lacks)).await
}

/// By log, and then by replica: the first of that one's facts which the sender lacks.
type Lacks = Vec<Vec<Option<Lack>>>;

fn decode<T: DeserializeOwned>(messages: &[Bytes]) -> Result<Vec<T>, UpgradeError> {
    messages.iter().map(|it| bcs::from_bytes(it).or(Err(UpgradeError::OutOfStep))).collect()
}

fn survey(staging: &Staging, is_backup: bool) -> Result<(Vec<Option<Replay>>, Report), OpenError> {
    let (mut replays, mut report) =
        (Vec::new(), Report { is_older: false, is_backup, logs: Vec::new() });
    for log in 0..staging.config.logs {
        let (replay, disk, facts) = match Replay::all(staging, log) {
            Ok(Some((replay, holding, facts))) => (Some(replay), Disk::Holds(holding), facts),
            Ok(None) => (None, Disk::Empty, Facts::default()),
            Err(error)
                if error.is_damage()
                    || matches!(
                        error,
                        OpenError::Log(guildhall_log::OpenError::Damaged { .. })
                    ) =>
            {
                (None, Disk::Damaged(error.to_string()), Facts::default())
            }
            Err(error) => return Err(error),
        };
        report.is_older |= staging.is_older(log) || replay.as_ref().is_some_and(|it| it.is_older);
        report.logs.push((disk, facts));
        replays.push(replay);
    }
    Ok((replays, report))
}

fn finish(
    staging: &Staging,
    replays: Vec<Option<Replay>>,
    reports: &[Report],
    lacks: &[Lacks],
) -> Result<Option<Upgraded>, UpgradeError> {
    if !reports.iter().any(|it| it.is_older) {
        return Ok(None);
    }
    let (own, is_backup) = (staging.config.replica, reports.iter().any(|it| it.is_backup));
    let is_held = is_backup && staging.config.can_govern();
    let mut done = Upgraded { time: 0, is_held, damaged: Vec::new(), kept: Vec::new() };
    // A log with no entries has only the others' times to go by.
    let holdings = reports.iter().flat_map(|it| &it.logs).filter_map(|(disk, _)| disk.holding());
    let reached = holdings.map(|it| it.time).max().unwrap_or(0);
    for (log, replay) in (0..).zip(replays) {
        let disks = Vec::from_iter(reports.iter().map(|it| it.logs[usize::from(log)].0.clone()));
        let winner = best(&disks);
        let lacks = winner.map_or(&[][..], |winner| &lacks[winner][usize::from(log)]);
        let kept: Vec<Option<Position>> = choose(&disks, lacks, is_backup).map_err(|conflict| {
            let disks = disks.iter().map(Disk::to_string).collect();
            UpgradeError::Conflict { log, conflict, disks }
        })?;
        if let Disk::Damaged(damage) = &disks[own] {
            done.damaged.push((log, damage.clone()));
        }
        let (Some(replay), Some(holding)) = (replay, disks[own].holding()) else {
            staging.clear(log)?;
            continue;
        };
        // Each run on the same disks gives the same name, so one that was cut short can be repeated.
        let winner = winner.and_then(|it| disks[it].holding()).unwrap_or(holding);
        let name = hash(Tag::Server, &("history", winner.last(), winner.digest, is_backup));
        let name = History::provisional(u64::from_le_bytes(std::array::from_fn(|at| name.0[at])));
        done.time = done.time.max(winner.time);
        let replay = match kept[own] == holding.last() {
            true => replay,
            false => Replay::through(staging, log, kept[own])?,
        };
        replay.write(staging, log, name, holding.is_own && !is_backup, reached)?;
    }
    done.kept = staging.swap()?;
    Ok(Some(done))
}
